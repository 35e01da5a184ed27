# A restore called an intact backup damaged after a handover

**Found by** a model's independent test of [the fix for refused batches](restore-omits-refused-batches.md). No release has it.

**Symptom.** Without `s3:ListBucket`, one shard lost its majority, and other log nodes then restarted. `init --restore-from` failed and named a batch
that had never existed.

**Cause.** A node advanced the time that all groups cover once it counted as many led groups as exist. During a handover, two nodes report one group,
which replaced the shard without a leader. Every later batch repeated that time.

**Fix.** Nodes also exchange the sum of their groups' hashed ids, and the time advances only if the total equals that of all groups. The warning about
periods without a common time used the same count.

**Cost.** One more 64-bit field in a node's health, from format version 4. The time does not advance while a group is reported twice.

**Test.** `a_group_that_two_nodes_report_does_not_replace_one_without_a_leader`.
