# An earlier delay of one link slowed an election

**Found by** a simulator scenario, after unrelated changes had shifted its schedule.

**Symptom.** An append took 275 ms after a leader froze, against the scenario's limit of 200 ms.

**Cause.** A follower with an earlier false alarm shortens its timeout when another follower suspects the leader. If the shorter deadline
had already passed, the timer took that lateness for a pause of its own process, and extended the confirmation by it.

**Fix.** Lateness counts only if the deadline before the corroboration has passed too. The scenario is unchanged.

**Tests.** `a_late_corroboration_does_not_extend_the_confirmation`, `an_earlier_delay_of_one_link_does_not_slow_an_election`.
