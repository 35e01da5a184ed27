# The independent promise check

The checker was written by a model that wrote none of the log, storage, agent, client, runtime or
gateway code, apart from one line of the gateway's readiness probe. It uses only the public clients,
and its HTTP client shares no types with the gateway.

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
| 4. Requests outside the horizon are refused | Not by this checker, whose runs are shorter than their horizon. `retention.rs` tests it. |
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

## Failures found

| Finding | Cause | Result |
|---|---|---|
| A new cluster never became ready | The gateway probed shards with application id 0, and an unknown id is a retryable error | Fixed: it asks for the shard's status |
| **Promise 3:** output stalled for the whole minute that the test waited | A leader that was cut off from every agent, but not from its peers, kept leading | Fixed in the log node: it hands over its leadership. The test passed unchanged. |
| Backpressure fails when the only agent is overloaded | Not established. `bench --rate 400000 --agents 1 --guest json-ledger --workloads 10000 --duration 20s` (dev profile, load average 110) ended with 3.8 million saved and unprocessed inputs, against a limit of 32,768 for each of 24 shards, and had 56 elections. The limit applies only while an agent counts as responsive. | Open when this was written. Every output was correct. |
| While one log node is down and another's clock is behind, shard time stands almost still | By reading the code: the leader proposes the latest time that a majority has reached | Safe, and now stated in `docs/guarantees.md` |

No run lost, repeated, reordered or altered an input or an output.

Two tests were wrong. `old_disk_forms_no_majority_with_lagging_peer` failed because the metadata group
elected a leader. Nothing had been written to that group since the disk image, so its replica was
current. The test now commits to the metadata group too, and keeps every assertion.

`corrupt_disk_forms_no_majority_with_lagging_peer` failed once with a leader, and the node had logged no
corruption. The test flipped the first non-zero byte after the middle of the WAL. That is usually the
first of a frame's two header copies, where a flip loses nothing, so the disk was most likely current. The
test now flips payload bytes and also requires the node to report the corruption. It then passed five
runs of five.

## Runs

All ran in the dev profile on the development machine, beside other builds and tests.

| Run | Result |
|---|---|
| The 35 tests of the eight modules in `docs/guarantees.md`, pinned to 2 cores | All passed in 190 s; longest stall 3.7 s |
| `survives_many_random_faults`, five fresh seeds of 180 faults each | 491,195 inputs, 1,464,228 deliveries, 3,383 refused and 467 unknown attempts, 24,281 repeated acknowledgements; no violation; longest stall 3.0 s |
| 15 of the faults of `tailfold bench`, once each at 20,000 inputs/s over 5,000 workloads | No violation; longest stall 978 ms, in the one-way partition |
| `kill-owner-and-standby` with 100 MB of state at 10,000 inputs/s | No violation; stall 795 ms |

The code changed after these runs, so the check must be repeated on the final commit.

## What this check does not show

- The reference fold of the ledger is the ledger's own source code. The digest guest's reference is
  written separately from its WebAssembly text.
- The limit on timestamps is 30 s, so a smaller error passes.
- The overload test asserts backpressure, correctness and a memory limit. Whether memory is flat and
  throughput holds is read from a benchmark's timeline. At 3 million scheduled inputs/s, private memory
  was still rising after 12 s (6.3 to 10.7 GiB over all processes).
- Upgrades during faults are not in the recorded history.
