# Splitting the log node, and one session for each application

## Problem

`crates/log` held replicated state beside leader-only heuristics, so a path did not tell whether an edit changed a stored format.

## Decision

| Option | Verdict |
|---|---|
| Modules with a naming rule | Rejected: nothing enforces it |
| A crate for the state machine, with Clippy denying it monotonic time and the network | Chosen: `shard-state`. It depends on no tuning type |
| A crate for each policy | Chosen for `dispatch`, `flow-control` and `health`. They see the state through shared references, so they cannot change a result |

`Replica` was one type in 11 files. It now calls parts that own their state: checkpoints, membership, the service's host and the
backup. Commit latency had three estimators and has one, `CommitTimer`.

## Its effect on speed

Three alternating runs of `tailfold bench --rate 250000 --agents 12 --warmup 3s --duration 6s` on an idle 32-vCPU machine compared
release 0.2 with commit 52b60bd, which was given 0.2's interval with `--tuning replication.max_proposal_interval=2048us`.

| | p50 ms | p99 ms | CPU s per million | Cores: log nodes; agents |
|---|---|---|---|---|
| 0.2 | 3.62, 3.65, 3.98 | 7.81, 6.27, 7.58 | 23.0, 21.8, 24.0 | 4.2 to 4.6; 1.24 to 1.40 |
| 52b60bd | 3.95, 3.97, 4.22 | 6.46, 6.62, 7.07 | 23.8, 24.0, 25.5 | 4.6 to 4.9; 1.37 to 1.51 |

The p99 is no worse. The ranges of the CPU and the median overlap, but each pair has the same sign: 3 to 10% more CPU, and
0.3 ms. So a small slowdown is likely. The commit also has every other change since 0.2, and the split was not timed alone.

## A producer for several applications

A shard orders a session's batches, and flow control delays an application's batches. With one session for all applications, a
delayed batch made every later one out of sequence, and the resends multiplied. Reordering in the client would have hidden that for
one client only. A session now belongs to one application, and a shard has one queue for each session. The simulator's
`SessionMonitor` checks that a session's batches name one application.
