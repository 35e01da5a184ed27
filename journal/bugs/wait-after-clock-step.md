# `status` understated a wait after a clock correction and a restart

**Found by** the simulator (`waits`, seed 27), after an unrelated change had shifted its random draws.

**Symptom.** A message had waited for 16.0 s, and `status` reported 14.7 s.

**Cause.** A restarted process has no time floor for its first ticks. As the new leader it took the corrected clocks for the shard's time, ended
the replicated period of half speed before the committed time, and then replaced it with a shorter one.

**Fix.** A group's time is at least its committed time.

**Tests.** `a_restarted_process_starts_at_the_committed_time_after_the_clocks_were_set_back`, and
`reports_each_kind_of_wait_across_clock_steps_and_leader_changes`.
