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

A message that a resent input sends is saved after the resumption, so it follows its receiver's overdue timers. Holding those until
every such message has arrived needs a second phase that ends on all shards together, and is not built.

## Evidence

Failing seeds of `tailfold-sim --variant restored-payments --count 16`, with one part removed. With all of them, 200 seeds pass.

| Removed | Failures | First violation |
|---|---|---|
| The pause | 16 | A paused cluster processed inputs |
| Holding idempotency keys | 9 | A resent input was saved twice |
| Holding timers | 6 | A captured payment expired |
| Suspending the prediction | 7 | The leader's assertion failed |
