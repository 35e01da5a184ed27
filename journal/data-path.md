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

## Each change

Single runs of 3 s at 250,000 inputs/s, unless stated. Compare within a row: the machines differed, and the first three rows had no LTO. Differences under 10% are weak evidence.

| Change | Without | With | Kept |
|---|---|---|---|
| One socket for each lane and agent, with rounds of 2 ms | 4.45 / 7.0 / 30.6 | 4.22 / 6.6 / 26.9 | Yes |
| One agent for each lane as well, bounded with `--agents 6` | 4.22 / 6.6 / 26.9 | 4.61 / 7.2 / 27.0 | No |
| A thread for each leading lane, instead of one for all leaders | 4.70 / 8.8 / 25.6 | 4.32 / 6.4 / 27.9 | Above 80% load |
| Rounds of 2 ms instead of 4 | 6.05 / 10.6 / 16.3 | 4.09 / 6.6 / 22.7 | No: see the end |
| The same at 1,250,000 inputs/s | 7.65 / 21 / 13.4 | 6.24 / 23 / 15.5 | No |
| No timer for the shared WAL job, and no postponed followers | 4.09 / 6.6 / 22.7 | 3.98 / 6.5 / 23.0 | Yes |
| No shared WAL job at all, at 25,000 inputs/s | CPU 87 | CPU 107 | No: one thread still shares it for one pass |
| A WAL that starts with written files, with polling | 2.32 / 6.9 | 1.98 / 6.2 | With `low_latency` |
| The same without polling | 4.22 / 6.8 | 3.74 / 9.1 | No: it delays the first start. A cluster gets there once it reuses files |
| One WAL write in flight instead of two, in written files | 3.74 / 9.1 / 24.3 | 3.65 / 6.1 / 21.9 | No: slow disks gain from two |
| A polling WAL thread | 1.87 / 6.2 | 1.64 / 5.6 | With `low_latency`. Later runs did not repeat the gain |
| Pinning, two client threads and shorter generator ticks, with polling | 1.87 / 6.2 | 1.60 / 5.2 | No |
| Pinning without polling | 4.09 / 6.6 / 22.7 | 3.69 / 5.5 / 22.4 | No |
| The benchmark's subscribers on their own threads, with polling | 1.98 / 5.9 | 2.0–2.2 / 4.3–5.5 | Yes. It changes the measurement, not the cluster |
| Time slices of 100 µs | 4.16 / 7.1 / 23.5 | 4.09 / 6.6 / 22.7 | No: see below |
| Huge pages for the program's code, at 1,000 inputs/s on a busy machine | CPU 1,870–1,910 | 1,880–1,900 | No |

The settings `early_dispatch` and `shared_commits` are gone, and `low_latency` is new. Five delays remain: the round, the client's flush interval, the followers' batches, verdicts
that wait for a feed, and paced reports. One rule did not replace them. A client that flushed twice in a round trip instead of eight times added 1.4 ms and saved nothing.

## Where the time goes

