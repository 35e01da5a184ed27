# How many agents own an application's workloads

[measured-placement.md](measured-placement.md) has replaced the spreads below, and kept their limits for cheap guests.

## Problem

With 300 agents at 250,000 inputs/s, a frame carried 1.7 inputs, and the cluster used twice the CPU of one with 12 agents.
Two thirds of the owners were in another zone than their leader. [shared-commits.md](shared-commits.md) describes the runs.

## Measurements

At 250,000 inputs/s. Only the cells of one column are from the same code and machine.

| Spread | 12 agents: CPU s per million | 300 agents | 100 agents | Killed owner, 12 agents: stall ms | Frozen owner, 100 agents |
|---|---|---|---|---|---|
| `lane` (6 owners) | 23.6 | 23.6 | | 133 | |
| `shard` (12 or 24) | 23.4 | 28.3 | 28.9 | 71 | 52 |
| `all` | 29.2, without shared commits | | 44.0 | 55, with four lanes | 37 |

Fewer owners save CPU and lengthen a takeover, which grows with the failed agent's input rate. The limits therefore keep an
agent below about 18,000 to 40,000 inputs/s while its zone has idle ones, far below what it could fold. `min_spread = "all"`
buys 15 ms of stall for half as much CPU again.

## What failed

- **Starting at `lane`.** A load that starts at the peak then moves every workload in its first seconds: with 300 agents,
  34.9 CPU s per million, and a p99 of 177 against 100 ms in the mixed profile's first 4 s. An application now starts at
  `shard` and narrows after two quiet minutes, so a short run at a low rate does not show the saving of `lane`.
- **The first home agent as the `shard` owner.** Where no agent shares a zone with a log node, as with one zone for each host, only
  4 of 12 agents were first. They saturated when a load started at the peak, and the first second stalled for 0.8 to 1.6 s. CPU
  profiles of whole machines hid it; the run time of each thread showed it.
- **Counting all fold time.** Creating 40,000 workloads widened an application that then ran at 25,000 inputs/s. The
  first input and the instantiation no longer count. Neither does replay, which a move itself causes.
- **Counting only finished jobs.** Looping inputs never finish, so an application that waits for threads counts as a full agent.
- **Shifting the home sets** to give an agent's shards different successors. It left one of 12 agents without workloads. The
  sets stayed, and a shard connects to a second set as successors only.

The spread is per application because a move costs each workload a restore, which a noisy neighbor should not cause.

## One decision

The spread and the moves of hot workloads were two controllers with their own timers. Both reacted to an agent at 30%, so a
workload could be pinned to a new agent in the same second in which its application widened, and the pin outlived the load. One
policy now lists the justified changes, and moves a workload only when widening cannot help.

## Not built

One connection for all shards that a lane sends to one agent. It saves system calls but no wake-up, an estimated 0.1 core.
