# `states` omitted due timers

## Found by

Two models' independent tests, of recorded requests and of replay.

## Symptom

`states` exited 0 with states that lacked a timer due at the requested time, and had no `unfired_timer_count`. It needed
a deployment during the scan, or a trimmed output.

## Cause

In those cases `replay_workload` falls back to a full replay, and asked for the state at the input offset. That state
precedes the timers before the next input.

## Fix

The fallback asks for the state at the time, as `state` does. It costs one more lookup for each such workload.

## Tests

`a_scan_fires_due_timers_in_a_workload_that_is_upgraded_meanwhile` in `crates/cli/tests/cluster/interface/timers.rs`.
