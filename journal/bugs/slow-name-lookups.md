# Slow name lookups stopped output

**Found by** a model's independent test with failing name servers, on release 0.3.0.

**How it showed.** With lookups of 5 s and one dead log node, 11 of 48 workloads had no output after 90 s. Timeouts of a
dead node's name alone stopped all 48 after the agents restarted.

**Cause.** Each connection attempt queued its own lookup in a small pool. Attempts repeat every 2 s, so the queue grew,
and no result arrived before its attempt had ended.

**Fix.** The resolver keeps each name's last addresses, which an attempt dials at once. Each name has at most one lookup
in progress, on its own thread. An attempt that is still dialing starts again if the addresses have changed.

An S3 connection's timeout of 2 s also includes its lookup. It uses the last addresses once the lookup has taken 1 s.

A later independent test found that the probes of gateways still looked up the name within their timeout of 2 s. With one silent
name server, `status` reported every gateway as unreachable, and a gateway ended its streams in an outage that its peers shared. A
probe now resolves the name first, and uses the last addresses after 500 ms. `a_slow_lookup_fails_no_probe` tests it.

**Limit.** A process's first connection to a name waits for the lookup, which `status` allows 12 s for a gateway.

**Cost.** A name that no longer resolves keeps its last addresses. The certificate check refuses another node there.

**Tests.** `a_blocked_lookup_delays_neither_other_names_nor_its_known_addresses` in `crates/transport/src/resolver.rs`.
`uses_the_last_addresses_while_a_lookup_is_blocked` in `crates/storage/src/archive/host_resolver.rs`.
