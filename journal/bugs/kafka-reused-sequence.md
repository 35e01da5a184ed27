# A batch under a reused sequence was acknowledged and not saved

**Found by** a model's independent test of the Kafka connector, with a raw client and with kafkajs.

**Symptom.** Other records under a sequence older than the latest batch got error 0 and were not saved. kafkajs sends such batches
after an error when its `send` calls overlap, and lost one or two acknowledged records in each run.

**Cause.** A shard called any batch below its saved end a duplicate, and dropped each checksum as soon as a later batch was sent.

**Fix.** From format version 4, a shard keeps its last 10 batches of each producer (`protocol/src/kafka/history.rs`), and a duplicate
needs an equal entry. The gateway compares each batch with all shards' entries, because two batches under one sequence can belong to
different shards. Batches saved before the activation, or whose shard has expired the producer, keep the old rule: a refusal would
make the Java client renumber a true retry.

A comparison does not see a part that is still in flight. kafkajs gave such a batch's sequence to the next call, both were saved on
different shards, and the first was retried under a later sequence. A resumption now registers its pipeline, and shards save no new
part of any other.

**What remains.** While kafkajs has calls in flight to two gateways, it can retry a saved batch under the next sequence, with a new
timestamp. Two awaited calls with equal records send the same bytes, so no broker can tell them apart. After a freeze of two log nodes,
24 such producers saved no record twice with one gateway (14 and 36 before), and 1 or 2 in each of five runs with two. In one trace a saved batch
had lost its response under sequence 21, a call to the second gateway raised the counter past it, and its retry came under 31. Other calls
had been refused under 21 before, so a shard could mark that batch and refuse its content later. That was not built: it covers only
such histories, and refuses an equal record that is new.

No fix exists for that. In one history, call A is saved under sequence 0 at one gateway and its response is lost. Call B takes
sequence 1 for another gateway, and its request is lost. A's failure lowers the counter from 2 to 1, and A is retried under 1. In the
other history, A's response arrives, and the application sends an equal record. The gateways receive the same bytes, and must save one
record in the first and two in the second. A retriable error distinguishes nothing, because both clients resend the same batch. A final
one would stop every awaited producer of equal records, which the manual permits. Naming one leader for all gateways does not help
either: kafkajs locks each broker separately, so the calls overlap at any failover.

**Cost.** A producer has an entry on every shard, charged as 896 bytes instead of 256. A resumption stops early dispatch for one entry.

**Tests.** In `interface::kafka::repetitions`: `only_an_equal_batch_is_acknowledged_under_an_earlier_sequence`,
`a_delayed_batch_is_not_saved_after_its_sequence_was_reused`, and the expected failure
`a_retry_under_the_next_sequence_of_its_epoch_is_saved_once`.

**Later.** [Another attempt](../ambiguous-requests.md) has the current state of the remainder.
