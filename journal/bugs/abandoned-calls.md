# Abandoned calls blocked a gateway for every application

**Found by** a model's independent test of the HTTP API and the clients, on release 0.3.0.

**How it showed.** Callers of a paused application used a long `wait` and disconnected. 20 s after the last one, other
applications got 429, and so did `resume`.

**Cause.** Dropping a request's future cancelled nothing, and one limit of 65,536 requests covered all applications.

**Fix.** Dropping the future of a workload's read removes it from the client within 100 ms, and sends `Unsubscribe` with
its id. A leader already cancelled a read for that, and now also cancels a call. Both ends remove all cancelled requests
in one pass, because one pass for each would take quadratic time when many callers leave together. Waiting reads count
toward a limit of their application, and no longer toward that of the other requests.

**Limit.** A leader of release 0.3 keeps a cancelled call until its `wait` ends, within its application's limit.

**Test.** `waiting_calls_block_no_other_request_and_end_with_their_callers` in
`crates/cli/tests/cluster/interface/calls.rs`.
