# One leadership rule, applying at a quorum, and catching up from the log

## Problem

On separate machines a node that resumed from a 20 s freeze installed 36 to 47 checkpoints for its 24 shards, and on slow
hosts output was up to 6.5 s late meanwhile. Under plain CPU contention, 340 of 346 suspicions were "slow". A stall of the
leader's own disk stalled its shards although a majority had synced their entries.

The cluster below has five 8-core log nodes, six 4-core machines with two agents each and one load machine, 2 ms apart, at
250,000 inputs/s with records of 384 bytes. Figures are single runs unless they say otherwise.

## Catching up

The leader kept 16 MiB for a lagging follower, which is 4 s of an average shard and about 1 s of the hottest. A follower that
had installed a checkpoint was often behind that tail again, so it fetched the next one. Each lane also decided alone that it
had caught up, and took its leaderships back while the other lanes still saturated the node.

| Option | Result |
|---|---|
| 0.2: checkpoints, at up to 64 MB/s for each lane | 37 checkpoints in 26 s; up to 400 MB/s into the node; a stall of 490 ms at the resumption with the mixed profile |
| Keep the entries within a quarter of the memory budget, and send twice the live rate | No checkpoint; caught up after 19 s; no stall above the network's own pauses. About 500 MB more on each leader during the freeze |
| Read old entries from the WAL | Not built: see [catch-up.md](catch-up.md) |

The pace is the group's own commit rate plus the larger of that rate and 256 KiB a tick. A tick without commits lifts it,
which covers both an idle group and one whose quorum waits for this follower. The lag of any replica now marks the whole node.

## The rule

Four mechanisms moved a leadership for slowness, with seven constants. One measure and one backoff replace them.

| Measure of slowness | Result |
|---|---|
| 0.2: five slow ticks among 32 | A few pauses of a busy host suffice |
| Evidence of +2 for a slow tick and -1 otherwise, up to 16 | No false suspicion in 30 s of busy loops, but a leader whose packets stall for 200 ms in 5% of the cases was not replaced in 2 s |
| +3, up to 24 | The same seed failed |
| +3 to +8 in proportion to the delay, up to 64 | Chosen. Contention raises the reference too, so its delays count little |

My wrong guess was that the seed failed for lack of sensitivity. Its leader was replaced at once, by the silence timeout, and
received the group back after 5 s because only one follower found it slow. Deposing needs a majority; a single voter's finding
now prevents a return. A second version counted one 500 ms sample of an idle link in every tick until the next keepalive, and
reported a healthy node as degraded in 2 of 1,800 seeds.

## Applying at a quorum

Raft already committed without the leader's own sync. Only applying waited. A leader now applies up to 8 MiB of commands that its
WAL lacks. A seal that falls due waits for the WAL, and later entries wait for the seal, because all replicas must seal at one
index. A mark names the last committed entry that the disk holds.

The model has a leader's disk that stalls, resumes or loses its pending writes in a restart: 314,578 states. The first version of
that model held every repeated reply of a stalled follower, and never ended.

## Where an agent machine's stall goes

The stall is the hedge timeout, which the hosts' own pauses raise from 20 ms to as much as 130, plus 50 ms or more of restores. A
leader reads about 1,000 blocks from its disk for them. With 48 read threads instead of 8, the median of six freezes was 142 ms
against 137, on another set of machines, so the pool keeps its size.
