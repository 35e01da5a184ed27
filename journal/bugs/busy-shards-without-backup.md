# Busy shards had no usable backup

**Found by** a model's independent test of backup and restore, on release 0.3.

**Symptom.** With `backup_interval = "10s"` and 3.2 MB/s on each of three shards, a restore lost all 40 s of the load,
although the archive never failed. After 64 intervals, `backup status` reported an age of 2 s while a restore lost 79 s.

**Cause.** A batch was due only at the end of the interval. A shard that committed more than its fixed share of the
buffer in that time dropped entries that it had not uploaded, so each batch started a new run. Each shard was then
restorable only for a moment after a checkpoint, and those moments rarely coincided. Once the last common period had
left the 64 that a group reports, `ClusterBackup::get_age` took the lag as zero.

**Fix.** A batch is also due when it fills a quarter of the shard's share. A leader can use the memory that the node's
other groups leave, so that one burst or one large module does not end a run. Without a common period, the age counts
from the oldest period of any group. Counting from 1970 was rejected, because the groups of a new cluster have no common
period for a moment.

**Cost.** A busy shard makes one more upload for each quarter of its share, which is 5 MiB with the recommended memory.

**What remains.** An archive that is slower than a shard's load still ends its runs. `status` then shows the true age,
but `tailfold_backup_age_seconds` is computed for each group and can be lower.

**Tests.** `a_shard_that_fills_its_buffer_in_each_interval_stays_restorable` in the simulator, and
`the_age_without_a_common_period_counts_from_the_oldest_period`.
