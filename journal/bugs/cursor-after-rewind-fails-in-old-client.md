# Release 0.3 could not parse a cursor from after a rewind

**Found by** a model's independent test of the cursors' epochs.

**Symptom.** After a restore, `subscribe --cursor` of 0.3 called a gateway's cursor invalid.

**Cause.** The epochs needed a new cursor format, because 0.3 refuses trailing bytes.

**Fix.** The format is 2 again. The encoded epochs are divided into 8-byte histories of shards that have no position,
which 0.3 keeps and never reads. Their checksum covers the positions, so they are dropped once 0.3 has moved one. A second
cursor after a comma was rejected, because a truncation at the comma would be valid.

**Cost.** About 2 more characters for each epoch of a shard.

**Open.** A cursor of many shards still loses its oldest epochs to fit nginx's request line. A restore of an older backup
has no record of the epochs that it discards, so only the cursor can hold them, and their size grows with shards times
rewinds. An encoding can only move that limit. `keeps_the_epochs_of_several_rewinds_for_many_shards` is expected to fail.

Each start time is now stored as its difference from the previous shard's, and each first sequence as its difference from the
previous epoch's. With 50 million outputs for each shard between restores, this many restores fit:

| Shards | 48 | 64 | 96 | 128 | 192 |
|---|---|---|---|---|---|
| Before | 6 | 4 | 2 | 1 | 0 |
| After | At least 7 | At least 7 | 4 | 2 | 0 |

The simulator also repeated outputs with two shards, after more than 8 epochs. A position now names 32.
`keeps_the_epochs_of_seven_restores_for_64_busy_shards` tests the encoding.

A cursor file is part of no request line, so it now keeps every epoch, as the Rust client's `{:#}` does.
`the_alternate_form_keeps_every_epoch_for_any_shard_count` tests that text.

**Test.** `has_the_format_of_the_previous_release_after_a_rewind`.
