# Two damaged copies of an index stop the backup

**Found by** a model's independent test of the backup. It is open.

**Symptom.** Both copies of a shard's index were emptied, and the log nodes restarted. That shard uploaded nothing more, and `backup wait` failed. `status`
advised making the archive available, and the manual said that the leader uploads the index again, which holds for one damaged copy.

**Cause.** `Chain::find_end_from` returns the error of `read_index`, and no index is written without the end of the chain.

**Fix.** None was tried. Treating the index as absent is unsafe: once batches have expired, a search from batch 0 finds none, and the leader would reuse
their numbers. A fix needs another record of a recent batch. The manual now gives the right action.

**Test.** The expected failure `a_new_leader_continues_a_backup_with_two_damaged_copies_of_the_index`.
