//! Queues a leader's commands and packs them into Raft entries.
//!
//! A replica leads only after it has applied an entry of its term, so every entry that it applies
//! while leading is its own. Results therefore arrive in the order of `proposed_waiters`.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{
    Error, MonotonicTime, Timestamp,
    codec::{encode_into, encode_into_in, write_version_marker},
    step::SnapshotPart,
    version::FormatVersion,
};

use super::{
    command::Command, reads::PendingRead, speculative_inputs::SpeculativeInputs, state::ShardState,
};
use crate::{request::Requester, service::Context};

/// Each queue contributes up to its budget to an entry, plus one command.
const STEP_BUDGET_BYTES: usize = 1 << 20;
const APPEND_BUDGET_BYTES: usize = 1 << 20;
const SERIAL_APPEND_BUDGET_BYTES: usize = 256 << 10;
const SNAPSHOT_BUDGET_BYTES: usize = 128 << 10;
/// A client's request is refused while its queue is this large.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const MAX_UNAPPLIED_BYTES: usize = 8 << 20;
const MAX_UNAPPLIED_ENTRIES: usize = 16;
/// The retry interval while consensus cannot take a proposal.
const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// The accounted size of a command without its payload.
const COMMAND_OVERHEAD_BYTES: usize = 128;

/// How many of the queued appends a leader proposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Open,
    /// One entry, after the previous one is applied. The backlog counts only applied inputs, so a
    /// full pipeline would exceed its limit by `MAX_UNAPPLIED_BYTES`.
    Serial,
    Closed,
}

/// What waits for the result of a command.
pub(super) enum Waiter {
    Request(Requester),
    Read(PendingRead),
    Nobody,
}

impl Waiter {
    fn get_requester(&self) -> Option<Requester> {
        match self {
            Self::Request(requester) => Some(*requester),
            Self::Read(read) => Some(read.requester),
            Self::Nobody => None,
        }
    }
}

#[derive(Default)]
struct CommandQueue {
    commands: VecDeque<(Command, Option<Waiter>)>,
    size_bytes: usize,
}

impl CommandQueue {
    fn check_capacity(&self) -> Result<(), Error> {
        if self.size_bytes < MAX_QUEUED_BYTES {
            return Ok(());
        }
        Err(Error::Overloaded(format!("the shard has {MAX_QUEUED_BYTES} bytes waiting")))
    }

    fn push(&mut self, command: Command, waiter: Option<Waiter>) {
        self.size_bytes += estimate_size_bytes(&command);
        self.commands.push_back((command, waiter));
    }

    fn drain_into(
        &mut self,
        entry: &mut Vec<u8>,
        version: FormatVersion,
        budget_bytes: usize,
        record_command: &mut impl FnMut(Command, Option<Waiter>),
    ) {
        let limit_bytes = entry.len() + budget_bytes;
        entry.reserve(self.size_bytes.min(budget_bytes));
        while entry.len() < limit_bytes
            && let Some((command, waiter)) = self.commands.pop_front()
        {
            self.size_bytes -= estimate_size_bytes(&command);
            encode_into_in(version, &command, entry)
                .expect("a command is queued only if the active version has it");
            record_command(command, waiter);
        }
    }
}

#[derive(Default)]
pub struct Proposals {
    /// Steps and control commands. They never wait behind appends or snapshots.
    steps: CommandQueue,
    appends: CommandQueue,
    snapshots: CommandQueue,
    proposed_waiters: VecDeque<Waiter>,
    pub(super) speculative_inputs: SpeculativeInputs,
    /// The size and the proposal time of each.
    unapplied_entries: VecDeque<(usize, MonotonicTime)>,
    /// The time from the proposal of the last applied entry to its apply.
    pub(super) commit_latency: Duration,
    /// The next multiple of the proposal interval.
    due_at: MonotonicTime,
    /// The version of the next entry, unless the shard's active version is higher.
    version: FormatVersion,
}

impl Proposals {
    /// Proposes an entry in `version`, and every later one too.
    pub(super) fn activate_version(&mut self, version: FormatVersion) {
        if version > self.version {
            self.version = version;
            self.push_idle_entry();
        }
    }

    /// Queues a command that no client waits for. Snapshot parts keep their order, and follow the
    /// steps queued before them.
    pub fn push_command(&mut self, command: Command) {
        match command {
            Command::Snapshot { .. } => self.snapshots.push(command, None),
            _ => self.steps.push(command, None),
        }
    }

    pub(super) fn push_idle_entry(&mut self) {
        self.steps.push(Command::AdvanceTime, Some(Waiter::Nobody));
    }

    pub(super) fn push_time_barrier(&mut self, read: PendingRead) -> Result<(), Error> {
        self.steps.check_capacity()?;
        self.steps.push(Command::AdvanceTime, Some(Waiter::Read(read)));
        Ok(())
    }

