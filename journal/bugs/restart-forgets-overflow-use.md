# A restart with a little free space forgets the use of the overflow file

**Found by** a model's independent test of [the fix for a missing overflow file](missing-overflow-file-stops-steps.md). Release 0.3 has no such file.

**Symptom.** All three disks filled during a backlog. After 20 MiB were freed on each and the nodes restarted, processing resumed and filled them again. After another
restart the shard had no leader until space returned. Nothing was lost.

**Cause.** The use is not stored. A node infers it only if it starts without space for any file, and 2 MiB suffice for one.

**Not tried.** A marker that is created with the first overflow file would tell a use from an upgrade with little space. It adds a file to the WAL's
directory, which recovery and a move of that directory must handle. Counting every start without the file as a use is the linked bug.

**Fix.** [The state is now computed](../wal-reserve.md) from the files and the free space, so nothing needs to be remembered.

**Test.** `a_restart_with_little_space_still_needs_another_reserve_file`.
