//! A workload's timers, which are part of its state.
//!
//! # Invariants
//!
//! - `by_id` and `queue` hold the same timers.
//! - A timer fires once for each time that it is set or redriven.
//! - No result depends on how many inputs only advance the time, or on when they are stamped.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    InputOffset, Timestamp,
    codec::decode_sequence,
    effect::{Effect, InputCause, TimerId},
    records::InputRecord,
    timer::{NextTimer, TimerSummary},
};

use crate::call::Fault;

/// What a timer counts toward `memory_bytes`, separately from the linear memory.
const TIMER_BYTES: u64 = 256;
/// Bounds a chain of handlers that each set a timer which is already due. No input can precede
/// such a timer, so an endless chain would stop the workload.
const MAX_CHAIN_LENGTH: u32 = 1 << 16;
const CHAIN_FAULT: Fault =
    Fault::Trap("65536 consecutive timer handlers each set a timer that was already due");

/// What fires a timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Trigger {
    /// The first input that is stamped at or after its deadline.
    Time,
    /// It was set under the rules of format version 2: the input that the shard appends for it,
    /// unless it is adopted.
    Input,
    /// It faulted before the input at this offset: a redrive of that offset.
    Redrive(InputOffset),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timer {
    trigger: Trigger,
    deadline: Timestamp,
    /// Unknown for [`Trigger::Input`].
    set_by: InputOffset,
    /// The number of consecutive handlers that set a due timer, up to the one that set this.
    chain_length: u32,
}

#[derive(Clone, Default)]
struct TimerTable {
    by_id: BTreeMap<TimerId, Timer>,
    queue: BTreeSet<(Trigger, Timestamp, TimerId)>,
    /// The numbers of timers with [`Trigger::Time`] and with [`Trigger::Input`].
    counts: [usize; 2],
}

/// The state of the order of times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TimerClock {
    /// The time of the last accepted guest call under the rules of format version 3. From version 4, an
    /// input of a restore's pause counts as one at the restored time. The redrive of an imported fault sets it back.
    time: Timestamp,
    /// A timer with [`Trigger::Input`] and a deadline from this time on is adopted: it fires like
    /// one with [`Trigger::Time`]. An earlier one may have faulted, and must not fire again.
    adopted_from: Option<Timestamp>,
}

/// A timer that precedes an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DueTimer {
    pub timer_id: TimerId,
    pub deadline: Timestamp,
    /// Its time in the order of the workload's transactions.
    pub time: Timestamp,
    /// What its handler receives as the timestamp. Differs from `time` only in the redrive of an imported timer.
    pub guest_time: Timestamp,
    /// `None` for a timer that was set under the rules of format version 2.
    pub set_by: Option<InputOffset>,
    chain_length: u32,
}

/// The transaction that changes timers.
#[derive(Clone, Copy)]
pub(crate) struct Setter {
    pub offset: InputOffset,
    /// Present if it is a timer's handler under the rules of format version 3.
    pub handler: Option<DueTimer>,
    pub has_v3_rules: bool,
}

/// A snapshot shares the table until the next change.
#[derive(Clone, Default)]
pub struct PendingTimers {
    table: Option<Arc<TimerTable>>,
    clock: TimerClock,
    /// The timers that were set, fired or removed since the last delta, while changes are tracked.
    changed_ids: Option<Arc<BTreeSet<TimerId>>>,
}

/// The timers' part of a delta. This is a stored format.
#[derive(Serialize, Deserialize)]
pub(crate) struct TimerChanges {
    timers: Vec<(TimerId, Option<Timer>)>,
    /// Without timers, no later result depends on the clock.
    clock: Option<TimerClock>,
}

fn list_changes(effects: &[u8]) -> impl Iterator<Item = (TimerId, Option<Timestamp>)> {
    decode_sequence(effects).filter_map(|effect| match effect.expect("the host encoded it") {
        Effect::SetTimer { timer_id, deadline } => Some((timer_id, Some(deadline))),
        Effect::CancelTimer { timer_id } => Some((timer_id, None)),
        Effect::Send { .. } => None,
    })
}

/// Returns the latest deadline of the timers that precede `input`.
fn get_due_time(input: &InputRecord<'_>) -> Timestamp {
    match input.cause.decode() {
        Ok(Some(InputCause::AdvanceTime { due_by })) => due_by,
        _ => {
            let marks = input.cause.get_marks();
            marks.original_time.or(marks.restored_time).unwrap_or(input.timestamp)
        }
    }
}

