# On a disk without a free byte, a shorter horizon freed nothing

**Found by** a model's independent test of the fix in trim-on-full-disk.md.

**Symptom.** Another program took the last 250 MiB. After `retention`, the history was unreadable, and its segments stayed.

**Cause.** A trim writes a manifest and a file before it deletes anything, and only the WAL had a reserve.

**Fix.** A log node keeps 32 MiB in the file `trim-reserve`, which a trim deletes when it lacks space. Deleting it as soon as the disk is full was
rejected, because the other program would take it before the operator acts.

**Cost.** 32 MiB of each log node's disk. A file system without `fallocate` has no reserve, and a program that is still writing can take the freed space.

**Test.** `frees_expired_records_on_a_disk_without_a_free_byte`.
