//! Computes the inputs that a leader's unapplied entries will save, so that agents can fold them
//! while those entries commit. journal/early-dispatch.md has the design and the measurements.
//!
//! # Invariants
//!
//! - Each rule is a function that `apply` calls too. This module adds only what is not yet applied.
//! - A speculative input is saved exactly as predicted if its entry commits. Speculation stops at the
//!   first command or record whose effect is uncertain, until that entry is applied.
//! - An input is predicted only after its entry is proposed. A step that this leader proposes for it
//!   has the same term and a higher index, so Raft commits the step only after that exact entry.

use std::collections::{BTreeMap, VecDeque};

use tailfold_protocol::{
    InputOffset, ProducerId, Timestamp, WorkloadIndex,
    author::RecordCauses,
    effect::EncodedCause,
    kafka::KafkaCommand,
    records::InputRecord,
    relay::{Delivery, InboundChannel},
    version::FormatVersion,
};

use crate::{
    apply::compute_entry_time,
    command::Command,
    kafka::SpeculativeStreams,
    keys::{find_retry_outcome, fingerprint_key, fingerprint_workload},
    producers::stops_session,
    state::ShardState,
    workload::Workload,
    workload_table::{LOOKUP_GROUP_SIZE, RecordGroup},
};

struct ProposedEntry {
    time: Timestamp,
    /// The commands with inputs, before the first one that can change the effect of later ones.
    appends: Vec<Command>,
    /// Whether the entry's effect on later appends is known.
    is_certain: bool,
}

#[derive(Default)]
pub struct SpeculativeInputs {
    /// The proposed entries that are neither predicted nor applied.
    entries: VecDeque<ProposedEntry>,
    /// The time of the last proposed entry.
    last_time: Timestamp,
    /// The time of the last proposed entry that is not confirmed.
    unconfirmed_time: Option<Timestamp>,
    /// Speculation resumes when the shard time reaches this value.
    blocked_until: Timestamp,
    /// The speculative inputs that are not applied, in order.
    inputs: VecDeque<(WorkloadIndex, InputOffset, Timestamp)>,
    /// The input tail after the speculative inputs, by workload index.
    input_tails: hashbrown::HashMap<WorkloadIndex, InputOffset>,
    /// The fingerprints of the workloads that unapplied entries can create or give an unpredicted
    /// input, and the last such entry's time.
    /// Their inputs are skipped, because they change no other workload's offsets.
    unpredicted_workloads: hashbrown::HashMap<u64, Timestamp>,
    /// The sequence after each producer's last speculative append, and the time of that append.
    next_sequences: BTreeMap<ProducerId, (u64, Timestamp)>,
    kafka_streams: SpeculativeStreams,
    /// The time of each channel's last unapplied delivery.
    delivery_times: BTreeMap<InboundChannel, Timestamp>,
    /// The fingerprints of the speculative inputs' idempotency keys, and the time of each input.
    key_fingerprints: hashbrown::HashMap<u64, Timestamp>,
    marked_cause: Vec<u8>,
}

impl SpeculativeInputs {
    /// Starts the next proposed entry.
    pub fn begin_entry(&mut self, state: &ShardState, proposed_time: Timestamp) {
        self.last_time = compute_entry_time(self.last_time.max(state.time), proposed_time);
        let entry = ProposedEntry { time: self.last_time, appends: Vec::new(), is_certain: true };
        self.entries.push_back(entry);
    }

    /// Returns the shard time of the entry that was started last.
    pub fn get_entry_time(&self) -> Timestamp {
        self.last_time
    }

