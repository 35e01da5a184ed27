# One budget for bulk traffic

## Problem

The return of a zone was worse than its loss. Every lagging follower of every group was granted at least 256 KiB in each 50 ms, and
each lane fetched checkpoints at 64 MiB/s. Nothing limited their sum, so they filled the leaders' links. The followers then deposed
those leaders as slow, and each election discarded the log that the returning nodes needed.

The experiment below has five log nodes with 24 shards, 8 MB/s of inputs, and an egress limit of 20 MB/s for each node, which live
traffic half fills. Two log nodes and two of six agents are frozen for 20 s. Each row is one run of a debug build on a busy machine.

| Design | Worst p99 of a second after the return | Slow suspicions |
|---|---|---|
| Release 0.4 | 42.7 s | 63 |
| A budget by measured delay, and a floor that each commit credits to each lagging follower | 38.3 s | 151 |
| The floor in the budget's queue, lowered under congestion; one group at a time; handovers | 3.1 s | 119 |
| The normal delay rises only slowly while bulk traffic runs | 0.68 s | 9 |
| The same, with no agent frozen | 0.17 s | 0 |

## What failed

- **An unconditional floor of 1.1 times the write rate.** Three survivors lead all shards. With two more followers each, their links
  go from 50% to 83% on average, and one that led 11 of 24 shards needed over 100%. The floor alone collapsed it. It now falls with the
  rate, and its least share rises to the whole within a minute, so repair still ends.
- **Credit that accumulated during the freeze.** 256 KiB for each of 14 followers was a burst of 180 ms at the moment of the return.
- **Exempting lagging followers once the others' acknowledgements were late.** Congestion makes them late, so the exemption removed
  the limit exactly when it was needed. Only a silent or backlogged follower now makes the quorum need a lagging one.
- **Learning the normal delay whenever the rate was low.** A queue drains for seconds after the rate has fallen. The controller
  learned it as normal and then granted 110 MB/s on a link of 20. Such samples are now clipped to the current limit.
- **Equal turns for all groups** were dropped before they were measured alone. They make every group finish at the end. One at a
  time, the first shards move to the returned nodes after 4 s, and those nodes' idle links then carry a part of the load.

## Choices

| Question | Choice | Reason |
|---|---|---|
| Signal | The round trip to the faster half of the peers, and the WAL's latency | They are the two parts of a commit, and a node that leads nothing has them too. One slow peer does not lower the rate |
| One rate or two | One for the network and one for the disk | They can differ a hundredfold, and a scrub uses only one |
| What is bulk | An entry that committed before it was sent | The earlier threshold, 1 MiB of lag, let 24 groups each send a burst of 50 ms |
| `transfer_bytes_per_second` | No default, but still accepted | Existing configurations keep working, and a shared link can need a cap |
| `scrub_bytes_per_second` | Kept as an upper limit | A scrub never ends, and its requests to the archive cost money |
