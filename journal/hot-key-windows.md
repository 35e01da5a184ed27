# The windows of a hot key

## Problem

On a contended host, 1,250,000 inputs/s had a p99 of 5 to 7 s, where release 0.1 had 100 to 170 ms. The earlier explanation was
a saturated lane. But the busiest lane had only 70% of a core, so each leader logged its admission, queue and backlog every 50 ms.

Commits took 20 to 90 ms there. Two limits that are meant for large records then capped the hottest key, which has 9% of the traffic.

| Limit | Inputs in one round trip | Symptom |
|---|---|---|
| A workload's journal, 1 MiB | About 7,000 | 400,000 saved inputs waited in one shard |
| A producer's unanswered batches, 2 MiB | 14,608 | Exactly that many waited, and the load generator was seconds late |

## Options

Single runs with 12 agents, beside other work on ten cores and with three to five cores withheld:

| Variant | p99 |
|---|---|
| Before | 5.7 and 5.8 s |
| Four times the journal for small results | 2.6 s |
| **And four times the producer's window for small records** | 0.20 and 2.3 s. The second run had 12 elections |
| Release 0.1 | 0.08 to 0.20 s |

Larger limits for every record were not tried: the [fair shares](fair-shares.md) need them small for large records and outputs.

## What remains

Without other work, the windows are not the limit, and the six leading lanes are 73 to 85% busy. The p99 is then 38 to 101 ms,
against 32 to 44 ms for release 0.1, whose leaders had twelve threads. `--lanes 12` has 30 to 36 ms, but used 34 against 29 CPU s per
million at 250,000 inputs/s, so it is not the default. Spreading a busy lane's leaders over all nodes would give both. It is not
built, because the owners follow their leader's zone, and would all move at the highest load.
