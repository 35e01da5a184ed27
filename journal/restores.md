# Restores

[Restores](../docs/internals/restores.md) describes the result.

## Problem

After agents were killed beside large states, small workloads waited for seconds. They queued behind large states three times: in the agent's
chunk requests, in the leader's reads, and in a pool of two threads whose jobs each decoded a whole state. Each chunk also waited for a read
barrier, and a restore held all chunks before it decoded the first. Nothing bounded what a log node sent to all of its agents together.

## The limit

A byte is received, decrypted, copied three times, hashed, summed and written to a new page. A C program measured the last step, on a busy machine:

| Writing 256 MiB of new memory | ns for each byte |
|---|---|
| A fault for each page | 0.8 to 1.1 |
| `MADV_POPULATE_WRITE` for each chunk | 0.55 to 0.6 |
| Huge pages | 0.1, and 2.2 in the first pass, probably because the host had not backed them |

The other steps are an estimated 0.7 ns, so the limit is 0.8 to 1.3 ns. A takeover of 1 GB on one core takes 2.1 ns for each byte.

## Measurements

All on a quiet AMD EPYC with 32 cores, with the data in memory and two or three cases at once on separate cores. No run had a wrong output.
The fleet has nine one-core agents, 6,000 inputs/s and states of 100 KB to 10 MB. Shares cover 14 s around the fault.

| Case | d9f838d8, one run | Streaming and smallest first, three runs | The same without huge pages, one run | With the window, the decode tier and paced uploads, three runs |
|---|---|---|---|---|
| 1 GB, owner and standby killed: stall | 4.6 s, and no output on time even before the fault | 2.3, 2.2, 2.1 s | 2.1 s | |
| 36 states of 100 MB, two of six killed: stall | 4.0 s | 3.2, 0.14, 5.3 s | 2.5 s | 1.1, 0.93, 0.15 s |
| Evictions: p99 | 962 ms | 507, 569, 692 ms | 100 ms | 69, 393, 577 ms |
| Fleet, a third killed: on time | 96.7% | 98.7, 97.6, 99.7% | 97.6% | 98.7, 97.8, 97.4% |
| The same: slowest output | 0.57 s | 0.48, 0.66, 0.30 s | 0.69 s | 0.50, 1.9, 0.49 s |
| Fleet, a zone frozen for 6 s: on time | 86.8% | 95.8, 97.3, 93.2% | 95.5% | 93.4, 96.8, 97.5% |
| The same: slowest output | 3.7 s | 0.75, 0.83, 0.93 s | 0.80 s | 0.73, 1.2, 0.92 s |

The last column had longer warm-ups, and its rows for 100 MB and evictions include the standbys for total size described below. The changes within
a column were not measured separately. Huge pages showed no gain in these figures. The window's effect on a slow network was not measured.

With a single replica and an agent that starts only after the kill, the stall of 1 GB was 6.6, 4.1 and 3.4 s. A run of 4.5 s on a busy
machine spent 0.7 s on the exit of the killed processes, 1.1 s before the new agent's first chunk, and 2.5 s on the restore. The first answer then included
deltas, whose read passes over the upload's chunks, so a large snapshot's manifest is now sent alone. One later run on a busy machine took 4.5 s too, so
that gain is unproven. The leader's redial delay is the other candidate for the 1.1 s.

One agent took over 100,000 workloads with 1 MB of constants and one changed page each, in 306 MiB and 1,208 mappings.

## What failed

- **Decoding in the queue of the folds.** A restore then gets what the running workloads leave, which on a saturated agent is one job of 2 ms for each
  round of their 10 ms jobs. That probably caused the stalls of 2.5 to 5.3 s above. Its own tier lets the kernel give it a share.
- **Standbys for an agent's total size.** The largest states got one until the others had 24 MiB, within half of the memory. Commit 7b2ec0a9 has it.
  The fleet's agents needed 41% to 94% more memory, and the shares on time were no better: 90.4, 99.1 and 91.6% after the kills, and 96.5, 91.7 and 94.8%
  after the freeze. A standby takes over wherever its hash has put it, while a substitute is drawn by room, which is the likely cause.
  It could still pay where the log nodes' links are the limit, once standbys are placed by room.

## What remains

- Two killed agents in different zones hold both copies of about a quarter of their states. Standbys cover only the loss of one zone.
- Standbys ignore the load, so `state/kill-third` stays late for about 10 s after its stall.
- With evictions, half of the inputs need a restore, and two lanes send 1.2 GB/s. A profile on a busy machine suggests that they are then nearly saturated
  by copying, encrypting and sending. Chunks would have to leave the lanes.
- The deltas and inputs for a standby or a planned move are within the window, but outside the bulk budget. On slow links, returning agents' histories delay commits.
