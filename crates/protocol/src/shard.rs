//! Requests to a shard's leader. Every read is linearizable and returns committed data only.

pub mod usage;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AppId, ChunkOffset, DeploymentId, InputOffset, NodeId, OutputOffset, OutputSequence,
    ProducerId, RequestId, Timestamp, WorkloadIndex,
    author::{Author, BatchAuthors},
    cluster::Retention,
    deployment::{Boundary, Deployment, MigrationVerdict},
    fault::FaultRange,
    history::{BranchId, Epoch, OutputPosition},
    kafka::{KafkaCommand, KafkaQuery, KafkaResponse},
    origin::{InputOrigin, Redrive},
    pause::{ApplicationStatus, Incident, Pause, Skip},
    records::{
        AppendBatch, AppendOutcome, InputBatch, KeyQueryBatch, KeyStatus, KeyedOutputBatch,
        OutputBatch,
    },
    relay::{Delivery, DeliveryReceipt},
    step::{Position, SnapshotRecord},
    wait::{BatchWait, InputWait, Wait},
};

/// Each variant names the [`ShardResponse`] that it returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardRequest {
    /// Returns `Producer`.
    OpenProducer,
    /// Returns `Appended`.
    Append(Append),
    /// A workload without inputs has empty logs, and `Describe` returns `Workload(None)`.
    Read {
        workload: WorkloadRef,
        query: WorkloadQuery,
    },
    /// Returns `Deployments`, oldest first: one page of those that follow `after`, or all without it.
    /// [`crate::release::find_page_length`] says whether more can follow.
    ListDeployments {
        app: AppId,
        #[serde(default, with = "crate::version::since_v4")]
        after: Option<DeploymentId>,
    },
    /// Returns `ModuleRange` of the instrumented module, or all of it as `Bytes` if it is no blob.
    GetModule {
        app: AppId,
        deployment: DeploymentId,
        /// An offset and a length. `None` for all.
        #[serde(default, with = "crate::version::optional_since_v5")]
        range: Option<(u64, u32)>,
    },
    /// Returns `Workloads` in index order from `start`: `limit` or 4,096 of them, and fewer at the end
    /// or at `max_bytes`.
    ListWorkloads {
        app: AppId,
        key_prefix: String,
        start: WorkloadIndex,
        limit: u32,
        /// The text of a [`crate::key_search::KeySearch`].
        #[serde(default, with = "crate::version::since_v2")]
        search: String,
        /// Ends the page once the sum of [`WorkloadInfo::estimate_size_bytes`] reaches this.
        #[serde(default, with = "crate::version::since_v4")]
        max_bytes: Option<u32>,
    },
    /// Returns `Status`.
    GetStatus,
    /// Streams `Subscription` responses while the sum of their batch sizes is below the credit.
    /// The first response accepts `start` and can be empty.
    Subscribe {
        app: AppId,
        key_prefix: String,
        start: SubscriptionStart,
        credit_bytes: u32,
        #[serde(default, with = "crate::version::since_v5")]
        includes_imported: bool,
    },
    /// Has no response.
    AddCredit {
        subscription: RequestId,
        credit_bytes: u32,
    },
    /// Has no response.
    Unsubscribe {
        subscription: RequestId,
    },
    /// Returns `Keys`, with one status for each query.
    FindKeys(KeyQueryBatch),
    /// Returns `Kafka`. For gateways only.
    KafkaCommand(Box<KafkaCommand>),
    /// Returns `Kafka`. For gateways only.
    KafkaQuery(KafkaQuery),
    /// From a gateway: adds its throttles to the leader's status. Returns empty `Bytes`.
    ReportThrottles(Vec<crate::throttle::Throttle>),
    /// Returns `Status`, after the shard has started an epoch. It reports a possible rewind that
    /// the shard's log does not show.
    BeginEpoch,
    /// Returns `Application`.
    DescribeApplication {
        app: AppId,
    },
    /// Returns the `Workloads` that have `incident`, in index order from `start`; none at the end.
    ListIncidents {
        app: AppId,
        incident: Incident,
        start: WorkloadIndex,
        limit: u32,
    },
    /// Returns `Origins`, with the copies of the request's inputs.
    Redrive(Redrive),
    /// Returns `Delivered`. For log nodes only.
    DeliverMessages(Delivery),
    /// Returns `Producer`, for a session whose appends must have `secret`.
    OpenPortableProducer {
        secret: u64,
    },
    /// From a producer: adds the wait to the leader's status. Returns empty `Bytes`.
    ReportWait(BatchWait),
    /// From a gateway. Returns `Kafka` with `Heartbeats`, from the leader's memory.
    ExchangeHeartbeat(crate::kafka::GatewayHeartbeat),
    /// Like `ExchangeHeartbeat`, but returns the heartbeats of all gateways and adds none.
    ListHeartbeats,
    /// Returns `RedriveCounts`, of the requests with this [`crate::origin::RedriveCall::id`].
    GetRedriveCounts {
        app: AppId,
        call_id: u64,
    },
    /// Returns `Prefix`.
    #[serde(rename = "FindImport")]
    FindPrefix(crate::idempotency_prefix::PrefixRef),
    /// Precedes the new records that `file_hash` covers. Returns `Prefix`.
    #[serde(rename = "RecordImport")]
    RecordPrefix {
        #[serde(rename = "import")]
        prefix: crate::idempotency_prefix::PrefixRef,
        file_hash: Option<u64>,
        #[serde(default, with = "crate::version::optional_since_v5")]
        extension: Option<crate::idempotency_prefix::PrefixExtension>,
    },
    /// Returns `Imported`.
    Import(crate::import::ImportRequest),
    ReadTables {
        app: AppId,
        query: crate::table::TableQuery,
    },
    /// Returns `Workload`, without a deletion if the workload is paused or has open faults.
    DeleteWorkload {
        app: AppId,
        key: String,
        /// That of a cluster map after the deletion's record in the metadata group.
        map_version: u64,
    },
}

