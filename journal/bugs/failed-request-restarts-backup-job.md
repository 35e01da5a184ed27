# One failed request restarted a job of the backup

**Found by** sweeps of the simulator.

**Symptom.** With one failed request in 20, the backup fell 30 s behind, and its checkpoints stopped expiring.

**Cause.** A failed file discarded its checkpoint, whose successor had new files. A failed deletion restarted the
deletion of a checkpoint at its first file.

**Fix.** Each file gets a second attempt, and a deletion keeps its progress.

**Cost.** None.

**Tests.** `one_failed_request_does_not_discard_a_checkpoint` and
`failed_requests_do_not_stall_the_deletion_of_a_checkpoint_with_many_files`.
