# A node without the WAL's overflow file processed nothing

**Found by** a model's independent test of [the fix that added that file](bug-steps-use-wal-reserve.md). No release has it.

**Symptom.** Log nodes that were upgraded with 50 MiB free processed no saved input, although no write had failed.

**Cause.** The WAL counted as out of space until it had an overflow file, whose creation needs 64 MiB. Spares are created first, so they could also take
the space that an operator had freed for it.

**Fix.** For a node that started without the file, that state ends once the WAL creates any file, or has space for its smallest one. It still creates the overflow file once 64 MiB are free.

**What failed.** The first fix also ended the state after a use of the file. A model's independent test then freed 4 to 50 MiB during a backlog:
the steps resumed and took the reserve, and a restart left the shard without a leader. After a use, only another overflow file ends it.

**Cost.** Until then, a burst of steps can use the reserve, as in release 0.3.

**Tests.** `is_not_out_of_space_if_only_the_overflow_file_does_not_fit` and `resumes_after_using_the_overflow_file_only_with_another_one`.
