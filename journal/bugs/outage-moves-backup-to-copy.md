# An outage moved the backup to one node's copy

**Found by** a model's independent test of an earlier fix; release 0.3 lost the same inputs.

**Symptom.** One node had a copy of the archive at its URL. After 20 s without the real archive, the backup continued
only in the copy, and a restore had 16 of 32 inputs.

**Cause.** A node that could not read its archive stopped announcing its latest batch, which was the only evidence that
the copy was outdated.

**Fix.** The announcement stays, and the node records it in its data directory, so it also survives a restart in the
outage. Requiring a majority of readable nodes was rejected: one node with a route must be able to continue the backup.

**Cost.** One small write without a sync in each probe. If the archive is replaced by an older copy, a node that cannot
read it delayed the backup; see unreadable-archive-stops-backup-after-rollback.md.

**Tests.** `an_outage_of_the_archive_does_not_move_the_backup_to_a_copy`, in the simulator.
