# A deliberate rejection could pause its workload

**Found by** a model's independent test of the sandbox.

**Symptom.** A guest copied `tailfold:out-of-memory` from an input into a rejection, and the workload paused with an
exceeded memory limit.

**Cause.** The SDK reports a failed allocation with that reason, and the host believed every such reason.

**Fix.** From sandbox version 4, the reason counts only after a refused `memory.grow` in the same call, which the SDK has
always attempted first. A prefix in the SDK would have left every existing module exposed.

**Tests.** `a_deliberate_reason_is_no_exceeded_memory_limit`,
`a_guest_that_reaches_its_own_maximum_reports_an_exceeded_limit`.
