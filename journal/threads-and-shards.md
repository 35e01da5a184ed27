# Threads, shards and affinity

## Problem

At the peak, wake-ups cost more than records. Three choices set their number: how lanes map to threads, how many shards
there are, and how many shards an agent serves.

Each cell has three runs of `tailfold bench --rate 250000 --agents 300 --duration 5s` on a 32-vCPU machine. Its host
delayed the virtual CPUs in the first two rounds, so the third is the one to compare.

| Variant | p99 ms | Log cores | Agent cores |
|---|---|---|---|
| **A thread for each of 4 lanes, 24 shards, one shard per agent** | 9.2, 9.9, 7.8 | 7.2, 6.9, 6.5 | 7.2, 6.9, 6.2 |
| Lanes as tasks of a shared tokio runtime | 12.0, 9.9, 9.0 | 7.9, 7.7, 7.5 | 7.1, 6.7, 6.4 |
| `--shards 12` | 9.5, 10.9, 7.6 | 7.0, 7.2, 6.5 | 7.4, 7.6, 6.6 |
| `--shards 96` | 8.7, 12.2, 31.6 | 7.8, 8.1, 7.6 | 7.3, 7.7, 7.0 |
| Eight shards per agent (`dispatch.min_agents_per_shard=100`) | 47.6, 51.2, 11.2 | 9.2, 8.7, 9.2 | 11.4, 10.8, 10.3 |

The first two rows were built with fat LTO and the others with thin LTO.

## Decisions

- **A thread for each lane.** The shared runtime (commit 7d4f0de, with a timerfd so that tokio's 1 ms timer did not
  count against it) cost the log nodes 10 to 17% more CPU. At 1,000 inputs/s its p50 was 1.48, 1.28 and 1.34 ms against
  1.28, 1.37 and 1.12.
- **24 shards.** The guess was that fewer would be clearly cheaper. They are not, because all shards of a lane share
  frames. 24 divides evenly among more cluster sizes than 12, and 96 costs about a core.
- **Affinity.** An agent with eight shards receives up to eight frames in each interval instead of one. All processes
  together used about 45% more CPU.
- **Four lanes.** Before early dispatch, two lanes saved 1.6 of 6.7 log cores at the same p99 (10.9 against 10.6 ms).
  But the twelve lanes of three nodes use about six cores at 1,750,000 inputs/s, which would saturate six lanes.
