# Verifying and copying a long history

**Problem.** At 400 days a shard has 6 TB in 8,700 segments, and 24 shards have 143 TB. In 0.4, `backup verify` read 8 MiB at a
time and restarted at each election: 3.05 times the archive through three. A restore moved each byte through the leader three times, at
35 MB/s for a shard, or an estimated 47 hours. A batch of 3,000 random idempotency keys took 34 s against 4 million remote ones.

All figures below are single runs on four cores of a machine with a load average of 40 to 60, with one shard and MinIO behind a
delaying proxy. Trust the counts more than the times.

## The position of a pass

| Option | Result |
|---|---|
| In the index | Rejected. Every restore and every other group's expiry reads the index, and its damage stops the backup. A position may be lost |
| In an object of its own, replaced without a condition | Chosen. Every old version is still true, so a deposed leader needs no fence |
| A shuffled order, as in 0.4, and a count | Rejected. The count means nothing once the checkpoint expires. A name in a sorted order does |

Whatever is in flight at an election is lost, so a job reads a 64th of the pass, from 4 to 512 MiB. That costs a small archive time:
each job has about 0.25 s of fixed delays, and a pass of 0.3 to 1 GB takes 12 to 18 s. The state of XXH3 cannot be stored, so an
election also repeats one object.

| Segments | Mean size | Their bytes read through three elections |
|---|---|---|
| 154 MB | 17 MB, and up to twice that | 1.43 times |
| 207 MB | 13 MB | 1.14 times |
| 413 MB | 13 MB | 1.06 times |
| 6 TB, estimated | 690 MB | Under 1.001 times |

The first row waited for the budget for bulk traffic, and its pass took 14 s. The next two, and the table of copies below, ran in a
build that skips the budget. At 100 ms with a tenth of the requests throttled, the budget and 311 MB in 23 segments, the ratio was 1.12.

A pass of the scrub takes 130 days at that size. Interleaving its batches with its segments would still miss batches of a busy shard,
whose writes can exceed the scrub's rate. So a second task reads each batch once, at the rate of the writes. It costs 13 reads a second.

## The copy

`object_store` copies neither ranges nor between buckets, so four requests are signed directly. What MinIO does:

| Request | Result |
|---|---|
| `CopyObject` of an object with several parts | The copy has one part and the source's composite SHA-256. **That value is copied, not computed, and proves nothing** |
| `UploadPartCopy` into an upload with SHA-256 | Refused: `checksum missing` |
| The same without a checksum, at the bounds of the source's parts | The entity tags are equal, also with Object Lock |
| The same with SSE-KMS | The entity tags differ, so the copy is read once |

The path in which the store returns a SHA-256 for each copied part, as AWS should, has not run against any server.

| Segments at 30 ms | Copied parts | `POST`, `HEAD` | Segment bytes read | Written | Until the source is not needed |
|---|---|---|---|---|---|
| 207 MB in 16 | 48 | 30, 24 | 16 MB | 0 | 11 s |
| 413 MB in 32 | 75 | 49, 46 | 34 MB | 0 | 16 s |
| 824 MB in 56 | 140 | 101, 96 | 32 MB | 0 | 23 s |

The bytes that are read belong to segments below 8 MiB. The times include the download and the upload of 125 to 250 MB of stubs, which are large
here because the guest has no snapshots.

With SSE-KMS and Object Lock, at 100 ms with a tenth throttled, 311 MB took 63 copied parts, exactly one read of each byte, and 30 s.
Its set-up stalled twice, which was first blamed on the budget. A checkpoint and the archival had uploaded one segment twice, and
the followers waited for a [receipt](retention-and-archive.md#fewer-read-backs) of the new entity tag.

For 143 TB that is 17.3 million parts, or 720,000 for a shard with 32 in flight. If a store copies a part in 30 ms plus 8 MiB at
90 MB/s, they take 0.8 hours at 6,200 requests a second. At S3's 3,500 a second for one prefix they take 1.4 hours. A reread at 16 requests of 4 MiB is
bound by the nodes' links: 6.4 hours for five nodes with 10 Gbit/s, and at most the sum of both times. Neither rate was measured.

## Remote files

| Change | Before | After |
|---|---|---|
| 32 files of a shard at once, instead of two of a node. 20,000 workloads resume at 100 ms | 13 to 18 s | 1.5 s |
| Three concurrent rounds for a batch of keys, and adjacent filters. 3,000 new keys against 4 million | 34 s at 30 ms | 0.59 s at 100 ms with a tenth throttled, and at most 0.87 s for 36 more |

Against 2 million keys in a backup of 0.4, the first batch took 2.6 s and 48 more at most 0.64 s. A resend of the 3,000 oldest keys
took 6.2 and 7.4 s, because most are in different pages. No run had the peak rate.

A day's keys of a real shard have 70,000 filters. Adjacent ones take 1,100 requests. Those of a backup from 0.4 take 70,000, which is at least 27 s
at 100 ms and 256 at once. Copying key files before segments was rejected: they have 10 GB in such a shard, and takeovers would wait for them.
