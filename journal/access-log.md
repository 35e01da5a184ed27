# The access log

An auditor's reads and exports left no record, and neither did refused requests. The log had to be durable, bounded under a flood,
gone after the audit horizon, and free for appends. The options below were compared by reasoning; only the last was built.

| Option | Gain | Why not |
|---|---|---|
| A file on each node | No consensus | Gateways have no durable state, and a lost disk loses entries |
| Beside the administration log, in the metadata group's store | On disk, on its own lane | Every audit would need the metadata group. That store never trims, so workload keys would outlive the horizon |
| A reserved workload in each shard | On disk, trimmed | A trim needs a snapshot, and so an agent and a module |
| **A table in each group's replicated state** | The shard that answers a read also records it. Checkpoints, backups and restores need no code | It is in memory |

A read waits for a commit only if its hour has no equal entry. That commit replaces its read barrier. Repetitions and refusals are
counted in the leader's memory, and cause at most five entries a second in a group. A gateway records before it runs the handler, because only it
knows the caller, and because an answer from its caches need not read inputs.

The bound applies to each token, so that a flood cannot hide another token's reads. A past hour stays encoded, so a checkpoint copies it.

## What remains

A token that reads 64 different keys in every shard in every hour adds about 5 KB an hour to each shard's state, or 50 MB in 400 days
(calculated at 80 bytes an entry). Nothing bounds the sum over tokens. Moving past hours into blobs would remove that cost.
