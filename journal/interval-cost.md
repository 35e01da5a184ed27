# The fixed cost of an interval, and the highest rates

## Problem

At 250,000 inputs/s, 60% of the CPU was paid for each proposal interval and not for each input. Release 0.2 had also
regressed against 0.1.0 in three cases: it did not sustain 2,000,000 inputs/s, its p99 at 1,250,000 was up to twice as
high, and 1,000 processes took 31 GB instead of 18. The first two came from giving each lane one leader, which had saved
6% at low rates; see [elastic-threads.md](elastic-threads.md).

Unless stated, figures are single runs of 4 s with 12 agents on 32-vCPU machines that ran nothing else. CPU is in seconds
per million inputs. Equal settings differed by 10% on one machine, and by up to 30% while its host was busy, so smaller
differences below are weak evidence.

## Where the time goes

At 25,000 inputs/s a node's lane thread took 1.2 ms of each 2 ms interval. The kernel had 40% of that, and waking other
threads 12%. No function of Tailfold had more than 1.4%. The thread woke only five times in an interval, so the guess that
fewer wake-ups of the lanes would gain most was wrong: the cost is a pass over much cold code.

## The fixed cost

| Change | 25,000/s: CPU; p99 ms | 250,000/s | Kept |
|---|---|---|---|
| None | 115, 126; 4.6, 4.9 | 22 to 26; 6.0 to 8.4 | |
| A thread submits the WAL's job when it has no event left | 105; 4.4 | | Yes |
| The same, written on the lane's thread | 98; 4.6 | | No: a slow disk would stop heartbeats and the apply at a quorum |
| The first, and wake-ups only at multiples of 256 or 512 µs | 106, 98; 5.7, 6.8 | With 4 ms: 14.0; 12.5 | No: a longer interval gains more for the same latency |
| An interval of 3 ms, and of 4 ms from 100,000 inputs/s on a node | 83; 5.6 | 15.2, 16.7; 9.6, 11.1 | Yes |
| **Both kept changes** | 79, 87; 5.7, 6.0 | 14.1, 14.2; 9.5, 9.8 | |
| And three lanes, so that a node's shards share every frame | 74; 5.9 | | No: see below |
| A client flushes twice per round trip instead of eight times | No gain; 5.9 | With 4 ms: 14.3; 11.3 | No |
| One agent for each lane | About a quarter less agent CPU | | It already applies after two quiet minutes |

Most of the gain is therefore a trade: the median rises from 3.0 to 3.7 ms, and from 3.7 to 5.8 ms.
`max_proposal_interval = "2048us"` reverses it. The intervals of loaded lanes are no longer powers of two, so the node
chooses one for all of them. Otherwise a lane at 3 ms and one at 4 ms would rarely share a wake-up.

Three lanes bound what one connection for all lanes of a thread could still gain: about 10% at 25,000 inputs/s. That
needs a new wire format and forwarding between threads, and was not built. Neither was one entry for several shards,
which would tie their logs and elections together.

## The highest rates

| Leaders of a lane's four shards | 1,250,000/s: p99 ms | 2,000,000/s | CPU at 25,000/s; 250,000/s |
|---|---|---|---|
| 0.1.0: four lanes of six shards, on three nodes | 23 | 57 | |
| One node | 56 | Not sustained | 79, 87; 14.1, 14.2 |
| Two nodes | 25, 32 | 225, 336 | 94, 95; 15.0, 15.7 |
| Three nodes | 18 | 52, 61 | |
| Twelve lanes of two shards, one node | 22 | 133, 244 | A fifth more |
| 24 lanes | | 230, with no thread above 51%; not explained | |

No fixed layout suits both ends, so a lane now divides its leaderships among its replicas after 1 s above 150,000
inputs/s, which is over twice the rate of the busiest lane at a total of 250,000. Each replica decides from the rate that it applies.
The controller could change the placement instead, but agents follow the preferred leader's zone, so half of the workloads
would move at the worst moment. The price is that half of the shards then have their agents in another zone.

Wider spreads of the agents did not help at 2,000,000 inputs/s: the busiest agent used 0.63 of a core either way.

## The leader's repeated work

At 1,250,000 inputs/s, decompression was 3.1% of the lanes' samples on three replicas. The leader now keeps each entry
uncompressed until it is applied, which should save 1%: too little to time. Decoding records is about 5% over six passes, four of
them on the leader. Merging the admission's pass with the queue's would save under 1%, and would put table lookups before
authorization, so it was not built. Copies (9%), applying (7%), LZ4 compression (6%) and encryption (5%) are larger.

## A thousand processes

| 9 log nodes, 991 agents, 400,000 workloads, 250,000 inputs/s | Memory | p99 ms |
|---|---|---|
| 0.1.0 | 17.9 GB | 37 |
| No huge pages in agents | 29.2 GB | 481, while workloads moved |
| And `min_spread = "all"` | 21.8 GB | 83 |
| Instead, spreading over the zone from 3,000 workloads, on a slower host | 26.3 GB, of which agents have 20.4 | 112 |

