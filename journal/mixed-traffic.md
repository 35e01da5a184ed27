# The tail under mixed traffic

## Problem and method

An independent driver saw a p99 of 68 to 75 ms at 250,000 inputs/s, where the steady profile shows 9 ms. `--profile mixed`
reproduced a part of that: 30 ms over 15 s, and 84 ms in the first second.

Two temporary traces located it. One divided each slow input into the time before and after its acknowledgement. The
other recorded each event loop iteration above 4 ms with its CPU time, page faults and context switches. Most slow inputs
were slow before their acknowledgement, so guests, new instances and restores were not the main cause.

One 15 s run each, with 12 agents on an idle 32-vCPU machine, before inputs and steps shared a commit. The host's own
delays varied by a factor of four, so the lanes' kernel time is better evidence than the latency.

| Variant | p50, p99, p99.9 in ms | Slow lane iterations | Their kernel time |
|---|---|---|---|
| Before | 8.3, 30.5, 77 | 1,273 | 6,826 ms |
| No huge pages in agents and gateways | 9.8, 28.9, 79 | 396 | 365 ms |
| **And a populated heap reserve in log nodes** | 7.6, 19.8, 64 | 109 | 51 ms |
| And no rate limit for shares, and no audit queries | 8.4, 22.3, 92 | 212 | 158 ms |

The first row was also the machine's first run, in which the host had to provide each page.

## Causes

- **Huge page faults** took 2 to 5 ms each, and a log node's heap grows for minutes. A thread now populates the next 64 MiB
  while the heap grows. That costs about 200 MiB and a quarter of a core for each node.
- Without huge pages, agents' slow iterations fell from 171 to between 15 and 60, for about 13% more agent CPU.
- **The descriptor table.** In each run some lanes and jobs slept for 50 ms without using CPU, and the first 100 ms set the
  p99.9. In a process with threads, Linux waits for an RCU grace period when it doubles the table: 21 ms in isolation. It is
  now grown before the first thread starts. The effect on this profile is not measured.

## Wrong guesses

- The rate limit of fair shares. It mattered on an overloaded machine (p50 155 against 40 ms without it), and not on an idle one.
- The first violations were the benchmark's: the host's logarithm and the fraud scorer's can differ in the last bit, so states
  are compared in single precision.

## Open

The p99 of single seconds stays at 13 to 23 ms, and reaches 70 ms with trimming and an archive. In that run memory still rose
by 30 MiB/s after 75 s.

A later run of four minutes, on a contended host, explained both in part. Memory stopped at 7.7 to 7.9 GB after 160 s. The
three nodes and a `file:` archive wrote 806 bytes for each input and replica, or 600 MB/s to one disk, and the p99 was 58 ms.
Without an archive, data on tmpfs lowered the p50 from 10.1 to 6.0 ms and the p99 from 43 to 18 ms.
[heap-reserve.md](heap-reserve.md) describes the faults that the first reserve still had.

The [run of 30 minutes](../docs/performance.md#mixed-traffic) kept its archive on tmpfs, and the nodes still wrote 742 bytes for each
input and replica, or 560 MB/s to one disk. A horizon of two minutes makes every replica merge, archive and trim each segment.
