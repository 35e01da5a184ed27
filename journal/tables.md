# Shared tables in the cluster

The goal was one update a second for 400 days, which is 35 million versions, beside publications of hundreds of megabytes.
[Shared tables](../docs/internals/tables.md) describes the result.

| Option | Why not |
|---|---|
| One blob for each update | Every checkpoint lists every blob, and each is a file and an object. Small blocks are inline instead, in a log that the store already trims, archives and backs up |
| The version history in the metadata group | A takeover and a replay would need that group, and its checkpoint would grow |
| A shard as the sequencer of changes | Deduplication, permissions and the administration log exist in the metadata group |
| Log nodes that apply updates | They would parse tables, and a merge would run beside the log. The client builds each version, under a condition on its base |
| Dense numbers as marks | A restore or an override would reuse them, and an agent's cache would then hold another content. Users still see dense numbers for each table |
| Snapshots of the hidden workload, for trimming | They would need every reader of snapshots to know that workload. A floor is one number |
| Releasing a version at the audit horizon | A dormant workload's latest snapshot can precede it |

## Figures

These are from a busy machine: a development build, with 3 log nodes, 2 agents, 24 shards and the generator on 4 shared cores.

| Run | Result |
|---|---|
| `bench --profile fleet --fault none --rate 300 --table-rows 10000000 --model-size 20MB --table-update-rate 1` | The rows were in effect after 31 s, and the model after 2.4 s. Updates took 36 ms, and at most 86 ms. 99.95% of the inputs were on time. The larger agent peaked at 830 MiB, with about 740 MB of blocks |
| `bench --rate 100 --table-rows 100000 --table-update-rate 100` | About 1,400 updates in a row added 10 MB of segments to each log node, or 300 bytes for each shard and update. The manifests stayed within 8 KiB |

## What remains

- An update waits behind a publication that a shard is still staging, because sets are installed in order.
- Each retained blob has a digest in the checkpoints, and stays on the disks of the log nodes. An update creates one only when a merge exceeds 256 KiB.
- The records between the floor and the horizon, which span up to a fifth of it, stay in the base segment, and each trim rewrites them.
- The blocks that replays load do not count toward a gateway's memory budget.
- One workload without a later snapshot keeps every later version of its application in its shard.
