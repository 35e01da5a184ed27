# Several WAL writes in flight

## Problem

With one frame in flight, a batch waits for the rest of the previous write and then for its own. On a disk that takes over 1 ms for a
synchronous write, that is most of a commit. Recovery relied on it: only the last frame could be torn.

## Design

Each frame records how many earlier ones were unacknowledged at its submission, in the top byte of its payload size, so the header keeps
its layout. The header of `crates/storage/src/wal/mod.rs` argues why no acknowledged batch is lost.

| Choice | Instead of |
|---|---|
| The first frame of a file is written alone | A gap in any of several files. A torn first frame can leave a retired file's old header, and recovery would skip that file with its stale successors |
| A file grows before its frame is placed, by an allocation | A frame that extends the file itself, and needs other rules for a retry |
| A frame that lacks space is repeated with the same bytes | Encoding it again with other batches, which would move its successors |
| A background job pre-writes a spare, in chunks of 256 KiB | Zeros after each 65th frame in the same write, which would overwrite a concurrent successor |
| Threads that block | `io_uring`, whose completions can wait behind a busy thread |
| Concurrency starts when the node has stored a map with format version 5 | A new file at the activation. Release 0.4 cannot decode that map, so it never reads the new frames |

The cost is a wider ambiguous tail: until a later frame covers them, damage to either of the last two frames looks like a torn write. The
high-water marks still detect the loss, and an idle WAL covers them within 200 ms.

## Measurements

One build with temporary switches alternated with the earlier code three times, on an idle 32-core AMD EPYC virtual machine. Each run was
`tailfold bench --agents 12 --duration 3s` on a new cluster, and none had a violation. A cell has the range of the repeats. The slow disk is
`{"write_delay_ms": 1, "max_iops": 3000}` in `TAILFOLD_DISK_FAULT_FILE`, and "1 ms" is `max_proposal_interval`. From 250,000 inputs/s, new files were only allocated unless stated.

| Case | Writes in flight | p50 ms | p99 ms | CPU s per million |
|---|---|---|---|---|
| 1,000/s | Earlier code | 1.50–1.70 | 2.9–3.4 | 1,580–1,690 |
| | 1 | 1.62–1.74 | 2.9–3.1 | 1,700–1,760 |
| | 4 | 1.56–1.66 | 2.9–3.3 | 1,770–1,820 |
| | 4, nothing pre-written | 1.70–1.89 | 3.3–3.8 | 1,830–1,970 |
| 250,000/s | Earlier code | 5.8–6.1 | 9.2–11.7 | 19.7–23.4 |
| | 1 | 5.9–6.1 | 9.8–10.7 | 20.5–21.3 |
| | 4 | 6.0–6.2 | 9.9–10.2 | 21.2–22.7 |
| | 4, pre-written | 5.7–6.0 | 9.4–9.7 | 20.9–22.4 |
| 250,000/s, 1 ms | 1 | 3.5–3.6 | 7.7–10.9 | 46–47 |
| | 4 | 3.9–4.0 | **24–48** | 49–51 |
| | 4, pre-written | 3.3 | 9.7–17 | 51–52 |
| 250,000/s, slow disk | 1 | 8.0–8.2 | 11.9–12.1 | 20.3–21.2 |
| | 4 | 7.4–7.5 | 11.0–11.5 | 21.6–21.9 |
| 250,000/s, slow disk, 1 ms | 1 | 5.3 | 9.5–9.7 | 43 |
| | 2 | 5.0–5.2 | 8.3–8.8 | 45–46 |
| | 4 | 5.1–5.2 | 9.0–10.9 | 48–49 |
| 1,250,000/s | Earlier code | 9.2–10.7 | 25–38 | 14.4–15.1 |
| | 4 | 10.4–12.7 | **91–138** | 14.4–15.6 |
| | 4, pre-written | 10.0–12.4 | 27–52 | 15.2–15.5 |

- **The gain is 0.6 ms on the slow disk, for about 5% more CPU time.** On the fast disk it is within the noise. The interval of 4 ms, not the disk, decides the median.
- **Four writes gain nothing over two,** so the limit is two.
- **Concurrent writes to space that is only allocated ruin the tail.** The inferred cause is the conversion of extents, which each such write must make durable. That
  design was committed first. Now only an overwrite may follow a frame in flight, so a busy new cluster has one write in flight until it recycles its files.
  The final combination was not timed on an idle machine.
- **Pre-writing at any rate** gains 0.1 to 0.35 ms at 250,000/s, but only until the files are recycled. It stays off above 16 MB/s, because it doubles the writes on
  [a disk with little bandwidth](degraded-nodes.md).

### Seals and segments

Neither was changed.

| Experiment | Result |
|---|---|
| The time of a seal on the lane | A median of 0.5 to 0.8 ms at 250,000/s and 1.0 to 1.1 ms at 1,250,000/s, or 0.35 to 0.67 µs for each workload |
| Prefetching the workloads and their snapshot states, with or without sorting them | Up to 12% less, within the noise |
| Encoding in a job | Not built. The lane would have to clone each workload, with several allocations, which is probably no faster than encoding it |
| Segment writes of 128 instead of 512 KiB, with 1 ms | A p99 of 19 to 30 ms against 24 to 48. The stalls above dominated both, so this shows nothing. Segments already use direct writes |

## Tests

The simulator runs each job at once, so no two writes overlapped. A commit job now asks its executor whether to yield between placing a
frame and writing it. The simulator says so for a quarter of the jobs, and the WAL's property test for all. That test runs the jobs in a random order, tears all writes
in flight, and interrupts recoveries.

A second property test adds full disks, failed writes, rewrites, erasures and releases while frames are in flight. It found no loss in 20,000 runs of 20 crashes.
