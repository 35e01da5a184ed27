# Segment layout, compression and merges

## Problem

Every input and its output is stored by three replicas. With 7 µs of CPU per input for the whole system,
the goal was well under 1 µs per replica, and little disk traffic beside the WAL. A takeover and an audit
read one workload, and a subscription reads all workloads in commit order.

All figures are from `measure_store` (one shard, 1,700 workloads, ledger records), in nanoseconds of CPU
per input. The machine had a load average of 20 to 60 on 32 cores, and the same binary varied from 450 to
1,250 ns. Only figures in one table were taken together.

## Layout

- **Arrival order in memory, sorted in the flush job.** An append writes sequential memory and one slot,
  and costs 50 to 140 ns on the lane (240 ns with 17,000 uniform workloads).
- **Every segment lists every workload's tails.** A search over the segments then finds any offset or
  time with no per-workload index in memory. With 17,000 workloads, the tails, the larger checkpoints and
  the shorter runs raise the bytes stored per input from 63 to 69, and the bytes written from 110 to 149.
- **Outputs are not merged across seals.** They stay in tables of 4 MiB of contiguous sequences. A merge
  copies them compressed, and a subscription sorts one table at a time, so catch-up is linear: 2 to 6
  million outputs/s per shard. The price is one block for each table when one workload's outputs are read.

## Compression

Three alternating runs of 2.2 million inputs:

| Codec | Flush | Merge | Stored bytes | Written bytes |
|---|---|---|---|---|
| None | 266, 312, 346 | 178, 184, 218 | 173 | 348 |
| LZ4 (`lz4_flex`) | 405, 434, 546 | 232, 246, 278 | 70 | 144 |
| Zstandard -5 | 433, 462, 485 | 262, 274, 310 | 71 | 146 |
| **Zstandard -1** | 462, 546, 576 | 294, 317, 325 | 61 | 127 |
| Zstandard 1 | 472, 513, 681 | 297, 331, 409 | 58 | 121 |

No compression would write 1.3 GB/s at 1.25 million inputs/s on three replicas, which is the whole disk.
LZ4 saves about 0.18 µs and stores 14% more for 400 days. Level -5 offers nearly the same trade, so LZ4 was
not kept, and `compression_level` is the switch. The guess that LZ4 would halve the cost was wrong: half of
a flush is sorting, cache misses and I/O.

## Sizes

One run each, 3 million inputs:

| Setting | Total CPU | Written | Stored | Takeover p99 |
|---|---|---|---|---|
| **Blocks of 32 KiB, seals of 16 MiB, fan-in 16** | 956 | 111 | 62 | 6.3 ms |
| Blocks of 8 KiB | 1,035 | 116 | 65 | 7.1 ms |
| Blocks of 128 KiB | 1,083 | 109 | 61 | 12.5 ms |
| Fan-in 4 | 1,270 | 177 | 62 | 3.2 ms |
| Seals of 4 MiB | 1,493 | 175 | 63 | 7.6 ms |

A fan-in of 16 makes a segment final in one merge, so each byte is written twice. At a fixed final size,
400 days at 250,000 inputs/s would be about 340,000 segments for each shard, all in one manifest. So the
final size grows up to eightfold with the history, at the price of a third write from 128 GiB on. That
range was tested only with small thresholds.

## Single changes

| Change | Flush before | Flush after | Kept |
|---|---|---|---|
| Touch the next 64 payloads before encoding them | 580, 710, 777 | 462, 546, 576 | Yes |
| Sort 4-byte indexes instead of 40-byte entries, with the next change | 634, 640, 644 | 681, 791, 816 | No: it adds a miss per record |
| Find table boundaries by binary search instead of a scan | 582, 670, 671 | 584, 587, 634 | Yes |
| Zstandard `minMatch` 7 | 519, 643, 677 | 502, 639, 643 | No: within the noise |
| Pool memtable buffers | 524, 635, 709 | 519, 643, 677 | Yes, see below |

The pool gains nothing with one shard, where the allocator reuses freed pages at once. It answers page
faults in profiles of a whole node. Its gain there was not measured.

## Merges that coincide

Seal thresholds vary by ±25%, and the guess was that this would spread the merges too. It does not: the
sum of 16 thresholds varies by about 4%, so all 72 replicas on one machine merged together, and p99 rose to
100 to 200 ms at 750,000 inputs/s. Each replica now delays a merge by a random part of the time that its
group took to fill. The groups themselves depend only on the log, so replicas still write the same files.
An A/B run was attempted and was useless: at a load average of 66 the baseline could not sustain the rate.
