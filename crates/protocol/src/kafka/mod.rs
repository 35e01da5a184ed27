//! What gateways keep on the shards for Kafka clients: producer sequences and consumer groups.

pub mod history;
pub mod sequences;
pub mod warnings;

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use self::{
    sequences::{PartHeader, StreamReport},
    warnings::ProducerWarning,
};
use crate::{
    AppId, GroupId, NodeId, OutputSequence, Timestamp,
    records::{AppendBatch, WorkloadRefusal},
};

/// Another gateway can claim a consumer group that was not written for this long.
pub const COORDINATOR_LEASE: Duration = Duration::from_secs(5);
/// How often a gateway sends a [`GatewayHeartbeat`] to each shard.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway trusts its map for this long after the start of a round that a shard's leader answered.
/// It exceeds two rounds, because an unavailable shard delays the end of each.
pub const CONTACT_LIFETIME: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
const SHARD_BITS: u32 = 16;

/// A change that a gateway proposes. Each is idempotent, and names the response that it returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KafkaCommand {
    /// Returns `ProducerId`. `shard` is the recipient.
    AllocateProducerId { shard: GroupId },
    /// Returns `Stream`. From then on the shard refuses the parts of lower epochs, and the
    /// new parts of any pipeline other than `pipeline_id`.
    ResumeStream {
        stream: StreamId,
        epoch: i16,
        #[serde(default, with = "crate::version::since_v4")]
        pipeline_id: Option<u64>,
    },
    /// Returns `Done`, `DoneAtQuota` or `KeyConflict` once the part is saved, by this request or an
    /// earlier one.
    AppendPart(Part),
    /// Returns `Coordinator`, which is `candidate` unless another gateway holds the lease.
    /// A new group counts for `owner`.
    FindCoordinator {
        group: GroupKey,
        candidate: NodeId,
        #[serde(default, with = "crate::version::since_v3")]
        owner: Option<AppId>,
    },
    /// Like `FindCoordinator`, but returns `Group` to the coordinator and fences its earlier writes.
    LoadGroup {
        group: GroupKey,
        candidate: NodeId,
        #[serde(default, with = "crate::version::since_v3")]
        owner: Option<AppId>,
    },
    /// Renews the lease and returns `Done`, or returns `Fenced` if `coordinator` does not hold the
    /// group or `revision` is below the stored one.
    UpdateGroup { group: GroupKey, coordinator: NodeId, revision: u64, update: GroupUpdate },
    /// Like `ResumeStream`, and from then on the shard refuses the parts of `epoch` too.
    SealStream { stream: StreamId, epoch: i16 },
    /// Returns `Done`.
    RecordWarning(ProducerWarning),
    /// Returns `Done`. The batch of `epoch` before the wire sequence `end` is refused for its records.
    RecordRefusal { stream: StreamId, epoch: i16, end: u64 },
}

/// A linearizable read by a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KafkaQuery {
    /// Returns `Outputs`.
    LocateOutputs { app: AppId, target: OutputTarget },
    /// Returns `Groups`: those that have members or offsets.
    ListGroups { key_prefix: String },
    /// Returns `Refused` if `records` need a workload that `app` cannot have, and otherwise `Done`.
    CheckQuota { app: AppId, records: AppendBatch },
}

/// The result of a [`KafkaCommand`] or a [`KafkaQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KafkaResponse {
    Done,
    Fenced,
    ProducerId(KafkaProducerId),
    Stream(StreamReport),
    Coordinator(NodeId),
    Group(StoredGroup),
    Groups(Vec<GroupSummary>),
    Outputs(OutputLocation),
    /// Like `Done`, and the application can have no more workloads in the shard.
    DoneAtQuota,
    Refused(WorkloadRefusal),
    /// The recent heartbeats of the other gateways.
    Heartbeats(Vec<(NodeId, GatewayHeartbeat)>),
    /// Like `Done`, but a record of the part's batch reused an idempotency key and is not saved.
    KeyConflict,
}

