# One slow disk kept the recovery of five replicas from ending

**Found by** a model's independent test of power losses.

**Symptom.** Five log nodes lost power, and each write of one took 2.2 s. The shards had no leader for 34 s to over 70 s.

**Cause.** A recovery needs the vote of every node, but the election timeout followed the latency of a majority. The fast nodes timed out
while the slow vote was being synced, and their next term deposed the winner. The backoff of a recovery applies only to candidates.

**Fix.** A replica that has no leader and whose id has no vote takes the latency of the slowest node. That includes the age of a pending
write, so the timeout does not expire during it. No rule for votes or commits has changed. Output now resumes after 7 to 9 s.

**Cost.** With a slow disk, a split vote in a recovery is retried later. Voters that kept their ids still use the majority's latency: with
two of them, the simulated recovery takes 9 to 13 s, against 7 to 27 s before.

**Tests.** `a_recovery_waits_for_the_slowest_disk`, and `a_recovery_beside_surviving_voters_waits_for_the_slowest_disk`, which also passed
before the fix.
