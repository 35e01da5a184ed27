# A slow leader stayed if its followers had found it slow at different times

**Found by** reading the code, after `delayed_leader_and_owner_are_named_and_replaced` had once timed out beside 32 busy loops while it waited
for the workload to leave the node. That run was not reproduced, so this is only its likely cause.

**Symptom.** In the simulator, a leader with a delay of 60 ms still led 12 s later if one direction between its followers had been blocked for
the first 0.8 or 1.5 s.

**Cause.** A follower's attempt against a slow leader lasts 300 ms and repeats every 5 s. It succeeds only while a majority is in an attempt.
Followers whose first attempts did not overlap kept that offset.

**Fix.** A pre-vote that arrives between two attempts makes the follower's next attempt due at once. It still starts only if the follower and a
majority find the leader slow.

**Cost.** This happens at most once in 5 s, so a slow leader that cannot be replaced sees up to two attempts of each follower in that time.

**Not changed.** If every agent of a shard is on probation, a slow one keeps its workloads except while it is suspected.

**Test.** `followers_that_find_the_leader_slow_at_different_times_replace_it`.
