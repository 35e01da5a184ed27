# Deletion

## Problem

A closed account kept its memory, its timers and its latest snapshot for ever. After a deletion and the audit horizon, neither its key
nor its data may be on a disk or in the archive. No acknowledged input may vanish, and none may start an empty ledger.

## Decisions

Only the chosen designs were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who rejects a later input | The fold, by a mark that the shard puts on the input. Replays, exports, calls and faults then need no rule of their own | A refusal of the append: it breaks a producer's sequence and a Kafka batch, and a message has nobody to refuse it to |
| How the data leaves | The fold discards the state, so the next snapshot is empty and ordinary trims remove the rest | A second removal path through segments, bases and the archive |
| What remains | The workload's row, with the hash as its key. Offsets continue and retries still deduplicate | No row: a late input would start a new workload |
| How the key leaves the workload table | A checkpoint that has erased a key causes a merge of all runs. Scans are up to an hour apart, which bounds those merges | Waiting for an ordinary merge, which a large idle table never gets |
| An application | A flag in the cluster map. Each shard marks new inputs at once, and appends the deletion to 256 workloads at a time while the backlog is short | One command for all workloads, which would restore them all at once |
| The administration log, which is never trimmed | It stores a key's hash, and reads add the key while the cluster still knows it | Rewriting that log |

## What the design had to handle

- The outputs of a late input carry the key, so such an input gives an erased workload its key back, for another horizon.
- No boundary may follow the deletion. A migration or a rollback could otherwise pause a workload that nobody can resume usefully.
- A chunk of an abandoned snapshot can arrive after the final one, and no later snapshot would let a trim remove it. It is dropped.
- Bounds of idempotency keys, skips and a migration's failure hold texts that a producer or a guest chose. They are erased with the key.

## Data that stayed

The simulator's search of the disks found a deleted key or its data in 4 of 179 seeds, and at a later commit in 3 of 700. The variant with restores showed a third cause.

- A replica whose manifest was damaged at its start kept all its old files until the next start, which can be years later. They are now
  deleted once the fetched checkpoint is durable and intact.
- A base keeps the records of open faults, and only a trim rewrote it. A shard without further records has no trim. Such a shard now counts the
  open rejections in its base after each change to the workload table, and rewrites the base if one has closed.
- A release waited while too many held segments awaited their upload, so one failing upload stopped it, and all trims. Local segments are now
  released without that budget.

Two releases at the same shard time were a wrong guess: the time increases with each entry, and no job starts inside one.

With unequal clocks, a restore could also keep a shard's deletion and lose its earlier record in the metadata group, which then never forgot
the key. The shard now stamps a deletion after the version of the cluster map that followed the record.