impl TimerTable {
    fn replace_timer(&mut self, timer_id: TimerId, timer: Option<Timer>) {
        let get_count_index = |timer: &Timer| match timer.trigger {
            Trigger::Time => Some(0),
            Trigger::Input => Some(1),
            Trigger::Redrive(_) => None,
        };
        if let Some(previous) = self.by_id.remove(&timer_id) {
            let was_queued = self.queue.remove(&(previous.trigger, previous.deadline, timer_id));
            assert!(was_queued, "timer {} is not in the queue", timer_id.0);
            get_count_index(&previous).into_iter().for_each(|index| self.counts[index] -= 1);
        }
        if let Some(timer) = timer {
            self.by_id.insert(timer_id, timer);
            self.queue.insert((timer.trigger, timer.deadline, timer_id));
            get_count_index(&timer).into_iter().for_each(|index| self.counts[index] += 1);
        }
    }

    /// Returns the timers of `trigger` with a deadline from `start` on, by deadline and then by id.
    fn list_queue(
        &self,
        trigger: Trigger,
        start: Timestamp,
    ) -> impl Iterator<Item = (Timestamp, TimerId)> {
        let end = (trigger, Timestamp(i64::MAX), TimerId(u64::MAX));
        let range = self.queue.range((trigger, start, TimerId(0))..=end);
        range.map(|&(_, deadline, timer_id)| (deadline, timer_id))
    }

    fn find_first(&self, trigger: Trigger) -> Option<(Timestamp, TimerId)> {
        self.list_queue(trigger, Timestamp(i64::MIN)).next()
    }
}

impl PendingTimers {
    /// Omits the faulted timers.
    #[inline]
    pub fn get_count(&self) -> usize {
        self.table.as_ref().map_or(0, |table| table.counts.iter().sum())
    }

    /// Returns the number of timers that have not fired and have a deadline at or before `time`.
    /// Under the rules of format version 2, a faulted timer counts too.
    pub fn count_due(&self, time: Timestamp) -> usize {
        let Some(table) = &self.table else { return 0 };
        let count_due = |trigger| {
            let timers = table.list_queue(trigger, Timestamp(i64::MIN));
            timers.take_while(|(deadline, _)| *deadline <= time).count()
        };
        count_due(Trigger::Time) + count_due(Trigger::Input)
    }

    pub fn build_summary(&self) -> TimerSummary {
        let Some(table) = &self.table else { return TimerSummary::default() };
        TimerSummary {
            next: table.find_first(Trigger::Time).map(|(deadline, timer_id)| NextTimer {
                timer_id,
                deadline,
                set_by: table.by_id[&timer_id].set_by,
            }),
            pending_count: table.counts[0] as u32,
            has_faulted_timer: table.by_id.len() > self.get_count(),
        }
    }

    /// Returns whether an input that names this timer calls its handler, as in format version 2.
    pub(crate) fn is_fired_by_input(&self, timer_id: TimerId, deadline: Timestamp) -> bool {
        self.table.as_ref().and_then(|table| table.by_id.get(&timer_id)).is_some_and(|timer| {
            (timer.trigger, timer.deadline) == (Trigger::Input, deadline)
                && self.clock.adopted_from.is_none_or(|start| deadline < start)
        })
    }

    /// Adopts the timers of format version 2 whose deadline is `start` or later, unless some are
    /// adopted already. No processed input may be stamped `start` or later.
    pub(crate) fn adopt_timers(&mut self, start: Timestamp) {
        self.clock.adopted_from.get_or_insert(start);
    }

    /// Returns the deadline from which timers of format version 2 are adopted, while any is pending.
    pub fn get_adoption_start(&self) -> Option<Timestamp> {
        let has_v2_timers = self.table.as_ref().is_some_and(|table| table.counts[1] > 0);
        self.clock.adopted_from.filter(|_| has_v2_timers)
    }

    /// Like [`Self::adopt_timers`], for those that are not due before the unprocessed `input`.
    pub(crate) fn adopt_timers_after(&mut self, input: &InputRecord<'_>) {
        self.adopt_timers(Timestamp(get_due_time(input).0.saturating_add(1)));
    }

