# Proposal cadence, and the CPU per input

## Problem

At the baseline the log nodes used 9 to 11 cores at any rate from 250,000 inputs/s up. Each shard proposed as soon as it
could, and each frame woke a thread. On this virtual machine a frame with a wake-up costs 50 to 60 µs of CPU, and an
input about 5.

## Design

All leaders propose at multiples of one interval, so they share WAL frames and network frames. While a lane has an
interval it reads its agents' and clients' sockets only at those times, through a second epoll set, so their frames
wake nobody. A separate flush timer for agents only added a wait, and was removed.

## Measurements

Three runs each on an idle 32-vCPU machine, on different hosts from row to row.

| Code | 250,000/s, 300 agents: p50, p99 ms | CPU s/million | 1,250,000/s, 12 agents: p99 ms | CPU s/million |
|---|---|---|---|---|
| Baseline | 5.4 to 6.9, 10.1 to 23.0 | 64 to 75 | 56 to 492 | 12.5 to 13.0 |
| Shared interval and deferred reads | 5.6 to 5.9, 10.0 to 11.5 | 56 to 59 | 28 to 74 | 9.4 to 10.1 |
| And huge pages, with freed memory kept for 10 s | 5.3 to 5.6, 9.4 to 20.5 | 52 to 54 | 21 to 28 | 8.4 to 9.2 |
| The same with an interval of 1 ms instead of 2 | 4.7 to 4.8, 9.4 to 10.0 | 69 to 71 | | |

The second row also contains the changes of [agent-prefetch.md](agent-prefetch.md), [wal.md](wal.md) and
[segment-layout.md](segment-layout.md), which give their own gains. The interval alone was not timed on an idle machine.

Halving the interval bought 0.7 ms of p50 and no p99 for 30% more CPU. The tail came from the disk; see
[early-dispatch.md](early-dispatch.md). `max_proposal_interval` remains as the switch.

## The target of 7 CPU seconds per million

It is missed. A profile at 2,000,000 inputs/s that includes merges is flat: Zstandard 15%, copies 9% at more than twenty
call sites, cache misses on workloads and instances about 12%, SHA-256 3%, the guest 3%, TLS 2%.

| Attempt | Gain | Kept |
|---|---|---|
| Huge pages for the agents of a small local cluster | 8.39, 8.58, 8.23 to 8.08, 8.24, 8.02 | Yes |
| No early dispatch | 4 to 6% | No: it costs the latency targets |
| Fat LTO with one codegen unit | 8.57, 8.28, 7.49 to 8.11, 8.30, 7.69 | No: within the noise, and a build takes 7 minutes |
| LZ4 instead of Zstandard | About 0.5 s, from the store's benchmark | No: 14% more storage for 400 days to save 0.13 cores at the peak |
| Applying entries without copying their batches | Under 1%, from the profile | Not built |

What would reach it: one replica builds and merges each segment and the others fetch it. That would remove up to two
thirds of 27% of the CPU, but a replica's checkpoint would then depend on a peer.
