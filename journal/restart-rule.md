# New ids, recoveries and stop tokens

## Problem

[The rule of 0.1](restart-rule-0.1.md) let a replica keep its id after a start that it could not prove, which took
generations, floors, comparisons and announcements. Its code was spread over the replica, assigned fields of the `raft`
crate, and was checked only through a rewritten model. A frozen node plus a planned reboot stalled three replicas for 23 s,
and a disk that was lost during a rejoin stalled them for good.

## Decisions

**Our own core.** `raft::RawNode` can be neither cloned nor hashed, so no model checker can run it, and it has no election
by other ids. The new crate speaks 0.1's messages and reads its hard state.

**The simpler rule, with three corrections.** As proposed: without a proof, take a new id; a candidate also wins with the
votes of every node; its first entry names the new ids and commits when all have synced it. Checked on the production type:

| Finding | Schedule | Correction |
|---|---|---|
| A lost entry, after 1.2 million states | A moves to another host and a recovery commits. B holds that entry and never learns of its commit. A and C commit more. A returns to its first host with the image that matches the mark there, and elects B under the earlier membership. | A quorum is a majority of the committed membership and of every later one in the log |
| A stall, on random path 3,463 | A learner holds an entry that only a lost disk shared, and its promotion is pending in another log. It refuses every candidate and cannot campaign. | A node without a vote in its own log compares only its committed position |
| A lost entry, on random path 30,168 | B votes in a recovery under a new id, and then returns to its earlier id through 0.1's comparison. | A vote cancels a comparison, and a comparison discards its node's vote |

The first was suspected while designing, and confirmed by removing the correction. It also lets a rejoin replace an id in one
change, so five voters never shrink to three. The first entry need not wait for all nodes: a node that voted under a new id has
retired its earlier one, so one that lags by hours delays nothing.

**The comparison stays, for mixed clusters only.** A 0.1 node cannot run a recovery. If it held the longest log after a power loss
during an upgrade, nobody could be elected. Letting 0.1 nodes vote in a recovery does not help that case, and they lack
the first correction. The announcement did not survive: every vote response carries the committed position.

**Tokens only where they gain.** A token must replace the mark, because the id can continue elsewhere while the mark stays;
the model loses an entry otherwise. So a process restart with a token needs the holder, which it did not before.

| Option | Verdict |
|---|---|
| Always issue a token | A restart stalls if the holder fails meanwhile, in half of all cases |
| Resume by mark, and retire the token later | The stopped image passes with a holder that was down throughout |
| Either peer redeems | Loses an entry after 448,000 states |
| The token expires | The wait would have to exceed a reboot, and so the 15 s of promise 3 |
| Issue one if the host or container stops, or if the peers could not perform a rejoin | Chosen |

The remaining cost: B stops while C is down, C returns, the holder A fails, and B starts. B then waits for A, and 0.1 did not.

**All disks behind their marks is a restore.** A majority of known losses waits for an operator, but 0.1 resumed from a copy
of all disks, and only an operator puts one back.

## Wrong guesses

- *An empty node can vote under its new id at once.* It needs a checkpoint, whose seal entry then needs that node. 4 of the
  first 3,000 seeds stalled. A recovery now keeps its earlier id, and it rejoins.
- *Replicating only to members is enough.* In seed 30026188 (1 of 126,000) the leader's checkpoint was corrupt, the other voter
  needed it, and the only other source had a new id and did not know that the seal entry was committed.
- *The stored commit index shows a fork.* It lags by one write, and with early dispatch an input and its step are both written
  before either commits. The process test lost its one input without a report. The mark now holds the commit position.
- *A rejoin is harmless before the activation.* There it removes the earlier id first. In about 1 of 10,000 upgrade seeds, reboots shrank
  a group to the voters whose disks were then lost. Such a replica now compares, as 0.1 does, and one id is removed at a time.
- *The first bounds of the model were enough.* Their safety invariants caught one of six planted bugs; the scenario files caught all
  six. See [model-checks.md](model-checks.md).

## Results

At 100,000 inputs/s over 40,000 workloads, with one log node frozen. A stall includes the whole restart of the process.

| Case | Where | Longest stall |
|---|---|---|
| Five replicas, a power loss with cleared marks, three times in one run | Separate 8-core machines | 0.59 s |
| Three replicas, a clean stop with cleared marks, 3 runs | The same | 2.42, 2.45 and 2.02 s |
| The same, 1 run | One loaded machine | 3.62 s, of which 1.67 s read the WAL |
| The same with the WAL's files read in parallel, 1 run | One loaded machine | 1.36 s, of which 0.31 s read the WAL |

