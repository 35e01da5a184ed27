# The backup and Kafka consumer groups use up the WAL's reserve

**Found by** a model's independent test of [the fix that holds steps for that reserve](steps-use-wal-reserve.md). Release 0.3 fails sooner. The bug is open.

**Symptom.** No log node had a free byte. The WAL blocked after 7 minutes with a backup and no client, after 40 s with a Kafka consumer that committed
each record, and after 6.5 minutes with 100 idle consumer groups. `retention` then failed, and after a restart shards answered no read. Nothing was lost,
and everything resumed when space returned.

**Cause.** Each entry takes a frame of 4 KiB, and only steps and time queries wait for space. The entry that advances a group's time for each batch of the
backup does not, nor do offset commits and the renewals of a coordinator's lease.

**Rejected without a run.**

- Holding the backup's entries. The restorable time is the minimum over all groups, so it would stop before the last acknowledged inputs, and before those
  that shards with space still accept. A fix must let the backup advance without an entry, or bound those entries.
- Refusing the groups' commands. Their leases would end, so consumers would stop reading at once. A fix must keep a group without renewals.

**Later.** [Rewrites without the padding](../wal-reserve.md) make the reserve last much longer, but not for ever.

**Tests.** `the_backup_leaves_the_reserve_of_a_full_disk_to_elections` now passes, and the expected failure is `small_frames_never_use_up_the_reserve`.
No test shows the Kafka triggers.
