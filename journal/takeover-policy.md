# Takeover policy, and what the stall measurements found

## Problem

A frozen agent may stall its workloads for 250 ms. A second writer is harmless, so the only question is
how much CPU and memory to spend on being ready.

## The four policies

`scripts/run-benchmarks.py 'policy/freeze/*' 'policy/large-state/*' --duration 10s`: 250,000 inputs/s,
40,000 workloads, 100 agents, the hottest workload's owner frozen for 3 s. Three alternating runs each on
a 32-vCPU AMD EPYC. The last column is from a machine that other builds were using, where stalls of 50
to 240 ms also hit unaffected workloads.

| Policy | Stall, ms | Agent cores | Log cores | Agent memory | Stall with a 100 MB state, ms |
|---|---|---|---|---|---|
| `lease_only` | 2,037 to 2,044 | 3.5 to 3.9 | 5.3 to 5.7 | 1.43 GB | 2,367 to 2,794 |
| `hedging_only` | 125 to 127 | 3.4 to 3.9 | 5.3 to 5.8 | 1.42 GB | 629 to 706 |
| `standbys_for_all` | 113 to 114 | 4.8 to 5.3 | 5.6 to 5.8 | 2.63 GB | 112 to 309 |
| `standbys_by_cost` | 123 to 129 | 3.5 to 3.9 | 5.3 to 5.6 | 1.42 GB | 135 to 152 |

Hedging removes 94% of the stall at no measurable cost. Standbys for all remove another 11 ms for 40%
more agent CPU and 85% more agent memory. A standby matters only for a large state, where hedging alone
misses the target. `standbys_by_cost` is therefore the default, and the others remain as switches.

## Faults that only the full rate showed

Unless stated otherwise, these are single runs on the busy machine.

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| Every shard stalled when a frozen log node resumed | It answered all heartbeats of its pause at once, and the `raft` crate sends a probe of up to 1 MiB for each response | One probe in each tick | 767 to 1,007 ms (3 runs) | 268 to 304 ms (2 runs) |
| The rest of that stall | 4 MiB in flight for each group made the lanes fault in fresh memory for their connection queues | A window of 200 ms of the group's traffic | 268 to 304 ms | 98 to 244 ms (2 runs); 28 to 34 ms on the quiet machine |
| The last of 100 agents did not recover at 250,000 inputs/s | It restored 40,000 workloads on its event loop | Restore and replay in the thread pool | 9.5 to 11.4 s (2 runs), still behind at the end | 5.5 s, caught up |
| A slow leader's handover delayed other shards | Agents discard instances with uncommitted inputs, and a slow disk leaves many | No early dispatch while commits take over 80 ms | Unaffected p99 26 to 57 ms | 13 to 16 ms (quiet machine, 3 runs each, with other commits in between) |
| One overloaded agent let its backlog grow | The limit counted 2,048 inputs for each workload, and a Zipf backlog is in few workloads | Count all inputs while an agent lags on two workloads | 1,919,000 inputs after 14 s | 657,000 |
| The rest of that backlog | Each time appends were admitted, up to 8 MiB entered the pipeline | One entry at a time while an agent is saturated | 657,000; 56 hedges | 186,000; 2 hedges |
| Agent memory grew in overload | Each false hedge restores a second copy of an agent's workloads | A 500 ms timeout after 1 s of backpressure | 208 hedges in 15 s | 95 in 25 s; none on the quiet machine |

Three of the five runs of each row in `docs/performance.md` are of commit 8d3a0f0 and two of 9ffcfda. The
slow follower's three runs are all of the later commit.

## Restore threads

With a timeout of 20 ms, an agent with 8,000 workloads still stalled them for 148 ms, and the loss of a third of the agents
tripled the unaffected p99. In a profile of the first 100 ms, guest code was under 5% of the restore threads' time. Most of it was
the kernel's: page clearing, page-table locks and TLB flushes, which interrupt every running thread of the process. Each agent
could start 16 threads at once.

The same faults at a quarter of the scale, 62,500 inputs/s on 8-core virtual machines of unequal speed, alternating on each:

| Restore threads | A third killed: stall, ms | Unaffected p99, ms | 8,000 workloads frozen: stall, ms | Runs |
|---|---|---|---|---|
| 16 at once | 128 to 270 | 47 to 112 | 248 to 528 | 8 and 10 |
| One more every 20 ms, up to 8, nice 5 | 30 to 70 | 15 to 33 | 196 to 476 | 8 and 10 |
| The same with nice 15 | 39 to 78 | 16 to 29 | 108 to 320 | 4 and 5 |
| One more every 5 ms, up to 3, nice 5 | 37 to 58 | 21 to 23 | 202 to 357 | 4 and 5 |
| One, nice 5 | 48 to 71 | 12 to 24 | 227 to 325 | 4 and 5 |

One thread beats 16. The pool now grows by one every 20 ms, up to between 2 and 4, for replays that do need a core.

The freezes needed 24 hedges, one for each shard, and had up to 51: restores delayed the successors' answers beyond their own
timeouts. An agent that answers during a takeover therefore gets the initial timeout again. In 20 runs with that and with other changes
to the log, the median fell from 37 hedges to 25, and the stall was 159 to 599 ms. It still grows with the workloads that have inputs waiting.

## Wrong guesses

- *The stall at a log node's resumption comes from its catch-up writes on the shared disk.* It was as
  long on a RAM disk. A profile showed all four lanes of a leader zeroing pages for 0.7 s.
- *An overloaded agent still reports, so hedge only after 100 ms without any report.* That left 166
  hedges in 25 s. On a saturated machine agents really are silent for 100 to 500 ms. Not kept.
- *History reads on the lanes delay unaffected workloads when a third of the agents die.* The lanes of
  the profiled node were no busier in that interval than in any other. The restores' own CPU use is the
  remaining suspect.
- *3 million inputs/s is twice the sustainable rate.* On a RAM disk the cluster sustained it.
- *A stall of 65 to 80 ms after a frozen agent resumes is a second takeover.* In the three runs with a
  timeline, it came 4 s after the resumption and 30 s after the start, and hit unaffected workloads. The
  second of the resumption had at most 22 ms.
