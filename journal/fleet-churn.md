# Needless moves and packets in a busy fleet

## Problem

[At full size](full-size.md), 6% of the outputs were late through the events, and restores seemed to be the cause. The first question was how much standbys for all states could gain. It
led to a second: why the planner moved 380 workloads a second without any event. Neither shows on one machine, where a packet and a restored byte cost almost nothing.

## Method

Two clusters of a third of the size ran side by side. Each had 100 one-core agents, three 8-core log nodes, 8 shards and 5.4 GB of state, so each node had the load of the full size. A zone was frozen for 20 s,
all nodes restarted in 60 s, and a module was deployed. The two clusters' hosts differed in speed by up to 10%, and every cell is one run. No run that ended had a violation.

## Restores are not the whole cause

At 56,000 inputs/s the agents had 26% to 33% idle time. Cells are the late outputs.

| Variant | No event | Lost zone | Rolling restart | Deployment | Each log node sends, without an event |
|---|---|---|---|---|---|
| The default | 3% | 53% | 9% | 10% | 105 MB/s |
| States of 8 bytes | 1% | 34% | 4% | 3% | 27 MB/s |
| A standby for every state | 5% | 74% | 25% | 14% | 93 MB/s |
| No early dispatch | 4% | 62% | 10% | 8% | 105 MB/s |

My guess, that standbys would end the lost zone's lateness, could not show here: the remaining agents had 2% idle time, so this load is an overload with any state. Standbys made the restart worse, because each departure
rebuilds them. The guess that elections discard many early-dispatched instances was not confirmed either.

The median followed the log nodes' bytes: 22 ms at 25 MB/s, 34 at 100 and 45 at 180. An agent with 54 MB of its own states had 750 MB resident, mostly released instances.
A log node sent one packet for each input, and packets took 12% to 16% of each agent's core.

## Each switch by itself

The commit "Add temporary switches for the fleet's experiments" has them. Each cluster changed them every 20 s, in opposite orders. Cells are the slower cluster and the faster one.

| Switch | Late, % | Agents idle, % | Moved by the planner, MB/s | Thousand packets/s from a log node |
|---|---|---|---|---|
| None, first and last | 3.2 to 4.6; 1.0 to 1.3 | 24; 34 | 360; 195 | 23; 19 |
| Rounds of 8 ms | 2.8; 0.7 | 27; 37 | 380; 166 | 19; 14 |
| **Feeds of 8 ms, which a planned restore does not interrupt** | 2.6; 0.7 | 26; 38 | 335; 155 | 20; 14 |
| **An overload from a queue of 25 ms instead of 10** | 4.5; 1.1 | 22; 34 | 375; 136 | 25; 18 |
| An overloaded agent keeps a level of 0.85 | 6.2; 0.8 | 22; 34 | 380; 164 | 26; 18 |
| No move from an agent just above the mean | 4.4; 1.1 | 23; 33 | 370; 175 | 24; 18 |
| **A price of 20 ms for each moved MB** | 4.2; 1.2 | 24; 33 | 280; 163 | 23; 19 |
| A restore window of 512 KiB | 3.2; 0.8 | 25; 34 | 210; 149 | 24; 18 |
| Jobs of 3 ms instead of 10 | 4.5; 0.9 | 23; 34 | 320; 180 | 22; 17 |
| The four rows from the feeds on | 3.2; 0.5 | 26; 41 | 270; 110 | 21; 11 |
| Those, and 20 ms for each MB | 2.4; 0.5 | 29; 41 | 150; 78 | 19; 11 |
| Those, and 100 ms | 2.3; 0.7 | 31; 40 | 56; 38 | 19; 11 |
| Those with 20 ms, and feeds of 16 ms | 2.1; 0.5 | 33; 44 | 125; 66 | 14; 9 |

Only the longer feeds clearly lower the late share by themselves. The price lowers the bytes, which matters in events. Feeds of 16 ms add 6 ms to the median and lengthen an agent's timeout, so they have 8.

The slower cluster showed another feedback. Its shards grew from 13 agents to 45, because the rule for returning one compared noisy levels and had to hold for 4 s. Each further shard costs an agent frames, which raises its level.
The rule now compares settled levels. After a lost zone, a shard then returned from 16 agents to 13 within 10 s.

At 50,000 inputs/s with all events, the default had 94.5% on time. The four rows with 50 ms for each MB, borrowing from 0.9, and no returns while restores wait had 97.0%, on hosts that were about 5% faster.

## What was left out

| Tried | Why |
|---|---|
| Keeping a level of 0.85, and no moves near the mean | No gain by themselves, and the model's sudden peak fell below 99% |
| A queue of 25 ms | The model's tests were then at their limits. I chose 20 ms and the price among six combinations by three seeds of the model, which is chaotic: one test of seed 3 has 99.86% against 99.9% |
| A capacity that recovers in 6 s and ignores saturations below 300 ms | It read 0.86 cores, as `/proc/stat` does, instead of 0.75. But it failed seven tests of the model with a queue of 15 ms, and its run's latencies were lost |
| Moves while restores wait | 1,000 moves a second during the lost zone, and 295 MB/s from a log node |
| Returning only busy buckets to a restarted agent | The restores during a restart were unchanged, at 490 a second |

## The lost zone

With those changes, two thirds of the late outputs were in the lost zone, whose slowest took 10 s. Reading the code showed three causes. Their fixes were measured only together.

- **A new leader did not know the standbys.** A third of the shards have one then, and restored their largest states from nothing. Each bucket's standby is now replicated. It also makes a move of a large state free.
- **The smallest state went first,** and busy states tend to be large. They then also had the longest backlog to fold. The order is now by bytes for each waiting input.
- **100 to 150 workloads got a second owner** while they waited for their restore, from a budget that had filled before the fault. They were the largest.

## The result

Commit 880a0c43 has the chosen rules and those three fixes. One run at 50,000 inputs/s, with the seed of the earlier two:

| Late outputs | Before | The switches | 880a0c43 |
|---|---|---|---|
| Without an event | 1.0% | 0.4% | 0.1% to 0.4% |
| While the first snapshots are uploaded | 4.0% | 1.2% | 1.8% |
| The lost zone's first and second 10 s | 38%, 27% | 27%, 11% | 26%, 5% |
| The rolling restart | 2.8% | 1.9% | 1.5% |
| The deployment's first 10 s | 4.7% | 2.6% | 2.4% |
| The whole 215 s | 5.5% | 3.0% | 2.8% |
| The slowest output | 7.0 s | 10.2 s | 5.7 s |
| Agents: own CPU time, idle | 46%, 37% | 41%, 48% | 42%, 46% |

The other cluster published a table of 10 million rows and a model of 20 MB, with one update a second and no fault. It had 99.5% on time, also during the publication. The rows took 94 s, because
100 agents each fetched 740 MB from three log nodes. The model took 15 s, and an update 104 ms at the median and 311 ms at most.

## What stands in the way

- The lost zone's states need 5 s at the 230 MB/s that a log node then sent. The table's transfer reached 540 MB/s on the same links with 1% late, so the limit is probably the restore window of 2 MiB at a round
  trip of 8 ms, and not the link. A larger window was not tried, and would lengthen the queue on a slow link.
- A log node's restart and its zone's return each made 10% to 15% late for 2 s. They were not traced.
- Large states migrate for seconds after a deployment.
