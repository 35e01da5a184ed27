//! The commands of a shard's Raft log.
//!
//! An entry is a version marker, a proposed timestamp and concatenated [`Command`] encodings. The
//! first entry in a version activates that version in the shard. From version 2 an entry can be
//! compressed: see `entry_compression`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, DeploymentId, DirectiveId, NodeId, Timestamp, WorkloadIndex,
    agent::Placement,
    backup::Period,
    cluster::Retention,
    deployment::Deployment,
    effect::TimerId,
    idempotency_prefix::PrefixRef,
    input_digest::InputDigest,
    kafka::{KafkaCommand, Part},
    origin::Redrive,
    pause::{Directive, Revision},
    records::AppendBatch,
    relay::{Delivery, MessageId},
    replication::ReplicaId,
    shard::Append,
    step::{SnapshotPart, StepBatch},
};

use crate::{
    effects::{Directory, OutboundChannel},
    keys::FoundKeys,
    logged_step::LoggedStepBatch,
    workload_limit::WorkloadLimit,
};

/// One change to a shard's replicated state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Has no effect beyond its entry's timestamp.
    AdvanceTime,
    OpenProducer,
    /// The leader has checked each record's encoding, limits, shard and application.
    Append(Append),
    /// `agent` receives the verdicts. It is not part of any condition.
    Steps {
        agent: NodeId,
        steps: StepBatch,
    },
    Snapshot {
        agent: NodeId,
        workload: WorkloadIndex,
        part: SnapshotPart,
    },
    /// Ignored unless `deployment` is the next one of `app`.
    Deploy {
        app: AppId,
        deployment: Deployment,
        module: Bytes,
    },
    /// Ignored unless `map_version` exceeds that of the current retention.
    SetRetention {
        map_version: u64,
        retention: Retention,
    },
    SetPlacement(Placement),
    /// One step, with the digest of its inputs as the leader read them from its store.
    BacklogStep {
        agent: NodeId,
        step: StepBatch,
        stored_digest: InputDigest,
    },
    /// Replaces `Steps` in the log from format version 2.
    ShortenedSteps {
        agent: NodeId,
        steps: LoggedStepBatch,
    },
    /// A leader's first command. Later outputs and producer ids differ from any that a rewind lost.
    BeginBranch {
        nonce: u32,
        voters: Vec<ReplicaId>,
    },
    /// Follows a known rewind. Later output sequences and producer ids exceed all that it lost.
    /// `override_count` is the group's current one.
    BeginEpoch {
        override_count: u32,
    },
    /// An append with idempotency keys that the leader found. From format version 2, an `Append` has
    /// none that an earlier entry used.
    RetriedAppend {
        append: Append,
        found_keys: FoundKeys,
    },
    SetWorkloadLimit(WorkloadLimit),
    /// The leader has checked the records of a part like those of an `Append`.
    Kafka(KafkaCommand),
    /// The directives after `previous`, up to `last`, without those for other shards' keys. Ignored
    /// unless `previous` is the latest directive of `app`.
    Directives {
        app: AppId,
        previous: DirectiveId,
        last: DirectiveId,
        directives: Vec<Directive>,
    },
    /// Continues to apply a deployment or a resumption to the paused workloads of `app`.
    ReviewPauses {
        app: AppId,
    },
    /// An agent cannot load a module. Ignored unless the workload has `revision`.
    InvalidModule {
        workload: WorkloadIndex,
        revision: Revision,
        deployment: DeploymentId,
        reason: String,
    },
    Redrive(Redrive),
    /// Saves an input for each of `timers` that is pending and due.
    FireTimers {
        app: AppId,
        timers: Vec<(WorkloadIndex, TimerId)>,
    },
    /// The leader has checked each message's encoding, limits, shard and application.
    DeliverMessages(Delivery),
    /// Removes each channel's messages up to an id, which other shards had saved by `receipt_time`.
    RemoveMessages {
        receipts: BTreeMap<OutboundChannel, MessageId>,
        receipt_time: Timestamp,
    },
    /// `directory` has the applications of the cluster map `map_version`.
    SetDirectory {
        /// Whether `directory` has only the added applications.
        #[serde(default, with = "tailfold_protocol::version::since_v5")]
        is_partial: bool,
        directory: Directory,
        map_version: u64,
    },
    OpenPortableProducer {
        secret: u64,
    },
    /// Like `RetriedAppend`, for a Kafka producer's part.
    RetriedPart {
        part: Part,
        found_keys: FoundKeys,
    },
    /// The cluster map `map_version` has no restore pause.
    EndRestorePause {
        map_version: u64,
    },
    /// Pauses a workload that is part of a message loop. Ignored unless it has `revision`.
    PauseLoop {
        workload: WorkloadIndex,
        revision: Revision,
    },
    /// The restore pause of the cluster map `map_version` is draining.
    StartRestoreDrain {
        map_version: u64,
    },
    SetSlowdown(Period),
    /// The first command of an entry whose time is not confirmed. See `time_jumps`.
    MarkTimeUnconfirmed,
    /// The leader has checked the shard and the application.
    #[serde(rename = "RecordImport")]
    RecordPrefix {
        #[serde(rename = "import")]
        prefix: PrefixRef,
        file_hash: Option<u64>,
        #[serde(default, with = "tailfold_protocol::version::since_v5")]
        extension: Option<tailfold_protocol::idempotency_prefix::PrefixExtension>,
    },
    /// The leader has read that every output below `end` was committed before `horizon_start`.
    ExpireOutputs {
        horizon_start: Timestamp,
        end: tailfold_protocol::OutputSequence,
    },
    /// An agent has refolded deltas from which `workload` continued, with another result.
    PauseWrongState {
        workload: WorkloadIndex,
    },
    /// The leader has checked each record's encoding, limits and shard.
    Import(tailfold_protocol::import::ImportRequest),
    /// Ignored unless it is newer than the shard's holds.
    SetLegalHolds(crate::HoldUpdate),
    /// Ignored unless `update` continues from the shard's set of `app`. The group names its blobs.
    InstallTables {
        app: AppId,
        update: Box<tailfold_protocol::table::TableUpdate>,
    },
    /// The leader has found that no replay from a latest snapshot needs a set before `oldest_id`.
    BoundTables {
        app: AppId,
        oldest_id: tailfold_protocol::table::TableSetId,
    },
    /// The snapshots before that of a `BoundTables` with `floor` have expired.
    ReleaseTables {
        app: AppId,
        floor: tailfold_protocol::table::TableSetId,
    },
    /// Ignored if the workload is paused or has open faults.
    DeleteWorkload {
        app: AppId,
        key: String,
        map_version: u64,
    },
    /// Starts or continues the deletion that the cluster map has had since `deleted_at`.
    DeleteApplication {
        app: AppId,
        deleted_at: Timestamp,
    },
    /// Replaces the key of each deleted workload whose history has expired with its hash.
    EraseKeys(Vec<WorkloadIndex>),
    RecordAccesses(tailfold_protocol::access_log::AccessBatch),
}

