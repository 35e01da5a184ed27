# The load generator and the output check

## Problem

The benchmark must offer more than 1.25 million inputs/s on the machine that also runs the cluster,
check every output for 30 minutes, and charge every delay to the system without adding its own.

All figures here are from the 32-vCPU development machine while other builds and tests ran on it (load
average 25 to 55, and over 100 where noted). They show costs and orders of magnitude, not latency.

## Decisions

**Fold at the acknowledgement.** The fraud scorer and the digest guest read the log's timestamp, so
the expected output is known only once the append is acknowledged, and the output can arrive first.
Each workload has a queue of expected and a queue of received outputs, of which one is always empty.
The alternative, recording everything and checking afterwards, needs 450 million records for 30
minutes at the peak. The history checker does work that way, at a lower rate, because it also has to
check reads.

**Generate each record twice.** A record is a function of the workload's seed and the offset, so the
checker generates it again instead of keeping it. `generate_record` was 1% of the benchmark process's
profile.

**One Poisson process for each shard.** With a single schedule, backpressure from one frozen leader
would delay the inputs of every shard, and the p99 of unaffected workloads would measure the generator.

**Sleeping threads, not tokio timers or spinning.** Tokio's timers have a resolution of 1 ms, against a
p50 target of 1.5 ms. Spinning takes a core from the cluster. With a timer slack of 1 ns, the lag at
2,000 inputs/s had a p50 of 0.08 ms.

**The tick grows with the rate.** The first version woke every 100 us. At 1 million inputs/s over 24
shards that made batches of a few records, and a third of the process's samples were in the kernel's
scheduler. The tick is now 50 us up to 62,500 inputs/s, 200 us at 250,000 and at most 500 us, and the
async runtime has 4 threads instead of 8. The two changes were not measured separately.

| Version | Scheduled | Received | Benchmark process, with its client |
|---|---|---|---|
| Fixed tick (load average over 100) | 1,000,000/s | 926,000/s | 3.35 cores |
| Growing tick, overloaded | 3,000,000/s | 929,000/s | 1.45 cores |
| Growing tick, one log node | 2,200,000/s | 2,071,000/s, best second 2,670,000 | 3.71 cores |

The second row has larger batches because of backpressure, so it overstates the gain. The last row
(`--rate 2200000 --log-nodes 1 --lanes 8 --agents 12`) shows that generating and checking keep up with
more than three replicas do. At 10,000 inputs/s the process still used 0.4 to 1.4 cores in the dev
profile, because each record wakes three or four threads.

## What was wrong at first

- **Overload reported a latency of zero.** At 50 million inputs/s the generator never got past the
  warm-up's schedule, so no measured input had a latency. Unsent inputs now count with the time that
  they have waited, and a stall that began in the warm-up counts from the start of the measurement.
- **A follower fault is not only a follower fault.** With three nodes and 24 shards every node leads
  eight. Freezing a follower of the hottest shard stalled those for 477 ms. The report therefore
  separates the workloads whose leader and owner were not hit.
- **A stuck startup ignored SIGTERM** for two minutes, because the wait for the nodes blocks the thread
  that handled the signal. A task now exits the process 5 s after the signal.

## Partitions without privileges

Each pair of nodes that dial each other gets a TCP proxy, which stops reading when its direction is
blocked. Network namespaces with nftables would drop real packets, but need root. One difference
remains: the proxy's kernel still acknowledges segments, so TCP keepalive never notices the partition,
and the nodes must notice it themselves.

## NATS JetStream

nats-server 2.15.1 from Debian unstable; conda-forge has no package, and Debian 12's 2.9.10 has no
`sync_interval`. Single runs of 6 to 8 s with `--streams 3 --in-flight 4096 --agents 12`, at a load
average of 43 to 55:

| Scheduled | JetStream | p99 | CPU s per million | Tailfold | p99 | CPU s per million |
|---|---|---|---|---|---|---|
| 250,000/s | 252,602/s | 424 ms | 30.1 | 249,431/s | 30 ms | 38.2 |
| 625,000/s | 622,571/s | 1,212 ms | 11.9 | 622,033/s | 77 ms | 13.1 |
| 1,250,000/s | 1,170,567/s | 5,210 ms | 6.7 | 1,180,262/s | 2,900 ms | 7.4 |
| 1,250,000/s | 1,169,848/s | 6,160 ms | 7.2 | 861,790/s | 7,995 ms | 8.4 |

At 250,000/s, 12 streams with 1,024 publishes in flight gave a p99 of 778 ms, and 3 streams with 4,096
gave 672 ms, so the second is the default.

The wrong guess was that JetStream would saturate near 250,000/s. It limits messages, not outputs, and
a merchant's batch grows while it waits, so it follows the rate at the price of latency. Tailfold
carried 2.5 times the rate at less than a fifth of the p99 (625,000/s against 250,000/s). With no limit
on latency, these runs show no factor of two.
