# A Java producer's records were saved twice after a late key conflict

**Found by** a model's independent test with the Java client under packet loss. The fix in kafka-key-conflict.md caused it.

**Symptom.** One gateway saved batches, and its responses were lost. The producer moved to a second gateway, where two records in flight
had one idempotency key and different payloads. Other records were then saved twice and acknowledged: 168 and 213 in two runs of 70 s.

**Cause.** There were two defects.

- The shard's verdict became `UNKNOWN_SERVER_ERROR` without passing `fail_run`, which withholds a definitive error until the connection
  has seen the producer's oldest batch. The producer renumbered the batches that the first gateway had not answered.
- `RepetitionGuard` exempted those batches, because a connection counted every sequence below its last acknowledgement as acknowledged.

**Fix.** The gateway awaits the verdict, and passes a conflict to `fail_run` like any other error. A connection that has not seen the oldest
batch exempts only the range that it has acknowledged itself.

**Rejected.** Replacing only the conflict's code with `REQUEST_TIMED_OUT`. librdkafka takes the next batch's acknowledgement to cover the
conflicting record. If the next batch fails too, it is saved without an acknowledgement, and its renumbering fences the producer.

**Cost.** See kafka-late-conflict-fences.md.

**Tests.** `a_key_conflict_between_producers_is_retriable_before_a_retry_of_the_oldest_batch` and
`an_acknowledgement_does_not_exempt_the_batches_of_an_earlier_connection`.