The allocator asks for huge pages at its first allocation, so the process suspends them before it parses its arguments. With 12
agents that changed nothing measurable: CPU 13.9 with them, 14.1 without. Starting every application wide would cost a
cluster of 300 agents half as much CPU again, so only one with over 3,000 workloads in a shard spreads early. That recovers less than
half of what the widest spread does, and neither reaches 0.1.0. [sparse-memory.md](sparse-memory.md) traces the remaining memory.

## The result

Three alternating runs of each release, in order. The host became slower after the first, and no run had a violation.

| Inputs/s | 0.2: CPU | Now | 0.2: p99 ms | Now |
|---|---|---|---|---|
| 25,000 | 122, 151, 142 | 93, 118, 111 | 4.8, 5.9, 5.4 | 5.8, 7.3, 7.0 |
| 250,000 | 23.0, 28.6, 27.4 | 15.6, 22.9, 22.1 | 7.4, 11.1, 9.7 | 9.8, 11.9, 12.5 |
| 1,250,000 | 10.7, 12.3, 11.6 | 13.2, 14.1, 13.9 | 42, 218, 177 | 22, 122, 52 |

On that host 2,000,000 inputs/s were not sustained: the p99 was 733 ms over 4 s, with a lane's thread at 89% and an agent at
77%, and a run of a minute left a fifth of the inputs unsent. The fixed layout had reached 52 ms on a faster host; the two were
not compared on one. An input costs 9.6 CPU there against 7.6 in 0.1.0, and that difference is what remains to remove.

A start at 1,250,000 inputs/s had a p99 of 104 ms in the second of the transfers, and 34 to 39 ms afterwards. A leader that froze
for 1 s at 250,000 inputs/s stalled output for 402 and 462 ms, against 404 and 390 ms in 0.2, and for 465 ms at 1,250,000.

## What an interval still costs

Three alternating runs of 6 s on an uncontended host, at commit 52b60bd:

| Inputs/s | 0.2: CPU | Now | 0.2: p99 ms | Now |
|---|---|---|---|---|
| 25,000 | 112, 106, 125 | 84, 93, 93 | 4.4, 4.1, 4.7 | 5.6, 5.9, 5.8 |
| 250,000 | 23.0, 21.8, 24.0 | 16.3, 14.9, 16.3 | 7.8, 6.3, 7.6 | 9.7, 10.1, 10.2 |
| 250,000, at 0.2's interval | | 23.8, 24.0, 25.5 | | 6.5, 6.6, 7.1 |

The last two rows differ by 244 intervals a second, so an interval costs 8 to 9 ms of CPU, as it did in 0.2. Its 60 wake-ups
explain 2.7 ms. Reaching 14 and 80 needs about a quarter less for each interval.

One `perf record -g` of 3 s at 25,000 inputs/s, on a busy machine, shows candidates that need no new format. None was tried.

| Work | Share of the threads' samples | Candidate |
|---|---|---|
| Lanes: sends | 19% | A poll flushes at up to four points, and each lane has its own connections |
| Lanes: storing marks | 4.0% | Each durable write encodes the lane's marks and makes a `pwrite` |
| Lanes: `poll_background` | 3.2% | Half is `update_charges`, which could run once in a tick |
| Lanes: encoding hard states | 1.7% | Every write repeats the whole state |
| Agents: reading the resident size from `/proc` | 3.4% | Keep the file open, or read it less often |
| WAL threads: `sync_inode_metadata` | 9% | The write also waits for its inode. Only a new cluster was profiled |

In the same profiles the threads of the [heap reserve](heap-reserve.md), including the benchmark's, had a quarter as many samples
as the lanes, and a sixth at 250,000 inputs/s. Short runs therefore include CPU that a cluster with a steady heap may not need.
The cause of the iterations of 10 ms is still unknown, so polling was not retried.

## Failover

| Change | Effect |
|---|---|
| Longer intervals | Heartbeats and timeouts are unchanged. The first commit after an election can wait 2 ms longer |
| The deferred WAL job | A write starts up to 0.4 ms and one iteration later. Nothing is acknowledged earlier |
| Divided leaderships | A node still leads a third of the shards. Dividing costs two transfers in a lane, and so does uniting |
| The uncompressed entry | None. It holds up to 8 MiB more for each led shard while commits stall |
| Early spreading | A failed agent has fewer workloads |

## Designs that were bounded and not built

An earlier profile of release 0.2 tried or bounded each alone, from CPU 27 and a p99 of 7 to 8 ms at 250,000 inputs/s.

| Design | Gain | Cost |
|---|---|---|
| Six groups instead of 24; three | CPU 18; 16. At 25,000/s, 140 to 103; 69 | Fewer shards limit growth. Three have a p99 of 17 ms |
| 24 groups on three lanes and three agents | 25,000/s: 140 to between 101 and 118 | A lower peak |
| Followers store no records; apply nothing | CPU -10% and bytes -35%; CPU -15% | Slower failover; 1,200 to 2,000 lines |
| One merger, or merging in the archive | CPU -0.7, bytes -25% | A replica's files depend on a peer |
| The WAL as the store | CPU -3, half the bytes written | 50 to 85% more stored; slow audits |
| io_uring for the WAL | CPU -2 | A second I/O path |
| Paced background I/O; the agent on the lane's thread | No clear gain, or a worse p99 | |
| Polling, with an interval of 512 µs | p50 3.9 to 1.8 ms; p99 unchanged | 14 cores. It was not tried again |
