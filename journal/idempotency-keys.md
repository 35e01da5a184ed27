# Idempotency keys

## Problem

Keys are replicated state. Each is looked up at apply, on the lane, and is nearly always absent. There are
up to 250,000 a second for 24 hours. They must match the checkpoint exactly and travel with catch-up.

## Options

One shard, 4 million random keys, each looked up and then inserted, on a busy machine:

| Option | CPU on the calling thread | Bytes written per key |
|---|---|---|
| `fjall` 3.1, default cache | Stopped after 5 minutes, short of 8 million keys; it reread and rehashed blocks | |
| `fjall` 3.1, 1 GiB cache, batches of 16, no fsync | 6.1 µs (one run) | 133 |
| Sorted runs with filters | 1.54, 1.63, 1.71 µs | About 150 |
| **The same, loading all runs' buckets first** | 0.92, 0.93, 0.94 µs | The same |

The runs cost about 0.8 µs more per key in flush and merge jobs, and `fjall` about 1.7 µs in its threads.
`fjall` was not tuned beyond its cache size.

The runs also won on structure. They are files of the same manifest, so checkpoints, catch-up, repair, the
scrub and the simulator's disk cover them with no more code. A library has its own log, threads and files,
and would have needed a log position in every key. Expiry is the deletion of a run.

## The filter

A Bloom filter of 10 bits per key has 1% false positives. Over the 15 to 20 runs of a day, that would be a
blocking disk read in every sixth lookup. The runs are sorted by hash, so the filter is instead the low 16
bits of each hash in buckets of 16 keys: one false positive in 4,096 for each run, at 2.4 bytes per key. It
is built while streaming, and it also locates the page.

A lookup's cost was a chain of cache misses for each run, one run after another. A first pass without
data-dependent branches overlaps them, which gained 43% by itself.

## Expiry and replay

A run is deleted by the expiry time of the checkpoint, not by the current one. After a crash the log is
replayed from the checkpoint, and those entries must find the keys that they found the first time.

## What remains

Filters for 24 hours at 250,000 keys/s need 52 GB on each replica. Any filter that avoids a disk read for
each absent key needs memory of that order. Past its quota a node reads filters from disk and slows down.
The largest measurement was 8 million keys in one shard, or 13 minutes at that rate.
