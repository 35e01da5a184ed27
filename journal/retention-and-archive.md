# Trimming, the archive and repair

## Problem

A dormant merchant's last snapshot can be in any segment. It must neither keep that segment from being
trimmed, nor make a takeover depend on the archive. Three replicas should store one archive copy.

## Decisions

These alternatives were rejected on paper and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What survives a trim | A base segment with each workload's last expired snapshot and later inputs | Keeping a segment until no workload needs it: one unprocessed input would pin everything after it |
| What stays local | A stub with the indexes and the blocks that a takeover needs | Indexes in the archive: a search would cost a request for each step |
| Who uploads | Any replica; the name contains the hash, and each replica verifies before it deletes | The leader: it needs a replicated record and a rule for leader changes |
| When objects are deleted | A day after the trim; a replica that misses them takes a peer's base segment | Agreement of all replicas: a dead one would block deletion |
| Repair | The transfer of catch-up, which skips every file with a known hash | A request for one file: the peer may have merged it already |

A stub never shrinks, so it keeps blocks of snapshots that were the latest when it was written. With 10
million inputs in one shard, archiving cut the local bytes per input from 59 to 16, which includes the
newest segments. A query's reads had a p99 of 16 ms for any workload and 54 ms for the hottest, from MinIO
on loopback. A distant object store adds a round trip for each segment that a replay crosses.

## What the tests found

- The cluster test found that dormant workloads were never snapshotted under a short horizon. The scan's
  next time had been computed from the default horizon, before the configured one reached the shard.
- A review found that trims waited for merges, which a full disk postpones. Trims now accept unmerged
  segments.

The model-based tests passed on their first run, so bugs were planted to see that they can fail:

| Planted bug | Caught by |
|---|---|
| No fsync of a file | The model with power loss; the failed-sync test |
| No directory sync after the manifest's rename | The model with power loss |
| No directory sync before the rename | At first nothing. Now the test that cuts power at each operation |
| A trim drops chunks uploaded after the last snapshot | The model; the trim and archive tests |
| A stub omits chunks | The model; the takeover test with the archive down |
| Block checksums are ignored | The flipped-bit test |
| A trim waits for merges | At first nothing, as the test's disk was not full enough. Now that test |

## Fewer read-backs

Each replica read an object back before it deleted its file. Now the leader does, and leaves a receipt. The backup's scrub
still reads objects at its fixed rate. Only the chosen design was built.

| Design | Verdict |
|---|---|
| Followers check only that the object exists and has the right size | They would delete their copies of a corrupt upload before the uploader has read it |
| The first replica to verify an object stores a receipt beside it | Any replica can overwrite the object. If a second, corrupt upload ends after the receipt, the remaining replicas delete the last intact copies |
| A receipt object for each segment, with the verified entity tag | Safe, but trims must delete it too |
| **One object for each shard, with the hashes of the last 256 verified names and tags** | Nothing is deleted, and it needs no conditional write or checksum: a lost or damaged receipt only causes a read-back |
| The store's own checksums | The manifest has only XXH3, so each replica would compute a second checksum from its file, part by part. Stores without them need the read-back anyway |

With 1.24 million inputs, a horizon of 2 minutes and `--archive-after 5s`, MinIO sent 94.7 MB for 34 stubs before the change, and
33.2 MB for 36 after it. Each is one run, which ended before the first scrub.

A tag does not reveal damage at rest. Before, a follower that archived later than the leader would have repaired damage from
that interval, which is normally about a second. Under a leader of 0.2, followers archive 10 minutes late.

Failover is unchanged: a new leader verifies what has no receipt, in a background job.

The receipts were later removed. Since [each replica reads the object back again](bugs/follower-deletes-last-segment.md), they only signaled
a complete upload, which the object's existence does too. With a KMS key they also delayed the followers by 10 minutes, whenever a checkpoint
of the backup uploaded a segment after the leader had archived it: each upload then has another entity tag. Release 0.4 did so in one run of one,
with MinIO, `--archive-after 2s` and uploads delayed by 0.5 s.
