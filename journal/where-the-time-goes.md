# Where the time goes

The main job is 40,000 workloads at 250,000 inputs/s on 300 machines. **No cluster was available, so this is one virtual
machine** with 32 AMD EPYC vCPUs and one disk. It ran 300 agent processes, three log nodes with 24 shards, a gateway and
the load generator, at commit 529cd0ad with fsync and TLS. The 33 runs checked 469 million outputs and had no violation.

**The typical request takes 5.5 to 5.8 ms, which is 9 to 10 times the hardware's limit.** The machine is four fifths
idle. A request waits for the proposal interval and then passes seven sequential stages, of which the disk is a sixth.

## The table

Times are in ms. Ranges cover three runs, or two for stages and CPU profiles. Other figures are from one run.

| What | Limit | Half | 90% | 99% | Last | Where the time goes, and why the last were last |
|---|---|---|---|---|---|---|
| **A request**, over 60 s | 0.6 | 5.5–5.8 | Not reported | 8.6–9.8 | 29–59 | The interval alone spreads requests over 4.1 ms. The slowest 0.1% take over 16–19 ms, for a cause that was not found |
| The generator submits it | | 0.17–0.18 | | 0.36–0.80 | | |
| It waits for the interval | 0 | 2.0 | 3.7 | 4.1 | 4.1 | Computed from the interval of 4,096 µs |
| **Stages**, from the interval's start, for each lane thread | | | | | | The mean duration in the fastest 90% of intervals; in the slowest 1% |
| 1. Inputs are sent to agents | 0.10 | 0.6–0.8 | 1.0 | 1.7–1.8 | 3.2–3.5 | 0.66–0.79; 0.8–1.4 |
| 2. Their steps are sent back | 0.16 | 0.9–1.0 | 1.3 | 2.1–2.3 | 4.1–5.3 | 0.26–0.30; 0.4–0.6 |
| 3. Entries are sent to followers | 0.21 | 1.1–1.2 | 1.7–1.8 | 2.7–2.8 | 4.4–5.7 | 0.20–0.21; 0.3–0.4 |
| 4. A follower starts its write | 0.21 | 1.6 | 2.2 | 3.2–3.4 | 6.2–6.3 | 0.37–0.42; 0.8–1.0 |
| 5. The write is durable | 0.49 | 2.1 | 2.7 | 3.9–4.1 | 7.9–8.1 | 0.47–0.50; 0.9–1.2 |
| 6. The follower acknowledges | 0.54 | 2.5 | 3.0–3.1 | 4.1–4.8 | 7.9–8.3 | 0.31–0.33; 0.4–0.6 |
| 7. Outputs are sent | 0.59 | 2.8–2.9 | 3.5–3.7 | 5.7–5.8 | 11–14 | 0.36–0.47; 2.0–3.1. The remaining 0.6 of a typical request is inferred to be in the client |
| **Agents** have answered, in the median interval | 0.16 | 0.86 | 1.06–1.13 | | 1.15–1.23 | Waiting and more work: the last one gets its inputs 0.2–0.3 later than the median one, and 1.4 to 1.8 times the bytes |
| **Start:** 3 log nodes listen | | 390–410 | | | 400–410 | From the start of the benchmark's process |
| 25 groups have a leader | | 470–480 | 490–510 | | 500–510 | |
| 300 agents run | | 700–730 | 920–1,010 | | 970–1,070 | The benchmark starts them one after another |
| 24 shards have a first output | | 1,600–1,690 | 1,640–1,730 | | 1,640–1,730 | All 40,000 workloads exist by then. The tail is within one poll of 51 ms |
| **Drain:** shards have their last output | | Under 51 | Under 51 | | Under 51 | In the same poll as their last input |
| **Takeover:** the hottest owner freezes for 20 s | | | | | 48 | Its timeout was 20. It had 1,658 workloads of one shard |
| 100 agents are killed, with every owner | | 160 | 203 | | 224 | Each shard's longest polled stall; the client's was 296. The leaders noticed the exits over 120 ms |
| A log leader freezes for 5 s | | | | | 231 | The longest stall came after it resumed. The cause was not measured |

| Threads | Cores | Running | Runnable | Blocked, and for what | The role's CPU: user space, network, disk |
|---|---|---|---|---|---|
| Log nodes: 4 to 6 lane threads | 2.4–2.9 | 48–52% | 0.1% | The rest, in `epoll` | 71–72%, 13–14%, 8–10% |
| Log nodes: 6 WAL threads | 0.4 | 6% | 0.3% | About 6–11% on the disk, and 77–84% without a job | |
| Log nodes: background threads | 0.4–0.5 | 2% | 0.0% | 97–99% without a job | |
| The 24 agents that own workloads | 1.4–1.6 | 6–7%, at most 10% | 0.0% | The rest, in `epoll` | 72%, 15%, 0% |
| All other threads of the 300 agents | 0.1 | 0.0% | 0.0% | Idle: [only 24 agents are active](active-agents.md) | |
| The generator's client thread | 0.5 | 51–53% | 0.1% | The rest, in `epoll` | 75–76%, 6–7%, 0% |

The servers use 19 to 22 CPU seconds per million inputs. The disk writes 138 MB/s and is 37 to 40% busy. The host
withheld 0.05 to 0.6 cores.

Not measured: a physical network, separate disks, the client's stages, limits for the start, the drain and a takeover,
and a hardware limit for the CPU, since the machine has no cycle counters. The threads' shares cover 30 s of steady
load, and not only the fastest 90% of requests. Only the lane threads' total is known, not its share in each stage.

## The limit

