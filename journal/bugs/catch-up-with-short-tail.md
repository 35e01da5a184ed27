# A lagging replica never caught up under load

**Found by** the simulator (seed 627000561), where it was first blamed on the test, which then stopped its load. A model's independent
test of the core log reproduced it with real processes.

**Symptom.** A follower installed 27 to 38 checkpoints in 40 s, and its group stayed one replica short.

**Cause.** If the leader sealed more than `max_log_tail_bytes` during one transfer, it had dropped the entries after that checkpoint,
and the follower needed the next one.

**Fix.** The entries after an exported checkpoint take what the node's other replicas leave of a quarter of the memory budget, until
every responsive follower has caught up. The simulator's restore keeps its load again.

**Rejected.** Retaining without a bound: one copy of a whole replica could exhaust the memory. A transfer that outlasts the whole budget
still repeats, for fewer files each time.

**Cost.** Memory on the leader during a catch-up.

**Tests.** `a_follower_catches_up_under_load_although_each_transfer_outlasts_the_log_tail`, and the `restore` variant.
