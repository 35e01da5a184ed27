# A resent input made a repeating timer skip periods

**Found by** a model's independent test of restores, on release 0.3.

**Symptom.** A workload received a resent input in a restore's pause. Its repeating timer then fired 8 times instead of
15.

**Cause.** The input precedes the overdue timers, and its new timestamp became the lower bound of their handlers'
timestamps.

**Fix.** Under sandbox version 4, such an input counts as one at the restored time. The clock is set, not advanced,
because a snapshot without timers omits it.

**Cost.** The overdue handlers see earlier timestamps than the input before them. Deployments of earlier releases keep
their rule, so that their histories replay.

**Tests.** `a_repeating_timer_fires_for_every_period_after_an_input_from_a_restore_s_pause`, and the simulator's
reference for timers.
