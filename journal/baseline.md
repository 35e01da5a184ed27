# The baseline

The tag `baseline` is commit `4e334baa638d2f16f5ff0ff22e23397438ca4c79`: the first commit at which the
main job ran end to end through separate processes. Nothing in it was tuned.

Each figure is from three runs on an otherwise idle 32-vCPU AMD EPYC virtual machine with one disk,
with 40,000 workloads, Zipf traffic, three log nodes and fresh seeds. No run had a violation.

| `tailfold bench` options | p50 ms | p99 ms | Longest stall ms | CPU s per million |
|---|---|---|---|---|
| `--rate 750000 --agents 100 --fault freeze-agent` | 6.2 to 8.8 | 36 to 60 | 156 to 188 | 24.1 to 24.9 |
| `--rate 1250000 --agents 12` | 11 to 36 | 56 to 492 | 153 to 709 | 12.5 to 13.0 |
| `--rate 250000 --agents 300` | 5.4 to 6.9 | 10.1 to 23.0 | 51 to 66 | 64 to 75 |
| `--rate 1000 --agents 12 --duration 3s` | 1.66 to 2.26 | 2.9 to 4.3 | 5 to 6 | 1,449 to 1,803 |

750,000 inputs/s is the highest rate that was tried with 100 agents and a frozen one. It was
sustained in all three runs, with 18 to 19 of the 32 cores used by the servers.

At that commit `demo` worked. The tests `two_owners_without_leases_yield_one_run` and
`acknowledged_inputs_survive_sigkill_of_every_process` passed within minutes of it, before any
change to the data path.

## What the figures said

- The log nodes used 9 to 11 cores at 250,000, 750,000 and 1,250,000 inputs/s alike. The cost was in
  commits, not in records. That led to [proposal-cadence.md](proposal-cadence.md).
- A first guess, from a profile on a busy machine, was that copying and compression dominated. A busy
  machine makes batches large by accident and hides the cost of wake-ups, so every later decision
  used an idle one.

## The first release against the baseline

The baseline and commit 6964877, alternately, three runs each on one idle machine with fresh seeds and no
violation. Later commits change a horizon check and the choice of local ports, and nothing else in the servers.

| Case | Baseline | Release |
|---|---|---|
| 1,000 inputs/s, p50 ms | 1.97, 1.65, 1.79 | 1.19, 1.19, 1.29 |
| 250,000 inputs/s, 300 agents, 60 s: p99 ms | 17.8, 12.6, 14.6 | 7.7, 8.3, 8.8 |
| p99.9 ms | 159, 61, 67 | 10.3, 25.5, 11.8 |
| Cores | 17.1, 16.1, 17.3 | 13.3, 13.5, 14.4 |
| Memory, GiB | 10.8, 10.7, 10.7 | 5.5, 5.6, 5.5 |
| 1,250,000 inputs/s, 12 agents, 40 s: p99 ms | 126, 147, 778 | 24, 28, 25 |
| CPU s per million | 12.4, 12.4, 11.9 | 9.0, 9.5, 9.1 |

## Commit b357205 against the baseline, on a contended host

Alternately, three runs each with fresh seeds and no violation. The machine ran nothing else, but its host was
contended: on average 1.6 to 7.7 of the 32 virtual CPUs were waiting for a host CPU, against 0.015 in an earlier
14-minute run. Both commits miss every latency target there. The baseline builds only without `--locked`, because
its `Cargo.lock` lacks some dependencies of one workspace crate.

| Case | Baseline | b357205 |
|---|---|---|
| Waiting virtual CPUs, mean | 5.4, 4.7, 2.0 | 7.7, 4.7, 1.6 |
| 1,000 inputs/s, p50 ms | 2.27, 2.64, 2.74 | 2.42, 1.88, 2.14 |
| 250,000 inputs/s, 300 agents, 60 s: p99 ms | 125, 44, 73 | 78, 31, 31 |
| p99.9 ms | 268, 140, 157 | 114, 45, 51 |
| Cores | 15.3, 15.2, 17.3 | 11.7, 13.9, 17.6 |
| Memory, GiB | 11.2, 11.2, 11.1 | 4.5, 4.5, 4.7 |
| The same with uniform traffic: p99 ms | | 43, 27, 44 |
| 1,250,000 inputs/s, 12 agents, 40 s: million inputs/s | 0.77, 1.15, 0.94 | 1.26, 1.25, 1.19 |
| p99 ms | 26,870, 7,995, 22,807 | 360, 469, 2,966 |
| CPU s per million | 12.7, 10.0, 12.8 | 11.4, 11.5, 12.7 |
| Elections | 29, 40, 0 | 0, 0, 8 |
| Hedges | 44, 26, 1 | 20, 3, 1 |

