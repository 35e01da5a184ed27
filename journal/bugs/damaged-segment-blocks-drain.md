# A segment without an intact copy blocks a drain

**Found by** a model's independent test of node replacement. Release 0.3 also has it. The bug is open.

**Symptom.** One bit of a segment was flipped on the only replica, or on both survivors of three. `node drain` did not return, and `node remove` advised a
drain. Every shard on those nodes kept the old voter, so stopping one more node stalled all keys, while `status` said that a majority was up.

**Cause.** `deletes_last_intact_copy` keeps the old voter while no remaining voter is intact. It reads `has_damage`, which covers a whole lane and which the
new node inherits with the damaged checkpoint. It does not ask whether the old voter is intact. Its exception is a node that the cluster map lacks, but
`node remove` refuses every voter.

**Fix.** None was tried, because the rule protects a last intact copy and no time remained to test a change independently. A fix needs the damage of each
group, and a way to remove a dead voter. With one replica, `force-sole-voter` on the new node let the drain and the removal complete on real processes.

**Tests.** The expected failure is `a_drain_replaces_a_sole_replica_with_a_damaged_segment`, and `a_drain_replaces_an_intact_sole_replica` is its control.
No test shows the trigger with three replicas.
