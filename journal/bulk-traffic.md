# One budget for bulk traffic

## Problem

The return of a zone was worse than its loss. Every lagging follower of every group was granted at least 256 KiB in each 50 ms, and
each lane fetched checkpoints at 64 MiB/s. Nothing limited their sum, so they filled the leaders' links. The followers then deposed
those leaders as slow, and each election discarded the log that the returning nodes needed.

The experiment below has five log nodes with 24 shards, 8 MB/s of inputs, and an egress limit of 20 MB/s for each node, which live
traffic half fills. Two log nodes and two of six agents are frozen for 20 s. Each row is one run of a debug build on a busy machine.

| Design | Worst p99 of a second after the return | Slow suspicions |
|---|---|---|
| Release 0.4 | 42.7 s | 63 |
| A budget by measured delay, and a floor that each commit credits to each lagging follower | 38.3 s | 151 |
| The floor in the budget's queue, lowered under congestion; one group at a time; handovers | 3.1 s | 119 |
| The normal delay rises only slowly while bulk traffic runs | 0.68 s | 9 |
| The same, with no agent frozen | 0.17 s | 0 |

## What failed

- **An unconditional floor of 1.1 times the write rate.** Three survivors lead all shards. With two more followers each, their links
  go from 50% to 83% on average, and one that led 11 of 24 shards needed over 100%. The floor alone collapsed it. It now falls with the
  rate, and its least share rises to the whole within a minute, so repair still ends.
- **Credit that accumulated during the freeze.** 256 KiB for each of 14 followers was a burst of 180 ms at the moment of the return.
- **Exempting lagging followers once the others' acknowledgements were late.** Congestion makes them late, so the exemption removed
  the limit exactly when it was needed. Only a silent or backlogged follower now makes the quorum need a lagging one.
- **Learning the normal delay whenever the rate was low.** A queue drains for seconds after the rate has fallen. The controller
  learned it as normal and then granted 110 MB/s on a link of 20. Such samples are now clipped to the current limit.
- **Equal turns for all groups** were dropped before they were measured alone. They make every group finish at the end. One at a
  time, the first shards move to the returned nodes after 4 s, and those nodes' idle links then carry a part of the load.

## What the simulator added

Its links are first-in, first-out queues of 4 MB/s, on which one burst delays every connection of a node. The zone's return had a
p99 of 6 to 9 s there, with the design of the last row.

- **The full floor at the start** overloaded the busiest leader for 0.3 s. Its queue of 190 ms took a second to drain, and its followers
  deposed it. A floor now starts at a quarter, and the rate at 1 MiB/s instead of 2.
- **The exemption for a needed follower** still applied when a queue delayed all responses by 200 ms, because every follower then
  counted as silent. After each election it sent 10 to 29 MB/s into links of 12 MB/s in total. Silence is now relative to the most
  responsive follower.
- Chunks of 16 KiB instead of 64 KiB were not measured alone. A chunk of 64 KiB occupies such a link for 16 ms.

With these and 25 shards, four seeds had a p99 of 86 to 131 ms against 29 to 43 ms before the fault, at a link utilization of 0.76 to
0.80. With 10 shards the catch-up took over a minute: a node whose own shards had caught up first had no bandwidth left for the one
that it could have handed over. Serving the substituted leaderships first, across lanes, should fix that.

## Choices

| Question | Choice | Reason |
|---|---|---|
| Signal | The round trip to the faster half of the peers, and the WAL's latency | They are the two parts of a commit, and a node that leads nothing has them too. One slow peer does not lower the rate |
| One rate or two | One for the network and one for the disk | They can differ a hundredfold, and a scrub uses only one |
| What is bulk | An entry that committed before it was sent | The earlier threshold, 1 MiB of lag, let 24 groups each send a burst of 50 ms |
| `transfer_bytes_per_second` | No default, but still accepted | Existing configurations keep working, and a shared link can need a cap |
| `scrub_bytes_per_second` | Kept as an upper limit | A scrub never ends, and its requests to the archive cost money |

## Latency against the speed of the catch-up

The target was a p99 within twice its normal value, at 70% of the spare bandwidth, which is a utilization of 0.85. In the simulator's return of a zone the
normal p99 is 15 to 20 ms. Two seeds each:

| Controller | p99 | Utilization | Catch-up |
|---|---|---|---|
| As it is | 74, 109 ms | 0.77, 0.78 | 10 to 12 s |
| A quarter of the increase | 75, 76 ms | 0.72, 0.74 | 15 to 17 s |
| A decrease at the first tick with 1.5 times the normal limit | 62, 85 ms | 0.71, 0.77 | 13 to 18 s |
| That, and an increase that starts at an eighth | 55, 58 ms | 0.68, 0.71 | 23 to 27 s |
| That increase, and a decrease of 15% at the first tick above the limit | 49, 54 ms | 0.65, 0.70 | 28 to 34 s |

No setting reaches twice the normal value, and each one that comes closer leaves the zone without a vote for up to three times as long. The controller
is therefore unchanged. The probable cause is the queue that live and bulk frames share: its delay grows with the utilization whatever paces it. Both
targets together would need a link that sends live frames first.

## Noisy hosts, and a user that never ends

On 300 machines, snapshot uploads raised the median latency from 35 to 80 ms. One node's rate was 200 to 1,200 MB/s meanwhile, many times its use.

