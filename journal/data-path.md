# Streams, threads and polling

## Problem

At 250,000 inputs/s the ledger had a median of 6 ms, ten times the hardware's limit. A shorter round lowers that, but each
[cost about 8 ms of CPU time](rounds.md#what-remains). A minimal program had suggested that this cost follows the number of streams and threads.

## What fewer streams can gain

Single runs of 3 s at 250,000 inputs/s on an idle 32-core AMD EPYC virtual machine, built without LTO. Cells are p50 ms / p99 ms / CPU s per million.

| Shards, lanes, agents | Rounds of 1,024 µs | 2,048 µs | 4,096 µs |
|---|---|---|---|
| 24, 6, 12: the default | 3.7 / 9.0 / 46 | 4.3 / 7.7 / 29 | 6.1 / 12 / 24, the machine's first run |
| 24, 6, 6 | 3.7 / 8.6 / 44 | | |
| 24, 6, 3 | 3.6 / 8.1 / 41 | | |
| 24, 3, 12 | 4.7 / 12 / 38 | | |
| 24, 3, 3 | 4.2 / 11 / 34 | 4.8 / 8.1 / 27 | |
| 24, 1, 3: one loop, and one stream for each pair of nodes | 9.9 / 18 / 21 | 8.3 / 18 / 19 | 8.2 / 16 / 17 |
| 6, 6, 6 | 3.2 / 8.1 / 30 | | |
| 3, 3, 3 | 3.5 / 11 / 25 | | |
| 3, 1, 3: the minimal program's layout | 3.9 / 16 / 20 | 4.7 / 16 / 17 | |
| The minimal program, with rounds of 500 µs | 1.0 / 1.4 / 10 | | |

**One loop for each node is cheap because it is saturated.** It had a p99 of 167 ms at 600,000 inputs/s, and three lanes had 59 ms at 1,250,000, against 28 ms with six.
At 1,000 inputs/s one lane gained nothing: 1.71 / 2.8 against 1.66 / 3.0, and 1.53 / 2.6 with three shards. The minimal program had 0.51 / 0.88. Six lanes therefore stay.
