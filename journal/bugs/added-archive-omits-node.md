# The node without an archive took every leadership

**Found by** a model's independent test of an earlier fix; release 0.3 did not have it.

**Symptom.** An archive was added to two of three running log nodes. The third then led every group, nothing was backed
up, and `status --check` passed.

**Cause.** Only a leader creates the archive's marker. A configured follower's probe failed for the missing marker, so
it received no leadership. The node without a table counted as failing only beside an existing backup.

**Fix.** A missing marker that no node has seen does not fail the probe. Nodes announce that they have an archive, and
one without counts as failing beside them. While it leads, it reports that as the backup's error. Letting every probe
create the marker was rejected, because a node with an empty mount point could do so before it has heard its peers.

**Cost.** While an archive is added or removed with a rolling restart, the nodes that have it lead.

**Tests.** `an_archive_that_is_added_to_all_nodes_but_one_receives_the_backup`, in the simulator.
