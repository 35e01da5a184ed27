# The write-ahead log

## Problem

Each input waits for two commits, one for its append and one for its step. At 1,000 inputs/s the budget for both is
1.5 ms. At saturation three nodes share one disk that takes about 1,200 MB/s. The WAL must also tell a torn write from
corruption, and must not stop a node whose disk is full.

## Design

- **One frame in flight.** All lanes queue batches, and one job writes everything queued as one block-aligned frame.
  Parallel writes would shorten the wait behind the previous frame, but then several frames can be torn, and "an invalid
  frame with a successor is corruption" no longer holds. They were
  [built later](concurrent-wal-writes.md).
- **One copy.** Lanes queue reference-counted buffers, and the commit job copies them into the aligned frame.
- **Recycled files with fixed names.** A file's first frame gives its position, so a roll is one write at offset 0 of a
  spare: no rename, no directory sync.
- **The last frame is ambiguous,** and recovery says so. An idle WAL appends an empty frame after 100 to 200 ms, which
  turns later damage to acknowledged data into plain corruption. The header is stored twice, because one flipped bit in
  a single header would look like unwritten space.
- **A full disk delays frames.** Two spare files are the reserve. One block stays free after every frame, because
  retiring a file needs a frame that says so, and without that block a full WAL could never free itself.

## Direct against buffered writes

`cargo run -p tailfold-storage --example wal_benchmark -- DIR`, dev profile, one writer, alternating, three runs of 1 s
each, on a shared 32-vCPU virtual machine with ext4. Other processes used the disk during the middle runs. The
buffered variant is in that example at commit 8a84404.

| Entry | Mode | p50 (µs) | p99 (ms) | CPU per commit (µs) |
|---|---|---|---|---|
| 300 B | direct | 192, 158, 166 | 0.39, 0.41, 6.4 | 52, 52, 74 |
| 300 B | buffered + fdatasync | 193, 192, 119 | 0.52, 0.58, 3.8 | 57, 62, 56 |
| 60 KB | direct | 255, 195, 267 | 4.0, 6.9, 8.9 | 70, 89, 134 |
| 60 KB | buffered + fdatasync | 275, 206, 176 | 7.0, 4.0, 4.0 | 148, 91, 80 |
| 1 MB | direct | 1,100, 1,200, 1,200 | 4.7, 1.7, 6.7 | 307, 302, 285 |
| 1 MB | buffered + fdatasync | 882, 941, 874 | 1.5, 4.0, 9.5 | 344, 364, 328 |

The guess was that direct writes win clearly. They do not: on recycled files the two are within the noise for small
frames, and buffered writes of 1 MB were about 20% faster for about 15% more CPU. The large difference in the first
roofline measurement came from pre-written against growing files. Direct writes stay, for two other reasons: a gigabyte
of WAL per node would evict segments from the page cache, and after a failed sync the page cache can return data that
is not on the disk.

## Zeroing new files under load

The first version wrote zeros into every new file. At 1,000,000 inputs/s, `/proc/diskstats` showed 1,150 to 1,200 MB/s
for the first five seconds, while each node's pool grew to 1.1 GB, and about 750 MB/s afterward. The zeros saturated
the disk. Now a new file is only allocated once frames average 128 KiB; at lower rates it is still zeroed, because
there the metadata update of a first write would be a large share of a commit.

`tailfold bench --workloads 40000 --rate 1000000 --agents 12 --duration 5s`, release, alternating, on the shared machine:

| New files | p50 (ms) | p99 (ms) |
|---|---|---|
| Always zeroed | 51, 82, 41 | 136, 257, 195 |
| Allocated under load | 30, 19, 15 | 259, 75, 67 |

An earlier series, with a load average near 60 from other work, was overloaded in both variants (p50 of 504 to 1,982 ms
zeroed, 31 to 958 ms allocated).

## A full disk within allocated space

On a copy-on-write file system, a write can fail with `ENOSPC` despite `fallocate`. A frame that is written together with the zeros
after it can then be valid although its write failed, and the node stopped for that reason.

Writing the zeros first would add a second synchronous write to one small commit in 65, which is inside the p99; it was not built.
The valid frame is harmless, because its batches stay queued and were never refused. Only a second frame with its sequence, in the
next file, is not: recovery reports that as corruption. So the retry keeps the failed frame's position, and omits the zeros.

## A stall every 30 seconds

Every run longer than 30 s had one second with a p99 of 30 to 80 ms, at the same point at any rate. The first guess was
a merge. It was the scrub, which read a 64 MiB file in one request, and all three nodes' commits queued behind it. With
reads of 256 KiB, the p99.9 at 1,250,000 inputs/s fell from 60, 46 and 56 ms to 29, 35 and 31.

The WAL was also opened with `O_SYNC` by accident, because rustix 1.1 defines `OFlags::DSYNC` as that. For 8 KiB
overwrites on a busy machine, `O_DSYNC` lowered the p99 from 9,111, 934 and 559 µs to 4,274, 730 and 404.

## Not kept, not tried

- Reading old entries back for a lagging follower was written and removed: followers get checkpoints, and the log in
  memory reaches back to the last one.
- The WAL compresses nothing itself. The leader does that once for all replicas: see [entry-size.md](entry-size.md).
