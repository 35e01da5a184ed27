# Rounds, and polls of only the replicas with work

## Problem

The fleet's log nodes spent 280 CPU µs and 0.7 WAL syncs on each input, and at full size they were limited by packets. Three causes were
visible in counts of system calls.

- The interval came from three tables of rates for each lane. The fleet's lanes had 2,300 inputs/s, just below the row for 3 ms, and got 1 ms.
- An agent that folds in jobs answered each feed with an empty report, and then sent one report for each job. Each woke a lane.
- Each wake-up polled the service and the store of every replica of that lane.

The ledger's CPU time also seemed to have [risen by 16% since 0.4](fleet-after-deltas.md#the-ledger).

## Design

| Change | Instead of |
|---|---|
| The interval is the node's rate times 1/6 µs, up to 4 ms, or the commit latency if that is longer, as a power of two. Below 512 µs it is zero | Three tables, by the rates of the lane and of the node |
| The lane's `Round` waits for steps until the deadline that its leaders state | A wait in each leader, which had to request a second one from the lane in every poll |
| A service is polled after its own event or deadline. A tick and the end of a job are events for all, and a new round for the leaders | All in every poll |
| A leader sends its feeds as soon as it has proposed | In the next poll, after all leaders had proposed |
| A follower applies in the poll after its write is queued, and the thread submits that write first | The write waited for up to 0.4 ms of applying |
| An agent whose answers lack immediate steps is told the interval. It reports once in a round, when its jobs have ended or after three quarters of it, and the lane reads that at the next round | A report and a wake-up for each feed and job |
| Appends wait while a workload that processes over 160,000 inputs/s has 24,576 waiting | Its backlog grew until the leader and the agent read the inputs from the store again |

The leader decides which agents are paced, because it must not wait for an answer that an agent holds. A request for history ends the pacing,
because a restore takes many round trips. An agent of release 0.4 is never paced.

A limit on every workload's backlog would be simpler, but one slow key would then hold its application's appends. A fast key takes
inputs about as quickly as the shard can save them, so waiting for it costs the others little.

## Measurements

One build with a temporary switch for each change ran every case three times on a 32-core AMD EPYC virtual machine, with fsync and TLS. The
runs lasted 3 to 5 s, and none had a violation. A cell has the three repeats in order. **The host's speed changed more than most effects:** the
same case took 15.2, 19.8 and 20.8 CPU s per million, and in the third repeat the virtual CPUs waited for 298 s of 155 × 32. Compare within a repeat.

### Scorers

```sh
tailfold bench --profile fleet --agent-cores 8-31 --fault none --rate 13000 --state-size 8 --large-state-size 8 --duration 4s --warmup 4s
```

"Before" has the switches off, and with 24 shards a fixed interval of 1,024 µs. With `--shards 2` and a fixed interval of 4,096 µs, each agent serves one shard and a leader has twelve, as at full size. Packets are the TCP
segments of all processes, the load's too. Each run drew its own seed.

| Case | Log cores | Agent cores | Thousand packets/s | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 24 shards, before | 4.16, 4.24, 3.87 | 11.1, 10.6, 12.7 | 85, 90, 69 | 5.9, 4.5, 20 | 17, 19, 104 |
| **24 shards, all changes** | 2.68, 2.21, 3.05 | 10.8, 10.6, 10.8 | 59, 58, 57 | 7.1, 5.6, 6.4 | 20, 17, 34 |
| 2 shards, before | 1.32, 1.13, 1.11 | 10.1, 9.9, 9.8 | 32, 33, 33 | 10.2, 9.7, 9.6 | 19, 19, 19 |
| **2 shards, all changes but the interval** | 1.01, 0.83, 0.81 | 10.4, 10.1, 10.0 | 19, 20, 20 | 9.7, 9.2, 9.0 | 20, 22, 21 |

With 24 shards the log nodes' time falls from about 320 to 170–235 µs for each input, for 1.1 ms more at the median. The interval and the pacing were
not timed apart there. With two shards, pacing saves 40% of the packets and, with the fewer polls, a quarter of the log nodes' time. The agents used 2% more
in each of those pairs, which is unexplained and within what the seeds change.

### The ledger

`tailfold bench --rate 250000 --agents 12`. Cells are p50 ms / p99 ms / CPU s per million.

