# A stream outlived its silent client

**Found by** a model's independent test of the HTTP API and the clients, on release 0.3.0.

**How it showed.** 130 s after a firewall began to drop a client's packets, its streams were still open.

**Cause.** The kernel sends no keepalive probe while data is unacknowledged, and a stream writes a heartbeat before the
first probe is due.

**Fix.** Every 5 s, a connection reads its `TCP_INFO`. It closes if the kernel is repeating data or probes and nothing
has arrived for 55 s.

**Rejected.** `TCP_USER_TIMEOUT` also closes the connection of a healthy client that does not read for that long.

**Tests.** `closes_the_stream_of_a_silent_machine_but_not_of_a_slow_reader` in `crates/gateway/src/server.rs`.
