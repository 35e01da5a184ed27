# A late retry hid the eviction of a Kafka producer, and a batch was saved twice

**Found by** the simulator's `kafka` variant, in 2 of 1,800 fresh seeds: 5808000442 and 5808001036. It was not shown on real processes.

**Symptom.** A suspended Java producer retried its batches after days, and one was saved again. Only the first seed was traced.

**Cause.** A gateway ignores a shard's eviction if another shard shows later activity of the producer. A day after two batches were saved,
a retry of the first reached one shard and counted as activity. The other shard held a part of the second batch, and evicted the producer.

**Fix.** A duplicate part keeps the stream in its shard, but is not reported as activity. The retry then fails with an unknown outcome.

**Rejected,** from reading. If a duplicate did not keep the stream, the shard that had just recognized it would evict it first. Ignoring all
activity would fail every active producer whose records have old timestamps, on each shard that it has not used yet.

**Limit.** A batch that one shard first saves over 15 minutes after another has saved its successor still hides that shard's eviction. No
shard knows which results the producer has received.

**Tests.** `a_late_retry_in_one_shard_does_not_hide_an_eviction_in_another` fails without the fix, and both seeds pass with it. The limit's
expected failure is `a_late_first_save_in_one_shard_does_not_hide_an_eviction_in_another`.
