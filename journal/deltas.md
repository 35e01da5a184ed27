# Deltas

[Stored states](../docs/internals/state.md) describes the result.

## Problem

Release 0.4 stored every snapshot whole, and priced it by the agent's CPU time alone. A scorer with 100 KB of state and
500 µs of work was snapshotted after every input, which wrote 103 KB to each replica's WAL for an input of 128 bytes.
Rare snapshots were no fix, because each move and takeover then replayed for seconds. The restore estimate used the
whole memory's size, so 5 MB of constants got a standby, which folded every input again.

## Options

Only the chosen options were built. The others were rejected by argument, and have no numbers.

| Question | Rejected | Chosen, and why |
|---|---|---|
| The content | The XOR of two states. It fits only its exact start, so two owners, a standby and a snapshot must agree on boundaries, and a refusal needs a protocol of its own | The final value of every word that any transaction in the range changed. It fits each offset in its range. It has more bytes if words change back |
| The shard's condition | Accept only a delta that extends the chain. A state of 1 GB would then hold back its deltas for the 16 s of its first upload | Store the delta of each committed step, and track how far a restore gets. One notice, that a snapshot is due, repairs every kind of gap |
| The transport | An upload beside the step, which needs a position, a verdict and a snapshot point | A field of the step. It costs a ledger one byte before compression |
| The storage | A fifth stream, which changes the tails of every segment | A record in the stream of chunks, whose `order` is the delta's end. Segments, backups and catch-up did not change. A restore during an upload scans past that upload's chunks |
| Finding changes | Walking the undo log's entries | Comparing the page images that rollbacks already use. Its estimated cost of a few microseconds is why inputs below 25 µs have no deltas |
| Verification | Refolding from the last verified state, which needs a second copy and a second fold | A checksum of each page that follows the tracked changes, and a scan of the real memory |

## Measurements

`scripts/run-benchmarks.py 'state/*'` on 32 otherwise idle cores of an AMD EPYC, with up to three cases at once on separate
cores and the data in memory. Six agents have one core each, and fold 5,000 inputs/s of 500 µs. Each figure is one run of 15 s
unless it is a range. No run had a wrong output. Bytes are the sum over three replicas, and include the WAL's padding.

| Case | Folds for each input | Bytes written for each input | Latency |
|---|---|---|---|
| States of 8 bytes | 1.00 | 2,991 | p99 12 ms |
| 100 KB | 1.00 | 4,059 | p99 10 ms |
| 1 MB, after 30 s | 1.00 | 7,227 | p99 9 ms |
| 10 MB, after 30 s | 1.00 | 3,257 | p99 9 ms |
| 100 MB | 1.00 | 2,917 | p99 10 ms |
| 6 MB of constants, 150 µs | 1.00 | 3,026 | p99 6 ms |
| States are 1.6 times the agents' memory, 2,500 inputs/s | 1.01 to 1.03 | 8,630 to 36,252 | p99 54, 492 and 688 ms |
| A hash map of 10 MB, and one agent is killed | 0.98 | 3,510 | Stall 481 ms |
| Each input rewrites 1 MB, 300 inputs/s, and one agent is killed | 2.1 (0.4: 1.4) | 187,493 (0.4: 1,580,317) | Stall 725 ms (0.4: 352 ms) |
| 200 states of 10 MB migrate at once | 1.25 | 463,448 | Stall 1.2 s |
| The state of 100 MB at a random past offset, within a minute of history | | | 0.39 s, at most 0.67 s |

Below 1, folds are an effect of the measurement, which loses a killed agent's count. A run includes merges of the first snapshots
unless it waits for them: 1 MB and 10 MB wrote 42,188 and 96,881 bytes in runs that began earlier, and the row for 1 MB probably still has some.
Agents sent 265 to 309 bytes for each input in the two later runs. No run was long enough for the second snapshot of a large state, which by
construction adds as many bytes as the deltas.

After every agent of one state of 1 GB was killed, output resumed after 5.2 and 3.9 s, in two runs on a busy machine. Their scorer had a stride
of 1, because the benchmark's scattered fill of 1 GB took over 45 s there and ended no run's first input within its timeout. The cases
`state/1GB` and `state/1GB-kill` need a sequential fill. The longest stall of that state without a fault is not measured.