    /// Queues an `OpenProducer` or `Append` command.
    pub(super) fn push_append(
        &mut self,
        command: Command,
        requester: Requester,
    ) -> Result<(), Error> {
        self.appends.check_capacity()?;
        self.appends.push(command, Some(Waiter::Request(requester)));
        Ok(())
    }

    /// Returns the size of the steps and snapshot parts that are not yet proposed.
    pub fn get_queued_agent_bytes(&self) -> usize {
        self.steps.size_bytes + self.snapshots.size_bytes
    }

    pub(super) fn pop_waiter(&mut self) -> Waiter {
        self.proposed_waiters.pop_front().expect("each proposed command with a result has a waiter")
    }

    pub(super) fn record_applied_entry(&mut self, now: MonotonicTime) {
        if let Some((_, proposed_at)) = self.unapplied_entries.pop_front() {
            self.commit_latency = now.duration_since(proposed_at);
        }
    }

    /// Proposes the queued commands that are due, and returns the time of the next attempt.
    pub(super) fn propose_entries(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        admission: Admission,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        let interval = context.consensus.get_proposal_interval();
        let is_due = interval.is_zero() || now >= self.due_at;
        self.due_at = now.get_next_multiple(interval);
        loop {
            let append_budget_bytes = match admission {
                Admission::Open => APPEND_BUDGET_BYTES,
                Admission::Serial if !self.has_unapplied_append() => SERIAL_APPEND_BUDGET_BYTES,
                Admission::Serial | Admission::Closed => 0,
            };
            let append_bytes = self.appends.size_bytes.min(append_budget_bytes);
            let due_bytes = self.get_queued_agent_bytes() + append_bytes;
            let unapplied = &self.unapplied_entries;
            if due_bytes == 0
                || unapplied.len() >= MAX_UNAPPLIED_ENTRIES
                || unapplied.iter().map(|(size_bytes, _)| size_bytes).sum::<usize>()
                    >= MAX_UNAPPLIED_BYTES
            {
                let is_blocked = self.get_queued_agent_bytes() + self.appends.size_bytes > 0;
                return is_blocked.then(|| now + RETRY_INTERVAL);
            }
            if !is_due && due_bytes < APPEND_BUDGET_BYTES {
                return Some(self.due_at);
            }
            let time = context.consensus.get_majority_time(context.now);
            let Some(time) = time.filter(|_| context.consensus.can_propose()) else {
                return Some(now + RETRY_INTERVAL);
            };
            self.speculative_inputs.begin_entry(state, time);
            self.version = self.version.max(state.active_version);
            let entry = self.build_entry(time, append_budget_bytes);
            self.unapplied_entries.push_back((entry.len(), now));
            context.consensus.propose_entry(entry.into());
        }
    }

    /// Returns whether more appends are queued than fit in one entry.
    pub(super) fn has_append_backlog(&self) -> bool {
        self.appends.size_bytes > APPEND_BUDGET_BYTES
    }

    fn has_unapplied_append(&self) -> bool {
        self.proposed_waiters.iter().any(|waiter| matches!(waiter, Waiter::Request(_)))
    }

    fn build_entry(&mut self, time: Timestamp, append_budget_bytes: usize) -> Vec<u8> {
        for (command, _) in &mut self.steps.commands {
            // A time that this shard has already passed would change the answers for past states.
            if let Command::Deploy { deployment, .. } = command {
                deployment.created_at = self.speculative_inputs.get_entry_time();
            }
        }
        let mut entry = Vec::new();
        let record_command = &mut |command, waiter| {
            self.proposed_waiters.extend(waiter);
            self.speculative_inputs.push_command(command);
        };
        write_version_marker(self.version, &mut entry);
        encode_into(&time, &mut entry);
        self.steps.drain_into(&mut entry, self.version, STEP_BUDGET_BYTES, record_command);

        self.appends.drain_into(&mut entry, self.version, append_budget_bytes, record_command);
        if self.steps.commands.is_empty() {
            self.snapshots.drain_into(
                &mut entry,
                self.version,
                SNAPSHOT_BUDGET_BYTES,
                record_command,
            );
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
        let queued = self.steps.commands.into_iter().chain(self.appends.commands);
        for requester in queued.filter_map(|(_, waiter)| waiter?.get_requester()) {
            let error = context.build_not_leader_error();
            requester.send_error(context, error);
        }
    }
}

fn estimate_size_bytes(command: &Command) -> usize {
    COMMAND_OVERHEAD_BYTES
        + match command {
            Command::Append(append) => append.records.get_size_bytes(),
            Command::Steps { steps, .. } | Command::BacklogStep { step: steps, .. } => {
                steps.get_size_bytes()
            }
            Command::Snapshot { part: SnapshotPart::Chunk(bytes), .. }
            | Command::Deploy { module: bytes, .. } => bytes.len(),
            _ => 0,
        }
}
