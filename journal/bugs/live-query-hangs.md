# A polled live query answered 503 for ever

**Found by** a process test that failed now and then, and a model's independent test of live queries, which showed that the test was right.

**Symptom.** Without any fault, a query of an idle, fully processed workload failed with "the workload is behind", with equal required and
processed offsets, for as long as someone polled it. Another argument was answered at once.

**Causes.** Requests with one argument share an evaluation, and each new request kept a stuck one alive.

1. A decided evaluation ignores later commits. When it restarted for its remaining waiters, it kept its old list of commits, so the next
   answer was at an offset that it never saw commit.
2. An agent dropped a query after 10 s without a reply, because the leader was assumed to have given up. A later waiter had not, and the
   leader never asks one connection twice.

**Fix.** A restarted evaluation begins at the workload's committed position, and an agent replies to every query, without an answer if it
has expired. No timer was added as a safeguard, because each request to an agent now has a reply or a disconnection.

**Tests.** `live_queries` in the agent scenarios has one for each cause.
