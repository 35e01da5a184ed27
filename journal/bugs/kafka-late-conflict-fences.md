# A late key conflict and a gateway restart fenced a Java producer

**Found by** a model's independent test with the Java client under gateway restarts.

**Symptom.** 4 of 6 producers that reused an idempotency key in every 100th record ended with `ProducerFencedException`. No record was
lost or repeated.

**Cause.** The batches behind the conflicting one were already sent to the shards. The producer renumbered them after the error. If their
acknowledgements were lost, the next connection saw a repetition.

**Fix.** A connection starts no other batch until one with idempotency keys is saved. The batches behind a conflict are then not saved, as
after any other error. The lookup also finds every conflict with the connection's earlier batches, so those get `INVALID_RECORD`.

**Rejected.** Waiting only for an earlier batch of the connection with the same key. It keeps the pipelining, but misses other producers.

**Cost.** Batches with idempotency keys are no longer pipelined: each takes one read and one commit. Other batches are unaffected.
One Java producer with default batching and a key on each 100-byte record saved 14,100 to 17,700 records/s, against 21,200 to 30,600 before
(three alternating runs of the test profile on four cores of a loaded machine).

**Test.** `a_key_conflict_within_a_batch_or_a_pipeline_is_never_acknowledged`, which now has a third batch and accepts only `INVALID_RECORD`.
