# Split votes kept a recovery from ending for 15 s

**Found by** the simulator's restore variant, seed 5200000256.

**Symptom.** After a power loss of every node, two candidates started their elections in the same tick six times in a row.

**Cause.** The backoff of a recovery multiplied one of four timeouts. So each attempt took twice as long, and still had a probability of 1/4 of a
tie between nodes whose ticks coincide.

**Fix.** The backoff also doubles the number of distinct timeouts. The six ties become 1,000 times less likely.

**Test.** `each_failed_recovery_halves_the_probability_of_equal_timeouts`.
