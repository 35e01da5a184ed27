# A key conflict stops a kafka-python or aiokafka producer

**Found by** a model's independent test of the fix in kafka-key-conflict.md. It is partly fixed.

**Symptom.** After one record with a conflicting idempotency key, or any invalid one, every later record fails. None is lost silently.

**Cause.** `INVALID_RECORD` uses no sequences, and neither client raises its epoch. kafka-python keeps the error as fatal, and aiokafka
continues with the next sequence.

**Fix, for aiokafka.** Accepting the sequence after a refused batch at once would repeat records, because the Java client and librdkafka
have such batches in flight and renumber them. But they never retry one in the old epoch, and aiokafka does. So the first attempt still
gets a retriable error, and the retry continues the stream with a new `start`, like an expired one. It needs format version 4, whose
resumption fences any delayed part of the refused batch. The cost is one retry backoff.

At first only the refusing connection knew the gap, so a producer that reconnected failed. The gateway now stores the refusal in one
shard before it answers, and a resumption reads every shard. That costs one commit for each refused batch. If the write fails, the
producer still gets its error, and can continue on that connection.

**What remains.**

- No fix exists for kafka-python 3.0. Its `classify_batch_error` makes every final code fatal to the producer, whatever the broker, except
  `OUT_OF_ORDER_SEQUENCE_NUMBER`, `UNKNOWN_PRODUCER_ID` and `INVALID_PRODUCER_EPOCH`. Those name a false cause, make it drop its other
  pending batches, and make the Java client resend the invalid one. Acknowledging the conflict is the loss that was fixed.

**Tests.** `a_producer_that_keeps_its_epoch_continues_after_a_key_conflict` and
`a_producer_that_keeps_its_epoch_continues_on_another_connection`. The expected failure is
`test_kafka_python_continues_after_an_invalid_record`.