impl ShardRequest {
    /// Attributes all inputs of the request to `author`.
    pub fn set_author(&mut self, author: Option<&Author>) {
        match self {
            Self::Append(append) => append.authors = BatchAuthors::from_author(author),
            Self::Redrive(redrive) => redrive.author = author.cloned(),
            Self::Import(import) => import.author = author.cloned(),
            Self::KafkaCommand(command) => {
                if let KafkaCommand::AppendPart(part) = &mut **command {
                    part.author = author.cloned();
                }
            }
            _ => {}
        }
    }
}

/// A batch of inputs. A retry repeats `producer`, `sequence` and `records` exactly and returns the
/// original result.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Append {
    pub producer: ProducerId,
    /// Contiguous from 0 for each producer.
    pub sequence: u64,
    /// The producer has the results of all lower sequences, so the shard discards them.
    pub first_unacknowledged_sequence: u64,
    pub records: AppendBatch,
    /// After the session's first `KeyConflict`, every record is `Skipped`.
    #[serde(default, with = "crate::version::since_v2")]
    pub stops_at_conflict: bool,
    /// That of `OpenPortableProducer`, or 0. It keeps a gateway's callers out of others' sessions.
    #[serde(default, with = "crate::version::since_v2")]
    pub secret: u64,
    /// The leader replaces them, unless a gateway sent the request.
    #[serde(default, with = "crate::version::since_v5")]
    pub authors: BatchAuthors,
}

/// The result of an [`Append`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendResult {
    pub timestamp: Timestamp,
    /// One for each record, in order.
    pub outcomes: Vec<AppendOutcome>,
}

/// Names a workload in a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkloadRef {
    Key {
        app: AppId,
        key: String,
    },
    /// For agents only.
    Index(WorkloadIndex),
}

