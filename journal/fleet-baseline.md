# The fleet baseline

The ledger at its peak rate needs four cores, so no benchmark showed what 300 machines do under the load that they exist for:
fraud scorers with 0.2 to 0.7 ms of work and megabytes of state. This entry describes the benchmark that replaces it, and what
release 0.4 achieves. No run below lost, repeated or changed an output that it checked.

## The benchmark

| Question | Choice | Rejected |
|---|---|---|
| How does one process check 165 cores of guest work and 160 GiB of state? | The work is a linear congruential generator, which the reference advances in logarithmic time. A stored word is a function of its position, so the reference has no table | Folding natively needs the fleet a second time |
| How does a lost store become visible? | An input hashes the words stored 1, 4, 16 and so on stores earlier, and a last input compares the table's sum with a running sum | The prototype hashed two random words. In a state of 100 MB, an old word is then almost never read |
| What is "70% busy"? | The process's CPU time over the time of its cores that was not withheld | Busy over busy plus idle. Beside compilers at a low priority there is no idle time, and the calibration fell from 1,458 to 239 inputs/s with agents that were 11% busy |
| Which quantity is calibrated? | The rate, from the measured CPU time for each processed input | The work of an input. Inputs are a function of their offsets, which lets the checker regenerate them |
| How do load machines start together? | A barrier in a workload of the cluster | A start time on the command line. Creating the states takes an unknown time |
| What does an unanswered input count as? | Late, because inputs are counted when they are scheduled | The prototype divided by the answered inputs, so a stall raised the share |

The first runs found three faults of the benchmark itself. An overloaded cluster drained for minutes, so a bounded run had no
report; `--end-timeout` now ends it. A rolling restart blocked the sampling, which showed as 6% of "other processes" on the
agents' cores. And an event that started after the load reported 100% on time.

## Release 0.4 on 24 one-core agents

One quiet machine with 32 cores of an AMD EPYC, and one disk. The three log nodes, the gateway and the load share eight cores.
Six of the 24 agents run at half speed, so the agents deliver 21 cores. There are 3,200 scorers.

```sh
tailfold bench --profile fleet --agent-cores 8-31 --upgrade-from TAILFOLD_0_4 --fault-duration 3s --disturb-after 10s \
    --duration 10s --state-size 8 --large-state-size 8
```

The events last 3 s each and are 9 s apart, in a run of 60 s.

| Load | Runs | Inputs/s | On time | p50 ms | p99 ms | Max ms |
|---|---|---|---|---|---|---|
| 8-byte states at 55%, with the events | 3 | 13,700 to 14,980 | **87.7% to 92.3%** | 7.0 to 8.3 | 1,900 to 3,640 | 5,870 to 13,300 |
| Their first 10 s, with no event | 3 | | 90.0% to 99.5% | 6.2 to 8.4 | 330 to 4,950 in the worst second | |
| A frozen agent | 3 | | 93.3% to 98.7% | | | 830 to 4,460 |
| An agent at 40% | 3 | | 97.1% to 98.0% | | | 1,520 to 6,160 |
| A frozen zone | 3 | | 71.3% to 74.4% | | | 3,340 to 6,290 |
| A rolling restart | 3 | | 88.9% to 94.7% | | | 3,060 to 5,800 |
| 8-byte states at 70%, no event, 30 s | 1 | 19,260 | **94.3%** | 9.2 | 1,350 | 6,820 |
| States of 100 KB to 10 MB at 17,500/s, with the events | 3 | 50 to 28,000 in a second | No report | | Over 44,000 | |
| States of 100 KB to 200 MB at 17,500/s, no event, 20 s | 1 | About 9,500 | No report | | | |

The rolling restart outlasted these runs, so their deployment is not measured. The runs with real states were ended after 170 s.
The three with events had then stored 58 GB. The last one needed 50 s to create 14 GB of states, and 74 s to drain 25 s of load.

### Where the time goes

The limit for a typical input is about 2.5 ms: 0.66 ms of work and two syncs of 0.8 ms, one for the input and one for its step,
with a few messages on loopback. Even a single queue at 70% would add only about 5 ms at the p99. The median is three times the
limit, and the p99 is several hundred times.

| Run with 8-byte states | Role | Busy | Withheld | Idle | CPU µs for each input | Bytes for each input |
|---|---|---|---|---|---|---|
| 70%, no event | 24 agents | 61% | 12%, the slow agents | 27% | 771 | |
| | 3 log nodes, of 8 cores | 2.3 cores | 0.1% | 61% | 118 | 1,430 written; 5,700 syncs/s of 0.8 ms |
| | The load | 1.0 cores | | | 53 | |
| 55%, events | 24 agents | 46% to 49%, and 6% unattributed | 14% to 15% | 30% to 32% | 797 to 816 | |
| | 3 log nodes | 3.2 to 3.4 cores | 2% to 9% | 35% to 39% | 214 to 243 | 1,960 to 2,160 written; about 9,400 syncs/s |

All processes together sent 1,350 to 1,700 bytes for each input, by the loopback device's counter. An input was folded 1.04 to 1.07
times. The runs with events had 60 elections.

