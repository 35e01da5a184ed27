//! Measures how full an agent is, from which its leaders size each application's set of owners.

use std::time::Duration;

use tailfold_protocol::{AppId, MonotonicTime, agent::ResourceUse};

use crate::application_table::ApplicationTable;

#[derive(Default)]
pub struct FoldTimeMeter {
    durations_ns: ApplicationTable<u64>,
    /// Those with a duration.
    active_apps: Vec<AppId>,
    period_start: MonotonicTime,
    previous_throttled_app: Option<AppId>,
}

impl FoldTimeMeter {
    #[inline]
    pub fn record_time(&mut self, app: AppId, duration_ns: u64) {
        let total_ns = self.durations_ns.get_mut(app);
        if *total_ns == 0 && duration_ns > 0 {
            self.active_apps.push(app);
        }
        *total_ns += duration_ns;
    }

    /// Returns the use of one core since the last call. A job counts only when it ends, so the agent is
    /// also full if inputs of `throttled_app` wait for compute time at two consecutive calls.
    pub fn take_use(&mut self, now: MonotonicTime, throttled_app: Option<AppId>) -> ResourceUse {
        let period = now.duration_since(std::mem::replace(&mut self.period_start, now));
        self.active_apps.sort_unstable();
        let amounts = self
            .active_apps
            .drain(..)
            .map(|app| (app, std::mem::take(self.durations_ns.get_mut(app))));
        let used = summarize_use(amounts, period.as_nanos() as u64);
        let previous_app = std::mem::replace(&mut self.previous_throttled_app, throttled_app);
        if throttled_app.is_some() && throttled_app == previous_app {
            return ResourceUse { permille: used.permille.max(1000), largest_app: throttled_app };
        }
        used
    }
}

/// Measures the CPU time of the event loop's iterations, which delays every answer to a leader.
#[derive(Default)]
pub struct IterationMeter {
    read_cpu_time: Option<fn() -> Duration>,
    /// The CPU time at the start of the current iteration.
    iteration_start: Option<Duration>,
    /// Of the current tick, then of the previous one.
    maxima: [Duration; 2],
}

impl IterationMeter {
    pub fn set_clock(&mut self, read_cpu_time: fn() -> Duration) {
        self.read_cpu_time = Some(read_cpu_time);
    }

    /// Returns the CPU time of the longest iteration in this tick and the previous one.
    pub fn begin_iteration(&mut self) -> Duration {
        if let Some(time) = self.read_cpu_time.map(|read_cpu_time| read_cpu_time())
            && let Some(start) = self.iteration_start.replace(time)
        {
            self.maxima[0] = self.maxima[0].max(time.saturating_sub(start));
        }
        self.maxima[0].max(self.maxima[1])
    }

    /// Returns the event loop's CPU time at the start of the current iteration.
    pub fn get_cpu_time(&self) -> Duration {
        self.iteration_start.unwrap_or_default()
    }

    pub fn handle_tick(&mut self) {
        self.maxima = [Duration::ZERO, self.maxima[0]];
    }
}

pub fn summarize_use(amounts: impl Iterator<Item = (AppId, u64)>, capacity: u64) -> ResourceUse {
    let mut total = 0;
    let used = amounts.filter(|(_, amount)| *amount > 0).inspect(|(_, amount)| total += amount);
    let largest_app = used.max_by_key(|(_, amount)| *amount).map(|(app, _)| app);
    let permille = total.saturating_mul(1000) / capacity.max(1);
    ResourceUse { permille: permille.try_into().unwrap_or(u32::MAX), largest_app }
}
