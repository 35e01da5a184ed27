# The WAL on a full disk

## Problem

Four known issues had the WAL's pool as their cause. Small entries used up its overflow file within minutes, because each takes a frame of 4 KiB. A restart
forgot that the file had been used. A burst could exceed it. And a file was erased by replacing it, which a full disk prevents.

## Design

| Change | Replaces |
|---|---|
| The reserve is the two smallest spares of at least 32 MiB. The WAL is out of space while it lacks one and the disk has less than that free | A separate overflow file, a flag for its use, and a guess of that flag at a start |
| Once the reserve is in use, the groups that pin older files submit their entries again, if that frees twice their size | Nothing. The replicas already did so for a stalled group |
| One job overwrites spares with zeros, from their end. It pre-writes new files and erases retired ones | Replacing files, the check for space before an expiry, and zeros ahead of frames |

The rewrite needs two files, so that one can take the entries of the other. With files of 256 KiB and entries of 30 bytes, the WAL's test takes over 2,000 frames
with rewrites and under 150 without. The simulator's idle cluster with a backup now answers after 20 minutes without a free byte.

The same change found a leak. A file is left when the next frame does not fit, so its last blocks can keep frames of an earlier use. Each reuse restarted the
erasure period, and a busy node could keep those blocks without a bound. They are now erased when the file is retired.

## What failed

- **Rewriting as soon as a spare cannot be replaced.** That refilled the spares, so the node stopped reporting the full disk, and a leader without a free byte
  kept its leadership. The rewrite now waits until the reserve is in use, or a file has expired.

## Not built

- **A WAL of fixed size, written at the first start.** A busy node needs 1 GiB, which every small cluster and test would pay too. It would only enlarge the reserve,
  and speed the first minute.

## What remains

- Only a seal releases entries, and it needs space. The reserve therefore still ends, at about 16 MiB of entries. Ending that needs a last part that only
  elections and operators may use.
- A burst can exceed any fixed reserve, because nothing bounds the entries in flight to a node over all its groups. Followers would have to grant credit for WAL space.
- The other issues of a full disk are the store's: a lagging follower's checkpoint, unflushed outputs, and a trim's new base.
