# `status --check` passed beside a gateway that saved nothing

**Found by** a model's independent test of the operator's tools, on release 0.3.0.

**How it showed.** One gateway's `identity.pem` was forgotten during `rotate-ca`. The log nodes refused it, and `status`
showed it as up.

**Cause.** The probe accepted any HTTP or TLS answer to `/healthz`.

**Fix.** `status` also requests `/readyz`, without a token. A 503 is a problem if the gateway is not draining and a
shard answers the reporter. The readiness probe now sends the shards an empty report instead of a status request,
because each console refresh causes one on every gateway.

**Rejected.** Listing the gateways' heartbeats in each shard's status needs a format version, and a new leader has none.

**Tests.** `status_reports_a_gateway_that_reaches_no_log_node` in
`crates/cli/tests/cluster/interface/gateway_outages.rs`.
