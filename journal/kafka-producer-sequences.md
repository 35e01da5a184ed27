# Sequences of idempotent Kafka producers

## Problem

A Kafka batch spans shards, so each shard sees sparse sequences. Batch 1 can stall in a frozen gateway
while batch 2 passes through another. librdkafka also takes the acknowledgement of batch 2 to cover a
batch 1 that timed out, so acknowledging batch 2 early loses batch 1 without any error.

## Options

| Option | Cost | Result |
|---|---|---|
| Register each batch on a home shard, then send the parts | Two commits in series for each batch | Not built |
| Register and send in parallel | One commit, and one more command | Not built. A registration does not prove that the parts are saved, so a new gateway must ask every shard anyway. |
| No home shard: a connection's first batch asks every shard for its recent parts | One commit; one more for a new connection | Chosen |

The earlier records are all saved exactly if the shards' record counts sum to the batch's first sequence.
Each part also carries the end of the prefix that its gateway knows to be complete, so a shard keeps only
the parts in flight. The price is that a new connection needs every shard.

## Model check

`crates/kafka/tests/sequence_model.rs` runs the production types with two shards.

| Configuration | States | Result |
|---|---|---|
| 3 batches, 2 connections | 12,903 | Passes |
| 2 epochs | 2,154 | Passes |
| 4 batches | 88,354 | Passes |
| 3 connections | 2,092,761 | Passes |
| Without the predecessor, or without the question to all shards | | Records are reordered or lost |
| Acknowledging batches independently | | An acknowledgement covers an unsaved batch |
| A definitive error for every gap | | A partly saved batch gets it, and its producer would renumber it |

Wrapping has unit tests and is not in the model. kafka-producer-errors.md covers expiry, definitive errors and the
workload quota, for which the first design was wrong.
