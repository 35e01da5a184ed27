//! Counts each application's inputs that wait for the agents, and derives its credit for more.
//!
//! Messages take none of that credit, so they delay no producer. Their senders wait for them, and
//! a held sender takes none either, because it waits for a receiver and not for the agents.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{AppId, MonotonicTime, WorkloadIndex};

use crate::route::Route;

/// Limits what one workload adds to its application's backlog, so that it delays no other.
const MAX_BACKLOG_PER_WORKLOAD: u32 = 2048;
const MAX_BACKLOG_COUNT: u64 = 32_768;
/// The limit while an agent is saturated, without the limit for each workload.
const MAX_SATURATED_BACKLOG_COUNT: u64 = 6144;
/// A workload that processes this many inputs within `FAST_PERIOD` is fast for the next such period.
const FAST_INPUT_COUNT: u32 = 8192;
const FAST_PERIOD: Duration = Duration::from_millis(50);
/// With one further batch, this is within what a shard keeps digests of and an agent keeps in memory.
/// Beyond that both read the inputs from the store again, which halves the workload's rate.
const MAX_FAST_BACKLOG_COUNT: u32 = 24_576;

/// A workload with more than `MAX_BACKLOG_PER_WORKLOAD` waiting inputs.
///
/// A fast one takes inputs about as quickly as its shard can save them, so its application's appends
/// can wait for it. They wait for no other.
struct HotWorkload {
    app: AppId,
    backlog_count: u32,
    period_start: MonotonicTime,
    /// Since `period_start`.
    processed_count: u32,
    /// The highest `backlog_count` that appends may cause, while the workload is fast. An excess over
    /// `MAX_FAST_BACKLOG_COUNT` falls by half of the processed inputs, so the appends never stop.
    limit: Option<u32>,
}

/// An application's waiting inputs in the workloads that are neither paused nor stalled.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The inputs that take credit: neither messages, nor those of held workloads.
    pub input_count: u64,
    /// The inputs that are known to be messages.
    pub message_count: u64,
    /// These two count up to `MAX_BACKLOG_PER_WORKLOAD` for each workload.
    capped_input_count: u64,
    pub capped_message_count: u64,
    /// The workloads that were idle before a timer's input, have not processed it and are not held.
    pub woken_count: u64,
    /// The size of the recent inputs, which halves at each tick.
    recent_bytes: u64,
    /// Whether an agent has named the application since the last update of `credit`.
    is_saturated: bool,
    /// Whether `Backlogs::active_apps` has the application.
    is_active: bool,
    /// How many more inputs the agents can take. `None` without a limit.
    pub credit: Option<u64>,
}

impl Backlog {
    #[inline]
    fn count_route(&mut self, route: &Route, combine: impl Fn(u64, u64) -> u64) {
        if route.is_stalled {
            return;
        }
        let message_count = route.message_count.max(route.stored_message_count);
        let count_inputs = |limit: u32| match route.is_held {
            true => 0,
            false => route.backlog_count.min(limit) - message_count.min(limit),
        };
        for (total, count) in [
            (&mut self.input_count, count_inputs(u32::MAX)),
            (&mut self.message_count, route.message_count),
            (&mut self.capped_input_count, count_inputs(MAX_BACKLOG_PER_WORKLOAD)),
            (&mut self.capped_message_count, route.message_count.min(MAX_BACKLOG_PER_WORKLOAD)),
            (&mut self.woken_count, (route.is_woken && !route.is_held).into()),
        ] {
            *total = combine(*total, count.into());
        }
    }
}

#[derive(Default)]
pub(crate) struct Backlogs {
    /// By application id.
    backlogs: Vec<Backlog>,
    /// Only these have counts or recent inputs, and only these are visited.
    active_apps: Vec<AppId>,
    /// The credit of the other applications.
    idle_credit: Option<u64>,
    hot_workloads: BTreeMap<WorkloadIndex, HotWorkload>,
    now: MonotonicTime,
    pub has_backpressure: bool,
}

impl Backlogs {
    pub fn get_backlog(&self, app: AppId) -> Backlog {
        match self.backlogs.get(app.0 as usize) {
            Some(backlog) if backlog.is_active => *backlog,
            Some(_) => Backlog { credit: self.idle_credit, ..Backlog::default() },
            None => Backlog::default(),
        }
    }

