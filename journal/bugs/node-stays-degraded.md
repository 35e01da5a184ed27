# An agent was still reported as degraded long after its delay had ended

**Found by** a full run of the checks, at commit 96303481.

**Symptom.** `delayed_leader_and_owner_are_named_and_replaced` timed out after 60 s while it waited for the recovery. Its message did not say
whether the node was the leader or the agent. The wait began about 12 s into the test, which fits the agent. Until the end, leaders suspected
healthy agents every few seconds, so the machine was stalling.

**Cause.** Two rules of an agent's probation:

- One slow tick named the agent and extended the probation by 2 s, although six in a row are needed to start one. On probation, a tick measures
  a single probe, so a pause of 10 ms was enough. One such pause every 2 s kept a healthy agent named, and without workloads, indefinitely.
- The name lasted as long as the probation. A delay of 500 ms also causes repeated suspicions, which double the probation up to 32 s. Each later
  suspicion of 100 ms renews it, and the next slow probe named the agent again.

**Fix.** On probation, an agent is named, and its probation extended, only while at least four of its last eight ticks are slow. The probation
for repeated failures is unchanged, so workloads can still return up to 32 s after the name has gone.

| Time from the end of the delay until `status` no longer names the agent | Before | After |
|---|---|---|
| The test with its delay held 4 s longer, beside busy loops and random freezes, 11 runs each | 3.5 to 33.6 s | 1.7 to 3.9 s |

A log node recovered in 3 to 11 s in all runs, before and after. Its evidence decays in each tick without a finding, and an idle disk's
latency halves in each tick, so neither needs traffic.

**What failed.** About 90 runs did not reproduce the full 60 s: alone, beside other process tests, beside 32 busy loops, and with random freezes
of 10 to 800 ms of single nodes, the proxies or all processes. Most runs pass at once, because the name is absent while the agent is suspected.
Contention for the disk was not tried. One run timed out before the workload had left the node: see
[the slow leader](slow-leader-stays.md).

**Tests.** `occasional_slow_answers_do_not_extend_a_probation` and `an_agent_on_probation_for_failures_is_named_only_while_it_is_slow`.
