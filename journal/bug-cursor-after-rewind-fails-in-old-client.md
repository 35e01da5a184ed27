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

**Test.** `has_the_format_of_the_previous_release_after_a_rewind`.
