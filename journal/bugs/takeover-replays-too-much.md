# One killed agent stalled output for 20 to 60 s

**Found by** a model's independent test of replay and takeovers.

| Trigger | Cause | Fix | Test in `replay_bounds` |
|---|---|---|---|
| A backlog that runs in jobs | Each job started before the capture could advance, so none ever completed | A job completes the capture, and the slot uploads it before the next job | `an_owner_takes_snapshots_while_jobs_fold_its_backlog` |
| Expensive inputs with a standby | After a snapshot point, nothing ran the standby until the leader's next message | It runs again when its limit has moved | `a_standby_catches_up_in_jobs_while_its_workload_is_idle` |
| Several deployments | The schedule did not count migrations | It counts their gas and their copy | `migrations_make_a_snapshot_due` |
| A long series of timers | The standby waited for the input behind them | It enters the series when its first timer has committed | `a_standby_follows_a_series_of_timers` |
| A snapshot was due during another upload, or during a replay | Only the next input took it | It is deferred, and taken once the workload is idle | `a_snapshot_that_waits_for_the_previous_one_needs_no_further_input` |

restart-repeats-timers.md and standby-lags-without-bound.md have two further triggers.
