# A `resume_cursor` skipped surviving outputs

## Found by

Two models' independent tests, of the clients and of restores.

## Symptom

1. A subscriber with a backlog received `history_lost` after an override, resumed as documented, and missed 100 to 2,000 of 20,100 outputs.
2. A subscriber read from a restore that went too far back. After a second restore of the original cluster, it kept the
   abandoned cluster's outputs at 8 offsets.

## Cause

1. The gateway and `subscribe` buffered several batches. An error from the next one discarded the buffer, but its
   `resume_cursor` followed those batches.
2. `find_fork` placed an unknown branch by its start time. That is right only if the branch continued this history, and
   a restore's branch continues an earlier point.

## Fix

1. Both send their buffer first. The next call repeats the error.
2. From format version 4 a position names its last 8 epochs. The fork is at most the start of the first epoch, on either
   side, after the last shared one. A position that shares none resumes at the first output, which repeats and never skips.

The first attempt carried only the last epoch, and resumed at the first output if the previous one was unknown too. The
existing model test failed, because two ordinary rewinds in a row then repeated outputs.

## Cost

After a rewind, a cursor grows by about 10 to 20 characters for each shard and epoch.
`OutputPosition` is no longer `Copy`. A cursor that was taken before version 4 has no epochs, so the
second case remains for it.

## A regression: many shards

A model's independent test of this fix found that with 264 shards a `resume_cursor` repeated every output, and that with 192
nginx refused the cursor of 8,214 characters. The text kept 512 epochs in all, which was one for each shard, without the origin, and yet
too long.

The last epoch's start time is now stored as its difference from the sequence, which saves up to 7 bytes for each shard. The
limit is on the text's length, and an origin that directly precedes the kept epochs stays. A text that cannot fit keeps two epochs
for each shard. Omitting all epochs there was rejected, because it would skip outputs again.

Still open, with an expected failure in `crates/client/src/cursor.rs`: a cursor with many shards and several rewinds loses epochs, so that a
further rewind can repeat outputs.
`keeps_the_epochs_of_one_rewind_for_any_shard_count` and `fits_a_request_line_of_8_kib_after_rewinds` test the fix.

## Tests

`a_resume_cursor_follows_only_printed_outputs` in `crates/cli/tests/cluster/interface/cursors.rs`, and
`resumes_at_the_fork_after_restores_of_abandoned_histories` in `crates/shard-state/src/lineage.rs`.
