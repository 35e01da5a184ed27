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

| Rejected option | Reason |
|---|---|
| Read the expected state first | A gateway that is cut off completes that read after the later change |
| Make every conflict final | A cached map lags, so a command that follows another would sometimes fail |
| Check on the leader, without a format version | The later change can be proposed and not yet applied |
| Let Python retry a rollback with only the header | A gateway of release 0.3 ignores it and would act twice. It refuses the parameter `idempotent`, so the client knows |

**What remains.** A request that is delayed before it reaches a gateway, and of which no attempt has succeeded, looks like
a new one. Its caller has seen an unknown outcome, and settles it by repeating the request with the same key. After
an attempt of a redrive or a dismissal that stopped halfway, the retry acts on the faults that are open by then, and counts
only those.

**Cost.** One more read of the metadata group for each deployment, and about 40 bytes of its state for each change.

**Tests.** `a_repeated_idempotency_key_has_no_further_effect`, `a_late_transmission_does_not_undo_a_later_change`, and in
Python `test_a_late_attempt_of_resume_does_not_end_a_later_pause`, `test_retries_a_release_once_when_its_response_is_lost`,
`test_a_late_attempt_of_a_dismissal_does_not_close_a_later_fault` and
`test_an_older_gateway_receives_no_retry_of_a_rollback`.
