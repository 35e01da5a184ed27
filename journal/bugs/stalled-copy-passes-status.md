# `status --check` passed while a restored cluster could not copy its source

**Found by** a model's independent test of the fix that lets a node start without its source.

**Symptom.** The log nodes restarted without the source's credentials before the copy was complete. `status` called the cluster healthy, while audits and
`backup verify` failed.

**Cause.** An error of the backup was a problem only once the backup was old, and a failed copy does not age it. A replica's failure to copy its own files was
only logged.

**Fix.** An error of a backup that still depends on its source is a problem. So is a replica whose copy has found the source unavailable three times in a row,
which its status reports from format version 4 on. Neither fails `--nodes-only`, so the nodes can still be restarted in turn.

**Tests.** `a_current_backup_that_cannot_copy_its_source_is_a_problem`, `reports_an_unavailable_source_until_the_files_are_copied` and
`reports_a_log_node_that_cannot_read_the_source_of_a_restore`.
