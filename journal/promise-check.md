# The independent promise check

The checker was written by a model that wrote none of the log, storage, agent, client, runtime or
gateway code, apart from one line of the gateway's readiness probe. It uses only the public clients,
and its HTTP client shares no types with the gateway.

A second model, which had written none of the code or the tests, extended it with upgrades and the
horizon, reviewed the replaced tests and repeated the check. It made six small changes to the product:
two for the stopped shard time below, two for stalls and one for the
horizon in [simulation.md](simulation.md), and one to the selection of local ports.

A third model, which wrote no product code, reviewed those changes, added the targeted simulation seeds
and ran the final check. A fourth, which wrote no code, repeated that check after the last fix.

## What is promised, and what was recorded

Rust and HTTP clients ran against three log nodes, agents and two gateways in separate processes, at
about 1,200 inputs/s over 48 workloads. Each append attempt, read, state query and delivery was recorded
with its start and end. `docs/guarantees.md` lists the checks and the faults.

| Promise | Checked by |
|---|---|
| 1. An acknowledged input is never lost | History: acknowledgements against the final log. `bench --read-back`. |
| 2. Outputs appear once, in order, without gaps | History: the final log, reads and two subscribers against a native fold. Every `bench` run. |
| 3. Output resumes within 15 s | History: each workload's longest stall, with the fault still in place |
| 4. Replay equals the live state | History: states by offset and by time against the fold. `bench --audit-rate`. |
| 4. Requests outside the horizon are refused | History: each answer and refusal against bounds on the shard time from the neighboring inputs |
| Nothing inside the horizon is trimmed, and a takeover works after a trim | History: the random faults run with a horizon of 20 s and end by killing every agent |
| A deployment governs exactly the later inputs; a failed migration keeps the old module; replay uses the code that ran | History: an upgrade every 0.7 s, against the fold and the request's start and end |
| 5. A retried append is saved once | History: the Rust producer's own retries, and repeated HTTP requests with a key |
| A failed append says truthfully whether it was saved | History: a client with a 250 ms timeout, and HTTP requests without a key |
| Reads are linearizable, also on a deposed leader | History: bounds on the three counters of each workload, with each log node asked directly |
| A cursor resumes exactly | History: the HTTP subscriber resumes after each failure, the Rust one at random |
| A rejected input is rolled back | History: one input in 50 changes the state, emits and traps |
| Fencing needs no lease | Two owners of every workload for a whole run; each shard must refuse steps |
| An old, empty or corrupt disk forms no majority | No leader and no answer for 4 s beside a lagging peer, then recovery |
| A wrong clock moves neither timestamps nor the horizon | Offsets of an hour and a year on a leader, with a horizon of 30 minutes |
| A full disk refuses inputs and recovers; a failed sync stops the node | Injected in the real file system layer |
| Overload meets backpressure; one workload starves no other | `overload.rs` |
| Nothing is acknowledged before fsync | Not on one machine, where SIGKILL keeps the page cache. The simulation covers it, and `tailfold check-promises` runs this recorder during real power loss. |

The design, the README and the docs also promise the following. The recorded history does not show these,
so each was traced to another test.

