# Fair shares of a log node

## Problem

With no fault, 200 subscribers that did not read stalled another application for 9 to 30 s and caused 214 elections.
100 writers of 1 MiB records stalled it for 1.9 s. The causes were one FIFO queue for each shard, history reads without a
bound per poll, 24 MiB of credit for each subscriber, admission by shard instead of by application, and one producer
session per shard in the client that a gateway shares.

## Options

| Option | Result |
|---|---|
| Round robin alone | Not built. The WAL, the peers' connections and the disk are FIFO, so admitted large entries still delay the next small one. |
| A fixed rate limit | Not built. Any value either caps a legitimate application or overloads a slow disk. |
| A connection for each application | Not built. A limit of 2 MiB in flight, and large batches that wait for an empty queue, need no new routes. |
| Round robin, and one limit that follows the commit latency | Chosen. |

## Costs

Ledger p99 in ms before and during the load, at 250,000 inputs/s on one 32-vCPU machine, one run each. The second
column's host was noisier. It also includes agents that limit each application's steps, so it does not isolate one change.

| Load | Bytes only, at least 16 MiB/s; small records count an eighth | At least 8 Mi/s; large bytes 2, a record 16, a new workload 512, a stored key 128; batches of 512 records |
|---|---|---|
| Large records | 14.5 / 40.7, and 7.6 / 29.6 at scale 10 | 14.9 / 23.9 |
| Large records, with only the minimum lowered to 4 MB/s | 7.3 / 9.0 | |
| Large outputs | 7.7 / 38,273 | 7.5 / 18.2 |
| 200 reading subscribers | 7.7 / 16.8 | 9.9 / 8.9 |
| Key retries | 7.7 / 27.1 | 8.4 / 17.4 |
| Key retries at scale 10 | 8.6 / 43.3 | 7.9 / 26.6 |
| New keys | 7.7 / 112.6 | 9.0 / 21.6 |
| New keys in one shard | 7.8 / 270.3, a 3.8 s stall and an election | 7.5 / 9.3 |

## Wrong guesses

- Bytes are a poor measure. 720,000 retries/s and 160,000 new keys/s were both far below the byte limit.
- Delaying an application's steps made things much worse while agents had one limit on uncommitted outputs for all
  applications: the 38 s above. A share has to hold at every queue on the path.
- A burst of 10 ms throttled the ledger itself after each pause of a busy machine. Ordinary records now have 1 s.
- With that burst and searches charged afterward, the first second of a mass retry had a p99 of 25 to 31 ms. Searches
  now wait for their share before they start. The target delay also went from 4 to 3 ms, and the tolerated slow commits
  from 2% to 1%. These three changes are not in the table.
- At 4 MB/s only 52 records of an expected 120 were saved. A turn took 2.1 s, and the 2 s queue timeout refused records
  that had already reserved one. The timeout now starts with the turn, and a retry replaces its queued copy.
- A limit of 4 ms on reading client connections is wall time. On an oversubscribed machine it ends after one batch, so the
  first 64 reads are now exempt. Offered 2 million inputs/s, two runs went from 1.07 and 0.89 to 2.03 and 1.44 million
  (0.1.0: 2.00 and 1.40). That build also gave subscribers twice their application's append rate.
- With a budget of 286 MiB and a flood of keys, new keys were refused as intended, but the process reached 566 MiB. The node
  now also charges its resident memory that nothing else accounts for.

## Open

The first second of large records or outputs has a p99 of about 50 ms, probably because every client and agent fills its
window at once. The limit follows only commits, so it does not see that new workloads slow the agents.
