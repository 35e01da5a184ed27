# A Kafka producer failed after an idle day

**Found by** the simulator's Kafka variant, seed 1052, and again with seed 5100000450.

**Symptom.** librdkafka's first batch after 26 hours got a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER`. Nothing was lost.

**Cause.** A shard removed the stream between a resumption and its first part, and with it the pipeline's registration. The fenced part
still counted as activity, so the next resumption took the missing state for a gap instead of a removal.

**Fix.** A refused part does not count as activity. Only format version 4 has such parts. The first fix covered only an entry without earlier
parts. In the second seed, an entry that had some hid the removal by two other shards.

**Tests.** `a_fenced_part_does_not_hide_the_removal_of_its_stream` and `a_refused_part_is_no_activity_of_a_stream_that_has_earlier_parts`.
