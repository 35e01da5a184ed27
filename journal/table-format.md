# The format of shared tables, and how a guest reads one

## Problem

A table of 10 million rows gets one small update a second. Each version must be named by a hash, load in parts, answer two lookups in 2 µs,
and prove single entries and absent keys in an export. A forest in a table must be about as fast as one in the module's constants.

## Options for the format

Only the last was built. The others were rejected by argument.

| Option | Problem |
|---|---|
| A Merkle trie with copied paths | A version depends on thousands of small blobs, one for each earlier update, and a lookup follows about six pointers |
| Pieces by key hash, each rewritten by an update | Either an update writes megabytes, or a table has a million pieces |
| Layers of hash tables in size classes, and a trie that is only computed | A lookup searches several layers, an update now and then rewrites a large one, and the exact row count is unknown |

The trie is not stored, so it costs no memory and no time in a lookup. It costs about three hashes for each row at the build, and an export hashes
each piece that it uses once more. BLAKE3's own tree would have needed no second digest, but its 1 KiB leaves reveal the neighboring rows.

## Options for a model

A host call for each node was not built. The instrumenter replaces each call of `load_raw_u32` by a load from a third memory, whose address and size are those of the
open table. Wasmtime's bounds check then makes a read past the end a trap, and the load costs 1 gas. The price is that the host
cannot see which ranges an input read, so `explain` names only the version, and an export carries a raw table whole.

## Decisions

- **Queries and migrations read no table.** They are not in the log, so nothing would fix their version.
- **An unknown table always pauses.** If it could be rejected, the committed result would depend on whether the table had been published by then.
- **A CSV column has one type.** With a type for each cell, the postcodes `01067` and `80331` would be a string and a number. The manifest keeps
  the types, because an update of one row cannot show them.
- **The scorer with fixed weights stays** beside the forest scorer, with the same features and state. The benchmarks and the tests of old modules
  use it without tables.

## Measurements

These are from a busy machine, with a load average of 50 to 70 on 32 cores, eight of which the program could use. The build had no LTO, and the process no
huge pages. The command is `cargo run --release -p tailfold-runtime --example measure_models tables`. Its cases alternate in batches, and each figure
is the CPU time of the median batch. One key of an input is present and one is absent, and both are random, so they miss the caches.

| Two lookups in 10 million rows, µs more for each input | One layer | After 3,600 updates |
|---|---|---|
| An offset for each bucket | 2.05 to 2.28 | 2.58 to 2.98 |
| With a 6-bit filter in each offset (chosen) | 1.67 to 2.00 | 1.91 to 2.23 |
| With the filter, and an early load from the record's estimated address | 2.28 to 2.66 | 2.44 to 2.77 |

The early load was meant to overlap the record's page walk with the miss of the offset. It was slower, probably because an absent key then waits for a miss that it does not need.

| A forest of 20 MB, with 4,883 trees | Time in a table, relative to constants |
|---|---|
| Three reads for each node, at offsets with overflow checks | 1.12 to 1.42 |
| A whole node at once, as `read_u32_array` reads it (chosen) | 1.03 to 1.11 |

- A CSV file of 10 million rows and 270 MB took 4.8 to 7.0 s to become 820 MB in 258 blobs. Parsing took about two thirds of that, and its first pass has one thread.
  Verifying and loading the blobs took 0.6 s.
- 3,600 updates of four rows took 0.8 s in all, and created 18 MB. The median one created 1.7 KB, and the largest 1.2 MB.
