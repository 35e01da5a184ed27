# Refolding the unverified deltas

[Stored states](../docs/internals/state.md#refolds) describes the result.

## Problem

An owner finds a store that the undo log has missed by scanning its memory, at 20 ns of folding for each byte. If it died before the scan reached that
page, its successor continued from a wrong state, and only `tailfold verify` showed it.

## Options

Only the last was built. The others' figures are estimates, from a scan at 8 GB/s.

| Option | Result |
|---|---|
| Restores use only deltas that a scan has covered | No output is ever wrong, and it needs no second instance. But every takeover replays the unscanned inputs, also with a standby. Even a scan that costs 5% of all folding leaves 0.25 to 0.5 s for 100 MB, and 2.5 to 5 s for 1 GB |
| The kernel's dirty bits name the pages to compare | Soft-dirty bits are cleared for the whole process, `userfaultfd` is unavailable in many containers, and `mprotect` exhausts the mappings |
| The shard stores the verified offset | It needs a command for each pass, and one offset cannot say that a successor's own deltas are verified while an earlier range is not |
| Refolds use all idle time | Placement would see saturated agents and move workloads, which causes further refolds |
| **Each delta names the unverified ranges, and the owner refolds them with 2.5% of a core** | A takeover is as fast as before, a delta grows by about 4 bytes, and an agent that is 55% busy folds at most 1.045 times for each input |

Any mismatch pauses the workload, also before an output differs, because a standby holds the same wrong memory.

## Measurements

Sixty scorers of 1 MB at 1,500 inputs/s on three one-core agents, of which one was killed, in one run of 30 s on a busy machine: 1.025 folds for each
input, 1,444 refolded inputs, no mismatch, and a longest stall of 116 ms.

The nine planted bugs took 7 minutes and 12 CPU minutes on that machine, with the second build of the simulator. The first seed found the miss that only a refold shows.

## Two holes that this closed

- A reader that had folded a gap knew no page checksums, and skipped the comparison with the delta's. That comparison is the only one for the owner's
  first pass. The reader now scans its memory before its first delta.
- The simulator did not compare two folds that had adopted different timers at all. It now requires equal memories. A restored state can still match
  the timers of a discarded fold, which only its later outputs would show.

## What remains

- Detection takes 40 times as long as the refold. An agent that has taken over 600 MB needs about a quarter of an hour.
- A planned move and an eviction need a refold too. The old owner could finish its scan instead, at a hundredth of the cost, but it has no step left to say so.
- An agent without memory for a second instance refolds nothing, and neither it nor one with urgent uploads delays its snapshots.
