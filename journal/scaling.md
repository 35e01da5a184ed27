# Scaling

## Problem

Everything had been tuned on one machine, where a round trip takes microseconds and all nodes are equally fast. The
targets are 1,000 processes on one machine, a p99 of 20 ms on 300 machines, and 80% of linear growth to 24 log nodes.
[docs/performance.md](../docs/performance.md) has the results and describes the machines.

## Latency between machines

The first run, with six log nodes and 166,000 inputs/s, had a p50 of 35 ms and a p99 of 96 ms. These guesses followed, one
run of 10 to 40 s each. Identical runs had p99s from 65 to 81 ms, so only large effects are visible.

| Guess | Test | Result |
|---|---|---|
| The disk | The data directory on the root disk, not on a loop device | Mean sync 2–20 ms to 0.6–2.7 ms; p99 96 to 57 ms. The fault runs still use the loop device, which can drop unsynced writes. |
| Too many lanes | `--lanes 1` | Half the log's CPU; p50 28 to 22 ms; p99 unchanged |
| BBR's pacing | `TCP_CONGESTION` set to cubic and to reno | p99 76 and 68 ms against 81 ms; not kept |
| Huge page faults | `MIMALLOC_ALLOW_THP=0` | p99 57 against 65 ms; not kept |
| The network | A UDP echo beside the load | 2.6 ms to the best log node, 5.5 ms to the worst, p99 11 ms |

The last one explains most of it. The slowest machines lose 15% of their CPU time to their hosts, the tunnel is one
thread, and the p99 of the cluster is set by the shards that those machines lead. What the product controls is the packet
count. The proposal interval depended only on a lane's byte rate, so spreading a load over more nodes *shortened* it, to
about 1 ms, while a commit took 4 ms or more.

On 300 agent machines, a fixed interval of 8 ms lowered the p99 from 55 to 44 ms, and 4 ms changed nothing, both with
the client cap of 8 ms described below. A fixed value would ruin fast networks, so a loaded lane now uses the power of
two below its measured commit latency. The client's flush interval was already a quarter of its round trip, but capped
at 1 ms. The table is from one load machine, with early dispatch. The factor changed every 10 s, and each cell gives the
median p50 / p99 per second of each period, in ms.

| Interval at least | Client cap 1 ms | Client cap 8 ms |
|---|---|---|
| (Byte rate only) | 17.4 / 41, 16.9 / 40, 16.8 / 42 | 14.5 / 39, 16.2 / 37 |
| The commit latency (kept) | 15.6 / 39, 14.4 / 38 | 14.0 / 37, 14.1 / 32, 14.6 / 33 |
| Twice the commit latency | 16.4 / 37, 13.5 / 31 | 14.0 / 33, 14.6 / 32 |

Twice the latency is no clearer a gain here, and would add a wait on a network that is distant but not congested. With 24
clients and 24 log nodes at 2.5 million inputs/s, the client's cap alone moved the p50 from 103, 99 and 117 ms to 77, 72
and 75 ms.

That fleet reached a p99 of 36 to 41 ms. The final one, on other hosts and with the same changes, had 56 to 87 ms, and
41 ms a few minutes later with five replicas. The hosts matter more than anything that was changed.

Not built: moving leaders away from a node whose *network* is slow, as already happens for a slow disk, and preferring
agents in the leader's zone. The second removes one of three round trips on a real network, but nothing on this one.

## Faults found by running large clusters

| Symptom | Cause | Change |
|---|---|---|
| Replicas were copied seconds after the load started, and after faults | The controller followed a 10 s average | Replicas follow a 10-minute average. The next run of the same faults copied only what the lost node required. |
| A replica of a shard with 400,000 workloads could not be copied | Its 37 MB manifest exceeded a frame | It is sent in parts; the move takes 3 s |
| That drain reported success anyway | Only leaders' lists of voters were counted, and it returned during a leadership transfer | The most advanced replica's list counts |
| By calculation, all but two agents of a shard were in one zone | Agents were dealt with a stride of 24, and `dev` assigns three zones in rotation | The stride is coprime to 6 |
| Draining a gateway did nothing | No code read the flag | It fails `/readyz` |
| No node restarted after a power loss | The copied `node.toml` had never been synced | The guide runs `sync` |

