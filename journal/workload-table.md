# Checkpoints of the workload table

## Problem

With 5 million workloads in a shard, each seal encoded a 398 MB manifest on the lane. The manifest was only one of the
costs in proportion to all workloads. Others were each memtable's slots, each segment's tail pages, the growth of the
table and of its index, a new leader's routes, the route sweep every 250 ms, `status` and listings.

## Options

| Option | Result |
|---|---|
| Copy-on-write pages, encoded in a job | Not built. 40,000 active workloads among 10 million touch about two thirds of all pages of 256, and the lane would copy each. |
| Recover the tails from the segments | Not built. One damaged segment would then prevent a start. |
| Sorted runs of changed rows, merged by jobs | Chosen. The lane still encodes the changed rows, so a seal comes after at most 16,384. |

A mergeable segment lists only the tails that changed. A final one lists all, which bounds a search and keeps archived
objects in their format. That leaves a job's pass over all workloads for each 128 MiB or more of records.

## Measurements

One run with 10 million idle workloads in 24 shards and 250,000 ledger inputs/s, on a 32-vCPU machine with a noisy host:

| | |
|---|---|
| One shard's manifest | 16 KiB |
| A node's workload files | 79 MB; the workloads had equal inputs, so their rows compress unusually well |
| Largest log node | 5.3 GiB |
| Three nodes restarting together | 2.8 s to open, 3.6 s until healthy |
| p99 of each second, in the first 9 s after their creation | 10 to 65 ms |
| In the next 11 s | 7 to 10 ms, against 7 to 9 ms without them |

Merges that the creation left behind are the likely cause of the first seconds; that was not isolated.
