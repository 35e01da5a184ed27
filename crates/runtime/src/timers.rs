//! A workload's pending timers, which are part of its state.
//!
//! A shard appends a timer's input behind the inputs that are waiting, and one of those can cancel or
//! replace the timer. The fold then finds no such timer here, and does not call the guest.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_protocol::{
    Timestamp,
    codec::decode_sequence,
    effect::{Effect, TimerId},
};

/// What a pending timer counts toward `memory_bytes`, separately from the linear memory.
const TIMER_BYTES: u64 = 256;

/// The deadline of each timer. A snapshot shares the map until the next change.
#[derive(Clone, Default)]
pub struct PendingTimers(Option<Arc<BTreeMap<TimerId, Timestamp>>>);

fn list_changes(effects: &[u8]) -> impl Iterator<Item = (TimerId, Option<Timestamp>)> {
    decode_sequence(effects).filter_map(|effect| match effect.expect("the host encoded it") {
        Effect::SetTimer { timer_id, deadline } => Some((timer_id, Some(deadline))),
        Effect::CancelTimer { timer_id } => Some((timer_id, None)),
        Effect::Send { .. } => None,
    })
}

impl PendingTimers {
    pub fn get_deadline(&self, timer_id: TimerId) -> Option<Timestamp> {
        self.0.as_ref()?.get(&timer_id).copied()
    }

    #[inline]
    pub fn get_count(&self) -> usize {
        self.0.as_ref().map_or(0, |deadlines| deadlines.len())
    }

    /// Returns the timers in the order of their ids as signed integers, which the state digest fixes.
    pub fn list_timers(&self) -> impl Iterator<Item = (TimerId, Timestamp)> {
        let first_negative = TimerId(1 << 63);
        (self.0.iter())
            .flat_map(move |map| map.range(first_negative..).chain(map.range(..first_negative)))
            .map(|(id, deadline)| (*id, *deadline))
    }

    pub(crate) fn set_deadline(&mut self, timer_id: TimerId, deadline: Option<Timestamp>) {
        let deadlines = Arc::make_mut(self.0.get_or_insert_default());
        match deadline {
            Some(deadline) => deadlines.insert(timer_id, deadline),
            None => deadlines.remove(&timer_id),
        };
    }

    pub(crate) fn apply_effects(&mut self, effects: &[u8]) {
        list_changes(effects).for_each(|(id, deadline)| self.set_deadline(id, deadline));
    }

    /// Returns whether `effects`, after the removal of `fired`, raise the count above its limit.
    pub(crate) fn exceeds_limit(
        &self,
        fired: Option<TimerId>,
        effects: &[u8],
        memory_bytes: u64,
    ) -> bool {
        let (count, max_count) = (self.get_count(), (memory_bytes / TIMER_BYTES) as usize);
        if count + effects.len() <= max_count {
            return false;
        }
        let changes: BTreeMap<_, _> =
            fired.map(|id| (id, None)).into_iter().chain(list_changes(effects)).collect();
        let replaced_count = changes.keys().filter_map(|id| self.get_deadline(*id)).count();
        count - replaced_count + changes.values().flatten().count() > max_count.max(count)
    }
}
