# The shard refused most deferred snapshots

**Found by** a model's independent test of the fix in takeover-replays-too-much.md, which caused it.

**Symptom.** Under a steady load that filled the uploader, the shard refused 207 of 251 snapshots, and a restart of the agents stalled
output for 20 s.

**Cause.** A deferred snapshot was captured as soon as the workload had no waiting input. No step declared that position, so the next
input made the shard refuse it. These uploads also took the uploader from the valid ones.

**Fix.** A deferred snapshot waits for the next snapshot point, or until the workload has been idle for four uploads' time. If an input
still overtakes it, it is deferred again. A command that declares the position would need a format version and still race with inputs.

**Cost.** An idle workload's deferred snapshot is later: by 1.5 s for a state of 24 MiB.

**Test.** `replay_bounds::snapshots_advance_under_a_steady_load_that_fills_the_uploader`.
