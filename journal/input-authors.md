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
