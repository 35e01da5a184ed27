# Copies that keep their progress

## Problem

A failed transfer deleted every file that it had received. Three freezes of the source made a copy fetch 2.8 times the shard, and a copy
of days would never end among machines that freeze. Because a restart was so expensive, the fetcher had grown extended deadlines, hedged
transfers and a node-wide count of permits. Only two groups moved at once in the whole cluster.

## Options

| Option | Verdict |
|---|---|
| Keep the received files in memory | Loses them at a restart |
| A journal of received files | It must agree with the files after a power loss, and costs a write for each |
| Name each file by its hash, and verify all of them again at each attempt | Reading is as slow as copying where the disk is the limit |
| Name it by its hash, and rename it once it is synced and verified | Chosen. The directory is the only state, so a timeout, another source and a restart are one case |

Only the one partial file is read again, for its hash. A power loss can damage its prefix, so a mismatch after a resumed prefix is not
attributed to the source, and a transfer that accepts damaged files resumes no prefix.

With progress kept, a transfer can simply leave a silent or slow source, and the hedges and permits were deleted. Either side can now
wait for its budget, so both send a keep-alive message, except while the source's read is pending.

Moves are limited to six for each receiving node. The budgets limit their rates.

## Result

A shard of 243 MB whose source froze three times for 7 s was fetched 1.00 times, in one run on a busy machine. In the simulator, a node
with 131 MB was rebuilt from disks of 125 MB/s and 3,000 operations a second in 4.5 to 5 s, in four seeds, mostly while the rates rose.
The appends' p99 was 29 to 36 ms, against 25 to 31 ms before.

## What remains

- A crash between the last piece and the new manifest, which is a few seconds, still loses the copy.
- A transfer has one piece of 1 MiB in flight, so one shard's copy is limited by the round trip and two disk operations.
- A replica votes only once it has every file.