| Promise | Test |
|---|---|
| A step commits whole or not at all; every part of the condition counts | `refuses_a_step_if_any_part_of_the_condition_differs`, `refuses_a_malformed_step_whole`, the fencing model |
| Divergence is detected, reported and repaired | `a_standby_that_diverges_restores_its_instance`, `holds_when_an_agent_diverges` |
| The restart rule holds for 3 and 5 replicas and for a moved directory | The restart model, `an_image_that_matches_the_mark_of_an_earlier_host_is_fenced` |
| A shard that waits says why, and an operator can override it | `a_rebooted_node_waits_for_its_dead_peer_until_an_operator_confirms_it`, `an_operator_recovers_a_lost_majority_from_the_last_replica` |
| An empty directory never creates a cluster | `an_emptied_directory_never_creates_a_group` |
| A torn tail differs from corruption; a scrub finds unread damage | `never_recovers_wrong_data_after_a_flipped_bit`, `scrub_finds_a_flipped_bit_and_a_checkpoint_repairs_it`, `detects_and_repairs_a_flipped_bit_in_any_file` |
| One producer's records, and the lines of one request, keep their order | Every `bench` run, `bulk_append_keeps_order_and_answers_each_line` |
| A key with another payload is a conflict; an expired producer is refused | `scopes_an_idempotency_key_to_its_workload_payload_and_lifetime`, `refuses_the_first_batch_of_an_expired_producer` |
| The Python client saves once; the example consumer survives kills | `test_saves_once_when_responses_are_lost`, `test_counts_each_output_once_across_kills` |
| A takeover needs no metadata group (had no test) | `a_takeover_needs_no_replica_of_the_metadata_group` |
| A slow reader never slows a writer (had no test on a real cluster) | `paused_subscriber_delays_no_writer_and_misses_no_output` |
| A takeover needs no archive; a local copy is deleted only after verification | The simulation's last phase, `keeps_the_local_copy_until_the_object_is_verified` |
| A dormant state and unprocessed inputs outlive the horizon | `keeps_dormant_states_and_unprocessed_inputs_past_the_horizon` |
| Shortening the horizon needs confirmation | `shortening_the_horizon_needs_confirmation` |
| All replicas write identical segments | `writes_identical_segments_however_far_jobs_lag`, the simulation's `ReplicaAgreement` |
| A guest has no clock, randomness or I/O, and is deterministic | `names_the_cause_of_each_refusal`, `canonicalizes_nan`, `queries_restores_and_threads_do_not_change_the_history` |
| A failed host allocation rejects no input | `reports_a_failed_allocation_as_a_node_error` |
| An altered export is reported | `reports_every_altered_missing_or_added_byte` |
| Certificates and tokens permit only their role and scope | `native_access.rs`, `interface/access.rs`, `sockets/certificates.rs` |
| Bad input names its cause and stops no node | `bad_requests_name_their_cause_and_stop_no_node`, `an_invalid_frame_closes_only_its_connection` |

## Failures found

| Finding | Cause | Result |
|---|---|---|
| A new cluster never became ready | The gateway probed shards with application id 0, and an unknown id is a retryable error | Fixed: it asks for the shard's status |
| **Promise 3:** output stalled for the whole minute that the test waited | A leader that was cut off from every agent, but not from its peers, kept leading | Fixed in the log node: it hands over its leadership. The test passed unchanged. |
| Backpressure fails when the only agent is overloaded | The limit counted only 2,048 inputs of each workload and ignored proposed inputs. `bench --rate 400000 --agents 1 --guest json-ledger --workloads 10000 --duration 20s` (dev profile, load average 110) ended with 3.8 million saved and unprocessed inputs, against a limit of 32,768 for each of 24 shards, and had 56 elections. | Fixed; its author measured a backlog of 186,000 and no election. Every output had been correct. |
| **Promise 4:** with one log node down and another's clock behind, shard time stood almost still | The leader took the earlier of its two clocks. Inputs sent after T were stamped before T, so the state at T included them, and a guest saw them all in one instant. The first check called this safe: its bound on timestamps was 30 s and its fault lasted 3 s. | Fixed; see below. The bound is now 5 s and the fault lasts 8 s. |
| The recorder ignored a state query that failed with a permanent error | It dropped every failed read, including a replay that disagreed with the stored history | Such an error is now a violation |
| **The WAL was unbounded under overload.** With each log node on one core, it grew by 90 MB/s to 12 GB, against a limit of 1 GiB. On 8 GB disks the run ended with `disk_full` after 75 s. | A follower that waited for a peer's checkpoint reached no seal entry, and pinned the oldest file. Earlier overload runs lasted 22 s. | Fixed: it moves its entries to the WAL's end |
| `inspect`, `node force-confirm` and `node force-sole-voter` had no test as commands, and the segment's block and record decoders had no property test | | Added; they found no fault |
| Five of the seven groups of property tests used a random seed | | All are seeded |

No run lost, repeated, reordered or altered an input or an output.

### The stopped shard time

Two clocks that disagree do not say which one is right.

