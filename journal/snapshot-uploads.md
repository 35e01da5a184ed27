# Snapshots within the bulk budget

[Stored states](../docs/internals/state.md#uploads) describes the result.

## Problem

Each agent uploaded at up to 64 MB/s for each shard, and captured every due snapshot at once, because only encoded snapshots counted
toward its limit. Nothing bounded the sum on a log node. With 1,600 new states of up to 10 MB on twelve agents, 10% of the outputs were on
time, the log nodes wrote 109 KB for each input, and a WAL sync took 21 ms. With 300 agents and 16 GB of new states, a leader's queue exceeded
256 MiB. It then closed agents' main connections, and their successors restored and uploaded the same states again.

## Options

| Question | Rejected | Chosen, and why |
|---|---|---|
| Where a chunk waits | In the leader's queue. That costs 512 KiB for each agent, does not pace the link to the leader, and makes an agent's timeout restart the upload | On the agent, until the leader grants it. The agent captures only 2 MiB ahead, so its CPU time and its copies are paced too |
| The replay while a first snapshot waits | A floor for uploads. No floor that spares the log stores 160 GiB in seconds | Deltas start without their snapshot, and a restore folds only the gap. The wait then adds no replay |
| When the 15 s promise overrides the budget | A deadline for each upload, which all uploads of a migration miss together | When the replay that one agent's waiting snapshots would save exceeds 4 s |
| Urgent uploads | No grant at all, which was built first. An overload causes replays on every agent, so all would flood the log at once | A grant without the budget, within the shard's window of 512 KiB |
| An idle workload | Its position is valid only until the next input, which a slow upload rarely precedes | The owner declares a snapshot point without a step |

## Measurements

```sh
tailfold bench --profile fleet --agent-cores 2-3 --slow-agents 0 --rate 1000 --warmup 0s --duration 15s --fault none --large-state-size 20MB
```

The whole cluster had four cores of a machine with a load average of 50 to 85, so these runs show a direction only. Restores did not yet skip to the
deltas after a gap, and there was no window.

| | Runs | On time | p99 of the last five seconds |
|---|---|---|---|
| Before | 1 | 57% | 89 to 819 ms |
| With grants | 2 | 86% and 95% | 33 to 307 ms |
| States of 8 bytes | 1 | 100% | 13 to 32 ms |

In the second run with grants, the late seconds were the first three, in which placement moved about 100 workloads that had no snapshot yet.
No upload was urgent. Twelve agents on the same busy machine had 10% on time before, and 27% and 56% with grants.

### Bytes in the steady state

Six scorers of 500 µs at 2,400 inputs/s, one run of 45 s each, with about one new snapshot for each state of 1 MB:

| State | Agents sent, for each input | One replica wrote, for each input |
|---|---|---|
| 8 bytes | 99 B | 694 B |
| 100 KB | 164 B | 914 B |
| 1 MB | 108 B | 660 B |

The written bytes are mostly the WAL's padding, which varies by more than the states add. No run included a merge. A delta had 24 to 36 bytes of
changes for each input. The chain counts 64 more for each delta, so a state of any size adds at most about 100 bytes of snapshots for each input.
The earlier 1.4 KB for 1 MB were thus first snapshots.

### Guests that are bad for deltas

Three one-core agents and all log nodes on a fourth core, beside a load average above 100. One run of 12 s each, with the window and with restores that fold
only a gap. No run had a wrong output, an election or an urgent upload.

| Case | Longest stall | On time | Agents sent, for each input | Folds for each input |
|---|---|---|---|---|
| Each of 80 inputs/s rewrites 1 MB, and an agent is killed | 1.6 s | 92% | 32 KB | 1.81 |
| Hash maps of 10 MB at 1,500 inputs/s, and an agent is killed | 0.14 s | 98% | 1.1 KB | 0.97 |
| 40 states of 10 MB migrate at 1,500 inputs/s | 1.6 s | 85% | 20 KB | 0.99 |

The migration's late outputs were not attributed. The disk's budget reached 120 MB/s, although one core served all log nodes.

## What failed

- **A point for every idle snapshot.** Small snapshots never wait, so the extra command only added bytes. It also changed the p99 of the simulated rebuild
  of a node from below 32 ms to 43 ms, which shows how close that test is to its limit.
- **Gas as the replay cost below 4 MiB.** A guest that rewrites 1 MB took about 2.5 times its estimate. That was harmless while its snapshots were
  frequent, but the debt depends on it, so CPU time is now measured from 1 MiB.

## What remains

- A change of leader restarts an upload from its first chunk.
- Two owners of one workload each upload its first snapshot.
- An audit folds every input after a gap, so a past state is slow while its first snapshot waits.
- Snapshots of up to 64 KiB have only each agent's own window.
