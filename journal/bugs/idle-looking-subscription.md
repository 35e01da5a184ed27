# A subscription looked idle while its shard was frozen or its gateway was cut off

**Found by** a model's independent test of the HTTP API and the clients, and a model's recorded history under random
partitions, on release 0.3.0.

**How it showed.** With a shard's leader and a follower frozen, a stream sent idle cursors for 105 s. Subscribers of an
isolated gateway got no outputs for 22 s beside healthy gateways.

**Cause.** An accepted subscription had no deadline, and relied on a disconnection or a new leader. An isolated gateway
moved only its Kafka clients.

**Fix.** The client probes a shard whose subscriptions have been silent for 3 to 6 s with a further subscription without
credit. If that has no answer in 3 s, it subscribes again, and fails at its timeout. An isolated gateway ends and
refuses the HTTP streams of the shards that it does not reach, unless the other gateways answer that they are not ready
either. It also fails `/readyz` if another gateway reaches more shards.

**Rejected.** Heartbeats from the leader would need a format version, because an old leader sends none. Repeating the
subscription itself as the probe would restart a slow read of the archive for ever.

**Cost.** One read barrier every 6 s for each client and idle shard with a subscription.

**Tests.** `a_subscription_fails_while_its_shard_is_frozen` and
`an_isolated_gateway_ends_its_streams_only_if_another_can_serve` in
`crates/cli/tests/cluster/interface/gateway_outages.rs`.

**A regression.** A model's independent test found that streams ended just after a shared outage of 6 s: the other
gateway was ready before this one's next round showed the recovery. A stream now ends only if its gateway is still
isolated two rounds after the probe. Test: `a_stream_outlasts_short_outages_that_both_gateways_share`. If no other gateway
answers, a shared outage looks like a partition, and the stream still ends with a retryable error.
