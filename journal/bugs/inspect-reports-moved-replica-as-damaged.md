# `inspect` reported a replica that had moved as damaged

**Found by** a model's independent test of the operator's tools.

**Symptom.** Once any replica had left a log node, `inspect`, `--verify` and `--inputs` failed on it for good, with "manifest is corrupt".

**Cause.** A removed replica leaves its empty directory, and `inspect` took every directory for a replica.

**Fix.** `inspect` omits the groups that the WAL records as removed, as the node's start does. That also covers existing directories, and a
node that stopped during the deletion.

**Test.** `reports_a_replica_that_has_moved_as_absent_and_not_as_damaged`.
