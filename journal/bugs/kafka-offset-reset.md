# An admin client's offset reset failed without a fault

**Found by** a model's independent test of the fix in kafka-stale-commit.md.

**Symptom.** After a consumer with `assign()` had committed on a later connection, a connected admin client's reset got
`COORDINATOR_NOT_AVAILABLE` or no result. Admin clients do not retry it.

**Cause.** The fence took all committers without a member id for one client, so any later connection overtook a live one.

**First fix, replaced.** A commit counted as overtaken only if the latest connection began with the same offset, as a retry does, and had
replaced it since. A model's independent test broke it both ways. A third connection erased that record, so a retried commit overwrote a
rewind. And a reset to that first offset, or a second admin client's deletion, was still refused. A commit that was never retried passed too.

**Fix.** A reset and a delayed commit have the same bytes, so no rule on offsets separates them. They differ in that an abandoned
request's socket is closed. `kafka/src/peer_probe.rs` sends the response's first byte early, and reads from `TCP_INFO` whether the client's
kernel acknowledges it. That precedes every deletion, and a commit without a member id that another connection has overtaken. The rules
for members and takeovers are unchanged.

**Rejected.**

- The client id: librdkafka's consumers and admin clients share the default one.
- Looking for the close without sending anything. After a partition, TCP retransmits the request before the close.
- A retriable error as the probe. Admin clients do not retry it.
- Probing every commit, which would limit a consumer to 10 a second.
- Probing after a takeover instead of refusing. It would help admin clients, but that refusal also holds behind a proxy.

**Tried and undone.** After a takeover, a request without a member id was probed instead of refused, if `TCP_INFO` showed that it had arrived
after the takeover. A model's independent test broke that with librdkafka and no proxy. A reset timed out in a partition, and the client kept
its socket open. TCP retransmitted it after the group had moved away and back, so it passed both checks and replaced a later commit. The
gateway receives the same segments as for a new reset, and a refusal is less harmful than a wrong offset. The attempt had also weakened
`a_delayed_change_does_not_overwrite_a_commit_at_another_gateway`, which again leaves its connections open.

**Cost.** A probed change takes 100 ms more.

**What remains.** A TCP proxy acknowledges the byte itself. If it forwards the close over 100 ms after the request, the gateway receives the
same segments as for a reset, so no fix exists that admits resets. An admin client is still refused once after a takeover.

**Tests.** In `interface::kafka::stale_commits`: `a_delayed_commit_does_not_overwrite_one_of_a_later_connection`,
`a_delayed_change_does_not_undo_one_of_an_earlier_connection` and `an_admin_client_resets_the_offset_that_a_later_connection_has_committed`.
The expected failures are `a_delayed_commit_whose_close_is_withheld_does_not_overwrite_a_later_one` and
`an_admin_client_resets_an_offset_after_a_takeover`.

**A regression of the probe.** A model's independent test found that any later connection's commit during the probe
refused a live admin client. Only a change that the request would replace does so now. Test:
`a_commit_during_a_probe_fences_only_its_own_partition`.

**Later.** [Another attempt](../ambiguous-requests.md) has the current state of the remainder.
