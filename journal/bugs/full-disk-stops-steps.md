# A disk without a free byte stopped the processing of saved inputs

**Found by** a model's independent test of the fix in steps-outpace-flushes.md. The bug was never released.

**Symptom.** Three seal intervals after another program had filled the disks, no step committed.

**Cause.** Steps waited at three sealed memtables. On a full disk no flush succeeds, so three nearly empty ones stopped them, although the
WAL's reserve had space.

**Fix.** On a full disk, steps wait for flushes only once the node's memory budget is used up.

**Cost.** Outputs can then fill that budget until the disk has space.

**Test.** `steps_continue_while_a_full_disk_prevents_every_flush`.
