//! A shard without consensus, for tests.

use std::{path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{
    cluster::Retention,
    codec::{encode_stored_in, encode_value},
    deployment::{Deployment, GuestLimits},
    input_digest::InputDigest,
    records::{AppendBatch, AppendOutcome, AppendRecord, InputRecord, OutputRecord},
    shard::{Append, AppendResult},
    step::*,
    version::FormatVersion,
    *,
};
use tailfold_storage::{
    Checkpoint, GroupStore, ManualExecutor, Storage, StoreConfig, fs::MemoryFileSystem,
};

use crate::{
    apply::{ApplyObserver, CommandResult},
    command::Command,
    keys::KeyLookup,
    state::ShardState,
    workload::{SnapshotRefusal, Workload},
    workload_table::WorkloadTable,
};

pub const APP: AppId = AppId(0);
pub const AGENT: NodeId = NodeId::new(Role::Agent, 0);
pub const WORKLOAD: WorkloadIndex = WorkloadIndex(0);
pub const HOUR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Effects {
    pub append_result: Option<Result<AppendResult, Error>>,
    pub step_verdict: Option<StepVerdict>,
    pub snapshot_verdict: Option<Result<(), SnapshotRefusal>>,
    /// The offset and the input offset of each output.
    pub outputs: Vec<(u64, u64)>,
    /// The digest of each new input of `WORKLOAD`.
    pub input_digests: Vec<InputDigest>,
}

impl ApplyObserver for Effects {
    fn handle_input(&mut self, index: WorkloadIndex, _: &Workload, input: &InputRecord<'_>) {
        self.input_digests.extend((index == WORKLOAD).then(|| InputDigest::from_input(input)));
    }

    fn handle_output(
        &mut self,
        _: &Workload,
        _: OutputSequence,
        _: u64,
        output: &OutputRecord<'_>,
    ) {
        self.outputs.push((output.offset.0, output.input_offset.0));
    }

    fn handle_step(&mut self, _: NodeId, _: &Step<'_>, verdict: StepVerdict, _: &Workload) {
        self.step_verdict = Some(verdict);
    }

    fn handle_snapshot(
        &mut self,
        _: NodeId,
        _: WorkloadIndex,
        verdict: Result<(), SnapshotRefusal>,
        _: &Workload,
    ) {
        self.snapshot_verdict = Some(verdict);
    }

    fn handle_result(&mut self, result: CommandResult<'_>) {
        if let CommandResult::Appended(result) = result {
            self.append_result = Some(result.cloned());
        }
    }
}

pub fn encode_entry(time: Timestamp, command: &Command) -> Vec<u8> {
    encode_stored_in(FormatVersion::LATEST, &(time, command)).unwrap()
}

/// A shard with one deployment and producer 0.
pub struct TestShard {
    pub state: ShardState,
    pub store: GroupStore,
    pub storage: Storage,
    pub executor: Arc<ManualExecutor>,
    pub clock: Timestamp,
    pub is_time_confirmed: bool,
    pub next_sequence: u64,
    pub input_digests: Vec<InputDigest>,
}

pub fn open_store(storage: &Storage, executor: &Arc<ManualExecutor>) -> (GroupStore, ShardState) {
    let mut workloads = WorkloadTable::default();
    let visit = &mut |index, state: &[u8]| workloads.load_workload(index, state);
    let (mut store, checkpoint) =
        GroupStore::open(storage, Path::new("/shard"), GroupId(0), executor.clone(), 0, visit)
            .unwrap();
    store.set_retention_decoder(WorkloadTable::decode_retention);
    let decode = |checkpoint: Checkpoint| {
        ShardState::decode_checkpoint(&checkpoint.service_state, workloads)
    };
    (store, checkpoint.map(decode).transpose().unwrap().unwrap_or_default())
}

impl TestShard {
    #[expect(clippy::new_without_default)]
    pub fn new() -> Self {
        Self::with_disk(MemoryFileSystem::new())
    }

    pub fn with_disk(disk: MemoryFileSystem) -> Self {
        let storage = Storage::new(StoreConfig::default(), Arc::new(disk));
        let (executor, clock) = (ManualExecutor::new(), Timestamp(1_800_000_000_000_000));
        let (store, state) = open_store(&storage, &executor);
        let mut shard = Self {
            state,
            store,
            storage,
            executor,
            clock,
            is_time_confirmed: true,
            next_sequence: 0,
            input_digests: Vec::new(),
        };
        shard.deploy_module();
        shard.apply_command(Command::OpenProducer);
        shard
    }

    /// Seals a checkpoint and waits until it is durable.
    pub fn write_checkpoint(&mut self) {
        let service_state = self.state.encode_checkpoint(&mut self.store).into();
        let index = self.store.get_durable_index() + 1;
        self.store.seal(Checkpoint { index, service_state, ..Checkpoint::default() });
        while self.store.get_durable_index() < index {
            self.store.poll(MonotonicTime(0)).unwrap();
            self.executor.run_all_jobs();
        }
    }

    pub fn restart_from_checkpoint(&mut self) {
        self.write_checkpoint();
        (self.store, self.state) = open_store(&self.storage, &self.executor);
    }

    /// Returns the command that a leader proposes for `command`.
    pub fn look_up_keys(&self, command: Command) -> Command {
        let Command::Append(append) = command else { return command };
        let mut lookup = KeyLookup::default();
        let list_keys = || {
            append
                .records
                .iter()
                .map(Result::unwrap)
                .map(|record| (record.app, record.key, record.idempotency_key))
        };
        while let Some(search) = lookup.search_memory(&self.state, &self.store, list_keys()) {
            lookup.found.extend(search.find_keys().unwrap());
        }
        lookup.complete_command(Command::Append(append))
    }

    pub fn apply_command(&mut self, command: Command) -> Effects {
        let (command, mut effects) = (self.look_up_keys(command), Effects::default());
        let entry = match self.is_time_confirmed {
            true => encode_entry(self.clock, &command),
            false => {
                let content = (self.clock, Command::MarkTimeUnconfirmed, command);
                encode_stored_in(FormatVersion::LATEST, &content).unwrap()
            }
        };
        self.state.apply_entry(&entry, &mut self.store, &mut effects).unwrap();
        self.input_digests.append(&mut effects.input_digests);
        effects
    }

    pub fn deploy_module(&mut self) {
        let module = Bytes::from(format!("module {}", self.state.get_latest_deployment(APP)));
        let deployment = Deployment {
            id: self.state.get_latest_deployment(APP) + 1,
            module_hash: Digest::from_content(&module),
            source_hash: Digest::default(),
            limits: GuestLimits::default(),
            created_at: self.clock,
            ..Deployment::default()
        };
        self.apply_command(Command::Deploy { app: APP, deployment, module });
    }

    pub fn send_batch(
        &mut self,
        sequence: u64,
        key: &str,
        idempotency_key: &[u8],
        data: &[u8],
    ) -> Result<AppendResult, Error> {
        let mut records = AppendBatch::default();
        records.push(&AppendRecord { app: APP, key, idempotency_key, data });
        let append = Append {
            producer: ProducerId(0),
            sequence,
            first_unacknowledged_sequence: sequence.saturating_sub(256),
            records,
            stops_at_conflict: false,
            secret: 0,
            authors: Default::default(),
        };
        self.apply_command(Command::Append(append)).append_result.unwrap()
    }

    pub fn append_record(
        &mut self,
        key: &str,
        idempotency_key: &[u8],
        data: &[u8],
    ) -> AppendOutcome {
        self.next_sequence += 1;
        self.send_batch(self.next_sequence - 1, key, idempotency_key, data).unwrap().outcomes[0]
    }

    pub fn append_inputs(&mut self, count: usize) {
        for _ in 0..count {
            self.append_record("merchant", b"", b"input");
        }
    }

    pub fn get_position(&self) -> Position {
        self.state.workloads[WORKLOAD].position
    }

    pub fn build_step(&self, input_count: u32) -> Step<'static> {
        let expected = self.get_position();
        let chain_hash = Digest::from_content(&encode_value(&(expected, input_count)));
        let migrations = Vec::new();
        let digests = self.input_digests.iter().skip(expected.next_input_offset.0 as usize);
        Step {
            timers: None,
            delta: Default::default(),
            revision: self.state.workloads[WORKLOAD].revision,
            workload: WORKLOAD,
            expected,
            migrations,
            input_count,
            chain_hash,
            is_snapshot_point: false,
            outputs: &[],
            effects: Default::default(),
            input_digest: digests.take(input_count as usize).copied().sum(),
        }
    }

    pub fn send_step(&mut self, step: &Step<'_>) -> Effects {
        let mut steps = StepBatch::default();
        steps.push(step);
        self.apply_command(Command::Steps { agent: AGENT, steps })
    }

    pub fn get_verdict(&mut self, step: &Step<'_>) -> StepVerdict {
        self.send_step(step).step_verdict.unwrap()
    }

    pub fn send_chunk(&mut self) {
        let part = SnapshotPart::Chunk(Bytes::from_static(b"chunk"));
        self.apply_command(Command::Snapshot { agent: AGENT, workload: WORKLOAD, part });
    }

    pub fn send_manifest(
        &mut self,
        position: Position,
        deployment: u32,
    ) -> Result<(), SnapshotRefusal> {
        let part = SnapshotPart::Manifest(SnapshotManifest {
            position,
            running_deployment: DeploymentId(deployment),
            state_digest: Digest::default(),
            chunk_hashes: vec![Digest::from_content(b"chunk")],
        });
        self.apply_command(Command::Snapshot { agent: AGENT, workload: WORKLOAD, part })
            .snapshot_verdict
            .unwrap()
    }

    pub fn set_horizon(&mut self, map_version: u64, audit_horizon: Duration) {
        let retention = Retention { audit_horizon, idempotency_key_lifetime: HOUR / 2 };
        self.apply_command(Command::SetRetention { map_version, retention });
        self.apply_command(Command::AdvanceTime);
    }
}

pub fn build_append(sequence: u64, key: &str, idempotency_keys: &[&str]) -> Command {
    let mut records = AppendBatch::default();
    for idempotency_key in idempotency_keys.iter().map(|text| text.as_bytes()) {
        records.push(&AppendRecord { app: APP, key, idempotency_key, data: b"input" });
    }
    Command::Append(Append {
        stops_at_conflict: false,
        secret: 0,
        authors: Default::default(),
        producer: ProducerId(0),
        sequence,
        first_unacknowledged_sequence: 0,
        records,
    })
}
