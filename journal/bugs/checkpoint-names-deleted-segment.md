# A backed-up checkpoint named a deleted segment

**Found by** sweeps of the simulator.

**Symptom.** The latest times were not restorable.

**Cause.** A replica returned after its peers had deleted an expired segment, led, and uploaded a checkpoint that still
named it.

**Fix.** After its pins, an upload checks that each newly named expired segment exists. Otherwise it fails until the
replica's trim has repaired it.

**Cost.** One request for each such segment.

**Tests.** `refuses_a_checkpoint_whose_expired_segment_a_peer_has_deleted`.
