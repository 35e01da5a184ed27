# `backup wait` waited for the upload of a checkpoint

**Found by** a model's independent test of the fix in restore-omits-refused-batches.md. The bug was never released.

**Symptom.** With slow uploads of a checkpoint's files, `backup wait` took 24 s instead of 0.5 s.

**Cause.** The command needs an update of the index, which shared one worker with all other jobs of the group's backup.

**Fix.** A second worker updates the index while the first uploads or copies files, which does not change the index. No other job starts
until both have ended, so a deletion still overlaps nothing. Ending the upload's job after each file was rejected, because one file can
take any time.

**Cost.** None was measured. The update still waits for a running deletion, or for one job of a verification, which reads about 64 MiB.

**Test.** `the_index_is_updated_during_the_upload_of_a_checkpoint`.
