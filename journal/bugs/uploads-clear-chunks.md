# Two large uploads cleared each other's chunks

**Found by** a model's review of the shard's state machine.

**Symptom.** Two agents that uploaded a state of 2 GiB at once, with 9,400 chunks each, both had their snapshots refused. Chunks of abandoned
uploads had the same effect on a smaller one.

**Cause.** At 16,384 pending chunks, a workload forgot all of them.

**Fix.** From format version 4 it keeps the latest 32,768 when it reaches 49,152. An accepted snapshot still ends the other uploads: it is
about as recent, and the next one follows on schedule.

**Test.** `accepts_one_of_two_concurrent_uploads_of_the_largest_state_from_version_4`, which also shows the failure in version 3.
