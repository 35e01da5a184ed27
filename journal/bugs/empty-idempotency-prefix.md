# `append` accepted an empty `--idempotency-prefix`

**Found by** a model's independent test of the clients.

**Symptom.** Two jobs passed an unset shell variable. The second one's record equalled the first one's, and was reported as saved.

**Cause.** Only `--idempotency-key` refused an empty value.

**Fix.** The prefix does too.

**Test.** `refuses_an_empty_prefix`.
