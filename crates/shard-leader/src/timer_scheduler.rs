//! Queues a shard's due timers, as far as each application has credit for them.
//!
//! Only the due applications and the next deadline are examined, so pending timers cost no time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{AppId, MonotonicTime, WorkloadIndex, effect::TimerId};
use tailfold_service::Context;
use tailfold_shard_state::Command;

use crate::proposals::{Proposals, RETRY_INTERVAL, credit::Credit};

/// Keeps a command of timers within about one turn, so that it delays live inputs no longer.
const MAX_BATCH_COUNT: usize = 64;
/// The clocks can jump, so a distant deadline is computed again after this time.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// The timers that are queued or proposed, and not applied.
#[derive(Default)]
struct UnappliedTimers {
    batches: VecDeque<Vec<(WorkloadIndex, TimerId)>>,
    timers: hashbrown::HashSet<(WorkloadIndex, TimerId)>,
}

#[derive(Default)]
pub struct TimerScheduler(BTreeMap<AppId, UnappliedTimers>);

impl TimerScheduler {
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        credit: &Credit<'_>,
        proposals: &mut Proposals,
    ) -> Option<MonotonicTime> {
        let Credit { now, state, .. } = *credit;
        let table = &state.workloads.effect_rows.timers;
        state.list_unheld_deadlines().next()?;
        let Some(time) = context.consensus.get_majority_time(context.now) else {
            return Some(now + RETRY_INTERVAL);
        };
        // A due timer needs no wake time: the entry that applies a batch or returns credit causes a poll.
        let mut wake_times = state.list_unheld_deadlines().filter_map(|(app, deadline)| {
            if deadline > time {
                return Some(now + deadline.duration_since(time).min(MAX_WAIT));
            }
            let unapplied = self.0.entry(app).or_default();
            let count = credit.get_timer_credit(app).saturating_sub(unapplied.timers.len());
            if !proposals.has_queued_timers(app) {
                let due = table.list_due_timers(app, state.get_timer_cutoff(time));
                let new =
                    Vec::from_iter(due.filter(|timer| unapplied.timers.insert(*timer)).take(count));
                for timers in new.chunks(MAX_BATCH_COUNT).map(<[_]>::to_vec) {
                    unapplied.batches.push_back(timers.clone());
                    let command = Command::FireTimers { app, timers };
                    proposals
                        .push_inputs(context, state, command, (None, None))
                        .expect("timers wait");
                }
            }
            None
        });
        wake_times.next()
    }

    pub fn record_applied_batch(&mut self, app: AppId) {
        let unapplied = self.0.entry(app).or_default();
        for timer in unapplied.batches.pop_front().expect("this leader queued the batch") {
            unapplied.timers.remove(&timer);
        }
    }
}
