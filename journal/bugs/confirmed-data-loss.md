# `force-confirm` trusted a replica that knew that it had lost data

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** A node lost its WAL's disk beside a dead and a lagging peer. `status` said "Not yet proven current", for
which the runbook gives `force-confirm` as losing nothing. The command succeeded, and 48 of 96 inputs were lost.

**Cause.** `status` had one text for every unconfirmed replica, and the override cleared the replica's record of its loss.

**Fix.** The node refuses the override for such a replica, and `status` lists it as "Lacking data".

**Cost.** If the missing nodes are destroyed, the operator must use `force-sole-voter`.

**Test.** `force_confirm_refuses_a_replica_that_has_lost_data` in `crates/cli/tests/cluster/abandoned_histories.rs`.
