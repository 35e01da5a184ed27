# Errors and expiry of idempotent Kafka producers

## Problem

Release 0.2 acknowledged unsaved batches of a producer that was a day old, because it accepted any gap once the producer's
state could have expired. It also saved 28 of 48 records twice when an invalid batch followed a partly saved one. The model check
had neither expiry nor a client that renumbers.

## What the clients do

Read from `Sender`, `TransactionManager` and `rdkafka_request.c`. The order of retries and librdkafka's message timeout are in
other files, and were modelled from memory.

| Event | Java | librdkafka |
|---|---|---|
| A definitive error | Renumbers the partition's pending batches in a new epoch | Drains, then renumbers those of **all** partitions |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Renumbers if the batch is the next one, or follows an expired one | Fatal for the oldest batch; otherwise renumbers, including the earlier ones |
| `UNKNOWN_PRODUCER_ID` | Renumbers | Fatal on a retry |
| An acknowledgement | Covers its batch | Also covers earlier batches |
| A retry | Only the oldest pending batch | From the oldest pending batch |
| A delivery timeout | Retries the later batches under their sequences | Renumbers the later batches |

## Decisions

**A definitive error needs acknowledgements, not saved batches.** My first idea was to ask the shards whether the earlier batches
are saved. That is not enough: Java sends to a new leader while a batch is in flight to the old one, and renumbers that batch
although it is saved. Only the producer knows what it holds, and a retry reveals it, since both clients retry from their oldest
batch. So the first answer is retriable unless the connection has seen everything since such a retry or since sequence 0. The cost is one
retry backoff.

**A gap seals the epoch.** Reports that show no part of a batch say nothing about parts in flight through another gateway.

**An expired stream continues at the oldest pending batch**, and stores that sequence as its start, below which nothing is a
duplicate. `UNKNOWN_PRODUCER_ID` would be simpler, but is fatal in librdkafka whenever the first attempt met an outage.

**A full table evicts.** Keeping every producer for the horizon and refusing new ones would lock out an application with short-lived
producers for weeks: 32,768 in 30 days is 45 an hour. An evicted producer's batch is taken only if its timestamps show that it is
newer than anything evicted. After the horizon that test is not made, so that a backfill with old timestamps continues.

**The quota refuses a batch before any part is sent.** 0.2 refused one shard's part, so the other parts stayed saved until librdkafka's
timeout renumbered them. Now responses say which shards are at the quota, and the gateway asks those first. A definitive error would
need a seal, which would block clients that reuse the sequence, so the error stays retriable. A full disk refuses the start of a pipeline.

**A key conflict is a warning in `status`.** A response has one result for a batch, and it can be lost, so the shard records the conflict.
bugs/kafka-key-conflict.md later made it an error too.

**Not built: recognizing renumbered records by content.** Two records with equal timestamps, keys and values are legal, so it would
trade duplicates for losses. bugs/kafka-renumbered-records.md fails the producer instead.

## Wrong guesses

- I expected `record_errors` to show librdkafka's users the message about `enable.idempotence`. confluent-kafka, kcat, aiokafka and
  kafkajs print only the code, so `status` and the gateway's log name the token.
- Checking the other topics' batches on the connection failed 15 of 200 seeds: on a new connection they have not been resent yet.
  Such a connection now waits for one retry.
- The first producer model never found the original loss (0 of 100 seeds), with only the gap's condition reverted. It does with
  connections that stall, and with 0.2's resumption after a failed batch and its test of activity reverted too.
- Reverting the quota also crashed leaders in 19 of 100 seeds. 0.2 sent agents the inputs of a part that it then refused.
- Three of 700 seeds failed because the checker demanded too much. Seed 329 had librdkafka's topics on two gateways; seeds 351 and 385
  delayed a request by days.

## Reverted fixes

`tailfold-sim --variant kafka --count 100`, with one fix reverted at a time, before that last correction of the checker. Without a
revert, these seeds passed. Seeds belong to the commit at which they were run; the rates carry over.

| Reverted | Failed seeds | First seeds | Result |
|---|---|---|---|
| No gap after expiry | 27 | 4, 7, 11 | 23 with an acknowledged record lost |
| Definitive errors wait | 28 | 0, 3, 4 | 15 saved twice, 13 with a producer that fails |
| Only the proof of the oldest batch | 1 | 25 | Saved twice |
| Only the check of other topics | 10 | 3, 4, 23 | Saved twice |
| The quota at the gateway | 5 | 7, 49, 54 | Saved twice |
| Idempotence is required | 9 | 14, 62, 65 | Saved twice |
| `idempotency-key` | 51 | 3, 6, 7 | Saved twice, or a conflict saved |
| State lasts for the horizon | 14 | 1, 17, 23 | Saved twice |
| The timestamp test after an eviction | 1 | 8 | Saved twice |
| No part from before a stream's removal | 1 | 75 | Saved twice |
| The seal | 0 of 700 | | The model check finds it (33,287 states with it) |
| A full disk refuses a pipeline | 0 | | The checker accepts this renumbering; a process test finds it |

With all fixes, seeds 25,000,000 to 25,001,199 had no violation of a producer's guarantees.

## With the stock clients

Each producer sent about 9,000 to 10,000 records while gateways and log nodes were killed, or frozen for up to 8 s. None lost an acknowledged record.

| Producer | Saved twice |
|---|---|
| Java, also with invalid records or `delivery.timeout.ms=3000` | 0 |
| librdkafka with `message.timeout.ms=0`, also with invalid records in two topics | 0 |
| librdkafka with `message.timeout.ms=3000` | 287 |
| The same with `idempotency-key` | 0 |

Refusing a new epoch's batch whose timestamps overlap the previous epoch's was considered, and not built. It would refuse every later
batch of a producer that sets one timestamp, and the application's own retry of a refused record would repeat it anyway.
