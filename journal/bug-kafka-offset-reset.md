# An admin client's offset reset failed without a fault

**Found by** a model's independent test of the fix in bug-kafka-stale-commit.md.

**Symptom.** After a consumer with `assign()` had committed on a later connection, a connected admin client's reset got
`COORDINATOR_NOT_AVAILABLE` or no result. Admin clients do not retry it.

**Cause.** The fence took all committers without a member id for one client, so any later connection overtook a live one.

**Fix.** Such a commit counts as overtaken only if the latest connection began with the same offset, as a retry does, and has replaced
it since. The rules for members, deletions and takeovers are unchanged.

**Rejected.** The client id: librdkafka's consumers and admin clients share the default one.

**What remains.** At one gateway, a delayed commit without a member id that was not retried looks like a reset, and takes effect. An
admin client is still refused once after a takeover, after a later connection's deletion, or if its reset looks like a replaced retry.

**Tests.** `an_admin_client_resets_the_offset_that_a_later_connection_has_committed`, and the expected failure
`a_delayed_commit_that_was_never_retried_does_not_overwrite_a_later_one`.