/// What a gateway tells the other gateways through the shards' leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayHeartbeat {
    /// The shards that did not answer its previous heartbeat.
    pub unreachable_shard_count: u32,
    /// Whether it sends its Kafka clients to other gateways.
    pub is_isolated: bool,
    /// The version of the cluster map against which it checks tokens.
    #[serde(default, with = "crate::version::since_v4")]
    pub map_version: u64,
}

/// A count that follows the allocating shard's time in milliseconds, then that shard's id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct KafkaProducerId(pub i64);

impl KafkaProducerId {
    pub fn create_successor(self, shard: GroupId, time: Timestamp) -> Self {
        let count = ((self.0 >> SHARD_BITS) + 1).max(time.0 / 1000);
        Self(count << SHARD_BITS | i64::from(shard.0))
    }

    pub fn get_allocation_time(self) -> Timestamp {
        Timestamp((self.0 >> SHARD_BITS) * 1000)
    }
}

/// The records that one idempotent producer sends to one partition.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StreamId {
    pub app: AppId,
    /// The hash of the token's key prefix, so that no tenant can advance another's sequence.
    pub scope_hash: u64,
    pub producer: KafkaProducerId,
    pub partition: i32,
}

/// The records of one batch that belong to one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub stream: StreamId,
    pub header: PartHeader,
    pub records: AppendBatch,
    #[serde(default, with = "crate::version::since_v5")]
    pub author: Option<crate::author::Author>,
}

/// Names a consumer group. Tokens with different key prefixes see different outputs, so they never
/// share offsets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupKey {
    pub key_prefix: String,
    pub name: String,
}

/// The replicated state of a consumer group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredGroup {
    pub coordinator: NodeId,
    pub renewed_at: Timestamp,
    pub revision: u64,
    pub generation: GroupGeneration,
    pub offsets: GroupOffsets,
    /// The application of the token that created the group, if that is limited to one.
    #[serde(default, with = "crate::version::since_v3")]
    pub owner: Option<AppId>,
}

/// The members that a new coordinator waits for before it reassigns their partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupGeneration {
    pub id: i32,
    /// The id and the session timeout of each.
    pub members: Vec<(String, Duration)>,
    /// In the order of `members`.
    #[serde(default, with = "crate::version::since_v3")]
    pub rebalance_timeouts: Vec<Duration>,
    /// With these, a new coordinator continues the generation without a rebalance.
    #[serde(default, with = "crate::version::since_v3")]
    pub assignments: Option<Assignments>,
    /// The names of the applications that the members consume. Two stand for any larger number,
    /// because a token covers one or all.
    #[serde(default, with = "crate::version::since_v4")]
    pub member_apps: Vec<String>,
}

/// The result of a completed rebalance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignments {
    pub protocol: String,
    /// The client id and the assignment of each member, in the order of [`GroupGeneration::members`].
    pub members: Vec<(String, bytes::Bytes)>,
}

pub type GroupOffsets = BTreeMap<(AppId, GroupId), CommittedOffset>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedOffset {
    pub offset: i64,
    pub metadata: String,
}

/// The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupUpdate {
    pub generation: Option<GroupGeneration>,
    /// Applies before `offsets`.
    pub clears_offsets: bool,
    pub offsets: GroupOffsets,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSummary {
    pub name: String,
    pub coordinator: NodeId,
    /// The applications in which the group has offsets.
    pub apps: Vec<AppId>,
    /// See [`GroupGeneration::member_apps`].
    #[serde(default, with = "crate::version::since_v4")]
    pub member_apps: Vec<String>,
}

/// The position that [`KafkaQuery::LocateOutputs`] resolves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum OutputTarget {
    Earliest,
    /// The high watermark.
    Latest,
    /// A position before every output that was committed at or after the time.
    Time(Timestamp),
    /// Where a subscription starts that returns the application's outputs from the sequence on.
    Sequence(OutputSequence),
}

/// The public sequences of one application's outputs in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputLocation {
    pub first: OutputSequence,
    /// The sequence after the application's last output, and at least `first`.
    pub high_watermark: OutputSequence,
    /// `None` if the target is out of range.
    pub target: Option<OutputSequence>,
}
