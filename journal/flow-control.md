# One admission on the log node

## Problem

Each source of inputs had its own queue and limit, and each new load found a gap between them. A message that sent two left 10
million inputs waiting after 35 s, because deliveries needed no credit. Timers took 3.9 GB of a 2 GB budget and locked out other
applications, because only appends were held for them. The rate limit halved whenever 1% of commits were 3 ms slow, which on
separate machines was always.

## Rates

| Option | Result |
|---|---|
| Keep the limit that follows commit latency | At its floor in every run on separate machines, and lifting it did not improve the tail |
| A window of unapplied cost, with no rate | Not built. It admits one 1 MiB record in each commit, about 200 MB/s, and 16 MiB/s already raised the ledger's p99 to 41 ms (fair-shares.md) |
| A fixed rate | Not built. One probe a second would hold an application to 4 MiB/s of large records |
| A rate that falls as the competitors' inputs rise | Chosen. The inputs that a tenant delays are its share of the time multiplied by their rate, so this holds that product constant. It needs no signal from the disks, and it cannot oscillate |

Records now cost by size alone up to 64 KiB, instead of 1 KiB. The old bound held 4 KiB records to 1,300 a second on a node beside
any busy application. The price is that a flood of such records can write 64 MiB/s beside the ledger.

In 5 s beside 250,000 inputs/s, the neighbor loads saved as much as under release 0.2: 63 large records against 61, and 225,000 new
keys against 230,000. Beside 2,000 inputs/s they saved 522 large records against 60, and the ledger's p99 was several times higher.
Each is one run on a busy host. `MAX_RATE_FACTOR` sets that trade-off.

## Messages

These options were rejected by argument, each with the load that breaks it.

| Option | Breaks on |
|---|---|
| Hold deliveries while the receiver is behind | Any cycle, and one slow merchant holds the channel of all others |
| Hold every step that sends to a backlog | A resumed application whose waiting payments each send to it: every shard waits for every other |
| Hold the steps that send more messages than they consume inputs | The same, if a payment is split in three |
| Hold the sender's producers | A loop or a batch job that has no producer |
| A hop count in each message | The cause is hashed and stored, and a long chain that does not grow is harmless |

The chosen rule holds a workload only if no message waits in it, or if a message makes it send several. The first kind adds nothing
to the backlog that it waits for, so it cannot deadlock. The second is the only kind that makes a cycle grow, so a deadlock among
those is a loop, and becomes a pause.

The leader does not know which inputs of a step were messages. It keeps a lower bound on each workload's waiting messages: if a
step has more inputs that send several than there can be other inputs, then a message did. The bound restarts from zero after a
pause or an election, which is what lets `resume` complete a finite fan-out.

A receipt also says that a shard has paused a loop. Without that, a loop with half of its workloads paused neither grows nor ends,
and writes to the paused half forever.

Backpressure reaches one hop. In a chain, the messages of a middle workload wait on the last receiver's disk.

## Reverted fixes

Release 0.2 queued a batch under its first record's application, which reordered a session with two applications. To put that
back on commit 52b60bd, the line of `InputQueue::push` that takes the tenant of the session's queued batches was removed.

| `tailfold-sim --first-seed 9000 --count 100` | Failed seeds with the fix | Without it | Result |
|---|---|---|---|
| `--variant transfers` | 0 | 42, such as 9000, 9001 and 9002 | `Linearizability`: "batch 35 of producer … overtook batch 34" |
| `--variant plain` | 0 | 0 | It has one application |

## Wrong guesses

- Holding an application's timers at its share of memory did not suffice while format version 2 is active. That version refuses
  new keys of the applications with the most workloads, which in the simulator was the bystander with 53. The leader now reports
  full memory there only if the largest application is the one above its share.
- The first version decoded every held step again at each check, every 20 ms. It now keeps what the step needs.
- The result was expected to be smaller than the limits that it replaced. Those shrank from 1,794 to about 1,690 lines, and the held
  steps, the receivers' reports and the shares of memory added about 500.

## Store backlogs and consumer groups

A backlog of flushes stopped every application. Admitting all but the heaviest writer was rejected: two applications would take
turns at being the lighter one, and fill the memory. The heaviest now waits one seal earlier, and the limit for all stays. Its gain
is not measured.

Consumer groups count as buffers and not as tables, because an application at its limit of workloads must still rebalance.

On a quiet machine, `MAX_RATE_FACTOR` lets large records save 427 instead of 54, and costs a neighbor with 2,000 inputs/s a p99 of
39 ms against 3.6, and a stall of 65 ms. It stays.
