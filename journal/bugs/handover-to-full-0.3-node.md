# A leader handed over to a full node of release 0.3

**Found by** a model's independent test of [the handover of a leader without WAL space](leader-without-wal-space.md). No release has it.

**Symptom.** One log node of three was upgraded, and all disks lost their last byte. Idle shards and the metadata group answered no read until space returned.

**Cause.** Release 0.3 does not report its WAL, so its nodes counted as having space. The leader handed over to one whose WAL was blocked.

**Fix.** A peer below wire version 4 counts for that handover only while it does not report a full disk. The rule that holds steps is unchanged, since it
would otherwise stop processing whenever such nodes are below `min_available_bytes`.

**Cost.** An upgraded leader without WAL space keeps leading beside such nodes although their WALs may have space, and its steps wait. The test also saw one
outage of reads without the handover, whose cause was not examined.

**Tests.** `a_leader_does_not_hand_over_to_an_earlier_release_without_a_free_byte`. The expected failure
`a_leader_without_a_free_byte_hands_over_to_an_earlier_release_below_the_minimum_of_space` shows the cost.
