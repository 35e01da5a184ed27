# The runbook for a forked history compared exports of different shards

**Found by** a model's independent test of the runbook, with four log nodes and three replicas.

**Symptom.** The intact node stayed stopped for over a minute, and its replicas moved to the spare. Its second export was empty, so all 58
exported inputs counted as lost and were saved twice.

**Cause.** The runbook took both exports from one node, and an export cannot tell an absent shard from one without inputs.

**Fix.** Each line names its `shard`. The second export is taken for each of those shards from its leader, with `--group`, which fails if the
node lacks the shard. Failing every export of a node that lacks some shard was rejected, because that is normal with more nodes than replicas.

**Cost.** The operator stops each leader once, instead of one node.

**Tests.** `prints_distinct_hashes_for_one_idempotency_key_in_the_workloads_of_two_shards` checks `shard` against `--group`, and
`reports_a_replica_that_has_moved_as_absent_and_not_as_damaged` checks the failure.
