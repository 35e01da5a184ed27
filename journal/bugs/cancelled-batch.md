# Later batches overtook a cancelled one

**Found by** a model's independent test of the clients, against separate processes.

**Symptom.** After a timeout around `submit_batch`, a workload had a gap of 740 records, and no result was an error.

**Cause.** Each part is queued before the next one waits for buffer space, and dropping the future left the producer
usable.

**Fix.** A guard fails the producer if the future is dropped after its first part. Acquiring all space first was
rejected: a batch can exceed the buffer, and would hold the space of healthy shards while it waits for an unavailable
one.

**Test.** `a_cancellation_inside_a_batch_fails_the_producer`.
