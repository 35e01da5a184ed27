# On a full disk, audits stopped and a node did not start

**Found by** the simulator's exemption for starts, and a model's independent test of the core log.

**Symptom.** With no free byte, about 640 queries of the current time used up the WAL, after which every audit and append timed out. A node
without its `identity` file exited at its start. So did one on which the full disk had interrupted the creation of a replica.

**Cause.** A query for a recent time, or for the horizon, commits an entry of 4 KiB, and no flush can release the WAL. A start treated every
failed write as fatal, although it can derive the identity again, and the lane repeats a replica's creation.

**Fix.** Once a node that commits need has only its WAL's reserve, such a query uses a read barrier. If its time is after the last entry, no
answer is final without a commit, and it gets `disk_full`. A start skips both writes.

**What remains.** A node with an empty directory has nothing to serve and cannot create its WAL. It exits with an error that names the disk.

**Tests.** `reads_of_the_current_time_leave_the_reserve_of_a_full_disk_to_other_work`,
`a_node_starts_on_a_full_disk_without_its_identity_file` and
`a_node_starts_on_a_full_disk_that_has_interrupted_the_creation_of_a_replica`.
