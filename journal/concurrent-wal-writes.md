# Several WAL writes in flight

## Problem

With one frame in flight, a batch waits for the rest of the previous write and then for its own. On a disk that takes over 1 ms for a
synchronous write, that is most of a commit. Recovery relied on it: only the last frame could be torn.

## Design

Each frame records how many earlier ones were unacknowledged at its submission, in the top byte of its payload size, so the header keeps
its layout. The header of `crates/storage/src/wal/mod.rs` argues why no acknowledged batch is lost.

| Choice | Instead of |
|---|---|
| The first frame of a file is written alone | A gap in any of several files. A torn first frame can leave a retired file's old header, and recovery would skip that file with its stale successors |
| A file grows before its frame is placed, by an allocation | A frame that extends the file itself, and needs other rules for a retry |
| A frame that lacks space is repeated with the same bytes | Encoding it again with other batches, which would move its successors |
| A background job pre-writes a spare, in chunks of 256 KiB | Zeros after each 65th frame in the same write, which would overwrite a concurrent successor |
| Four threads that block | `io_uring`, whose completions can wait behind a busy thread |
| Concurrency starts when the node has stored a map with format version 5 | A new file at the activation. Release 0.4 cannot decode that map, so it never reads the new frames |

The cost is a wider ambiguous tail: until a later frame covers them, damage to any of the last four frames looks like a torn write. The
high-water marks still detect the loss, and an idle WAL covers them within 200 ms.

## Tests

The simulator runs each job at once, so no two writes overlapped. A commit job now asks its executor whether to yield between placing a
frame and writing it. The simulator says so for a quarter of the jobs, and the WAL's property test for all. That test runs the jobs in a random order, tears all writes
in flight, and interrupts recoveries.
