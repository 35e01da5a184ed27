# The pause of a restored cluster

## Problem

A payment was authorized before the restored time and captured after it. The restored cluster fired the expiry at its
first election, before the producer could resend the capture. Idempotency keys had the same fault: they expired by the
clock, so a resend after a long outage was saved twice.

## Options

| Option | Verdict |
|---|---|
| Hold the log's time back until the resumption | Falsifies timestamps. The backup's cut, Kafka offsets and producer ids depend on that time |
| Issue `pause` for each application | Arrives after the first election, stops neither timers nor key expiry, and `resume` would end the restored pauses too. It also moves waiting inputs to the latest deployment |
| Shards read a flag in the cluster map | How an entry applies would depend on each node's copy of the map |
| A field in each shard's state, set during the restore | Chosen |

The field is in the first checkpoint, so no entry precedes it. The map has a copy only so that one command can end it: a leader
whose state has the pause and whose map lacks it proposes `EndRestorePause`. That also covers a backup that was cut between
the two, and `--resume` on the backup of a paused cluster.

Workloads pause lazily, like those of a paused application, at their next input or step. A restore therefore rewrites no idle workload.

## Backups of release 0.2

A checkpoint of version 2 cannot hold the field, and the first leader would fire timers before version 3 became active. All nodes
of a restored cluster are new, so the restore activates version 3 itself. Old deployments keep their rules. Their timers are inputs
at the tail, so they follow the resends without any mark.

## What the first version missed

The prediction of inputs computes the expiry of keys from the entry's time, apart from the shard's own. During a pause longer than the
keys' lifetime it would have predicted a save for a duplicate, which fails an assertion on the leader. Nothing is predicted during the pause.

The reverse risk remains: a capture that was really late also precedes its expiry if it arrives during the pause. The cluster cannot tell it
from a resend, so the runbook admits only resends.

## The drain

The first version ended the pause in one step. A message that a resent input sent was then saved after the resumption, and followed
its receiver's overdue timers: 36 of 40 acknowledged, forwarded captures expired on a real cluster.

| Option | Verdict |
|---|---|
| A message inherits the mark of its cause | The receiver's timer input is appended first, and fires the timer before the message arrives |
| Fold during the whole pause | Producers could no longer resend in any order, and an end still needs a termination test |
| Hold the timers for a fixed time | Wrong for any backlog that takes longer |
| Refuse appends during the drain | Guarantees an end under traffic, but one endless chain of messages would stop every producer |
| A drain that ends after two idle rounds with equal activity counts | Chosen |

One round is not enough: a message can leave a shard that is read late for one that was read early. The counts omit the inputs of paused
workloads, so `pause APP` is the way out of an endless chain and no option to force the end is needed.

The first design appended no timer input during the drain. A timer that was due before the restored time can send a message too, so those
timers fire in the drain.

The test is stateless and runs in the client. Gateways run it as well, because `init --resume` leaves no command running. The metadata
leader could run it instead, but it has no connections to shards.

## Evidence

Failing seeds of `tailfold-sim --variant restored-payments --count 16`, with one part removed. With all of them, 200 seeds pass.

| Removed | Failures | First violation |
|---|---|---|
| The pause | 16 | A paused cluster processed inputs |
| Holding idempotency keys | 9 | A resent input was saved twice |
| Holding timers | 6 | A captured payment expired |
| Suspending the prediction | 7 | The leader's assertion failed |

With forwarded captures in that variant, 9 of 16 seeds expire a captured payment if the pause ends without the drain.
