# Followers with full data disks stopped every commit

**Found by** a model's independent test with `wal_dir` on a device that had space.

**Symptom.** A backlog stopped after 70 MB of outputs, with a memory budget of 1.6 GB. `status` blamed the agents, and an append without a
session got no answer instead of `disk_full`.

**Cause.** Only the leader [ignored the limit of three sealed memtables](full-disk-stops-steps.md) on a full disk. Followers stopped
applying, and 32 MiB later accepted no entry. Opening a session needs a commit, and was not refused. An input's wait never had the disk as
its blocker.

**Fix.** While no running majority has space, a follower with a full disk applies entries until three quarters of its memory budget are
used. A shard without such a majority refuses new sessions with `disk_full`. `status` names the disk if steps cannot be proposed or committed.

**What remains.** Beyond that memory the shard commits nothing, so a shorter horizon cannot free the space either. The leader learns that
a follower is backlogged only when it has already proposed steps that precede any command. Holding steps earlier needs the followers' free
memory in their health reports, which was not tried. `a_command_commits_beside_followers_without_space_and_memory` is the expected failure.

**Cost.** Outputs can fill that memory on followers until their disks have space.

**Tests.** `steps_commit_while_the_memory_of_followers_with_full_disks_lasts` and
`followers_without_space_and_memory_are_reported_as_full_disks`.
