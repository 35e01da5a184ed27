//! Measures each application's longest waits from the replicated state, and then looks for a cause.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    AppId, Timestamp, WorkloadIndex,
    relay::MessageId,
    wait::{Blocker, InputWait, MAX_WAIT, Wait, WaitKind},
};

use crate::status::Describer;

impl Describer<'_, '_> {
    /// The committed time stands still in a shard without entries.
    pub fn get_shard_time(&self) -> Timestamp {
        let majority_time = self.context.consensus.get_majority_time(self.context.now);
        majority_time.unwrap_or_default().max(self.state.time)
    }

    /// Returns the elapsed time since the shard's time was `time`.
    pub fn measure_age(&self, time: Timestamp) -> Duration {
        let shard_time = self.get_shard_time();
        let lost = (self.state.slowdown)
            .map(|period| period.end.min(shard_time).duration_since(period.start.max(time)));
        shard_time.duration_since(time) + lost.unwrap_or_default()
    }

    /// Ignores whether the workload is paused.
    pub fn find_input_wait(&self, index: WorkloadIndex) -> Option<InputWait> {
        let workload = &self.state.workloads[index];
        let duration = self.measure_age(workload.find_oldest_input_time()?);
        let stall = self.measure_age(workload.last_progress_at);
        let blocker = if let Some(blocker) = self.proposals.find_blocker(workload.app) {
            blocker
        } else if stall > MAX_WAIT && self.is_waiting_for_space(workload.app) {
            Blocker::Storage
        } else if stall > MAX_WAIT {
            Blocker::Owner(self.dispatcher.get_assignment(index, workload.app).0)
        } else {
            Blocker::Backlog
        };
        Some(InputWait { duration, stall, blocker })
    }

    /// Returns whether a full disk prevents the proposal or the commit of the steps of `app`.
    fn is_waiting_for_space(&self, app: AppId) -> bool {
        let is_commit_stalled = self.proposals.has_unapplied_entries()
            && self.measure_age(self.state.time) > MAX_WAIT / 2;
        self.context.consensus.find_full_disk().is_some()
            && (is_commit_stalled
                || self.proposals.has_delayed_steps(self.context.now.monotonic, app))
    }

    pub fn list_waits(&self) -> Vec<Wait> {
        (self.list_input_waits())
            .chain(self.list_timer_waits())
            .chain(self.list_message_waits())
            .chain(self.batch_waits.list_waits(self.context.now.monotonic))
            .collect()
    }

    pub fn list_input_waits(&self) -> impl Iterator<Item = Wait> {
        self.summary.progress.iter().filter_map(|(&app, progress)| {
            let (_, index) = progress.oldest_input?;
            let InputWait { duration, blocker, .. } =
                self.find_input_wait(index).filter(|_| self.state.find_pause(index).is_none())?;
            let blocker = match blocker {
                Blocker::Owner(_) if self.measure_age(progress.last_step_at) > MAX_WAIT => {
                    Blocker::Agents
                }
                other => other,
            };
            let subject = self.state.workloads[index].key.to_string();
            Some(Wait { app, kind: WaitKind::Input, subject, duration, blocker })
        })
    }

    fn list_timer_waits(&self) -> impl Iterator<Item = Wait> {
        let (timers, time) = (&self.state.workloads.effect_rows.timers, self.get_shard_time());
        self.state.list_unheld_deadlines().filter_map(move |(app, deadline)| {
            let (index, _) = timers.list_due_timers(app, time).next()?;
            Some(Wait {
                app,
                kind: WaitKind::Timer,
                subject: self.state.workloads[index].key.to_string(),
                duration: self.measure_age(deadline),
                blocker: self.find_timer_blocker(app),
            })
        })
    }

    fn find_timer_blocker(&self, app: AppId) -> Blocker {
        if self.context.consensus.find_full_disk().is_some() {
            Blocker::Storage
        } else {
            self.proposals.find_blocker(app).unwrap_or(Blocker::Backlog)
        }
    }

    fn list_message_waits(&self) -> impl Iterator<Item = Wait> {
        let chunks = &self.state.workloads.effect_rows.messages;
        let mut oldest_messages = BTreeMap::new();
        for (destination, channel) in self.state.channels.outbox.list_channels() {
            if let Some(message) = channel.list_messages_after(chunks, MessageId::default()).next()
            {
                let entry = (message, destination);
                let oldest = oldest_messages.entry(destination.get_sender()).or_insert(entry);
                *oldest = std::cmp::min_by_key(*oldest, entry, |(message, _)| message.id);
            }
        }
        oldest_messages.into_iter().map(|(app, (message, destination))| Wait {
            app,
            kind: WaitKind::Message,
            subject: message.key.to_owned(),
            duration: self.measure_age(message.id.sent_at),
            blocker: (self.relay.find_last_error(destination))
                .map_or(Blocker::Backlog, |error| Blocker::Failure(error.to_string())),
        })
    }
}
