# `node remove` removed the only holders of a shard

**Found by** a model's independent test of the operator's tools. Release 0.3.0 has it too.

**How it showed.** Every voter of a shard stopped after a drain had changed the placement, and before the copy had ended.
`node remove` succeeded for each. When they returned with intact disks, the shard stayed unavailable.

**Cause.** The metadata group checks only the placement. The command also checks the voters, but took them from the replicas that
answered, and none of those had the shard's membership.

**Fix.** The command waits up to its `--timeout` for a sample with the answer of every group's leader, and otherwise refuses.
Recording the voters of an unfinished move in the cluster map would let the metadata group refuse too. That changes a format,
and was not tried.

**Cost.** No log node can be removed while any group has no leader. The GROUPS column of `node list` still counts only what the
reachable replicas report, and a program that sends `Change::RemoveNode` itself gets only the check of the placement.

**Test.** `a_node_that_stops_during_its_drain_is_not_removed_with_the_only_data` in `crates/cli/tests/cluster/startup.rs`.