An early run had a stall of 6.7 s under power loss and partitions. Its logs were not kept and it did not recur. The
closest case is 3.4 s for a lost zone, when the remaining agents shared eight cores: they missed the hedge timeout while
they restored, and were themselves suspected. With a core for each agent the same fault took 1.2 and 1.7 s.

Open: at 2.5 million inputs/s, stalls of 2 to 3.9 s appeared from 34 s into a run without faults. It had two leader
changes and 16 hedges. The nodes' logs were not collected.

## What would limit 10,000 nodes

This is extrapolated from the code and from the cost per node at 1,000 processes, for 9,800 agents, 200 log nodes, 800
shards and a few hundred clients. In the expected order:

1. **Every client connects to every lane of every log node,** which is 1,000 connections each, and flushes to each one
   separately. At a fixed rate per client, batches shrink to single records, and a log node's packet rate grows with the
   number of clients. The gain from the client's cap at 24 nodes is the start of this. Producers would have to be
   partitioned by shard, or send through a tier that is.
2. **The cluster map is sent whole.** It would be about 1.2 MB as JSON. Each change makes every log node store it and send
   it to every client, so a client receives 200 copies. Adding nodes one change at a time is quadratic. It needs deltas, one
   watch per client, and batched registration.
3. **The shard count is fixed** at creation, up to 4,096. A cluster that grows a hundredfold needs splits. With 24 shards,
   each leader would feed 400 agents from one thread, one frame per agent and interval.
4. **Repair is limited for the whole cluster:** four groups at once and two placement changes per second. A lost zone's 800
   replicas would take at least 7 minutes plus the copying. Balancing also pauses while *any* log node is silent, which at
   200 nodes is often. Both rules would have to apply per node.
5. **Replica sets are arbitrary triples,** so the chance that two simultaneous failures stop some shard grows with the shard
   count. Copysets would bound it, and would also reduce each lane's peers.
6. **`status` and a gateway's metrics ask every shard and lane,** about 1,800 requests for each scrape.

Heartbeats and leases are not a limit. Ten thousand idle agents would cost about 5 cores and 40,000 packets/s in all, and
none of that reaches the metadata group. On one machine the limit is memory, at 24 GiB before any workload.

## Measured again for 0.2

| Case | 0.1 | 0.2 |
|---|---|---|
| 3 and 24 log nodes, million inputs/s | 1.31 and 8.70 (83%) | 1.30 and 9.84 (94%; the three rounds had 94, 98 and 90%) |
| The fleet's p99 at 1,000 and 250,000 inputs/s | 24 and 56 to 87 ms | 23 to 40 and 54 to 63 ms |

The hosts differed, so the gain is not attributed to any change. The 0.2 throughput runs used a build without link-time optimization.
One run of three nodes is omitted, because its cluster was stopped before one load machine had read its inputs back.

At 24 nodes the log nodes were 30% idle, and the tunnel took about 1.3 cores of each. Most elections there followed `Slow` suspicions,
against nearly every node in turn. A lane with eight peers compares each link with its median one, and under overload the busiest
leader always loses that comparison. Not changed.

With `max_proposal_interval = "2ms"`, the fleet had a p50 of 18 ms and a p99 of 52 ms in one run. That is within the spread of the default.

### The fleet's faults in 0.1

These were injected once each at 250,000 inputs/s, and were not repeated. A power loss drops unsynced writes and `/dev/shm`.

| Event | Longest stall of any workload |
|---|---|
| Ten agents freeze for 20 s and resume | 0.22 s |
| An agent joins; another is drained and removed | Under 0.15 s |
| A log node loses power and restarts | 0.71 s |
| A log node is cut off, loses power and restarts | 0.80 s |
| A log node is destroyed | 0.78 s |
| After 60 s, its replicas are rebuilt automatically, in 20 s | 0.15 s |
| A new log node is added and receives its share, in 27 s | Under 0.15 s |
| A zone, with 100 agents and three log nodes, is cut off for 20 s | 1.7 s |
| That zone loses power for 20 s | 0.80 s |
| All log nodes lose power and restart at once | 2.0 s |
| `tailfold node set-replicas 5`, which takes 75 s | Under 0.15 s |
| With five replicas, two log nodes in different zones are cut off | 1.2 s |

A lost zone's workloads must be restored on the other agents. With 72 agents on only six 2-core machines, at 166,000
inputs/s, that took 3.4 s.
