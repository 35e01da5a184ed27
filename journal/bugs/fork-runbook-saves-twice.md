# The runbook for a forked history saved inputs twice

**Found by** a model's independent test of the operator's tools, on release 0.3.

**Symptom.** The operator appended each exported input that the cluster lacked at its offset, and producers then resent
their records. All 5 lost payments were saved twice, and so were payments that a producer had already retried.

**Cause.** A replica stores only hashes of idempotency keys, so the export has none, and the runbook compared offsets.

**Fix.** The runbook lets producers resend first, and then compares the number of inputs with each payload. It omits
messages and timers' inputs, which the shards produce again.

That omitted a lost input which nobody resent, if a new input had the same payload. The export now has the hash of each idempotency key,
and the runbook compares it with a second export from after the resends. A stored key names no workload, so it is matched by its offset, timestamp
and payload. Printing every candidate was rejected, because one payload for many workloads would give quadratic output; the hash is then `null`.

**Cost.** The export holds 48 bytes in memory for each key of one shard after `--after`.

**What remains.** Without a key, a resent input and a new one with the same payload are equal in every stored byte, so no fix exists. A hash also covers
the workload's index in its shard, which can differ if the workload began after the fork, and a hash cannot be converted. Those
workloads, and those with a `null`, are still compared by payload.

**Tests.** `prints_archived_inputs_with_the_hashes_of_their_idempotency_keys`. The expected failure `duplicate-after-fork-runbook` loses two inputs
whose payloads recur, and requires that only the one without a key is missing.
