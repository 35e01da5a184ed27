# An empty cluster overwrote the indexes of the earlier backup

**Found by** a model's independent test of the fix for [a second history](second-history-replaces-backup.md).

**Symptom.** All log nodes were installed again over an empty mount point, and backed up there. The real volume was then mounted beside them, between a
batch and its index. A restore reported a missing batch.

**Cause.** Only the search for the chain's end checked the history. The other jobs applied what they had read to whatever was mounted, and the merge of two
indexes keeps the higher numbers, which were those of the empty cluster.

**Fix.** In a directory, each job first requires the header of the leader's latest batch to be there unchanged. A write of the index repeats that after it has
read the stored copy. An upload of a batch compares its predecessor's header too. This needs no time, so it also covers the metadata group.
With only these checks, one run still added a batch to the earlier backup. A shard's leader therefore deletes a batch that turns out to follow an earlier history.

**Cost.** A few reads of 256 bytes for each job, and none in a bucket. After damage to the latest batch, the jobs report an error until the next one.

**A mount between a check and a write** could still change the earlier backup. Each job therefore records the device and the inode of the archive's root before its
checks. A write compares them after it has created its staging file, whose rename fails on a later volume. A deletion compares them after it has opened the object's
directory, and deletes relative to that. A new run has no predecessor to compare, so its first batch checks the history of the chain's end. This costs one `stat` for
each job and each change. The [id of the history](second-history-replaces-backup.md) in every object's name would have needed a new layout.

**Tests.** `a_job_changes_no_volume_that_is_mounted_after_its_start`, which exchanges directories in place of a mount, `a_leader_leaves_the_index_of_another_history_in_its_directory_unchanged` and `only_a_batch_that_follows_an_earlier_history_is_misplaced`.
