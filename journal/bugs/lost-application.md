# A command on a lost application made the log nodes panic at every start

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** After `force-sole-voter` on a survivor that lacked an application, `rollback` of that application, or a
canary and an append to another key, committed an entry on which every replica panicked.

**Cause.** A recovery keeps the application's name and id from a gateway's map, with no deployments. `Releases` assumes a
first deployment that is not a canary.

**Fix.** Such an application is unknown to `rollback`, `promote`, `pause` and `resume`, and its next deployment cannot be
a canary. The leader refuses these before it proposes them. Where applying an entry panicked, it now returns the error, so
an affected cluster starts again. A canary that was already committed as the first deployment governs every key.

**Rejected.** Refusing a committed first canary while it is applied in version 3: replicas of release 0.3.0 accept it, and
the group would fork. That check starts with version 4.

**Cost.** None.

**Tests.** `a_lost_application_accepts_only_a_deployment_to_every_key` and
`a_canary_that_became_the_first_deployment_governs_every_key` in `crates/metadata/src/applications.rs`, and
`an_application_without_deployments_is_unknown` in `crates/cli/tests/cluster/abandoned_histories.rs`.
