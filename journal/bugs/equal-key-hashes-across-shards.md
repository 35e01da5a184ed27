# `inspect` printed equal key hashes for different workloads

**Found by** a model's independent test of the runbook for a forked history.

**Symptom.** Producers numbered their idempotency keys within each workload, and half of them resent. The runbook omitted 28 of the 32
acknowledged payments that nobody had resent, because the second export had their hashes under other workloads.

**Cause.** A stored hash covers the workload's index in its shard, and the export prints all shards into one file.

**Fix.** The printed hash also covers the workload's key. Stored hashes are unchanged.

**Test.** `prints_distinct_hashes_for_one_idempotency_key_in_the_workloads_of_two_shards`.