## Commit 76fe154 against the baseline

The log nodes changed after b357205, so the comparison ran once more, on a new virtual machine. Its host was
almost idle. Both comparisons began with one unrecorded 15 s run, because the first run on a new machine had been
slower in earlier benchmarks. No run had a violation. Later commits change a rule for rejoining and the key lookup
of `append`, which these runs do not use.

| Case | Baseline | 76fe154 |
|---|---|---|
| Waiting virtual CPUs, mean, including the fault runs in between | 0.08, 0.03, 0.28 | 0.02, 0.01, 0.02 |
| 1,000 inputs/s, p50 ms | 1.83, 1.73, 1.87 | 1.22, 1.30, 1.26 |
| 250,000 inputs/s, 300 agents, 60 s: p99 ms | 16.3, 13.3, 13.3 | 7.8, 8.1, 7.9 |
| p99.9 ms | 102, 61, 52 | 10.2, 10.9, 10.6 |
| Cores | 17.2, 16.9, 17.0 | 13.6, 13.7, 13.5 |
| Memory, GiB | 11.2, 11.2, 11.0 | 4.4, 4.3, 4.3 |
| 1,250,000 inputs/s, 12 agents, 40 s: p99 ms | 100, 188, 138 | 26, 27, 28 |
| CPU s per million | 12.6, 11.9, 12.0 | 9.5, 9.1, 9.3 |

Against the first release's figures, memory at the peak fell from 5.5 to 4.3 GiB. The p99 and the CPU time did not
change, so the goal of 7 CPU seconds per million inputs is still missed.

The fault table and the idle cost are from the same commit. The table of other loads is from b29b33f, on a third
virtual machine and without an unrecorded first run.

## The baseline, 0.1.0 and 0.2.0

Three alternating runs each of `tailfold bench --warmup 5s --duration 8s` on 32 vCPUs of a contended host. No run had a violation.
Each cell has the p99 in ms, and the CPU seconds per million inputs.

| Inputs/s, agents | 4e334ba | eaa3e7c (0.1.0) | cf4b9a4 |
|---|---|---|---|
| 25,000, 12 | 5.5–6.0; 339–354 | 10.8–11.4; 308–324 | 4.9–6.1; 177–198 |
| 250,000, 12 | 13.8–22.4; 50–51 | 13.8–148; 29–33 | 7.4–15.0; 32–34 |
| 250,000, 300 | 22.4–26.0; 74–81 | 17.0–17.7; 69–72 | 7.6–8.1; 38–40 |
| 1,250,000, 12 | Overloaded | 27–50; 10.2–10.3 | 50–107; 11.9–12.1 |

A second series followed the [change to merging lanes](elastic-threads.md#merging-again), which traded some of the p99 for CPU:

| Inputs/s, agents | eaa3e7c | 52849df |
|---|---|---|
| 25,000, 12 | 4.5–10.7; 320–324 | 5.2–5.8; 147–166 |
| 250,000, 12 | 14.7–16.3; 30–33 | 7.9–14.3; 28–30 |
| 250,000, 300 | 12.0–18.2; 52–71 | 9.9–11.4; 35–39 |

A third series followed the work on [cache misses](cache-misses.md) and [windows](hot-key-windows.md). Its first row is of f900be4.
Later commits change only elections after an upgrade from 0.1.

| Inputs/s, agents | 4e334ba | eaa3e7c | 970f574 |
|---|---|---|---|
| 25,000, 12 | 5.7–5.9; 352–354 | 10.2–11.1; 315–325 | 5.7–6.1; 153–162 |
| 250,000, 12 | 15.2–19.3; 51–53 | 14.2–16.6; 31–35 | 7.4–10.7; 28–30 |
| 250,000, 300 | 27.8–30.3; 73–76 | 20.4–23.8; 71–73 | 9.2–11.0; 37–43 |
| 1,250,000, 12 | | 32–44; 9.9–11.1 | 38–101; 11.2–12.0 |

Offered 2,500,000 inputs/s, twelve lanes carried 2,320,000 at a p99 of 4.8 s.

With 1,000 processes, one run of eaa3e7c had a p99 of 60 ms and took 18 GB, against 71 to 104 ms and 31 GB. An idle agent grew from
2.4 to 8.3 MiB. The cause is not established.
