# Isolation in a gateway

## Problem

A gateway reserved each body's declared size, so 16 uploads of one byte blocked all appends for 60 s. Its replay permits
were first come, first served and had no memory limit: 32 readers of one large state raised another state query from 11
to 421 ms, and 64 queries of 200 MiB guests took 3.5 GB. A looping query used 16 CPU seconds after its caller had left.

## Shares

All limits are one weighted semaphore with dynamic thresholds: a scope may hold a multiple of what is free. Fixed shares
need the number of tenants, and a fair queue alone leaves a newcomer waiting for holders that cannot be preempted.

The token scope is nested in the application. Otherwise one administrator token that is used for two applications would
let one block the other.

A snapshot does not give a replay's size: a guest can fill 200 MiB so cheaply that no snapshot is due. The reservation
therefore follows the runtime's memory growth, and blocks there. With a 2 GB budget, 640 queries of 200 MiB guests took
689 MB, and another state query went from 10 to 12 ms (one run, 32 idle vCPUs).

## Cancellation

Repeating a call with doubling gas allowances needs no other compiled code, but doubles the work and stops late. It was
not built. The gateway uses the engine's epoch interruption; agents do not.

| Verification of 699,196 JSON ledger inputs, three runs on a busy machine | CPU seconds |
|---|---|
| Gateway, interruptible | 3.4 to 3.6 |
| Command line, not interruptible | 3.4 to 3.6 |

A looping query whose caller leaves after 1 s now costs 1.0 CPU second.
