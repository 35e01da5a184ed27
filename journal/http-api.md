# The HTTP API and the record commands

All figures are from one 32-vCPU machine that other builds and tests shared (load average 43 to 150), with release
builds. Latencies are therefore upper bounds.

## Bulk appends

The target is 250,000 inputs/s with an idempotency key for each record, so a line may cost a few microseconds. A
line is parsed into borrowed strings, its base64 is decoded into a reused buffer, and the record is encoded
straight into its shard's batch. Receipts are written without a serializer, and a batch's timestamp is formatted
once.

`tailfold bench --workloads 40000 --agents 12 --duration 6s`, every output checked, no violation:

| Options | Inputs/s | p50 | p99 | Gateway cores | Log node cores |
|---|---|---|---|---|---|
| `--protocol http-lines --rate 250000`, run 1 | 248,498 | 34 ms | 88 ms | 0.94 | 5.5 |
| run 2 | 251,166 | 42 ms | 81 ms | 0.81 | 5.0 |
| run 3 | 250,026 | 36 ms | 94 ms | 0.75 | 4.6 |
| `--protocol http-lines --rate 500000`, not sustained | 490,221 | 100 ms | 4.1 s | 0.74 | 5.5 |
| `--protocol http-single --rate 1000` | 1,000 | 6.1 ms | 22 ms | 0.39 | 1.8 |
| `--protocol http-single --rate 15000 --connections 256 --distribution uniform` | 14,974 | 12 ms | 84 ms | 1.17 | 3.4 |

The gateway is not the limit in any of them, so it was not tuned further. One earlier run, against a running
cluster of three agents under the same contention, reached only 113,000/s; the gateway was nearly idle in its
profile. Single appends at 20,000/s with Zipf keys were not sustained (16,266/s).

**The benchmark's own client caused much of that latency.** The first guess was the key lookup on the log nodes,
but it is under a tenth of their profile. Neither change below makes the product faster. Each row is one pair of
consecutive runs.

| Change to the benchmark's HTTP client | Rate | Before, p50 and p99 | After |
|---|---|---|---|
| Form a batch when the connection is free, instead of queueing one behind the request in flight | 250,000/s | 20, 42 ms | 10, 21 ms (native client: 8, 17 ms) |
| Bodies of 2 MiB instead of 256 KiB, which had capped the hottest workload's connection | 250,000/s | 57, 811 ms | 47, 176 ms |
| | 500,000/s | 55, 3,113 ms | 61, 196 ms |

More gateway threads do not raise the rate of single appends: with 1,024 connections, 4, 8 and 16 threads reached
65,500, 63,400 and 60,600/s. The default stays at 4.

**A surprise in the profile.** 9% of the gateway's samples were in `memcmp`, with nothing long to compare. The
suspect was the scope check `key.starts_with(&key_prefix)` with an empty prefix, whose `String` has a dangling
pointer. In isolation:

| Prefix | Time per check |
|---|---|
| Empty, dangling | 112 to 116 ns |
| Empty, allocated | 3 ns |
| Guarded by `is_empty` | Under 1 ns |

Log nodes ran the same check for each output of a subscription. `access::has_prefix` guards both. The gain was
measured only in isolation.

## Shapes

- **One meaning for each field.** With `data` plus an `encoding` option, the text `abcd` sent without the option
  is valid base64 and would be saved as three other bytes. So `data` is always base64, and `text` always text.
- **Unknown fields and parameters are errors.** `idempotencyKey` would silently turn off deduplication, and
  `?ofset=3` would return the latest state to an auditor.
- **An invalid line refuses the whole request.** Skipping it would save a workload's later records out of order.
- **Cursors have their own lines.** The smallest cursor of 24 shards has 79 characters, more than a binary ledger
  output, so one follows each batch instead of each output.
- **Early refusals use a lingering close.** A 413 is sent before the body is read. Closing a socket with unread
  data sends a reset, which can destroy that response, so the server discards input for up to 5 s first.

## `append` and `read` of a large file

Two million JSON records of 128 bytes in one workload, on `tailfold dev`:

| Command | Time | Peak memory |
|---|---|---|
| `append ledger KEY --file F` | 3.67, 2.69, 4.11 s | 46 MB |
| `append ledger --key-field merchant --file F` (4,000 workloads) | 6.07 s, of which 4.0 s is its own CPU | 45 MB |
| `read --inputs`, one page in flight | 1.41, 1.11, 1.15 s | 21 MB |
| `read --inputs`, four pages in flight (alternating with the above) | 0.73, 0.72, 0.84 s | 22 MB |
| `read --json` of the outputs | 0.79 s | 24 MB |
| `subscribe --no-follow --json` of six million outputs | 2.10 s | 66 MB |

Offsets are dense, so `read` requests later pages before earlier ones arrive. It is now bound by its own
formatting. `--key-field` is the slowest path. It parses each record twice, because a file is checked before
anything is saved. That check stays, since a half-imported payment file is worse than a slow one.

| Change, three alternating runs | Before | After |
|---|---|---|
| `--key-field` selects two fields in one pass instead of building a map: user CPU | 4.4, 4.1, 3.7 s | 2.6, 2.9, 2.9 s |
| The same, elapsed | 7.4, 7.2, 5.7 s | 5.5, 6.3, 5.3 s |
| No jitter entropy in AWS-LC, which was two thirds of a short command's profile: `read` of 20 outputs | 77, 71, 70 ms | 24, 23, 23 ms |
| Python checks a record's two keys without a loop: `append_many` | 117, 129, 118 thousand/s | 117, 126, 136 thousand/s: no clear gain |

A Python append spends 1.4 µs on encoding, 1.7 µs waiting and 1.4 µs on its receipt, so no single change gains much.

## Inputs that went wrong silently

| Case | Effect | Now |
|---|---|---|
| `--idempotency-prefix` numbered lines, and a line was inserted before a second run | Later records had keys that were new to their workloads, and were saved twice | Records are numbered in each workload, so a shift is a key conflict. A hash of the payload would need memory for each record and would miss a reformatted file |
| A cursor was resumed with a shorter `key_prefix` | The added workloads' earlier outputs were skipped | The cursor's scope includes the prefix |
| A key field had a trailing space, or occurred twice | Another workload received the record | Refused |

Trying sample files saved in other ways pointed to a silent misreading: with a `KEY`, a file with CR line
endings would become one record, and an indented JSON document one record per line. Both are now refused with the
fix in the message.
