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
    InputOffset, ProducerId, Timestamp, WorkloadIndex, records::InputRecord, shard::Append,
};
use tailfold_storage::GroupStore;

use super::{
    apply::{compute_entry_time, hash_idempotency_key},
    command::Command,
    state::ShardState,
    workload::Workload,
};

struct ProposedEntry {
    time: Timestamp,
    /// The appends before the first command that can change the effect of later ones.
    appends: Vec<Append>,
    /// Whether the entry's effect on later appends is known.
    is_certain: bool,
}

#[derive(Default)]
pub(super) struct SpeculativeInputs {
    /// The proposed entries that are neither predicted nor applied.
    entries: VecDeque<ProposedEntry>,
    /// The time of the last proposed entry.
    last_time: Timestamp,
    /// Speculation resumes when the shard time reaches this value.
    blocked_until: Timestamp,
    /// The speculative inputs that are not applied, in order.
    inputs: VecDeque<(WorkloadIndex, InputOffset, Timestamp)>,
    /// The input tail after the speculative inputs, by workload index. The applied tail can be higher.
    input_tails: Vec<InputOffset>,
    /// The sequence after each producer's last speculative append, and the time of that append.
    next_sequences: BTreeMap<ProducerId, (u64, Timestamp)>,
    /// The hashes of the speculative inputs' idempotency keys, and the time of each input.
    key_hashes: hashbrown::HashMap<u128, Timestamp>,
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
            Command::Append(append) if entry.is_certain => entry.appends.push(append),
            // A new session can expire others, and a deployment creates boundaries.
            Command::OpenProducer | Command::Deploy { .. } => entry.is_certain = false,
            Command::Append(_)
            | Command::AdvanceTime
            | Command::BeginBranch { .. }
            | Command::BeginEpoch { .. }
            | Command::Steps { .. }
            | Command::BacklogStep { .. }
            | Command::Snapshot { .. }
            | Command::SetRetention { .. }
            | Command::SetPlacement(_) => {}
        }
    }

    /// Visits the inputs that have become certain. Returns whether there were any.
    pub fn visit_new_inputs(
        &mut self,
        state: &ShardState,
        store: &GroupStore,
        mut visit: impl FnMut(WorkloadIndex, &Workload, &InputRecord<'_>),
    ) -> bool {
        let input_count = self.inputs.len();
        while let Some(entry) = self.entries.pop_front_if(|_| self.blocked_until <= state.time) {
            let predict_append =
                |append| self.predict_append(state, store, entry.time, append, &mut visit);
            if !(entry.appends.iter().all(predict_append) && entry.is_certain) {
                self.blocked_until = entry.time;
            }
        }
        self.inputs.len() > input_count
    }

    /// Returns whether every record of `append` is certain.
    fn predict_append(
        &mut self,
        state: &ShardState,
        store: &GroupStore,
        timestamp: Timestamp,
        append: &Append,
        visit: &mut impl FnMut(WorkloadIndex, &Workload, &InputRecord<'_>),
    ) -> bool {
        let next_sequence = self.next_sequences.get(&append.producer).map(|(next, _)| *next);
        if !state.producers.will_accept(append, next_sequence, timestamp) {
            return false;
        }
        self.next_sequences.insert(append.producer, (append.sequence + 1, timestamp));
        self.input_tails.resize(state.workloads.len(), InputOffset(0));
        for record in append.records.iter() {
            let record = record.expect("the leader validated the records before proposing them");
            let Some(index) = state.find_workload(record.app, record.key) else { return false };
            let workload = &state.workloads[index];
            if workload.input_deployment != state.get_latest_deployment(record.app) {
                return false;
            }
            if !record.idempotency_key.is_empty() {
                let key_hash = hash_idempotency_key(index, record.idempotency_key);
                if !matches!(store.find_key(key_hash, state.key_expiry), Ok(None))
                    || self.key_hashes.insert(key_hash, timestamp).is_some()
                {
                    return false;
                }
            }
            let input_tail = &mut self.input_tails[index.0 as usize];
            let offset = workload.input_tail.max(*input_tail);
            *input_tail = offset + 1;
            self.inputs.push_back((index, offset, timestamp));
            visit(index, workload, &InputRecord { offset, timestamp, data: record.data });
        }
        true
    }

    #[inline]
    pub fn record_applied_input(&mut self, index: WorkloadIndex, input: &InputRecord<'_>) {
        if let Some(expected) = self.inputs.pop_front() {
            assert_eq!(
                expected,
                (index, input.offset, input.timestamp),
                "the applied input differs from the speculative one"
            );
        }
    }

    /// `time` is the shard time after the entry.
    pub fn record_applied_entry(&mut self, time: Timestamp) {
        self.entries.pop_front_if(|entry| entry.time <= time);
        self.next_sequences.retain(|_, (_, append_time)| *append_time > time);
        self.key_hashes.retain(|_, input_time| *input_time > time);
        let unsaved = self.inputs.front().filter(|(.., timestamp)| *timestamp <= time);
        assert!(unsaved.is_none(), "a speculative input was not saved: {unsaved:?}");
    }
}
