# An overridden majority's inputs were deleted without a report

**Found by** a model's independent test of the fix for [removed log nodes](abandoned-cluster-maps.md).

**How it showed.** After `force-sole-voter`, the survivor stopped and the two lost nodes started with their disks. They
acknowledged 16 inputs, and deleted them when the survivor returned.

**Cause.** A replica deleted itself at the first notice of a later override, and a map that recorded the override had no
effect on a shard.

**Fix.**

- A leader whose map records a later override of its group steps down, and campaigns no more. `status` names the cause.
  If the survivor's disk is lost, another `force-sole-voter` continues from these replicas.
- At the notice, a shard's replica stops and applies its whole log. It is deleted only if its last input precedes the
  time of the [override that abandoned it](second-override-deletes-fork.md). Otherwise it stays, `status` reports a fork, and `inspect --inputs` exports it.

**Why the acknowledgement cannot always be prevented.** Take two histories. In the first, A and B stop, and C dies. In the
second, A and B stop, C is overridden and then dies. A and B start with the same disks in both, and if no other process
has heard of the override, they receive the same messages. They must serve in the first, because they are a current
majority, so they serve in the second.

**What remains.** The comparison uses shard times, so a lost majority whose clocks are behind the survivor's deletes the
inputs of that difference. Inputs from before the override are what the operator agreed to lose. The metadata group's
abandoned changes are deleted as before.

**Cost.** A lost node that returns with its disk first applies its whole log. If it
restarts during that, it reports a fork and must be emptied.

**Tests.** The two `a_lost_majority_` tests in `crates/cli/tests/cluster/interface/rewinds/lost_majorities.rs`.
