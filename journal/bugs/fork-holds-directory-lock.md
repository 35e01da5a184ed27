# A concurrent fork holds a cluster directory's lock

**Found by** a model's run of the test suite: "another process already runs the cluster", in some runs.

**Cause.** A child that another thread forks shares the locked descriptor until its `exec`, so closing the descriptor did
not release the lock.

**Fix.** The cluster unlocks the directory explicitly when it is dropped.

**Test:** `a_dropped_cluster_reopens_while_a_copy_of_its_lock_descriptor_is_open`.
