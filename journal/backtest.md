# Backtests

## Problem

The dry run counted a million differences, showed 100 and took no period. It replayed 1.1 million inputs in 44 s on three cores, with at
most 8 threads on any machine. After a wrong fee, nothing listed the affected merchants.

## What the candidate is compared with

| Option | Result |
|---|---|
| The stored outputs alone | Not built. Timer changes and messages are not stored, and a differing message is what a user must hear about |
| A second fold with the modules that ran, as in the dry run | Complete, and twice the CPU time |
| That fold only where it adds something | Kept. A module without effect imports is folded for one span, which checks the first state against a chain hash, and again from its last stored state |

A read omits trimmed outputs. Without the second fold they would look like differences, so each span must continue the output offsets.

## Where the candidate starts

The dry run started it after the migrations at the first input. For a repair that is wrong: the bad deployment usually sits at exactly that
input, and its migration can be the defect. The candidate now starts before them, and tries again after each if it cannot import the state.

A fixed module accepted both a faulted input and its redrive, and so counted the payment twice. It now rejects the copy.

## Reads

A scan in the order of time would read each segment strictly once, and needs every state in memory at once: 160 GiB for the fleet. Not built.
Workloads instead replay one after another in the order of the segments, as in [all states](archive-reads.md), and neighbors share ranges
through the log node's cache. Partitions are by key, so that they can outnumber the shards. Several of them therefore read the same block of small workloads.

## Measurements

[Performance](../docs/performance.md#backtests) has three runs of the whole design. No choice above was measured by itself. The best run misses each target:

| Target | Best run | What is known |
|---|---|---|
| 3 million ledger inputs/s | 2.35 million | Only 11.5 of 32 cores were busy, at 4.9 µs for each input. The busiest ledger has about 9% of the inputs and one core, and each of its spans queues behind up to 511 other tasks. That is the likely limit, and was not measured |
| 90% of all cores for scorers | 86% | The run took 11 s with its start. Most workloads had less than one span, so both folds ran: 306 s of CPU time for 131 s of guest work |
| A live p99 within 1.5 times | 1.8 times | The backtest shared all cores with the cluster, at nice 10 with `SCHED_BATCH`. `SCHED_IDLE` and a separate machine were not tried |
| The same rate from the archive | 2.0 million | One later run: 20 million inputs in 9.8 s, with 16,600 requests for 790 MB at 30 ms. The host withheld 7 s of CPU time from the whole script of 51 s |

Another run of `scripts/measure-archive.py --cases backtest` counted requests on a busy machine. For 1 million inputs of 2,000 ledgers, with two final segments
of 24.0 MB in the archive, it made 649 requests for 28.8 MB. Those segments fit the cache.

A profile of the command on a busy machine is flat: 9% in `try_transaction`, 8% in zeroing pages and 5% in the chain hash. The candidate's chain hash
belongs to no history, and could be omitted.

Modules import the host functions in groups, so one that only reads tables or its key counts as having effects, and is always folded twice.

## An independent test

A guest with timers, messages and a fee ran on real processes, and a separate model in Python computed each expected line. 24 random periods and
four candidates matched it, across an import, a deployment, a rollback and killed or stopped nodes. Directed cases found three defects:

| Defect | Fix |
|---|---|
| A workload without an input in the period counted as idle although a timer was due in it and had not fired, as after an import into a paused application | The listing has each workload's next deadline, and a waiting input counts as a possible timer |
| Every array was compared as a set, so a queue in another order was no difference | The module shows which arrays are sets, as in a migration |
| A candidate whose timer repeated a million times too often ran without end, and its memory grew | It stops with a gap at 16 MiB beyond the committed results of one input |

With a reader that took nothing of 150 MB of lines for 40 s, the command's peak memory stayed at 365 MB on 32 cores, and a gateway's rose by 88 MB.

A log node runs a backtest's reads in its foreground pool, like any other audit's, and outside the budget of bulk traffic. That can be a cause of the live p99.
