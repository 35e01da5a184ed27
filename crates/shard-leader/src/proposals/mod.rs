//! Queues a leader's commands and packs them into Raft entries.
//!
//! An entry has control commands, then steps and snapshot parts, then the commands that save
//! inputs. Each kind has a budget of its own, so none waits behind another.
//!
//! A replica leads only after it has applied an entry of its term, so every entry that it applies
//! while leading is its own. Results therefore arrive in the order of `proposed_waiters`.

mod agent_queue;
pub(crate) mod credit;
mod held_steps;
mod input_queue;
#[cfg(test)]
mod key_tests;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tailfold_flow_control::{ApplicationWindows, Isolation, Tenant, WindowCharge, WorkClass};
use tailfold_protocol::{
    AppId, ConnectionId, Digest, Error, MonotonicTime, Timestamp, WorkloadIndex,
    codec::{encode_into, encode_into_in, write_version_marker},
    kafka::KafkaCommand,
    step::SnapshotPart,
    version::FormatVersion,
    wait::Blocker,
};
use tailfold_service::{Context, Requester};
use tailfold_shard_state::{Command, ShardState, SpeculativeInputs, compress_entry, shorten_steps};
use tailfold_storage::GroupStore;

use self::{
    agent_queue::AgentQueue,
    credit::Credit,
    input_queue::{InputQueue, QueuedInputs},
};
use crate::reads::PendingRead;

/// Each kind contributes up to its budget to an entry, plus one command.
const ENTRY_BUDGET_BYTES: usize = 1 << 20;
const MAX_UNAPPLIED_BYTES: usize = 8 << 20;
const MAX_UNAPPLIED_ENTRIES: usize = 32;
/// The retry interval while commands wait for consensus, for the agents or for their share.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// What waits for the result of a command.
pub(super) enum Waiter {
    Request(Requester),
    Read(Box<PendingRead>),
    Access(crate::leader::access_log::AccessWaiter),
    Nobody,
}

impl Waiter {
    fn get_requester(&self) -> Option<Requester> {
        match self {
            Self::Request(requester) => Some(*requester),
            Self::Read(read) => Some(read.requester),
            Self::Access(waiter) => Some(waiter.requester),
            Self::Nobody => None,
        }
    }
}

struct UnappliedEntry {
    /// Shares its buffer with the log.
    logged: Bytes,
    uncompressed: Bytes,
    input_counts: Vec<(AppId, u64)>,
    window_charges: Vec<WindowCharge>,
}

/// The content of the entry that is being built.
#[derive(Default)]
struct EntryContent {
    commands: Vec<Command>,
    input_counts: Vec<(AppId, u64)>,
    window_charges: Vec<WindowCharge>,
    /// Whether more commands can be ready than a budget allowed.
    is_full: bool,
}

pub struct Proposals {
    isolation: Arc<Isolation>,
    control_commands: VecDeque<(Command, Option<Waiter>)>,
    agent_queue: AgentQueue,
    inputs: InputQueue,
    proposed_waiters: VecDeque<Waiter>,
    pub(super) speculative_inputs: SpeculativeInputs,
    unapplied_entries: VecDeque<UnappliedEntry>,
    /// Of the entries that were applied since the last attempt to propose.
    applied_charges: Vec<WindowCharge>,
    /// Includes the entry that is being built.
    unapplied_input_counts: BTreeMap<AppId, u64>,
    /// The next multiple of the proposal interval.
    due_at: MonotonicTime,
    /// Whether the next poll proposes everything but inputs before `due_at`.
    are_steps_due: bool,
    /// The version of the next entry, unless the shard's active version is higher.
    version: FormatVersion,
}

impl Proposals {
    pub(super) fn new(isolation: Arc<Isolation>) -> Self {
        Self {
            isolation,
            control_commands: VecDeque::new(),
            agent_queue: AgentQueue::default(),
            inputs: InputQueue::default(),
            proposed_waiters: VecDeque::new(),
            speculative_inputs: SpeculativeInputs::default(),
            unapplied_entries: VecDeque::new(),
            applied_charges: Vec::new(),
            unapplied_input_counts: BTreeMap::new(),
            due_at: MonotonicTime::default(),
            are_steps_due: false,
            version: FormatVersion::default(),
        }
    }