    #[inline]
    fn get_backlog_mut(&mut self, app: AppId) -> &mut Backlog {
        if !self.backlogs.get(app.0 as usize).is_some_and(|backlog| backlog.is_active) {
            self.activate_application(app);
        }
        &mut self.backlogs[app.0 as usize]
    }

    #[cold]
    fn activate_application(&mut self, app: AppId) {
        let backlog = Backlog { is_active: true, ..self.get_backlog(app) };
        self.backlogs.resize(self.backlogs.len().max(app.0 as usize + 1), Backlog::default());
        self.backlogs[app.0 as usize] = backlog;
        self.active_apps.push(app);
    }

    /// Applies a change of the route's counts, or of `is_woken`, `is_held` or `is_stalled`.
    #[inline]
    pub fn update_route(&mut self, app: AppId, route: &mut Route, update: impl FnOnce(&mut Route)) {
        let backlog = self.get_backlog_mut(app);
        backlog.count_route(route, |total, count| total - count);
        update(route);
        backlog.count_route(route, |total, count| total + count);
    }

    /// Records that the workload's waiting inputs have changed from `previous_count` to `backlog_count`.
    #[inline]
    pub fn record_backlog_change(
        &mut self,
        (app, index): (AppId, WorkloadIndex),
        previous_count: u32,
        backlog_count: u32,
    ) {
        if previous_count.max(backlog_count) <= MAX_BACKLOG_PER_WORKLOAD {
            return;
        }
        let workload = self.hot_workloads.entry(index).or_insert(HotWorkload {
            app,
            backlog_count,
            period_start: self.now,
            processed_count: 0,
            limit: None,
        });
        let processed_count = previous_count.saturating_sub(backlog_count);
        workload.backlog_count = backlog_count;
        workload.processed_count = workload.processed_count.saturating_add(processed_count);
        workload.limit = workload.limit.map(|limit| limit.saturating_sub(processed_count / 2));
        if workload.processed_count >= FAST_INPUT_COUNT {
            (workload.period_start, workload.processed_count) = (self.now, 0);
            workload.limit.get_or_insert(backlog_count.saturating_add(FAST_INPUT_COUNT / 2));
        }
    }

