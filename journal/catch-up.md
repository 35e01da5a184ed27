# Catch-up, and what a log node keeps in memory

## Problem

A follower that freezes for 20 s at 250,000 inputs/s misses about five million inputs and their steps.
The leader must not stall or grow without bound meanwhile, and the follower must catch up without
delaying heartbeats.

## Options

1. **Read old entries back from the WAL.** The follower applies every entry, the WAL must be kept for
   the slowest follower, and a read error on the leader becomes a replication problem. It was written
   in the WAL and removed before its first use.
2. **Send a checkpoint as a Raft snapshot.** One message holds the whole state, on the connection that
   carries heartbeats. Not built.
3. **A bounded tail in memory, then the checkpoint's missing files.** All replicas seal at the same
   indexes, so the follower fetches only the compressed segments that it lacks, and applies none of
   their entries. Chosen. The same transfer repairs a damaged file.

With option 3, in `tailfold bench --rate 250000 --agents 12 --fault freeze-log-leader` on a machine
that was also running other builds, the resumed node installed 11 checkpoints in the 1.9 s between
its resumption and the end of the run. The longest stall of the run, 511 ms, was the failover.

## Wrong guesses

- *A replica needs only the last few megabytes of applied entries, because the leader can always seal
  a newer checkpoint.* The simulator found the deadlock: committing the seal entry needs a majority,
  and the majority is what is waiting for the checkpoint. Replicas now keep every entry after their
  durable checkpoint, which costs about one seal of memory per shard.
- *A follower may refuse appends once it holds too many unapplied bytes.* If they are uncommitted,
  their commit can depend on the refused append. Only committed entries count now.
- *A seal entry always releases the WAL.* A group without a majority cannot commit one, and its few
  entries pinned the WAL that all groups share: it reached 24 MB in 60 s in a scenario that limits
  it to 1 or 4 MiB. Such a group now rewrites its entries at the WAL's end. The first version of that
  test passed without the fix, because its own deployment caused a seal.
- *One transfer per lane is enough.* The copy of a whole replica would hold up every short catch-up on
  its lane. A lane runs four, under one rate limit.

## A damaged leader and a lagging follower

Seed 72031148 had one of three nodes down, a flipped bit in the leader's workload run, and a follower that needed the leader's
checkpoint. Each waited for the other: the leader asked for a checkpoint as recent as its own, and the follower for the damaged file.

| Option | Verdict |
|---|---|
| Write every row at the next seal | Kept, but not enough: no entry commits, so there is no next seal |
| Rewrite the run from memory, at the checkpoint's index | Impossible. Memory has the rows at the applied index |
| The leader seals at its applied index when a peer asks | Chosen. Seal thresholds depend on the previous seal, so it requests a seal entry until one is applied. One proposal is not enough, because a new leader cannot propose before its first commit |
| Repair from any checkpoint that reaches the damaged file's end | Chosen for segments, key runs and modules. Each kind is cut at its own last common boundary; one boundary for all kinds rarely exists at an old checkpoint |

The unit of repair is the file, so a merged file whose range the follower held only in part still blocked the shard: 16 corrupt
bytes of old history stalled every workload until the dead node returned. The follower now accepts the damaged file, because each
block has its own checksum and nothing that it needs for new entries is in old segments.

| Danger | Answer |
|---|---|
| The import replaces the follower's intact copy of the damaged range | It commits the part of its log that the checkpoint covers, flushes it, and keeps its own files or the segments that they replace |
| The damage is forgotten at a restart | The manifest lists the files, after the fields that 0.2 reads |
| The controller replaces the dead node, which has the only intact copy | A voter stays while all the others report damage |
| A new learner knows only the leader, so its first source was also its last | It accepts damage only from a source that has sent it before. Between the two attempts it asks every reachable log node |
| A replica that already has the damage first tries every source at each import, and never reaches a short tail | It accepts at once. One scenario seed in five found this |

## The tail under a 20 s freeze

On five machines at 250,000 inputs/s of 384 bytes, a resumed node installed 37 checkpoints, because the tail covered about a
second. A quarter of the memory budget covers the freeze. Unpaced, that catch-up took the leaders' links and the follower's disk, so
it is paced, and the node leads nothing until all of its replicas have caught up. It then needed no checkpoint, and 19 s.


## Idle cost

Heartbeats of all groups share one frame per peer and lane, and a node has links only to the nodes that
share a group with it and to the metadata replicas. With eight shards per node, 12 agents and no load
(`tailfold bench --rate 0 --workloads 1000 --agents 12 --log-nodes N --shards 8N`; single runs on a
busy machine):

| Log nodes | Cores per log node | Private memory per log node |
|---|---|---|
| 3 | 0.055 | 34 MiB |
| 9 | 0.041 | 32 MiB |
| 24 | 0.052 | 33 MiB |

The metadata replicas hear from every log node twice a second and receive one report per shard per
second. That, and sending the whole map at each change, is what grows with the cluster.
