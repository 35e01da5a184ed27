# Slowness that the successors share

## Problem

On hosts that withheld up to half of the CPU time, a cluster without any fault had 8 to 64 elections in 40 s. After a zone's return,
nodes that were catching up helped to depose healthy leaders. `status` reported packet loss on links that lost nothing.

## Changes

| Cause | Change |
|---|---|
| A lane compared its leader's busy link with idle ones. A busy link samples every pause, and includes the queueing of a leadership | The reference is at least the median of the peers' recent delays on all lanes |
| A node that is catching up measures its own backlog | Most of the followers that are not catching up must agree |
| With writes of seconds on every disk, a leader handed over for a late checkpoint, which stalled the shard for 15 s | The successor must write within 1 s |
| A paused process acknowledges late, and the kernel's tail loss probes counted as losses | Retransmissions that the peer reports as duplicates are subtracted. Under a CPU quota, all 735 were, and none of 21 reports named packet loss |

Ignoring a node that is catching up altogether was rejected. A leader with a slow link makes a follower lag, and in a group of three the
other follower could then never depose it.

## What did not reproduce the elections

Pausing each whole process at random, for 5% to 50% of the time in pauses of 10 to 30 ms on average, caused no election with the old
rule: none in four simulated runs of 40 s, and none in one run of real processes at 10,000 inputs/s. An observer's own pauses raise its
reference. The elections therefore need a leader that its load saturates, or pauses of single threads.

With each node pinned to one core at 30,000 inputs/s, the old and the new reference both had no election, in one run each, and longest
stalls of 488 and 451 ms. The new reference is therefore argued and unit-tested, and its gain is not measured.

## A memory that failed

The reference first kept each peer's peak with a half-life of 10 s, so that episodes of withheld CPU time would cause no churn. A one-way
partition between two followers, of about a second, then kept a leader with 60 ms of added delay in place for over 12 s. The half-life is
now 100 ms, which only carries a delay between lanes.

## Pauses of single threads, and of unequal length

The simulator can now pause each event loop by itself, for log-uniform times. Each row is one run of 40 s with five nodes, 25 shards and 500 inputs/s. An
election counts once for each shard, and up to nine of them were the return of leaderships after the start.

| Withheld from each node | Pauses up to | Elections before | After | Longest append after |
|---|---|---|---|---|
| 50%, or 20%, or 4% to 50% | 128 ms | 0 in 18 runs | Not repeated | 271 ms before |
| 20%, whole processes | 256 ms | 9, of which 5 for a "slow" leader that was like the others | 4 | 388 ms |
| 4% to 50% | 256 ms | 14: the two worst nodes lost their shards, and regained them after 30 s | 6 | 484 ms |
| 50% of one node, 4% of the others | 256 ms | 27 | 22 | 319 ms |
| 3% or 50%, changing every few seconds | 200 ms | 25 | 31 | 297 ms |
| 50% | 900 ms | 208, with a p99 of 3 s | 26, and 1 s | 2 s |
| 50%, three nodes | 900 ms | 99, with a p99 of 2 s | 33, and 2 s | 4 s |

- **The lane's own pauses are the memory that the round trips could not be.** They include no fault of a link, so they can be kept for 20 s. They
  are advertised within `network_delay`, which keeps a leadership from returning to a node whose pauses continue. This accounts for rows 2 to 5.
- **It gains nothing in the fifth row.** Those elections are for the first long pause of an episode, which no rule can tell from a freeze, or come
  before 16 pauses have been seen.
- **The limit of 400 ms caused the last two rows.** On 300 machines, a shared overload with round trips of 200 to 800 ms had 856 suspicions of
  silence against 329 of slowness. The limit now follows the reference delay. A floor on the timeout instead would have slowed every failover
  between distant zones, whose delay causes no gaps.
- In that overload, the verdict against each node came and went within seconds, and each return doubled its backoff. Only a failure after the end
  of a backoff does so now.

Five real log nodes were stopped for 4% to 50% of the time, in pauses of up to 128 ms, at 10,000 inputs/s on four busy cores. One run before the changes had no
election and a longest stall of 447 ms, and one after them had one election and 559 ms.

## The controller in the same run

It moved the metadata group between two nodes every 6 s, for minutes after the load had ended. Each of them kept its own average of the loads
from when it had led, found itself the more loaded one, and moved the lightest group, and with it the controller. The replicas now measure that
average, and the metadata group does not move for load. It also changed about 50 placements of shards during the overloads, when reports show
what was carried and not what was offered. It now waits for 20 s without an unplanned election.
