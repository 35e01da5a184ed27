# Lookups of idempotency keys

## Problem

Every replica looked up each key while it applied an entry, and a used key cost a disk read on the lane. Mass retries
caused elections. Beyond the filter limit, new keys caused reads too.

## Options

| Option | Result |
|---|---|
| Each replica prefetches in a job, and applying waits for it | Not built. One application's reads would still delay the whole shard, on every replica. |
| The leader searches the files, and replicas keep a window of recent keys | Not built. The window would have to be in each checkpoint. |
| The leader puts what it finds in the command, and holds a key back while an unapplied entry has it | Chosen. A retry of a key in flight waits for one commit. |

Filters in memory are checked on the lane, for up to 512 keys of a batch, because a job would make most batches miss
their proposal interval.

A key above its workload's greatest one needs no lookup. Ids from several producers arrive slightly out of order, so a
workload also keeps its greatest key at two earlier times, at least 10 s apart. A key above one of those is searched only in
newer files, whose filters have priority in memory.

## Measurements

250,000 keyed inputs/s for 24 s with a filter limit of 2 MB, which the keys exceeded about sevenfold at the end. One run each, on
a 32-vCPU machine with a noisy host and the files in the page cache:

| `bench --idempotency-keys` | Inputs/s | p50 | p99 |
|---|---|---|---|
| `ordered` | 249,873 | 6.9 ms | 16.8 ms |
| `random` | 249,633 | 6.9 ms | 303 ms |

## A defect

The first version trusted the greatest key unless a field said that version 1 had saved keys. A version 1 checkpoint does
not hold that field, so a leader that had just restarted took old keys for unused, and could save a retry again. The
lookup now ignores the bounds while version 1 is active.

## Random keys beside other traffic

With filters limited to 500 KB, a flood of random keys raised the ledger's p99 from 7.9 to 39.7 ms on an idle 32-vCPU machine.

- Each key opened every run, read a filter of 9 KB and decoded a page. A request's keys now visit each run together, in
  hash order. In profiles of two simultaneous clusters, the search threads had 5,638 samples for 770,000 keys before, and
  626 for 1,155,000 after.
- The flood saved 2.4 million records in 7 s, where the share of searches allows 1.4 million. Until the first flush no key
  is searched in files, so the records counted as ordinary ones with a burst of 1 s. A key that needs any lookup now costs 64
  when it is queued. The p99 with both changes has not been measured on an idle machine.
