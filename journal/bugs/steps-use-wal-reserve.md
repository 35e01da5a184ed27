# On disks without a free byte, steps used up the WAL's reserve

**Found by** a model's independent test of the core under disk faults.

**Symptom.** Another program filled all three disks while 12,000 inputs waited. Processing stopped. After a restart of the leader, the shard had
no leader and answered no read until space returned. Release 0.3 does the same.

**Cause.** Steps were admitted until the WAL had no block left, so no vote and no entry of a new term could be written.

**Fix.** Steps and snapshots wait once the WAL cannot replace a spare file. The test's reads then succeed after the restart.

**Cost.** Processing stops up to two WAL files earlier.

**A burst still used the reserve.** Nodes noticed that state within about 0.3 s, and a quiet node's spare files have 1 MiB each. The WAL now
keeps an overflow file of 32 MiB, which it starts only after a write has failed for lack of space. From that write on, the node reports the
full disk with every batch, until it can create another overflow file. On disk it is an ordinary spare, so the format is unchanged.

It costs 32 MiB on each log node. At first, [a node without it processed nothing](missing-overflow-file-stops-steps.md).

**What remains.**

- The fix exposed a second cause. A follower that cannot flush stops applying, and refuses entries once twice `max_unapplied_bytes` of committed
  ones wait: 32 MiB by default, and 8 KiB in some of the simulator's seeds. A new leader then cannot commit its first entry. Accepting
  every entry until one of the current term commits was rejected without a run: a follower that lags far would fill its memory and its overflow file.
  Followers [now apply entries while their memory lasts](full-followers-stop-commits.md).
- Batches become durable in order, so more than 32 MiB in flight still block every vote. A vote could pass them, but the new
  leader's first entry cannot. A copy-on-write file system can refuse writes to any reserved space.

**Tests.** `steps_wait_while_the_wal_has_only_its_reserve`, `writes_a_frame_that_exceeds_the_spares_of_a_full_disk_to_the_overflow_file`,
`a_burst_of_steps_within_the_followers_apply_backlog_leaves_space_for_elections` and
`a_burst_of_steps_leaves_the_reserve_of_a_full_disk_to_elections`. The expected failure is `entries_that_exceed_the_overflow_file_leave_space_for_a_vote`.
The burst could not pass the scenario's final check of 15 s even without a full disk, because its backlog takes 100 s with segments of
1 KiB. The scenario now first waits for the backlog, and requires 500 outputs in every 15 s.
