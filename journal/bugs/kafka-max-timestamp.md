# A query for the newest output returned the oldest

**Found by** a model's independent test of the Kafka connector.

**Symptom.** librdkafka's `list_offsets` with `OffsetSpec.max_timestamp()` returned offset 0 of 10.

**Cause.** The query is the timestamp -3, which belongs to version 7 of `ListOffsets`. librdkafka also sends it in version 5, and the
gateway took it for a time.

**Fix.** A timestamp below -2 gets `UNSUPPORTED_VERSION`.

**Test.** `a_consumer_reaches_the_end_of_what_it_may_read`.
