//! A random log of store operations, and the answers that a store must give after applying it.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailfold_protocol::{
    AppId, ChunkOffset, DeploymentId, Digest, InputOffset, LogIndex, OutputOffset, OutputSequence,
    Term, Timestamp, WorkloadIndex,
    delta::Delta,
    legal_hold::{HistoryStart, HoldStarts, KeyHash},
    records::{InputRecord, OutputBody, OutputRecord},
    step::{Position, SnapshotManifest, SnapshotRecord},
    version::FormatVersion,
};
use tailfold_storage::{Checkpoint, GroupStore, KeyRecord};

pub const KEY_LIFETIME: Duration = Duration::from_secs(60);
const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);

pub struct Input {
    pub timestamp: Timestamp,
    pub data: Vec<u8>,
}

pub struct Output {
    pub input_offset: u64,
    pub committed_at: Timestamp,
    pub sequence: u64,
    data: Vec<u8>,
}

impl Output {
    /// Some outputs have no time, like those of format version 2.
    pub fn get_commit_time_ms(&self) -> Option<u64> {
        (!self.sequence.is_multiple_of(5)).then(|| self.committed_at.get_unsigned_millis())
    }
}

#[derive(Default)]
pub struct Workload {
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    pub chunks: Vec<Vec<u8>>,
    pub snapshots: Vec<SnapshotRecord>,
    /// The range of input offsets of each delta, by the index of its changes in `chunks`.
    deltas: BTreeMap<usize, Range<u64>>,
    processed_count: u64,
    /// The chunks that the next snapshot may reference.
    usable_chunks: Vec<ChunkOffset>,
}

impl Workload {
    fn find_delta(&self, chunk_index: usize) -> Option<Delta<'_>> {
        let &Range { start, end } = self.deltas.get(&chunk_index)?;
        let changes = &self.chunks[chunk_index];
        Some(Delta { start: InputOffset(start), end: create_position(end), changes })
    }

    pub fn list_deltas(&self) -> impl Iterator<Item = Delta<'_>> {
        self.deltas.keys().filter_map(|index| self.find_delta(*index))
    }

    pub fn get_input(&self, offset: u64) -> InputRecord<'_> {
        let input = &self.inputs[offset as usize];
        InputRecord {
            offset: InputOffset(offset),
            timestamp: input.timestamp,
            data: &input.data,
            cause: Default::default(),
        }
    }

    pub fn get_output(&self, offset: u64) -> OutputRecord<'_> {
        let output = &self.outputs[offset as usize];
        let rejection = OutputBody::Rejected { reason: "trap" };
        OutputRecord {
            is_imported: false,
            offset: OutputOffset(offset),
            input_offset: InputOffset(output.input_offset),
            timer_id: None,
            chain_check: offset.is_multiple_of(3).then(|| (offset as u32).to_le_bytes()),
            body: if offset % 17 == 5 { rejection } else { OutputBody::Data(&output.data) },
        }
    }
}

/// Each names a workload and an index into the model.
enum Operation {
    Input(usize, usize),
    Output(usize, usize),
    Chunk(usize, usize),
    Snapshot(usize, usize),
    Key(usize),
    Blob(usize),
    Holds(Arc<HoldStarts>),
    Seal,
}

pub struct Model {
    pub random: SmallRng,
    pub horizon: Duration,
    /// The entry from which checkpoints have `version` instead of format version 1.
    pub activation_index: u64,
    pub version: FormatVersion,
    pub time: Timestamp,
    pub workloads: Vec<Workload>,
    /// The workload and offset of each output sequence.
    pub sequences: Vec<(usize, u64)>,
    pub keys: Vec<(u128, KeyRecord)>,
    pub blobs: Vec<Bytes>,
    /// After the last entry. Each workload's key is its index.
    pub holds: Arc<HoldStarts>,
    entries: Vec<(Timestamp, Vec<Operation>)>,
}

