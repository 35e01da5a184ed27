# One commit for an input and its step

## Problem

At 250,000 inputs/s the median was 5.2 ms. An input waited half an interval of 2 ms for its proposal, and its step a
whole one for the next.

The figures here, in [active-agents.md](active-agents.md) and in [elastic-threads.md](elastic-threads.md) are single runs
of 3 or 4 s on idle 32-vCPU machines, with 12 agents unless stated. No run had a violation. The median and the CPU time
repeat within about 10%. The p99 does not: equal settings gave 7 and 14 ms.

## The starting point

| Code | 250,000/s: p50 ms, CPU s per million | 1,250,000/s: CPU s per million | 1,000/s: p50 ms |
|---|---|---|---|
| 0.1.0 | 5.25, 27.6 | 9.9 | 1.30 |
| With digests, histories, fair queues, allowances and the new consensus core | 5.21, 31.2 | 10.9 | 1.49 (with six lanes) |

The 10 to 13% have no single cause in the profile: the digest is about 1% of the lanes, and so is the extra key lookup of
the fair queue. They were offset below, not removed.

## Options

| Option | Verdict |
|---|---|
| Halve the interval | 0.7 ms for 30% more CPU; see [proposal-cadence.md](proposal-cadence.md) |
| Dispatch on arrival, and put input and step in one entry | Not built. The timestamp must exist before the fold, so each arrival would need its own, and each costs an agent wake-up. |
| Append the entry in memory, and delay the lane's output until the agents answer | Chosen |

The last one changes no format and no safety argument, because Raft tolerates any delay of its output.

| 250,000/s | Without: p50, p99 ms, CPU | With |
|---|---|---|
| Four mixed lanes, all agents | 5.21, 7.6, 31.2 | 3.73, 6.4, 32.8 |

The guess was 2.6 ms. On these machines the agents' round trip and the commit each take about twice what was assumed.

## Latency against CPU

| Rate | Interval µs | p50 ms | p99 ms | CPU s per million |
|---|---|---|---|---|
| 250,000 | 1,024 | 2.9, 3.2 | 5.1, 7.7 | 33, 30 |
| | **2,048** | 3.9, 4.1 | 7.4, 14.6 | 24, 22 |
| | 4,096 | 5.9 | 9.5 | 16 |
| 25,000 | 0.1.0's | 2.35 | 4.4 | 314 |
| | 1,536 | 2.4 | 3.7 | 154 |
| | **2,048** | 3.0 | 4.5 | 103 to 174, by thread count |

Cells with two values are from before and after lanes shared threads. No interval meets the goals for both latency and
CPU. The default favours CPU, and `min_proposal_interval` and `max_proposal_interval` choose another row.

The interval now follows inputs instead of bytes, which compression had changed. It is a table of rates and not a
function of measured CPU time, which a state machine cannot read.

A client flushed four times per round trip. Ten or twelve times lowered the p50 by 0.1 to 0.3 ms, in runs that also
differed in their thread count. It now flushes eight times, which was not timed alone.

## Side effects

- The congestion signal of the tenants' shares starts after the wait. Otherwise a busy agent would look like a slow disk.
- A tick ends the wait, so heartbeats are never late.
- Without an interval nothing waits, because that would delay each acknowledgement of a sequential producer.
