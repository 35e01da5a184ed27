# A leader with a failed data disk kept leading

**Found by** a model's independent test of the core log.

**Symptom.** With `wal_dir` on another device, a leader whose data disk returned `EIO` or hung failed every read of old inputs, and after
three seals refused every append. A flipped bit in a segment's inode was never repaired.

**Cause.** The leadership rule measured only the WAL, and failed flushes are retried without end. File systems report damaged metadata as
`EBADMSG` or `EUCLEAN`, which counted as transient.

**Fix.** Both errors are damage. A store is impaired while it has damage, or a sealed checkpoint has waited 2 s without progress. Its lane
advertises that, and gets no leadership back meanwhile. After 3 s more a leader hands over, but only to a node that is not impaired.

**Rejected.** Exiting at a failed write: a hanging disk reports none, and the node's WAL still counts toward the majority.

**Cost.** One election if a leader's repair or flush takes that long.

**Tests.** `a_leader_whose_store_has_failed_hands_over_until_it_works_again`, `a_failure_of_every_store_causes_no_election` and
`repairs_a_file_whose_inode_is_damaged`.
