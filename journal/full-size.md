# The fleet at full size

## The question

One machine holds 24 one-core agents, and its log nodes share their cores with the load. Only separate machines can show where the
time goes when 24 leaders on nine log nodes plan for 300 unequal agents that hold 16 GB of state, and what a lost zone then costs.

## Method

There were 300 one-core agents with 4 GiB, nine 8-core log nodes and three 6-core load machines, all virtual machines on shared AMD EPYC
hosts, in three zones. The 24 shards had three replicas. Each load machine ran one `--part` of [the benchmark](../docs/internals/benchmarks.md#on-several-machines),
and each machine sampled `/proc` once a second. A row is one run.

The machines' network is a tunnel in user space, with one thread on each machine. It takes 10% to 15% of an agent's core. A log node
queues all its traffic for hundreds of milliseconds beyond about 25,000 sent packets or 200 to 450 MB a second. The hosts withheld 0% to 50% of
a machine's CPU time. Compare rows, not absolute times.

**The limit** for a typical input is about 10 ms: six messages at 1 ms or more, one sync of 1.7 ms, and 0.7 ms of folding. The ledger, which has almost no
folding and no queue on its agents, shows what these hosts add to that.

## Release 0.4

The project's earlier run had five log nodes and five replicas, on more contended hosts. Its ledger had a p99 of 116 to 185 ms. Scorers
with 8 bytes of state had a p99 of 11 to 14 s at 73%, while 59 agents had no idle time and 30 were over 42% idle. A returning zone stalled
them for 16 to 17 s. With 100 KB of state, a tenth of the rate wrote 400 MiB/s on each log node and stalled for 31 s.

## The first run, on d9f838d8

| Load | On time | p50, p99 and maximum, ms | Agents: own, tunnel, withheld, idle | Each log node: cores, MB/s sent, MB/s written | Why the last were last |
|---|---|---|---|---|---|
| Ledger, 250,000/s | 99.7% | 15; 82; 170 | | | Probably withheld CPU time; no election |
| Scorers with 8 bytes, 211,000/s | 96.6% | 42; 167; 745 | 54%, 11%, 7%, 28% | 1.2; 21; 37 | A log node and the load machines lost 18% to 38% of their CPU time. 250 rebalancings a second |
| With 16 GB of state, 190,000/s | Almost none | Stopped after 100 s, with half of the rate carried | 68%, 11%, 7%, 14% | 2.6; 192; 221 | The first collapse below |
| 8 bytes, 170,000/s, ten agents frozen and five at 40% | 89% to 99.4% in each second | p99 up to 256 | | | |
| The same, a zone cut off for 20 s | Under 6% for the next 98 s | Maximum 66,000; a stall of 48,000 | Remaining ones: 69%, 13%, 11%, 7% | 2.9; 29; 22 | The second collapse below |

The hottest merchants of the second row waited for 13 to 16 ms, folded for 0.7 ms, and committed for 12 to 15 ms. The agents were even: eight of ten had 23% to 35% idle time.
The runs that ended had no lost, repeated or wrong output. The lost zone broke the promise of 15 s.

Both failures were *metastable*: the reaction to an overload caused more load, which outlasted its cause. No run on one machine had shown either.

**First snapshots.** Each agent limited its own uploads, so a log node's total grew with the number of agents. Round trips rose to 200 to 800 ms. At 256 MiB
of queued bytes a leader closed every agent connection that sent anything, took that for an outage, and dialed all 300 agents, which restored and uploaded again.
The logs have 49,000 disconnections in 70 s.

**Borrowing.** While the zone was away, the other agents were 93% busy, so every shard looked for room. Noise in levels of 100 ms looked like room, and each
borrowed agent started the next trial, until a leader had 262 agents instead of 13. Each overloaded agent sent each of its leaders a load report every 25 ms, and each such report
started a plan and a sweep. After the zone had returned, the agents were 22% idle and the rate still below the offered one: lanes were 80% to 90% busy with loops over all
links and with TLS handshakes, and the tunnels with packets.

## The second run, on ae157731

The question is whether grants for uploads, a window for restores and bounded borrowing end both collapses, which only this size has shown.

| Load | On time | p50, p99 and maximum, ms | Agents: own, tunnel, withheld, idle | Each log node: cores, MB/s sent, MB/s written | Why the last were last |
|---|---|---|---|---|---|
| Ledger, 250,000/s | 99.8% | 20; 75; 144 | | | |
| 8 bytes, 170,000/s, no fault | 94% to 99.7% in each second | p99 of 84 to 153 | 45%, 10%, 4%, 42% | 1.4; 17; 31 | Four log nodes lost 20% to 26% of their CPU time |
| The same, a zone cut off for 20 s | 58% to 81%; normal 14 s after its return | p99 up to 2,900 | Remaining ones: 67%, 12%, 5%, 16% | 1.9; 20; 29 | Agents at 84% of their capacity, and 360 to 620 rebalancings a second |
| The same, all 309 nodes restarted in 28 s, then a deployment | 58% to 98% | A stall of 19,000 | | | Restarted agents needed 5 to 13 s for a module of 2 MiB |
| 16 GB, 160,000/s, the first minute | 53% to 94% | p99 of 150 to 690 | 45%, 9%, 4%, 42% | 2.0; 88; 266 | First snapshots, at 270 MB/s in all |
| The same, the next two minutes | 26% to 80% | p99 up to 8,400 | 46%, 12%, 4%, 39% | 2.1; 137; 83 | The third collapse below |
| The same, a zone cut off for 20 s | Under 10% until the end, 43 s later | A stall of 65,000 | | | The same |

Neither earlier collapse returned: no agent was disconnected, and a leader had at most 57 agents. The events with 8-byte states ended with no lost, repeated or wrong output.
The run with 16 GB had none either, but was ended before its last outputs. Both broke the promise of 15 s.

**Modules.** An agent halved its range whenever an answer was 15 ms slower than the fastest, so jitter held it at 8 KiB for each round trip. My first guess, the bulk budget, was wrong.

**Restores.** Without any fault, the log nodes sent 1.2 to 1.6 GB/s, nearly all of it for 1,200 to 1,800 restores a second. That congestion made agents look silent or slow, which moved more states.

## Which restores are needed

A third of the size has the same load on each log node, at a third of the cost: 100 agents, three log nodes, 8 shards, 5.4 GB and 54,000 inputs/s. A temporary build counted
the snapshot bytes of each new assignment by its cause, and read the switches below from a file. Without faults and with less CPU time withheld, this cluster had 99.3% to 99.9% on time once its first
snapshots were stored, also without any change. Moves then assigned 40 to 74 MB/s, new standbys 10 to 15, and suspicions 2 to 8.

A lost zone holds 1.8 GB. Each row is one loss of 20 s.

| Variant | Late in its first, second and third 10 s | Longest latency | Assigned by moves; by second owners, MB/s | Withheld from the log nodes |
|---|---|---|---|---|
| No change | 45%, 66%, 60% | 60 s | 1,300 to 1,500; 490 to 810 | 19% |
| A price for a move's bytes; planned moves as bulk traffic; standbys stay; no second owners while restores wait; no verdicts of slowness | 22%, 26%, 19% | 34 s | 360 to 510; 15 to 55 | 10% |
| Also no moves and no borrowing while restores wait | 19%, 12%, 7% | About 5 s | 130 to 235; 9 | 22% |
| The same, but states below 400 KB may move | 24%, 41%, 27% | 13 to 16 s | 140 to 270; 41 | 22% |
| The third row, with planned moves as live traffic | 36%, 30%, 83% | 12 s | 30 to 190; 27 | 19% |
| **Chosen:** the third row without the price, with the verdicts, and with only the node's window as the signal | 20%, 9%, 2% and 25%, 11%, 4% | 5 to 8 s | Not counted | 11% |

The planner priced a move by its agent's CPU time alone, and moved again before the last move had taken effect. Waiting for the window closes that loop without an estimate of the link's speed.

The price, 0.1 s for each MB, and the standbys that stay together cut the restores without faults from 115 to 27 a second, and left the latency as it was. The price is left out, because a sudden peak then had 98.6% on time
in the model. The rows are single runs on hosts whose contention varied, so only the difference from the first is certain. The gains of the chosen parts were not measured one by one.

## The third run, on 83d3379a

The question is whether the whole target, 16 GB with every event in one run, now keeps the promise of 15 s, and what share is on time.

It does. The run of 420 s at 160,000 inputs/s checked all 67 million outputs and every state, with no violation. The longest stall was 12.9 s, and the longest latency 13.5 s. This build also has
[one report for each round](rounds.md), a cap on the bulk rate, and module ranges that tolerate jitter, so the run shows no single change's gain.

| Seconds and event | On time | p50 and p99 of the median second, ms | Agents: own, tunnel, withheld, idle | Each log node: cores, MB/s sent, MB/s written, withheld | Why the last were last |
|---|---|---|---|---|---|
| The ledger before, 250,000/s | 99.3% | 11 to 23; 68 to 112 | | | One load machine had 98.2%, the others 99.8% |
| 0 to 100: first snapshots | 97.8% | 21; 94 | 43%, 7%, 3%, 48% | 1.5; 87; 293; 12% | 12% were late in the first 10 s, while the shards spread the new application |
| 100 to 160: none | 99.7% | 19; 70 | 42%, 8%, 4%, 47% | 1.2; 42; 47; 11% | Probably the log node that lost 36% of its CPU time |
| 160 to 185: ten frozen and five slow agents | 98.3% | 21; 86 | | | Restores |
| 210 to 230: a zone is cut off | 72.6% | 56; 4,800 | Remaining ones: 64%, 10%, 4%, 22% | 2.1; 177; 43; 18% | The six remaining log nodes sent 150 to 220 MB/s, the tunnel's limit |
| 230 to 280: it has returned | 92.9% | 35; 166 | 43%, 8%, 4%, 45% | 1.3; 62; 54; 22% | Not traced. The hosts withheld twice as much from here on |
| 285 to 360: all nodes restart | 93.5% | 32; 918 | | 134 MB/s sent | 800 to 1,800 restores a second, and 57 elections |
| 370 to 420: a deployment | 94.2% | 29; 166 | 44%, 7%, 4%, 45% | 1.4; 67; 67; 21% | Not traced |
| 120 to 420 | 94.0% | 29; 161 | | | |

Without events, the median is twice the limit of 10 ms, and the scorers have no more late outputs than the ledger. The hottest merchants waited for 8 to 10 ms, folded for 0.7 ms, and committed for 3 to 5 ms.
With events they have 5.3% more, against a target of 0.5%. Each input was folded 1.055 times, of which 0.04 were refolds. One agent was found slow.

The load was 49% to 50% of the agents' measured capacity, and 44% of their CPU time. That is below the target's 55% to 70%, and the rate is below its 250,000 inputs/s.

## What stands in the way

- A lost zone's states need seconds. A log node here sends about 190 MB/s beside its live traffic, so the 1.8 GB take at least 5 s from two nodes. Only standbys avoid that, and states below about 10 MB have none.
- The remaining agents are at 85% of their capacity, where the queues of hot keys exceed 100 ms.
- Histories for planned moves and standbys, 25 to 170 MB/s here, take no part in the bulk budget.
- A rolling restart restores every state at least twice, on a substitute and again on its owner, through the same links.
- Log nodes that lose CPU time still changed a leader every 3 to 20 s.

[The next runs](fleet-churn.md) asked how much of each event comes from restores, and why the planner moves so much.

## The fourth run

The question is what those changes, the new data path and the input's token do at full size, and whether a larger window for restores shortens a lost zone.

Both runs had 160,000 inputs/s and 16 GB on 68d94d67, with a switch for the commit "Grow the window of restores to 15 ms of its rate". Neither had a violation. The zone was frozen instead of cut off, and no agent was slowed.
With the larger window:

| Seconds and event | On time | p50 and p99 of the median second, ms | Agents: own, tunnel, withheld, idle | The busiest log node: cores, MB/s sent, MB/s written; withheld from all | Why the last were last |
|---|---|---|---|---|---|
| The ledger after, 250,000/s | 98.7% | 16; 72 to 130 | 8%, 9%, 3%, 80% | 1.4; 17; 34; 11% | One log node lost half of its CPU time |
| 10 to 60: first snapshots | 95% | 42; 144 | 47%, 6%, 2%, 45% | 2.4; 148; 532; 10% | Probably the uploads, and a log node that lost a third |
| 90 to 103: none | 99.95% | 25; 64 | 46%, 6%, 2%, 46% | 1.7; 59; 115; 6% | |
| 70 to 90: ten frozen agents | 99.2% | 27; 75 | 46%, 6%, 3%, 45% | 1.9; 94; 253; 6% | Restores |
| 104 to 126: a frozen zone | 63.9% | 84; 4,100 | Remaining ones: 74%, 11%, 5%, 10% | 3.4; 350; 100; 4% | Half of the remaining agents had no idle time |
| 150 to 215: all nodes restart | 99.2% | 29; 90 | 48%, 7%, 3%, 42% | 2.2; 170; 70; 3% | 1,400 restores a second, and 51 elections |
| 222 to 250: a deployment | 99.0% | 25; 57 | 49%, 6%, 1%, 44% | 1.9; 86; 120; 3% | Probably the migrations of large states |
| 60 to 255 | 95.3% | | | | |

The lost zone now has 87% of the late outputs. The median without events is 2.5 times the limit, and 6 ms more than before, probably because of the longer feeds.

| Window | Late in the zone's first 6 s | In the next 10 s | The whole 22 s | Slowest output; longest stall | Plans with moves in the second 10 s |
|---|---|---|---|---|---|
| 2 MiB, which stays | 43% | 23% | 31% | 16.6 s; 13.6 s | 1,600 |
| 15 ms of its rate | 42% | 41% | 36% | 11.3 s; 9.4 s | 3,400 |

I expected the larger window to halve the restores' time. It sent 350 MB/s instead of 240, but restores then seldom waited, which is the planner's signal to hold its moves. It moved
states among agents that were 85% to 100% busy, and their restores took the rest. The smaller window's run had a log node that lost 40% to 60% of its CPU time, which may explain its longer tail. These are single runs.

What stands in the way now: at this load, two zones have 10% to 15% idle time, and they must also restore 5.4 GB and fold the backlog. A larger window needs a planner that stops moving by the agents' room instead of by the
link's queue. The slowest workloads were not identified.