    /// Proposes an entry in `version`, and every later one too.
    pub(super) fn activate_version(&mut self, version: FormatVersion) {
        if version > self.version {
            self.version = version;
            self.push_idle_entry();
        }
    }

    /// Queues a command that no client waits for.
    pub fn push_command(&mut self, command: Command) {
        match command {
            // A point must precede the steps that arrive after it.
            Command::Snapshot { part: SnapshotPart::Point(_), .. } => {
                self.control_commands.push_back((command, None));
            }
            Command::Steps { .. } | Command::BacklogStep { .. } | Command::Snapshot { .. } => {
                self.agent_queue.push(command);
            }
            _ => self.control_commands.push_back((command, None)),
        }
    }

    pub(super) fn mark_steps_due(&mut self) {
        self.are_steps_due = true;
    }

    pub(super) fn push_idle_entry(&mut self) {
        self.control_commands.push_back((Command::AdvanceTime, Some(Waiter::Nobody)));
    }

    pub(super) fn push_time_barrier(&mut self, read: PendingRead) {
        self.control_commands.push_back((Command::AdvanceTime, Some(Waiter::Read(read.into()))));
    }

    pub(super) fn push_access_barrier(&mut self, waiter: crate::leader::access_log::AccessWaiter) {
        self.control_commands.push_back((Command::AdvanceTime, Some(Waiter::Access(waiter))));
    }

    /// Bypasses admission, so that consumers can commit during an overload. A Kafka connection
    /// has at most one such command in a shard.
    pub(super) fn push_kafka_command(&mut self, command: KafkaCommand, requester: Requester) {
        self.control_commands
            .push_back((Command::Kafka(command), Some(Waiter::Request(requester))));
    }

    /// Queues a command that saves inputs or opens a session. Only a client's can be refused.
    pub(super) fn push_inputs(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        command: Command,
        (requester, token_hash): (Option<Requester>, Option<Digest>),
    ) -> Result<(), Error> {
        let now = context.now.monotonic;
        let inputs = QueuedInputs::new(now, state, command, requester, token_hash);
        if let Some(replaced) = self.inputs.push(now, &self.isolation, inputs)? {
            replaced
                .send_error(context, Error::OutcomeUnknown("a retry replaced the request".into()));
        }
        Ok(())
    }

    pub(super) fn get_delivery_windows(&self) -> &ApplicationWindows {
        &self.isolation.large_deliveries
    }

    pub(super) fn has_queued_timers(&self, app: AppId) -> bool {
        self.inputs.has_commands(Tenant::new(WorkClass::Timers, Some(app)))
    }

    /// Returns whether new inputs must wait for the disk.
    pub(super) fn is_store_full(&self, store: &GroupStore) -> bool {
        store.is_backlogged() || (store.is_flushing() && self.isolation.is_memory_exhausted())
    }

    pub(super) fn handle_disconnection(&mut self, connection: ConnectionId) {
        self.inputs.handle_disconnection(connection);
    }

    /// Returns the size of the steps and snapshot parts that are not yet proposed.
    pub fn get_queued_agent_bytes(&self) -> usize {
        self.agent_queue.get_size_bytes()
    }

