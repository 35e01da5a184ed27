# A retried Python release undid a later one

**Found by** a model's independent test of the release fixes, against separate processes.

**Symptom.** During a dry run, an operator rolled back or deployed another canary, and the gateway was then stopped. The
client's retry succeeded: `deploy` undid the rollback, and `promote` released the other canary to every key.

**Cause.** Only the gateway knew at which deployment the release had begun, so each attempt began again.

**Fix.** The client reads the latest deployment first, and each retry names it in the header `Expected-Deployment`. The
metadata group recognizes an attempt that took effect by its idempotency key, and otherwise refuses the retry. A query
parameter was rejected: it is part of the change's identity, and a gateway of release 0.3 would refuse it. Such a gateway
ignores the header, so a `deploy` through it keeps the bug.

**Cost.** One more read for each `deploy` and `promote`.

**Test.** `test_a_retried_release_undoes_no_later_one`.
