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

## Past the quota

A run without its filters costs each lookup an open, a read of 10 KB, a checksum and a decode, whatever the
run's size. The quota was first come, first served, so the old, large runs ended up with all of it, and each of
the many small runs cost a read. Now a run of level N leaves N/64 of the quota to lower levels.

CPU µs to look up and insert a key, as the mean of a whole run. These are three runs of `measure_store` with seals
of 1 MiB and a quota of 2.2 million keys, on a busy machine, with the files in the page cache:

| Keys | First come, first served | Reserve by level | Peak memory, MiB |
|---|---|---|---|
| 3 million, with a sufficient quota | 1.0, 1.1, 1.1 | | 42 to 43 |
| 3 million | 13.0, 13.0, 12.7 | 6.5, 6.8, 6.9 | 40 to 42 |
| 6 million | 41.7, 42.8, 38.0 | 23.2, 23.1, 23.3 | 39 to 42 |

The price is that the largest runs, of level 5 at the peak, start to lose filters up to 8% earlier. The profile of
such a lookup is flat, with no function above 6%, so a faster decode was not built. Shorter fingerprints were
rejected on paper: a day at the peak leaves 3 bits for each key in 8 GiB, which is a false positive in one of eight
runs searched.

## What remains

Filters for 24 hours at 250,000 keys/s need 52 GB on each replica. Any filter that avoids a disk read for
each absent key needs memory of that order. Past its quota a node reads filters from disk and slows down.
The largest measurement was 8 million keys in one shard, or 13 minutes at that rate.
