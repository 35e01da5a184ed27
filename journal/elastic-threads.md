# Lanes, leaders and threads

## Problem

At 25,000 inputs/s and an interval of 2 ms, the log nodes used 3.1 cores: about 285 µs for each lane and interval, for
eight inputs. A fifth of the lanes' samples were in the scheduler's wake-up path. The remainder was flat, with the allocator's
fast path at the top, which points to cold caches. [shared-commits.md](shared-commits.md) describes the runs.

## One leader for each lane

Each of four lanes led shards on all three nodes, which takes 48 frames between log nodes in an interval. Six lanes with one
leader each take 24. The guess was that this would halve the fixed cost. It gained 6%: 31.2 to 29.2 CPU s per million at
250,000 inputs/s. Three such lanes used 4.1 log cores against 4.8, and a single lane 2.6, with a p50 of 6.4 ms. So the cost
follows the threads that wake, not the frames.

It costs at saturation, where two threads of a node do all of its leaders' work. Offered 2,500,000 inputs/s, four mixed lanes
accepted every input, with a p50 of 55 ms and a p99 of 3 s. Six left 640,000 unsent, with a p50 of 190 ms.

## Lanes that share a thread

The lane count is fixed when a cluster is created, and must suit its highest rate. The thread count need not.

| Lanes per thread | 25,000/s: p50 ms, log cores, CPU s per million | 250,000/s |
|---|---|---|
| 1 | 3.09, 3.60, 174 | 4.16, 5.55, 27.2 |
| 3 | | 4.13, 4.34, 22.1 |
| 6 | 3.01, 2.19, 103 | 4.89, 3.65, 19.4 |

A node halves the lanes per thread after 100 ms in which a thread was busy, and merges after 500 ms in which fewer would have
sufficed. A limit of 60% split too early, with 129 and 26 CPU s per million. It is now 80%, which was derived from the table.

Threads end and start again at each change. That takes no lock around a lane and happens at most a few times a second.

At 1,000 inputs/s sharing gained nothing: 1,581 against 1,592 CPU s per million, and a p50 of 1.56 against 1.49 ms on another
machine. Each frame then has its own wake-up either way.

## What remains

The WAL threads take about 0.5 core at both rates, and each write has two thread hand-offs. Submitting writes from the lane's
thread would remove one of them.

## Merging again

A merge only below 70% left lanes split on a slower host: 177 to 198 CPU s per million at 25,000 inputs/s. Separate threads
overstate the merged load, so the limit is now 95%, and each merge that fails within 16 s doubles the wait for the next one.
