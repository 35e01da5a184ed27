//! Orders the work that a slot does when its queue or the guest pool runs it.

use tailfold_protocol::InputOffset;

use super::{InstanceState, Slot, WakeCondition};
use crate::scope::Scope;

impl Slot {
    /// Does one quantum of the work that is not done when an input arrives.
    pub fn run(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        if self.role.is_none() {
            return WakeCondition::Event;
        }
        if scope.now < self.retry_at {
            return WakeCondition::Retry;
        }
        self.discard_outdated_instance(scope);
        let mut condition = self.restore_instance(scope).min(self.apply_deltas(scope));
        if condition != WakeCondition::Run {
            condition = condition.min(self.answer_queries(scope)).min(self.fold_inputs(scope));
        }
        let had_instance = !matches!(self.instance, InstanceState::Absent);
        let fold_limit = self.get_fold_limit();
        self.flush_results(scope);
        let fallback = match self.instance {
            InstanceState::Absent if had_instance => WakeCondition::Retry,
            // A standby has reached a snapshot point, and continues to the next.
            InstanceState::Present(_) if self.get_fold_limit() > fold_limit => WakeCondition::Run,
            InstanceState::Present(_) if self.is_awaiting_window => WakeCondition::StepWindow,
            _ => WakeCondition::Event,
        };
        let condition = condition.min(self.advance_snapshot(scope));
        self.end_probation(scope);
        condition.min(self.fetch_history(scope)).min(fallback)
    }

    /// Returns whether [`Self::run`] can have work after [`Self::flush_results`].
    #[inline]
    pub fn has_work(&self) -> bool {
        match &self.instance {
            InstanceState::Present(instance) => {
                instance.is_capturing
                    || self.snapshot.is_deferred
                    || self.is_awaiting_resend
                    || self.is_awaiting_window
                    || self.queries.is_some()
                    || instance.get_offset() < self.input_tail
            }
            _ => true,
        }
    }

    /// A standby stays at the committed position, so that it can stop at a snapshot point. It has none
    /// among timers, so it enters a series of them as soon as the first has committed. While the
    /// owner stores deltas, it folds only to become ready, or to reach the start of the next delta.
    pub(super) fn get_fold_limit(&self) -> InputOffset {
        let committed_end = self.committed.offset + u64::from(self.committed.timer_count > 0);
        if self.is_owner() {
            return self.input_tail;
        }
        let limit = (self.snapshot.targets.first())
            .map_or(committed_end, |target| target.next_input_offset);
        match self.deltas.find_fold_limit() {
            Some(start) if !self.is_ready_notice_due => limit.min(start),
            _ => limit,
        }
    }
}
