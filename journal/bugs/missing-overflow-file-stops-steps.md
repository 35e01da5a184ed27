# A node without the WAL's overflow file processed nothing

**Found by** a model's independent test of [the fix that added that file](steps-use-wal-reserve.md). No release has it.

**Symptom.** Log nodes that were upgraded with 50 MiB free processed no saved input, although no write had failed.

**Cause.** The WAL counted as out of space until it had an overflow file, whose creation needs 64 MiB. Spares are created first, so they could also take
the space that an operator had freed for it.

**Fix.** A node that starts without the file is not in that state if it has space for its smallest file. It still creates the overflow file once 64 MiB are free.

**What failed.** The first fix also ended the state after a use of the file. A model's independent test then freed 4 to 50 MiB during a backlog:
the steps resumed and took the reserve, and a restart left the shard without a leader. After a use, only another overflow file ends it.
A restart forgot the use, so a start without space for any file counts as one; see `a_restart_on_a_full_disk_still_needs_another_overflow_file`.

**Cost.** Until then, a burst of steps can use the reserve, as in release 0.3.

**Tests.** `is_not_out_of_space_if_only_the_overflow_file_does_not_fit` and `resumes_after_using_the_overflow_file_only_with_another_one`.
