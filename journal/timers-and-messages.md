# Timers and messages

Expiry needed an outside scheduler for each key, and a transfer needed a relay whose idempotency keys last 24 hours. Both
had to become inputs without changing any stored history. docs/performance.md has the figures of the final design.
timer-order.md has the rules that replaced those for timers in format version 3.
Options without numbers below were argued, not built.

## A cancellation behind which the timer has already fired

| Option | Problem |
|---|---|
| Deliver the timer anyway | After a pause or an agent outage, a replaced timer runs before its new deadline |
| Fire only while no input waits | A busy workload's timers never fire |
| The shard turns the input into a skip | One step can contain both the cancellation and the timer's input |
| The SDK filters | Other guests see stale timers, and the table must pass through `export_state` |
| **The runtime keeps the pending timers** | Snapshots gain chunks, and agents hold each timer too |

The last one also gives a deterministic limit for each workload, and makes the redrive of a faulted timer safe.

## Storage

An input's cause is a prefix of its stored payload. Its length takes the record's sequence field, which is 0 in every
input of release 0.1. A marker in the data would have been forgeable before the upgrade. A module that uses none of the new
imports is instrumented byte for byte as before.

Timers inside a workload's row would be encoded again whenever it has an input, and pages of timers nearly as often under
random cancellations. Each timer is therefore its own row of the workload runs, and so is each 4 KiB of outbox. Ten million
timers added 4.4 to 5.1 GiB to three replicas and the agents; the first estimate of 112 bytes for each replica was too low.

The outbox is in memory and in checkpoints, not in segments, so trimming need not wait for delivery. The price is a bound:
at 64 MiB the sender's steps wait. Delaying deliveries for a slow receiver instead could deadlock a cycle.

## Message ids

Dense sequences need an epoch after each rewind, and miss a rewind that nobody noticed. An id of shard time and index needs
neither, and is also the time after which the receiving entry must be stamped. Sparse ids cannot show a gap, so a channel
has one delivery in flight, which always starts after the last receipt. That wait is part of a hop's 6.3 ms median, against 4.6 ms
from an append to its output. The p99 is 15.0 to 16.2 ms, and the target was 15. Pipelined deliveries that name their predecessor
are the untried next step.

## Midnight

At 300,000 timers a second, 400,000 finished in 2.7 s, in one run on an overloaded machine whose latencies meant nothing. A
single lower rate would make steady expiries fall behind, so only timers that share a deadline are limited, to 125,000 a
second: 3.35 s, with the live p99 at 1.4 to 1.6 times its usual value.

## Cost for other guests

`tailfold bench --duration 5s --rate 250000 --workloads 40000`, immediately before and after the change: 12.9 to 13.7 and 12.9
to 13.5 s of CPU for a million inputs, in three alternating runs each on a nearly idle machine. Seven earlier pairs on a busy
machine, three of them at the default rate, all showed 3 to 16% more CPU afterward, so a small cost is not excluded. Each step and each
dispatched input is one byte longer.

## What the simulator found

No transfer was lost or repeated, but a second application exposed two older faults. In 20 of 1,322 seeds, a leader that
reached no agent kept its shard because only live queries waited. In 1 of 2,000, a caught-up subscriber had to scan the other
application's outputs in an unreachable archive. After both fixes, 3,000 seeds and 120 with restores passed.
