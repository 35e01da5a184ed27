//! The queues that decide which of a shard's slots runs next. No queue is shared by applications
//! or by priorities.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex, throttle::ThrottledResource, time::select_earliest,
};

use super::table::{PREFETCH_GROUP_SIZE, Slots};
use crate::{
    priority::Priority,
    scope::Scope,
    slot::{Queue, Slot, WakeCondition},
};

/// A workload lags if it has more unfolded inputs, or if the run queue is longer.
const LAGGING_INPUT_COUNT: u64 = 256;
const LAGGING_QUEUE_LENGTH: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The time that a slot is charged for a run, besides its guest calls.
const RUN_NS: u64 = 500;

struct ApplicationQueues {
    app: AppId,
    priority: Priority,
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
        if slot.flags.insert(Queue::Shard(condition), self.priority) {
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

    fn is_ready(&self, scope: &Scope<'_>, condition: WakeCondition) -> bool {
        let (app, priority, memory) = (self.app, self.priority, &scope.host.memory);
        let has_result_space = || scope.usage.get(app).has_result_space(false);
        let has_window_room = || scope.host.step_windows.get_window(app).has_room(scope.now);
        !self.get_queue(condition).is_empty()
            && match condition {
                WakeCondition::Fetch => scope.fetcher.has_capacity(app, priority),
                WakeCondition::ResultSpace => has_result_space(),
                // Results that wait for the window would keep the space from other workloads.
                WakeCondition::ResendSpace => has_result_space() && has_window_room(),
                WakeCondition::StepWindow => has_window_room(),
                WakeCondition::RestoreMemory => memory.can_begin_restore(app, priority),
                WakeCondition::InstanceMemory => memory.can_create_instance(app, priority),
                WakeCondition::Retry => self.due_retry_count > 0,
                WakeCondition::Run | WakeCondition::Event => true,
            }
    }

    /// Serves the ready queues round-robin, one quantum for each slot. Adds the slots whose priority
    /// has changed to `moved`.
    fn run_slots(
        &mut self,
        scope: &mut Scope<'_>,
        slots: &mut Slots,
        budget_ns: u64,
        moved: &mut Vec<WorkloadIndex>,
    ) -> Option<MonotonicTime> {
        let app = self.app;
        if self.retry_at <= scope.now {
            self.due_retry_count = self.get_queue(WakeCondition::Retry).len();
            self.retry_at = scope.now + RETRY_INTERVAL;
        }
        let limit_ns = scope.host.loop_time.get_spent_ns(app) + budget_ns;
        while WakeCondition::QUEUED.iter().any(|condition| self.is_ready(scope, *condition)) {
            if scope.host.loop_time.get_spent_ns(app) >= limit_ns {
                return Some(scope.now);
            }
            // Slots that have waited for a resource take it before those that have yet to ask.
            for condition in WakeCondition::QUEUED.into_iter().rev() {
                if self.is_ready(scope, condition)
                    && let Some(index) = self.waiting[condition as usize].pop_front()
                {
                    self.due_retry_count -= usize::from(condition == WakeCondition::Retry);
                    scope.host.loop_time.charge_time(app, RUN_NS);
                    let Some(slot) = slots.find_slot(index) else { continue };
                    slot.flags.remove(Queue::Shard(condition), self.priority);
                    match slot.get_priority() == self.priority {
                        true => self.run_slot(scope, slot),
                        false => moved.push(index),
                    }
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
    by_application: BTreeMap<(Priority, AppId), ApplicationQueues>,
    /// Whether the last run skipped an application that had spent its budget in other shards.
    pub has_skipped_work: bool,
}

impl Queues {
    #[inline]
    fn select_queues(&mut self, slot: &Slot) -> &mut ApplicationQueues {
        let (priority, app) = (slot.get_priority(), slot.app);
        self.by_application.entry((priority, app)).or_insert_with(|| {
            let (waiting, retry_at, due_retry_count) = Default::default();
            ApplicationQueues { app, priority, waiting, retry_at, due_retry_count }
        })
    }

    #[inline]
    pub fn mark_dirty(&mut self, slot: &mut Slot) {
        if !std::mem::replace(&mut slot.flags.is_dirty, true) {
            self.dirty.push(slot.index);
        }
    }

    #[inline]
    pub fn mark_runnable(&mut self, slot: &mut Slot) {
        self.select_queues(slot).enqueue_slot(slot, WakeCondition::Run);
    }

    pub fn run_slot(&mut self, scope: &mut Scope<'_>, slot: &mut Slot) {
        self.select_queues(slot).run_slot(scope, slot);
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
        let (mut earliest, mut moved) = (None, Vec::new());
        for ((_, app), queues) in &mut self.by_application {
            let has_budget = scope.host.loop_time.has_budget(*app);
            let deadline =
                queues.run_slots(scope, slots, if has_budget { budget_ns } else { 0 }, &mut moved);
            self.has_skipped_work |= !has_budget && deadline == Some(scope.now);
            earliest = select_earliest(earliest, deadline);
        }
        for index in moved {
            slots.find_slot(index).into_iter().for_each(|slot| self.mark_runnable(slot));
            earliest = Some(scope.now);
        }
        earliest
    }

    /// Adds the number of live workloads that lag for lack of loop time or memory to `counts`.
    pub fn count_lagging(&self, slots: &mut Slots, counts: &mut BTreeMap<AppId, usize>) {
        for ((_, app), queues) in self.by_application.range(..(Priority::Bulk, AppId(0))) {
            let runnable = queues.get_queue(WakeCondition::Run);
            let is_lagging = |index: &&WorkloadIndex| {
                slots
                    .find_slot(**index)
                    .is_some_and(|slot| slot.count_unfolded_inputs() > LAGGING_INPUT_COUNT)
            };
            let memory_count = queues.get_queue(WakeCondition::RestoreMemory).len()
                + queues.get_queue(WakeCondition::InstanceMemory).len();
            let count = match runnable.len() + memory_count {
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
            (WakeCondition::ResendSpace, ThrottledResource::Steps),
            (WakeCondition::StepWindow, ThrottledResource::Steps),
            (WakeCondition::RestoreMemory, ThrottledResource::Memory),
            (WakeCondition::InstanceMemory, ThrottledResource::Memory),
        ];
        self.by_application.iter().flat_map(move |((_, app), queues)| {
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
