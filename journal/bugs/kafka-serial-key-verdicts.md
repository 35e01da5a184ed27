# A Java producer with idempotency keys and many topics almost stopped beside slow disks

**Found by** a model's independent test of the fix in kafka-late-conflict-fences.md, which caused it.

**Symptom.** One producer sent 100 records/s to 24 topics while each write took 130 ms. It received 9 to 25 acknowledgements in 15 s,
against over 1,400 before that fix. No record was lost or repeated.

**Cause.** The Java client puts all topics into one request. The gateway awaited each batch's commit before it started the next batch, so
the request and each retry exceeded the client's timeout.

**Fix.** The gateway starts all batches of a request, and then awaits their key verdicts before it reads the next request. The other
topics' results are in the same response as a conflict, so the producer renumbers no saved batch. A request that repeats a partition
still waits between those batches. A conflict that must stay retriable also withholds the other topics' definitive errors.

**Test.** `a_request_starts_all_batches_before_it_awaits_their_key_verdicts`.
`a_request_that_repeats_a_partition_saves_no_batch_after_a_key_conflict` checks the remaining wait.
