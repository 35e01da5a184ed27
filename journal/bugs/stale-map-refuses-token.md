# A gateway with a stale map refused valid tokens and topics

**Found by** models' independent tests of the Kafka connector and of the HTTP API, on release 0.3.0.

**How it showed.** A gateway that was cut off answered 401 to a new token, so the Python client stayed with it. After a
restart beside one outdated log node, a Java consumer exited and librdkafka failed 325 of 580 records with an unknown
topic.

**Cause.** `refresh_map` dropped the error of its request and returned the cached map. The Kafka side doubted the map
only if the gateway was isolated, which a single gateway never is.

**Fix.** The refresh returns its error. HTTP then answers 503, Kafka's authentication closes the connection, and
`Metadata` answers `LEADER_NOT_AVAILABLE`.

**Cost.** While the metadata group is down, a wrong token also gets 503 instead of 401.

**Tests.** `an_unknown_token_or_topic_is_retryable_without_the_metadata_group` in
`crates/cli/tests/cluster/interface/gateway_outages.rs`.
