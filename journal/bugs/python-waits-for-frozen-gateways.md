# Python waited 12 s for each frozen gateway

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** With two of three gateways frozen, a call took over the promised 15 s.

**Cause.** Only an attempt's timeout selected the next gateway. It cannot be much shorter, because a healthy gateway
is silent for up to 6 s during a call or a subscription.

**Fix.** With several URLs, a connect, read or write that makes no progress for 2 s probes `/readyz`, with a timeout of
2 s. If the gateway is not ready and another one is, the attempt fails, and the retry goes to the ready one. A draining
gateway keeps its requests. So does an older gateway that has received a change which cannot be repeated. The probes end
after 12 s of silence, so that a short freeze cannot fail a long dry run that has no time left for a retry.

**Cost.** One probe every 2 s for each waiting request, including an idle subscription. A failover takes 2 s, plus 2 s
for each frozen gateway. With a single URL, it still takes 12 s.

**Tests.** `test_leaves_frozen_gateways_before_the_attempt_timeout` and
`test_keeps_a_slow_request_unless_another_gateway_can_do_better`.
