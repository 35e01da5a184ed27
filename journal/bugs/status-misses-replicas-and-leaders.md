# `status` reported neither two leaders nor a missing replica

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** `status --check --nodes-only` passed while two nodes led every group. By the code, it also passed while
a group's placement had fewer nodes than the replica count.

**Cause.** The report took the leader with the highest term, and compared voters only with the placement.

**Fix.** Two leaders are a problem if one is not the other's voter, which excludes a deposed leader that has yet to notice.
A placement is a problem below the replica count, or below the number of undrained log nodes if that is lower.

**Tests.** `reports_two_leaders_unless_they_have_each_other_as_voters` and
`reports_a_group_below_the_replica_count_that_the_log_nodes_permit` in `crates/status/src/diagnosis.rs`.
