# Appends got `disk_full` although a majority had space

**Found by** a model's independent test of the core under disk faults.

**Symptom.** When one leader's disk filled, the appends of the 50 ms before its handover got 507. Release 0.3 does the same.

**Cause.** A leader cannot save an input without space of its own, and reported that as `DiskFull`, which clients do not retry.

**Fix.** If a majority has space, it answers `Unavailable`, and clients retry at the next leader.

**Test.** `a_full_disk_of_the_leader_alone_fails_no_append`.
