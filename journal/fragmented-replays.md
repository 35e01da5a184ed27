# Replays that read many segments

## Problem

A lost zone had been measured a few seconds after the start of a benchmark, and stalled for 534 ms. On the machines of
[docs/performance.md](../docs/performance.md#faults-on-separate-machines) it stalled for 1.35 s after 3 minutes at the peak, and for 3.26 s after 6.
The elections and hedges took 0.7 s both times. A log of each new leader's queues showed inputs waiting for restores during the rest.

An agent takes a snapshot after about 500 ledger inputs, and assumes 0.5 µs to read each. Most workloads of a Zipf load need minutes
for 500 inputs, while their shard seals a segment every few seconds. Their replay reads, decompresses and scans one 32 KiB block
for every few inputs. By estimate, those blocks were five times the size of the node's cache.

## Options

| Option | Verdict |
|---|---|
| A lower `max_snapshot_age_ms` | Costs the same at a tenth of the rate, where it gains nothing |
| Agents charge a replay for the time between inputs | They do not know when the shard seals |
| Merge segments sooner | Writes every record more often |
| The leader requests a snapshot after four checkpoints | Chosen, with at most 48 requests per second and shard |

## Result

One run each, with the same schedule of faults:

| `max_snapshot_age_checkpoints` | First lost zone | Second | Snapshots/s | WAL MB/s |
|---|---|---|---|---|
| 0 | 1.35 s | 3.26 s | 375 | 29.4 |
| 4 | 1.08 s | 1.48 s | 870 to 1,150 | 30.5 to 31.2 |

The first cluster had 50 s more history. The first row's costs are from the second run's first 30 s, before the rule applied. The agents'
CPU use rose from 1.74 to 1.81–1.98 cores, and the log's varied by more than that.

Four further clusters ran at the same time, and a zone of each froze after 220 s. The two with the value 0 stalled for 1,060 and
1,193 ms, and the two with 4 for 649 and 708 ms. When only the log node froze, the rule made little difference: 508 and 558 against 466 ms.

Restores are still about half of a lost zone's stall. A third of the workloads move at once, because their owners are in their leader's zone.
