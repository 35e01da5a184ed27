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
