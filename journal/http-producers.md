# Safe retries over HTTP without a key for each record

## Problem

The Python client gave every record a random idempotency key, only to make its own retries safe. A shard keeps each
key for 24 hours and must look a random one up, although the client retries for 30 s.

## Options

| Option | Why not, or what it costs |
|---|---|
| Increasing keys | They need no lookup, but are still stored. Kept for single records, where a session would cost a second request |
| The sequences of Kafka producers | A retry gets no offsets, which Python's receipts need, and a new gateway must reach every shard |
| One key for each request | Keys belong to a workload, and most workloads have one record in a request |
| The Rust client's sessions, kept by the caller | Chosen. One more round trip when a producer first writes to a shard |

Only the last was built. The shard already returns a batch's original result for a repeated sequence, so the gateway
only has to divide a request into the same batches each time. The producer is a string with each shard's session and
next sequence, and the gateway keeps nothing.

## What the design had to add

- **A session opens in a request of its own.** If one request opened a session and appended, its lost response would make
  the retry open another session and save the records again.
- **A secret.** Session ids are consecutive, and a gateway may use any of them. A caller could otherwise name another
  application's session and use up its next sequence.
- **A lifetime in the client.** After an idle hour the first attempt fails on a closed connection, which is an unknown
  outcome, and the second finds the session expired. The client therefore replaces a producer after 30 minutes.
