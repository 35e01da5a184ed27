# Latency under a short audit horizon

## Problem

Thirty minutes at 250,000 inputs/s with `--audit-horizon 2m` had a p99 of 21.9 ms, against 7.7 to 8.8 ms with the
default horizon. The suspects were the trims, file deletion on a `discard` mount, and bursts of snapshots of dormant
workloads.

## Cause

It was none of them. The p99 of each second had a spike of about 20 ms every 8.4 s, from the start of the run and long
before the first trim. That is the time window of a segment: an eighth of the horizon, rounded down to a power of two.
All shards' windows end together, and each then merges its segments of that window.

Merges already had a random delay, but it counted from the group's last seal and was at most the time between its first
and last seal. With one or two segments in a window, it had usually passed when the window ended. So 72 replicas merged
at once. Such a merge now starts at a random point of the next window, and after at most two minutes.

## Options

`tailfold bench --rate 250000 --agents 300 --duration 100s --audit-horizon 68s` has the same window and trims sooner.
One run each, on an idle 32-vCPU machine:

| Variant | p99 ms | p99.9 ms | Kept |
|---|---|---|---|
| Spread merges | 8.8 | 11.8 | Yes |
| And one snapshot request every 8 ms instead of 32 every 250 ms | 9.0 | 12.2 | No: no gain |
| Both, and no file is ever deleted | 8.9 | 12.0 | Only a diagnostic |
| Both, and files are truncated by 1 MiB at a time | 8.6 | 11.6 | The truncation |

The truncation's gain here is within the noise. It stays for larger files: removing 32 MiB took 7.5 to 8.9 ms and
blocked a concurrent synchronous write for 6.1 to 8.2 ms, and a key run at the peak has 2 GB. It was not measured at that size.

The kept changes with those of [log-node-memory.md](log-node-memory.md), alternating, on another host:

| | p99 ms | p99.9 ms | CPU s per million |
|---|---|---|---|
| Before | 16.0, 15.1, 16.9 | 21.8, 21.8, 22.7 | 56.0, 56.1, 56.7 |
| After | 10.0, 9.4, 9.5 | 13.2, 12.2, 13.8 | 60.0, 57.4, 58.3 |

The host delayed the virtual CPUs in the first run after the change. The other two still use 2 to 4% more CPU, and the
cause is not established.

With a horizon of 2 minutes, a run of 7 minutes had a p99 of 9.7 ms and a p99.9 of 13.2 ms. One of 14 minutes had 10.4
and 15.2 ms, which narrowly misses the goal of 10 ms.

## What remains

The median of each second's p99 still rises from about 8.9 to 9.7 ms when trimming starts. A horizon this short also
snapshots most workloads every 30 s and rewrites each base segment every few seconds. With the default horizon, those
snapshots are hourly.

The first run on a fresh machine can be much worse than the next: the unchanged code once had a p99 of 55 ms that way.
Discard one run before comparing.
