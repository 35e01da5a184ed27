# `node drain` reported "drained" in the middle of the copy

**Found by** a model's independent test of the operator's tools. Release 0.3.0 has it too.

**How it showed.** Three log nodes were drained at once, and the administrator's connections were reset for 1 s. Each command
returned about 25 s early. After the operator had stopped and removed the nodes, 80 of 320 inputs were readable.

**Cause.** A status request to a shard retries, and one to a node fails at once. One sample thus had every shard's answer and
no node's. The command took the absence of a voter list for proof that the node was in none. A drain that moves only
leaderships had the same mistake: a node that did not answer led no group.

**Fix.** The drain of a log node ends only on a sample that has the answer of every group's leader, including the metadata
group's. A follower's answer does not suffice, because its voters can be outdated.

**Other commands.** The drain of an agent already needed every shard's answer. `force-confirm` and `force-sole-voter` fail if
their node does not answer. [`node remove`](remove-node-with-only-data.md) had the mistake.

**Test.** `a_log_node_is_not_drained_until_the_leader_of_every_group_has_answered` in `crates/cli/src/commands/node.rs`.
