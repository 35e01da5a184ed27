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

## A producer for several applications

A shard orders a session's batches, and flow control delays an application's batches. With one session for all applications, a
delayed batch made every later one out of sequence, and the resends multiplied. Reordering in the client would have hidden that for
one client only. A session now belongs to one application, and a shard has one queue for each session. The simulator's
`SessionMonitor` checks that a session's batches name one application.
