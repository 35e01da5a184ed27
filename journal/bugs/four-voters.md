# A zone outage stopped a shard during a membership change

**Found by** a model's independent test of membership changes under faults.

**How it showed.** One zone of three was cut off during a drain or `set-replicas 5`. A shard stopped until it returned,
although a majority of the old and of the new placement was connected.

**Cause.** A change added or removed one voter, so the group passed through four. Two of those are in one zone.

**Fix.** Quorums were already joint until a change commits. One change now replaces a voter with a learner, adds both new
voters, or removes both surplus ones, and the controller changes a placement's size in one step. The model check includes
the replacement.

**What remains.** A group still has a fourth voter while the one that leaves has the last intact copy of a file, or leads
and has found no successor for 2 s. Both need an earlier fault. So does a placement of four, for want of a fifth node.

**Cost.** The fourth replica of five votes only once the fifth has caught up.

**Tests.** `changes_between_three_and_five_voters_in_one_step` and `replaces_a_voter_once_its_replacement_has_caught_up`
in `crates/log/src/replica/membership.rs`, and `changes_a_replica_count_in_one_step` in the planner's tests.
