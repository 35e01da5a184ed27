# After a restore that undoes a clock jump, `--restore-time` selects the old cluster

**Found by** a model's independent test of the backup.

**Symptom.** A cluster's clocks jumped a day ahead, and it was restored to before the jump with the same archive URL. A later restore to a time in the new
cluster's backup succeeded from the old one, with none of 16 inputs that `backup wait` had confirmed.

**Cause.** `select_source` took the end of the source's backup, a future time, for the start of the restored cluster.

**Fix.** A restored cluster has also started once its own backup shows an earlier time: that of its first entry, period or batch after the restored time.
Before format version 4 the first entry's time is not recorded, so a time in an expired period of the new cluster can still select the old one.

**Test.** `a_source_with_a_future_time_is_selected_only_before_its_successor_started`.
