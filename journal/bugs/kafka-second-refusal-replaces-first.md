# Two refused batches and a lost response stop an aiokafka producer

**Found by** a model's independent test with aiokafka under packet loss and gateway restarts.

**Symptom.** Two consecutive batches had key conflicts, and the second one's response was lost. Every later record of 11 of 36 producers
then failed with `OutOfOrderSequenceNumber` (6 shards). No record was lost or repeated.

**Cause.** A shard keeps one `refused_end` for a stream, and `store_refusal` selects a random shard. If it selects the same one twice, the
second batch's end replaces the first one's. The second batch's retry then looks like a gap, which seals the epoch. aiokafka never raises it.

**Open.** No fix was tried. Storing the refused batch's first sequence too, and accepting a batch at either bound, would change a stored
format, and no time was left to test that.

The same test showed that aiokafka 0.15 reports both `INVALID_RECORD` and `UNKNOWN_SERVER_ERROR` as `UnknownError`. docs/kafka.md now says so.

**Test.** `a_producer_that_keeps_its_epoch_continues_after_a_retry_of_its_second_refused_batch` is expected to fail.