The ledger at 100,000 inputs/s, three alternating runs each: 25.8 to 32 CPU seconds for a million inputs and a p99 of 7.6 to 9.8 ms
with 0.4, and 26.2 to 30 and 7.2 to 7.9 ms with this change and its contemporaries. A [later comparison](rounds.md#against-04-on-an-idle-machine) at 250,000 inputs/s, which includes other
changes, wrote 161 to 163 bytes for each input and replica, against 157 to 159.

### The bytes that a state adds

Commit 292d8f2e ran five cases at once, three times, on the same kind of machine with the data in memory. Each case had four one-core agents, and the log nodes
and loads of all five shared twelve cores. No run had a violation or an election. The virtual CPUs waited for the host for 52, 12 and 89 s in repeats of about
145 s, which included another measurement.

```sh
tailfold bench --guest scorer --work-us 500 --agent-cores 12-15 --shards 2 --rate 5000 --max-key-cores 0.25 \
  --workloads 500 --state-size 100KB --warmup 45s --duration 30s
```

A cell has the three repeats in order. The added bytes are a third of the difference from the 8-byte states of the same repeat.

| States | Bytes written for each input, three replicas | Added to one replica; the target is 1,000 | Bytes that agents sent for each input | p99 ms |
|---|---|---|---|---|
| 500 of 8 bytes | 4,463; 4,866; 4,468 | | 253; 260; 254 | 15, 13, 15 |
| 500 of 100 KB | 5,124; 5,557; 5,007 | 220; 230; 180 | 347; 353; 348 | 14, 13, 15 |
| 500 of 1 MB | 4,677; 5,155; 4,613 | 71; 96; 48 | 300; 299; 293 | 15, 15, 14 |
| 100 of 10 MB | 13,580; 5,311; 6,706 | **3,039**; 148; 746 | 1,254; 260; 589 | 18, 14, 15 |
| 16 of 100 MB | 4,721; 6,761; 4,912 | 86; 632; 148 | 242; 251; 242 | 32, 15, 20 |

Eleven of twelve runs meet the target. In the other, the agents sent 1,000 bytes more for each input, or 150 MB in all, which equals 15 snapshots. The likely cause
is that first snapshots were still waiting for their uploads after 45 s, but the count of snapshots was not recorded. The runs are again too short for the second
snapshot of a state of 10 MB or more. Folds for each input were 0.99 to 1.03.

## What failed

- **Restores under memory pressure.** An agent requested 64 snapshots at once, had memory for two, and discarded the other answers. The p99
  was 5.2 s. A request now reserves the size of the application's last restore. In two of three later runs the agents were saturated
  by restores and about 100 moves, and in the third, with 10 moves, the p99 was 54 ms.
- **Two of six agents are killed, with 36 states of 100 MB.** The stall was 5.2 s. The first guess was that standbys' chunks delayed those of
  owners, but with that fixed it was 4.2 to 5.6 s. The second guess is that such a restore, as a long job, had about a
  tenth of a busy core. It now has a guest's priority, which has not been measured on idle cores.
- **A planted bug was missed.** A delta that claimed too early a start passed 300 seeds, because no restore began there. The simulator now
  applies each stored delta at every offset of its range.

## What remains

- A new owner does not refold the inputs since the last complete scan. A store that the undo log missed in that time goes unnoticed until
  `tailfold verify` runs. Sparse memories and rollbacks rely on the same log.
- A delta has at most 1 MiB, so a larger change costs a whole snapshot.
- Cheap inputs on a large state still have snapshots alone, and a folding standby. Tracking from the undo log's entries would lower that limit.
- The archive keeps every delta, and a stub keeps its blocks after a newer snapshot has replaced them. A trim does not merge deltas.
- Uploads have their own fixed rate, and take no part in a log node's budget for bulk traffic. One run of `fleet/70` with states of up to 10 MB
  and a warm-up of 3 s wrote 80 KB for each input, had 12 elections and was 88% late. The first snapshots of all states are the likely cause.
- A restore hashes each byte twice, and holds all chunks before it decodes the first.

## A false alarm of the simulator's comparison

Three of 200 seeds with timers of format version 2 reported two folds with one chain hash and different states. Only the time from which the
migration had adopted those timers differed. A withdrawal had moved the boundary while the first fold was uncommitted, and its agent
discards such an instance. The chain hash does not cover that time, so folds are now compared with those that adopted the same timers.
A restored state must still equal one of them.

A fourth seed is a real fault: an operator's skip dropped a timer of format version 2 that does not trap. Its boundaries had moved too, so
the skip probably outlived the transaction that it was meant for. That cause is not confirmed, and the code is that of 0.4.
