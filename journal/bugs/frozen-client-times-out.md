# `read --follow` exits after its own process was frozen

**Found by** a model's independent test of the clients.

**Symptom.** After SIGSTOP for 30 s, `read --follow` exits with "shard 0 did not answer before the timeout", although the shard was healthy.
`append` from a pipe stops likewise, with a correct unknown outcome. `subscribe` continues. Release 0.3 does the same.

**Cause.** A request's deadline includes the time in which its process did not run.

**Status.** Open, and no fix was tried. Deadlines that exclude a freeze would also let a retry outlast its idempotency key.

**Test.** `a_request_is_retried_after_a_freeze_of_its_own_process`, an expected failure.
