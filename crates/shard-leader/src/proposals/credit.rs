//! Decides which inputs and steps may enter the next entry. journal/flow-control.md has the design.
//!
//! # Invariants
//!
//! - A delivery waits only for the disks and for its sender's rate, so an outbox drains whatever
//!   the guests do.
//! - A workload in which messages wait is held for a receiver only if a message makes it send
//!   several. A cycle that does not grow therefore drains, and one that grows is paused.

use std::collections::BTreeSet;

use tailfold_dispatch::{Backlog, Dispatcher};
use tailfold_flow_control::{Isolation, Tenant, WorkClass};
use tailfold_protocol::{
    AppId, MonotonicTime, effect::Effect, relay::ReceiverLoad, step::Step, version::FormatVersion,
    wait::Blocker,
};
use tailfold_shard_state::ShardState;

use crate::relay::{ReceiverState, Relay};

/// An application's senders wait above this many of its messages in a shard's workloads, or in an
/// outbox whose receivers answer.
const MAX_MESSAGE_BACKLOG_COUNT: u64 = 16_384;
/// One workload adds little to that backlog, so a loop of few workloads is paused at this count in one.
const MAX_LOOP_MESSAGE_COUNT: u64 = 1 << 20;
/// The idle workloads of an application that timers may wake at a time.
const MAX_WOKEN_COUNT: u64 = 1024;

/// Returns what a receipt reports about an application with `backlog`.
pub(crate) fn measure_receiver_load(backlog: Backlog) -> ReceiverLoad {
    match backlog.credit.is_some() && backlog.capped_message_count > MAX_MESSAGE_BACKLOG_COUNT {
        true => ReceiverLoad::Backlogged { message_count: backlog.message_count },
        false => ReceiverLoad::Normal,
    }
}

pub(super) enum StepAdmission {
    Propose,
    Hold(Blocker),
    PauseLoop,
}

/// The applications whose steps need a check, by cause.
#[derive(Default)]
pub(super) struct StepLimits {
    full_outboxes: BTreeSet<AppId>,
    full_timer_tables: BTreeSet<AppId>,
    /// Includes the two other sets.
    pub limited_apps: BTreeSet<AppId>,
}

/// What the admission reads during one poll.
pub(crate) struct Credit<'a> {
    pub now: MonotonicTime,
    pub state: &'a ShardState,
    pub isolation: &'a Isolation,
    pub dispatcher: &'a Dispatcher,
    pub relay: &'a Relay,
    /// Whether the store is behind its flushes.
    pub is_store_full: bool,
    /// An append is then refused on arrival.
    pub is_disk_full: bool,
}

impl Credit<'_> {
    /// `unapplied_count` is the number of the application's inputs that are proposed and not applied.
    pub(super) fn admits_inputs(&self, tenant: Tenant, unapplied_count: u64) -> bool {
        let Some(app) = tenant.app else { return true };
        let has_credit =
            || self.dispatcher.get_backlog(app).credit.is_none_or(|count| unapplied_count < count);
        !self.is_store_full
            && (tenant.class == WorkClass::Appends || !self.is_disk_full)
            && (tenant.class == WorkClass::Messages || has_credit())
    }

    /// Returns how many timers of `app` may be queued or unapplied.
    pub(crate) fn get_timer_credit(&self, app: AppId) -> usize {
        MAX_WOKEN_COUNT.saturating_sub(self.dispatcher.get_backlog(app).woken_count) as usize
    }

    pub(super) fn find_step_limits(&self) -> StepLimits {
        let Self { state, isolation, relay, .. } = self;
        let senders = state.channels.outbox.list_sizes().filter(|(_, size_bytes)| *size_bytes > 0);
        let full_outboxes = BTreeSet::from_iter(senders.filter_map(|(app, size_bytes)| {
            let has_credit = isolation.has_buffer_credit(app, size_bytes)
                && relay.count_deliverable_messages(app) <= MAX_MESSAGE_BACKLOG_COUNT;
            (!has_credit).then_some(app)
        }));
        let apps = (0..state.deployments.len() as u32).map(AppId);
        let full_timer_tables =
            BTreeSet::from_iter(apps.clone().filter(|app| !isolation.tables.has_credit(*app)));
        let limited_apps = apps
            .filter(|app| self.dispatcher.get_backlog(*app).message_count > MAX_LOOP_MESSAGE_COUNT)
            .chain(relay.receivers.list_senders())
            .chain(full_outboxes.union(&full_timer_tables).copied())
            .collect();
        StepLimits { full_outboxes, full_timer_tables, limited_apps }
    }

    pub(super) fn check_step(&self, limits: &StepLimits, step: &Step<'_>) -> StepAdmission {
        let state = self.state;
        let Some(workload) = state.get_workload(step.workload) else {
            return StepAdmission::Propose;
        };
        // The shard refuses these, and their verdict frees the agent's memory.
        let is_obsolete = step.revision != workload.revision
            || step.expected.get_point() < workload.position.get_point()
            || state.find_imposed_pause(workload).is_some();
        if is_obsolete || !limits.limited_apps.contains(&workload.app) {
            return StepAdmission::Propose;
        }
        let (directory, timers) =
            (state.channels.outbox.get_directory(), &state.workloads.effect_rows.timers);
        let (mut receiver_states, mut added_row_count) = (BTreeSet::new(), 0);
        for (_, effect) in step.effects.decode().flatten() {
            let has_row = |timer_id| timers.find_timer(step.workload, timer_id).is_some();
            match effect {
                Effect::Send { app, key, .. } => {
                    let channel = directory.find_channel(workload.app, app, key);
                    let find_state = |channel| self.relay.receivers.find_state(self.now, channel);
                    receiver_states.insert(channel.and_then(find_state));
                }
                Effect::SetTimer { timer_id, .. } => {
                    added_row_count += i64::from(!has_row(timer_id))
                }
                Effect::CancelTimer { timer_id } => added_row_count -= i64::from(has_row(timer_id)),
            }
        }
        let has_receiver = |state| receiver_states.contains(&Some(state));
        let message_count = self.dispatcher.count_waiting_messages(step.workload);
        // The step can also have read inputs that are not yet applied.
        let input_end = step.get_input_range().end.max(workload.input_tail);
        let other_count = input_end.0 - workload.position.next_input_offset.0 - message_count;
        let multiplies_messages = step.effects.count_branching_inputs() > other_count;
        let is_loop = multiplies_messages
            && (message_count > MAX_LOOP_MESSAGE_COUNT
                || has_receiver(ReceiverState::Looping)
                || has_receiver(ReceiverState::NotDraining));
        if is_loop && state.active_version >= FormatVersion::V3 {
            StepAdmission::PauseLoop
        } else if is_loop
            || ((multiplies_messages || message_count == 0)
                && (has_receiver(ReceiverState::Draining)
                    || has_receiver(ReceiverState::NotDraining)))
        {
            StepAdmission::Hold(Blocker::Receiver)
        } else if !receiver_states.is_empty() && limits.full_outboxes.contains(&workload.app) {
            StepAdmission::Hold(Blocker::Outbox)
        } else if added_row_count > 0
            // Under the rules of format version 3, a workload has one deadline in the shard.
            && step.timers.is_none()
            && limits.full_timer_tables.contains(&workload.app)
        {
            StepAdmission::Hold(Blocker::TimerMemory)
        } else {
            StepAdmission::Propose
        }
    }
}
