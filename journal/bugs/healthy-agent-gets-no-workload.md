# Workloads stalled beside a healthy agent

**Found by** a model's independent test of the operator's procedures.

**Symptom.** With two of three agents unable to allocate a guest's stack, 14 of 48 workloads had no output after 40 s.

**Cause.** Those agents responded, so they kept their leases. A stalled workload got a second owner, and never another.

**Fix.** After 2 s more it gets a third owner, which the shard's other connected agents replace at doubling intervals. The first two stay,
so a long restore is not interrupted. The agent that commits a step keeps the workload until the intended owner is ready.

**Test.** `stalled_workloads::output_continues_while_one_agent_can_run_guests`.

## A rolling restart waited for compilation

An agent with an empty compile cache was ready at once, so the next one was stopped, and output waited 32 s for a large module. An agent
now starts unready, in `/readyz` and in `status`, until it has loaded each application's latest module. It takes workloads meanwhile, so
that one application's module does not delay the others after all agents have restarted.

**Test.** `stalled_workloads::a_restarted_agent_is_ready_once_it_has_compiled_the_latest_modules`.
