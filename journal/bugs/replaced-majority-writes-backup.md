# Nodes that an override had replaced kept writing the backup

**Found by** a model's independent test with a partition, on release 0.3.

**Symptom.** Two of three log nodes were cut off from everything but the archive, and the operator ran
`force-sole-voter` on the third. Every check passed, and a restore had 40 of 440 inputs.

**Cause.** Both histories appended to the same chains, which only their times ordered.

**Fix.** From format version 4, a batch has its group's count of overrides. A leader that reads a higher count stops
uploading and deleting. The new leader repeats a conflicting upload after 150 ms, so that it gets one batch in.

**Cost.** Four bytes or fewer in each batch. The times between the partition and the override restore the abandoned
history.

**Test.** `a_majority_that_an_override_has_replaced_stops_its_backup` in the simulator.