| Option | Verdict |
|---|---|
| Refuse appends until a majority of clocks agree | Breaks promise 3 |
| Ignore a clock that is behind the shard time | Leaves one clock unchecked. If that one is a year ahead, it trims a year of history for good. |
| Keep extrapolating the dead node's last clock sample | A leader that started after that node died has no sample |
| Replace each unreachable clock with the committed time plus the monotonic time since | Chosen. It is a lower bound on the true time, every follower has it, and the result stays between two real clocks. |

Before the fix, `timestamps_advance_while_one_node_is_down_and_another_clock_is_wrong` failed as soon as
the lag passed its 0.5 s. A shard that has never committed has nothing to extrapolate. That was first
documented as a limit, until a simulation seed lost inputs through it; such a shard now takes the first
option. What remains needs a third fault, a restart, and is in `docs/guarantees.md`.

### Replaced tests

Two tests were wrong. `old_disk_forms_no_majority_with_lagging_peer` failed because the metadata group
elected a leader. Nothing had been written to that group since the disk image, so its replica was
current. The test now commits to the metadata group too, and keeps every assertion.

`corrupt_disk_forms_no_majority_with_lagging_peer` failed once with a leader, and the node had logged no
corruption. The test flipped the first non-zero byte after the middle of the WAL. That is usually the
first of a frame's two header copies, where a flip loses nothing, so the disk was most likely current. The
test now flips payload bytes and also requires the node to report the corruption. It then passed five
runs of five.

**Second review: both are at least as strict as before.** The diffs remove no assertion and change no
limit or duration. The first adds a commit, so one more group must refuse to elect. The second adds the
requirement that the corruption is reported. Each fails when its bug is planted in the shards alone
([planted-bugs.md](planted-bugs.md)). The second now flips up to four bits in each file instead of one;
single flips, also in a header, remain covered by `never_recovers_wrong_data_after_a_flipped_bit` and by
the simulation.

## Third review

**Both corrected checks of the simulation are as strict as before.** One added a wait and a probe before
the read-back; the other waits for a stable map before it stops a minority. Neither removes an assertion
or changes a limit. A scratch build ran seeds 0 to 999 with a planted bug, under the previous and the
corrected checks. The extra steps change the later random draws, so the counts differ by chance.

| Planted bug | Previous checks | Corrected checks |
|---|---|---|
| Every 29th output is stored altered, which the read-back must find | 759 failed | 774 failed |
| No mark is trusted, which stalls beside the stopped minority | 485 failed | 462 failed |

The second correction did remove the accidental case of a node that stops during a placement change. The
targeted seeds' early outage now covers that on purpose.

| Product change | Verdict |
|---|---|
| 8a4d15f, extrapolated clocks | Correct for a full set of voters: the result lies between two known clocks. It counted only voters, so it was wrong during a rejoin; a targeted seed showed that, and it is fixed. |
| 764acdc, a new shard waits for clocks that agree | Correct. It only withholds proposals. |
| 764acdc, a repeated comparison asks all known voters | Correct. More required answers can only raise the floor and the term. |
| f4f92e5, the status waits for a durable membership | Correct, but it changes only the report. The rejoin still counts as a failure until that write. |
| 1ac2e9a, a new horizon applies at once | Correct. It is deterministic, and the horizon still never moves backward. |
| 91dd884, local ports | Correct. It affects no server. |

Each later change to the log, the store and the agent was reviewed too, and no review found a fault. That
says little: a model check then showed that the reviewed announcements let a candidate keep a forgotten
vote, and their author found two more ways to forget a generation. All need an old image. A directory
that returns to an earlier host as an old image is the least proven part of the restart rule.

## Runs of the first check

All ran in the dev profile on the development machine, beside other builds and tests.

| Run | Result |
|---|---|
| The 35 tests of the eight modules in `docs/guarantees.md`, pinned to 2 cores | All passed in 190 s; longest stall 3.7 s |
| `survives_many_random_faults`, five fresh seeds of 180 faults each | 491,195 inputs, 1,464,228 deliveries, 3,383 refused and 467 unknown attempts, 24,281 repeated acknowledgements; no violation; longest stall 3.0 s |
| 15 of the faults of `tailfold bench`, once each at 20,000 inputs/s over 5,000 workloads | No violation; longest stall 978 ms, in the one-way partition |
| `kill-owner-and-standby` with 100 MB of state at 10,000 inputs/s | No violation; stall 795 ms |

