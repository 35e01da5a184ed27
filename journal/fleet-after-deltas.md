# The fleet after deltas and measured placement

This entry repeats [the fleet baseline](fleet-baseline.md) with commit d253c097, which precedes release 0.5. Its runs alternated
with release 0.4 on one machine with 32 cores of an AMD EPYC, and both used the new load generator. No run had a violation. The
runs measure all changes together, so they do not show the gain of any single one.

## Scorers with 8-byte states

```sh
tailfold bench --profile fleet --agent-cores 8-31 --fault-duration 3s --disturb-after 10s --duration 10s \
    --state-size 8 --large-state-size 8 --end-timeout 20s     # for 0.4, add --upgrade-from TAILFOLD_0_4
```

Each run calibrates its own rate for 55%, and lasts 60 s. A cell lists the three runs in order. An event's share covers the 9 s from its start.

| | Release 0.4 | d253c097 |
|---|---|---|
| Inputs/s | 14,384; 13,076; 13,499 | 12,529; 14,210; 14,317 |
| On time, % | 91.95; 93.29; 92.18 | 99.68; 98.67; 97.87 |
| p50, ms | 6.7; 6.3; 6.6 | 8.5; 6.7; 7.2 |
| p99, ms | 1,343; 1,475; 1,483 | 56; 134; 221 |
| Max, ms | 7,766; 3,686; 3,686 | 287; 483; 729 |
| A frozen agent, % on time | 99.99; 96.65; 95.70 | 99.89; 100.00; 100.00 |
| An agent at 40%, % on time | 99.38; 95.65; 99.54 | 99.81; 99.81; 99.74 |
| A frozen zone, % on time | 71.12; 73.34; 69.31 | 99.72; 99.63; 99.39 |
| A rolling restart, % on time | 90.92; 93.95; 94.14 | 98.49; 92.04; 88.25 |
| A deployment, % on time | Not reached | 99.88; 99.58; 98.37 |
| Elections | 16; 36; 16 | 78; 76; 78 |
| Moves | 225; 88; 208 | 185; 284; 557 |
| Folds for each input | 1.19; 1.22; 1.22 | 1.01; 1.00; 1.00 |
| Withheld by the host on the load's cores, % | 0.5; 0.3; 1.0 | 15.6; 0.9; 2.1 |

The rolling restart of 0.4 outlasted each run, while the new one ended within its 9 s. That row and the elections thus cover
different numbers of restarts. The best new run had the lowest rate, and the host withheld the most CPU time from it.

### Where the time goes

The limit for a typical input is 2.5 to 3.1 ms: 0.66 ms of work and two syncs, which took 0.9 to 1.2 ms each. The median is
2.7 times that, and the p99 is 18 to 86 times that. The stages of a single request were not measured.

| Release | Role | Busy | Withheld | Idle | CPU µs for each input | Bytes for each input |
|---|---|---|---|---|---|---|
| 0.4 | 24 agents | 50% to 53% | 14% | 31% to 35% | 896 to 925 | |
| | 3 log nodes, of 8 cores | 3.9 to 4.0 cores | 2% to 3% | 35% to 36% | 269 to 296 | 2,570 to 2,720 written; about 12,000 syncs/s |
| | The load | 1.0 to 1.1 cores | | | 74 to 80 | |
| d253c097 | 24 agents | 44% to 49% | 15% to 19% | 36% to 38% | 809 to 843 | 296 sent |
| | 3 log nodes, of 8 cores | 3.5 to 4.1 cores | 3% to 17% | 33% to 34% | 280 to 289 | 2,400 to 2,600 written; 1,330 to 1,350 sent; 9,500 to 10,500 syncs/s |
| | The load | 0.8 to 1.0 cores | | | 67 to 71 | |

Withheld time includes the benchmark's freezes and its six agents at half speed, which account for 12.5% of the agents' time.

**The last were last because of the rolling restart.** About two thirds or more of each run's late inputs were due in three seconds,
from 2 to 5 s after its start. The worst second had 6%, 36% and 68% late. These runs do not show which node's restart caused that.
The slow agents no longer saturate: they were busy for 60% to 76% of the time that they got, against 70% to 100% with 0.4.

## States of up to 10 MB

An earlier short run with such states had 12% on time, 80 KB written for each input, and 12 elections. One longer run tested whether that lasts:

```sh
tailfold bench --profile fleet --agent-cores 8-31 --fault none --large-state-size 10MB --warmup 60s --duration 15s --end-timeout 20s
```

It ends. At 12,207 inputs/s, every output was on time, with a p50 of 5.4 ms, a p99 of 27 ms, a maximum of 45 ms and no election. The
three log nodes wrote 9.4 KB for each input in all, and used 4.6 cores. The agents were 43% busy and 45% idle, and 13% was withheld.
The warm-up is not timed, so the length of the late period is unknown, and the first snapshots remain only its probable cause.

## The ledger

`tailfold bench --rate 250000 --agents 12 --duration 10s`, before each run of the scorers:

| | Release 0.4 | d253c097 |
|---|---|---|
| p50, ms | 6.0; 5.8; 6.1 | 6.1; 5.9; 5.9 |
| p99, ms | 11.1; 9.9; 25.9 | 10.6; 9.8; 9.3 |
| CPU s per million | 17.7; 15.1; 15.8 | 18.5; 18.4; 18.4 |

## What remains

- The rolling restart leaves up to 12% of the outputs in its 9 s late.
- The ledger's median CPU time rose by 16%, and every new run is above the range of 0.4. It has not been profiled.
- These runs include neither events with large states, nor states above 10 MB, nor a load of 70%.

## A first profile of the ledger's regression

Two alternating pairs of 6 s under `perf`, with the data in memory, took 19.2 and 19.3 CPU seconds per million inputs on 0.4, and 21.2 and 22.0
now. The lanes and all twelve agents grew alike, and no function of the product stood out. In the second pair, beside the start of a build, the largest growth was
in the kernel's release of scheduler locks, which suggests more wake-ups. Counting frames and wake-ups for each input is the next step.

Snapshots are now priced by the changed pages. A small state in a memory of 320 KB, as `tailfold new` builds it, therefore gets one
within 1,050 inputs, which it did not in 0.4. The dry run replays the inputs since that snapshot, so it can cover fewer of them.
