# A second survivor reported a fork when the lost majority returned with its disks

**Found by** a model's independent test of the overrides.

**Symptom.** Three of five replicas stop, one survivor is overridden, and the three start at once with their disks, against the
runbook. In about one round of five, the other survivor reported a lasting fork. If a returning node ran release 0.3, a group could
instead keep two leaders.

**Causes.** One replica could be a member of both histories.

- The second survivor received the override's entry under its old id, and joined the new history with it. The old majority's leader
  still sent entries to that id. It could have the override's term, so its entries even passed the check of the previous position.
- A replica that a notice had deleted asked both leaders to add its new id.
- Only leaders and leaderless replicas received or accepted the notice. A leader of release 0.3 ignores it, and kept its followers.

**Fix.** A member that receives an override without its id takes a new one. A request to join names the highest override of which the
node knows, which an abandoned leader refuses. The new leader notifies every placed node that is not a member, and every abandoned
candidate, and a follower accepts that. An override advances the term by 1,000.

**What failed.** The second and third parts alone left the symptom as frequent as before; the logs then showed the old id as a learner.
With the first, a simulator seed had an abandoned leader in the override's term, elected 0.2 ms before its notice arrived. Answering
candidates with the notice did not win that race, so the terms now differ.

**Limits.** The lost majority still [serves until it has evidence](overridden-majority.md), and a node of release 0.3 deletes its
copy of those inputs without a report. A node with an empty disk has no evidence either, so both leaders could add it in the moment before
the notice arrives. That did not occur in 16 rounds.

**Cost.** After an override, a leader sends five small messages a second to each placed node that has not rejoined.

**Tests.** `crates/consensus/tests/protocol/overrides.rs`. The original test passed 24 rounds.