impl Command {
    /// Returns the inputs that the command appends.
    pub fn get_records(&self) -> Option<&AppendBatch> {
        match self {
            Self::Append(append) | Self::RetriedAppend { append, .. } => Some(&append.records),
            Self::Kafka(KafkaCommand::AppendPart(part)) | Self::RetriedPart { part, .. } => {
                Some(&part.records)
            }
            _ => None,
        }
    }

    /// Returns the time of the other group's entry that caused the command. The command's entry is
    /// stamped later, so that the entries up to any time form a consistent state of the cluster.
    pub fn get_cause_time(&self) -> Option<Timestamp> {
        match self {
            Self::DeliverMessages(delivery) => Some(delivery.last_id.sent_at),
            Self::RemoveMessages { receipt_time, .. } => Some(*receipt_time),
            Self::DeleteApplication { deleted_at, .. } => Some(*deleted_at),
            Self::SetLegalHolds(update) => Some(update.changed_at),
            Self::Deploy { deployment, .. } => Some(deployment.created_at),
            Self::InstallTables { update, .. } => {
                Some(Timestamp(update.record.set.id.cast_signed()))
            }
            // From format version 2, these are at least the time of their change.
            Self::Directives { last: DirectiveId(micros), .. }
            | Self::StartRestoreDrain { map_version: micros }
            | Self::EndRestorePause { map_version: micros }
            | Self::SetRetention { map_version: micros, .. }
            | Self::DeleteWorkload { map_version: micros, .. }
            | Self::SetDirectory { map_version: micros, .. } => {
                Some(Timestamp(micros.cast_signed()))
            }
            _ => None,
        }
    }

    pub fn estimate_size_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 128;
        OVERHEAD_BYTES
            + match self {
                Self::Steps { steps, .. } | Self::BacklogStep { step: steps, .. } => {
                    steps.get_size_bytes()
                }
                Self::Snapshot { part: SnapshotPart::Chunk(bytes), .. }
                | Self::Deploy { module: bytes, .. } => bytes.len(),
                Self::InstallTables { update, .. } => {
                    update.record.contents.iter().map(Bytes::len).sum()
                }
                Self::DeliverMessages(delivery) => delivery.messages.get_size_bytes(),
                Self::FireTimers { timers, .. } => size_of_val(timers.as_slice()),
                Self::Redrive(redrive) => redrive.inputs.get_size_bytes(),
                Self::RecordAccesses(batch) => size_of_val(batch.as_slice()),
                Self::Import(request) => request.get_size_bytes(),
                _ => self.get_records().map_or(0, AppendBatch::get_size_bytes),
            }
    }
}
