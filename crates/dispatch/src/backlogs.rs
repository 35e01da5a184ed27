//! Decides whose appends wait when the agents are behind.

use tailfold_flow_control::{Admission, WorkSize};
use tailfold_protocol::AppId;

use crate::route::Route;

/// An application's appends wait while more of its inputs than this wait for the agents.
const MAX_BACKLOG_COUNT: u64 = 32_768;
/// The limit while an agent is saturated, for which every waiting input of the shard counts.
pub(crate) const MAX_SATURATED_BACKLOG_COUNT: u64 = 6144;

#[derive(Clone, Copy, Default)]
struct Backlog {
    /// The waiting inputs of the workloads that are not stalled.
    input_count: u64,
    /// The cost of the recent inputs, which halves at each tick.
    input_cost: u64,
    /// Whether an agent has named the application since the last update of `admission`.
    is_saturated: bool,
    admission: Admission,
}

/// What the agents of a shard report without naming an application.
#[derive(Clone, Copy, Default)]
pub(crate) struct AgentPressure {
    pub has_agent: bool,
    pub has_full_window: bool,
    pub exceeds_saturated_backlog: bool,
}

/// By application id.
#[derive(Default)]
pub(crate) struct Backlogs(Vec<Backlog>);

impl Backlogs {
    #[inline]
    fn get_backlog(&mut self, app: AppId) -> &mut Backlog {
        if app.0 as usize >= self.0.len() {
            self.0.resize(app.0 as usize + 1, Backlog::default());
        }
        &mut self.0[app.0 as usize]
    }

    /// Applies a change of the route's `backlog_count` or `is_stalled`.
    #[inline]
    pub fn update_route(&mut self, app: AppId, route: &mut Route, update: impl FnOnce(&mut Route)) {
        let count_inputs = |route: &Route| if route.is_stalled { 0 } else { route.backlog_count };
        let input_count = &mut self.get_backlog(app).input_count;
        *input_count -= u64::from(count_inputs(route));
        update(route);
        *input_count += u64::from(count_inputs(route));
    }

    #[inline]
    pub fn record_input(&mut self, app: AppId, size_bytes: usize) {
        self.get_backlog(app).input_cost += WorkSize::new(size_bytes, 1).cost;
    }

    pub fn mark_saturated(&mut self, apps: &[AppId]) {
        apps.iter().for_each(|app| self.get_backlog(*app).is_saturated = true);
    }

    pub fn tick(&mut self) {
        self.0.iter_mut().for_each(|backlog| backlog.input_cost /= 2);
    }

    /// Attributes a full window to the applications with the largest inputs.
    pub fn update_admissions(&mut self, pressure: AgentPressure) {
        let max_cost = self.0.iter().map(|backlog| backlog.input_cost).max().unwrap_or(0);
        for backlog in &mut self.0 {
            let is_saturating = std::mem::take(&mut backlog.is_saturated);
            let is_backlogged = backlog.input_count > MAX_BACKLOG_COUNT
                || (pressure.has_full_window && backlog.input_cost >= max_cost / 2)
                || (is_saturating && pressure.exceeds_saturated_backlog);
            backlog.admission = match (pressure.has_agent && is_backlogged, is_saturating) {
                (true, _) => Admission::Closed,
                (false, true) => Admission::Serial,
                (false, false) => Admission::Open,
            };
        }
    }

    pub fn get_admission(&self, app: AppId) -> Admission {
        self.0.get(app.0 as usize).map(|backlog| backlog.admission).unwrap_or_default()
    }

    pub fn has_backpressure(&self) -> bool {
        self.0.iter().any(|backlog| backlog.admission != Admission::Open)
    }
}

#[cfg(test)]
mod tests {
    use Admission::{Closed, Open, Serial};

    use super::*;

    #[test]
    fn delays_only_the_application_that_causes_the_pressure() {
        let mut backlogs = Backlogs::default();
        for (app, backlog_count, input_bytes) in [(0, 50, 128), (1, 5000, 1), (2, 3, 1 << 20)] {
            backlogs.update_route(AppId(app), &mut Route::default(), |route| {
                route.backlog_count = backlog_count
            });
            backlogs.record_input(AppId(app), input_bytes);
        }
        let list_admissions = |backlogs: &mut Backlogs, pressure| {
            backlogs.update_admissions(pressure);
            [0, 1, 2].map(|app| backlogs.get_admission(AppId(app)))
        };
        let idle = AgentPressure { has_agent: true, ..AgentPressure::default() };
        let backlogged = AgentPressure { exceeds_saturated_backlog: true, ..idle };
        for (pressure, saturated_apps, expected) in [
            (idle, &[][..], [Open, Open, Open]),
            (idle, &[AppId(1)], [Open, Serial, Open]),
            (backlogged, &[AppId(1)], [Open, Closed, Open]),
            (AgentPressure { has_full_window: true, ..idle }, &[], [Open, Open, Closed]),
        ] {
            backlogs.mark_saturated(saturated_apps);
            assert_eq!(list_admissions(&mut backlogs, pressure), expected);
        }
        backlogs
            .update_route(AppId(1), &mut Route::default(), |route| route.backlog_count = 30_000);
        assert_eq!(list_admissions(&mut backlogs, idle), [Open, Closed, Open]);
        assert_eq!(list_admissions(&mut backlogs, AgentPressure::default()), [Open; 3]);
    }
}
