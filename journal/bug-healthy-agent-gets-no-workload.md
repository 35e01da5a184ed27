# Workloads stalled beside a healthy agent

**Found by** a model's independent test of the operator's procedures.

**Symptom.** With two of three agents unable to allocate a guest's stack, 14 of 48 workloads had no output after 40 s.

**Cause.** Those agents responded, so they kept their leases. A stalled workload got a second owner, and never another.

**Fix.** After 2 s more it gets a third owner, which the shard's other connected agents replace at doubling intervals. The first two stay,
so a long restore is not interrupted. The agent that commits a step keeps the workload until the intended owner is ready.

**Test.** `stalled_workloads::output_continues_while_one_agent_can_run_guests`.
