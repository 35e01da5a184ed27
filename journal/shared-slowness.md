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