/// Reads return at least one record if one exists, and at most `limit` records or about 1 MiB.
/// They include stored records from before the audit horizon, which replays need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkloadQuery {
    /// Returns `Workload`.
    Describe,
    /// Returns `Inputs`.
    Inputs { from: InputOffset, limit: u32 },
    /// Returns `Outputs`. At the tail, waits up to `wait` for an output.
    Outputs { from: OutputOffset, limit: u32, wait: Duration },
    /// Returns `Outputs`, from the first retained one whose input offset is at least `from`.
    OutputsOfInputs { from: InputOffset, limit: u32 },
    /// Returns `Offset`: the final count of inputs stamped at or before `time`. They may not all
    /// be processed yet. `None` selects the start of the audit horizon.
    OffsetAtTime { time: Option<Timestamp> },
    /// Returns `Snapshot`: the latest whose `next_input_offset` is at most `offset`.
    SnapshotAtOrBefore { offset: InputOffset },
    /// Returns `Snapshot`: the earliest whose `next_input_offset` is at least `offset`.
    SnapshotAtOrAfter { offset: InputOffset },
    /// Returns `Bytes`.
    Chunk { offset: ChunkOffset },
    /// Returns `Outputs`: all those of the input that was saved at `offset` and `timestamp`. Returns
    /// `NotProcessed` if that input is still waiting after `wait`. A redriven input has the outputs
    /// of its last copy.
    OutputsOfInput { offset: InputOffset, timestamp: Timestamp, wait: Duration },
    /// Returns `LiveState`, after every input that was saved before the request.
    LiveState { argument: Bytes },
    /// Returns `UnexpiredOffset`: the first offset of `log`, at or after `from`, that is inside the
    /// audit horizon. An output's age counts from its commit.
    FirstUnexpired { log: LogKind, from: u64 },
    /// Returns `Origins`, from the first input in `from..end` that has one.
    Origins { from: InputOffset, end: InputOffset },
    /// Like `Inputs`, but includes those that trims have kept for open faults, and skips trimmed ones.
    FaultInputs { from: InputOffset, limit: u32 },
    /// Returns `Outputs`, with the rejections that trims have kept. Skips trimmed ones.
    FaultOutputs { from: OutputStart, limit: u32 },
    /// Returns `Deltas`: the first ones that end after `after` and at or before `through`, if any.
    Deltas { after: InputOffset, through: InputOffset },
}

/// The start of a read of a workload's outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputStart {
    /// The first output whose input offset is at least this.
    Input(InputOffset),
    Output(OutputOffset),
}

/// One of a workload's two logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogKind {
    Inputs,
    Outputs,
}

/// The first output of a subscription to one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubscriptionStart {
    /// The oldest retained output.
    Earliest,
    /// The next output to commit.
    Latest,
    At(OutputSequence),
    /// Needs format version 2. Refused with `PositionLost` if a rewind has removed the position.
    Resume(OutputPosition),
}

impl From<OutputPosition> for SubscriptionStart {
    /// A shard names a history only once format version 2 is active.
    fn from(position: OutputPosition) -> Self {
        position.history.map_or(Self::At(position.sequence), |_| Self::Resume(position))
    }
}

