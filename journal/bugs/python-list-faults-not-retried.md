# Python's `list_faults` was not retried

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** With the first of two gateways dead, `list_faults` raised `connection_failed`, while other reads succeeded.

**Cause.** It read its stream outside any retry loop.

**Fix.** It retries, also after a part of the listing. The listing has no cursor, so a retry starts again and omits the
faults that were already yielded. Skipping by position would be wrong, because faults open and close between attempts.

**Cost.** The iterator keeps the identity of each fault that it has yielded.

**Test.** `test_lists_each_fault_once_across_retries`.
