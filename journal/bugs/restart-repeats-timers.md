# A restart of all agents repeated a whole series of timers

**Found by** a model's independent test of replay and takeovers.

**Symptom.** When the owner and the standby failed after 90,000 timers with one deadline, output resumed only after over 15 s.

**Cause.** Those timers precede one input, and a snapshot could be taken only between two inputs.

**Fix.** The owner takes a snapshot after every 2 s of such a series. The store, audits and exports identify a snapshot by its input offset,
so this one stays in the workload's replicated state, where only agents' restores read it. Dividing the series among several inputs was
rejected: every due timer must precede a producer's next input.

**Cost.** It needs format version 4. A series costs one snapshot for every 2 s of folding.

**Tests.** `replay_bounds::a_restart_repeats_only_the_end_of_a_long_series_of_timers` and
`repeated_restores_without_a_commit_fall_back_to_the_ordinary_snapshot`.
