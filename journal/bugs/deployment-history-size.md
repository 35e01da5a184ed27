# One application's deployments stopped every application

**Found by** a model's independent test of storage and limits, on release 0.3.

**Symptom.** After 130 canaries of 1,000 keys of 256 bytes, no restarted agent got any workload. The leaders logged "the
frame is too large" for each connection, and neither a restart nor a command helped.

**Cause.** A leader sent all deployments of all applications in one frame on each new connection to an agent.
`ListDeployments` had the same mistake, and an oversized response closed its connection.

**Fix.**

- Agents receive deployments in pages of 1 MiB, and without canary keys, which only the shard uses. Older agents accept both.
- `ListDeployments` returns pages of that size. A deployment waits for its own entry instead of polling the whole history.
- An oversized response becomes an error, and the connection stays open.
- Paging alone would leave every replica's memory unbounded. Above 32 MiB for one application, a size that never worked,
  the leader refuses a deployment with more than 4 KiB of keys and receivers. A plain limit would have left the application
  without any deployment for good, because none is ever removed.

An affected cluster recovers when its log nodes run this release.

**Cost.** That limit, and one request for each MiB of a listing.

**Tests.** `large_canaries_stop_no_application_and_are_listed` and `replaces_an_oversized_response_with_an_error`.
