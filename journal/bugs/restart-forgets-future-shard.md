# A restart removes the refusal of a restore that omits a future shard's inputs

**Found by** a model's independent test of [that refusal](time-jump-blocks-backup.md).

**Symptom.** The only replica of a shard with a future time was lost, and the other log nodes restarted. A restore without `--restore-time` succeeded
with 9 of 16 acknowledged inputs.

**Cause.** Each batch computed its flag from the cluster's time in memory, which the restart had reset. A restore reads only each group's last batch.

**Fix.** A batch records the future time itself, and the next one keeps it until its group is within a minute of it. Only format version 4 has the field.

**Test.** `a_batch_keeps_a_future_time_that_a_restart_has_removed_from_memory`.
