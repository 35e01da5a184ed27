//! Divides the time of the event loop among applications.
//!
//! The loop alternates between two phases: it folds inputs as they arrive, and it runs queued work
//! in a poll. Each application has its own budget in each phase. All times are estimates from gas
//! and sizes, because a state machine reads no clock.

use std::time::Duration;

use tailfold_protocol::{AppId, MonotonicTime};

use crate::application_table::ApplicationTable;

/// Divides the budgets while several applications are active, because each waits for the others.
const SHARED_BUDGET_DIVISOR: u64 = 4;
/// An application is wasteful while exhausted attempts take more than this fraction of the time.
const WASTED_TIME_DIVISOR: u64 = 50;
const WASTED_BURST_NS: u64 = 1_000_000;

#[derive(Clone, Copy)]
pub enum Phase {
    Arrival,
    Poll,
}

impl Phase {
    /// Queuing the inputs beyond the budget lets an overloaded agent keep reporting, so that its
    /// leaders do not take it for frozen.
    fn get_budget_ns(self) -> u64 {
        match self {
            Self::Arrival => 4_000_000,
            Self::Poll => 2_000_000,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// The phase that `spent_ns` belongs to.
    phase_number: u64,
    spent_ns: u64,
    /// When a leaky bucket of the time of exhausted attempts is empty.
    waste_drained_at: MonotonicTime,
}

#[derive(Default)]
pub struct LoopTime {
    accounts: ApplicationTable<Account>,
    phase_number: u64,
    budget_ns: u64,
    last_app: AppId,
    /// The number of ticks for which the loop still counts as shared.
    shared_tick_count: u8,
}

impl LoopTime {
    /// Returns each application's budget.
    pub fn begin_phase(&mut self, phase: Phase) -> u64 {
        let divisor = if self.shared_tick_count > 0 { SHARED_BUDGET_DIVISOR } else { 1 };
        self.phase_number += 1;
        self.budget_ns = phase.get_budget_ns() / divisor;
        self.budget_ns
    }

    pub fn handle_tick(&mut self) {
        self.shared_tick_count = self.shared_tick_count.saturating_sub(1);
    }

    #[inline]
    pub fn charge_time(&mut self, app: AppId, duration_ns: u64) {
        if std::mem::replace(&mut self.last_app, app) != app {
            self.shared_tick_count = 2;
        }
        let spent_ns = self.get_spent_ns(app) + duration_ns;
        let account = self.accounts.get_mut(app);
        (account.phase_number, account.spent_ns) = (self.phase_number, spent_ns);
    }

    /// Returns the time that `app` has used in the current phase.
    #[inline]
    pub fn get_spent_ns(&self, app: AppId) -> u64 {
        let account = self.accounts.get(app);
        if account.phase_number == self.phase_number { account.spent_ns } else { 0 }
    }

    #[inline]
    pub fn has_budget(&self, app: AppId) -> bool {
        self.get_spent_ns(app) < self.budget_ns
    }

    /// Charges for an attempt that exhausted its allowance and was rolled back.
    pub fn charge_waste(&mut self, now: MonotonicTime, app: AppId, duration_ns: u64) {
        self.charge_time(app, duration_ns);
        let drained_at = &mut self.accounts.get_mut(app).waste_drained_at;
        let added = Duration::from_nanos(duration_ns * WASTED_TIME_DIVISOR);
        *drained_at = (now.max(*drained_at) + added).min(now + Duration::from_secs(1));
    }

    pub fn is_wasteful(&self, now: MonotonicTime, app: AppId) -> bool {
        let burst = Duration::from_nanos(WASTED_BURST_NS * WASTED_TIME_DIVISOR);
        self.accounts.get(app).waste_drained_at > now + burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_application_spends_only_its_own_budget() {
        let mut time = LoopTime::default();
        let budget_ns = time.begin_phase(Phase::Poll);
        time.charge_time(AppId(1), budget_ns);
        assert_eq!([0, 1].map(|app| time.has_budget(AppId(app))), [true, false]);
        assert_eq!(time.begin_phase(Phase::Poll), budget_ns / SHARED_BUDGET_DIVISOR);
        assert!(time.has_budget(AppId(1)));
    }

    #[test]
    fn only_repeated_exhaustion_makes_an_application_wasteful() {
        let (mut time, now) = (LoopTime::default(), MonotonicTime(5_000_000));
        time.charge_waste(now, AppId(1), 200_000);
        assert!(!time.is_wasteful(now, AppId(1)));
        (0..10_000).for_each(|_| time.charge_waste(now, AppId(1), 200_000));
        assert_eq!([0, 1].map(|app| time.is_wasteful(now, AppId(app))), [false, true]);
        assert!(!time.is_wasteful(now + Duration::from_secs(1), AppId(1)));
    }
}
