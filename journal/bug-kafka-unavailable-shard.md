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

**What remains.** A producer from before the outage waits once it needs a new pipeline, for the reason above. Any producer waits behind a
batch with a key in that shard, because it has one sequence for all keys.

Two ways to start an earlier producer without that shard were designed and not built.

- Store the sequences that were saved without the shard, and compare them with its parts when it returns. That prevents the duplicate, but
  only by failing the kafkajs producer for good, where today it waits. The gateway sees the same with and without such a part.
- Start a producer that no available shard has registered before. It covers only a first batch, and is wrong for a producer that began
  before format version 4, whose pipelines did not register.

**Tests.** `a_new_client_uses_the_available_shards`, and the expected failure `an_earlier_producer_uses_the_available_shards`.
