# Modules outside the Raft log

**Problem.** Each shard fetched a module from the metadata group and replicated it as an entry, and each agent then fetched it once for
every shard. With 24 shards, three log nodes, three agents and links of 12 Mbit/s, one deployment of 3 MiB made the log nodes send 560 MiB
in 177 s, and another application's call waited for 60 s. A module also had to fit a frame, and was limited to 8 MiB.

## Options

| Option | Verdict |
|---|---|
| A cache by hash for the transfer only, with a copy in each group's store | Changes no checkpoint or backup. But a rebuild, the disk and the archive still have 25 copies, of up to 64 MiB each |
| Hard links from each group's store to one file | Checkpoints and repairs work unchanged. The backup and the scrub still handle 25 copies, and one flipped bit starts 25 repairs |
| One store for the node, and the digests in the manifest | The metadata group's manifests are still in version 1, and raising that changes its segments |
| One store for the node, and the digests in the log's part of a checkpoint | Chosen. That part has its own version, and already travels with every transfer and backup |

These were argued, and only the last was built.

**An entry of its own names a blob.** The follower must know an entry's blobs before it acknowledges, without decoding the service's
commands. `EntryKind::Blob` costs one comparison for each entry. Because a log has no gaps, the gate on that entry covers the deployment
after it. The price is that a group keeps the blob of a deployment that is refused at apply. The leader makes its checks before it stages,
so that needs a race.

**The gate reuses `is_backlogged`.** Truncating an append before the entry would make the leader probe and resend in every round trip.
A backlogged follower discards appends, and its leader pauses.

**A blob that every node has lost opens the gate.** Otherwise one damaged module of a retired application would keep every new replica out
for ever. The rule needs an answer from every log node, so a silent one keeps the gate closed.

**A reference is a marker in the module's field.** A new field or variant would have changed four types and all their constructors, for
the same bytes.

**Uploads stay in the leader's memory,** for one application. Accepting a digest that the store already has would let the administrator of one
application deploy, and then read, the module of another.

**The range's size follows the delay.** The bulk budget starts at 2 MiB/s, which is above these links, and clients and agents have no
budget. A fixed range of 64 KiB occupies such a link for 43 ms for each reader, and one of 16 KiB limits a path of 50 ms to 320 KB/s.

## What each step gained

`tests/known-issues/measure_module_transfer.py`, with the case above. These are single runs on a busy machine.

| | Sent by the log nodes | Until `deploy` returns | Until 48 workloads have run | Longest call of another application |
|---|---|---|---|---|
| Release 0.4 | 564 MiB | 177 s | 178 s | 60 s |
| Blobs on the log nodes | 244 MiB | 4.9 s | 61 s | 553 ms |
| And one download for each agent | 20 MiB | 5.6 s | 12 s | 285 ms, and 127 ms when idle |
| And ranges that grow by an eighth | 18–21 MiB | 5.2–5.5 s | 11–13 s | 140–175 ms |

The last row has three runs, beside three of the previous step with 234–282 ms. The 20 MiB are five copies and the calls' own traffic.
A module of 63.9 MiB on links of 1 Gbit/s took 7.1 s to deploy in one run, with calls of up to 198 ms.

**A second wrong guess.** The 285 ms were attributed to the busy machine. But the link's shaper passes a burst of 512 KiB at full speed,
during which a range that grows by half reaches a third of that. The simulator's links have no burst.

**Jitter kept the range at its minimum.** On 300 machines a restarted agent needed 5 to 13 s for a module of 2 MiB, and a rolling restart stalled outputs for 19 s.
The bulk budget was suspected, but agents' reads never used it. The probable cause is that each reply over 15 ms slower than the fastest halved the range, and that
each change of shard reset it. Below 64 KiB the limit now includes three times the jitter, a round trip that has grown by 100 ms is learned again, and the size doubles in 100 ms on a long
path. Log nodes' fetches got a floor in the budget. Without the bound of 64 KiB, the transfers on one slow link took each other's delay for jitter,
and grew to 300 KB. A steady queue of 15 to 100 ms that appears during a transfer still keeps its ranges at 8 KiB.

**A wrong guess.** The design counted 72 copies, between log nodes. The agents' 72 were found only because the measurement included the
module's first use.

**What the simulator detects.** Each of these mutations fails it: no gate on appends, no gate on checkpoints, no sync of the directory,
a collection that ignores references, and a backup without blobs.

## What remains

- The archive never deletes a blob.
- A blob is held in memory whole while a client uploads it, and while the backup or a restore copies it. Fetches, reads and scrubs hold at most
  2 MiB of it; digests of its blocks replaced a cache of the whole content.
- A blob's source paces nothing, and relies on its readers.
- A node does not repair a blob from the backup.
- Only the metadata group's leader verifies the archive's blobs, which suffices while that group names all of them.
