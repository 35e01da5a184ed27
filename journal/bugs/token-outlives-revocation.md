# Expired and revoked tokens kept working

**Found by** a model's independent test of the HTTP API and the clients, on release 0.3.0.

**How it showed.** While the metadata group had no majority, an expired token's streams kept receiving outputs. A
gateway that was cut off held the append of a token that had been revoked 5 s earlier, and saved it when it reconnected.

**Cause.** Streams waited only for the token's removal from the map. A gateway trusted its map however old it was.

**Fix.** A gateway's streams also end at the expiry. Every gateway now sends heartbeats, also the only one. After 3 s
without an answer from a shard's leader, it holds new requests until it has refreshed its map or a leader answers, and
checks their token again.

A shard's leader ends a client's subscriptions at the expiry too, and checks the token again before it answers a
waiting read. A log node sends a new map to its peers at once instead of with the next keepalive, before which 5 of 20
new tokens were refused and 19 of 20 revoked ones accepted.

**Rejected.** Confirming the map at the metadata group would put that group on the data path. An answer from any log
node proves nothing, because it can be on the gateway's side of the partition. Refusing at once would end the 30 s in
which a gateway hides an outage.

**The first 3 s.** A request that arrived within 3 s of the disconnection was still checked against the cached map, as was
every request while format version 2 was active. A gateway cannot know sooner that it is cut off, but the revocation can
wait. It now returns once each gateway's heartbeat names a map without the token, which a gateway sends at once, or after
3 s for a gateway without a heartbeat. Before format version 4, heartbeats name no map, so it always waits 3 s. Under
version 2, an empty report of throttles shows the contact.

**Limit.** A gateway that reaches only log nodes which are themselves cut off from the metadata group keeps its map. To
refuse its requests, every outage of that group would have to stop the data path.

**Cost.** During an outage of all groups, a request can wait 30 s for this check before its own 30 s begin. A single
gateway sends each shard one heartbeat a second.

**Tests.** `an_expiry_ends_a_stream_without_the_metadata_group` and
`a_gateway_that_reconnects_saves_no_record_of_a_revoked_token` in
`crates/cli/tests/cluster/interface/gateway_outages.rs`.
`an_expiry_ends_subscriptions_and_waiting_reads_without_the_metadata_group` in `native_tokens.rs` beside it, and
`sends_each_new_map_once_and_before_the_next_keepalive` in `crates/log/src/lane_io/peers.rs`.
