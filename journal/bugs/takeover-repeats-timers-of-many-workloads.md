# A restart of the agents repeated the timers of many workloads

**Found by** a model's independent test of takeovers under load.

**Symptom.** 100 workloads each fired 16,000 timers with one deadline. After the owner and the standby restarted, none had an output for
24 s, and some had none for 60 s.

**Cause.** [The earlier fix](restart-repeats-timers.md) took a snapshot after 2 s of folding in each workload, so an agent could
owe 2 s times its number of workloads.

**Fix.** An agent's owners that are among timers divide the 2 s. The interval is at least that of an ordinary snapshot, which bounds the cost.
Using that interval always was rejected: a workload with one periodic timer would often take two snapshots instead of one.

**Cost.** While many workloads fire long series, they spend up to the same share on snapshots as they do for inputs, an estimated quarter
of the fold time, or half for a large state.

**Not changed.** The 2 s by which a standby may lag are still for each workload. No run has shown a stall from that.

**Test.** `replay_bounds::a_restart_repeats_few_timers_of_many_workloads`.