Any wait for a grant counted as use, so the rate grew far above the demand, and a decrease had no effect. It now grows to four times the demand at most.
That was not measured on many machines.

Jitter also raises the 90th percentile, and with it the limit. A second rule lowered the rate by 3% in each tick while the last second's median exceeded
1.25 times the normal one, and learned delays only below an eighth of the peak. In a model with a median of 10 ms and up to 80 ms of jitter, it lowered the median
from 39 to 15 ms, and bulk traffic from 70% to 31% of the spare bandwidth. But the simulator's return of a zone then took 32 s instead of 12, and with a ratio of 1.5
a follower on a nearly full link did not catch up in a minute. It was dropped. Repairs and uploads probably need different limits.

## A rebuild on limited disks

`tests/known-issues/measure_rebuild.py` empties one of three log nodes at 250,000 inputs/s. A preloaded library gives each a disk of 125 MB/s and 3,000
operations/s, with 1 ms for each sync. The machine had 32 cores and a load average of 40 to 90. A first, longer run did not end within 100 s.

| p99 of the median second, before | During the rebuild | Of the worst second | The rebuild of about 300 MB |
|---|---|---|---|
| 23 ms | 51 ms | 226 ms | 16 s |
| 49 ms | 59 ms | 109 ms | 15 s |
| 96 ms | 123 ms | 191 ms | 14 s |
| 154 ms | 473 ms | 7.4 s | 14 s |
| 66 ms, with one second of 3.4 s | 14 s | 16 s | 16 s |

The last two rows are either a lack of CPU time or a collapse at the disk's limit. A run on an idle machine would tell. So short a copy reaches 20 MB/s, far from
the spare bandwidth: the first of its 25 checkpoints took 4 s, while the budget grew.

## Adding nodes

Three nodes joined three on links of 20 MB/s, of which live traffic used 5.4. In one run on a busy machine, two leaders sent 76% of their spare bandwidth, and
the median second's p99 rose from 70 to 150 ms. The third sent nearly nothing: a copy comes from its leader, and the planner had not considered whose shards
it chose. It now prefers the leaders with the fewest copies. The moves also began 13 s late, probably in the wait after an unplanned election. An overload would
have prolonged that wait without limit, so a nearly empty node is now exempt. Neither change was measured with real processes.

## A burst of large records

A window for each link would not help, because other applications' inputs wait behind the burst in the same shard's log. The leader
must admit less, and before any delay shows, since the whole burst arrives within milliseconds. Records of 16 KiB or more therefore
have a window for the whole node, which starts small and holds what has recently committed.

One application appended 150 records of 200 KB at once, on links of 50 Mbit/s, while another made calls. Debug builds on a busy machine:

| | Runs | The other application's longest call | Suspicions of leaders | The burst took |
|---|---|---|---|---|
| No window | 1 | 6.4 s | 54 | 7.9 s |
| The window | 3 | 1.7 to 1.9 s | 0 to 4 | 5.6 to 6.8 s |

Nine calls in ten took at most 0.6 s. The cause of the longest ones was not found.

## A burst of large messages or outputs

`tests/known-issues/measure_burst.py` sends 150 values of 200 KB on links of 50 Mbit/s. These are single runs of release builds on a busy machine, with
the longest call of another application. The first two rows also had snapshots of the values.

| Windows | Messages | With only the log nodes' links limited | Outputs |
|---|---|---|---|
| For inputs only | 10.2 s | | 9.1 s |
| And for steps in entries | 4.4 s | 1.7 s | 3.4 s |
| One command for each large step, and the least commit latency instead of the last | | 1.3 to 1.8 s | |
| And for deliveries | | 1.1 to 1.4 s | |
| And for an agent's steps | 0.9 s | | 0.5 s |

On the simulator's first-in, first-out links the messages still took 1.2 s, because each commit made room for two more records. A commit that has
waited in a queue no longer enlarges the window, which costs a slow link 3% of its throughput. The longest call was then 0.36 to 0.42 s beside messages and 0.48 to 0.70 s
beside records, in three runs each, and 0.30 s beside outputs.

The links' own queues held only 30 ms throughout. The data waited in the sockets: BBR gave each of some 20 connections its share, so a frame
of 200 KB took 200 ms. Deliveries cannot use the window of the entries, because two nodes would each fill theirs with deliveries that wait for the
other's. The windows of deliveries and of agents are for one application, because those records can wait for its share at their receiver.

## What remains

- **Agents' restores are outside the budget.** After the frozen agents resume, the traffic to agents rises from 8.5 to 37 MB/s and fills the leaders'
  links for 2.5 s, while the budget is near zero. The worst p99 is 0.7 s. The node's window for restores does not prevent that, because it holds 100 ms of such a link.
- Small records have no window.
- Merges and the backup's uploads are outside the budget. An archived part of 8 MiB travels at full speed.
- A receiver paces the pieces that it requests, but only a window limits the entries that a leader sends to it.
- **A follower that falls behind briefly now lags for longer,** because its floor needs 0.6 s to become whole. In 30 simulated bursts of
  2 s, those with an apply backlog of 4 KiB made a follower need a checkpoint. With a tail of 2 KiB, 8 seeds did so with and without the
  budget. With a tail of 1 MiB, about half a second of that traffic, 4 did with it and none without. The default tail is far longer.
