# Fuzzing the parsers

## Problem

Property tests flipped bits in files and frames, but a checksum stopped nearly all of those before a parser saw them. A
defect in a writer, or a forged export, gives a parser wrong values under valid checksums.

## Choice

`cargo-fuzz` needs a nightly compiler for its sanitizers and public entry points, and most of these parsers are private.
`crates/fuzz` instead mutates valid encodings from a seed, inside ordinary unit tests. A quarter of its edits replace a varint
with a value next to a power of 2. Each target recomputes the checksums, and an allocator records the largest request.

It has no coverage feedback, so it depends on its corpus. The messages and commands start from the samples of release 0.1, and
the later variants are found by trying each variant index after each short prefix.

## Findings

None can result from a flipped bit, because each needs a valid checksum. All are fixed.

| Input | Result | Fix | Regression test |
|---|---|---|---|
| A checkpoint's workload has a large application id | A table of counts by id took up to 32 GiB; the short run did not end | A map | `fuzz_checkpoints` |
| An output's sequence is outside its table | A panic in `sort_table`. By the same code, a repeated one gave an empty output, and wrong totals were allocated | The file is reported as damaged | `fuzz_segments_and_manifests`, seed 0 |
| A WAL record's indexes have a gap, or are near 2^64 | Recovery returned entries that were not contiguous, or overflowed | The frame is invalid | `fuzz_frames`, seed 2 |
| A manifest has the file id 2^64 − 1 | The next id overflowed | The manifest is corrupt | `fuzz_segments_and_manifests`, seed 532 |
| A manifest has a wrong file size and a wrong block handle | An allocation of up to 4 GiB, or an overflow; 4 in 2 million cases | Limits on both | `refuses_a_wrong_block_handle_in_a_file_with_a_wrong_size` |
| An export starts at an output offset near 2^64 | The position overflowed | The export is invalid | `fuzz_exports`, seed 1278 |

The first check of the instrumenter's output was wrong: it validated with the default features, and the undo arena is a memory
with a page size of one byte.

The allocation limit was first 256 MiB, the size of the largest valid block. Seed 2467727 still exceeded it after the fix, by
the 8 KiB that align a read of such a block, so the limit is now 257 MiB.

## The long run

Seeds from 1,000,000, in the development profile. The segments and manifests were run again after their last fix.

| Target | Cases, millions | Accepted by the parser |
|---|---|---|
| Wire messages | 5 | 973,868 |
| Commands | 5 | 678,677 |
| Shard checkpoints | 5 | 1,226,749 |
| Cursors | 5 | 930,260 |
| WAL frames, through recovery | 2 | 390,285 |
| A segment's block, index, tails and root | 4 × 2 | 1,693,088 |
| Manifests, through reads of their segment | 2 | 379,853 |
| Backup headers, indexes and checkpoints | 3 × 2 | 1,725,500 |
| Backup batches, before and after compression | 2 × 2 | 589,503 |
| Export frames and snapshot chunks, through replay | 5 × 0.2 | 264,607 |
| Instrumenter | 2 | 279,908 |
| Verifier of instrumented modules | 2 | 15,325 |

## Not covered

Decoded messages and commands are not applied to a shard, and instrumented mutants are validated but not run. Key files,
workload tables, stubs and the metadata group's checkpoint have no target. Frame headers and Kafka record batches have only
their property tests.
