# The runbook for a forked history saved inputs twice

**Found by** a model's independent test of the operator's tools, on release 0.3.

**Symptom.** The operator appended each exported input that the cluster lacked at its offset, and producers then resent
their records. All 5 lost payments were saved twice, and so were payments that a producer had already retried.

**Cause.** A replica stores only hashes of idempotency keys, so the export has none, and the runbook compared offsets.

**Fix.** The runbook lets producers resend first, and then compares the number of inputs with each payload. It omits
messages and timers' inputs, which the shards produce again.

**What remains.** A lost input that nobody resends is omitted if a new input has the same payload. Marking the exported
inputs that had a key would separate most of these cases, and was not built.

**Tests.** The expected failure `duplicate-after-fork-runbook` shows what remains. Its control follows the runbook with
different payloads, and requires each payment once.
