//! Computes the inputs that a leader's unapplied entries will save, so that agents can fold them
//! while those entries commit. journal/early-dispatch.md has the design and the measurements.
//!
//! # Invariants
//!
//! - A speculative input is saved exactly as predicted if its entry commits. Speculation stops at the
//!   first command or record whose effect is uncertain, until that entry is applied.
//! - An input is predicted only after its entry is proposed. A step that this leader proposes for it
//!   has the same term and a higher index, so Raft commits the step only after that exact entry.

use std::collections::{BTreeMap, VecDeque};

use tailfold_protocol::{
    InputOffset, ProducerId, Timestamp, WorkloadIndex,
    effect::{EncodedCause, TimerId},
    kafka::{KafkaCommand, Part},
    records::{AppendBatch, InputRecord, hash_payload},
    relay::{Delivery, InboundChannel},
    shard::Append,
    version::FormatVersion,
};

use crate::{
    apply::compute_entry_time,
    command::Command,
    kafka::SpeculativeStreams,
    keys::{FoundKeys, fingerprint_key, fingerprint_workload},
    state::ShardState,
    workload::Workload,
    workload_table::{LOOKUP_GROUP_SIZE, RecordGroup},
};

enum ProposedAppend {
    Session(Append),
    Kafka(Part),
    Delivery(Delivery),
    Timers(Vec<(WorkloadIndex, TimerId)>),
}

struct ProposedEntry {
    time: Timestamp,
    /// The appends before the first command that can change the effect of later ones.
    appends: Vec<(ProposedAppend, FoundKeys)>,
    /// Whether the entry's effect on later appends is known.
    is_certain: bool,
}

