# An idle Python subscription raised at a second gateway fault without a retry

**Found by** a model's independent test of the clients.

**Symptom.** Behind a load balancer, a subscription without outputs raised when its gateway was cut off 30 to 60 s after a reconnection.

**Cause.** An error in a stream's first 60 s can mean that its outputs were unreadable from the start, so it does not renew the timeout.

**Fix.** A gateway that is cut off says so within seconds, so for that error the limit is an attempt's 12 s. Renewing the timeout at every
such error would retry for ever on a single gateway that stays cut off.

**Tests.** `test_an_idle_subscription_survives_gateways_that_are_cut_off_in_turn` and
`test_a_subscription_fails_while_its_only_gateway_is_cut_off`.
