# `status` called a full disk failed just after space was freed

**Found by** a model's independent test of the report of failed data disks. No release has it.

**Symptom.** For 4 to 8 s after an operator had freed space, `status` said that the disk fails or hangs.

**Cause.** The wait of a checkpoint included the time in which the disk was full, and the checkpoint is retried only after its backoff.

**Fix.** The 15 s count from when the disk was last full.

**Test.** `the_wait_on_a_full_disk_counts_as_no_failure`.
