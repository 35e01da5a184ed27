# On disks without a free byte, steps used up the WAL's reserve

**Found by** a model's independent test of the core under disk faults.

**Symptom.** Another program filled all three disks while 12,000 inputs waited. Processing stopped. After a restart of the leader, the shard had
no leader and answered no read until space returned. Release 0.3 does the same.

**Cause.** Steps were admitted until the WAL had no block left, so no vote and no entry of a new term could be written.

**Fix.** Steps and snapshots wait once the WAL cannot replace a spare file. The test's reads then succeed after the restart.

**Cost.** Processing stops up to two WAL files earlier.

**What remains.** Nodes notice that state within about 0.3 s, and a quiet node's spare files have 1 MiB each. The simulator, whose files are
smaller than one entry, shows that a burst can still use up the reserve. That needs a part of the WAL that only elections can write, which was not built.

**Tests.** `steps_wait_while_the_wal_has_only_its_reserve`, and the expected failure `a_burst_of_steps_leaves_the_reserve_of_a_full_disk_to_elections`.
