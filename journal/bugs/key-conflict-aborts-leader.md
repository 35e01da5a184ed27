# A key conflict in a new workload aborted the leader

**Found by** two models' independent tests, of overlapping imports and of releases.

**Symptom.** The log node panicked with "a speculative input was not saved". Two batches of three records from any producer ended two of
three log nodes.

**Cause.** The prediction skipped a record of a workload that did not exist yet before it looked at its idempotency key. If that record
conflicted and the session stops at conflicts, `apply` skipped the later records, which had been predicted. An assertion then ended the process.

**Fix.** The key is checked first, so speculation stops at every repeated key. A wrong prediction no longer needs the process to end:
the leader steps down, the agents discard what they folded early, and the input digest refuses any step that was built on it. Debug builds
still panic, so that the simulator reports a wrong prediction.

**Tests.** `predicts_nothing_after_a_key_conflict_in_a_new_workload` and `reports_a_speculative_input_that_its_entry_did_not_save`.
