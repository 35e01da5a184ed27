# A resumed owner took its workload back while it was far behind in a series of timers

**Found by** a model's independent test of freezes and takeovers.

**Symptom.** An owner was frozen for 40 s during 6,000 timers with one deadline. It got the workload back 0.2 s after it resumed, and there
was no output for 33 s. A frozen standby had the same replay when it succeeded a dead owner.

**Cause.** The ready notice and the decision to restore instead of replaying compared input offsets, which do not change within a series.
A job that had started before the freeze also compared its result with the committed position of that time.

**Fix.** The ready notice compares points, including the timer count, and an assignment updates the point of a running job. A new owner
counts the timers that it lacks as replay, and restores the snapshot among timers if they exceed 2 s.

**Cost.** An agent that folds no faster than the acting owner becomes ready only after the series, so a planned move waits that long.
The restore needs format version 4.

**Open.** A new owner still repeats the rest of a series that has ended, because an assignment does not say how long
that series was. The number of pending timers is only an upper bound, which would discard a current standby with many later timers.

**Tests.** In `replay_bounds`: `an_owner_that_resumes_behind_a_series_of_timers_does_not_interrupt_it`, and the two
`a_standby_behind_a_series_of_timers_*`, of which the last is an expected failure.
