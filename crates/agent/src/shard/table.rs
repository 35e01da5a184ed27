//! A shard's slots, and the queues that decide which one runs next.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{MonotonicTime, WorkloadIndex, agent::Assignment};

use super::Scope;
use crate::slot::{Slot, WakeCondition};

/// A workload lags if it has more unfolded inputs, or if the run queue is longer.
const LAGGING_INPUT_COUNT: u64 = 256;
const LAGGING_QUEUE_LENGTH: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Queues {
    /// Slots with new results.
    dirty: Vec<WorkloadIndex>,
    /// Served round-robin, one quantum each.
    runnable: VecDeque<WorkloadIndex>,
    /// Slots that wait for a free history request: standbys, then owners.
    fetch: [VecDeque<WorkloadIndex>; 2],
    retry: Vec<WorkloadIndex>,
    retry_at: MonotonicTime,
}

impl Queues {
    #[inline]
    pub fn mark_dirty(&mut self, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.flags.is_dirty, true) {
            self.dirty.push(slot.index);
        }
    }

    #[inline]
    pub fn mark_runnable(&mut self, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.flags.is_runnable, true) {
            self.runnable.push_back(slot.index);
        }
    }

    fn run_slot(&mut self, scope: &mut Scope<'_>, slot: &mut Slot) {
        match slot.run(scope) {
            WakeCondition::Event => {}
            WakeCondition::Run => self.mark_runnable(slot),
            WakeCondition::Fetch if !std::mem::replace(&mut slot.flags.is_fetch_queued, true) => {
                self.fetch[usize::from(slot.is_owner())].push_back(slot.index);
            }
            WakeCondition::Retry if !std::mem::replace(&mut slot.flags.is_retry_queued, true) => {
                if self.retry.is_empty() {
                    self.retry_at = scope.now + RETRY_INTERVAL;
                }
                self.retry.push(slot.index);
            }
            WakeCondition::Fetch | WakeCondition::Retry => {}
        }
    }

    /// Ends the wait of the slots that need a retry, because a module has been compiled.
    pub fn cancel_retry_delay(&mut self) {
        self.retry_at = MonotonicTime(0);
    }
}

/// By workload index.
#[derive(Default)]
pub struct Slots(pub Vec<Option<Box<Slot>>>);

impl Slots {
    #[inline]
    pub fn find_slot(&mut self, index: WorkloadIndex) -> Option<&mut Slot> {
        self.0.get_mut(index.0 as usize)?.as_deref_mut()
    }

    pub fn find_or_add_slot(&mut self, assignment: &Assignment) -> &mut Slot {
        let index = assignment.workload.0 as usize;
        self.0.resize_with(self.0.len().max(index + 1), || None);
        self.0[index].get_or_insert_with(|| Box::new(Slot::new(assignment)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.0.iter_mut().filter_map(Option::as_deref_mut)
    }

    /// Returns the number of workloads that lag for lack of time on the event loop.
    pub fn count_lagging(&mut self, queues: &Queues) -> usize {
        if queues.runnable.len() > LAGGING_QUEUE_LENGTH {
            return queues.runnable.len();
        }
        let mut is_lagging = |index| {
            self.find_slot(index)
                .is_some_and(|slot| slot.count_unfolded_inputs() > LAGGING_INPUT_COUNT)
        };
        queues.runnable.iter().filter(|index| is_lagging(**index)).count()
    }

    /// Sends the steps of the inputs that were folded on arrival.
    pub fn flush_dirty_slots(&mut self, scope: &mut Scope<'_>, queues: &mut Queues) {
        let mut dirty = std::mem::take(&mut queues.dirty);
        for index in dirty.drain(..) {
            let Some(slot) = self.find_slot(index) else { continue };
            slot.flags.is_dirty = false;
            slot.flush_results(scope);
            if slot.has_work() {
                queues.mark_runnable(slot);
            }
        }
        queues.dirty = dirty;
    }

    /// Runs queued slots for an estimated `budget_ns`, and returns when more can run.
    pub fn run_slots(
        &mut self,
        scope: &mut Scope<'_>,
        queues: &mut Queues,
        budget_ns: u64,
    ) -> Option<MonotonicTime> {
        if !queues.retry.is_empty() && queues.retry_at <= scope.now {
            for index in std::mem::take(&mut queues.retry) {
                let Some(slot) = self.find_slot(index) else { continue };
                slot.flags.is_retry_queued = false;
                queues.mark_runnable(slot);
            }
        }
        for is_owner in [true, false] {
            while scope.fetcher.has_capacity(is_owner)
                && let Some(index) = queues.fetch[usize::from(is_owner)].pop_front()
            {
                let Some(slot) = self.find_slot(index) else { continue };
                slot.flags.is_fetch_queued = false;
                queues.run_slot(scope, slot);
            }
        }
        let limit_ns = scope.host.fold_ns + budget_ns;
        while scope.host.fold_ns < limit_ns
            && let Some(index) = queues.runnable.pop_front()
        {
            let Some(slot) = self.find_slot(index) else { continue };
            slot.flags.is_runnable = false;
            queues.run_slot(scope, slot);
        }
        match queues.runnable.is_empty() {
            true => (!queues.retry.is_empty()).then_some(queues.retry_at),
            false => Some(scope.now),
        }
    }
}
