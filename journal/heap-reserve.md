# Huge page faults on the lanes

## Problem

At 25,000 inputs/s the p99 was 6 to 13 ms, against 4 ms in 0.1.0. At 250,000 inputs/s most runs had a stall of 55 to
115 ms without a fault, and a frozen leader cost up to 265 ms.

The suspects were the client's flush interval and the threads' load limit. A trace of each event loop iteration above
4 ms, with its stack samples and context switches, showed neither. Nearly every slow iteration was one huge page fault of
8 to 13 ms, although a thread [populated a reserve](mixed-traffic.md). The host of this virtual machine takes free pages
back, so it must provide each new one.

The figures are single runs of 8 to 12 s with 12 agents on 32 vCPUs. The host withheld up to three cores, and other
work used up to eight, so the counts of slow iterations are better evidence than the latencies.

## Causes

- The reserve was found with one block of 62 MiB, which needs two adjacent free chunks. Several size classes take chunks at
  once, and the addresses of the faults showed that the lanes passed the reserve again and again.
- `MADV_POPULATE_WRITE` holds the lock of the address space. A new leader that started its read threads waited 67 ms for it.
- The same call took 85 µs for each huge page that was already present.
- The allocator purged on whichever thread allocated next, which took a lane 7 to 11 ms.
- The benchmark's own client thread had such faults too.

## Options

| Variant | Iterations above 6 ms at 250,000 inputs/s | Frozen leader, stall in ms | Memory of all servers |
|---|---|---|---|
| One block, and `madvise` | 143 in 9 s | | 3.8 GB |
| Five chunks after the first free one, and `madvise` | 17 in 9 s | 182, 155, 147, 264 | 3.8 GB |
| No huge pages | | 130, 141 | 2.7 GB |
| **Five blocks of one chunk, each written and then freed** | 13 in 7 s | 145, 122, 125 | 3.8 GB |

Without huge pages the code is simpler, and the p99.9 at 25,000 inputs/s was best: 5.2 and 8.6 ms against 13.6 and 15.2.
But the p99 at 1,250,000 inputs/s was 58 to 315 ms against 36 to 46, so they stay. `MIMALLOC_ALLOW_THP=0` turns them off.

The reserve's thread now also purges, after 30 s without growth. That was not timed alone.

## Tried with it

| Change | Result | Kept |
|---|---|---|
| Zeroing a new WAL file 256 KiB ahead of its frames, not whole | 590 against 830 to 1,040 written bytes per input in a new cluster at 25,000 inputs/s | Yes |
| Those zeros up to 40 MB/s instead of 16 | 290 against 170 bytes at 250,000 inputs/s, and the same p50 | No |
| Huge pages and a reserve in agents, with a prefetch before steps are encoded | 6 to 7% less agent CPU at 1,250,000 inputs/s, but faults of 10 ms | No |
| That prefetch alone | 6 to 7% | Yes |
| One codegen unit | No gain | No |
| 12 lanes | p99 41 to 44 ms against 58 to 137 at 1,250,000 inputs/s, without huge pages; a third more CPU at 25,000 and 250,000 | As `--lanes 12` |
| A thread for each lane during a failover | No gain for unaffected workloads | No |
| `SCHED_BATCH` for pool workers, which preempted a lane about 150 times in one takeover | Within the noise | Yes |
| Two busy samples before lanes split | Not timed alone | Yes |
| The idle class for the first long jobs of a burst | A looping neighbor's p99 of 17 and 18 ms against 24, together with other changes | No: a legitimate burst could starve |

## What remains

- Until the WAL recycles its files, after about a minute at 250,000 inputs/s, each write also converts an extent. It then
  took 840 µs at the median.
- When a third of the agents die, their successors' reads of recent history run on the lanes. Iterations take 3 to 9 ms, and
  unaffected workloads wait for several of them.
- The lanes' profile is flat. At 2,000,000 inputs/s, applying entries is half of it, decoding 14%, LZ4 10% and copies 10%.