    /// Returns the next timer that precedes `input`. Redriven timers follow those that are due.
    #[inline]
    pub(crate) fn find_due(&self, input: &InputRecord<'_>) -> Option<DueTimer> {
        let table = self.table.as_ref()?;
        let adopted = (self.clock.adopted_from)
            .and_then(|start| table.list_queue(Trigger::Input, start).next());
        let first = table.find_first(Trigger::Time).into_iter().chain(adopted).min();
        let (time, timer_id) = match first.filter(|first| first.0 <= get_due_time(input)) {
            Some(first) => first,
            None => match input.cause.decode().ok()?? {
                InputCause::RedriveTimers { faulted_at, .. } if faulted_at < input.offset => {
                    (input.timestamp, table.find_first(Trigger::Redrive(faulted_at))?.1)
                }
                _ => return None,
            },
        };
        let Timer { trigger, deadline, set_by, chain_length } = table.by_id[&timer_id];
        let set_by = (trigger != Trigger::Input).then_some(set_by);
        let time = time.max(self.clock.time);
        let guest_time = match trigger {
            Trigger::Redrive(_) if input.is_imported() => deadline,
            _ => time,
        };
        Some(DueTimer { timer_id, deadline, time, guest_time, set_by, chain_length })
    }

    fn replace_timer(&mut self, timer_id: TimerId, timer: Option<Timer>) {
        if let Some(changed_ids) = &mut self.changed_ids {
            Arc::make_mut(changed_ids).insert(timer_id);
        }
        let table = Arc::make_mut(self.table.get_or_insert_default());
        table.replace_timer(timer_id, timer);
        self.table.take_if(|table| table.by_id.is_empty());
    }

    pub(crate) fn remove_timer(&mut self, timer_id: TimerId) {
        self.replace_timer(timer_id, None);
    }

    /// Keeps `timer`, which faulted before `input`, for a redrive. A guest can still cancel or replace it.
    /// The deadline of an imported timer becomes the time that its handler received, which the redrive repeats.
    pub(crate) fn record_fault(&mut self, timer: &DueTimer, input: &InputRecord<'_>) {
        let offset = input.offset;
        let deadline = if input.is_imported() { timer.guest_time } else { timer.deadline };
        let (trigger, set_by) = (Trigger::Redrive(offset), timer.set_by.unwrap_or(offset));
        let faulted = Timer { trigger, deadline, set_by, chain_length: 0 };
        self.replace_timer(timer.timer_id, Some(faulted));
    }

    /// Applies `input` and returns true if its cause is [`InputCause::RestoreTimer`].
    pub(crate) fn restore_timer(&mut self, input: &InputRecord<'_>) -> bool {
        let Ok(Some(InputCause::RestoreTimer { timer_id, deadline, set_by, faulted_at })) =
            input.cause.decode()
        else {
            return false;
        };
        if !self.table.as_ref().is_some_and(|table| table.by_id.contains_key(&timer_id)) {
            let trigger = Trigger::Redrive(faulted_at);
            self.replace_timer(
                timer_id,
                Some(Timer { trigger, deadline, set_by, chain_length: 0 }),
            );
        }
        // The state now includes the clock, which an earlier snapshot may have omitted.
        self.clock.time = get_due_time(input);
        true
    }

    /// Removes the timers that faulted at an offset below `end`.
    pub(crate) fn dismiss_faults(&mut self, end: InputOffset) {
        let Some(table) = &self.table else { return };
        let get_key = |offset| (Trigger::Redrive(offset), Timestamp(i64::MIN), TimerId(0));
        let dismissed = table.queue.range(get_key(InputOffset(0))..get_key(end));
        let timer_ids: Vec<_> = dismissed.map(|&(.., timer_id)| timer_id).collect();
        timer_ids.into_iter().for_each(|timer_id| self.remove_timer(timer_id));
    }

    #[inline]
    pub(crate) fn advance_time(&mut self, time: Timestamp) {
        self.clock.time = self.clock.time.max(time);
    }

    /// Sets the time after an input of a restore's pause or the redrive of an imported fault, so that the overdue
    /// timers keep their deadlines as timestamps. The result must not depend on a clock that a snapshot omits.
    pub(crate) fn set_time(&mut self, time: Timestamp) {
        self.clock.time = time;
    }

    /// Returns whether `effects` set or cancel a timer.
    pub(crate) fn apply_effects(&mut self, effects: &[u8], setter: Setter) -> bool {
        let (trigger, set_by) = match setter.has_v3_rules {
            true => (Trigger::Time, setter.offset),
            false => (Trigger::Input, InputOffset(0)),
        };
        let mut has_changes = false;
        for (timer_id, deadline) in list_changes(effects) {
            let timer = deadline.map(|deadline| {
                let parent = setter.handler.filter(|handler| deadline <= handler.time);
                let chain_length = parent.map_or(0, |parent| parent.chain_length + 1);
                Timer { trigger, deadline, set_by, chain_length }
            });
            self.replace_timer(timer_id, timer);
            has_changes = true;
        }
        has_changes
    }