/// The result of a [`ShardRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardResponse {
    Producer(ProducerId),
    Appended(AppendResult),
    Workload(Option<Box<WorkloadInfo>>),
    Inputs(InputBatch),
    Outputs(OutputBatch),
    Offset(InputOffset),
    Snapshot(Option<SnapshotRecord>),
    Bytes(Bytes),
    Deployments(Vec<Deployment>),
    Workloads(Vec<WorkloadInfo>),
    Status(Box<ShardStatus>),
    /// `next_sequence`, `history` and `epochs` are the [`OutputPosition`] after `outputs`.
    Subscription {
        outputs: KeyedOutputBatch,
        next_sequence: OutputSequence,
        #[serde(default, with = "crate::version::since_v2")]
        history: Option<BranchId>,
        #[serde(default, with = "crate::version::since_v4")]
        epochs: Vec<Epoch>,
    },
    Keys(Vec<KeyStatus>),
    NotProcessed,
    LiveState {
        offset: InputOffset,
        outcome: crate::live_query::QueryOutcome,
    },
    UnexpiredOffset(u64),
    Kafka(Box<KafkaResponse>),
    Application(Box<ApplicationStatus>),
    /// In ascending order of offset.
    Origins(Vec<(InputOffset, InputOrigin)>),
    Delivered(DeliveryReceipt),
    RedriveCounts(crate::metadata::RedriveSummary),
    #[serde(rename = "Import")]
    Prefix(crate::idempotency_prefix::PrefixStatus),
    Deltas(crate::delta::DeltaBatch),
    ModuleRange(crate::blob::BlobRange),
    /// The read waits for the archive, which is answering. Its response follows under the same id.
    InProgress,
    Imported(crate::import::ImportReceipt),
    /// Since version 5. Has the id of the connection's first subscription at this leader. Except for
    /// `excluded`, that subscription and the later ones have received all their outputs before `position`.
    IdlePosition {
        position: crate::history::OutputPosition,
        excluded: Vec<crate::RequestId>,
    },
    Tables(Box<crate::table::InstalledTables>),
}

/// A workload's committed position and the nodes that serve it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkloadInfo {
    pub app: AppId,
    pub key: String,
    pub index: WorkloadIndex,
    pub input_tail: InputOffset,
    pub position: Position,
    /// The deployment that governs input 0.
    pub initial_deployment: DeploymentId,
    pub boundaries: Vec<Boundary>,
    /// The `next_input_offset` of the latest snapshot, or 0.
    pub snapshot_offset: InputOffset,
    /// The last commit of a step, or the input that ended the last idle period if that is later.
    pub last_progress_at: Timestamp,
    pub shard_time: Timestamp,
    pub owner: Option<NodeId>,
    pub standby: Option<NodeId>,
    pub log_leader: NodeId,
    pub log_replicas: Vec<NodeId>,
    #[serde(default, with = "crate::version::since_v2")]
    pub pause: Option<Pause>,
    /// In ascending order of offset.
    #[serde(default, with = "crate::version::since_v2")]
    pub skips: Vec<Skip>,
    /// In ascending order of offset.
    #[serde(default, with = "crate::version::since_v2")]
    pub open_faults: Vec<FaultRange>,
    /// Every fault below this offset is redriven or dismissed.
    #[serde(default, with = "crate::version::since_v2")]
    pub closed_fault_offset: InputOffset,
    /// The exception to `closed_fault_offset`: faults that version 1 committed here are open. From its
    /// start, so are the messages without a copy that a deployment of version 2 rejected.
    #[serde(default, with = "crate::version::since_v2")]
    pub untracked_fault_range: std::ops::Range<InputOffset>,
    /// Whether a deployment after `position.deployment` governs new inputs.
    #[serde(default, with = "crate::version::since_v2")]
    pub has_newer_deployment: bool,
    /// `None` if no input waits.
    #[serde(default, with = "crate::version::since_v3")]
    pub wait: Option<InputWait>,
    /// The end of the latest delta, or 0.
    #[serde(default, with = "crate::version::since_v5")]
    pub delta_offset: InputOffset,
    /// `None` if no agent has reported its load to the leader.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub cost: Option<usage::WorkloadCost>,
    /// The time from which a legal hold keeps the history.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub held_from: Option<Timestamp>,
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub deletion: Option<crate::deletion::Deletion>,
    /// The earliest deadline of a pending timer for which the shard has not appended an input yet.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub next_timer_deadline: Option<Timestamp>,
}

impl WorkloadInfo {
    /// The size at which a page of workloads ends.
    pub const PAGE_BYTES: u32 = 4 << 20;

    /// Returns about the encoded size of the parts that grow with the workload's history. Both ends
    /// of a listing compute it, so it is part of the protocol.
    pub fn estimate_size_bytes(&self) -> usize {
        const ITEM_BYTES: usize = 32;
        let failures = self.boundaries.iter().filter_map(|boundary| match &boundary.verdict {
            Some(MigrationVerdict::Failed { reason }) => Some(reason),
            _ => None,
        });
        let reasons = failures.chain(self.skips.iter().map(|skip| &skip.reason));
        ITEM_BYTES * (self.boundaries.len() + self.skips.len())
            + reasons.map(String::len).sum::<usize>()
    }
}

