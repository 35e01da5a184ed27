# Python never returned a state that took over 12 s

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** HTTP returned a state after 19 s. `get_state` with `timeout_s=60` raised `connection_failed` after 60 s.

**Cause.** Every attempt of a read ended after 12 s, whatever `timeout_s`.

**Fix.** After one attempt has timed out, the next can last until 12 s past the operation's deadline, which was already
the latest end of an operation. That covers `get_state`, `query`, `list_faults` and the reads of logs and workloads.
A long first attempt was rejected: behind a load balancer, only its timeout leaves a frozen gateway. Doubling the
timeout was rejected too: with `timeout_s=60`, no attempt would exceed 48 s.

**Cost.** A slow read runs twice, and takes 12 s longer than over plain HTTP.

**Test.** `test_a_read_can_outlast_the_attempt_timeout`.