## The final check

This check covers the servers of commit 1b042d6; commit 2e645e9 adds one change to the recorder. It was
started four times, because three more rounds of fixes followed the first freeze. It found one more stall,
and was [repeated](#the-repeated-check) after that fix.

### Separate machines

Three log nodes (4 cores each), three agents (2 cores) and one machine with the clients and two gateways
(8 cores) were virtual machines 2 to 3 ms apart, whose traffic passes through tunnels on their own
cores. The build was release without LTO. A power loss dropped unsynced writes, and the marks in
`/dev/shm` were deleted as a reboot does. Two clusters shared the machines and the faults:

- **Default**, under `tailfold check-promises` and `tailfold bench --cluster --rate 30000 --workloads 40000
  --read-back --audit-rate 2`.
- **Buffered**, under `check-promises` with a horizon of 60 s. These machines keep every `O_DIRECT` write
  through a power loss, so they cannot test the default WAL's sync. A preloaded library therefore refused
  `O_DIRECT`, which leaves durability to `O_DSYNC` and `fdatasync`.

Each run lasted 290 s and had these faults, in order:

1. A power loss of each log node, an emptied disk and an old image.
2. A log node and an agent frozen for 20 s, a partition and a one-way partition.
3. A clock an hour behind, a second log node down, and restarts of the other two. In the last run
   both stayed down for 6 s, which exceeds the bound on timestamps.
4. A clock a year ahead beside a failed node, and then the loss of two agents.
5. Three power losses of all log nodes, one of them with all agents.

| Commit | Recorded inputs | Benchmark inputs | Violations | Longest stall in the benchmark while a majority ran | Longest stall, including an outage |
|---|---|---|---|---|---|
| 8af6b92 | 1,256,095 | 8,799,304 | 0 | 2.4 s | 11.4 s |
| 3fee9f1 | 1,244,669 | 8,798,078 | 0 | 3.2 s | 11.0 s |
| **2e645e9** | 1,249,319 | 8,800,242 | 0 | 1.5 s | 10.9 s |

The last run included 22,272 migrations, 571 refusals before the horizon and 466,675 trimmed inputs.
The stalls after a power loss of all log nodes are the closest to the limit of 15 s. The nodes were down
for about 2.5 s, and in the second run their starts took 2 to 6 s more.

As a control, a cluster on 8af6b92 also had `O_DSYNC` removed. After one power loss, `check-promises`
exited with an error about unanswered requests. So the power loss does drop unsynced writes.

The second model's three runs on 6964877 and 1ac2e9a had 2,977,207 recorded and 20,701,267 benchmark
inputs, no violation and a longest stall of 8.5 s.

### Overload

On such machines, each log node and agent was pinned to one core, and `tailfold bench --cluster` offered
more than they sustain. Every output was checked, and every input was read back.

| Commit | Offered | Processed | Inputs held back | Elections | Log node memory after 50 s | Largest WAL |
|---|---|---|---|---|---|---|
| 08cdc4f, 180 s | 700,000/s | 568,000/s | 24 million | 81 | 2.4 to 5.2 GB | 12 GB and growing |
| ae1224a, 150 s | 1,200,000/s | 581,000/s | 93 million | 25 | 3.2 to 6.0 GB | 2.9 GB |

Neither had a violation. In the second run no second after the third processed under 297,000 inputs, and
agents stayed at 0.55 to 0.74 GB. A log node's memory is bounded but not flat: it follows the replicas
that lag, and one node needed 110 s to level off.

### One machine

Dev profile on the development machine, beside the simulation, on 2e645e9.

| Run | Result |
|---|---|
| The 61 process tests of the modules in `docs/guarantees.md`, `audit` and `retention` | All passed; longest stall 2.8 s |
| `survives_many_random_faults`, six fresh seeds of 180 faults | All passed: 581,198 inputs, longest stall 1.3 s |
| `survives_random_faults`, three times on 2 cores | All passed |
| The scripted scenarios, the fixed seeds and the 10 default model checks | All passed |

The first, second and last rows also passed on 8af6b92 and 3fee9f1. The three ignored models were run by
the author of the restart rule; see [model-checks.md](model-checks.md). That author also upgraded a
cluster from 0.1.0 to 2e645e9 node by node under `check-promises`: 112,642 inputs and no violation.

`survives_random_faults` failed once on b357205, at idle priority beside a saturating benchmark: the
recorder lacked its copy of records that had been trimmed. It read its 96 logs one after another, so
one pass had most likely outlasted the horizon of 20 s. It now reads them at once. The failure was not
reproduced.

Two tests had failed on 1ac2e9a because a restarted agent found its port in use. Local clusters assumed
that the ephemeral range starts at 32768, and now read it.

### Simulation

175,000 fresh seeds ran on 1b042d6; the goal was 300,000, and the time ran out. None showed a lost input
or a wrong answer. One stalled (23133391), which commit 7474987 fixes.

## The repeated check

This check ran on 7474987. [Two more fixes](#the-last-two-fixes) followed.

| Run | Result |
|---|---|
| Separate machines, both clusters, 290 s | No violation in 1,262,050 recorded and 8,796,719 benchmark inputs; longest stall 7.0 s, including outages |
| `cargo test -p tailfold --test cluster` | All 104 passed |
| `survives_many_random_faults`, two fresh seeds | Both passed: 218,060 inputs, longest stall 1.2 s |
| 200,000 fresh simulation seeds | No lost input or wrong answer. One stalled (24012938); see [simulation.md](simulation.md#a-stall-of-release-01). |
| Seed 23133391 and the fix's scenario | Both pass, and both stall with the fix disabled |

The machines had the kinds of fault listed above, with two power losses of all log nodes. In addition, a log
node rebooted while it was partitioned from one peer. The third node's disk was emptied 20 s later, and the
partition ended. The rebooted node kept its replica ids, and the cluster recovered without an operator.

**The fix trades one stall for another.** It only withholds a request to join, so it cannot lose data. But if
the unreachable peer then dies, the shard waits for that peer or for `node force-confirm`. A temporary
scenario showed that stall, and passed with the fix disabled. The previous stall was rarer, but permanent.

| Correction of the simulator | Verdict |
|---|---|
| af938b6, a probe is repeated after a subscription from `Earliest` skips outputs | Correct, and the deadline is unchanged. With a short horizon, the simulator does not check where such a subscription starts. |
| 8af6b92, an early outage counts rejoining nodes in the size of a majority | Correct. It exempts only the documented limit. |
| 5b5d8c7, an early outage counts no moved replica as confirmed | Correct that the old image is a second failure, but **it hid a product fault**: that replica's status is wrong, as seed 24012938 shows. It also exempts moved replicas whose disks are current. |

An early outage also accepts a stall if a replica has become unconfirmed meanwhile, without checking why.

### The last two fixes

Commit 920f511 only delays a promotion, and seed 24012938 passes on it, as do the 104 process tests. A run of
120 s on separate machines had 522,443 recorded and 3,697,866 benchmark inputs, no violation and a longest
stall of 8.2 s. Its author's sweep then found seed 25011471.

Commit 85ef703 fixes that seed. It changes the status and writes the time reference file at each start.
It was reviewed, and a model that wrote none of it ran the check on separate machines for 100 s, with power loss of
one and of all log nodes, an empty and an old disk, a freeze and a partition, but no wrong clock. That run had 436,256
recorded and 3,099,684 benchmark inputs, no violation and a longest stall of 6.6 s. Its author ran 100,000 fresh seeds
and `.ci/run`, which passed. Each of the three preceding sweeps had found one new stall, so more are likely to exist.

## The check of commits cf4b9a4 and 52849df

Two more models, which wrote none of the code, checked the promises of `docs/guarantees.md`, now including calls, live
queries, Kafka clients, pauses, rollbacks, timers, messages and restores. The check of cf4b9a4 found one fault, in the
simulation. The combined faults and three simulation variants were repeated on 52849df, which has its fix.
**Five fresh seeds [failed there](#simulation-and-review)**, and the check stopped before it repeated the restore on separate machines.
[The check of d1ccf80](#the-check-of-commit-d1ccf80) followed the fixes for four of them.

### Method

A cluster of three and one of five log nodes (4 cores each) shared three agent machines (4 cores). Each had an 8-core
machine for its clients and two gateways. All were virtual machines on shared hosts. Except for the restores, each cluster
ran twice on its machines, with a direct and with a buffered WAL, as [above](#separate-machines). Every restart cleared `/dev/shm`.

| Promises | Client |
|---|---|
| 1 to 5, linearizable reads, calls, live queries, Kafka | `tailfold check-promises` at 2,000 inputs/s |
| 1 to 4 under load | `tailfold bench --rate 20000 --workloads 10000 --read-back --audit-rate 2` |
| Kafka, with a stock client | `tailfold bench --protocol librdkafka --rate 3000 --workloads 1000` |
| Timers, messages, pauses, rollbacks, restores | A temporary HTTP client in Python. Each input sets a timer and sends a message, and the final logs must have each once: timers not early, messages in order. No output may appear in the 2 s after a pause, and calls after a rollback must report the previous module. |

The combined run lasted 220 s. The direct cluster had a backup in MinIO, and the buffered one a horizon of 60 s.

1. A power loss of one log node, whose disk was copied.
2. A minority (one of three, two of five) and an agent frozen for 20 s, and then another minority and agent partitioned for 20 s.
3. A one-way partition of one log node for 18 s.
4. Emptied disks on a minority, and then the return of the old image.
5. One disk limited to 20 operations/s, and then one node with 200 ms of delay and 5% loss, for 18 s each.
6. A power loss of an agent, and one of all log nodes.

### Results

No run on separate machines had a violation. The stalls include the outages of all log nodes.

| | Power losses on new nodes | The same at `--rate 100` | Combined | Combined |
|---|---|---|---|---|
| Commit | cf4b9a4 | cf4b9a4 | cf4b9a4 | **52849df** |
| Recorded inputs | 683,129 | 84,661 | 2,039,909 | 2,006,590 |
| Calls | 4,866 | 4,265 | 17,077 | 14,861 |
| Live queries | 6,335 | 4,844 | 21,585 | 19,405 |
| Benchmark inputs read back | 6,199,137 | | 8,899,059 | 8,899,442 |
| Inputs through librdkafka | | | 1,333,411 | 1,331,641 |
| Timers, and as many messages | 21,116 | | 67,975 | 61,190 |
| Pauses | 49 | | 148 | 141 |
| Rollbacks | 38 | | 118 | 109 |
| Longest stall | 3.5 s | 2.4 s | 3.7 s | 3.3 s |

The first two runs had three power losses of all log nodes, and the first also one of a single node. A 30-minute run of
cf4b9a4 at 250,000 inputs/s had no violation either; `docs/performance.md` has its figures.

### Restores

Beside 30,000 benchmark inputs/s, one log node lost power, and after about 45 s all log nodes and agents did. Their directories were
deleted, and `init --restore-from` created a new cluster from MinIO. It had to hold exactly those of the Python client's acknowledged
inputs that were stamped up to the restored time, accept an earlier cursor and refuse one from the lost period. The client then resent
the lost inputs and 1,500 kept ones with their keys, and checked every input, output, timer and message. `backup verify` had to pass.

| Commit | Replicas | Restored time | Inputs kept | Inputs after that time | Period lost | Violations |
|---|---|---|---|---|---|---|
| cf4b9a4 | 3 | Latest | 7,151 | 369 | 2.0 s | 0 |
| cf4b9a4 | 5 | Earlier | 4,604 | 3,369 | 17.6 s | 0 |

The client first reported 511 and 3,865 violations for the first two rows, such as missing outputs and timers. The client was wrong:
both times fell inside one of its own pauses, which a restore keeps, and it never resumed the application. After
`tailfold resume`, the same clusters passed the same checks of the final logs.

### Simulation and review

[simulation.md](simulation.md#seeds) lists the sweeps. On cf4b9a4, 2 of 2,000 `restored-transfers` seeds failed (71000031 and
71001325). A deposed leader overwrote the backup's index with a copy that named deleted checkpoints, so a restore to an expired
time reported a missing checkpoint instead of the covered period. Both seeds pass on 52849df.

A sweep of 52849df with ten times as many `restored-transfers` seeds found these failures. Each is reproducible. None was run on
cf4b9a4. Commit d1ccf80 fixes the first four. The guess that a deposed leader's index had caused the planner's three was wrong.

| Seeds | Variant | Failure on 52849df |
|---|---|---|
| 72005261, 72015417 | `restored-transfers` | A change to one batch object moved the latest restorable time back, by 10.2 and 2.2 s. The planner skipped a run whose first checkpoint only a later run named. |
| 72012772 | `restored-transfers` | After a change to one batch object, a restore to the latest time found no time that all groups cover. The cause was the same. |
| 72014488 | `restored-transfers` | A segment that the latest restore needed was deleted from the archive. A trim deleted it between the first checkpoint and the first index. |
| 72031148 | `plain` | **Promise 3; not fixed.** With one of three nodes down, a follower whose disk had been full needed the leader's checkpoint, whose workload table had a flipped bit. The leader detected that, but did not replace the file, and every transfer failed for 15 s. |

| Change | Verdict |
|---|---|
| 48b83f2 to cf4b9a4 | No test was weakened. |
| 9e9ef11, a write of the index keeps a later stored expiry | It addresses the cause and changes no existing test, but **it narrows the race and does not close it**: the read and the write are separate requests. A leader that stalls between them can still reverse an expiry until the next write. The other fields of the index can still move back. |
| f75b43c, lanes merge sooner | One unit test case moved with the threshold, and is still 5 points above it. Three cases were added. |

These runs on separate machines had no wrong clocks, corrupt or full disks, failed gateways, archive outages, redrives, canaries or
upgrades from an earlier release. The benchmark's inputs were not compared after a restore.

## The check of commit d1ccf80

Another model, which wrote none of the code, repeated the combined run, the restores and three simulation variants with the same
[method](#method). It found no new violation. **The stall of `plain` seed 72031148 is not fixed**, and recurs on this commit.

The four `restored-transfers` seeds that failed on 52849df pass. So do 19,640 fresh `restored-transfers`, 9,890 `restore` and 49,575
`plain` seeds. The sweep's timeout of 350 s interrupted 4 of its 36 machines, so 1,535 of the 80,640 planned seeds have no result.

| Combined run | Three replicas | Five replicas |
|---|---|---|
| Recorded inputs | 995,940 | 961,544 |
| Calls | 7,261 | 5,754 |
| Live queries | 9,591 | 8,110 |
| Benchmark inputs read back | 4,451,004 | 4,450,612 |
| Inputs through librdkafka | 666,343 | 666,837 |
| Timers, and as many messages | 31,886 | 27,745 |
| Pauses | 72 | 69 |
| Rollbacks | 63 | 57 |
| Objects that `backup verify` read, all intact | 8,161 | 7,878 |
| Violations | 0 | 0 |
| Longest stall | 5.2 s | 5.1 s |

By mistake, the benchmark also ran on the two buffered clusters. Their horizon of 60 s correctly refused its read-back, so those two
benchmarks exited with an error and no verdict, and their inputs are not counted. They raised the load on each set of log machines
from 27,000 to 47,000 inputs/s, and CPU use to as much as 98%. The stalls are therefore not comparable with the 3.3 s of 52849df.

| Replicas | Restored time | Inputs kept | Inputs after that time | Period lost | Violations |
|---|---|---|---|---|---|
| 3 | Earlier | 5,492 | 2,378 | 13.0 s | 0 |
| 5 | Latest | 7,246 | 433 | 2.4 s | 0 |

No test was weakened. The limits below come from reading the code; no run showed them.

| Change in d1ccf80 | Verdict |
|---|---|
| The planner also tries the end of the previous run | It fixes the cause, and has a new unit test. A plan is still limited to the end of each group's latest period, so such a run is found only once a later run is restorable. |
| A trim keeps the objects that recent checkpoints name | It fixes the cause, and 72014488 is now a test. It reads only the latest 8 checkpoints, and a checkpoint that is written between that read and the deletion is not seen. |
| A write of the index keeps a later `recent_batch` | Its unit test became stricter. The read and the write are still separate requests, so the race is narrowed, not closed. |

The omissions of the previous check on separate machines apply here too. The `upgrade`, `transfers` and `keeps-*` variants were not
swept again.

## The checks of commits 970f574 and f900be4

Each was made by another model, which wrote none of the code. Both repeated the [method](#method) with three and five replicas.

| | 970f574 | f900be4 |
|---|---|---|
| Recorded inputs | 3,704,476 | 2,359,605 |
| Benchmark inputs, and those through librdkafka | 18,386,320 and 2,758,233 | 5,160,881 and 1,545,798 |
| Calls and live queries | 25,021 and 32,175 | 19,946 and 25,290 |
| Timers, and as many messages | 97,395 | 73,884 |
| Pauses, rollbacks and restores | 113, 111 and 4 | 76, 76 and 2 |
| Violations in the combined runs | 0 | 0 |
| Their longest stall | 3.5 s | 4.1 s |
| Failed simulator seeds | 1 of 110,658 | 1 of 43,150 |

Both seeds were of the `upgrade` variant and elected no leader. [restart-rule.md](restart-rule.md) describes the two fixes.

| Further result | Explanation |
|---|---|
| A corrupt leader, a lagging peer and a dead one stalled for 14.2 s | The CPUs were saturated, and 2 s had no majority |
| **Five replicas stalled for 18.8 s**, which the recorder reported as 96 violations | Beside a frozen node, two stopped cleanly 0.2 s apart and restarted without `/dev/shm`. Neither had a proof, so two of five could vote |
| After one restore, a workload resumed 20 s late | Not explained |
| Three queries after a restore differed | They raced pending timers, and the final states matched |
| One recording and two replays after a restore had no verdict | The recorder's Kafka consumer started at a trimmed offset, which is fixed. The replays exceeded the checker's 80 s |

A later sweep of 16,000 `upgrade` seeds had one failure, 78013697. A shard was growing from three voters
to five, and two of the three voters of a pending version 1 membership lost their disks. The recovery refuses that, as
[the limits](../docs/guarantees.md#limits-of-the-promises) say it must, but the simulator expects it to resume. That
diagnosis was wrong, and [the stall is now fixed](restart-rule.md#a-joining-replica-that-counted-as-a-lost-disk).

After the last fix, a third model ran 100 s of freezes, partitions, power losses, emptied disks and a slow node against 3d0f0b3, with
three and with five replicas. Its 130,488 appends, 1,836 calls, 2,504 live queries, 19,240 timers and as many messages, 18 pauses and
18 rollbacks had no violation, and the longest stall was 7.4 s. It made no restore. On its saturated one-core machines, `status`
reported four nodes as degraded 40 s after the fifth had recovered.

Only the first check had corrupt files on separate machines. None had full disks, redrives, canaries or an upgrade from 0.1 there.

## Release 0.3

A model that wrote none of the release ran its own payment guest, with timers and messages, on one machine with three and with five
replicas. Python, HTTP, command-line and Kafka clients ran beside `check-promises`, pauses, canaries and rollbacks. Nodes froze, were
killed, lost disks, had files corrupted and moved their WAL. Four of the 11 runs began with a rolling upgrade from 0.2, and each ended
with a restore. The recording was compared with a separate fold in Python.

| Result | Detail |
|---|---|
| No lost, repeated or wrong record in 1.2 million inputs | The last four runs had the code of f5fa562 |
| The Rust clients' longest stall was 0.6 s in the eight runs with mixed faults | **The Python client waited 12 s** beside a frozen gateway |
| Sparse memories equal the earlier runtime | 40,000 inputs of a guest that writes, grows and traps at random gave the same outputs and digests |
| **`status` called a cluster healthy whose agents were nearly full of 24 million timers** | They stayed within their budgets, and `pause` did not free that memory |
| Twice, a frozen agent exited without a message | The harness's shell had exited, so the kernel sent SIGHUP to the orphaned process group |

## What this check does not show

- The reference fold of the ledger is the ledger's own source code. The digest guest's reference is
  written separately from its WebAssembly text.
- The limit on timestamps is 5 s, so a smaller error passes. Two simulated scenarios use 0.5 s.
- The overload test asserts backpressure, correctness and a memory limit. Whether memory is flat and
  throughput holds is read from a benchmark's timeline. The runs above were not repeated on the final
  commit, which changed the log's buffers.
- Trimmed records are checked from copies that were read during the run.