    /// Returns the fault of a transaction that removes `fired` and has `effects`, if they exceed a limit.
    pub(crate) fn find_limit_fault(
        &self,
        fired: Option<TimerId>,
        (effects, setter): (&[u8], Setter),
        memory_bytes: u64,
    ) -> Option<Fault> {
        if let Some(handler) = setter.handler
            && handler.chain_length + 1 >= MAX_CHAIN_LENGTH
            && list_changes(effects).filter_map(|(_, time)| time).any(|time| time <= handler.time)
        {
            return Some(CHAIN_FAULT);
        }
        let timers = self.table.as_ref().map(|table| &table.by_id);
        let count = timers.map_or(0, BTreeMap::len);
        let max_count = (memory_bytes / TIMER_BYTES) as usize;
        if count + effects.len() <= max_count {
            return None;
        }
        let changes: BTreeMap<_, _> =
            fired.map(|id| (id, None)).into_iter().chain(list_changes(effects)).collect();
        let replaced_count = changes.keys().filter_map(|id| timers?.get(id)).count();
        let new_count = count - replaced_count + changes.values().flatten().count();
        (new_count > max_count.max(count)).then_some(Fault::Memory(memory_bytes))
    }

    /// Forgets the changes so far.
    pub(crate) fn set_tracking(&mut self, is_tracking: bool) {
        self.changed_ids = is_tracking.then(Arc::default);
    }

    pub(crate) fn count_changes(&self) -> usize {
        self.changed_ids.as_ref().map_or(0, |changed_ids| changed_ids.len())
    }

    pub(crate) fn take_changes(&mut self) -> TimerChanges {
        let changed_ids = Arc::make_mut(self.changed_ids.as_mut().expect("changes are tracked"));
        let find_timer = |timer_id| self.table.as_ref()?.by_id.get(&timer_id).copied();
        let timers = std::mem::take(changed_ids).into_iter().map(|id| (id, find_timer(id)));
        TimerChanges { timers: timers.collect(), clock: self.table.as_ref().map(|_| self.clock) }
    }

    /// Counts the timers of an earlier result of [`Self::take_changes`] as changed again.
    pub(crate) fn repeat_changes(&mut self, changes: &TimerChanges) {
        let changed_ids = Arc::make_mut(self.changed_ids.as_mut().expect("changes are tracked"));
        changed_ids.extend(changes.timers.iter().map(|(timer_id, _)| timer_id));
    }

    pub(crate) fn apply_changes(&mut self, changes: TimerChanges) {
        changes
            .timers
            .into_iter()
            .for_each(|(timer_id, timer)| self.replace_timer(timer_id, timer));
        self.clock = changes.clock.unwrap_or_default();
        if self.count_changes() > 0 {
            self.set_tracking(true);
        }
    }

    /// Returns what a snapshot stores. The state digest fixes the order, which for the timers of
    /// format version 2 is that of their ids as signed integers.
    pub(crate) fn to_stored(&self) -> StoredTimers {
        let mut stored = StoredTimers::default();
        for (&timer_id, timer) in self.table.iter().flat_map(|table| &table.by_id) {
            match timer.trigger {
                Trigger::Input => stored.v2_timers.push((timer_id, timer.deadline)),
                _ => stored.v3_items.push(StoredItem::Timer(timer_id, *timer)),
            }
        }
        stored.v2_timers.sort_by_key(|(timer_id, _)| timer_id.0.cast_signed());
        // Without timers, no later result depends on the clock.
        let adopted_from = self.get_adoption_start();
        if adopted_from.is_some() || !stored.v3_items.is_empty() {
            stored.v3_items.push(StoredItem::Clock(TimerClock { adopted_from, ..self.clock }));
        }
        stored
    }

    pub(crate) fn from_stored(stored: &StoredTimers) -> Self {
        let mut timers = Self::default();
        for &(timer_id, deadline) in &stored.v2_timers {
            let (trigger, set_by) = (Trigger::Input, InputOffset(0));
            let timer = Timer { trigger, deadline, set_by, chain_length: 0 };
            timers.replace_timer(timer_id, Some(timer));
        }
        for item in &stored.v3_items {
            match *item {
                StoredItem::Timer(timer_id, timer) => timers.replace_timer(timer_id, Some(timer)),
                StoredItem::Clock(clock) => timers.clock = clock,
            }
        }
        timers
    }
}

/// This is a stored format.
#[derive(Serialize, Deserialize)]
pub(crate) enum StoredItem {
    Timer(TimerId, Timer),
    Clock(TimerClock),
}

#[derive(Default)]
pub(crate) struct StoredTimers {
    pub v2_timers: Vec<(TimerId, Timestamp)>,
    pub v3_items: Vec<StoredItem>,
}