    /// Forgets the hot workloads that were not fast in their period.
    pub fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
        self.hot_workloads.retain(|_, workload| now < workload.period_start + FAST_PERIOD);
    }

    #[inline]
    pub fn record_input(&mut self, app: AppId, size_bytes: usize) {
        self.get_backlog_mut(app).recent_bytes += size_bytes as u64;
    }

    pub fn mark_saturated(&mut self, apps: &[AppId]) {
        apps.iter().for_each(|app| self.get_backlog_mut(*app).is_saturated = true);
    }

    pub fn tick(&mut self) {
        self.active_apps.retain(|app| {
            let backlog = &mut self.backlogs[app.0 as usize];
            backlog.recent_bytes /= 2;
            backlog.is_active = backlog.is_saturated
                || backlog.recent_bytes
                    + backlog.input_count
                    + backlog.message_count
                    + backlog.woken_count
                    > 0;
            backlog.is_active
        });
    }

    /// Attributes an agent's full window to the applications with the largest inputs.
    pub fn update_credits(&mut self, has_agent: bool, has_full_window: bool) {
        let sizes = self.active_apps.iter().map(|app| self.backlogs[app.0 as usize].recent_bytes);
        let max_bytes = sizes.max().unwrap_or(0);
        let are_all_blocked = has_full_window && max_bytes / 2 == 0;
        self.idle_credit = has_agent.then_some(if are_all_blocked { 0 } else { MAX_BACKLOG_COUNT });
        self.has_backpressure = self.idle_credit == Some(0) && !self.backlogs.is_empty();
        for app in &self.active_apps {
            let backlog = &mut self.backlogs[app.0 as usize];
            let is_saturated = std::mem::take(&mut backlog.is_saturated);
            let credit = if has_full_window && backlog.recent_bytes >= max_bytes / 2 {
                0
            } else if is_saturated {
                MAX_SATURATED_BACKLOG_COUNT.saturating_sub(backlog.input_count)
            } else {
                MAX_BACKLOG_COUNT.saturating_sub(backlog.capped_input_count)
            };
            backlog.credit = has_agent.then_some(credit);
            self.has_backpressure |= is_saturated || backlog.credit == Some(0);
        }
        for workload in self.hot_workloads.values() {
            if let Some(limit) = workload.limit
                && let Some(credit) = &mut self.backlogs[workload.app.0 as usize].credit
            {
                let count =
                    limit.max(MAX_FAST_BACKLOG_COUNT).saturating_sub(workload.backlog_count);
                *credit = u64::min(*credit, count.into());
                self.has_backpressure |= *credit == 0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_workload(backlogs: &mut Backlogs, app: u32, input_count: u32) {
        let set_count = |route: &mut Route| route.backlog_count = input_count;
        backlogs.update_route(AppId(app), &mut Route::default(), set_count);
    }

    /// Changes one workload's backlog to each count after 10 ms, and returns its application's credits.
    fn list_hot_credits<const N: usize>(backlog_counts: [u32; N]) -> [u64; N] {
        let (mut backlogs, mut route) = (Backlogs::default(), Route::default());
        backlog_counts.map(|count| {
            backlogs.set_time(backlogs.now + Duration::from_millis(10));
            let previous_count = route.backlog_count;
            backlogs.update_route(AppId(0), &mut route, |route| route.backlog_count = count);
            backlogs.record_backlog_change((AppId(0), WorkloadIndex(7)), previous_count, count);
            backlogs.update_credits(true, false);
            backlogs.get_backlog(AppId(0)).credit.unwrap()
        })
    }

    #[test]
    fn appends_wait_for_a_hot_workload_only_while_it_is_fast() {
        let credits = list_hot_credits([15_000, 5000, 24_576, 24_000, 24_576, 24_576, 24_576]);
        assert_eq!(credits, [30_720, 19_576, 0, 576, 0, 0, 30_720]);
    }

    #[test]
    fn visits_an_application_only_until_it_is_idle() {
        let mut backlogs = Backlogs::default();
        (0..40_000).for_each(|app| backlogs.record_input(AppId(app), 128));
        add_workload(&mut backlogs, 7, 68);
        (0..8).for_each(|_| backlogs.tick());
        backlogs.update_credits(true, false);
        assert_eq!(backlogs.active_apps, [AppId(7)]);
        assert_eq!(
            [7, 8].map(|app| backlogs.get_backlog(AppId(app)).credit),
            [32_700, 32_768].map(Some)
        );
    }

    #[test]
    fn no_append_waits_for_a_slow_workload() {
        let counts: [u32; 20] = std::array::from_fn(|index| 100_000 - 1000 * index as u32);
        assert_eq!(list_hot_credits(counts), [30_720; 20]);
    }

    #[test]
    fn appends_continue_at_half_the_rate_of_a_fast_workload_with_a_long_backlog() {
        let credits = list_hot_credits([900_000, 890_000, 894_096, 884_096, 889_096, 879_096]);
        assert_eq!(credits, [30_720, 4096, 0, 5000, 0, 5000]);
    }

    #[test]
    fn delays_only_the_application_that_causes_the_pressure() {
        let mut backlogs = Backlogs::default();
        for (app, input_count, input_bytes) in [(0, 68, 128), (1, 5000, 1), (2, 768, 1 << 20)] {
            add_workload(&mut backlogs, app, input_count);
            backlogs.record_input(AppId(app), input_bytes);
        }
        let list_credits = |backlogs: &mut Backlogs, has_agent, has_full_window| {
            backlogs.update_credits(has_agent, has_full_window);
            [0, 1, 2].map(|app| backlogs.get_backlog(AppId(app)).credit)
        };
        assert_eq!(list_credits(&mut backlogs, true, false), [32_700, 30_720, 32_000].map(Some));
        assert!(!backlogs.has_backpressure);
        assert_eq!(list_credits(&mut backlogs, true, true), [32_700, 30_720, 0].map(Some));
        backlogs.mark_saturated(&[AppId(1)]);
        assert_eq!(list_credits(&mut backlogs, true, false), [32_700, 1144, 32_000].map(Some));
        backlogs.update_route(AppId(0), &mut Route::default(), |route| {
            (route.backlog_count, route.message_count) = (9000, 9000)
        });
        backlogs.mark_saturated(&[AppId(0)]);
        assert_eq!(list_credits(&mut backlogs, true, false)[0], Some(6076));
        (0..15).for_each(|_| add_workload(&mut backlogs, 1, 5000));
        assert_eq!(list_credits(&mut backlogs, true, false), [32_700, 0, 32_000].map(Some));
        assert!(backlogs.has_backpressure);
        assert_eq!(list_credits(&mut backlogs, false, false), [None; 3]);
    }
}
