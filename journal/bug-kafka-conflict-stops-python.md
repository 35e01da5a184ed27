# A key conflict stops a kafka-python or aiokafka producer

**Found by** a model's independent test of the fix in bug-kafka-key-conflict.md. It is open.

**Symptom.** After one record with a conflicting idempotency key, or any invalid one, every later record fails. None is lost silently.

**Cause.** `INVALID_RECORD` uses no sequences, and neither client raises its epoch. kafka-python keeps the error as fatal, and aiokafka
continues with the next sequence.

**Considered, not built.** Acknowledging the conflict is the loss that was fixed. Accepting the sequence after a refused batch would
help only aiokafka, and the Java client and librdkafka have such batches in flight and renumber them, so they would be repeated.

**Test.** The expected failure `a_producer_that_keeps_its_epoch_continues_after_a_key_conflict` sends aiokafka's requests.