**The last were last because their agent was slow, and kept its share of the work.** At 70%, the six slow agents were 97% to 100%
busy, while the others were 52% to 76% busy. The leaders made 63 moves in 30 s without curing that. At 55%, one slow agent was
at 100% in all three runs, and the least busy fast ones at 25% to 30%. So the tail needs placement, not less work. With real
states the log is the limit instead: it stores every snapshot whole, three times, on one disk.

## Release 0.4 on 300 machines

An earlier experiment, with the prototype of the scorer, had 300 one-core agents and five log nodes with eight cores, in three
zones, with five replicas and 24 shards. Three machines sent 250,000 inputs/s to 40,000 workloads. A scorer had 8 bytes of state
and needed at most 0.3 cores. Each row is one run, and a range spans the load machines.

The hosts withheld 0.3 to 4.6 cores of each log node, and tunnels in user space carried the traffic. A round trip under load took
2.4 to 6.0 ms, and 5 to 18 ms at the p99, so six messages and a sync give a limit of about 10 ms. The rows are comparable only with
each other. Those with a fault show the worst second.

| Load | p50 ms | p99 ms | Agents busy / withheld / idle | MiB/s on each log disk | Cause of the tail |
|---|---|---|---|---|---|
| The ledger | 21 to 28 | 116 to 185 | 4% / 2% / 94% | 43 | Probably withheld CPU time; 8 to 10 elections |
| 200 µs | 145 to 151 | 1,150 to 1,250 | 30% / 8% / 62% | 115 | 64 elections without a fault |
| 330 µs | 66 to 81 | 260 to 450 | 45% / 7% / 48% | | |
| 330 µs, ten agents frozen for 20 s | 290 | 2,700 | | | Stalls of 2.1 s, also at the resumption |
| 330 µs, a zone cut off for 20 s | 650 | 12,100 | 61% / 5% / 35% | 149 | Two saturated agents in one shard, from which only two workloads moved |
| 330 µs, the zone returns | 2,700 | 17,300 | 38% / 5% / 58% | 144 | Stalls of 16 to 17 s: catch-up congested the leaders, and they were deposed for it |
| 660 µs | 309 to 319 | 10,700 to 14,200 | 73% / 6% / 21% | 150 | 59 agents were never idle, and 30 were idle for over 42% of the time |
| 660 µs, one snapshot in 2,000 inputs | 2,770 to 2,850 | 53,000 to 57,000 | 89% / 5% / 6% | 71 | 196,000 inputs/s took 250 cores, twice the guests' work; probably replays and standbys |
| 330 µs, 12,000 states of 100 KB, 25,000/s | 1,400 to 2,100 | 5,300 to 20,600 | 6% / 3% / 91% | 407 | Snapshots: 21,700 inputs/s, and a stall of 31 s |

A million ledgers carried 0.7 to 1.1 million inputs/s, but that run was ended during its read-back and has no verdict. The network's
bytes, the stages of a request and the log nodes' time on disk were not measured. On one machine with 12 agents at a nominal 55% to
70%, another scorer had 26% of its outputs late with freezes and a killed third, and 22% outside those faults.

## Other systems

Flink 2.1.0 ran scorers of 500 µs and 100 KB on six one-core workers at a nominal 55%, for 12 s, one to three times. It had no input
log, replication or sandbox, and an output counted when its checkpoint completed. The best case places keys by their known weights.
A cell is the share within 100 ms, and the p99.

| | Tailfold 0.4 | Flink, keys by hash | Flink, best case |
|---|---|---|---|
| No fault | 78% to 82%; 1.9 s | 80%; 0.16 s | 97% to 99%; 0.12 s |
| One worker frozen | 48% to 70%; 5 to 10 s | 7%; 5.5 s | 65%; 2.5 s |
| Two killed | 15% to 49%; 9 to 13 s | 3%; 8 s | 7%; 1.8 s |
| One slow | 60% to 76%; 9 s | 8%; 4.8 s | 8%; 5.9 s |
| Bytes written for each input | 105 KB on each of three replicas | 2.4 KB | 3.1 KB |
| Highest load with a p99 below 1 s | 45% | 60% | 90% |

Flink did best with a changelog of its state, which is the evidence for storing changes. Kafka Streams 4.3.2, with exactly-once
processing, ran the ledger's job beside release 0.1. At 250,000 inputs/s it had a p99 of 221 ms and used 22 CPU seconds for a
million inputs, and a frozen worker stalled it for 3 to 5 s.

## What remains

- A short run has one-time writes. With deltas, 400 states of up to 20 MB, which are 570 MB in all, still wrote 90 KB for each input on
  three replicas from 17 to 37 s after their creation (one run, on a busy machine). The likely cause is each state's first snapshot.
  The benchmark does not wait for those.
- `--part` has run only on one machine. On other machines the benchmark cannot slow or stop a node, so an operator injects those events.
- The slow agents are stopped in slices of 5 ms, which is not the same as a slower processor for a single input.
- `--fault deploy` skips the dry run that `tailfold deploy` makes.
