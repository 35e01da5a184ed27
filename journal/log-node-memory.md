# A log node's memory at a moderate rate

## Problem

With `tailfold bench --rate 50000 --agents 3 --audit-horizon 2m`, a log node's memory still rose by 5 to 18 MiB a
minute after 12 to 18 minutes. At 250,000 inputs/s it was flat.

## Method

A temporary wrapper around the allocator counted live bytes by size class, and mimalloc printed its map of pages.
Each variant ran once, on a machine with a load average of up to 110. The comparisons are therefore rough.

## Causes

No leak was found. Four bounded parts, identified by their size classes, approach their limits slowly:

| Part | Size | Why it rises |
|---|---|---|
| The block cache | 20 to 256 MiB | Only reads fill it. It filled within six minutes in the runs whose agents restored workloads, and stayed nearly empty in the other. |
| Memtable entries | About 300 MiB reserved for 60 MiB of entries | The pool served a request with any larger buffer, so every memtable ended up with a large one. |
| Partly used allocator pages | Several hundred MiB | The Raft log in memory was 260 MiB of allocations of about 1 KiB. Their size follows the proposal interval, and each size class kept its own peak. |
| The Raft logs' queues | 90 to 140 MiB | Each doubles at a new peak of its entry count. |

## Options

MiB of one log node, with a full cache except in the first row:

| Variant | Minute | Live | Resident | Kept |
|---|---|---|---|---|
| Before, with an empty cache | 2, 10, 18 | 852, 835, 903 | 1,279, 1,461, 1,505 | |
| Before, without huge pages | 10 | 1,149 | 1,502 | No: it costs CPU; see [early-dispatch.md](early-dispatch.md) |
| Entries in pages, and pools of one buffer size | 10, 20 | 930, 925 | 1,684, 1,683 | Yes |
| And purges after 10 s instead of 40 s | 2 | 750 | 1,361, against 1,249 | No |
| **Entries in pages, small log entries packed into pages of 64 KiB, and memtable pages of 252 KiB** | 10, 20, 50 | 908, 908, 986 | 1,408, 1,513, 1,543 | Yes |

The pool was the first suspect. Fixing it freed a quarter of a gigabyte of live memory, but the gap between resident and
live memory grew. The second guess, freed memory that waits for its purge, was wrong: the map showed few free
pages and thousands of partly used ones. It also showed that a buffer of 256 KiB occupies 320 KiB, which accounts for
about 45 MiB of the last row's gain.

On an idle machine, with at least three alternating runs each and the changes of
[maintenance-latency.md](maintenance-latency.md):

| | Before | After |
|---|---|---|
| Private memory of all servers at 250,000 inputs/s, GiB | 5.5 to 5.6 | 4.3 to 4.5 |
| Peak private memory of three log nodes at 1,250,000 inputs/s, GiB | 4.0 to 4.1 | 3.0 to 3.1 |
| CPU s per million inputs at that rate | 9.51, 9.20, 9.26, 9.50 | 9.17, 9.45, 9.76, 9.47 |

## Left as it is

- Resident memory is still about 550 MiB above live memory.
- The cache keeps blocks of deleted files until other blocks evict them.
- Agents grew from 350 to 750 MiB after takeovers, with peaks of 1.5 GiB, and stayed there.

## Long histories on release 0.1

A log node of version 0.1.0 with 24 shards, one replica and 40,000 workloads, on a busy 32-vCPU AMD EPYC virtual machine.
[Performance](../docs/performance.md#state-queries) has the commands and the query times. A range covers three runs.

| | 51 million inputs | 513 million inputs |
|---|---|---|
| Peak private memory at 450,000 inputs/s, with periods of overload | 2.7 GiB | 4.4 GiB |
| Restart after a kill at the end of that load, until the cluster serves | 2.7 s | 0.9 s |
| Anonymous memory after that restart | 767 MiB | 1,134 MiB |
| Restart after a graceful stop | 0.24–0.34 s | 0.20–0.26 s |
| Anonymous memory after that restart | 128–130 MiB | 90–108 MiB |
| Anonymous memory after 1,800 state queries | 413–446 MiB | 530–543 MiB |

A node archives about 130 MB/s to MinIO on loopback, which includes reading each object back.

While trimming runs, disk use is flat, and memory is flat once the cache is full. With
`tailfold bench --rate 50000 --agents 3 --duration 60m --audit-horizon 2m`, that is 1.5 GiB for each log node.