On the separate machines the stop took 0.2 s and the start 0.7 to 1.5 s. A real reboot adds its own duration, because two of three
replicas are down meanwhile.

With one, two and three of three log nodes upgraded from the released binary, six runs of 28 s killed random subsets, cleared their
marks and sometimes emptied a disk. No promise was broken, and the longest stall was 2.5 s.

## The same at 250,000 inputs/s

On separate machines, with one log node frozen and another restarted after a clean stop:

| Version | Stop | Start | Until every shard has a leader | Stall |
|---|---|---|---|---|
| Before, 5 restarts, of which 2 were timed in parts | 0.12 s | 0.62 and 0.83 s | 0.74 and 0.84 s | 1.87 to 3.42 s |
| The WAL is read through a 2 MiB window, and a starting follower applies 32 KiB per poll | 0.06 and 0.09 s | 0.38 and 0.47 s | 0 and 0.33 s | 0.83 and 1.95 s |
| And no early dispatch while the majority needs a stopping node, 6 restarts | 0.12 to 0.24 s | 0.26 to 0.47 s | Not timed | 0.75 to 1.24 s |
| The final version on other machines, 6 restarts | | | | 0.83 to 1.70 s |

The restarted node applied 1 MiB of each of 24 logs in every poll, and a handshake, a redemption and an election take several polls.
After the election, agents restored every workload for which the leader had sent an uncommitted input.

The wrong guess for that last part was that subscribers read history at their fair share. A log of each leader's queues showed them at the
tail, and the inputs waiting for agents. Keeping the leader for longer without a quorum would also have avoided the restores. It was
not built: a follower confirms a fork after twice that timeout, and a real reboot outlasts any such timeout.

One earlier stall of 12.7 s did not recur in these 19 restarts.

## A next id with the previous id's generation

`upgrade` seed 76050055 elected no leader, with three of five voters reachable. A replica that awaited its stop token's verdict
answered a pre-vote under its next id, but with the generation that its current id had from a version 1 comparison. The candidate
recorded that pair. The replica then took the next id with generation 0, was fenced, and retired the id that had just become a voter.
A message now has the generation of the id that it is sent under. `version_1_comparison.txt` has the scenario.

## Records that evicted each other

`upgrade` seed 77240758 elected no leader with every node running. The peers' records named 17 ids, and a replica kept 16. An
unconfirmed candidate therefore learned some record anew with each round of votes, and each new record discards a vote. Only a
confirmed replica evicts now. A larger limit would only have made this rarer, and discarding fewer votes would have changed the
safety argument.

## Two restarts beside a freeze

Five replicas stalled for a whole freeze if two others stopped cleanly and lost their marks. The second counted the first toward
the quorum of its rejoin, although the first had no token either.

| Option | Verdict |
|---|---|
| Count only the peers that answer | Three replicas that stop in turn would issue a token, and two of them could no longer resume without the third |
| Count a stopped peer only if it took a token | It needs a new message, and has the same cost |
| A stopped peer counts only toward a recovery, which needs every node | Chosen. It changes nothing for three replicas |

The same stall had a second path. Two planned reboots usually name the same holder, the fastest peer, and that one can then freeze.
A token of five replicas now names three holders and needs two, so any two redemptions still meet in one holder. Four holders
would need three, and tolerate no more failures. Version 2 stores one holder, so this starts with version 3.

`stops.rs` checks every overlap of the two stops with the production rule, in 421,000 states. It finds the first stall with
0.2's rule, and the second with one holder. Two unannounced losses of the mark *followed* by a freeze still wait. Covering them
needs a token at every second stop, with which three of five processes could not always resume after a full stop.

## A joining replica that counted as a lost disk

`upgrade` seed 78013697 stalled with every node running. The first diagnosis was two lost disks during a change from three voters to
five, which no algorithm survives. That was wrong: the seed damages one disk, and version 1 plays no part.

A new replica cannot tell that it never had data, so it says that it lacks data until it holds the commit of its addition. The leader
promoted it on its acknowledgement of that entry, and a power loss came before it learned of the commit. The recovery then counted
its intact disk beside the lost one. The model had missed this, because it promoted only replicas that no longer lacked data, which a
leader cannot see.

| Option | Verdict |
|---|---|
| Clear the flag on an uncommitted addition | Unsafe: a deposed leader also appends one |
| Clear it on the commit of any id since the loss | Fixes the seed, but not a power loss before any commit |
| Report the flag in heartbeat responses | A follower of 0.2 cannot |
| After the commit, append an empty entry, and promote a learner that has acknowledged it | Chosen. Its append carries the commit index. A rejoin takes one more write |

The model now promotes by the leader's own view. `promotion.txt` and `replication_tests/membership.rs` script the situation.
