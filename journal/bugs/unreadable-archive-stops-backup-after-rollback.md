# One node without access stopped the backup after the bucket was rolled back

**Found by** a model's review of the fix in outage-moves-backup-to-copy.md, and reproduced in the simulator. The bug was never released.

**Symptom.** One node could not read the archive, which was then replaced by an older copy. No node uploaded again until that one stopped.
A node without an `[archive]` table announces no batch, and never had this effect.

**Cause.** The node kept announcing the last batch that it had read, so the others took their archive for an outdated copy.

**Fix.** A node ignores that announcement if its own URL has lost a batch that it had read, a majority of the log nodes has no later batch,
and every node that announces one is failing. The majority alone was rejected, because two nodes with an outdated URL would then take the
backup in an outage of the real archive. The node's record keeps the highest batch, so that the evidence survives a restart.

**Cost.** None. Without such a majority, the backup still waits for that node.

**Test.** `a_node_that_cannot_read_the_archive_does_not_stop_the_backup_after_a_rollback`.
