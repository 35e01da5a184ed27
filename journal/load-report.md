# Showing the load

Release 0.4 showed no rate or CPU time of a workload or an agent, and no headroom. A merchant whose own program took seconds for each
input got the advice to add agents. The console listed ten healthy merchants that had waited 50 ms, by name, above the one that had
waited 22 s. Agents now report their CPU time for [placement](../docs/internals/agents.md#placement), and `tailfold top` reuses that.

| Question | Choice | Other option, and why not |
|---|---|---|
| Who sums the reports? | Each shard's leader, in `ShardStatus` | Asking the agents. Clients do not connect to them, and a frozen one would delay the answer |
| From which data? | A window of its own, of two periods of 5 s | The planner's estimates. They follow a change within 200 ms, which is too noisy to read, and merge small keys into buckets |
| Counters or rates? | Rates, so that one request gives an answer | Counters need two requests, and a list of the busiest keys cannot be subtracted |
| How is a workload's time divided? | Its sampled latency, minus its CPU time for an input, minus the shard's sampled commit time | Timestamps in each step would add bytes to every input of the ledger |
| When is a key too large? | Its waiting inputs times their cost, over the age of the oldest, is at least 0.8 cores | Its used CPU time alone. On a busy machine, a key that needed 1.3 cores got 0.19 |

These options were argued, and only the chosen ones were built. The leader adds one comparison for each step, a division for each
latency sample, and a map entry for each reported workload. The effect on the ledger's CPU cost was not measured.

On a busy machine, with six agents under the fleet profile, `top` showed 2.9 busy cores where the kernel's clocks gave 2.91, and 620
and 654 µs for an input of a nominal 660 µs.

## What remains

- A key that is too large is found only among the 20 with the most used CPU time, and as its application's oldest input in a shard.
- An agent learns that its capacity is low only while it has work, so the headroom of an idle fleet on busy hosts is too high.
- 85% is the target of placement, not yet a measured limit.
- The report has no figures for the log nodes, and there are no alert rules or Grafana panels for the new gauges.
