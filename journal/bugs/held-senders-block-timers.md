# Held senders stopped other workloads' timers and appends

**Found by** a model's independent test of messages and flow control.

**Symptom.** After the timers of 3,000 workloads sent to a slow receiver, the timer of a workload that sends nothing was over 40 s late.

**Cause.** Held senders used up the application's 1,024 woken workloads. Their inputs used up its credit for appends in the same way.

**Fix.** A held workload counts toward neither, like a paused one. Freeing only the first would let timers use up the second.

**Cost.** A slow receiver no longer slows the producers of its senders: their inputs wait on disk.

**Tests.** `held_senders::a_timer_fires_while_senders_that_timers_woke_are_held` and
`an_append_is_saved_while_many_inputs_wait_in_held_senders`.
