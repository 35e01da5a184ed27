//! Reports the work that keeps a restored shard from ending its drain.

use std::collections::BTreeSet;

use tailfold_protocol::{
    Error,
    restore_pause::{RestorePhase, RestoreStatus},
};
use tailfold_shard_state::Destination;

use crate::status::Describer;

impl Describer<'_, '_> {
    /// Omits the work that waits for an operator: the inputs of paused workloads, and the messages
    /// to a missing application or beyond a quota, with the inputs and timers of an application whose
    /// outbox they fill. Also omits the applications that cannot affect a timer.
    pub fn describe_restore_pause(&self) -> Option<RestoreStatus> {
        let state = self.state;
        let (pause, counters) = (state.restore_pause?, state.counters);
        let is_deliverable = |destination: &&Destination| match destination {
            // The shard's directory can lag behind the cluster map.
            Destination::UnknownApplication { receiver, .. } => {
                self.context.cluster_map.find_application(receiver).is_ok()
            }
            Destination::Channel(_) => {
                !matches!(self.relay.find_last_error(destination), Some(Error::QuotaExceeded(_)))
            }
        };
        let destinations =
            state.channels.outbox.list_channels().map(|(destination, _)| destination);
        let mut busy_apps: BTreeSet<_> =
            destinations.filter(is_deliverable).map(Destination::get_sender).collect();
        let outbox = &state.channels.outbox;
        let senders = outbox.list_channels().map(|(destination, _)| destination.get_sender());
        let blocked_apps: BTreeSet<_> = senders
            .filter(|app| !busy_apps.contains(app))
            .filter(|app| !self.isolation.has_buffer_credit(*app, outbox.get_sender_bytes(*app)))
            .collect();
        busy_apps.extend(state.list_unheld_deadlines().map(|(app, _)| app));
        let mut has_runnable_inputs =
            counters.processed_input_count + counters.paused_input_count < counters.input_count;
        if has_runnable_inputs {
            busy_apps.extend(self.list_input_waits().map(|wait| wait.app));
        }
        let exempt_apps = self.context.cluster_map.list_drain_exempt_apps();
        let ignored_apps = &exempt_apps | &blocked_apps;
        if !ignored_apps.is_empty() {
            // The summary can miss only inputs that arrived during its pass, which count as activity.
            let mut progress = self.summary.progress.iter();
            has_runnable_inputs &= progress.any(|(app, progress)| {
                progress.oldest_input.is_some() && !ignored_apps.contains(app)
            });
        }
        busy_apps.retain(|app| !ignored_apps.contains(app));
        let is_idle = pause.phase == RestorePhase::Draining
            && !has_runnable_inputs
            && busy_apps.is_empty()
            && state.find_pending_review().is_none();
        let mut activity_counts = state.drain_activity_counts.clone();
        activity_counts.retain(|app, _| !exempt_apps.contains(app));
        Some(RestoreStatus { pause, is_idle, busy_apps, activity_counts })
    }
}
