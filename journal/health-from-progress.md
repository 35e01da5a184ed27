# Health from progress

## Problem

`status --check` listed known causes. A workload that committed steps while it fell 16 s behind was "making progress". A Kafka
batch that was retried for minutes, and a timer that never fired, showed nowhere. The one general rule, a stall of 2 s, blamed
the agent for a full outbox and so blocked rolling upgrades.

The verdict now depends on durations only. A cause is attached afterward, and a missing cause cannot hide a wait.

## The age of the oldest waiting input

The shard kept only the time of a workload's last progress.

| Option | Why not, or its cost |
|---|---|
| The latency histogram's sampled input | The next sample is a new input, so a workload that stays 16 s behind exceeds 15 s for one second in 16 |
| Read the input's timestamp at each status request | Exact, but one read for each waiting workload, which is a million during a backlog, and the largest backlog is the slowest to report |
| Marks on the leader, or in each replica's memory | A restarted node leads again within seconds, and would report nothing for 15 s. Rolling restarts consult the check at exactly that moment |
| **Ranges in the workload's replicated row** | 16 bytes in each row, and a comparison for each input and each step. Only a workload whose inputs wait without a gap for 0.5 s allocates |

The first three were argued, not built. In one profile of a dev build at 250,000 inputs/s on a busy machine, the functions that contain the
new code had 1.5% of all samples, their earlier work included. Old ranges merge, so a day's backlog has fewer than 100 of them. The field needs format version 3.

## Clock corrections

After a step back, the shard's time runs at half speed, and differences of timestamps understate every wait.

| Option | Result |
|---|---|
| Each replica keeps 256 pairs of shard time and monotonic time | Replaced. A restart loses them: `restored-payments` seed 72 reported 14.6 s for 16.1 s |
| Count twice the time that is ahead of the clocks | 14.7 s. That step was 3 s, and the clocks had caught up before the restart |
| **The leader replicates the period of half speed** | One entry for each correction, and no work for other entries. A wait counts its overlap twice |

Only the latest period is kept, so a wait across two separate corrections lacks the first. Before format version 3 there is none.

## Batches

A leader cannot measure a batch's wait: it misses the time in the client's queue, lost transmissions and earlier leaders. So the client
reports it, from 5 s on, to each shard in turn. A client that reaches no shard at all is invisible.

## Whose fault

`--nodes-only` cannot ignore every wait, or a release whose agents hold leases and commit nothing would be rolled out to all
machines. It cannot count every stalled workload either, because one waits without progress whenever its application has a
backlog over many keys. The rule is that the application has committed no step in the shard for 15 s, and is not held by its outbox
or its share of the CPU.

## What went wrong

- A shard with over 4,096 workloads answered from its previous scan, which could be hours old, so a single check saw nothing. A status
  request now waits for the scan.
- The first scenario for a slow guest delayed the agent's jobs by a second. One job folded all 500 inputs, and nothing waited. Each
  scenario now fails unless it has produced its wait.
- The first recovery check failed 17 of 300 seeds, correctly: the simulated operator had left the application paused.
- The planted defect for the backup went undetected: the outage began before the first backup, so half of the age still counted from 1970.
