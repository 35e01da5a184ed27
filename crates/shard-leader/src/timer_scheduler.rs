//! Proposes a shard's due timers, for each application within its own rate limit.
//!
//! Only the earliest deadline of each application is examined, so pending timers cost no time.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{AppId, MonotonicTime, Timestamp};
use tailfold_service::Context;
use tailfold_shard_state::ShardState;

use crate::proposals::Proposals;

/// For one application in the whole cluster.
const MAX_TIMERS_PER_SECOND: u32 = 400_000;
/// The same during a burst, which wakes many idle workloads in addition to the live traffic.
const BURST_TIMERS_PER_SECOND: u32 = 125_000;
/// Timers with one deadline are a burst after this many batches.
const BURST_BATCH_COUNT: u32 = 2;
/// A batch has the timers that this much time allows.
const BATCH_DURATION: Duration = Duration::from_millis(10);
/// The clocks can jump, so a distant deadline is computed again after this time.
const MAX_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct RateLimit {
    /// When the rate limit allows the next batch.
    ready_at: MonotonicTime,
    has_unapplied_batch: bool,
    /// The first deadline of the last batch, and the number of consecutive batches that started with it.
    deadline: Timestamp,
    batch_count: u32,
}

#[derive(Default)]
pub struct TimerScheduler {
    limits: BTreeMap<AppId, RateLimit>,
}

impl TimerScheduler {
    pub fn poll(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        proposals: &mut Proposals,
    ) -> Option<MonotonicTime> {
        let (now, table) = (context.now.monotonic, &state.workloads.effect_rows.timers);
        table.list_next_deadlines().next().filter(|_| state.restore_pause.is_none())?;
        let Some(time) = context.consensus.get_majority_time(context.now) else {
            return Some(now + BATCH_DURATION);
        };
        let shard_count = context.cluster_map.shards.len().max(1) as u64;
        let wake_times = table.list_next_deadlines().filter_map(|(app, deadline)| {
            let limit = self.limits.entry(app).or_default();
            if limit.has_unapplied_batch {
                return None;
            } else if deadline > time || limit.ready_at > now {
                return Some(limit.ready_at.max(now + deadline.duration_since(time).min(MAX_WAIT)));
            }
            let batch_count = if limit.deadline == deadline { limit.batch_count } else { 0 };
            let rate = if batch_count < BURST_BATCH_COUNT {
                MAX_TIMERS_PER_SECOND
            } else {
                BURST_TIMERS_PER_SECOND
            };
            let timer_duration = Duration::from_secs(shard_count) / rate;
            // Slow commits make the batches larger, and do not lower the rate.
            let batch_duration =
                context.consensus.get_commit_latency().clamp(BATCH_DURATION, 10 * BATCH_DURATION);
            let max_count = batch_duration.div_duration_f32(timer_duration).ceil() as usize;
            let timers: Vec<_> = table.list_due_timers(app, time).take(max_count).collect();
            *limit = RateLimit {
                has_unapplied_batch: true,
                deadline,
                batch_count: batch_count.saturating_add(1),
                ready_at: now + timer_duration * timers.len() as u32,
            };
            proposals.push_timers(app, timers);
            None
        });
        wake_times.min()
    }

    pub fn record_applied_batch(&mut self, app: AppId) {
        self.limits.entry(app).or_default().has_unapplied_batch = false;
    }
}
