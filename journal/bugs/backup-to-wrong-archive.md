# A node wrote its backup to an empty mount point

**Found by** a model's independent test of backup and restore, on release 0.3.

**Symptom.** A log node with an emptied disk started before its archive was mounted. It wrote a second marker and the
backup of its shards to the mount point. `backup wait`, `backup verify` and `status --check` passed, and a restore had
100 of 1,000 inputs. Nodes that did not share their directory passed in the same way.

**Cause.** Only a node's own disk recorded that the marker exists, and nothing compared the nodes' archives.

**Fix.** Nodes tell their peers whether they have seen the marker. Only a leader creates it, and only if no voter has
seen one. A copy of the archive has the marker too, so nodes also announce the latest batch of the metadata group that
their archive holds. A node whose archive lacks the latest announced one cannot upload, hands over as in
[one-node-without-archive.md](one-node-without-archive.md), and is a problem in `status`. During a rolling
change of the URL, the backup therefore stays whole in the old archive until its last node restarts.

A flag in the cluster map was rejected, because it detects neither a copy nor an outdated URL. Announcing only from the
metadata group's leader was rejected, because one election would then move the whole backup to a wrong node's copy.

**Cost.** Two `GET` requests of each node every 5 s, and one for each upload that `backup wait` requests. The
announcement is a field of format version 4, so peers of release 0.3 give no evidence.

**Tests.** In the simulator: `a_node_with_an_empty_disk_writes_nothing_to_an_empty_archive`,
`a_node_whose_archive_is_a_copy_does_not_split_the_backup` and `the_backup_moves_to_a_copy_with_a_rolling_restart`.