    /// Adds a command to the entry that was started last.
    pub fn push_command(&mut self, command: Command) {
        let entry = self.entries.back_mut().expect("begin_entry precedes push_command");
        match command {
            Command::Append(_)
            | Command::RetriedAppend { .. }
            | Command::Kafka(KafkaCommand::AppendPart(_))
            | Command::RetriedPart { .. }
            | Command::DeliverMessages(_)
            | Command::FireTimers { .. } => {
                entry.appends.extend(entry.is_certain.then_some(command))
            }
            Command::Kafka(
                KafkaCommand::ResumeStream { epoch: 1.., .. }
                | KafkaCommand::ResumeStream { pipeline_id: Some(_), .. }
                | KafkaCommand::SealStream { .. },
            ) => entry.is_certain = false,
            Command::MarkTimeUnconfirmed => self.unconfirmed_time = Some(entry.time),
            // A new session can expire others, a deployment creates boundaries, a shorter lifetime
            // expires keys, a redrive takes offsets, and a table set marks inputs.
            Command::OpenProducer
            | Command::OpenPortableProducer { .. }
            | Command::Redrive(_)
            | Command::DeleteWorkload { .. }
            | Command::DeleteApplication { .. }
            | Command::Deploy { .. }
            | Command::InstallTables { .. }
            | Command::SetSlowdown(_)
            | Command::SetRetention { .. } => entry.is_certain = false,
            Command::AdvanceTime
            | Command::Kafka(_)
            | Command::Directives { .. }
            | Command::ReviewPauses { .. }
            | Command::StartRestoreDrain { .. }
            | Command::EndRestorePause { .. }
            | Command::InvalidModule { .. }
            | Command::BeginBranch { .. }
            | Command::BeginEpoch { .. }
            | Command::Steps { .. }
            | Command::ShortenedSteps { .. }
            | Command::BacklogStep { .. }
            | Command::Snapshot { .. }
            | Command::SetWorkloadLimit(_)
            | Command::RecordPrefix { .. }
            | Command::RecordAccesses(_)
            | Command::ExpireOutputs { .. }
            | Command::SetLegalHolds(_)
            | Command::EraseKeys(_)
            | Command::PauseLoop { .. }
            | Command::BoundTables { .. }
            | Command::ReleaseTables { .. }
            | Command::PauseWrongState { .. }
            | Command::RemoveMessages { .. }
            | Command::SetDirectory { .. }
            | Command::SetPlacement(_) => {}
            // No predicted input belongs to an application whose import is open.
            Command::Import(_) => {}
        }
    }

