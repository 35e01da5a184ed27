# The tails of a busy fleet

[The measured planner](measured-placement.md) left five kinds of late outputs. This entry has the cause of each, and what was changed.
"The model" is `crates/agent/tests/fleet`.

## A rolling restart

A list of the late inputs beside the nodes' logs put the first ones at the stop of the *second* log node. The first stop had none.

| Cause | Change | Gain by itself |
|---|---|---|
| The first node was still catching up, at a budget that starts at 1 MiB/s. The second exited after 500 ms, so commits waited for that catch-up | A stopping node waits up to 3.5 s for a peer that catches up | The slowest append in the simulator took 431 ms, and now under 100 ms |
| A new leader had no load report of a restarted agent, took it for one of release 0.4, and returned all its buckets at once | No bucket returns before a report | 87% to 89% on time in the model with 2 MB states, and now over 99.9% |
| A workload that the new leader had not assigned moved without a handover | It starts on the agent of the replicated table | Its input waited for the restore, and now waits for none |

A delay of 2 s before a new leader's first returns gained nothing beside those, and was removed.

## A deployment

The guess was that migrations needed pacing. On two agents at 68%, a migration of 100 KB with its input took 1.06 ms, against 0.66 ms for an
input. But each agent needed 86 ms to read the 2 MiB module in growing ranges, and 8 ms to compile it. All of the application's inputs waited
meanwhile, and that queue took 0.4 s to drain. A module with 2 MiB of code would take seconds.

So a leader now lets its agents load the module first. Migrations also have their own queue at a low priority, for guests whose export is
slower. That second change was not measured by itself. Staggering the boundaries by key would bound the migrations of any guest, but an input
that follows `deploy` could then run the old module.

## Borrowing in a fleet-wide overload

After the loss of a zone, each leader of 300 real agents ended with 262 connections, and the load reports on those outlasted the fault.
The model showed the same once each host's share of a core varied by ±20% in every 100 ms. Noise looked like room, substitutes were drawn
from agents on trial, each use restarted the trials, and nothing was returned for 60 s.

| 300 noisy agents, seed 1 | Before | After |
|---|---|---|
| The most connections, when a zone is lost at 60% | 7,024 | 435 |
| The same at 75% | 6,756 | 448 |
| Connections in a steady state at 60% | 800 | about 330 |

The outage lasted 10 s in the first column and 6 s in the second. At 75%, two zones are overloaded and about 40% of the outputs are on time, with
either policy. 8 s after the return, 95% are.

| Tried | Result |
|---|---|
| Borrow only below 0.7, and 0.25 below the mean | 1.5% late with 24 agents at 80%, against 0.3% with 0.8 and 0.12. The limits are now 0.8 and 0.15 |
| Exclude a shard's own agents as targets by their settled level | 1.5% late instead of 0.14% at 80%: a hot key must displace others somewhere |
| Keep a moved bucket for as long as its backlog | No gain |
| Compare with the shard's level over 100 ms | 557 connections in a steady state at 75%, against 412 with the settled level |
| Use the settled level in shards with six agents too, and no early trial after a rise | 99.8% at 80% |
| Average the capacity over 0.5 s, however long a saturation lasts | A slow agent looked idle, and received large restores. A saturation of over 100 ms now replaces the average |

On 96 noisy agents at 60%, the slower capacity and the level that an urgent move needs cut the moves in 10 s from about 4,100 to 3,200. The price of all
this is at the limit: 24 agents with shifts at 80% had 99.82% to 100% in five seeds, against 99.97% before in seed 1.

## The model's misses with 300 and 1,000 agents

| Miss | Why the last were last | Change |
|---|---|---|
| Slow agents, 99.80% | All late inputs were of one key of 0.4 cores on a core at 40% of its speed. CPU time showed a full capacity, so no agent was larger | Such a key tries an equal agent, at growing intervals: 100% |
| A hot shard, 95.3% | Its leader dialed 128 agents a second, and needed hundreds | Each trial dials twice what the last one added: 100% |

## Memory

An agent above 80% of its budget gives up a fraction of its buckets. It evicts instead of growing, and keeps released instances for 30 s, so its reports
show neither the shortage nor the relief. One step to the mean, and another only after 35 s, needs neither.

## Real processes

Commit c3059ba2, on a quiet machine with 32 cores of an AMD EPYC. It has 24 one-core agents, six of them at half speed, and 3,200 states of 100 KB. One calibration
gave 18,433 inputs/s for 70%, and the other runs used that rate in proportion. Each figure is one run of 14 or 18 s, so an event weighs three to four times as much as
in a minute. No run had a violation. The runs measure all changes of that commit together.

```sh
tailfold bench --profile fleet --agent-cores 8-31 --rate 18433 --large-state-size 100KB --warmup 6s --duration 14s --fault-duration 10s --fault FAULT
```

| Case | Target | Within 100 ms | Slowest, ms |
|---|---|---|---|
| 70% | 99.9% | 100%; 100% | 56; 75 |
| 85%, measured as 86% and 84% | 99.9% | 100%; 100% | 97; 98 |
| From idle to 70%, with no load since the states' creation | 99% in the first second | **64%** in the first second, 86% in the next, with 3 elections | 778 |
| An agent at 40% | A p99 below 100 ms within 2 s | 100% | 99 |
| A freeze of 10 s and its end | 99.9% | 100% | 91 |
| A third killed at 55% | 99.5% | 99.96% | 118 |
| One shard has three quarters | 99.9% | 100% | 62 |
| The others, beside a key of two cores | 99.9% | 99.97% | 142 |
| Four agents join 20 | 99.9% | 100% | 93 |
| All agents restart in 10 s | 99.9% | 99.91% | 185 |
| All agents and log nodes restart in 10 s | 99.9% | **99.88%; 99.58%** | 252; 194 |
| A deployment, without its dry run | 99.9% | **99.89%; 99.85%** | 408; 311 |
| The same with states of up to 10 MB | | 71.5% | 3,359 |
| The restart of all nodes with those states | | 87.1% | 578 |
| `deploy` to 40,000 states, from the log nodes' eight cores | 30 s | **Not finished after 55 s** | |

The restart's worst second, with 1.5% and 5.6% late, had the start of the second log node and the stop of the third. That one then waited 2.5 s for its peer.
The deployment's late inputs were in the two seconds of its migrations. Both runs with larger states were already 1% to 19% late before their events, after a warm-up
of 15 s. The one with 40,000 states was also late from its start. None of these causes, nor that of the late start from idle, has been traced.

A check with six agents, which kills the two busiest at 6,000 inputs/s, had 96.6% on time against its limit of 99%.

In the model with seed 11, 1,000 agents meet every target. With 300, the first second of a sudden peak had 98.9%, and shifts at 80% had 99.73%.

## Not changed

- **`slowness.rs` stays.** An agent behind a slow link is idle and has no queue, so only the leader's answer times show it. It also covers
  applications without a table, and gives `status` its evidence. Moving it into the planner would keep all of its rules. On 300 real
  agents it gave 465 false verdicts while the log nodes were congested, because its reference was the fastest agent. That is now the median agent, or the
  leader's commit delay if longer. Only a scenario test confirms this so far.
- **A quiet cheap application returns to one agent for each shard, not for each lane.** Each shard has its own connection, so the lane's agent would save
  wake-ups and no frame.
