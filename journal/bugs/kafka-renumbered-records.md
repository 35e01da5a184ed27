# librdkafka's renumbered records were saved twice

**Found by** the simulator (another topic's error) and a model's test with stock clients (a message timeout). It was a known issue.

**Symptom.** 43 of 48 acknowledged records were saved twice after one record's timeout, and 14 of 15 after an invalid record in another
topic.

**Cause.** librdkafka raises its epoch and renumbers records whose outcome is unknown. A new epoch erased what the shards knew.

**Fix.** From format version 4, a shard's history survives an epoch, with a hash of each batch's first and last record that has no
idempotency key. Those two suffice although batch boundaries move, because a timeout removes only a prefix. A producer resends in order,
so only a shard's first new part needs the comparison. A match is not dropped, since a new record can be equal: the producer fails.
No code is fatal to both clients, so the first answer is `OUT_OF_ORDER_SEQUENCE_NUMBER`, and the answer to a further epoch is
`PRODUCER_FENCED`. Batches that the connection has acknowledged are exempt; otherwise a stream of equal records within one millisecond
would fail after any invalid record.

**Tried and rejected.**

- Withholding an error until the other topics' backoff of 1 s has passed. It is a guess about timing, and does not cover timeouts.
- The timestamp as the seed of XXH3. Short records with adjacent keys and timestamps collided in the first test.

**Cost.** The producer stops where it used to duplicate, and the application must create another. The gateway hashes each record once more.

**Tests.** `a_new_epoch_that_repeats_an_unacknowledged_record_fails`. The simulator's librdkafka now has its exponential backoff, and may
no longer repeat a renumbered record.
