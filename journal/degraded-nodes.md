# Nodes that are slow rather than dead

## Problem

A leader was judged by its disk alone. On separate machines, one with delayed or lost packets or a capped link kept its
shards, stalled them for 1.5 to 3.5 s, hedged against healthy agents, and did not appear in `status`.

All figures are single runs on 12 machines like those that [docs/performance.md](../docs/performance.md#faults-on-separate-machines) describes.

## What to measure

| Option | Result |
|---|---|
| The leader's observed commit latency against a follower's predicted one | Not built. The observation includes queueing and the prediction does not, so every overloaded leader would hand over |
| The same estimate for both, from advertised write latencies and round trips | Kept. A round trip includes both event loops, so it covers the CPU too |
| Round trips alone, for packet loss | Failed: no election, a p99 of 170 to 610 ms throughout, 41 hedges |
| Round trips and the kernel's retransmission count | Kept: 8 elections within a second, a stall of 251 ms, 7 hedges |

The wrong guess was that 5% loss shows in the round trips between log nodes. Those links carry hundreds of frames per
second, and TCP repairs nearly every loss at once. The 200 ms retransmission timeouts most likely hit the thinner connections
to agents and clients. The benchmark's proxies cannot show this, because they delay all connections alike.

A link's delay was first the fifth longest round trip of 32 ticks. In two of four starts the followers then declared the
metadata leader slow during the first deployment. It is now the median, or half of that fifth value. One later start still
moved four shards for 30 s while it created its workloads.

## Who acts

A leader with a capped link queues seconds of entries, and its `TimeoutNow` waits behind them: the round trip reached 3 s.
So its followers act. Each advertises the peers that it finds slow, and once a majority names the leader, they ignore it and
elect a successor. In the capped run they did so 0.3 s before the leader itself tried a transfer.

## The cold start with two slow disks

The stall of 3.9 s with 8 elections was seen once, and its logs were not kept. It did not recur at that length. Two of three
disks capped at 85 MiB/s reproduced the elections, and the simulator, with syncs of 300 ms, the stalls of seconds.

| Cause | Evidence | Change |
|---|---|---|
| A new node zeroes each WAL file before it uses it | 140 MB/s for the first 20 s, then 70 MB/s | No zeros while the log grows by 16 MB/s |
| An idle disk's advertised latency halved in every tick, and a leader compared only two disks | Two slow nodes passed shards back and forth | The estimate covers the majority, and a successor is judged by its worst recent write |
| A transfer ended after 200 ms, and an election after 350 ms, whatever a sync took | In the simulator the leader resumed proposing and then refused its successor's vote, which cost a second election | Both timeouts grow by twice the estimated commit latency |

| 25 s from a cold start at 250,000 inputs/s | Elections | Longest stall | p99 per second after the fourth |
|---|---|---|---|
| Version 0.1 | 40 | 469 ms | 29 to 399 ms |
| The new estimate | 0 | 470 ms | 24 to 438 ms |
| And no zeros | 0 | 360 ms | 35 to 60 ms |

With a cap of 130 MiB/s and 1,500 operations/s, version 0.1 had no election: its frames grew large enough to turn the zeros off.
The stall on 24 log nodes was not examined.

## A leader that is only busy

At 1,000,000 to 1,250,000 inputs/s on one machine, about a third of the runs had elections without a fault, and stalls of 400
to 990 ms. A round trip includes the leader's event loop, whose iterations then take tens of milliseconds, while the link
between its followers is idle. So they found it slow, and its successor inherited the same load.

The reference delay now has a minimum that grows with the square of the lane's input rate: 1 ms at 60,000 inputs/s and 25 ms
at 300,000. One of the next ten runs with six lanes had elections, and that one ran without huge pages.
