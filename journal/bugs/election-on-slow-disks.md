# No election ended on slow disks

**Found by** a model's independent test of the core log.

**Symptom.** With WAL writes of 1.2 s on all nodes, or of 2.2 s on one follower, a leader's crash stopped output for good.

**Cause.** A vote needs two writes in sequence. The election timeout followed the measured latency only up to 1.5 s, so the candidate had
always begun its next pre-vote when the vote arrived.

**Fix.** A vote that arrives during the next pre-vote resumes its election. The timeout follows any latency, so that a voter with a fast
disk does not depose the winner. Only transfers keep the limit, because they block proposals.

**Rejected.** Doubling the timeout after each failed election: it also slows down clusters with fast disks after repeated faults. Removing
the limit alone was tried: the measurement decays while the candidate waits, and real processes still elected nobody in 60 s.

**Tests.** `elects_a_leader_although_a_vote_takes_seconds_to_sync`, and the scenario `late_vote`.
