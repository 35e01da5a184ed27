# The WAL kept inputs past the audit horizon

**Found by** a model's independent test of the retention on real processes. Release 0.3 has it too.

**Symptom.** With a horizon of 8 s, a node's first input was still in `wal/00000000.wal` after 400 MB of later inputs. No read returned it.

**Cause.** A retired file becomes a spare with its frames intact. The committer takes the largest spare, and the smallest is deleted only
above 1 GiB of spares, so the small files of a node's start were never overwritten.

**Fix.** A spare with retired frames that is not reused for an hour is replaced. The empty file of the same size joins the pool before the old
one leaves it, so the reserve never shrinks, and a disk without space keeps the old file. A file with a torn frame is not replaced, because
recovery needs it to report an ambiguous tail.

An idle node never fills its current file. So once an hour, the file that was current an hour earlier expires, and is retired like a damaged
one: the WAL starts another file, and asks for checkpoints. It is then replaced at once, or two files would alternate without being erased.
Nothing expires on a disk that cannot replace the spare, or before a process's first batch, when a frame would hide an ambiguous tail. Erasing
frames in place was rejected, because a retained block is written once.

**What remains.** The WAL does not know the horizon, so one under about five hours can be exceeded, as in the first report. A busy node's
spares wait for minutes between seals, and a shorter time would replace its pre-written files. A restart begins the hour again.

**Cost.** One allocation and one deletion for each unused spare. If an idle node's last frame retired a replaced file and is damaged later,
recovery reports a corrupt WAL, as for any earlier frame, instead of an ambiguous tail. A frame that retires an expired file
gets a successor for that reason. A quiet node also starts one file in each hour.

**Tests.** `replaces_a_spare_that_keeps_retired_frames` and `keeps_a_spare_that_a_full_disk_cannot_replace`.
For expiry, `an_idle_wal_erases_its_released_entries`, `no_file_expires_on_a_full_disk` and
`an_expired_file_keeps_its_entries_until_their_release_and_the_wal_stays_bounded`.
`a_wal_erases_a_released_entry_within_a_short_horizon` is expected to fail.

**Later.** [Another attempt](../ambiguous-requests.md) has the current state of the remainder.
