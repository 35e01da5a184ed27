# A leader without a free byte kept leading

**Found by** a model's independent test of [the fix that holds steps for the WAL's reserve](steps-use-wal-reserve.md). No release has it.

**Symptom.** All three log nodes had 200 MiB free, and the leader's disk then lost its last byte. Saved inputs stayed unprocessed, and the leader did not change.

**Cause.** Steps wait while the leader's own WAL has only its reserve. The leader hands over only to a follower above `min_available_bytes`, and had none.
In release 0.3 its WAL blocked, so the followers replaced it.

**Fix.** Without such a follower, it hands over to one whose WAL has space, if those of a majority do. Otherwise no leader could commit a step, and an
election would only use the reserve.

**Cost.** A node of release 0.3 does not report its WAL, so it [counts only above `min_available_bytes`](handover-to-full-0.3-node.md).

**Test.** `a_leader_without_a_free_byte_hands_over_to_a_follower_below_the_minimum_of_space`.
