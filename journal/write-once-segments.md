# Writing and uploading a byte fewer times

## Problem

With mixed traffic at 250,000 inputs/s, a horizon of one or two minutes and an archive, release 0.2 wrote about 716 bytes for
each input and replica, and uploaded 521. WAL writes queued behind the others, and the p99 was 25 to 68 ms. With two minutes,
the WAL took 219 bytes, flushes 168, merges 163, trims 106, and keys and tables 36.

A horizon of one minute has windows of 4.2 s, and a shard seals about every 3 s. The merge at a window's end therefore
rewrote one or two segments, a minute before their deletion. The backup could upload both versions.

## Options

| Option | Verdict |
|---|---|
| **A segment that spans over 1/64 of the horizon is final at its flush** | Kept. It removes the merge and the second upload. At most 64 such segments are within the horizon. Their snapshots are not thinned |
| Declare a window's segments final at its end, without a rewrite | Not built. The backup has by then uploaded them under its own names, so the archive would upload them again |
| List all tails in such a segment | Not built. The flush would read earlier segments, so a damaged one would stop it. Stubs keep the pages of changed tails instead, which needs format version 3 |
| **A trim waits for four times the base's size, not once that size** | Kept. Its deadline now counts from the oldest record instead of its segment's end, so the bound stays a quarter of the horizon |
| Larger seals | Not built. A final size of 128 MiB would take 3 GiB of memtables on a node, and a restart would replay eight times as much |
| Upload only final segments | Not built. A restore would replay up to 256 MiB for each shard instead of 32 |
| Encode a seal's workloads outside the lane | Not built. Twice as many seals, below, did not change the p99. The cause of the lanes' rare 10 ms iterations is still unknown |

**The first change gains nothing with a horizon of hours or more.** There, each record is still flushed and merged, and uploaded as an
entry, in its first segment and in its final one. The two kept changes were measured only together.

## Measurements

One run of 120 s each on an idle 32-vCPU machine, with `scripts/measure-mixed.py --rate 250000 --agents 12 --audit-horizon 1m`.
Trims run only in the last 50 s, so a longer run writes and uploads more.

| Variant | p99, p99.9 ms | CPU s per million | Written | Uploaded: entries, files |
|---|---|---|---|---|
| **Both changes** | 14.5, 39 | 31.7 | 456 | 216, 198 |
| And the data on tmpfs, as the machine's first run | 13.4, 47 | 37.6 | | 216, 197 |
| And seals of 8 MB, and files removed whole | 14.7, 34 | 32.2 | 490 | 217, 212 |

The disk now adds only 1 ms to the p99. The first second, which creates the workloads, has a p99 of 125 to 156 ms and sets the p99.9.

## Smaller batches of entries

The guess was that Zstandard over decompressed entries would reach the size of a segment, about 170 bytes. It does not. These
figures are from the same batches of one 12 s run on a busy machine, scaled to 216 bytes for each input.

| Zstandard level | Over the LZ4 entries: bytes, µs for each input | Over decompressed entries |
|---|---|---|
| -1 | **216, 0.34** | 201, 0.85 |
| 1 | 205, 0.55 | 190, 1.04 |
| 3 | 197, 1.72 | 183, 2.10 |

None brings the uploads to the goal of 380 bytes, and each takes the CPU further from its goal of 30. None was kept.

## Failover

Neither change touches elections, the retained log, the seals or the backup's checkpoints, so a restart and a restore replay the same
entries. Under a short horizon, a takeover searches more segments, of which fewer list all tails. A checkpoint transfer finds more
files that the receiver already has.

A log node that froze for 20 s at 250,000 inputs/s of 384 bytes installed no checkpoint, in one run before and one after the changes.
Another run after them, on an overloaded machine, had 16 further elections and installed 16 checkpoints. The probable cause is that only
a leader keeps a long tail, so its successor lacks the start of the freeze.

One restore of 2.9 million inputs with the default horizon saved new inputs after 3.0 s and had processed them after 6.4 s, against 3.2 and
7.0 s before the changes.
