# A node was once still reported as degraded a minute after its delay had ended

**Found by** a full run of the checks, at commit 96303481.

**Symptom.** `delayed_leader_and_owner_are_named_and_replaced` timed out while it waited for the recovery. Its message did not say whether the
node was the leader or the agent. Until the end, every log node suspected the others every few seconds, and each process had taken about
0.5 s to start, so the machine was probably stalling.

**Cause.** Unknown. One candidate, from reading: an agent's probation lasts up to 32 s, and a single slow tick in any shard names the agent
and extends it by 2 s, so a noisy machine can prolong it.

**What failed.** 57 further runs did not reproduce it: alone, beside other process tests, eight on four cores, beside 32 busy loops on eight
cores, and with random freezes of 20 to 150 ms. Beside the busy loops, one run of 12 timed out earlier, before the workload had left the node.

**Change.** None in the product, or in the test's limits. The failure now names the node and the cause that `status` reports.