    /// Returns the sizes of the commands that wait, with their applications.
    pub(super) fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.agent_queue.list_sizes().chain(self.inputs.list_sizes())
    }

    /// Returns whether steps of `app` wait for its share of the node.
    pub fn has_delayed_steps(&self, now: MonotonicTime, app: AppId) -> bool {
        self.agent_queue.has_delayed_steps(now, app)
    }

    /// Returns why steps of `app` are held.
    pub fn find_blocker(&self, app: AppId) -> Option<Blocker> {
        self.agent_queue.find_blocker(app)
    }

    /// Returns each workload whose hold has started (true) or ended since the last call.
    pub(super) fn take_hold_changes(&mut self) -> Vec<(WorkloadIndex, bool)> {
        self.agent_queue.take_hold_changes()
    }

    pub(super) fn pop_waiter(&mut self) -> Waiter {
        self.proposed_waiters.pop_front().expect("each proposed command with a result has a waiter")
    }

    /// Returns `logged` as it was before its compression, if it is the oldest unapplied proposal.
    pub(super) fn find_uncompressed_entry(&self, logged: &[u8]) -> Option<Bytes> {
        let entry = self.unapplied_entries.front()?;
        std::ptr::eq(&*entry.logged, logged).then(|| entry.uncompressed.clone())
    }

    pub(super) fn record_applied_entry(&mut self) {
        if let Some(entry) = self.unapplied_entries.pop_front() {
            for (app, count) in entry.input_counts {
                *self.unapplied_input_counts.entry(app).or_default() -= count;
            }
            self.applied_charges.extend(entry.window_charges);
            self.inputs.record_applied_entry();
        }
    }

    pub fn has_unapplied_entries(&self) -> bool {
        !self.unapplied_entries.is_empty()
    }

    /// Returns whether commands wait because too much is proposed and not yet applied.
    pub(super) fn is_pipeline_full(&self) -> bool {
        let sizes = self.unapplied_entries.iter().map(|entry| entry.uncompressed.len());
        sizes.len() >= MAX_UNAPPLIED_ENTRIES || sizes.sum::<usize>() >= MAX_UNAPPLIED_BYTES
    }

    fn has_commands(&self) -> bool {
        !self.control_commands.is_empty()
            || self.agent_queue.get_size_bytes() > 0
            || !self.inputs.is_idle()
    }

    /// Proposes one entry if commands are due, and returns the time of the next attempt.
    pub(super) fn propose_entry(
        &mut self,
        context: &mut Context<'_>,
        store: &GroupStore,
        credit: &Credit<'_>,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        self.applied_charges.drain(..).for_each(|charge| charge.record_commit(now));
        let interval = context.consensus.get_proposal_interval();
        // An append that waited for a file search was due when the search started.
        let has_overdue_append =
            self.inputs.collect_searches(|requester, error| requester.send_error(context, error));
        let shares = &self.isolation.shares;
        self.inputs.refuse_overdue_appends(now, shares, |requester, error| {
            requester.send_error(context, error)
        });
        let is_due = interval.is_zero() || now >= self.due_at || has_overdue_append;
        self.due_at = now.get_next_multiple(interval);
        let are_steps_due = std::mem::take(&mut self.are_steps_due);
        if !(is_due || are_steps_due) || !self.has_commands() {
            return self.has_commands().then_some(self.due_at);
        }
        let can_propose = !self.is_pipeline_full() && context.consensus.can_propose();
        if can_propose && let Some(time) = context.consensus.get_majority_time(context.now) {
            let mut content = self.take_control_commands();
            let commit_latency = context.consensus.get_commit_latency();
            self.agent_queue.take_commands(credit, commit_latency, &mut content);
            if is_due {
                self.take_inputs(store, credit, commit_latency, &mut content);
            }
            self.inputs.start_searches(now, &self.isolation.shares, &**context.executor);
            if !content.commands.is_empty() {
                let entry = self.encode_entry(context, credit.state, time, content.commands);
                let (uncompressed, input_counts) = (Bytes::from(entry), content.input_counts);
                let logged = compress_entry(&uncompressed);
                context.consensus.propose_entry(logged.clone());
                self.unapplied_entries.push_back(UnappliedEntry {
                    logged,
                    uncompressed,
                    input_counts,
                    window_charges: content.window_charges,
                });
                self.inputs.record_proposed_entry();
            }
            if content.is_full {
                self.due_at = now;
                return Some(now);
            }
        }
        self.has_commands().then(|| if is_due { now + RETRY_INTERVAL } else { self.due_at })
    }

    fn take_control_commands(&mut self) -> EntryContent {
        let (mut content, mut size_bytes) = (EntryContent::default(), 0);
        while !content.is_full
            && let Some((command, waiter)) = self.control_commands.pop_front()
        {
            size_bytes += command.estimate_size_bytes();
            content.is_full = size_bytes >= ENTRY_BUDGET_BYTES;
            content.commands.push(command);
            self.proposed_waiters.extend(waiter);
        }
        content
    }

    fn take_inputs(
        &mut self,
        store: &GroupStore,
        credit: &Credit<'_>,
        commit_latency: Duration,
        content: &mut EntryContent,
    ) {
        let window = &self.isolation.large_records;
        let mut examined_bytes = 0;
        while examined_bytes < ENTRY_BUDGET_BYTES {
            let is_admitted = |tenant: Tenant, inputs: &QueuedInputs| {
                let unapplied = tenant.app.and_then(|app| self.unapplied_input_counts.get(&app));
                credit.admits_inputs(tenant, unapplied.copied().unwrap_or(0))
                    && (!inputs.has_large_records || window.has_room(credit.now))
            };
            let Some(mut inputs) = self.inputs.pop(credit.now, &self.isolation.shares, is_admitted)
            else {
                return;
            };
            examined_bytes += inputs.size.size_bytes;
            if inputs.has_large_records && inputs.window_charge.is_none() {
                inputs.window_charge =
                    Some(window.charge_command(credit.now, inputs.size.size_bytes, commit_latency));
            }
            if let Some(mut inputs) = self.inputs.check_keys(credit.state, store, inputs) {
                content.window_charges.extend(inputs.window_charge.take());
                if let Some((app, count)) = inputs.input_count {
                    *self.unapplied_input_counts.entry(app).or_default() += count;
                    content.input_counts.push((app, count));
                }
                self.proposed_waiters.extend(inputs.requester.map(Waiter::Request));
                content.commands.push(inputs.into_command());
            }
        }
        content.is_full = true;
    }

    fn encode_entry(
        &mut self,
        context: &Context<'_>,
        state: &ShardState,
        time: Timestamp,
        commands: Vec<Command>,
    ) -> Vec<u8> {
        let causes = commands.iter().filter_map(Command::get_cause_time);
        let time = causes.fold(time, |time, cause| time.max(Timestamp(cause.0 + 1)));
        self.speculative_inputs.begin_entry(state, time);
        self.version = self.version.max(state.active_version).max(FormatVersion::OLDEST_LIVE);
        let mut entry = Vec::with_capacity(commands.iter().map(Command::estimate_size_bytes).sum());
        write_version_marker(self.version, &mut entry);
        encode_into(&time, &mut entry);
        let entry_time = self.speculative_inputs.get_entry_time();
        let is_unconfirmed = !context.consensus.is_time_confirmed(context.now, entry_time);
        let marker = is_unconfirmed.then_some(Command::MarkTimeUnconfirmed);
        for mut command in marker.into_iter().chain(commands) {
            // A time that this shard has already passed would change the answers for past states.
            if let Command::Deploy { deployment, .. } = &mut command {
                deployment.created_at = entry_time;
            }
            let encoded = match &command {
                Command::Steps { agent, steps } => &Command::ShortenedSteps {
                    agent: *agent,
                    steps: shorten_steps(&state.workloads, steps),
                },
                command => command,
            };
            encode_into_in(self.version, encoded, &mut entry)
                .expect("a command is queued only if the active version has it");
            self.speculative_inputs.push_command(command);
        }
        entry
    }

    /// Answers every waiter when the leadership ends.
    pub(super) fn fail_waiters(self, context: &mut Context<'_>) {
        for waiter in self.proposed_waiters {
            let error = match waiter {
                Waiter::Request(_) => context.build_lost_leadership_error(),
                _ => context.build_not_leader_error(),
            };
            if let Some(requester) = waiter.get_requester() {
                requester.send_error(context, error);
            }
        }
        let queued =
            self.control_commands.into_iter().filter_map(|(_, waiter)| waiter?.get_requester());
        for requester in queued.chain(self.inputs.into_requesters()) {
            let error = context.build_not_leader_error();
            requester.send_error(context, error);
        }
    }
}
