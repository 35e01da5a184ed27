# A restore expired history that the backup held

**Found by** a model's independent test of backup and restore, on release 0.3.

**Symptom.** A backup with a horizon of 20 s was restored 25 s later with `--audit-horizon 1h`. Every read got 410
`before_horizon`.

**Cause.** A restored shard kept its source's retention until its leader proposed the new one. The first entry applied
the old horizon at the present time, and the start of the horizon never moves back. The pause held idempotency keys, but
not history.

**Fix.** A shard takes the new cluster's retention when it is restored. During the pause, the start of the horizon
stands still, and so does the expiry of Kafka offsets and producers, so an operator can audit the whole backup or extend
the horizon before `resume --all`. That changes how entries apply, so a restored cluster starts at format version 4.
Afterward the horizon counts from the present, because it is also the promise that older records are deleted.

**Cost.** A paused cluster trims nothing. Release 0.3 cannot run a cluster that this release has restored.

**Test.** `a_restore_expires_no_history_in_its_pause_and_then_applies_its_own_horizon`.
