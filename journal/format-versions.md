# Format versions

Release 0.1 had one wire version, which a node required exactly, and stored its in-memory types with postcard, which
encodes by position. No field or command could be added without stopping the cluster and losing its data.

## Encoding

| Option | Verdict |
|---|---|
| A second copy of each changed type, with conversions | Not built. A field in `Position` would copy most message types. Used only for the shard checkpoint, whose in-memory form was being redesigned |
| A tagged encoding, such as protobuf | Not built. It adds bytes to every step, and version 1 would still need the old types |
| Versioned fields, with the version in a thread-local scope | Chosen. One attribute for each field |

Pre-encoded batches are always in the latest version in memory, and are transcoded at the edge, so only a version 1
peer or entry has a cost. That changes their size, and the feed's flow control counts bytes at both ends. Both now count
in the connection's version.

A stored value starts with a marker from version 2 on. The marker is an overlong varint, which postcard never writes, so
version 1 values need no migration. A shard needs no activation command: its first version 2 entry is the activation.

The guard against new variants is a serializer with a table of version 1's variant counts. A hand-written check for each
message would have missed variants that are nested in batches.

## Negotiation and activation

Release 0.1 closes a connection whose preamble is not version 1. Retrying with an older preamble would cost a connection
and log a refusal each time. It ignores ALPN as a server and offers none as a client, so ALPN works both ways at no cost.

Nodes could have reported their versions to the metadata group, but a replicated report outlives a rollback. An open
connection in the new version proves that the new release runs now, and needs no code in agents or gateways.

## What the checks found

| Check | Fault |
|---|---|
| The first upgrade under load | Upgraded agents were reported as refused. A connection that a lane closes itself has no event, so its record remained |
| Simulated upgrades, 20 of 546 seeds | A group never recovered. New replica ids inherited a generation, so the 16 records of generations evicted each other, and each repeated record discarded a vote |
| Simulated upgrades, 1 of 2,000 seeds | A leader that had applied nothing since a version 1 checkpoint took old idempotency keys for unused |
| Reading | An old command line would replay a new deployment under the old sandbox rules. The shard now refuses it the module |

After these fixes, 9,999 of seeds 0 to 9,999 passed. Seed 6453 stalls safely: version 1 replaces a voter by removing it
first, and another replica lost its disk while the group had two voters. Nodes of release 0.1 cannot apply a replacement
in one entry, so this remains until the activation. The simulation's old nodes run the new code on wire version 1;
only the benchmark and `scripts/check-upgrade.py` run the old executable.

| Rolling upgrade at 250,000 inputs/s, 12 agents | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Violations in 12.5 million inputs | 0 | 0 | 0 |
| p99, ms | 54 | 11 | 13 |
| Longest stall, ms | 358 | 238 | 275 |

A restart of one log node of release 0.1 stalled for 26 to 32 ms in the alternating runs.

## Version 3, and the end of wire version 1

A version number is itself a value that older peers cannot decode: a 0.2 client would have failed on the first cluster map after the
activation. Maps and statuses therefore report at most the connection's version, and any other use of a later number is refused like a
new variant. Backup frames had been written in the latest version, which a 0.2 leader could not have continued; they now take the oldest
that holds them. The samples of version 2 came from a generating deserializer in release 0.2.0, which drew values until every variant
and field had occurred.

After a full stop of 0.1, the active version is 1 and every node runs 0.3.

| Option | Verdict |
|---|---|
| Serve in version 1 until every node has connected | Keeps about 25 branches for one second of a cluster's life, or for good if a node is dead |
| Convert the data offline | A second path through every format |
| Refuse older peers while version 1 is active, and activate version 2 at once | Chosen. A leader then proves that a majority runs 0.3 |

A log node's stored map can still say version 1 after the activation, so it accepts a later map from a peer that it otherwise refuses.
