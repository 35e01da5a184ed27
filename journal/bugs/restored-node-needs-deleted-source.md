# A node of a restored cluster needed the deleted source

**Found by** a model's independent test of restores, on release 0.3.

**Symptom.** A node that started from the directory of `init` exited at each start while the source was deleted and the
archive was down, beside healthy peers. In a cluster without an archive, a node that had been down when the source was
deleted retried it without end, and stalled the shards that it led.

**Cause.** Only the cluster's own backup could show that the source was deleted on purpose, and not merely unmounted.

**Fix.** The peers are evidence too. The first node starts without replicas, and keeps its bootstrap marker until one
of its groups shows a past election; otherwise it exits after a minute. The second takes a refused file from its peers once one
announces that it has copied its files. Treating every refusal as a loss was rejected, because an unmounted source would
mark the files of all replicas as damaged.

**Cost.** If both the source and the archive are unavailable at a restored cluster's first start, its nodes exit after a
minute instead of at once.

**Tests.** `a_reinstalled_node_joins_a_restored_cluster_without_its_source_and_its_archive` and
`a_file_of_a_deleted_source_counts_as_lost_once_the_peers_have_copies`. The simulator no longer ends an outage for such
a start.
