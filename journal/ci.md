# Concurrent checks

**Problem.** A cold `.ci/run` took 45 minutes on 32 cores, and two of five runs had failed. Its 21 checks ran in series, six clusters ran at
once, and all of them shared one disk.

**Decision.** The checks run concurrently. Each check that starts nodes, and each process test, has its own process, network and file
systems in memory. [Testing](../docs/internals/testing.md#continuous-integration) has the rules.

All figures below are single runs on a 32-core machine that other builds kept busy, with load averages of 30 to 380. CPU times carry over to
an idle machine, and wall times are upper bounds.

## Where the time went

| Part, before the change | Wall time | CPU time | Limited by |
|---|---|---|---|
| Build of all tests, with the dependencies already built | 176 s | 1,590 s | CPU, and a chain of large crates |
| 382 process tests | About 5,700 s, summed over the tests | 2,170 s | Waits for timeouts and elections: 0.4 cores for each cluster |
| The simulator's unit tests | 87 s | 850 s | CPU |
| The simulator's fixed seeds | Over 140 s | | Three tests that ran up to 400 seeds on one thread |
| Kafka clients | 356 s | 394 s | 51 tests in series |
| Console, Python client, packaging, known issues | 72 to 108 s each | 307 s in all | Waits |

So most of the time was waiting, on a machine that was nearly idle. The critical path is now the build and then `cargo test --workspace`,
which runs its executables in turn. All other checks run beside those two.

## Options for the process tests

| Option | Wall time | CPU time | Failures, without those that the commit had anyway |
|---|---|---|---|
| One process, 16 clusters at once, load 35 to 80 | 384 s | 2,170 s, of which 1,200 s in the kernel | 0 |
| One process, 24 clusters at once, load 100 to 380 | Stopped after about 6 minutes, at 253 tests | | 16 in all, 10 of them fault tests of up to 215 s |
| **A process for each test**, 24 at once, load 140 to 220 | 255 s | About 1,350 s | 2, both below |

The first guess was that a larger semaphore would suffice. But the test process forks for each node, because the child sets its parent-death
signal before `exec`. That process had 1.2 GB, over 500 threads, 8 million page faults and 278 s of kernel time against 71 s of user time, which
fits a copy-on-write fault for each page after each fork. It also holds every test's clients and proxies, so all tests stall together. In the
same minutes, the same disk fault tests passed in a second process that ran three at once. A plain `cargo test` therefore keeps its old limit.

Compilers and model checks first ran at a nice value of 10, but that is also the value of a node's maintenance and backup threads. They now run
at 19, and the simulations on the critical path at 15. The effect of that alone was not measured.

| Rejected | Why |
|---|---|
| cargo-nextest, with one pool for all executables | It would shorten the path by the CPU-bound executables, but the README's command needs only Rust, and CI must run that command. Cargo's runner setting gives the same isolation |
| A range of ports for each check | `tailfold dev` prefers port 7400, and a stopped cluster's ports can go to another before it reopens. A private network has neither race |
| A small group of tests on the real disk | [A busy disk stalls all replicas at once](bugs/fault-tests-on-stalled-disk.md). An ext4 image in memory has the alignment rules and the journal of a real file system without that |
| One build directory for Clippy, the planted bugs and the old release | Cargo's lock would block each later `cargo test` behind them |

## Tests that depended on the speed of the host

A script stopped all processes of each test at random for up to 4.5 s, about 60% of the time, as a host does that withholds CPU time. Of 369
tests, 7 failed. With stops of up to 2 s, only the first of them did; eight other tests were lost to a hangup signal in that run.

| Test | Assumption | Change |
|---|---|---|
| `force_sole_voter_keeps_every_input_that_the_survivor_received` | After 3 s the survivor counts itself leaderless, although it counts ticks | Waits until it has no leader, and then for 60 ticks |
| `poisoned_workload_does_not_starve_its_neighbors` | The poisoned workload has a step after about 3 s | Waits for it up to the promised 15 s |
| `assert_problem` | One `status` reaches all log nodes in time | Asks again only while the check fails and names a silent node |
| Every fault scenario (failed under load, without stops) | Some state query was answered before the end | Waits for one |
| The first deployment in a known issue's script (failed under load) | It takes under 30 s, also with 96 shards | 120 s |
| Three tests of a refusal, one of which had failed in CI | The refusal arrives within a timeout of 2 or 3 s | 10 s, during which the request must stay refused |

Six of the seven changed tests that were repeated passed 3 of 3 runs under the same stops. The poisoned workload's did not; see below.

## The first complete runs

| Run | Wall time | CPU time | Withheld | Result |
|---|---|---|---|---|
| Cold, beside other builds, at a load of 70 to 390 | 1,716 s | 14,400 s | 82 s | Six tests failed: three by their own set-up, three after other changes |
| Cold, on an idle machine | 624 s | 15,500 s | 273 s | Passed |
| Cold, with 28 checks, on an idle machine and a contended host | 889 s | 15,950 s | 5,989 s | Passed |

The critical path is the build, at 244 s, and then `cargo test --workspace`, at 380 s. Downloads and system packages were already cached. A warm run beside a
process that saturated the disk passed in 414 s. On two cores, the process tests take 21 minutes and the simulator's 16.

## What remains

- The tests of a poisoned and of a hot neighbor check the promised 15 s with one agent. On two cores of their own, the longest stall was 0.5 to
  1.8 s in 4 runs. At a load of 360 it was 8 to 20 s, and 3 of 6 runs failed. With the stops it reached 45 s, for 7 or 8 of 48 workloads, which is
  one shard's share. The logs show repeated changes of that shard's leader. That may be a defect under starvation; the limits are unchanged.
- Three tests failed under the stops and are unchanged. Two measure a benchmark of 2 or 3 s: `twice_the_sustainable_rate_meets_backpressure` and
  `parts_run_against_one_cluster_and_refuse_a_used_seed`. One exceeded a wait of 60 s: `a_message_loop_is_paused_until_a_deployment_ends_it`.
- `status_asks_for_the_source_until_the_first_checkpoint_has_counted_its_objects` looked like another slow wait, but was a race: only a checkpoint
  after its append creates a segment to archive. It failed 8 of 12 runs without stops, and 0 of 16 with a restore window of 8 s.
- The two known issues that require a stall of 15 s do not depend on luck: one has a link that needs over 40 s, and the other waits for a dead node.
- On two cores, the checks run in turn, and their CPU time alone exceeds an hour.
