# The bytes and the CPU of one input on a log node

## Problem

At 250,000 inputs/s each replica wrote about 300 bytes for a 128-byte input, of which about 240 were the WAL. The goal was
160. The same bytes were also encrypted and sent to each follower. The lanes took over half of all CPU time.

## Entries

WAL payload for each input at 250,000 inputs/s, from the frames' headers, one run of 3 to 4 s each. The machine was
overloaded, which enlarges steps, so the inputs per frame say how comparable the rows are.

| Variant | Bytes | Inputs per frame | With a slow disk | Inputs per frame |
|---|---|---|---|---|
| Neither | 231 | 179 | 210 | 1,240 |
| Steps without their expected position | 211 | 299 | 207 | 1,535 |
| LZ4 | 117 | 255 | 94 | 1,320 |
| **Both** | 95 | 381 | 88 | 1,120 |
| Both, with Zstandard -1 | 90 | 190 | 76 | 907 |
| Both, with Zstandard 1 | | | 78 | 681 |

In profiles of two simultaneous clusters, LZ4 had 1,336 samples on the lanes and Zstandard over 3,300. That is too much for
12 bytes on threads that limit the throughput, so Zstandard is not a switch. The C library is used because Cargo unifies
features, and the Kafka gateway needs the slower, safe mode of `lz4_flex` for its clients' data.

- **The expected position.** A truncated hash would weaken the condition. Tracking unapplied steps would cost a map on the
  leader. Neither is needed: an offset names one position, so the leader compares all fields with its applied state, and
  writes the whole position if they differ.
- **The new chain hash stays,** at 32 bytes for each step. A replica could compute it only from the inputs, which can be
  in files, and SHA-256 would then run on three more nodes.
- **Padding stays.** It is 6 to 12 bytes at this rate. Frames of 512 bytes would rewrite a physical 4 KiB sector that
  holds an acknowledged frame.

## Cache misses

The guess was that the lookup which admission had gained made the lanes slower. It was one of five for each record, and
all five missed the cache: an index of 1,700 keys was spread over 256 tables. Now a small index has one table, groups of
16 records prefetch their workloads, routes and memtable slots, a slot has one hot cache line, up to three input digests
need no allocation, and a flush sorts by radix. These were measured only together. The key lookups and the memtable's
appends went from 22% of the lanes' samples to about 16%, which includes their callers.

## Result

`tailfold bench --agents 12` for 6 s, with 4 lanes, alternating on an idle 32-vCPU machine. Both sections' changes are included.

| | Rate | Written bytes | CPU s per million | p99 ms |
|---|---|---|---|---|
| Before | 250,000 | 292, 298, 292 | 29.9, 30.5, 32.3 | 7.7, 8.1, 8.4 |
| After | 250,000 | 169, 173, 168 | 28.7, 30.1, 30.7 | 7.2, 7.5, 7.7 |
| Before | 2.26, 2.28 and 2.27 of 2.5 million | 236, 240, 236 | 9.7, 9.7, 9.6 | Overloaded |
| After | 2.38, 2.34 and 2.35 of 2.5 million | 144, 143, 144 | 8.8, 9.1, 9.0 | Overloaded |

At 250,000 inputs/s the cost is in commits and wake-ups, not in records. At saturation the largest items are copies (11%
of all samples), Zstandard in flushes (8%), the agents' feed (5%), LZ4 (4%) and TLS (4%).

## Segments

`measure_store` with 12 million inputs, one run each, with all files in memory:

| | CPU ns per input | Takeover p50, p99 | Query of any workload p50, p99 |
|---|---|---|---|
| **Merged** | 739 | 0.15, 1.0 ms | 0.17, 1.0 ms |
| Written once | 470 | 0.27, 3.8 ms | 0.53, 4.9 ms |

Writing segments once would save 50 bytes and 0.2 µs on each replica, but a cold workload's inputs are then in 16 times as
many files. It was not kept. The runs above end before the first merge, so the lasting figure is about 220 bytes.

Smaller Zstandard hash tables (8 to 12 bits) and longer minimum matches (6, 7) changed a flush by less than the noise of 344 to
531 ns, and stored up to 4% more. Merging on one replica only was not built: it would save at most 0.45 of 9 µs, less the
cost of two transfers.
