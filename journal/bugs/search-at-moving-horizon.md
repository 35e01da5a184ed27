# A search of a busy workload fails at the audit horizon

**Found by** a model's check of a recorded history: 43 of 100 searches at 500 inputs/s returned `before_horizon`.

**Cause.** The search found the first input inside the horizon, and its read checked the horizon again, which had moved.

**Fix.** It checks the horizon once, and continues after a trim that overtakes it. Repeating the checked read was
rejected, because at a high rate every attempt is late.

**Test:** `skips_the_inputs_that_pass_the_horizon_during_a_search`.
