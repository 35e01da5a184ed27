# A Kafka record with a conflicting idempotency key was acknowledged

**Found by** a model's comparison of the documents with the promises. It was a known issue.

**Symptom.** The record's batch succeeded, the record was not saved, and only `status` said so.

**Cause.** A shard finds the conflict when other shards have saved their parts, and a response has one result for the batch.

**Fix.** The gateway looks the keys up before it sends any part, and refuses the batch as it does an invalid one. That needs no format
version. A record in flight can still take the key first. From format version 4 the shard then marks the batch in its history, so that
the first response and every retry get `UNKNOWN_SERVER_ERROR`. The later batches succeeded, which
kafka-late-conflict-fences.md has changed.

**Rejected.** Only the shard's verdict: every conflict would leave a failed batch mostly saved. Waiting for earlier batches before the
lookup: it ends pipelining, and still misses other producers.

**Cost.** A batch with idempotency keys waits for one read of its shards, during which its connection starts no other batch. The cost in
throughput was not measured.

**Tests.** `an_idempotency_key_is_saved_once_and_its_conflict_is_reported` and
`a_key_conflict_within_a_batch_or_a_pipeline_is_never_acknowledged`. The simulator no longer accepts an acknowledged conflict.
