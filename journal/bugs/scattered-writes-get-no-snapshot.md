# A guest with scattered writes got no snapshot

**Found by** a model's independent test of the agents, with a count-min sketch of 64 MiB.

**Symptom.** Each input incremented 2,000 random counters. After 40,500 inputs the workload had no snapshot, and after a restart of its
owner and its standby output resumed in 37 s. With adjacent counters it took 0.8 s.

**Cause.** The replay cost came from gas, which has no term for cache misses, page faults or the undo log. These inputs took about 100
times their estimate.

**Fix.** In a memory of 4 MiB or more, the agent measures the thread's CPU time: of every task, and of one in 64 inputs that are folded on
arrival. Half of it replaces the estimate where that is more. A pause or a wait for a core adds no CPU time. Nothing is measured during a
capture, whose copies would make the next snapshot due. The simulator has no CPU clock.

**Rejected.** Elapsed time: a frozen agent would take a snapshot of every running workload when it resumes. A higher price of gas in large
memories: guests with good locality would take needless snapshots.

**Cost.** Such guests take snapshots, at about four times the snapshot's estimated cost apart. Fairness, load balancing and the length of a
job still use the estimate.

**Test.** `a_large_state_gets_snapshots_when_its_inputs_take_longer_than_their_gas`.
