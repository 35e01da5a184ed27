# The token of each input

One token could post an adjustment in another's name, and nothing connected them.

| Option | Gain | Cost |
|---|---|---|
| A number, and a table of all past tokens in the metadata group | 2 to 4 bytes in memory | The table grows for ever. A rewind of the metadata group can give a number to another token. Exports, `inspect` and every reader need a copy, which the chain hash does not cover |
| **The name and 8 bytes of the token's hash, in the input's cause** | No table. An input means the same after any rewind or restore, and the chain hash covers the name | 10 bytes plus the name in memtables and feeds |

Only the second was built. Three things keep it small:

- A batch names each run of records once. A producer's session keeps its first author, and the leader replaces a repetition by one byte.
- A segment's block is sorted by workload and compressed, so a repeated author extends a match.
- The cause is appended to the input's own link of the chain hash, which saves a second SHA-256.

A gateway that mixes many tokens in one session pays for the name and the id in each run of the WAL, and a Kafka part pays once. A segment
pays once for each token in a block. With one input for each run or block, that is well above one byte.

## Figures

One pair of `bench --rate 15000 --workloads 1000 --duration 12s --shards 1 --agents 2 --seed 5`, with development builds on a busy machine
that has no instruction counters:

| | Without tokens | With |
|---|---|---|
| Bytes of level 0 segments for each input, with its output | 57.9 | 58.3 |
| CPU seconds for each million inputs | 67.8 | 64.7 |

The CPU times differ by less than their noise. The WAL's cost follows from the encoding, and was not measured: one byte for each batch.
[Later runs on an idle machine](data-path.md#with-rounds-of-4-ms-again) include the tokens among other changes.

Tokens in the traffic of two scripted simulations changed their schedules, and both then missed their limits: a failover took 159 ms
instead of at most 150, and a rebuild raised the p99 from 12 to 40 ms. The cause was not found. Those scenarios keep their traffic without tokens, and the rebuild fails with it too.
