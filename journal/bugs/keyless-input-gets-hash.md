# `inspect` gave an input without a key the hash of another workload's key

**Found by** a model's independent test of the export's new `idempotency_key_hash`.

**Symptom.** One request appended the same payload to two workloads at the same offset, and only one record had a key. Both lines had its hash, so the runbook
for a forked history would omit the other input.

**Cause.** A stored key names no workload. The export detected several keys for one input, but not several inputs for one key.

**Fix.** A first pass counts the inputs of all applications that match each key. Unless there is exactly one, the hash is `null`. It is also `null` if that
pass fails, and the command then reports the error.

**Cost.** In a shard with keys, the export also reads every application's inputs after `--after`.

**Test.** `prints_no_hash_that_matches_the_inputs_of_two_workloads`.
