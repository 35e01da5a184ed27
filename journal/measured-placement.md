# Placement by measured demand and capacity

## Problem

With scorers that kept 300 machines 73% busy, the p99 was 11 to 14 s: 59 agents had no idle time, while 30 were over 42% idle. The policy
of [active-agents.md](active-agents.md) had four causes of that.

- Its load was completed gas, so a saturated slow agent reported the least, and received 14 moves in one run.
- It moved one workload every 1 to 4 s for each shard, and only one that used 3% of a core. Most of the load is in smaller keys.
- A lost agent's workloads went to successors by hash, whatever their load.
- A shard never used another shard's agents.

## Design

[Agents](../docs/internals/agents.md#placement) has the rules.
These were the choices. Only those with figures were built both ways.

| Question | Choice | Rejected |
|---|---|---|
| What moves? | Buckets by hash, about four for each workload and at most 4,096 | Ranges that split and merge are exact for any number of keys, but need a bound on their number and a rule for merging. Weights in rendezvous hashing cannot move one hot key |
| What is a bucket's demand? | The leader's count of arrivals, times the measured cost | Completed CPU time is capped by the overload that it should show |
| What is an agent's capacity? | The CPU time that it receives while saturated, which then recovers slowly | Busy wall time. A process that is stopped in slices looks idle while it is stopped, so at 36% of a core with a quota of 40% it computes to a level of about 0.6 |
| Who lends agents? | Each busy leader tries a few others, and reads their reports | A loop in the metadata group would need its own reports, state and failover. Reservations at the target would add a round trip to each urgent move |
| How do leaders avoid choosing the same agent? | Equal fractions at the source, and random targets in proportion to room | Choosing the idlest agent sends every leader there |
| Do a lost agent's buckets return? | Yes, so each bucket has an owner and a substitute | With one owner, a wrong suspicion of 50 ms would restore an agent's whole memory elsewhere |

## The simulation

`crates/agent/tests/fleet` runs the production planner, load meter and choice of home agents. Queues, restores and the log are a model, so
it has no hedges, no standbys and no limit of the log. It has 40,000 keys and 24 shards. Cores differ in speed by ±20%, and a quarter of the agents
run in half of each 10 ms. Every 10 s, a shift gives all keys new ranks and costs at once. Cells are the share within 100 ms for seed 1.

| Case | 24 agents | 300 | 1,000 |
|---|---|---|---|
| Shifts at 70% | 99.98% | 99.99% | 99.99% |
| Shifts at 80% | 99.97% | 99.97% | 99.95% |
| Shifts at 70%, with states of up to 200 MB | 99.98% | 99.98% | 99.98% |
| The first second after a step from 1% of the load to 70% | 100% | 99.54% | 99.46% |
| Two agents drop to 40%: the first 2 s, and the next 18 s | 100%, 100% | 99.84%, **99.80%** | 100%, 100% |
| A freeze of 20 s and its end | 100% | 100% | 100% |
| A zone is lost at 55% and returns | 100% | 99.99% | 100% |
| One shard has three quarters of the work | 100% | 100% | **95.3%** |
| The others, beside a key that needs two cores | 100% | 100% | 100% |
| A sixth more agents join, and twelve restart | 100% | 99.97% | 99.98% |

With 24 agents and other seeds, one of seven runs with large states had 99.69%. Shifts at 85% had 99.74% to 99.99% in eight seeds, before the last three changes below.

### What each change gained

With 24 agents. The model became harder between the rows, so only the figures in one row are comparable.

| Change | Case | Before | After |
|---|---|---|---|
| Count a move's cost on its target, fill no target above 0.92, and borrow only clearly idler agents | A zone is lost at 55% | 75.6% | 99.95% |
| | Shifts at 85%, from a cold start | 42.4% | 95.3% |
| Smooth levels over 100 ms instead of 200 ms | Shifts at 85%, six seeds | 99.87% to 99.97% | 99.94% to 100% |
| Demand twice the room of a borrowed agent, and size trials by the home agents | Connections of a leader, 300 agents at 85% | 218 | 31 |
| Move a bucket that fills a slow agent without random rounding | Large states, the worst seed | 99.89% | 99.92% |
| Displace no bucket onto a full agent, and keep a bucket for 0.5 s | After an overload, with moves that cost 15 ms more than estimated | 33% to 37% | 44% to 46% |
| Exclude restores from the demand, run them at a low priority, and shorten the payback | The same | 44% to 46% | 80% to 93% |
| Add a surcharge to moves while agents restore | The same with 8 ms | 90% to 99.9% | 100% |

### What failed

- **Reacting to the first sample with a queue.** It gained nothing, and made 67% more moves at 85%.
- **Trying again at once when a plan found no move.** One seed of eight fell to 98%.
- **Shortening the payback time while agents restore,** instead of the surcharge. Large states could then not leave a slow agent, and waited up to 2.9 s.
- **Excluding restoring agents as targets.** It changed nothing.
- **The guess that unequal core speeds limit the utilization.** Equal speeds gave almost the same result, so a bucket's cost is not converted between agents.
- **Replicating the tables on full disks.** Commands without inputs may use the reserve for elections, and a simulated shard could then elect no leader.
  A leader now proposes no placement while a needed disk is full.

## Real processes

24 one-core agents on a 32-core machine, six of them at half speed, with `scripts/run-benchmarks.py fleet/CASE`. Each cell is the share within
100 ms in one run of 12 to 14 s. A fault lasts 6 s, so it weighs more than in a minute. No run had a wrong output.
[Release 0.4](fleet-baseline.md) had 94.3% at 70% with 8-byte states.

| Case | The first version: 8-byte states, no deltas, about 7% of the CPU time withheld | The final one: 100 KB states, with deltas |
|---|---|---|
| 70% | **28.9%**, at 99.5% busy | **99.87%** |
| 85% | 99.998%, at 81% busy | **99.78%**, at 86% busy |
| From idle to 70% | 100% | |
| An agent at 40% | **97.2%**; 89% and 74% in the last two seconds | 99.98%; 99.7% in the worst second |
| A freeze and its end | 99.996% | |
| A third killed at 55% | 99.99%, at most 120 ms | 99.93%, at most 791 ms |
| One shard has three quarters | **99.81%** | |
| The others, beside a key of two cores | 100% | |
| Agents restart in turn | | 99.96% |
| A deployment | | **95.4%**, with three late seconds |
| 70%, with states of 100 KB to 10 MB | | **12.4%** |

In the last row the agents were 44% busy, while the log nodes wrote 80 KB for each input and held 12 elections. Whether those bytes came from
creating the states or from the moves is not known. Otherwise the simulation is right about the first limit, near 85%, and slightly optimistic below it.

The ledger at 250,000 inputs/s on 12 agents, with one killed, used 18.1 to 18.9 CPU seconds per million inputs, against 16.4 to 18.4 for release 0.4.
It stalled for 29 to 35 ms, against 40 to 45 ms. These are three alternating runs of whole commits, so the CPU time includes every other change since 0.4.

The simulation had not shown the collapse of the first version: 3,532 rebalancings in 12 s, and 1.2 folds for each input. It assumed that a move costs what the
planner estimates, while a real one also replayed inputs. With that cost added, it collapsed too, which led to the last three changes above.

## What remained

[The tails of a busy fleet](fleet-tails.md) continues this list.

- Runs of a minute, repeated, and with large states. The ledger's CPU time needs a comparison of these commits alone.
- A deployment's migrations and compilation are not paced or prepared, so inputs wait for them.
- Memory only widens a cheap application and excludes full targets. No bucket leaves an agent because of its memory.
- A standby's agent is chosen by hash, not by room, and the planner does not know that a move to it would be free.
- A leader borrows at most 128 agents a second, which is too slow for one shard that needs hundreds at once.
- An agent that answers slowly although it is idle, as on a slow link, is still found by `slowness.rs`. Its own measurements cannot show that delay.
- A quiet cheap application no longer narrows to one agent for each lane. [active-agents.md](active-agents.md) measured that saving at nothing with 12
  agents, and at 17% of the CPU time with 300.
- Two hot keys can share a bucket in a shard with over 1,000 workloads of one application, and then cannot be separated.
