# `status --check` passed while disks without a free inode refused every append

**Found by** a model's independent test of full disks. Release 0.3 does the same.

**Symptom.** The log nodes' file systems had 2.9 GiB free and no free inode. Each append got `disk_full`, and `status` called the cluster healthy.

**Cause.** A node also counts its disk as full if its WAL cannot create a file, but it reported only its free bytes.

**Fix.** A lane's status has `is_disk_full` from wire version 4 on, and `status` reports it if the free bytes do not explain it.

**Test.** `reports_a_full_disk_that_has_free_bytes`.
