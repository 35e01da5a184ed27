# Backup and restore

## Problem

The archive held only final segments, a day late. It had no manifests, keys, modules or cluster map, so it could not
rebuild a cluster. The targets were a backup within 10 s at 250,000 inputs/s for under 10% of p99 and CPU, and appends
within 60 s of a restore, however long the history. The bucket may forbid listing.

## What to upload

| Option | Why not, or cost |
|---|---|
| Seal and upload every 5 s | Not built. Twelve times the segments of an idle shard, and a checkpoint fixes a different time in each shard, so no cut is consistent |
| Copy the WAL | Not built. It is per node, has uncommitted entries, and three nodes would upload the same ones |
| **Applied entries with their times, and a checkpoint now and then** | Entries and segments are both stored. A restore can stop at any microsecond |

Each entry is stored with the group's time after it. The cut therefore needs no knowledge of an entry's encoding, which
changed to LZ4 while this was written. A second compression of a 1.3 MB batch of LZ4 entries saves 3.4% at Zstandard level -5
(1,770 MB/s), 5.1% at -1 (850 MB/s) and 10.8% at 1 (340 MB/s). Level -1 costs about 0.6% of the servers' CPU, and stays.

## Finding objects without a listing

A mutable head object needs two `PUT`s for each batch, and a deposed leader can move it back. Dense numbers with conditional
creation need one, and the store itself fences. A reader doubles its step from a hint. The hint is the only mutable object, and
an outdated one is harmless.

Files that a crashed leader uploaded cannot be found without a listing either. So the checkpoint is written first, as an intent,
and a later batch declares it complete. Naming files by hash alone was the first plan. It is wrong: a new leader that has not merged
yet names a file again that its predecessor's checkpoint had dropped, and expiry would delete it. The name now includes the
checkpoint that introduced it, so the checkpoints that use an object are consecutive.

## Restoring

Downloading even the stubs takes hours at 11 TB. Every file is instead read from the source until it is copied, by one
branch in the file reader. Each node replays for itself, because `init` would otherwise write hundreds of megabytes into
directories that people copy by hand or put into secrets.

The epoch does not use the operator's clock, because a wrong one would trim history. The restored membership has a higher
override count, so the first leader proposes `BeginEpoch` at the majority's time.

## What failed

- **Expiry kept the earliest end of all groups' backups.** That time can lie inside another group's gap. The simulator restores
  after every change of the archive, and in 4 of 150 seeds one index update left no common time. Expiry now needs the
  groups' latest periods to intersect.
- **Cursors named the cluster id**, so the restored cluster refused every one as foreign. The map now carries the first cluster's id.
- **The metadata group's manifest is in version 1**, which silently dropped the list of remote files. Its few files are copied before the start.
- **An idle metadata group never reached the age for archiving.** With its time advancing, the administration log moved to
  the archive, and the lane would have read it from there. That group no longer archives.
- **A message directory came from the map without a later stamp.** A cut could have kept an application id that the metadata group then reused.

## The index and trimmed segments, revisited

An outdated index is not harmless, as assumed above. Once more than 256 batches after its hint have expired, a reader finds no
batch, and a new leader would continue the chain at a deleted number.

| Option | Verdict |
|---|---|
| Read, merge and write | Narrows the race. A leader can freeze between the two requests |
| Readers merge both copies | Not built. Two interleaved writers can still lose an update in both |
| **Conditional replacement** | `If-Match` on S3. In a directory, a writer removes the other writers' staging files before its read; a frozen process would keep a lock |

A trimmed segment's object was kept if one of the last 8 checkpoints named it. A leader whose trims lag by over a day, followed by
8 checkpoints of another leader, therefore left a retained checkpoint whose segment was deleted. Reading all retained checkpoints
costs at least 2,016 manifests for each deletion. The leader now lists its expired segments in one small object instead.

## Results

See [Performance](../docs/performance.md#backup-and-restore).

Later work on restores is in [restore-faults.md](restore-faults.md) and [clock-corrections.md](clock-corrections.md).

## Confirming one archive

Each leader confirmed its group in the archive at its own URL. With a fresh copy on one node, `backup wait` confirmed a time that neither archive restored, in 4 of 100 seeds.

| Option | Verdict |
|---|---|
| Each shard confirms only after it has read a new batch of the metadata group | Argued only. A copy that is made during the command has that batch too |
| The metadata group's leader reads every shard's index | Built first. It never ended after a gap in a backup, because a shard's index stayed before the common period |
| That leader reads every shard's last batch, and again while the caller waits | Chosen. It needs no new message, and all 200 seeds pass. Its added requests and latency were not measured |
