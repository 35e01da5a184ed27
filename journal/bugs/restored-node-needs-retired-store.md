# A node of a restored cluster needed the store of its source

**Found by** a model's independent test of the runbooks. Release 0.3 has it too.

**Symptom.** Long after the source was deleted, a log node exited at each start: without the source's credentials, after a reinstallation
while its server was gone, or after one in a cluster without an archive whose source had expired the restored time.

**Cause.** Every start opened the sources, and a start from the directory of `init` read them before it asked whether it had anything to restore.

**Fix.** A source that cannot be opened refuses its reads with that reason. A node whose groups all have a backup does not read the source. Without an
archive, a node whose source is unreachable, or lacks its marker or the restored time waits for a peer to show that the cluster has run.

**Cost.** Such a first start of a cluster without an archive fails a minute later than before. Its reinstalled node tries an unreachable source for a
minute before it joins.

**Tests.** `a_node_of_a_restored_cluster_starts_after_the_store_of_its_source_is_retired` and
`without_an_archive_only_the_peers_can_show_that_an_unreachable_source_is_retired`.
