# A Python retry outlasted its idempotency key

**Found by** a model's review of the fix for long calls, and then reproduced.

**Symptom.** With a key lifetime of 2 s, an `append` whose connection broke 6 s after the save was saved twice.

**Cause.** `append` and `call` rely on a key for their retries, and the client does not know the lifetime.

**Fix.** A retry after an unknown outcome has the header `Retry-Age`. The gateway refuses it if that age plus the 30 s
for which it retries an append reaches the lifetime, and the client reports the unknown outcome. A producer session
would give the receipt instead, but it cannot `wait`, and short-lived clients would exhaust a shard's 32,768 sessions.
A minimum lifetime would not help, because `timeout_s` has no limit. A gateway of release 0.3 ignores the header.

**Cost.** With a lifetime of 30 s or less, these two methods cannot retry after an unknown outcome.

**Test.** `test_no_retry_outlasts_its_idempotency_key`.
