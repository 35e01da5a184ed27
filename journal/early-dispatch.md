# Sending inputs to agents before they commit

## Problem

At 1,000 inputs/s the p50 was 1.6 to 1.8 ms against a target of 1.5. At the peak the p99 was 10 to 11.5 ms
against 10. With the data on a RAM disk the peak's p99 was 6.5 to 8.8 ms, and a trace showed each node's WAL
writing without a pause, 0.3 to 0.9 ms a frame. The inference: a commit, 25 frames to agents and their folds do not
fit in one proposal interval of 2 ms, so many steps wait for a second one.

## Options

| Option | Verdict |
|---|---|
| Put the input's term and index, or a hash of the inputs, in the step | Not built. Every replica would keep that for each unprocessed input. |
| Send early, and hold the steps until their inputs are applied | Not built. It hides only the agent's round trip, an estimated 0.15 ms on loopback. |
| Send early, and let the log order be the condition | Chosen |

A step reaches only the leader that sent its inputs, on that leadership's connection. It is proposed in the same
term at a higher index, so log matching already makes it conditional on those exact entries. No stored format changed.

Two duties follow, and the shard's state machine checks neither:

- **The forecast must be exact.** It stops at anything uncertain until that entry is applied, and the leader asserts
  each forecast input against the applied one. Skipping only the uncertain record was the first idea, and is wrong: a
  new workload's second input can still be unapplied when its third is forecast.
- **An agent must discard uncommitted state when the connection ends.** Each frame says up to which shard time inputs
  are committed. A leader that steps down sends that once more, so a handover discards little.

## Checks

The model has 415,099 and 468,930 states in its two configurations, and refutes each of three broken variants.
An agent that keeps its instance failed 2 of 1,000 simulation seeds with a wrong output. That rate was low because
idempotency keys stopped the forecast at the time; seeds without keys were added, and keys are now looked up.
[simulation.md](simulation.md) has the later sweeps.

## Results

One binary with `dispatch.early_dispatch` on and off, alternating, on an idle 32-vCPU machine:

| Case | Off | On |
|---|---|---|
| 1,000 inputs/s, p50 ms | 2.06, 1.80, 1.50 | 1.46, 1.32, 1.17 |
| 250,000 inputs/s, 300 agents, p99 ms | 11.5, 9.9, 10.6 | 20.1, 8.6, 8.1 |
| 1,750,000 inputs/s, p99 ms | 52.5, 47.9, 39.4 | 32.8, 33.5, 40.4 |
| The same, CPU s per million | 7.74, 7.85, 7.55 | 8.08, 8.24, 8.02 |

The host delayed the virtual CPUs in the first round. The peak's p50 stayed at 5.5 ms, against a guess of 4.7; the
likely cause is that a lane now sends to its agents while its peers' entries wait to be read.

## Tried with it, and not kept

| Change | Peak p99 ms | Why not |
|---|---|---|
| Write to five agents, then poll the peers again | 8.6, 8.2, 8.5 | Within the noise |
| Wait 150 µs before a WAL frame to collect more lanes | 8.1, 7.9, 8.3 | Within the noise, and it would need a load threshold |
| No huge pages in log nodes | 9.5, 9.2, 8.8 | About 8% more CPU in them |