/// A shard's replicated counters and its leader's measurements.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard_time: Timestamp,
    pub horizon_start: Timestamp,
    pub retention: Retention,
    /// The latest installed deployment, by application id.
    pub deployments: Vec<DeploymentId>,
    pub workload_count: u64,
    pub input_count: u64,
    pub processed_input_count: u64,
    pub output_count: u64,
    pub rejection_count: u64,
    pub refused_step_count: u64,
    /// Refused steps whose chain hash differed from the committed one at the same offset.
    pub divergence_count: u64,
    pub last_divergence_at: Option<Timestamp>,
    pub failed_migration_count: u64,
    /// The inputs that this leader saw processed, by the time from their timestamp to the commit
    /// of their step. Bucket `i` ends at [`get_latency_bucket_bound`]`(i)` and excludes lower ones.
    pub latency_counts: Vec<u64>,
    /// The most processed inputs after any workload's latest snapshot.
    pub max_snapshot_lag: u64,
    /// The age of the oldest latest snapshot that has processed inputs after it.
    pub oldest_snapshot_age: Duration,
    /// Agents that hold a lease.
    pub agents: Vec<NodeId>,
    /// Suspicions of an agent since this leader was elected.
    pub hedge_count: u64,
    /// Ended leases and moves because of load since this leader was elected.
    pub move_count: u64,
    /// The ten workloads with waiting inputs that are longest without progress, and that of each
    /// application's oldest input, in the order of their last progress.
    pub lagging_workloads: Vec<WorkloadInfo>,
    /// What the leader's node and the shard's agents delay or refuse.
    #[serde(default, with = "crate::version::since_v2")]
    pub throttles: Vec<crate::throttle::Throttle>,
    /// The agents that have lost their workloads because they are slow.
    #[serde(default, with = "crate::version::since_v2")]
    pub degradations: Vec<crate::delay::Degradation>,
    /// By application id.
    #[serde(default, with = "crate::version::since_v2")]
    pub applications: Vec<ApplicationStatus>,
    /// `None` if the leader's release does not measure them.
    #[serde(default, with = "crate::version::since_v3")]
    pub waits: Option<Vec<Wait>>,
    #[serde(default, with = "crate::version::since_v3")]
    pub producer_warnings: crate::kafka::warnings::ProducerWarnings,
    /// Present while the pause in which a restored cluster starts lasts in this shard.
    #[serde(default, with = "crate::version::since_v3")]
    pub restore_pause: Option<crate::restore_pause::RestoreStatus>,
    /// Those of `agents` that have yet to load the modules that were the latest at their start.
    #[serde(default, with = "crate::version::since_v4")]
    pub starting_agents: Vec<NodeId>,
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub load: Option<Box<usage::ShardLoad>>,
}

/// The length of [`ShardStatus::latency_counts`].
pub const LATENCY_BUCKET_COUNT: usize = 40;
const FIRST_LATENCY_BOUND_US: u64 = 100;

/// Returns the upper bound of a latency bucket: 100 us times 2^(`index` / 2).
pub fn get_latency_bucket_bound(index: usize) -> Duration {
    Duration::from_micros(FIRST_LATENCY_BOUND_US).mul_f64((index as f64 / 2.0).exp2())
}

/// Returns the first bucket whose bound is at least `latency`, or the last bucket.
#[inline]
pub fn select_latency_bucket(latency: Duration) -> usize {
    let latency_us = latency.as_micros().min(u32::MAX.into()) as u64;
    let squared_ratio = latency_us.pow(2).div_ceil(FIRST_LATENCY_BOUND_US.pow(2));
    (squared_ratio.next_power_of_two().ilog2() as usize).min(LATENCY_BUCKET_COUNT - 1)
}