impl Model {
    pub fn new(seed: u64, workload_count: usize, horizon: Duration) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            horizon,
            activation_index: 0,
            version: FormatVersion::V2,
            time: START_TIME,
            workloads: (0..workload_count).map(|_| Workload::default()).collect(),
            sequences: Vec::new(),
            keys: Vec::new(),
            blobs: Vec::new(),
            holds: Arc::default(),
            entries: Vec::new(),
        }
    }

    pub fn get_last_index(&self) -> u64 {
        self.entries.len() as u64
    }

    pub fn get_horizon_start(&self) -> Timestamp {
        self.time.saturating_sub(self.horizon)
    }

    /// Appends an entry that advances the time by `duration` and seals.
    pub fn append_seal(&mut self, duration: Duration) {
        self.time = self.time.saturating_add(duration);
        self.entries.push((self.time, vec![Operation::Seal]));
    }

    /// Appends an entry that adds a hold on `workload`, or removes the one that it has.
    pub fn toggle_hold(&mut self, workload: usize) {
        self.time.0 += 1;
        let start = HistoryStart { time: self.get_horizon_start(), sequence: OutputSequence(0) };
        let holds = Arc::make_mut(&mut self.holds);
        let keys = &mut holds.applications.entry(AppId(0)).or_default().keys;
        match keys.remove(&hash_workload(workload)) {
            Some(_) => holds.released_at = self.time,
            None => drop(keys.insert(hash_workload(workload), start)),
        }
        self.entries.push((self.time, vec![Operation::Holds(self.holds.clone())]));
    }

    /// Low workload indexes are hot, and high ones are mostly dormant. The inputs of workload 3
    /// are never processed. The steps of every sixth workload have deltas.
    pub fn append_random_entries(&mut self, entry_count: usize) {
        for _ in 0..entry_count {
            self.time.0 += self.random.random_range(0..3) * 100_000;
            let mut operations = Vec::new();
            for _ in 0..self.random.random_range(1..5) {
                let exponent = self.random.random::<f64>();
                let index = (self.workloads.len() as f64 + 1.0).powf(exponent) as usize - 1;
                match self.random.random_range(0..300) {
                    0 => operations.push(Operation::Seal),
                    1 => {
                        let content = self.generate_data().into();
                        self.blobs.push(content);
                        operations.push(Operation::Blob(self.blobs.len() - 1));
                    }
                    2..170 => self.generate_input(index, &mut operations),
                    _ if index == 3 => {}
                    170..260 => self.generate_step(index, &mut operations),
                    _ => self.generate_snapshot(index, &mut operations),
                }
            }
            self.entries.push((self.time, operations));
        }
    }

    /// Applies the entry at `index`, and seals after it as consensus does.
    pub fn apply_entry(&self, store: &mut GroupStore, index: u64) {
        let (time, operations) = &self.entries[index as usize - 1];
        store.set_times(
            *time,
            time.saturating_sub(self.horizon),
            time.saturating_sub(KEY_LIFETIME),
        );
        let get_workload = |index: usize| (WorkloadIndex(index as u32), &self.workloads[index]);
        let mut is_seal_entry = false;
        if index >= self.activation_index {
            store.activate_version(self.version);
        }
        for operation in operations {
            match *operation {
                Operation::Input(workload, offset) => {
                    let (id, workload) = get_workload(workload);
                    store.append_input(id, &workload.get_input(offset as u64));
                }
                Operation::Output(workload, offset) => {
                    let (id, workload) = get_workload(workload);
                    let sequence = OutputSequence(workload.outputs[offset].sequence);
                    let commit_time_ms = workload.outputs[offset].get_commit_time_ms();
                    store.append_output(
                        id,
                        sequence,
                        commit_time_ms,
                        &workload.get_output(offset as u64),
                    );
                }
                Operation::Chunk(workload, offset) => {
                    let (id, workload) = get_workload(workload);
                    let chunk_offset = ChunkOffset(offset as u64);
                    match workload.find_delta(offset) {
                        Some(delta) => store.append_delta(id, chunk_offset, &delta),
                        None => store.append_chunk(id, chunk_offset, &workload.chunks[offset]),
                    }
                }
                Operation::Snapshot(workload, index) => {
                    let (id, workload) = get_workload(workload);
                    store.append_snapshot(id, &workload.snapshots[index]);
                }
                Operation::Key(index) => store.insert_key(self.keys[index].0, self.keys[index].1),
                Operation::Blob(index) => {
                    store.put_blob(
                        Digest::from_content(&self.blobs[index]),
                        self.blobs[index].clone(),
                    );
                }
                Operation::Holds(ref holds) => store.set_holds(holds.clone()),
                Operation::Seal => is_seal_entry = true,
            }
        }
        for (workload, state) in self.list_changed_states(index) {
            store.put_workload(WorkloadIndex(workload), |buffer| buffer.extend(state));
        }
        if is_seal_entry || store.should_seal() {
            store.seal(create_checkpoint(index));
        }
    }

    /// A workload's state is its index and the offset of its last input since the activation.
    fn list_changed_states(&self, index: u64) -> impl Iterator<Item = (u32, Vec<u8>)> {
        self.entries[index as usize - 1].1.iter().filter_map(move |operation| match *operation {
            Operation::Input(workload, offset) if index >= self.activation_index => {
                Some((workload as u32, format!("{workload} {offset}").into_bytes()))
            }
            _ => None,
        })
    }

    /// Returns the workloads' states after the entry at `index`.
    pub fn collect_states(&self, index: u64) -> BTreeMap<u32, Vec<u8>> {
        (1..=index).flat_map(|index| self.list_changed_states(index)).collect()
    }

    /// Half of the results are compressible, and a few are larger than a block.
    fn generate_data(&mut self) -> Vec<u8> {
        let max_size_bytes = if self.random.random_ratio(1, 40) { 900 } else { 40 };
        let max_byte = if self.random.random() { 1 } else { u8::MAX };
        (0..self.random.random_range(0..max_size_bytes))
            .map(|_| self.random.random_range(0..=max_byte))
            .collect()
    }

    fn generate_input(&mut self, index: usize, operations: &mut Vec<Operation>) {
        let input = Input { timestamp: self.time, data: self.generate_data() };
        let offset = self.workloads[index].inputs.len();
        self.workloads[index].inputs.push(input);
        operations.push(Operation::Input(index, offset));
        if self.random.random_ratio(1, 3) {
            let is_reused = !self.keys.is_empty() && self.random.random_ratio(1, 10);
            let hash = if is_reused {
                self.keys[self.random.random_range(0..self.keys.len())].0
            } else {
                self.random.random()
            };
            let (offset, payload_hash) = (InputOffset(offset as u64), self.random.random());
            self.keys.push((hash, KeyRecord { offset, timestamp: self.time, payload_hash }));
            operations.push(Operation::Key(self.keys.len() - 1));
        }
    }

    fn generate_step(&mut self, index: usize, operations: &mut Vec<Operation>) {
        let offsets =
            self.workloads[index].processed_count..self.workloads[index].inputs.len() as u64;
        self.workloads[index].processed_count = offsets.end;
        if index % 6 == 4 && !offsets.is_empty() {
            let workload = &mut self.workloads[index];
            operations.push(Operation::Chunk(index, workload.chunks.len()));
            workload.deltas.insert(workload.chunks.len(), offsets.clone());
            workload.chunks.push(offsets.end.to_le_bytes().into());
        }
        for input_offset in offsets {
            for _ in 0..self.random.random_range(0..3) {
                let (sequence, data) = (self.sequences.len() as u64, self.generate_data());
                let outputs = &mut self.workloads[index].outputs;
                self.sequences.push((index, outputs.len() as u64));
                operations.push(Operation::Output(index, outputs.len()));
                outputs.push(Output { input_offset, committed_at: self.time, sequence, data });
            }
        }
    }

    /// Uploads a chunk, and in half of the cases commits a snapshot.
    fn generate_snapshot(&mut self, index: usize, operations: &mut Vec<Operation>) {
        let chunk = self.generate_data();
        let workload = &mut self.workloads[index];
        workload.usable_chunks.push(ChunkOffset(workload.chunks.len() as u64));
        operations.push(Operation::Chunk(index, workload.chunks.len()));
        workload.chunks.push(chunk);
        let previous_offset = workload.snapshots.last().map_or(0, get_snapshot_offset);
        if previous_offset == workload.processed_count || self.random.random() {
            return;
        }
        workload.usable_chunks.retain(|_| self.random.random_ratio(3, 4));
        let offset = self.random.random_range(previous_offset..workload.processed_count) + 1;
        let mut snapshot = create_snapshot(offset, workload.usable_chunks.clone());
        snapshot.manifest.state_digest = Digest(self.random.random());
        operations.push(Operation::Snapshot(index, workload.snapshots.len()));
        workload.snapshots.push(SnapshotRecord { committed_at: self.time, ..snapshot });
    }
}