Temporary histograms in every process gave these medians and p99s in ms, from one run each with written WAL files and one write in flight. The benchmark's subscriber still shared its threads.
The limit is [six messages and one synced write](where-the-time-goes.md#the-limit).

| Stage | Limit | Default | `--low-latency` | It waits for |
|---|---|---|---|---|
| The generator submits | 0 | 0.18; 0.46 | 0.17; 0.52 | Its tick |
| The client sends | 0 | 0.27; 0.54 | 0.07; 0.19 | Its flush interval |
| The round starts, computed | 0.05 | 1.0 | 0.26 | The interval |
| The lane has read its clients | 0 | 0.37; 1.9 | 0.11; 0.49 | Another lane of its thread, and decoding |
| The steps are back | 0.10 | 0.78; 1.4 | 0.24; 0.48 | The agents' wake-ups and folds |
| A majority has synced | 0.38 | 1.03; 2.2 | 0.77; 1.4 | The WAL, which takes 0.66; 2.0 and 0.62; 1.3 from a batch's submission |
| The subscriber takes the outputs from its client | 0.05 | 0.09; 1.2 | 0.05; 1.1 | A thread of the benchmark |
| **The whole request** | **0.6** | **3.85; 7.0** | **1.87; 6.0** | |

By default, iterations of leading lanes took 2.1 cores, of following lanes 1.2, and of agents 1.8 including their waits for a core. With polling they took 4.6, 1.5 and 1.4.

## What stands in the way

- **CPU time.** An input costs about 10 µs in large batches, which leaves 1.3 ms for each round of 1 ms. A round costs 7 to 8 ms. In a profile of the lanes with such rounds,
  sends took 17%, receives 9%, `epoll` 7%, applying 22%, and no other part over 8%. Even three shards on one lane took 20 CPU s per million.
- **The median with polling.** The WAL takes 0.6 ms where one write takes 0.28, because six lanes submit at different times and three nodes share the disk. On tmpfs the median was 1.5 ms.
  A leading lane is 70% busy with rounds of 512 µs, and 256 µs was slower.
- **The p99 with polling.** Leaders committed 99% of the steps within 1.7 ms of the input's timestamp, and 99% of the appends returned within 2.3 ms. The rest is after the leader,
  and was not found. Moving the subscriber removed at most a quarter of the p99.
- **1,000 inputs/s.** An input takes about 19 iterations of event loops, of 35 to 75 µs each with cold caches, and two WAL writes of 0.5 ms. Polling reached 0.96 / 1.7.
- **2,000,000 inputs/s.** The processes use 25 of 32 cores, and threads also wait for 13 cores' worth of time. A minute carried 1,810,000 inputs/s.

## The result, and its costs

Commit 1dd4a77f alternated three times with c6c8a04a, in runs of 2 to 6 s without a violation. The later commit also has other changes, such as the concurrent WAL writes and the
longer period of paced agents. At 250,000 inputs/s it had 4.2–4.3 / 6.2–7.3 / 24–25 against 5.5–5.6 / 9.3–11.0 / 15–17, and at 1,250,000 a p99 of 22–27 against 15–18.
The minimal program had 1.0 / 1.5 / 10 on that machine.

| Case | c6c8a04a | 1dd4a77f |
|---|---|---|
| Longest stall with `freeze-agent`, ms | 62, 56, 52 | 52, 57, 49 |
| With `freeze-log-leader` | 176, 126, 218 | 181, 186, 182 |
| `--profile mixed` | 7.3–7.5 / 35–38 / 34–36 | 5.5–5.8 / 31–37 / 43–47 |
| `--profile fleet`, 24 agents at 13,000 inputs/s | 5.8–5.9 / 16–17 / 1,020 | 9.2–9.4 / 24–25 / 990–1,010 |
| Two cores, three agents, 25,000 inputs/s | 7.6–12 / 15–32 / 46–47 | **15–27 / 48–61** / 49–50 |

The fleet's rounds did not change at that rate. The inferred cause of its latency is the paced agents' period, which was not timed apart.

**The short time slices were a mistake.** On two cores of a slower host, the median was 55 to 73 ms with them and 20 to 30 ms without. They were removed after the runs above.

Rounds of 2 ms are a trade: a quarter less at the median and a third less at the p99, for half as much CPU time again and a worse tail beside busy neighbors. With rounds of 4 ms the same commit had
5.9 / 9.4 / 16, like c6c8a04a, so the shared sockets' gain does not show in the total.

**The default stays at 4 ms.** Commit 4952e20a halved it from 200,000 inputs/s on a node, and a later one undid that. It met neither latency target, gave up the CPU target that 4 ms nearly meets, and was worse beside neighbors and
at 1,250,000 inputs/s. Its threshold also served only a cluster of three nodes: the fleet's log nodes have less than half of that rate. `max_proposal_interval` and `--low-latency` make the trade for those who want it.

## With rounds of 4 ms again

Commit c94ad2af alternated three times with c6c8a04a, without a violation. [Performance](../docs/performance.md#the-main-job) has the ranges, and these are the medians.
The later commit also has the tokens of inputs, holds and deletion, which may cost 3% of the p99 and of the CPU time. No run separates them from the other changes.

| Case | p99 ms, before and after | CPU s per million, before and after | Most CPU time withheld from one run, s |
|---|---|---|---|
| 250,000 inputs/s, six runs | 9.8, 10.1 | 19.5, 19.0 | 0.1 |
| 1,000 inputs/s | 2.9, 2.9 | 1,610, **1,830** | 0.1 |
| 1,250,000 inputs/s | 19.2, **21.4** | 13.2, **14.1** | 9.2 |
| One key, which carried 761,000 and **611,000** inputs/s | Overloaded | 5.2, **5.8** | 0.1 |
| Beside 24 busy loops | 36, 34 | 17.3, 17.7 | 7.6 |
| `--profile mixed` | 37, 40 | 37.5, 37.5 | 8.7 |
| Two cores, three agents, 25,000 inputs/s | 46, 25 | 46.3, 46.9 | 0.0 |

The regression on two cores is gone. The bold figures were worse in each of the three pairs, and their causes were not located. At 1,000 inputs/s, a replica
of the new cluster also wrote 19 KB for each input instead of 10 KB.
