//! Decides which inputs and steps may enter the next entry. journal/flow-control.md has the design.
//!
//! # Invariants
//!
//! - A delivery waits only for the disks and for its sender's rate, so an outbox drains whatever
//!   the guests do.
//! - A workload in which messages wait is held for a receiver only if a message makes it send
//!   several. A cycle that does not grow therefore drains, and one that grows is paused.
//! - Only a workload whose messages can lead back to its application is paused. Others are held.

use std::collections::BTreeSet;

use tailfold_dispatch::{Backlog, Dispatcher};
use tailfold_flow_control::{Isolation, Tenant, WorkClass};
use tailfold_protocol::{
    AppId, InputOffset, MonotonicTime, WorkloadIndex, effect::Effect, pause::Revision,
    relay::ReceiverLoad, step::Step, timer::FoldPoint, wait::Blocker,
};
use tailfold_shard_state::{OutboundChannel, ShardState};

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

/// Returns whether a message to `start` can lead to one to `target`. A workload can run any deployment.
fn can_reach_application(state: &ShardState, start: AppId, target: AppId) -> bool {
    let directory = state.channels.outbox.get_directory();
    let (mut reached, mut pending) = (BTreeSet::from([start]), vec![start]);
    while !reached.contains(&target)
        && let Some(app) = pending.pop()
    {
        let names = state.list_deployments(app).iter().flat_map(|deployment| &deployment.send_to);
        let receivers = names.filter_map(|name| directory.applications.get(name).copied());
        pending.extend(receivers.filter(|receiver| reached.insert(*receiver)));
    }
    reached.contains(&target)
}

/// What a step needs credit for. It remains after a step without credit is discarded.
pub(super) struct StepDemand {
    pub workload: WorkloadIndex,
    pub app: AppId,
    pub revision: Revision,
    start: FoldPoint,
    input_end: InputOffset,
    /// `None` stands for the applications that do not exist.
    channels: BTreeSet<Option<OutboundChannel>>,
    branching_count: u64,
    /// Under the rules of format version 3, a workload has one deadline in the shard and no rows.
    adds_timer_rows: bool,
}

impl StepDemand {
    /// Returns `None` if the workload does not exist.
    pub fn measure_step(state: &ShardState, step: &Step<'_>) -> Option<Self> {
        let (workload, app) = (step.workload, state.get_workload(step.workload)?.app);
        let (mut channels, mut row_change) = (BTreeSet::new(), 0);
        let has_row = |id| state.workloads.effect_rows.timers.find_timer(workload, id).is_some();
        for (_, effect) in step.effects.decode().flatten() {
            match effect {
                Effect::Send { app: receiver, key, .. } => {
                    channels.insert(
                        state.channels.outbox.get_directory().find_channel(app, receiver, key),
                    );
                }
                _ if step.timers.is_some() => {}
                Effect::SetTimer { timer_id, .. } => row_change += i64::from(!has_row(timer_id)),
                Effect::CancelTimer { timer_id } => row_change -= i64::from(has_row(timer_id)),
            }
        }
        Some(Self {
            workload,
            app,
            revision: step.revision,
            start: step.expected.get_point(),
            input_end: step.get_input_range().end,
            channels,
            branching_count: step.count_branching_transactions(),
            adds_timer_rows: row_change > 0,
        })
    }
}

pub(super) enum StepAdmission {
    Propose,
    Hold(Blocker),
    PauseLoop,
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
    /// The application that waits while the store is nearly full, so that the others need not.
    pub dominant_writer: Option<AppId>,
    /// An append is then refused on arrival.
    pub is_disk_full: bool,
    /// Steps then wait, because elections and operators' changes need the WAL's reserve.
    pub is_wal_exhausted: bool,
}

impl Credit<'_> {
    /// `unapplied_count` is the number of the application's inputs that are proposed and not applied.
    pub(super) fn admits_inputs(&self, tenant: Tenant, unapplied_count: u64) -> bool {
        let Some(app) = tenant.app else { return true };
        let has_credit =
            || self.dispatcher.get_backlog(app).credit.is_none_or(|count| unapplied_count < count);
        !self.is_store_full
            && self.dominant_writer != Some(app)
            && (tenant.class == WorkClass::Appends || !self.is_disk_full)
            && (tenant.class == WorkClass::Messages || has_credit())
    }

    /// Returns how many timers of `app` may be queued or unapplied.
    pub(crate) fn get_timer_credit(&self, app: AppId) -> usize {
        MAX_WOKEN_COUNT.saturating_sub(self.dispatcher.get_backlog(app).woken_count) as usize
    }

    fn is_outbox_full(&self, app: AppId) -> bool {
        let size_bytes = self.state.channels.outbox.get_sender_bytes(app);
        !self.isolation.has_buffer_credit(app, size_bytes)
            || (size_bytes > 0
                && self.relay.count_deliverable_messages(app) > MAX_MESSAGE_BACKLOG_COUNT)
    }

    /// Returns false if [`Self::check_step`] admits every step of `app`, which saves decoding them.
    pub(super) fn has_step_limit(&self, app: AppId) -> bool {
        self.is_outbox_full(app)
            || !self.isolation.tables.has_credit(app)
            || self.dispatcher.get_backlog(app).message_count > MAX_LOOP_MESSAGE_COUNT
            || self.relay.receivers.list_senders().any(|sender| sender == app)
    }

    pub(super) fn check_step(&self, step: &StepDemand) -> StepAdmission {
        let (state, workload) = (self.state, &self.state.workloads[step.workload]);
        // The shard refuses these, and their verdict frees the agent's memory.
        if step.revision != workload.revision
            || step.start < workload.position.get_point()
            || state.find_imposed_pause(workload).is_some()
        {
            return StepAdmission::Propose;
        }
        let find_state =
            |channel: &OutboundChannel| self.relay.receivers.find_state(self.now, *channel);
        let receiver = step.channels.iter().flatten().filter_map(find_state).max();
        let message_count = self.dispatcher.count_waiting_messages(step.workload);
        // The step can also have read inputs that are not yet applied.
        let input_end = step.input_end.max(workload.input_tail);
        let other_count = input_end.0 - workload.position.next_input_offset.0 - message_count;
        let multiplies_messages = step.branching_count > other_count;
        let closes_loop = |channel: &OutboundChannel| {
            (message_count > MAX_LOOP_MESSAGE_COUNT
                || find_state(channel) > Some(ReceiverState::Draining))
                && can_reach_application(state, channel.receiver, step.app)
        };
        let is_loop = multiplies_messages && step.channels.iter().flatten().any(closes_loop);
        let is_backlogged = receiver.is_some_and(|state| state < ReceiverState::Looping);
        if is_loop {
            StepAdmission::PauseLoop
        } else if is_backlogged && (multiplies_messages || message_count == 0) {
            StepAdmission::Hold(Blocker::Receiver)
        } else if !step.channels.is_empty() && self.is_outbox_full(step.app) {
            StepAdmission::Hold(Blocker::Outbox)
        } else if step.adds_timer_rows && !self.isolation.tables.has_credit(step.app) {
            StepAdmission::Hold(Blocker::TimerMemory)
        } else {
            StepAdmission::Propose
        }
    }
}
