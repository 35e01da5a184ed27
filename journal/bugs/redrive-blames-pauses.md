# `redrive --all` told the operator to end pauses that did not exist

**Found by** a model's independent test of releases.

**Symptom.** Before the application's next deployment, a timer that had failed under 0.2 stayed open. The note said that inputs were not processed
and that the workloads' pauses had to end. A second note named the real cause as an additional one.

**Cause.** `waiting_count` has two causes, and the first note asserted one of them.

**Fix.** With `--all`, one note names each cause with the faults to which it applies.

**Test.** `redrives_the_error_of_a_timer_of_format_version_2`.