fn hash_workload(workload: impl ToString) -> KeyHash {
    KeyHash::from_key(AppId(0), &workload.to_string())
}

pub fn find_hold_start(holds: &HoldStarts, workload: impl ToString) -> Option<Timestamp> {
    holds.find_start(AppId(0), || hash_workload(workload)).map(|start| start.time)
}

pub fn create_snapshot(offset: u64, chunk_offsets: Vec<ChunkOffset>) -> SnapshotRecord {
    let manifest = SnapshotManifest {
        position: create_position(offset),
        running_deployment: DeploymentId(1),
        state_digest: Digest::default(),
        chunk_hashes: Vec::new(),
    };
    SnapshotRecord { manifest, chunk_offsets, size_bytes: 0, committed_at: START_TIME }
}

fn create_position(offset: u64) -> Position {
    Position {
        timer_count: 0,
        next_input_offset: InputOffset(offset),
        output_tail: OutputOffset(0),
        chain_hash: Digest::default(),
        deployment: DeploymentId(1),
    }
}

pub fn get_snapshot_offset(snapshot: &SnapshotRecord) -> u64 {
    snapshot.manifest.position.next_input_offset.0
}

pub fn create_checkpoint(index: u64) -> Checkpoint {
    Checkpoint {
        index: LogIndex(index),
        term: Term(index / 100),
        consensus_state: format!("consensus {index}").into(),
        service_state: format!("service {index}").into(),
    }
}
