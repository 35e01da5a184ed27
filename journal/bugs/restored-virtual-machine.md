# A virtual machine that is restored with its memory loses acknowledged inputs

**Found by** the model check of the restart rule, which fails if a mark returns with its disk. **Open; no fix exists** on a
host without a VM generation counter.

**How it shows.** A leads, and commits an input with B while C lags. A dies, and B returns to a snapshot from before that
input. B and C elect a leader without it.

**Why no fix exists.** In a second history, B is only paused at the time of the snapshot, and A dies before it gets the input.
B and C have the same memory, disks and clocks in both, and receive the same messages. They are a current majority in the second,
and must continue, so they continue in the first. A clock that jumps shows a pause and a restore alike, and treating each jump as
a restart without a proof would stop a group at every pause beside a dead node. Only the hypervisor knows the difference, and
the node uses its counter where it exists.

If every replica returns to one snapshot, the leader also keeps its term and its branch. A cursor past the snapshot is then refused
only while it is past the shard's last output. Two designs were traced through the code, and neither was built or run.

- **A digest of the last output in each cursor.** A digest of the content is not enough: after a resend, the last output can be equal while
  an earlier one differs. With the commit time it would detect the restore, but not locate the fork, so `resume_cursor` could only
  repeat the whole branch. A cursor with a key prefix follows outputs that its client never receives, and a client derives the
  position inside a batch by itself. So each response needs digests, each resumption a read of an output that may have expired, and each cursor a field that
  release 0.3 keeps stale while it moves the position. Kafka offsets have no room for it.
- **A new branch whenever an agent connects.** New outputs need an agent, whose connection does not survive the restore unless it is in the same
  snapshot. Existing cursors would then be refused at the exact fork. But `BeginBranch` also skips producer ids, which must precede the leader's first
  producer session, and records a time gap and the voters, which can start an epoch. It needs a command of its own, and a bound on the branches
  that a reconnecting agent adds. This is the more promising design.

**Tests.** `crates/consensus/tests/protocol/restored_memory.rs` runs both histories, compares the replicas, and has the expected
failure. `intact_replica_reports_and_exports_what_a_restored_mark_lost` shows the loss and its report with processes.
`a_cursor_skips_no_output_after_every_replica_is_restored_with_its_memory` is the expected failure for the cursor. It restores only the shard's
record of its branches, so a fix that starts a branch must add that step to it.
