# Timestamps lagged beside a dead node and a late clock

**Found by** the project's own check of its promises, and reproduced by a model's independent test of the core log.

**Symptom.** Three log nodes stopped for 25 hours. One stayed down, and another's clock was two days behind. Inputs were stamped 25
hours early. When the third node returned, their idempotency keys expired at once, and a retry was saved twice.

**Cause.** The reference, which replaces an unknown clock, is only a lower bound: it does not count a suspension or a reboot. The leader
used it although no clock was near it.

**Fix.** If the known clocks differ by over a minute, and none is within a minute of the reference, the leader commits nothing.

**Rejected.** Trusting the later clock if the earlier one is behind the committed time. After a correction of fast clocks the right
ones are behind it too, and one wrong clock would then trim history for good.

**Cost.** That shard waits until a node returns or a clock is corrected.

**What remains.** If the late clock stopped together with the reference, it confirms that. The nodes then see exactly what they see if
no time has passed and the other clock has jumped ahead, where they must continue.

**Tests.** `two_different_clocks_yield_no_time_if_neither_confirms_the_reference`, and the expected failure
`a_clock_that_continues_from_the_power_loss_does_not_backdate_the_time`. unconfirmed-time-expires-data.md protects the keys.