    /// Visits the inputs that have become certain. Returns whether there were any.
    pub fn visit_new_inputs(
        &mut self,
        state: &ShardState,
        mut visit: impl FnMut(WorkloadIndex, &Workload, &InputRecord<'_>),
    ) -> bool {
        let input_count = self.inputs.len();
        while let Some(entry) = self.entries.pop_front_if(|_| self.blocked_until <= state.time) {
            let predict_append = |append: &Command| match append {
                Command::DeliverMessages(delivery) => {
                    self.predict_delivery(state, entry.time, delivery, &mut visit)
                }
                // An unapplied step can cancel a timer.
                Command::FireTimers { timers, .. } => {
                    let workloads = timers.iter().map(|(index, _)| &state.workloads[*index]);
                    self.unpredicted_workloads.extend(workloads.map(|workload| {
                        (fingerprint_workload(workload.app, &workload.key), entry.time)
                    }));
                    true
                }
                _ => self.predict_append(state, entry.time, append, &mut visit),
            };
            // The pause of a restore marks inputs, and its end expires idempotency keys.
            if state.restore_pause.is_some()
                || !(entry.appends.iter().all(predict_append) && entry.is_certain)
            {
                self.blocked_until = entry.time;
            }
        }
        self.inputs.len() > input_count
    }

    /// Returns whether the sequence of `command` is certain to be accepted at `time`.
    fn predict_sequence(&mut self, state: &ShardState, time: Timestamp, command: &Command) -> bool {
        match command {
            Command::Append(append) | Command::RetriedAppend { append, .. } => {
                let next = self.next_sequences.get(&append.producer).map(|(next, _)| *next);
                let is_accepted = state.producers.will_accept(append, next, time);
                self.next_sequences
                    .extend(is_accepted.then(|| (append.producer, (append.sequence + 1, time))));
                is_accepted
            }
            // Version 2 refuses a whole part at the workload quota.
            Command::Kafka(KafkaCommand::AppendPart(part)) | Command::RetriedPart { part, .. } => {
                state.active_version >= FormatVersion::V3
                    && self.kafka_streams.predict_part(&state.kafka, part, time)
            }
            _ => false,
        }
    }

    /// Returns whether every record of `command` is certain.
    fn predict_append(
        &mut self,
        state: &ShardState,
        timestamp: Timestamp,
        command: &Command,
        visit: &mut impl FnMut(WorkloadIndex, &Workload, &InputRecord<'_>),
    ) -> bool {
        let is_accepted = self.predict_sequence(state, timestamp, command);
        let Some(records) = command.get_records().filter(|_| is_accepted) else { return false };
        let (append, found_keys) = match command {
            Command::RetriedAppend { append, found_keys } => (Some(append), Some(found_keys)),
            Command::RetriedPart { found_keys, .. } => (None, Some(found_keys)),
            _ => (None, None),
        };
        // An unapplied entry can add or confirm a jump, which decides whether a key has expired.
        if found_keys.is_some()
            && (!state.time_jumps.is_confirmed() || self.unconfirmed_time > Some(state.time))
        {
            return false;
        }
        let mut causes = match command {
            Command::Append(append) | Command::RetriedAppend { append, .. } => {
                state.producers.list_causes(append)
            }
            Command::Kafka(KafkaCommand::AppendPart(part)) | Command::RetriedPart { part, .. } => {
                RecordCauses::new(part.author.as_ref(), &[])
            }
            _ => unreachable!("only these commands have records"),
        };
        let key_expiry = state.compute_key_expiry(timestamp);
        let (mut records, mut group) = (records.0.as_slice(), RecordGroup::new());
        for record_index in 0u32.. {
            let group_index = record_index as usize % LOOKUP_GROUP_SIZE;
            if group_index == 0 {
                (state.workloads.look_up_group(&mut records, &mut group, |_| ()))
                    .expect("the leader validated the records before proposing them");
            }
            let Some(&(record, index)) = group.get(group_index) else { break };
            // A record of a new workload can have a key conflict too, which stops its session.
            let original = found_keys.and_then(|keys| keys.get(&record_index)).copied();
            if let Some(outcome) = find_retry_outcome(original, key_expiry, record.data) {
                if append.is_some_and(|append| stops_session(append, outcome)) {
                    return false;
                }
                continue;
            }
            let is_repeated = |key| self.key_fingerprints.insert(key, timestamp).is_some();
            if fingerprint_key(&record).is_some_and(is_repeated) {
                return false;
            }
            let Some(index) = index else {
                self.unpredicted_workloads
                    .insert(fingerprint_workload(record.app, record.key), timestamp);
                continue;
            };
            let input = (causes.advance_to(record_index), record.data);
            if !self.predict_input(state, (index, timestamp), input, visit) {
                return false;
            }
        }
        true
    }

    /// Returns whether the effect of `delivery` on later inputs is known.
    fn predict_delivery(
        &mut self,
        state: &ShardState,
        timestamp: Timestamp,
        delivery: &Delivery,
        visit: &mut impl FnMut(WorkloadIndex, &Workload, &InputRecord<'_>),
    ) -> bool {
        let (channel, mut messages) =
            (delivery.channel, state.channels.list_new_messages(delivery));
        // The refusal of a new workload ends a delivery.
        self.delivery_times.insert(channel, timestamp) <= Some(state.time)
            && !state.channels.follows_rewind(delivery)
            && messages.all(|message| {
                state.find_workload(channel.receiver, message.key).is_some_and(|index| {
                    self.predict_input(
                        state,
                        (index, timestamp),
                        (message.cause, message.data),
                        visit,
                    )
                })
            })
    }

    /// Predicts an input that is certain to be saved. Returns false if its offset or deployment is not.
    #[inline]
    fn predict_input(
        &mut self,
        state: &ShardState,
        (index, timestamp): (WorkloadIndex, Timestamp),
        (cause, data): (EncodedCause<'_>, &[u8]),
        visit: &mut impl FnMut(WorkloadIndex, &Workload, &InputRecord<'_>),
    ) -> bool {
        let workload @ Workload { app, key, .. } = &state.workloads[index];
        // No input of a deleted workload is predicted, and none changes another workload's offsets.
        if state.find_deletion(workload).is_some() {
            return true;
        }
        if workload.needs_boundary(state.get_releases(*app))
            || workload.is_in_imported_range()
            || (!self.unpredicted_workloads.is_empty()
                && self.unpredicted_workloads.contains_key(&fingerprint_workload(*app, key)))
        {
            return false;
        }
        let input_tail = self.input_tails.entry(index).or_insert(workload.input_tail);
        let offset = *input_tail;
        *input_tail = offset + 1;
        self.inputs.push_back((index, offset, timestamp));
        if state.find_imposed_pause(workload).is_none() {
            let cause = state.mark_input(*app, cause, &mut self.marked_cause);
            visit(index, workload, &InputRecord { offset, timestamp, data, cause });
        }
        true
    }

    #[inline]
    pub fn record_applied_input(&mut self, index: WorkloadIndex, input: &InputRecord<'_>) {
        let saved = (index, input.offset, input.timestamp);
        if self.inputs.pop_front_if(|next| *next == saved).is_some()
            && self.input_tails[&index] == input.offset + 1
        {
            self.input_tails.remove(&index);
        }
    }

    /// `time` is the shard time after the entry. Returns a speculative input that the entry did not
    /// save, after which the leadership must end so that the agents discard it.
    #[must_use]
    pub fn record_applied_entry(
        &mut self,
        time: Timestamp,
    ) -> Option<(WorkloadIndex, InputOffset)> {
        self.entries.pop_front_if(|entry| entry.time <= time);
        self.next_sequences.retain(|_, (_, append_time)| *append_time > time);
        self.kafka_streams.record_applied_entry(time);
        self.key_fingerprints.retain(|_, input_time| *input_time > time);
        self.unpredicted_workloads.retain(|_, input_time| *input_time > time);
        // `retain` takes time in proportion to the capacity.
        for map in [&mut self.key_fingerprints, &mut self.unpredicted_workloads] {
            map.shrink_to(4 * map.len().max(64));
        }
        let unsaved = self.inputs.front().filter(|(.., timestamp)| *timestamp <= time);
        unsaved.map(|&(index, offset, _)| (index, offset))
    }
}
