# Detecting a rewound history

## Problem

A cursor was one sequence for each shard. After `force-sole-voter` or a restored copy of all disks, the shard committed
other outputs at the same sequences, and a subscriber that resumed skipped them with status 200. Three other counters had
the same fault: producer ids, cluster map versions, and application and deployment ids.

## Identifying a history

| Option | Result |
|---|---|
| An epoch that each override raises | Not built: no node notices a restored copy of all disks |
| The Raft term | Not built: a restored cluster elects its next leader in the same term as the lost one |
| A running hash of the outputs | Not built: it is stored with each output, and checking an old cursor reads the archive |
| **A random id for each leadership** | One command for each election, no work for each output, and a check from memory |

A cursor names the branch of the last output that it passed, not the current branch. With the current one, a slow
subscriber would be refused although it had seen nothing that was lost. The id starts with its time, which places a
branch that was lost whole among the surviving ones. A cursor line of 24 shards grew from 98 to 388 bytes.

The first version let `Cursor::set_position` take a bare sequence too, so that existing programs compiled. The
subscription's own call then compiled as well and dropped the branch after the first batch. The override test passed,
because the epoch caught that case; the test with restored disks failed. The method now takes only a position.

## Numbers that are never reused

An epoch counter in the high bits was the first plan. Two restores from one backup would both choose epoch 1, so the
increase is the shard time in microseconds instead. That stays below 2^53 until 2255. The store keeps dense sequences,
because its tables find an output by subtraction, and a subscription adds the increase when it sends a batch.

Producer ids and map versions have no users who subtract them, so they follow the clock always. Output sequences do
not: a Kafka consumer's lag would jump at each election.

A wrong guess was that the shard could answer a rewound session with `ProducerExpired`. That passed until an append had
also been sent to the dead leader, and ended as an unknown outcome. `ProducerRewound` proves that the batch is not saved.

## The metadata group

A higher version alone would make every node adopt the survivor's old map, and a revoked token would work again at a
gateway that had been refusing it. The leader therefore adopts the newest map of a log node or gateway first. Shards
return the deployments that it lacks; otherwise the next deployment would reuse an id that they ignore. Once an override took effect
without an election, it beat the gateway's reconnection in a test, so the leader now waits 3 s for such maps.

## The horizon

Replays need inputs from before the horizon, so a shard cannot refuse all such reads. Clients send a second query for the
first offset inside it, concurrently. Over HTTP a read at the tail took 0.40 to 1.15 ms, and a description of the workload,
which is one query, 0.41 to 1.37 ms (medians of 200, three runs, a debug build on a shared machine). An output's age counts
from its commit: by its input's time, the output of an input that waited past the horizon could never be read.

## What remains

- A snapshot with memory of every replica continues the same leadership, and so the same branch.
- Restoring an older copy and then a newer one can place the fork of a cursor from between them too late. It is still refused.
- The epoch of `force-confirm` follows the election by one request, so a few sequences can be reused before it.
- A restored copy of all disks starts no epoch, so it reuses Kafka offsets.
