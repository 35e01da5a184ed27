# Overlapping `backup verify` commands hid damage, and delayed each other

**Found by** a model's review of the code, and reproduced in the simulator.

**Symptom.** A command waited for a slow group while a second one ran. The first then printed "All are intact", although
its pass had found and repaired an object. While new commands kept arriving, no pass started.

**Cause.** A leader kept only its latest result, which the second pass replaced. It also started a pass only once a batch had reached
the latest requested time, which each new caller moved ahead.

**Fix.** The leader keeps its last 100 repairs with the start of their pass, and reports those since the caller's time. It waits
for the earliest requested time. Keeping the first result in the client was rejected, because a paused client misses it.

**Cost.** None. An election still discards the results, and the next pass finds the repaired object intact.

**Tests.** `a_later_verification_does_not_hide_the_damage_that_an_earlier_one_has_repaired` and
`a_later_request_does_not_postpone_the_verification_of_an_earlier_one`.
