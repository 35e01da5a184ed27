# One unavailable shard blocked Kafka clients on the others

**Found by** a model's independent test of the Kafka connector. The producer's case was a known issue.

**Symptom.** While one shard of six had no majority, a new Java consumer received nothing in 75 s, and a new producer saved nothing, also
for keys of the other shards.

**Cause.** `ListOffsets` waited 20 s for every partition, and its connection serves nothing else meanwhile. A producer's id came from a
random shard, and its pipeline started only with every shard's report.

**Fix.** A shard that has missed three rounds of the gateway's heartbeats has an outage. `ListOffsets` then refuses its partitions at once,
and ids come from other shards. A producer whose id is younger than the outage has no part there, so in its first epoch it starts without
that report. A batch with a key in that shard starts the pipeline again, with it.

**Rejected.**

- A timeout of 1 s for each partition. Admin clients do not retry, and would fail during every election.
- Starting any producer whose reports account for all earlier sequences. After a timeout, kafkajs gives a batch's sequences to another
  call. The unavailable shard can hold the first batch, whose retry would then be saved again.
- The gateway's clock for the id's age. The simulator's runs would depend on the date, so the gateway allocates an id to read a shard's time.

**A second fix.** The Java client and librdkafka never give a sequence of one epoch to other records, and name themselves in `ApiVersions`.
For them, the unavailable shard can hold only batches that they will retry unchanged. Such a producer of any age now starts without
that shard if the other reports account for all earlier sequences. It stops waiting for a report once the shard has an outage.
Nothing new is stored or sent.

That fix first read the name only before authentication, where its test sent it. A model's independent test with the stock Java client
showed that this client names itself only afterward. The gateway now reads both requests, and the test sends each client's real order.

**What remains.** Any other producer from before the outage waits once it needs a new pipeline, for the reason above. So does one in a later
epoch, which every shard must fence, and one whose last batch had a key in that shard: the other shards cannot tell whether that part is
saved. Any producer waits behind a batch with a key there, because it has one sequence for all keys.

Two ways to start any earlier producer without that shard were designed and not built.

- Store the sequences that were saved without the shard, and compare them with its parts when it returns. That prevents the duplicate, but
  only by failing the kafkajs producer for good, where today it waits. The gateway sees the same with and without such a part.
- Start a producer that no available shard has registered before. It covers only a first batch, and is wrong for a producer that began
  before format version 4, whose pipelines did not register.

**Tests.** `a_new_client_uses_the_available_shards`, `an_earlier_producer_with_stable_sequences_uses_the_available_shards`, and the expected failure `an_earlier_producer_uses_the_available_shards`.
