# A bulk call outlasted its `wait` when its shard failed

**Found by** a model's independent test of the HTTP API, on release 0.3.0.

**How it showed.** 2,000 records with `wait=3s` were saved, and their shard then lost its majority. The receipts took 66
s.

**Cause.** After the deadline, each record still asked the shard for its outputs, 16 at a time, with a timeout of 500
ms.

**Fix.** After the deadline, a response no longer asks a shard that has once failed to answer.

**Rejected.** Asking no shard after the deadline would omit outputs that committed in time whenever the caller reads
slowly.

**Tests.** `a_bulk_call_returns_its_receipts_when_its_shard_fails` in
`crates/cli/tests/cluster/interface/gateway_outages.rs`.
