# A reinstalled node or an old disk elected itself beside the real leader

**Found by** two models' independent tests, of the operator's tools and of the core, on release 0.3.0.

**How it showed.** A cluster grew from one log node to three. The first node then started from an image that preceded
the growth, or from its directory in the cluster directory. It led every group alone, and up to 64 of 240 inputs that it
acknowledged were lost. In an ordinary cluster, two reinstalled nodes and a lagging third resumed without 40 of 40 inputs.

**Cause.** A recovery asks the voters in the candidate's own log, which was the node alone. A reinstalled directory
still has `data/bootstrap`, so its replicas were created again and reported no loss of data.

**Fix.**

- A recovery of a sole voter, or of an initial log, also needs the votes of the other nodes in the placement
  (`consensus/src/witnesses.rs`). A sole voter whose placement gains a node repeats its recovery with that witness.
- An unused replica that learns of a later entry counts as erased. A group's first election needs every node's stored
  vote, so no other history explains it.
- A client tells each lane the rank of its map. A sole voter with an earlier map refuses that client.
- A sole voter without a proof waits 1.5 s for a later map before its election.
- A map with a replicated metadata group outranks one with a sole replica, whatever their versions.
- A forked sole voter is deleted and joins again if it served no other node since its start, and the leader's log includes
  the one with which it started. Otherwise the fork is reported.

**What failed or was rejected.**

- Deleting `data/bootstrap` from the cluster directory helps neither an old image nor a copy that was made earlier.
- A minimum membership in the map would lag behind the promotion of the second voter, and would stop a cluster whose
  disks were all put back.
- The wait alone is not enough. In the simulator, a gateway still held its connection to the machine that had lost power,
  and dialed again only after the election. That led to the deletion of unobserved forks.
- Two copies of a disk both continue in the next term at the next index, which breaks log matching and can hide the fork.
  A sole voter's recovery now skips a random number of terms.

**Regressions of the first fix**, found by a model's independent test of that change.

- A restart deleted a forked sole voter with 16 of 16 acknowledged inputs, because only memory recorded that it had served
  them. A stored flag cannot help: the old image has served requests too. The follower now makes the leader probe the last
  position of its startup log (`StartupLog` in `consensus/src/follower.rs`), and keeps the fork unless that matches.
  Test: `a_former_sole_voter_keeps_a_fork_from_before_its_start`.
- After a reboot, the survivor of `force-sole-voter` waited for the lost nodes, which its placement still named. It now has
  no witnesses [until the group has regrown](survivor-image-leads-alone.md).
  Test: `the_survivor_of_an_override_resumes_alone_after_a_reboot`.
- Open: disks that are all put back to a time before a log node was added wait for the later map of a gateway or command
  line. That map is the only evidence against an accidental old disk, and ignoring it would bring back the loss, so the
  operator must put back those maps too. Expected failure: `tests/known-issues/stall-restored-disk-waits-for-later-map.py`.

**What remains.** A sole voter from an old disk that reaches only clients without a later map has no evidence, and serves
them. It stops when a log node or gateway with a later map reaches it, and `status` then reports the fork.

**Cost.** A group with one replica starts 1.5 s later, at its creation and after a reboot. Its first move or growth costs
one election, which needs the new node.

**Tests.** `replication_tests::old_histories` in the simulator, and
`a_sole_voter_refuses_a_client_whose_later_map_names_other_replicas` in `crates/log/tests/node.rs`.
