# Small states as changed cache lines

## Problem

A thousand processes with 400,000 ledgers took 26.3 GB, against 17.9 GB in 0.1.0. A ledger has about 1 KB of state, but took
37 KB: its touched pages of stack, data and heap, and a Wasmtime store and instance. A moved workload also stays on its old owner
for 30 s. Each restore paid for a mapping and for page faults, which dominated the takeover from a frozen machine and the first
second of a load.

Times below are from a shared 32-vCPU machine beside other work, without link-time optimization and with the data on tmpfs.
They guided the design, and are weak evidence. Sizes do not depend on that.

## Options

| Option | Verdict |
|---|---|
| Spread earlier, so that fewer workloads move | [Tried](interval-cost.md#a-thousand-processes): 21.8 GB at best |
| Recycle more instances | Saves faults only after an eviction, and no memory. It was removed |
| One Wasmtime instance for each thread and program | Kept. Validation already makes tables and segments constant. Not timed alone |
| Keep only the lines that differ from the initial memory, and run on a scratch memory | Kept, for up to 128 lines. That limit was estimated, not tuned |

The undo log already names every write, so no module and no stored format changes. A scratch memory remembers the version that it
holds, so a replay loads nothing between inputs. A state that outgrows the limit keeps the scratch memory as its own.

## Results

| | Before | After |
|---|---|---|
| Bytes for each of 40,000 instances after one input: binary ledger; JSON; fraud scorer | 39,713; 47,185; 49,428 | 601; 835; 810 |
| 12 agents with 40,000 ledgers at 1,250,000 inputs/s | 1.34 GB; 3.4 cores | 0.26 GB; 3.5 cores |
| A ledger: creation with its first input; capture; restore; rejection | 58; 6.8; 41; 15 µs | 14; 2.1; 14; 4.4 µs |
| An input among 40,000 instances, without prefetching: binary; JSON; fraud scorer | 2.3; 8.6; 8.5 µs | 1.6; 9.1; 8.2 µs |
| **An input of a replay** | 1.0; 6.0; 4.8 µs | **1.6; 9.2**; 4.8 µs |

| 1,000 processes, three alternating runs | Memory, GB | Of which agents | p99 ms |
|---|---|---|---|
| 0.1.0 | 18.0, 18.4, 18.4 | 14.2 to 14.4 | 34, 819, 614 |
| Now | 14.1, 14.7, 14.6 | 8.4 to 8.6 | 18, 1,384, 295 |

The machine was overloaded during the last two pairs. The nine log nodes take 5.6 to 6.0 GB, against 3.8 to 4.0 in 0.1.0.

**The guess that an agent would need a third less CPU was wrong.** Prefetch stalls fell only from 19% to 17% of its samples, because
the slot, the results and the lines are still separate allocations. Loading the lines and walking the undo log take about 10%, which
cancels the guest's cheaper misses. A replay had no misses, so it only pays for the walk, which grows with the guest's stores.

One run of 4 s carried 2,000,000 inputs/s at a p99 of 40 ms and 9.9 CPU s per million. That says nothing about a minute on a disk.
At 1,250,000 inputs/s the p99 was 108 ms against 987. A frozen agent with a sixth of the ledgers and 384-byte records gave a stall of
585 ms against 455, but those runs had 14 and 6 hedges for one fault, so the effect on a takeover is not established.

A dense memory after 1,024 consecutive calls brought a binary replay back to 0.7 and 1.0 µs in two runs. It is not merged.

## Against 0.1.0

Release builds alternated on a 32-vCPU machine that ran nothing else, with the data on its disk. They differ in much more than this
change. No run had a violation.

| | 0.1.0 | Now |
|---|---|---|
| 1,000 processes: GB; p99 ms; p99.9 ms | 18.0, 18.0, 17.8; 31, 20, 20; 59, 50, 37 | 14.4, 14.2, 14.4; 18, 13, 13; 110, 59, 22 |
| Their elections | 1, 0, 1 | 4, 2, 0 |
| 1,250,000 inputs/s: p99 ms; CPU s per million | 23, 24, 24; 8.9, 8.6, 8.6 | 14, 15, 15; 12.4, 12.0, 12.1 |

One minute at 2,000,000 inputs/s kept up for 23 s, with a p99 of 51 to 181 ms in each second. It then fell 22 s behind without an
election, and left 9.7 million inputs unsent. The cause was not traced. The first merges on the shared disk are a suspect.

## Where an input's time goes

At 1,250,000 inputs/s, before the change, the lanes had 49% of the servers' samples, the agents 25% and the flushes 22%.

| Thread | Shares of its samples |
|---|---|
| Lanes | Applying 49%, of which decoding is 8; system calls 13%; proposing 10%, of which LZ4 is 5; prediction 6%. Across these: decoding 13%, encoding 8%, copies 6%, allocation 3% |
| Agents | The guest call 22%; prefetch stalls 19%; SHA-256 12%; copies 8%; system calls 7%; decoding 6%; snapshots 3%; page faults 3% |

The lanes were not changed. An inlined codec could save at most a fifth of their time. Borrowing a batch from its entry, and
sizing the outcomes once, would each save under 1%.

## Failover

Detection and placement are unchanged. A small restore makes no system call, and faults only as the heap grows. A start
function no longer runs for each restore. A dense restore costs what it did.

## Memories of any size, without a mapping for each

An agent of 0.4 exited near 27,000 memories above 2 MiB, because each had its own kernel mappings. From 13,000 on, each also
copied its constants. Any copy-on-write view of a file costs at least one mapping, so no layout of mappings reaches 100,000.

| Option | Verdict |
|---|---|
| Map the constants only during a call | Not built: each call would fault in the pages of its model again |
| Test each load's address, and read constants from a shared memory | Not built: it slows every guest to help the 20,001st workload |
| Kernel same-page merging | Needs a host setting, and merges only after the copies exist |
| Slots of 16 MiB in slabs | Kept. Growth out of a slot copies it, so larger ones would stall |
| Sparse memories of any size, and of any line count once the mappings are used up | Kept. Lines are now sorted, so that a page is found by binary search |

A test now holds 100,000 memories of 3 MiB, and then 70,000 of 19 MiB, each with 1 MiB of constants, in under 64 KiB each.

**A guess that was not confirmed:** that a forest of 4 MB runs faster on one scratch memory than at 1,000 addresses, whose
translations are not cached. Single runs on a busy machine gave these times for each input. Noise exceeds any gain below
300 KB, so the limit stays at 128 lines.

| State | Dense, µs | Sparse, µs |
|---|---|---|
| 30 KB | 107 | 162 |
| 100 KB | 257 | 97 |
| 300 KB | 119, 189 | 274, 186 |
| 1 MB | 141 | 525 |
| 3 MB | 288, 150 | 1,140, 821 |

**A mistake:** at first any memory stayed sparse while few lines changed. Growth counts as a write of all added pages, so a guest
that grew by 2 GB had them all scanned. A memory with over 16 MiB besides its constants is therefore dense while mappings remain.

A memory that becomes dense keeps the scratch memory, and now returns the zero pages that other states had touched.
