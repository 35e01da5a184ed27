# A node that died just after the first start stopped most shards

**Found by** a model's independent test of restores.

**Symptom.** One of five log nodes was killed when a restored cluster had acknowledged its first append. 22 of 24 shards then had no leader.

**Cause.** A group's first election is a recovery, which needs every node. Every replica campaigned while it waited for the last node, so
that node's arrival completed several pre-votes at once. They split the votes, and the groups retried at random times with a backoff.

**Fix, in part.** Only the preferred leader campaigns, as soon as a node connects. The others join in once all nodes have run for 2 s. On
a saturated machine all 25 groups then had a leader 0.16 s after the last start.

**What remains.** A node that dies within that time still stops the groups that have not committed. The original test, which kills within
milliseconds of the first acknowledgement, still finds some.

| Option | Verdict |
|---|---|
| A majority suffices for the first election | With A and B running the group and C never started, a reinstalled B and C would elect a second leader |
| All nodes but one suffice | Built. With three replicas it lost a committed entry after one reinstallation, and with five after two |
| A node confirms its other replicas once one group has elected | A node that was reinstalled between two groups' elections would vote with an empty log |
| Acknowledge nothing until every group has elected | The same failure would then stop all shards instead of some |

**No fix exists for three replicas.** Suppose that B and C can start the group while A is dead from before its first message, and
acknowledge an input. Then B is installed again, C is cut off, and A starts. A and B are now in the state in which B and C were, so they
start a second history, although only one disk was lost. Five replicas could start with four, if no input committed until four had stored
that the first election is committed. Every later leader would have to know whether that has happened, and a restore relies on a first
election with every node. That was not built.

**Tests.** `crates/consensus/tests/protocol/first_elections.rs` shows the states that the running replicas cannot tell apart. Also
`every_group_survives_a_failure_soon_after_the_last_node_has_started`, and the expected failure
`every_group_survives_a_failure_during_its_first_election`.
