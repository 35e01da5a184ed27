# Rejections that no producer receives

## Problem

A canary sent a message variant that the receiver's older module could not parse. The receiver returned an error, which
counted as a deliberate rejection. The sender was debited 5,000, the receiver had 0, `rejections --all` was empty and
`status --check` passed.

## Who classifies a rejection

| Option | Cost | Verdict |
|---|---|---|
| The shard remembers which waiting inputs are messages | State for every message, on the path that carries 250,000 a second | No |
| A flag in the step | A second classification beside the text of the reason. A listing would have to read each rejected input for its cause | No |
| Pause the receiver | One bad sender stops a merchant | No |
| The fold prefixes the reason | Changes the chain hash, so it needs sandbox version 3 | Chosen |

With the prefix, the ledger of faults, the listing and the redrive needed no change, and the reason names the sender.
A guest of an older deployment can emit the prefix itself, so the shard and the fold classify by the deployment's version.

A prefix that starts with `trap: ` would have let a 0.2 client list and redrive these faults. It would also have called them
traps. Instead the shard refuses a redrive from an older client, because a redrive dismisses every fault that it does not copy.

## The other ways to lose an input silently

| Path | Before | Now |
|---|---|---|
| The guest rejects a redriven input | `redrive` reported success and the fault was closed | An open fault. The fold does not know that an input is a copy, so the shard classifies it from the ledger |
| An open fault passes the horizon | `status` counted it, `rejections` listed nothing, and Python's `redrive` closed it silently | Listed as `expired`; Python warns |
| A retried call after a redrive | Returned `rejected` although the merchant was credited | Returns the last copy's outputs |
| A message that was rejected under 0.2 | Nothing listed it | `rejections --all` reads the cause of each rejected input, and `redrive --all` appends it again |
| A skipped message | An open fault | Unchanged |
| An unknown application, or a quota | Stays in the outbox and fails `status --check` | Unchanged |
| More than 64 ranges of faults | Ranges merge, and none is dropped | Unchanged |

Holding back the trim for open faults was rejected: one forgotten fault would keep a merchant's records past the horizon.

A call needed no read barrier, because committed outputs never change. Its answer now changes at a redrive, so a call
whose input has an open fault passes a barrier.

A wrong guess: one pass over the runs of copies finds the last copy. Consecutive redrives extend one run, which then contains
copies of its own copies.

## Evidence

`tailfold-sim --variant payments` passes 100 seeds with 1,985 redrives. Without the prefix, 16 of 16 seeds leave a captured payment
uncredited. If a copy loses its cause, 16 of 16 find the wrong sender.
