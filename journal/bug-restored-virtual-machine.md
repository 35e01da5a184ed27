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
only while it is past the shard's last output. A digest of the last output in each cursor would detect that case; it was not built.

**Tests.** `crates/consensus/tests/protocol/restored_memory.rs` runs both histories, compares the replicas, and has the expected
failure. `intact_replica_reports_and_exports_what_a_restored_mark_lost` shows the loss and its report with processes.
