# Elections and leadership transfer

## Problem

A failed log leader may stall its shards for 1 s, and a graceful restart for 100 ms, while a busy
cluster must hold no elections at all. Shorter timeouts help the first goal and hurt the last, so
the timeout stays at 300 ms and the gains have to come from elsewhere.

All figures are the longest append around the fault, in the simulator's virtual time, with up to 1 ms
of network and 3 ms of disk latency:

```
cargo test -p tailfold-sim --lib replication_tests::failover -- --nocapture
```

## Each change by itself

| Change | Without | With | Seeds |
|---|---|---|---|
| A closed connection ends the leader's lease (killed leader) | 335 to 475 ms | 29 to 129 ms | 5 |
| Followers take distinct turns instead of random timeouts (killed leader) | 21 to 541 ms; 7 runs over 380 ms | 16 to 47 ms | 40 |
| The same (frozen leader) | 293 to 835 ms; 5 runs over 670 ms | 289 to 845 ms; 2 runs over 670 ms | 40 |
| The first turn is two ticks long, and a pre-vote is retried after 1 to 3 ticks (frozen leader) | 289 to 845 ms | 289 to 348 ms | 40 |
| A leader with a slow disk (up to 300 ms a write) hands over | 874 ms on the first seed | 5 to 6 ms afterward | 5 |

A graceful stop cost at most 9 ms. A leader that can send and not receive cost 870 to 945 ms, because
its followers keep their leases until it steps down after 600 ms.

## Why the timers are ours

The `raft` crate draws its timeouts from a global generator, which the simulator cannot seed, and
ties the leader's quorum check to the election timeout. A leader that steps down after 300 ms without
responses turns a short stall of both followers into an election that helps nobody. We never call its
`tick`; the quorum check waits 600 ms. Timeouts count ticks and missed ticks are skipped, so a
process that resumes from a freeze reads its sockets before it suspects anyone.

## Wrong guesses

- *Four random 50 ms slots are enough, because the nodes' ticks are out of phase.* Nodes that start
  together tick together, and about one failover in seven needed a second election.
- *The placement's order is a good order of succession.* In a graceful restart at 250,000 inputs/s,
  all eight groups of the stopping node went to the same peer. The order now rotates by group.
- *A follower that has caught up can take its leadership back.* The same run returned groups to a
  node that was still catching up on its other groups. Later, one seed of 40 returned a group to a node
  whose disk was still slow; it most likely looked fast because it was backlogged and wrote nothing.
  A lane now reports when any of its replicas lags or is backlogged, and must be clear for 2 s.
- *A test with a limit of 700 ms shows that a killed leader is replaced early.* It passed with the
  mechanism disabled. Its limit is now below the lease.

## On real processes

`tailfold bench --agents 12 --rate RATE --fault FAULT`, release build, single runs. The 32-core machine
was also compiling (load average 50 to 150), so these are upper bounds. No run had a violation.

| Fault | Inputs/s | Longest stall | Longest stall in the first two seconds, before the fault |
|---|---|---|---|
| `freeze-log-leader` (before the distinct turns) | 250,000 | 511 ms | 306 ms |
| `kill-log-leader` | 25,000 | 149 ms | 24 ms |
| `restart-log-node` | 25,000 | 62 ms | 30 ms |
| `restart-log-node` | 250,000 | 315 ms at the stop, 561 ms when the leaderships returned | 82 ms |

The last row misses the 100 ms goal. Its cause was not separated from the machine's other load.
`takeover-policy.md` has the later measurements on a quiet machine, and the fixes to catch-up.

## Large snapshots and overload in 0.1.0

`scripts/run-benchmarks.py snapshot/one-shard --duration 15s` forces a snapshot of a 100 MB state every 4 s beside 1,667 workloads
of the same shard. In three runs the p99 was 11.3 to 11.8 ms, and that of the worst second 13 to 26 ms.

Offered 8 million inputs/s (`policy/overload/*`), the default policy processed 2.26 to 2.35 million and `lease_only` 2.34 to 2.52,
with no hedge and 7.2 to 8.0 GB of memory. The default always ran second, and one of its runs had three elections. A single
overloaded agent processed 121,000 to 172,000 JSON inputs in every second, with no hedge or election.
