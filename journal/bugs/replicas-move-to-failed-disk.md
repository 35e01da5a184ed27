# The controller moved replicas onto a node whose data disk had failed

**Found by** a model's independent test of disk faults, with five log nodes that have `wal_dir`.

**Symptom.** One node's data disk returned errors or hung while its WAL worked. Another node was then drained or died. A shard was placed on the failed
node for good: `drain` never returned, or the shard stayed at two live voters beside a healthy spare. `status` showed the node as up.

**Cause.** The controller took every node that answers and has space for healthy, and redirected a move only from a leaving node.

**Fix.** Each change of a placement makes every log node write the cluster map to its data disk. A node that has stored no pending map for 5 s sets
`has_damage`, which the protocol already has. After `dead_node_timeout` of that, the controller redirects the moves to it, and selects it only for a repair
that no healthy node can take, because the flag also covers one damaged file. Such moves do not count against the limit of the other repairs.

A lane's status has `has_failed_data_disk` since format version 4, and `status` names the node. It is set for such a map, and for a checkpoint that has
waited for 15 s, because a busy node's map may never change. The 5 s after which a leader hands over would fail `status --check` on a merely busy disk.

The failure of the replica's creation was rejected as the signal: it ends with the redirection, so the balancer would select the node again, and the
controller hears only the metadata lane.

**Cost.** A move to a disk that has just failed waits for 5 s and `dead_node_timeout`. A slow data disk can redirect a copy that would have finished.

**What remains.** Nothing probes the disk, so an idle node notices the failure only at its next checkpoint or change of the map. A disk that stores the map but
no replica is not detected, and the voters on a failed disk stay there until an operator drains or stops the node.
The expected failures are `an_idle_node_reports_a_failed_data_disk` and `a_drain_avoids_a_spare_that_stores_the_map_but_no_replica`.

**Tests.** `a_drain_moves_no_replica_to_a_spare_whose_data_disk_has_failed`, `redirects_the_moves_to_a_damaged_node_and_leaves_it_its_votes` and
`repairs_on_a_damaged_node_only_without_a_healthy_spare`. For `status`: `a_node_reports_that_it_cannot_store_the_cluster_map`,
`a_node_reports_a_store_that_completes_no_checkpoint_until_it_works_again` and `reports_a_failed_data_disk`.
