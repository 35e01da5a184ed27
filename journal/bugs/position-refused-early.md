# An offset or a cursor was refused although none of its outputs had expired

## Found by

Models' independent tests of the Kafka connector and of the clients. The second case was in `kafka-consumers.md`.

## Symptom

1. A consumer's key prefix was idle for the audit horizon beside a busy one. After a restart it received
   `OFFSET_OUT_OF_RANGE`, and the default reset skipped its 20 new outputs. A cursor received `before_horizon`.
2. An application's offset was refused while the horizon stood at a segment's end between two time marks.

## Cause

1. The watermarks know the gaps of whole applications only.
2. They keep only the gaps that contain a mark.

## Fix

Both need format version 4.

1. Each workload stores its *runs* of output sequences, divided at idle periods above 1/16 of the horizon. Before it refuses a position
   with a prefix, the shard looks for a selected workload whose runs reach from there to the horizon.
2. A segment's outputs expire, and it is trimmed, only once a mark at or after its end has expired.

| Rejected option | Why |
|---|---|
| Each workload's last sequence | Says nothing once the workload has a new output, which is the case that matters |
| Its last sequence before each mark | Exact, but over 512 numbers in each active workload, which every checkpoint rewrites |
| Gaps for each subscribed prefix | Prefixes are unbounded, each output needs a match, and nothing is known from before the first subscription |
| Reading the expired outputs | They can be trimmed |

## Cost

A workload takes 40 bytes more, and 16 for each of up to 17 earlier runs. A position that is before the horizon for its
application, and has a prefix, costs a scan of the shard's workloads on its lane. A trim can be later by one interval between marks.

## A position inside a run

The runs left a position refused early if one of its workloads had an output on each side of the horizon, less than 1/16 of the
horizon apart. A consumer usually stands one past its last output, so only the exact sequences decide. Finer runs only move the
limit, and a link from each step to the previous output would change the record format.

The store has the exact sequences until it trims them. A trim of outputs now follows the horizon by 1/16 of it. If a position
inside a run is trimmed, the run's next output has therefore expired, and the refusal is right. Otherwise the subscription reads
from the position, sends no expired output, and ends with `before_horizon` at the first one that it selects. Its first response waits
for that read, for up to a second. This also covers the stored outputs of version 3. A run now ends at an idle period relative to the
history that is actually kept, which is shorter after the horizon was lengthened.

That costs up to 1/16 more history on disk. The limit of a quarter is unchanged.

## What remains

A position is still refused early if the outputs after it are trimmed and no run excludes them. That needs outputs of version 3, or
runs from before the horizon was shortened. Nothing then records whose outputs they were, and keeping them would defeat the
shortening, which frees a full disk. `keeps_the_expired_outputs_of_a_run_after_the_horizon_is_shortened` is the expected failure.

Trimming 1/16 of the *previous* horizon late after a shortening was tried. The test passes, but a cluster that leaves the default of 400 days then
trims no segment with outputs for 25 days, and the tests that wait for such a trim fail. It was discarded. An exact answer without the outputs needs each workload's last
trimmed sequence in the store's manifest, which is untried.

## A regression: an accepted position hid a rewind

A model's independent test of this fix resumed a cursor with a prefix that had passed removed outputs, after other keys' later
outputs had expired. It received 200 and a reused offset. The shard checked the horizon before it looked for a fork, and
replaced an accepted position by the first output. An idle application had the same fault in release 0.3.

`Lineage::resolve_start` now finds the fork first. It returns `history_lost`, or `before_horizon` if a selected output after the
fork has expired. A discarded branch counts as intact up to the start of the oldest kept one, so there only an epoch
shows a fork. `refuses_a_lost_position_of_an_idle_subscription_before_the_horizon` tests it.

## Tests

`an_idle_prefix_resumes_after_other_keys_have_expired` and `a_prefix_resumes_in_a_short_idle_period_that_the_horizon_has_entered` in
`crates/cli/tests/cluster/interface/cursors.rs`,
`crates/shard-state/src/tests/output_expiry.rs`, and the tests of `crates/shard-state/src/output_runs.rs`.