| Case | First | Second | Third, on a contended host |
|---|---|---|---|
| Before | 5.7 / 9.9 / 15.2, one thread | 6.2 / 10.0 / 19.8, two | 7.4 / 25 / 20.8 |
| **All changes** | 5.6 / 10.0 / 16.5, mostly two | 6.0 / 9.9 / 19.9, two | 13 / 46 / 25.4 |
| One lane thread on each node, before | 5.9 / 10.2 / 15.5 | 6.8 / 13.1 / 18.1 | 25 / 62 / 19.7 |
| One, all changes | 5.4 / 9.2 / 14.2 | 6.7 / 12.7 / 18.4 | 23 / 56 / 19.8 |
| Two, all changes | 5.3 / 8.5 / 16.0 | 6.0 / 9.7 / 20.1 | 13 / 29 / 25.2 |
| An interval of 3,072 µs | 4.6 / 8.4 / 18.9 | 4.8 / 8.1 / 21.0 | 11 / 33 / 29.9 |
| 2,048 µs | 3.8 / 6.3 / 24.6 | 4.1 / 6.8 / 26.2 | 10 / 32 / 32.9 |
| 2,048 µs and `--lanes 3` | 3.9 / 6.6 / 23.9 | 4.2 / 9.2 / 25.5 | 10 / 26 / 31.0 |
| 512 µs, and every event loop polls for 2 ms before it blocks | 2.5 / 7.9 / 81 | 2.8 / 8.1 / 81 | 14 / 42 / 61 |
| `--rate 1250000`, all changes | 11.7 / 31 / 13.5 | 7.5 / 14.2 / 12.1 | 7.5 / 15.7 / 12.1 |
| `--rate 900000 --workloads 1`, all changes: inputs/s carried | 557,000 | 817,000 | 825,000 |

