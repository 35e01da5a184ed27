# Model checks

## Problem

Fencing and the restart rule fail only in long, specific schedules. The simulation samples such schedules; a model
enumerates all of them within small bounds.

## The production consensus type

The restart model under [Results](#results) was a rewrite of 0.1's rule, and is deleted. `RaftNode` is now checked itself, at about
170,000 states/s on 8 cores. Elections are counted after the first.

| Replicas | Bounds | States |
|---|---|---|
| 3 | 2 elections, 1 proposal, 2 restarts, an image at any time | 26,195,320 |
| 3, all of which can reboot | 1 election, 1 proposal, 2 restarts, an image, a delayed reply | 14,597,868 |
| 3 | 1 election, 1 proposal, 3 restarts, an image, a clean stop | 8,274,089 |
| 3 and a spare | 1 election, 2 membership changes, 1 restart, an image | 27,363,100 |
| 3 | 1 election, 2 restarts, an image; the group must resume from each state | 71,909 |
| 5, two of them unreliable | 1 election, 2 restarts | Unfinished after 330 s |

Five replicas, two bad disks and losses in sequence are therefore covered by random paths of 150 steps only. After the last
correction, 750,000 paths with comparisons (3 replicas) and 240,000 with the liveness check (3 to 5 replicas) passed.

| Planted bug | Smallest bounds tried that refute it | States until then |
|---|---|---|
| A candidate ignores a pending membership | 2 elections, 1 proposal, 2 restarts | 1,198,453 |
| A recovery commits without its surviving voters | 2 elections, 2 restarts | 107,871 |
| A new id forgets its node's vote | The same, with two nodes that restart | 437,782 |
| Either peer redeems a token | 1 election, 1 proposal, 2 restarts, a clean stop | 447,603 |
| A token is redeemed twice | The same | 175,524 |

An image at any time multiplies the states by five and was needed for none of these, so the default bounds spend that on a second
election. They refute the second, fourth and fifth bug. The scenario files fail on all of them.

## Five replicas and membership changes

The rewrite had left both to random paths. These bounds finish, and each finds a [planted bug](planted-bugs.md#consensus).

| Start | Bounds | States |
|---|---|---|
| 5 replicas, of which two lack a committed entry and receive the same messages | 1 election, 1 restart | 1,059,475 |
| The same with independent replicas | The same | 14,321,245 |
| 3 replicas and a learner | 1 election, 1 restart, 1 membership change | 1,009,815 |
| The same | 2 membership changes | 9,309,626 |

With the present rules, 60,000 random paths and 6,000 with the liveness check passed, on which the spare restarts too.

| Wrong guess | Result |
|---|---|
| 0.1's bounds carry over | Five current replicas with one election and one restart have 5.2 million states, in none of which an entry can be lost. One change with an empty spare has 2.5 million, and only adds a learner. The start must hold the lag or the learner |
| Naming interchangeable nodes in order is a symmetry reduction | It removed 0.1% of the states, because later actions reach every permutation. A real reduction needs a canonical form of `RaftNode` |

Two restarts of five replicas, as in a move to another host and back, remain with the random paths.

## Results

`cargo test -p tailfold-sim --test models -- --include-ignored --nocapture`

| Model | Bounds | States |
|---|---|---|
| Fencing | 2 owners, 3 inputs, 2 messages in flight | 453,553 |
| Fencing with one memory fault | 1 message in flight | 363,501 |
| Restart, 3 replicas | 2 terms, 3 restarts | 1,678,432 |
| Restart, 5 replicas | 2 terms, 1 restart | 5,257,296 |
| The same, with a move to another host and back (ignored by default) | 2 terms, 2 restarts | 132,943,507 |
| Restart, 3 replicas and a spare | 1 membership change, 1 restart | 1,478,342 |
| The same, run once | 3 terms | 29,255,114 |
| The same (ignored by default, run in CI) | 2 membership changes, 1 restart | 16,522,863 |
| The same (ignored by default; 2.7 CPU hours, 10 GB) | 2 membership changes, 2 restarts | 595,909,021 |

The other counts with a spare are from before the fix of the third finding below. Every configuration has one unreliable
disk. Two, at once or in sequence, are covered only by the simulation.

Fencing with 3 messages in flight, and 5 replicas
without symmetry reduction, did not finish in 15 s. Sorting the interchangeable nodes, and a bound of 2 messages, brought them into CI.

## What the models found

1. **A write during a comparison.** A replica with an old image starts to compare, and records a peer's generation. That
   write has a new write sequence and the old generation, so after a crash the surviving mark accepted the disk. This
   appeared while translating the rule into the model, which then confirmed it. The hard state now says that the replica
   was comparing. 200 simulation seeds did not catch the bug when it was planted again.
2. **A removed candidate keeps a forgotten vote.** Node 1 is removed, does not know it, and gets node 0's vote. Node 0
   returns with an old image, compares with the new membership, which excludes node 1, and votes again in that term. The
   first counterexample had 21 steps. Now each voter reports the generations that it knows ahead of its vote, and a
   candidate that holds a vote of an earlier generation starts over. (A first version made every candidate start over on
   any news, which turned a leadership transfer into a 340 ms stall.) Comparing with the previous membership too was rejected, because a dead
   node that had been replaced would then block every restart after a power loss.
   That fix was incomplete. A candidate that first learned the generation from the voter's own message recorded it and
   kept the vote, and the later report was no news. The model showed this once it included announcements. Recording a
   generation now always discards the vote, and CI runs this configuration.
3. **A later voter does not know earlier generations.** Node 0 moves to another host, node 3 joins and never hears from
   it, and node 0 returns as the image that its first host's mark describes. Node 3 then accepts its vote. This needs two
   restarts and two membership changes, which no configuration had combined; the search reached it after 57 million
   states. A leader now sends its recorded generations ahead of each membership entry and checkpoint notice.
4. **Shrinking from three running voters to two** gives two leaders with one old disk, because the removed node and the
   old disk form a majority of the previous membership. The product promotes a replacement before it removes a running
   voter, and the model now does the same. By the same argument, shrinking from five voters to four is unsafe if two
   disks are rolled back during that change.