#[derive(Default)]
pub struct SpeculativeInputs {
    /// The proposed entries that are neither predicted nor applied.
    entries: VecDeque<ProposedEntry>,
    /// The time of the last proposed entry.
    last_time: Timestamp,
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
            Command::Append(append) if entry.is_certain => {
                entry.appends.push((ProposedAppend::Session(append), FoundKeys::new()))
            }
            Command::RetriedAppend { append, found_keys } if entry.is_certain => {
                entry.appends.push((ProposedAppend::Session(append), found_keys))
            }
            Command::Kafka(KafkaCommand::AppendPart(part)) if entry.is_certain => {
                entry.appends.push((ProposedAppend::Kafka(part), FoundKeys::new()))
            }
            Command::RetriedPart { part, found_keys } if entry.is_certain => {
                entry.appends.push((ProposedAppend::Kafka(part), found_keys))
            }
            Command::DeliverMessages(delivery) if entry.is_certain => {
                entry.appends.push((ProposedAppend::Delivery(delivery), FoundKeys::new()))
            }
            Command::FireTimers { timers, .. } if entry.is_certain => {
                entry.appends.push((ProposedAppend::Timers(timers), FoundKeys::new()))
            }
            Command::Kafka(
                KafkaCommand::ResumeStream { epoch: 1.., .. } | KafkaCommand::SealStream { .. },
            ) => entry.is_certain = false,
            // A new session can expire others, a deployment creates boundaries, a shorter lifetime
            // expires keys, and a redrive takes offsets.
            Command::OpenProducer
            | Command::OpenPortableProducer { .. }
            | Command::Redrive(_)
            | Command::Deploy { .. }
            | Command::SetRetention { .. } => entry.is_certain = false,
            Command::Append(_)
            | Command::AdvanceTime
            | Command::Kafka(_)
            | Command::Directives { .. }
            | Command::ReviewPauses { .. }
            | Command::EndRestorePause { .. }
            | Command::InvalidModule { .. }
            | Command::BeginBranch { .. }
            | Command::BeginEpoch { .. }
            | Command::Steps { .. }
            | Command::ShortenedSteps { .. }
            | Command::BacklogStep { .. }
            | Command::Snapshot { .. }
            | Command::RetriedAppend { .. }
            | Command::RetriedPart { .. }
            | Command::SetWorkloadLimit(_)
            | Command::DeliverMessages(_)
            | Command::FireTimers { .. }
            | Command::RemoveMessages { .. }
            | Command::SetDirectory { .. }
            | Command::SetPlacement(_) => {}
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
            let predict_append = |append: &(ProposedAppend, FoundKeys)| match &append.0 {
                ProposedAppend::Delivery(delivery) => {
                    self.predict_delivery(state, entry.time, delivery, &mut visit)
                }
                // An unapplied step can cancel a timer.
                ProposedAppend::Timers(timers) => {
                    let workloads = timers.iter().map(|(index, _)| &state.workloads[*index]);
                    self.unpredicted_workloads.extend(workloads.map(|workload| {
                        (fingerprint_workload(workload.app, &workload.key), entry.time)
                    }));
                    true
                }
                _ => self.predict_append(state, entry.time, append, &mut visit),
            };
            // The pause of a restore folds nothing, and its end expires idempotency keys.
            if state.restore_pause.is_some()
                || !(entry.appends.iter().all(predict_append) && entry.is_certain)
            {
                self.blocked_until = entry.time;
            }
        }
        self.inputs.len() > input_count
    }

    /// Returns the records of `append` if its sequence is certain to be accepted at `time`.
    fn find_accepted_records<'a>(
        &mut self,
        state: &ShardState,
        time: Timestamp,
        append: &'a ProposedAppend,
    ) -> Option<&'a AppendBatch> {
        match append {
            ProposedAppend::Session(append) => {
                let next_sequence =
                    self.next_sequences.get(&append.producer).map(|(next, _)| *next);
                state.producers.will_accept(append, next_sequence, time).then(|| {
                    self.next_sequences.insert(append.producer, (append.sequence + 1, time));
                    &append.records
                })
            }
            // Version 2 refuses a whole part at the workload quota.
            ProposedAppend::Kafka(_) if state.active_version < FormatVersion::V3 => None,
            ProposedAppend::Kafka(part) => {
                self.kafka_streams.predict_part(&state.kafka, part, time).then_some(&part.records)
            }
            ProposedAppend::Delivery(_) | ProposedAppend::Timers(_) => None,
        }
    }

    /// Returns whether every record of `append` is certain.
    fn predict_append(
        &mut self,
        state: &ShardState,
        timestamp: Timestamp,
        (append, found_keys): &(ProposedAppend, FoundKeys),
        visit: &mut impl FnMut(WorkloadIndex, &Workload, &InputRecord<'_>),
    ) -> bool {
        let Some(records) = self.find_accepted_records(state, timestamp, append) else {
            return false;
        };
        let stops_at_conflict =
            matches!(append, ProposedAppend::Session(Append { stops_at_conflict: true, .. }));
        let lifetime = state.retention.idempotency_key_lifetime;
        let key_expiry = state.key_expiry.max(timestamp.saturating_sub(lifetime));
        let (mut records, mut group) = (records.0.as_slice(), RecordGroup::new());
        for record_index in 0u32.. {
            let group_index = record_index as usize % LOOKUP_GROUP_SIZE;
            if group_index == 0 {
                (state.workloads.look_up_group(&mut records, &mut group, |_| ()))
                    .expect("the leader validated the records before proposing them");
            }
            let Some(&(record, index)) = group.get(group_index) else { break };
            let Some(index) = index else {
                self.unpredicted_workloads
                    .insert(fingerprint_workload(record.app, record.key), timestamp);
                continue;
            };
            if let Some(found) =
                found_keys.get(&record_index).filter(|found| found.timestamp >= key_expiry)
            {
                if stops_at_conflict && found.payload_hash != hash_payload(record.data) {
                    return false;
                }
                continue;
            }
            let is_repeated = |key| self.key_fingerprints.insert(key, timestamp).is_some();
            if fingerprint_key(&record).is_some_and(is_repeated)
                || !self.predict_input(
                    state,
                    (index, timestamp),
                    (EncodedCause::default(), record.data),
                    visit,
                )
            {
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
        let (channel, last_id) =
            (delivery.channel, state.channels.get_last_saved(delivery.channel));
        let mut messages =
            delivery.messages.iter().flatten().filter(|message| message.id > last_id);
        // The refusal of a new workload ends a delivery.
        self.delivery_times.insert(channel, timestamp) <= Some(state.time)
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
        if workload.input_deployment != state.get_releases(*app).select_target(key).id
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
            visit(index, workload, &InputRecord { offset, timestamp, data, cause });
        }
        true
    }

    #[inline]
    pub fn record_applied_input(&mut self, index: WorkloadIndex, input: &InputRecord<'_>) {
        let is_speculative = |next: &mut (_, _, _)| (next.0, next.2) == (index, input.timestamp);
        if let Some((_, offset, _)) = self.inputs.pop_front_if(is_speculative) {
            assert_eq!(offset, input.offset, "the saved offset differs from the speculative one");
            if self.input_tails[&index] == offset + 1 {
                self.input_tails.remove(&index);
            }
        }
    }

    /// `time` is the shard time after the entry.
    pub fn record_applied_entry(&mut self, time: Timestamp) {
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
        assert!(unsaved.is_none(), "a speculative input was not saved: {unsaved:?}");
    }
}
