# Old disks on a minority recovered an earlier membership

**Found by** a model's independent test of membership changes, on release 0.3.0.

**How it showed.** A shard moved from A, B, C to A, C, D, or grew to five, while C was down. A then started from an old
image, B from an old or empty disk, and C returned. They elected a leader without D, and 20 of 33 inputs were lost.

**Cause.** As for [a former sole voter](old-sole-voter.md), a recovery asked only the voters in the candidate's log.

**Fix.** The witnesses, the wait for a later map and the clients' placements now apply to every recovery. Ordinary
elections are unchanged: their quorum has proofs.

**What remains.** If no node or client with the later map reaches any of the three within 1.5 s, they recover and serve.
Repeating the recovery when the map arrives, as a sole voter does, was rejected: every group starts with a recovery, so
replacing a dead node would then need that node's vote.

**Cost.** A group resumes 1.5 s later after a power loss of its majority. During a move, it then also needs the new node.

**Test.** `old_disks_on_a_minority_do_not_recover_an_earlier_membership` in the simulator.
