# Replaying every workload

## Problem

Every merchant's state at month end took 40,000 requests and 34 s; the target is 5 s. The deployment dry run
also replays every workload, and had a loop of its own.

One state query made two commits (for its time and for the horizon), described the workload, listed the deployments,
searched for a snapshot, and read inputs and outputs twice each. It then ran four jobs: create the instance, fold two spans,
query. Each job's end scans all waiters of the fair limit.

## Design

`BulkReplay` serves both. It lists all shards in alternation, and runs a task for each workload, with its own memory reservation.

| Cost per workload | Change |
|---|---|
| Two commits | One for each shard before the listing. A time that the shard has passed then needs only a read barrier |
| Description and deployments | They come from the listing |
| Offset at the time | Skipped for a workload that has been idle since |
| Snapshot search | Skipped for a workload without one |
| Horizon | Looked up only after a replay meets trimmed data |
| Second reads of inputs and outputs | A time usually ends a step, whose last output has a chain hash prefix that covers the whole replay |
| Four jobs | `DeferredJob` combines steps up to 64 KiB of records, and the instance is recycled |
| Scans of waiters | A semaphore of the scan admits as many jobs to the fair limit as it has threads |

## Measurements

A development build on a 32-vCPU AMD EPYC virtual machine that other work oversubscribed. That noise exceeded the
effect of single changes, so they were **not** measured one by one. 40,000 ledgers with 20 JSON inputs each:

| Version | Load average | HTTP, s | Command, s | Dry run, s |
|---|---|---|---|---|
| Without the chain hash change | 81 | 7.9, 6.7 | 8.5, 7.0 | 9.9 |
| The same binary | 50 | 3.5, 2.8 | 3.4, 3.1 | 3.9 |
| Final | 45 | 3.0, 3.5 | 4.9, 4.5 | 6.7 |
| Final | 43 | 2.7, 2.9 | 3.1, 3.6 | 3.8 |

Each pair is a time after 70% of the inputs, and one after all. The chain hash change lowered the command's user CPU time for
the earlier time from 8.9–9.6 s to 8.0–8.3 s. Before it, the log nodes used 15 s of CPU time: a quarter in context switches and
wake-ups, since each read is a job, and 14% in scanning blocks.

## Not built

- A request that reads many workloads in one job would remove most of that log node cost. It is the next step if 5 s is not enough.
- One job for a batch of workloads needs a second path for large states.
- A lock around compilation can deadlock: its holder may wait for memory that tasks behind the lock hold. The number of tasks
  starts at 1 and grows with each result instead. For the same reason, a job that waits for memory releases the scan's semaphore.
- An index for the search by key. Scanning 10 million keys in slices takes 0.9 s, and an index would cost memory for each workload.
