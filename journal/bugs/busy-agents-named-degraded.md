# `status` called every agent degraded, which blocked a rolling restart

**Found by** a model's independent test of rolling restarts, with a module of 80,000 rules.

**Symptom.** After an agent's restart, `status --check` failed for over 90 s. It named up to all three agents, with answers of 10 to
400 ms against 1 ms for their peers.

**Cause.** Neither the restart nor the compilation, as was first assumed. An input of that module runs through megabytes of cold code, and
takes far longer than its gas suggests. A leader exempts an agent that is slow from its own load, but knew that load only from
gas. So it compared each owner with an idle successor, moved the workloads there, and then found that one slow.

**Fix.** An agent reads its thread's CPU time once in each iteration of its event loop, and reports the longest recent iteration. It is
slow only if its answers also take five times as long as that. An agent that waits for a core, or whose network is slow, uses no CPU time
meanwhile, and is named as before.

**Cost.** One system call for each iteration, and a field in each report from format version 4. An agent whose core itself runs slower is
no longer named for it.

**Test.** `an_agent_that_its_own_guests_delay_is_not_named`.
