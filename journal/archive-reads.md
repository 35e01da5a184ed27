# Audits from the archive, and the layout of a final segment

## Problem

With 30 ms for each request, `export`, `verify`, `read` and `states` of three hours of one shard failed after 15 s, and a past
state took 42 to 185 requests. There were four causes:

- A final segment of 690 MB had 180 to 300 output tables. A workload's read fetched one block of each, one after another.
- The client abandoned an attempt after 3 s. Its job ran on, and the next attempt gained only what the block cache had kept.
- A node had 8 threads for the archive.
- A scan of all states queued 512 workloads at a shard that ran 16, so the last ones timed out before they started.

## Reads

A scan stops at its first archived block, and one round then requests what the stubs' indexes say it will need.

| Change | Gain by itself |
|---|---|
| Request a round's ranges concurrently | The export of two segments of release 0.4 has 367 requests. They take 0.56 s, and would take 11 s in sequence |
| Use the first and last record of each block to skip tables | A past state on such segments has 5 to 14 requests. A quiet workload is at a block's edge in about one table of 13, which is enough to narrow the search |
| Request the workload's whole run, and share it among queries | A replay's queries for the offset, the snapshot, the chunks and the inputs become one request |
| Tell the client that the archive is answering | Without it, 320 queued reads of 400 ms fail with a timeout of 5 s. A longer fixed timeout would delay the discovery of a frozen leader |
| At most 32 workloads for each shard in a scan | 1,667 states read 702 MB instead of 1,251 MB, from a segment of 704 MB. With 512, a range left the cache between two reads of one replay |

A batch ends after two rounds and not after a time, because the store reads no clock and the simulator must reproduce it.

Two things failed at first:

- **Sharing a request made an outage worse.** The archive's client lets one request probe a failing store, and fails the others
  at once. All 16 running queries joined that probe and waited 2 s for it, so a local read behind 100 of them timed out. After a failure,
  queries now share only complete ranges.
- **A subscription depended on the cache.** With 8 MiB, the sorted table did not fit, and each batch of 128 KiB read it again: 21,972 requests
  in 120 s, without reaching 500,000 outputs. A subscription now holds its table, and needs 567 requests and 5 s.

A scan of all states still replays each workload through its own queries. Neighbors share ranges through the cache, so with the default cache it
reads about each byte once. With 8 MiB it read 2.6 times the segment. The live p99 was 65 and 224 ms alone, and 126 and 315 ms beside two
readers, at a load average above 100. That shows nothing.

### The live p99 on an idle machine

Commit 292d8f2e ran three times on a 32-core AMD EPYC virtual machine, with 100 ms for each request, a tenth throttled, and a cache of 8 MiB. One reader
repeats `states`, and one `verify` of the quietest merchant. Each repeat has two pairs of runs of 8 s.

```sh
tailfold bench --shards 4 --agents 4 --workloads 400 --rate 300000 --warmup 0s --duration 4s --tuning store.merge_fan_in=4 \
  --tuning store.final_segment_size_bytes=32000000 --data-dir small
scripts/with-minio scripts/measure-archive.py small --workloads 400 --conditions throttled --cases '^verify$' --live-rate 100000
```

| Repeat | p99 alone, ms | Beside the readers, ms | Ratio; the target is 1.2 |
|---|---|---|---|
| 1 | 8.32, 9.21 | 9.47, 9.34 | 1.14, 1.01 |
| 2 | 8.16, 9.21 | 9.15, 8.77 | 1.12, 0.95 |
| 3 | 8.38, 7.97 | 9.41, 9.21 | 1.12, 1.16 |

All six pairs meet the target, but they are weak evidence for the archive. A node held only 50 to 62 MB, and the first shard one or two final segments.
`verify` by itself made 0, 0 and 1 requests, so that reader was mostly a loop of local replays. The script does not count requests during the live load,
so those of `states` are unknown. A history of many times the cache remains to be measured.

One trial of the older commit d9f838d8 on a busy machine, at 20,000 inputs/s and 30 ms, had 32 and 35 ms alone, and 56 and 54 ms beside the readers.

## Layout

An audit reads one workload for all times, and a subscription all workloads for one time. The outputs are a matrix, and
only one direction can be contiguous.

| Option | A quiet workload, for each segment | A subscription | Kept |
|---|---|---|---|
| Store the outputs twice | 2 requests | As before | No: 50% more bytes |
| One output table, sorted by workload | 2 requests, 0.1 MB | Each window of sequences reads a block of every workload. With 166,000 workloads in a shard, that is the whole table for each window | No |
| Keep tables of 4 MiB, and interleave their blocks | 2 requests, several MB | A request for each block | For segments of up to 64 tables, whose blocks are copied without recompression |
| **About 64 tables, interleaved** | 2 requests, 1.2 MB | A request for each block, and tables of up to 16 MiB | Yes |

Only the last row was built; the others are estimates. It changes the order of the blocks and not the indexes, so one reader
serves all formats. The records stay opaque to it: an imported time or a token's name is part of a record's order or
payload, and a hold can select blocks by workload, as a trim does.

Snapshots are small, so one block of them would cover hundreds of workloads and lie far from most of their inputs. An open block
therefore ends once the other tables have added 64 KiB to the file.

A merge of segments from before version 5 wrote the same two files as release 0.4, by their hashes.

The price:

| 30 million ledger inputs for 1,667 merchants | Release 0.4 | Version 5 |
|---|---|---|
| Bytes for each input in the two final segments | 53.5, 53.7 | 52.6, 53.2 |
| Requests for the first 500,000 outputs of a subscription | 7 | 570 |

The two runs also differ in their number of snapshots, so the first row shows only that the layout costs little. A trim reads the
region of snapshots and inputs once for each of its streams, where each was contiguous before. That was not measured.

## Deltas

A log node knows neither the cost of an input nor the encoding of a delta. It knows that an agent stores a delta after at most 35 ms of replay,
so 28 of them bound a gap at about 1 s. The final merge drops them between two kept snapshots that are that close. A delta of one
input bounds nothing, and stays.

That thins the guests that store the most for each input: those that rewrite a small state, and get a snapshot every few deltas. A longer chain
stays whole, because a delta is useless after a gap. Merging its deltas would save only their headers unless words
repeat, and was not built. A guest with a large state that changes over 500 bytes for each input therefore keeps more than 1 KB.

The model test found one mistake. A snapshot commits later than the deltas around it, so some deltas after it can be in an earlier
segment, and were not counted. Such a gap is now kept whole.
