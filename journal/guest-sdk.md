# The SDK's state encoding and erasure

## Problem

`serde_json` cannot write a tuple key and turns NaN and `Some(None)` into null. Its output buffer doubles inside the
guest's memory, so a state of 56 MB could be neither queried nor exported. Freed buffers kept card numbers in snapshots.

## Encoding

A binary format was not built: `export_state` does not know its reader, which can be a released module or an overridden
`import_state` that calls `serde_json`. The encoding is JSON, with a carriage return before each value that needs more.
Other parsers skip it, and no user string can imitate it. The price is code: the ledger grew from 116 to 184 KB.

Chunked import uses a new export and not a new import, so a new module still loads on a released node. Streaming does
not guarantee that a state fits again, because a B-tree that is rebuilt in key order has emptier nodes. An import
therefore gets twice the memory limit. Verdicts are history, so the target deployment's `sandbox_version` selects these rules.

## Erasure

Omitting the stack from snapshots would cost nothing, but struct padding copies stack bytes to the heap, so a restored
instance would diverge. Filling all 64 KiB would touch 16 pages of every instance. The instrumenter tracks the lowest stack
pointer instead. Each cell has three runs of `cargo bench -p tailfold-runtime` on a loaded machine.

| Ledger | Binary, gas | Binary, one instance | Binary, 40,000 instances | JSON, one instance |
|---|---|---|---|---|
| No erasure | 411 | 0.45, 0.51, 0.57 µs | 1.51, 1.68, 1.78 µs | 2.6, 3.7, 3.9 µs |
| Always 256 more bytes, for leaf functions | 483 | 0.40, 0.54, 0.57 µs | 1.51, 2.07, 2.14 µs | 2.9, 4.1, 4.1 µs |
| Those bytes only after a leaf function that has a frame | 451 | 0.42, 0.46, 0.62 µs | 1.49, 1.70, 1.99 µs | 2.9, 3.2, 3.7 µs |

## Reasons

Keeping only literal panic messages would lose those of `expect`, which are formatted. Removing words that occur in the
input would miss values from the state. The SDK keeps the leading words that occur together in the module's constants.
That search raised a malformed input's cost from 5 to 32 µs, so `parse_json` skips it for serde's own messages.
