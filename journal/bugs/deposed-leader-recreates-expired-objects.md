# A deposed leader recreated expired objects

**Found by** sweeps of the simulator.

**Symptom.** Batches, checkpoints and files stayed in the archive after their expiry. Two late checkpoints could also
cause the deletion of a file that a retained one named.

**Cause.** A paused leader finished an upload, or repaired an object, after its successor had deleted that number. The
expiry trusted the next checkpoint to name every file in use.

**Fix.** An upload deletes its own objects if the index shows that they have expired. A repair reads the stored index
first. The expiry keeps every file of the oldest retained checkpoint.

**Cost.** One more read of the index for each checkpoint. A leader that dies between a late upload and that check still
leaves the object, and so does a lost replica that had archived a segment of its own. Finding those needs listings,
which the archive need not permit.

**Tried for the lost replica.** Each upload first added its name to a list for its last log index, and a trim's deletion removed every listed object. That
deleted the lost replica's segments. But a second history that reuses log indexes, as after a rewind, shares those lists: in a test with two such stores,
one deleted a segment that the other still needed, and its records were unreadable. It was not kept. A sweep by listing has the same hazard, because a name has
no time, and needs a permission that nothing else does. A list that also names the seal's time is untried, and would not find late uploads.

**Tests.** The expected failure `deletes_the_objects_that_only_a_lost_replica_had_archived`, `deletes_a_late_batch_only_if_it_has_expired`, `late_checkpoints_are_deleted_without_a_file_that_is_retained`
and `a_deposed_leader_does_not_report_an_expired_object_as_damaged`.
