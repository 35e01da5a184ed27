# An added log node lacked `[restore]`, and counted the source as copied

**Found by** a model's independent test of the backup.

**Symptom.** The directories of a restored cluster's log nodes were moved to their machines, and `node add log` ran while the source was being copied. Once the new
node led a shard, `inherited_bytes` fell to 0, audits failed, and `backup verify` reported the archived segments as lost.

**Cause.** `node add` took `[restore]` only from a log node's directory. A leader without the table took each inherited object for one that the source had lost.

**Fix.** `init` also writes the table to `restore.json` in the cluster directory, which `node add` uses without such a directory. The running cluster was not
asked instead, because one without an archive has no backup status. A leader without the table keeps the objects as inherited, starts no verification after its first
checkpoint, and names the missing table in `status`. That is also what a cluster gets whose directory is from release 0.3.

**Cost.** After an override, a new leader reads its latest checkpoint once more.

**Tests.** `an_added_log_node_gets_the_source_although_the_other_directories_were_moved` and `a_leader_without_a_source_does_not_count_an_inherited_object_as_copied`.
