//! The queues that decide which of a shard's slots runs next. No queue is shared by applications.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex, throttle::ThrottledResource, time::select_earliest,
};

use super::{
    Scope,
    table::{PREFETCH_GROUP_SIZE, Slots},
};
use crate::slot::{Slot, WakeCondition};

/// A workload lags if it has more unfolded inputs, or if the run queue is longer.
const LAGGING_INPUT_COUNT: u64 = 256;
const LAGGING_QUEUE_LENGTH: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The time that a slot is charged for a run, besides its guest calls.
const RUN_NS: u64 = 500;

#[derive(Default)]
struct ApplicationQueues {
    /// By [`WakeCondition`], apart from `Event`.
    waiting: [VecDeque<WorkloadIndex>; WakeCondition::QUEUED.len()],
    retry_at: MonotonicTime,
    /// The number of slots at the front of the retry queue whose delay has ended.
    due_retry_count: usize,
}

impl ApplicationQueues {
    fn get_queue(&self, condition: WakeCondition) -> &VecDeque<WorkloadIndex> {
        &self.waiting[condition as usize]
    }

    fn enqueue_slot(&mut self, slot: &mut Slot, condition: WakeCondition) {
        if !std::mem::replace(&mut slot.flags.is_queued[condition as usize], true) {
            self.waiting[condition as usize].push_back(slot.index);
        }
    }

    fn run_slot(&mut self, scope: &mut Scope<'_>, slot: &mut Slot) {
        let condition = slot.run(scope);
        if condition == WakeCondition::Retry && self.get_queue(condition).is_empty() {
            self.retry_at = scope.now + RETRY_INTERVAL;
        }
        if condition != WakeCondition::Event {
            self.enqueue_slot(slot, condition);
        }
    }

    fn is_ready(&self, scope: &Scope<'_>, app: AppId, condition: WakeCondition) -> bool {
        !self.get_queue(condition).is_empty()
            && match condition {
                WakeCondition::OwnerFetch => scope.fetcher.has_capacity(app, true),
                WakeCondition::StandbyFetch => scope.fetcher.has_capacity(app, false),
                WakeCondition::ResultSpace => scope.usage.get(app).has_result_space(false),
                WakeCondition::Memory => scope.host.memory.can_create_instance(app),
                WakeCondition::Retry => self.due_retry_count > 0,
                WakeCondition::Run | WakeCondition::Event => true,
            }
    }

    /// Serves the ready queues round-robin, one quantum for each slot.
    fn run_slots(
        &mut self,
        scope: &mut Scope<'_>,
        slots: &mut Slots,
        app: AppId,
        budget_ns: u64,
    ) -> Option<MonotonicTime> {
        if self.retry_at <= scope.now {
            self.due_retry_count = self.get_queue(WakeCondition::Retry).len();
            self.retry_at = scope.now + RETRY_INTERVAL;
        }
        let limit_ns = scope.host.loop_time.get_spent_ns(app) + budget_ns;
        while WakeCondition::QUEUED.iter().any(|condition| self.is_ready(scope, app, *condition)) {
            if scope.host.loop_time.get_spent_ns(app) >= limit_ns {
                return Some(scope.now);
            }
            // Slots that have waited for a resource take it before those that have yet to ask.
            for condition in WakeCondition::QUEUED.into_iter().rev() {
                if self.is_ready(scope, app, condition)
                    && let Some(index) = self.waiting[condition as usize].pop_front()
                {
                    self.due_retry_count -= usize::from(condition == WakeCondition::Retry);
                    scope.host.loop_time.charge_time(app, RUN_NS);
                    let Some(slot) = slots.find_slot(index) else { continue };
                    slot.flags.is_queued[condition as usize] = false;
                    self.run_slot(scope, slot);
                }
            }
        }
        (!self.get_queue(WakeCondition::Retry).is_empty()).then_some(self.retry_at)
    }
}

#[derive(Default)]
pub struct Queues {
    /// Slots with new results.
    dirty: Vec<WorkloadIndex>,
    by_application: BTreeMap<AppId, ApplicationQueues>,
    /// Whether the last run skipped an application that had spent its budget in other shards.
    pub has_skipped_work: bool,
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
        self.by_application.entry(slot.app).or_default().enqueue_slot(slot, WakeCondition::Run);
    }

    pub fn run_slot(&mut self, scope: &mut Scope<'_>, slot: &mut Slot) {
        self.by_application.entry(slot.app).or_default().run_slot(scope, slot);
    }

    /// Ends the wait of the slots that need a retry, because a module has been compiled.
    pub fn cancel_retry_delay(&mut self) {
        self.by_application.values_mut().for_each(|queues| queues.retry_at = MonotonicTime(0));
    }

    /// Sends the steps of the inputs that were folded on arrival.
    pub fn flush_dirty_slots(&mut self, scope: &mut Scope<'_>, slots: &mut Slots) {
        let mut dirty = std::mem::take(&mut self.dirty);
        for group in dirty.chunks(PREFETCH_GROUP_SIZE) {
            slots.prefetch_slots(group.iter().copied());
            for index in group {
                let Some(slot) = slots.find_slot(*index) else { continue };
                slot.flags.is_dirty = false;
                slot.flush_results(scope);
                if slot.has_work() {
                    self.mark_runnable(slot);
                }
            }
        }
        dirty.clear();
        self.dirty = dirty;
    }

    /// Runs each application's slots for an estimated `budget_ns`, and returns when more can run.
    pub fn run_slots(
        &mut self,
        scope: &mut Scope<'_>,
        slots: &mut Slots,
        budget_ns: u64,
    ) -> Option<MonotonicTime> {
        self.has_skipped_work = false;
        let mut earliest = None;
        for (app, queues) in &mut self.by_application {
            let has_budget = scope.host.loop_time.has_budget(*app);
            let deadline =
                queues.run_slots(scope, slots, *app, if has_budget { budget_ns } else { 0 });
            self.has_skipped_work |= !has_budget && deadline == Some(scope.now);
            earliest = select_earliest(earliest, deadline);
        }
        earliest
    }

    /// Adds the number of workloads that lag for lack of loop time or memory to `counts`.
    pub fn count_lagging(&self, slots: &mut Slots, counts: &mut BTreeMap<AppId, usize>) {
        for (app, queues) in &self.by_application {
            let runnable = queues.get_queue(WakeCondition::Run);
            let is_lagging = |index: &&WorkloadIndex| {
                slots
                    .find_slot(**index)
                    .is_some_and(|slot| slot.count_unfolded_inputs() > LAGGING_INPUT_COUNT)
            };
            let count = match runnable.len() + queues.get_queue(WakeCondition::Memory).len() {
                0 => continue,
                1..=LAGGING_QUEUE_LENGTH => runnable.iter().filter(is_lagging).count(),
                length => length,
            };
            *counts.entry(*app).or_default() += count;
        }
    }

    /// Lists the applications whose slots wait for their share of a resource.
    pub fn list_throttles(&self) -> impl Iterator<Item = (AppId, ThrottledResource)> {
        let resources = [
            (WakeCondition::ResultSpace, ThrottledResource::Steps),
            (WakeCondition::Memory, ThrottledResource::Memory),
        ];
        self.by_application.iter().flat_map(move |(app, queues)| {
            let used = resources
                .into_iter()
                .filter(|(condition, _)| !queues.get_queue(*condition).is_empty());
            used.map(|(_, resource)| (*app, resource))
        })
    }

    pub fn remove_empty_queues(&mut self) {
        self.by_application.retain(|_, queues| !queues.waiting.iter().all(VecDeque::is_empty));
    }
}
