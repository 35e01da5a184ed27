# A late or retried change undid a later one, or acted twice

**Found by** the simulator, whose seeds 519000309 and 625003393 were first taken for faults of the simulator, and then by
models' independent tests of the clients and of releases.

**Symptom.** The Python client repeated `resume` at a second gateway and then called `pause`. The first attempt arrived
afterward and ended the pause. A `rollback` or a skip that was repeated after a lost response went two deployments back,
or skipped two inputs.

**Cause.** Each HTTP attempt got a new `change_id`, and no change said which state it was meant for.

**Fix.** There are two parts, because a request that its caller abandoned has no successful retry to be a duplicate of.

- *Identity.* The `change_id` is the hash of the `Idempotency-Key`, the token's name and the request. The Python client
  sends one key with all attempts of a call. From format version 4 on, the metadata group remembers each successful release
  and directive for the lifetime of idempotency keys, with its deployment, which a retry returns.
- *Expected state.* A release or a directive names the latest deployment and directive of the client's cached map. Apply
  refuses it if a conflicting change has followed. A call that is still running then sends it again, since it overlaps the
  other change. A gateway does so only in a request's first second, because its caller may have left unnoticed.

A late dismissal closed faults that followed it, and a retried redrive copied an input again whose first copy had trapped.
Such a retry must continue an unfinished attempt, so its key cannot be used up at its start. A redrive or a dismissal with
a key therefore ends with `CompleteRedrive`, and later attempts only return its counts.

An attempt selects its faults before it looks for that completion, so a delayed one closes no later fault.

An entry of version 3 cannot hold the expected state, so until version 4 the leader compares it before it proposes. It
makes the client retry while another change of the application is proposed and not applied. A leader of release 0.3 does
not check.

A model's independent test of this fix found two gaps.

- A deployment took its expected state after its dry run, so a `PUT` of 22 s undid a rollback that had succeeded in its
  third second. It now takes the state at its start. After a dry run, a conflict is a final error, since Python retries
  `unavailable` and would undo the rollback after all. A concurrent deployment of the same module is no conflict, so
  that several replicas of a service can each deploy it.
- Before version 4, a repeated skip failed although it had skipped, and a repeated rollback returned the latest id.
  Version 3 stores that a change succeeded, but not its deployment. A replica now keeps that in memory, for reads only.
  If it has restarted from a later checkpoint, the client reports an unknown outcome instead of a wrong id. Log nodes of
  release 0.3 cannot be asked.

| Rejected option | Reason |
|---|---|
| Read the expected state first | A gateway that is cut off completes that read after the later change |
| Make every conflict final | A cached map lags, so a command that follows another would sometimes fail |
| Check only on the leader | Concurrent changes of one application would have to take turns |
| Let Python retry a rollback with only the header | A gateway of release 0.3 ignores it and would act twice. It refuses the parameter `idempotent`, so the client knows |

**What remains.** A request that is delayed before it reaches a gateway, and of which no attempt has succeeded, looks like
a new one. The cluster cannot fix that: a `resume` that a proxy holds past a `pause`, and one that is sent after that
`pause`, arrive as the same bytes in the same order, and the second must succeed. Only a precondition from the caller
separates them, so `GET /v1/apps` now has each application's `revision`, and the header `Expected-Revision` becomes the change's
expected state. The Python client reads it before each attempt, which costs one request. A conflict is retriable, because a call that
still runs overlaps the other change. `test_an_abandoned_attempt_undoes_no_later_change` and
`a_delayed_request_with_a_revision_ends_no_later_pause` test it. For a request without the header,
`a_request_that_a_proxy_delays_ends_no_later_pause` is the expected failure.

A model's independent test of the header found two delayed attempts that passed it.

- A skip was compared only with directives. After a deployment had ended its pause, it skipped the input of the next pause. A skip
  now also conflicts with a deployment. `test_an_abandoned_skip_has_no_effect_after_a_deployment` tests it.
- A deployment that equals the latest one receives no id, so it left the revision unchanged, and an abandoned deployment replaced it.
  From format version 4 its time is in the cluster map and in the revision, which costs one new map. Only a caller's revision is
  compared with it, and a further repetition does not conflict, so replicas of a service can still deploy concurrently.
  `test_an_abandoned_deployment_undoes_no_repetition_of_the_latest_one` tests it. Version 3 cannot store that time.

After an attempt of a redrive or a dismissal that stopped halfway, the retry acts on the faults that are open by then. That
is correct for a call that has not returned, but the retry counted only those, because a workload that the first attempt
finished is no longer listed. From format version 4, each request names its call, and the shard adds up what it closes, for the
lifetime of idempotency keys. An attempt reads those sums before it records its completion, which costs one read of each shard and
a few bytes for each workload. `the_retry_of_an_unfinished_redrive_counts_both_attempts` tests it.

**Cost.** Two more reads of the metadata group for each deployment, and about 40 bytes of its state for each change.

**Tests.** `a_repeated_idempotency_key_has_no_further_effect`, `a_late_transmission_does_not_undo_a_later_change`,
`a_dry_run_does_not_undo_a_later_rollback`, `a_gateway_refuses_a_delayed_request_that_was_overtaken`,
`changes_are_safe_to_repeat_before_version_4`, `a_delayed_skip_ends_no_later_pause_before_version_4`, and in
Python `test_a_late_attempt_of_resume_does_not_end_a_later_pause`, `test_retries_a_release_once_when_its_response_is_lost`,
`test_a_late_attempt_of_a_dismissal_does_not_close_a_later_fault` and
`test_an_older_gateway_receives_no_retry_of_a_rollback`.
