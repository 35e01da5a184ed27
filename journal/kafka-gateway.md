# Kafka on the gateway

## Decisions

| Problem | Chosen | Rejected, without building it |
|---|---|---|
| Clients must discover every gateway | Kafka shares the HTTP port; its first byte is 0 | A second port needs a new field in the cluster map and in every existing `node.toml` |
| A consumer with a key prefix never reaches the high watermark | A control batch at the last offset | A watermark for each prefix is unbounded state |
| A quiet application's offset falls behind the horizon | The shard knows each application's last output, and moves a later offset to its tail | `OFFSET_OUT_OF_RANGE`, after which the default reset can skip outputs |
| A coordinator fails | The stored generation names its members, which commit and rejoin | Forgetting the members gives partitions two owners and refuses the last commits |
| Record batches | A borrowing codec, compared with `kafka-protocol` by property tests | That crate's codec builds a map for each record and decompresses without a limit |

## What clients did

- The kafkajs producer failed the first fault test. With no open connection it retries only its bootstrap
  addresses, and it had one. The test now gives it two; the other clients have one.
- sarama 1.22 sends `OffsetCommit` version 1 without negotiation, which `kafka-protocol` lacks. The gateway
  decodes it itself.

## Measurements

500,000 inputs/s, one run each, every output checked. No run had a quiet machine.

| Setting | Client | Inputs/s | p50 / p99 ms |
|---|---|---|---|
| Six 8-core machines, 2 ms round trip, TLS | Rust client, two runs | 501,000 and 499,000 | 21 / 57 and 21 / 208 |
| | conda-forge's librdkafka, 1 idempotent producer, two runs | 187,000 and 134,000 | Overloaded |
| | The same without idempotence | 326,000 | Overloaded |
| | 4 and 16 idempotent producers | 413,000 and 409,000 | Overloaded |
| 32 cores, load average 56 | conda-forge's librdkafka, 1 idempotent producer | 200,000 | Overloaded |
| | The confluent-kafka wheel's librdkafka | 533,000 | 28 / 240 |
| 32 cores, load average 75 | The same | 197,000 | Overloaded |
| | Rust client | 487,000 | 230 / 2,130 |

The gateway was the first suspect, wrongly: it used 0.6 to 1.3 CPU seconds per million inputs in most
runs, while librdkafka's broker thread used a whole core. The build of librdkafka mattered most.

More input partitions would let one producer keep more batches in flight. That is unmeasured, and a
round-robin partitioner would then reorder a key's records.

## A consumer that never caught up

In one run at 500,000 inputs/s, the librdkafka consumer fell behind and stayed at about 200,000 outputs/s. The gateway's reads
of history were the suspect, wrongly. librdkafka pauses its fetches for `fetch.queue.backoff.ms` whenever 100,000 messages wait in
its own queue. A Python consumer read 2 million stored outputs at 148,000 to 151,000 per second with the default of 1 s, with a
gap of 0.7 s in every second. With 10 ms it read 388,000 to 401,000 without a gap (three alternating runs each).
