# An idle Python client reported an unknown outcome without a fault

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** After two idle minutes, `append_many` failed with `producer_expired` and the outcome `unknown`.

**Cause.** It reused a connection that the gateway had closed. That attempt counted as unknown, so the expired producer
could not be replaced.

**Fix.** The client discards an idle connection that is readable or has been idle for 60 s, half of the time after
which a gateway closes it. A proxy that closes one at the moment of a request still causes an unknown attempt.

**Test.** `test_sends_no_request_on_a_connection_that_the_gateway_has_closed`.
