# `status --check` passed before a restarted node had caught up

**Found by** a model's independent test of the operator's tools.

**Symptom.** After a stop of 10 s under load, the check passed within a second while the node lacked 240 MB and its own `/readyz`
failed for another 20 s. The runbook then stops the next node.

**Cause.** `status` looked only for replicas that were unconfirmed, stalled or joining. A voter that advances at the throttled rate is
none of these.

**Fix.** A replica's status carries the condition that `/readyz` uses. `status` also compares each applied index with its group's median,
which covers older nodes, and the time before a replica has received its first entries.

**Cost.** A rolling restart takes as long as the catch-ups.

**Tests.** `the_status_check_fails_until_a_restarted_follower_has_caught_up`.
