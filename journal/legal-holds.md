# Legal holds

## Problem

One command, a shorter horizon, made any history unreadable within 10 s. A hold must keep one merchant's history, or a whole
application's, for years. It must not keep the neighbors that share its segments, delay their trims, or cost anything for each input.

## Decisions

Only the chosen designs were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where holds are recorded | The cluster map, which each shard copies into its log, like the retention. Nodes cache it, so an override of the metadata group keeps the holds, and a rewound shard installs them again | Directives: the metadata group keeps them and their keys for ever. Only in the shards: an override loses a hold silently |
| Where held records go | A copy for each trimmed segment, and one base for each start | In the base: each trim would rewrite them, and a base never leaves the disk. Keeping the segments: they have the neighbors' records |
| The unit of a copy | One trimmed segment, which is equal on all replicas | One trim, which gives fewer files. Replicas trim at different times, so each would upload its own objects, and nothing would delete those of a lost replica |
| The race with a running trim | None exists: the store gets the holds and the horizon in the same entries, and a hold starts at that horizon | Cancelling the trim, or making the command wait for every replica |
| A restore | Reads follow the horizon, and trims stay at the restored one until `legal-hold confirm` | Counting `resume --all` as the confirmation: `--resume` needs no operator, and whoever ends an outage does not know the cases |

## What the design had to handle

- A replica that replays its log has a manifest from later than its state. A job that removed every workload without a known hold
  would delete the records of a hold that is yet to be replayed. So each held segment has the time of the last release that its
  writer knew, and is examined only after a later one.
- A workload's start must not move while it is held, because its base exists only for that start. A key's start therefore outlasts
  its own hold while its application has one.
- A copy can equal the trimmed segment, whose object is about to be deleted. Held objects have names of their own.
- An old segment counts as inherited from the source of a restore by its time. A copy has that time and is new, so it has a flag.