The fewer polls, the earlier feeds and the earlier write together gain 0.1 to 0.5 ms and no clear CPU time, so they were not timed apart. A
ledger's round has an event for nearly every replica anyway. The interval stays at 4 ms, because 2 ms costs a third to half as much CPU time again.
One key had [carried 530,000 inputs/s](where-the-time-goes.md#beyond-the-main-job). Its first repeat followed a period of contention on the host.

### The regression since 0.4 is not in frames or wake-ups

Two alternating pairs on a busy machine, with the data on tmpfs, counted with `perf stat` for each second:

| | Log nodes: sends | Receives | `epoll` | `futex` | `pwrite` | Agents: sends | Wake-ups | CPU s per million |
|---|---|---|---|---|---|---|---|---|
| Release 0.4 | 13,800; 13,300 | 14,100; 13,500 | 28,700; 27,100 | 3,900; 3,900 | 10,300; 9,700 | 6,100; 5,900 | 3,100; 2,900 | 17.9; 17.1 |
| d9f838d8 | 13,900; 13,500 | 14,200; 13,700 | 28,200; 28,000 | 3,600; 4,000 | 10,300; 10,000 | 6,100; 5,900 | 3,000; 3,000 | 15.9; 17.3 |

The guesses that a cheap application uses more agents, or that load reports add frames, were wrong. Three other things each move the figure by as much as
the reported difference: the host's speed, by up to 4.6; whether a node's lanes [share one thread or two](elastic-threads.md), by 1.8, since one thread is
close to its limit of 80% at this rate; and the page faults of a growing heap, by 0.1 to 1.5. A small regression can hide below them. A comparison on an idle machine
must fix the thread count. The next one did not.

### Against 0.4 on an idle machine

Release 0.4 and commit 292d8f2e alternated three times on an idle 32-core AMD EPYC virtual machine. Each run was `tailfold bench --rate 250000 --agents 12
--duration 10s` with the options of its row, and a freeze had `--fault-duration 3s`. None of the 30 runs had a violation. A cell has the three repeats in order.

| Case | Figure | Release 0.4 | 292d8f2e |
|---|---|---|---|
| The ledger | p50 ms | 5.9, 6.0, 6.0 | 6.8, 5.9, 5.7 |
| | p99 ms | 11.5, 10.5, 10.0 | 11.7, 10.0, 9.7 |
| | CPU s per million | 17.1, 16.4, 17.3 | 25.7, 18.3, 17.0 |
| | Bytes written for each input and replica | 158, 159, 157 | 161, 163, 162 |
| `--fault freeze-agent` | Longest stall, ms | 52, 65, 53 | 64, 58, 52 |
| | CPU s per million | 17.5, 17.6, 18.0 | 24.3, 19.3, 17.5 |
| `--fault freeze-log-leader` | Longest stall, ms | 270, 230, 182 | 158, 191, 185 |
| | Recovery, ms | 300, 300, 200 | 1,000, 200, 200 |
| | CPU s per million | 16.8, 18.2, 16.8 | 21.6, 18.5, 16.9 |
| `--profile mixed` | p50 ms | 7.8, 8.1, 7.8 | 7.7, 7.3, 7.2 |
| | p99 ms | 25.6, 23.8, 24.2 | 29.6, 23.6, 24.5 |
| | Longest stall, ms | 66, 76, 60 | 94, 72, 76 |
| | CPU s per million | 33.8, 33.2, 32.5 | 40.4, 32.7, 32.0 |
| `--rate 1000` | p50 ms | 1.99, 1.50, 1.50 | 1.61, 1.35, 1.42 |
| | p99 ms | 3.8, 2.8, 2.7 | 3.0, 2.4, 2.7 |
| | CPU s per million | 1,930, 1,616, 1,572 | 1,594, 1,438, 1,453 |
| All five | Seconds that the virtual CPUs waited for the host, of about 68 × 32 | 0.3, 1.6, 0.2 | 2.0, 0.5, 0.3 |

Takeovers are no slower than with 0.4. The mixed profile's p99 is equal in two repeats, and its slower run had one election without a fault. Its 10 s include
the creation of the workloads. The ledger writes 2% to 3% more bytes.

The CPU regression is still neither confirmed nor excluded. In the three cases of the ledger at this rate, 292d8f2e took 28% to 50% more in the first repeat, 2% to 11% more
in the second, and the same within 3% in the third. Release 0.4 stayed between 16.4 and 18.2 in all nine runs. The first repeat's excess was in the agents as well as
the log nodes, so the count of lane threads alone does not explain it. Neither does the withheld time, which was at most 0.2 s in each of those runs. Other tenants
of the host may have slowed the cores, which was not measured.

## What failed

- **Waiting for steps without an interval too,** for up to the last commit's latency. At 1,000 inputs/s it saved 13% to 19% of the CPU time, but the p50
  was 1.33 and 1.42 ms against 1.50 and 1.30. It delays each acknowledgement, and three tests of the simulator failed with it.
- **Polling without affinity.** The table has its result under load. At 1,000 inputs/s the p50 fell to 0.84 and 1.17 ms, and the p99 rose from 2.4 to 5.4 and 8.1 ms,
  for 16 cores. `--low-latency` was therefore not built. The inference is that woken threads wait behind polling ones; yielding in the loop was not tried.
- **Three lanes.** They need a thread each, and gained 3%.

## Simulator tests that depend on their seeds

Any change of timing draws other random numbers. With all switches off and other seeds, `appends_are_acknowledged_although_each_commit_takes_seconds` and
`a_node_is_rebuilt_from_limited_disks_without_delaying_appends` each failed in one of six seed sets. The first cause was not found.

The second test compared two p99 values that merges determined. Its small final segment size was meant to prevent merges, and instead gave each segment one of
its own, which the simulated disk runs as one request of up to 40 ms. Without merges and scrubs, eight seeds have a p99 of 7 to 10 ms before the rebuild and
10 to 18 ms during it. The test now requires under 20 ms in five seeds. Its earlier limit was between 24 and 78 ms, depending on the random draws.
Without the bulk budget the p99 is 16 to 19 ms, and the median rises by about 40% instead of 15%, so the test also limits that rise to 30%.

`a_node_whose_archive_is_a_copy_does_not_split_the_backup` failed in 4 of 64 seeds. It can kill the metadata group's leader before that node has announced the only batch
that the copy lacks. If the node is elected again, its next batch is the latest, and the whole backup moves to the copy. With `backup wait` at most 100 ms after the restart, neither archive restored the reported
time in 4 of 100 seeds; from 500 ms on, one did in all 200. This is a [known issue](../docs/known-issues.md#backups-and-restores).

One seed of the variant `releases` stalled a subscriber. Its client had a timeout of 300 ms and presumed that a frozen follower led. An attempt at that node had a longer
timeout, so each operation ended without a change of the route. A request or a subscription that expires at an unannounced node now changes it.

`short_delays_of_the_leader_cause_no_election` failed in at least five of 24. Its first pause followed an idle gap of its setup, and the two together
exceeded the minimum timeout. It now appends continuously first.

## What remains

- A round still costs about 8 ms of CPU time over all processes, so a p50 of 2.5 ms at 15 CPU s per million needs about a sixth of that. In a profile no
  removable part has over 3%: marks have 1.3%, and hard states 0.4%. The rest is sends, wake-ups and cold caches. It needs one stream for each pair of nodes, and one for each lane and agent.
- Six mechanisms still delay work: the round with its deferred reads, the client's flush interval, the thread's shared WAL job, the followers' batches, verdicts that wait for a feed, and now the paced reports. No setting was removed.
- A paced agent answers within one to two intervals, so at 8 ms its timeout can rise from 20 to about 32 ms. On an idle machine, takeovers were measured only with the ledger.
- With many shards and few inputs for each agent, a leader still sends about one feed for each input.
- Seals still encode the changed workloads on the lane.
- The WAL is unchanged. It reuses its files after its first minute, so pre-written ones would speed only that minute. A fixed size needs backpressure for a WAL that
  checkpoints cannot release, and would only enlarge the reserve that small frames use up; rewriting the live entries without their padding would end that. Zeroing a retired file
  in place, from its end, would erase it on a full disk, but not the current file.