A request needs six messages (client, leader, agent, leader, follower, leader, client) and one synced write. A loopback
message took 0.052 ms, with a p99 of 0.077. A synced write of 32 KiB took 0.28 ms with three writers, with a p99 of
0.49. The limit is therefore 6 × 0.052 + 0.28 = **0.6 ms**, without any computation, and the same sum of the p99s is
1.0 ms. With half of the default interval it is 2.6 ms, and the typical request takes 2.1 to 2.2 times that.

Each input writes about 160 bytes on each of three replicas. Three writers of 256 KiB reached 1,200 MB/s, which is
**2.5 million inputs/s** on this disk.

## Beyond the main job

Each figure is one run of 10 to 20 s. CPU is in seconds per million inputs.

| Change | Inputs/s carried | p50 ms | p99 ms | CPU | Observation |
|---|---|---|---|---|---|
| `--rate 1000000` | All | 6.1, 11 | 10, 38 | 12, 14 | The host withheld 0 and 3.9 cores |
| `--rate 1500000` | All | 10 | 47 | 12 | The disk is 86% busy, and lane threads are runnable for 14% of the time |
| `--rate 2000000` | All, with stalls of 0.7–0.8 s | 11, 26 | 227, 844 | 10 | 93% and 30% |
| `--rate 2500000` | **2.41, 2.43, 2.48 million** | 36–52 | 5,600–9,200 | 9 | 94% at 1,230 MB/s, and 32%. The vCPUs are 11 to 30% idle |
| `--agents 1000` | All | 5.7 | 10.1 | 19 | Still 24 active agents. The last one starts after 2.9 s. Memory is 10.4 GB instead of 5.3 |
| `dispatch.min_spread = "all"` | All | 7.6 | 14.0 | 57 | All 300 agents are active, each for 2.6% of the time |
| One key, `--rate 250000` | All | 6.2 | 9.5 | 7 | |
| One key, `--rate 500000` | All | 28 | 43 | 6 | Its agent runs for 74% of the time, and the busiest lane thread for 66% |
| One key, `--rate 1000000` | **529,000, 533,000** | 3,200, 3,400 | 6,100, 6,200 | 8 | Both run for 71 to 78% |
| The same, with `dispatch.window_bytes` of 32 MiB | 296,000, 288,000 | 7,500, 7,800 | 10,400, 9,600 | 13, 14 | A lane thread runs for 100%, and 4 million inputs wait |
| An interval of 2,048 µs | All | 3.7 | 6.9 | 27 | The disk is 66% busy |
| 1,024 µs | All | 2.9 | 6.2 | 45 | 89% |
| 512 µs; none | All | 3.4; 3.8 | 7.2; 9.3 | 55; 63 | 88%; 85%. The host withheld 1.4 and 2.1 cores |
| Data on tmpfs | All | 5.2 | 8.4 | 19 | |
| Data on tmpfs, and 512 µs | All | 2.5 | 6.7 | 57 | The host withheld 2.5 cores |

## What prevents twice the limit

Twice the limit is 1.2 ms. No setting came closer than 2.9 ms on the disk.

1. **The interval is 2 ms of the median, and shortening it trades CPU for less and less.** At 1,024 µs the CPU doubles
   and the shared disk is 89% busy. Shorter intervals gained nothing, although the host disturbed those runs.
2. **The stages other than the write take 2.2 to 2.4 ms, against 0.3 ms for the messages.** A disk without latency
   gains only 0.3 to 0.6 ms. No thread waits for a core, and the log nodes' CPU is mostly in user space. The inference is
   that each stage handles a whole batch before the next one starts, on a lane thread that is already half busy.
3. **The rate is within twice its limit, but the hottest shard falls behind first.** At 2,500,000 inputs/s that shard
   had 271,000 waiting inputs, and no other had more than 15,000. In the drain, 90% of the shards had finished 1.7 s
   before the last one. The disk is at its measured bandwidth while threads also wait for cores; these runs do not
   separate the two causes.
4. **One key stops at 530,000 inputs/s with no thread saturated.** The inference is a limit on the inputs in
   [one round trip](hot-key-windows.md). Raising the agent's window made it worse.

## Method

```sh
tailfold bench --json --agents 300 --rate 250000 --duration 60s --data-dir data &
sleep 25; scripts/measure-time.py threads data --duration-s 30

# In separate runs of 30 s, whose p50 was 5.7 to 5.8 ms:
sleep 15; scripts/measure-time.py stages data --duration-s 4; scripts/measure-time.py cpu data --duration-s 4

scripts/measure-time.py phases data &
TAILFOLD_LOG=info,tailfold_log::replica::service_host=debug tailfold bench --agents 300 --rate 250000 \
    --data-dir data --read-back --fault kill-third-of-agents --disturb-after 6s

sockperf server --tcp -i 127.0.0.1 & sockperf ping-pong --tcp -i 127.0.0.1 -m 256 -t 2
fio --name=w --size=64M --overwrite=1 --rw=write --bs=32k --direct=1 --sync=dsync --numjobs=3 \
    --group_reporting --time_based --runtime=2
```

Each run needs an empty `data`. The other faults are `freeze-agent` and `freeze-log-leader`. Settings are passed as
`--tuning 'replication.max_proposal_interval="1024us"'`, and one key is `--workloads 1`.

The stages come from a kernel trace of TCP segments and WAL writes. Segments are encrypted, so the script matches them by
order and size. It can attribute a segment to another lane of the same thread, and it misses outputs under 1,500 bytes,
so the tail of stage 7 is uncertain. As a check, `tailfold_shard_latency_seconds` had 92 to 98% of the inputs committed
within 3.2 ms of their timestamp, and at most 7% within 1.6 ms. The causes of blocking are samples of `wchan`, two a
second. The comparison of the last agent with the median one was computed separately from the same traces.
