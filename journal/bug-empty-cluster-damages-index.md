# An empty cluster overwrote the indexes of the earlier backup

**Found by** a model's independent test of the fix for [a second history](bug-second-history-replaces-backup.md).

**Symptom.** All log nodes were installed again over an empty mount point, and backed up there. The real volume was then mounted beside them, between a
batch and its index. A restore reported a missing batch.

**Cause.** Only the search for the chain's end checked the history. The other jobs applied what they had read to whatever was mounted, and the merge of two
indexes keeps the higher numbers, which were those of the empty cluster.

**Fix.** In a directory, each job first requires the header of the leader's latest batch to be there unchanged. A write of the index repeats that after it has
read the stored copy. An upload of a batch compares its predecessor's header too. This needs no time, so it also covers the metadata group.
With only these checks, one run still added a batch to the earlier backup. A shard's leader therefore deletes a batch that turns out to follow an earlier history.

**Cost.** A few reads of 256 bytes for each job, and none in a bucket. After damage to the latest batch, the jobs report an error until the next one.

**What remains.** A check and a write are two operations on a path, so a mount during a deletion or an upload can still change the earlier backup. Closing that needs
the [id of the history](bug-second-history-replaces-backup.md) in every object's name, or writes relative to an open directory. Neither was built.

**Tests.** `a_leader_leaves_the_index_of_another_history_in_its_directory_unchanged` and `only_a_batch_that_follows_an_earlier_history_is_misplaced`.
