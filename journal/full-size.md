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
