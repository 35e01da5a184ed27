//! Messages between a shard's leader and its agents.
//!
//! The leader opens one connection to each agent of the shard and pushes inputs. A push
//! is only an optimization: the leader skips inputs for a slow agent, an agent discards inputs
//! that it cannot buffer, and the agent reads any gap from the shard's store. Large transfers use
//! a second connection, which the agent opens.
//!
//! An input can arrive before it is committed. Steps that depend on it go to the same leader, whose
//! log puts them after it. When the connection ends, the agent must discard everything that depends
//! on an input which it does not know to be committed.
//!
//! Assignments are not part of a step's condition, so a lost or stale one affects availability,
//! never output content.

mod load;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::load::{
    AgentLoad, FoldUsage, LOAD_SAMPLE_INTERVAL, LOAD_SMOOTHING_TIME, OwnerTable, ShardUsage,
    URGENT_QUEUE_DELAY_US, WorkloadUsage,
};
use crate::{
    AppId, DeploymentId, Error, InputOffset, LaneId, NodeId, Term, Timestamp, WorkloadIndex,
    define_batch,
    delta::{Delta, DeltaBatch},
    deployment::{Boundary, Deployment},
    pause::{Revision, Skip},
    records::{InputBatch, InputRecord},
    step::{Position, SnapshotPart, SnapshotRecord, StepBatch, StepVerdict},
};

/// The longest time between two reports of an agent to a leader.
pub const LEASE_RENEWAL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(500);
/// The largest [`AgentMessage::UploadRequest`].
pub const UPLOAD_GRANT_BYTES: u32 = crate::limits::MAX_CHUNK_BYTES as u32;

/// A message about one shard, in either direction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AgentMessage {
    /// From the leader, first on its connection. Ends every earlier assignment in the shard.
    /// `address` and `lane` are the target of the agent's bulk connection.
    Hello {
        term: Term,
        address: String,
        lane: LaneId,
        /// Changes with each known rewind, after which an instance can hold lost inputs.
        #[serde(default, with = "crate::version::since_v2")]
        override_count: u32,
    },
    /// From the leader: deployments that it has not yet sent on this connection, oldest first.
    Deployments(Vec<(AppId, Deployment)>),
    /// From the leader. An agent answers a batch with an input or an assignment by a report.
    Feed(FeedBatch),
    /// From the agent, on either connection. `from` is the first input that the agent lacks, or
    /// `None` if it has no instance. The answer's inputs end at `end` or near `limit_bytes`.
    HistoryRequest {
        workload: WorkloadIndex,
        from: Option<InputOffset>,
        end: InputOffset,
        limit_bytes: u32,
        /// Whether no producer and no query waits for the answer.
        #[serde(default, with = "crate::version::since_v3")]
        is_bulk: bool,
        #[serde(default, with = "crate::version::since_v5")]
        accepts_deltas: bool,
    },
    /// From the leader, on the connection of the request.
    History { workload: WorkloadIndex, result: Result<Box<RestoreData>, Error> },
    /// From the agent. Renews its lease.
    Report(Report),
    /// From the agent, on either connection.
    Upload { workload: WorkloadIndex, part: SnapshotPart },
    /// From the agent, for each [`FeedItem::Query`].
    QueryReply(crate::live_query::QueryReply),
    /// From the leader, once on each connection: the shard stores the deltas of steps.
    DeltasEnabled,
    /// From the leader: a deployment that it installs once its agents have sent [`Notice::ModuleLoaded`].
    UpcomingDeployment { app: AppId, deployment: Box<Deployment> },
    /// From the agent, after [`Self::DeltasEnabled`]: asks to upload `size_bytes` of large snapshots, up
    /// to [`UPLOAD_GRANT_BYTES`]. It replaces the application's earlier request. One that `is_urgent`
    /// needs no bulk budget.
    UploadRequest { app: AppId, size_bytes: u32, is_urgent: bool },
    /// From the leader, on the connection of the request.
    UploadGrant { app: AppId },
    /// From the leader: it reads reports only at this interval, so one in each interval suffices. Zero,
    /// as on a new connection, asks for each report at once.
    ReportInterval(std::time::Duration),
    /// From the leader, on each connection and after each change, before any assignment that depends on it.
    InstalledTables { app: AppId, tables: Box<crate::table::InstalledTables> },
    /// From the leader: a set that it is about to install. If the set `is_awaited`, the leader first waits
    /// for [`Notice::TablesLoaded`].
    UpcomingTables { app: AppId, record: Box<crate::table::TableRecord>, is_awaited: bool },
}

/// One event that a leader pushes to an agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedItem<'a> {
    /// A proposed or committed input of an assigned workload.
    Input {
        workload: WorkloadIndex,
        #[serde(borrow)]
        input: InputRecord<'a>,
    },
    /// The recipient's own step committed.
    StepCommitted {
        workload: WorkloadIndex,
        next_input_offset: InputOffset,
        #[serde(default, with = "crate::version::since_v3")]
        timer_count: u32,
    },
    /// The recipient's own step, which would have advanced the workload to `end`, was refused.
    /// `position` is the committed position.
    StepRefused {
        workload: WorkloadIndex,
        verdict: StepVerdict,
        end: InputOffset,
        position: Position,
        #[serde(default, with = "crate::version::since_v3")]
        end_timer_count: u32,
    },
    /// Another agent's step committed.
    Progress {
        workload: WorkloadIndex,
        position: Position,
        is_snapshot_point: bool,
        /// Whether a delta covers the step or will, so that a standby need not fold it.
        #[serde(default, with = "crate::version::since_v5")]
        is_tracked: bool,
    },
    /// Starts or updates an assignment. The agent answers with [`Notice::Ready`].
    Assign(Box<Assignment>),
    Release(WorkloadIndex),
    /// Asks for a snapshot regardless of replay cost, because the latest one is old.
    SnapshotRequest(WorkloadIndex),
    /// One of the recipient's snapshot chunks committed.
    ChunkStored {
        size_bytes: u32,
        #[serde(default, with = "crate::version::since_v2")]
        app: Option<AppId>,
    },
    /// Every input on this connection that is stamped at or before this time is committed.
    CommittedThrough(Timestamp),
    /// Asks the owner for an [`AgentMessage::QueryReply`].
    Query(crate::live_query::LiveQuery),
    /// Asks an agent without inputs for a report, to measure its answer time.
    Probe,
    /// The delta of another agent's step, before its [`FeedItem::Progress`].
    Delta {
        workload: WorkloadIndex,
        #[serde(borrow)]
        delta: Delta<'a>,
    },
    /// The recipient's delta was stored, and the deltas have a gap or have outgrown their snapshot.
    SnapshotDue(WorkloadIndex),
}

define_batch!(FeedBatch of FeedItem);

/// What an agent does for one workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentRole {
    /// An owner sends steps. Any other assignee folds up to the committed position only.
    pub is_owner: bool,
    pub takes_snapshots: bool,
}

/// What an agent needs to start folding a workload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub workload: WorkloadIndex,
    pub role: AssignmentRole,
    pub app: AppId,
    /// The deployment that governs input 0.
    pub initial_deployment: DeploymentId,
    /// Every boundary below `input_tail`. A new boundary causes a new assignment.
    pub boundaries: Vec<Boundary>,
    /// The committed position.
    pub position: Position,
    /// Includes the inputs that were sent before their commit, and excludes those behind a pause.
    pub input_tail: InputOffset,
    /// Results that were computed under another revision and are not committed are invalid.
    #[serde(default, with = "crate::version::since_v2")]
    pub revision: Revision,
    /// In ascending order of offset.
    #[serde(default, with = "crate::version::since_v2")]
    pub skips: Vec<Skip>,
    #[serde(default, with = "crate::version::since_v2")]
    pub key: String,
    /// The offset of the latest snapshot.
    #[serde(default, with = "crate::version::since_v4")]
    pub snapshot_offset: InputOffset,
}

/// The start of what an agent needs to reach a workload's input tail.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RestoreData {
    /// The latest snapshot, if restoring it is cheaper than replay from the agent's offset.
    pub snapshot: Option<SnapshotRecord>,
    /// The snapshot's chunks if it is small, otherwise none.
    pub chunks: Vec<Bytes>,
    /// The first inputs after the deltas or the snapshot, or from the agent's offset.
    pub inputs: InputBatch,
    /// Lead from the snapshot or the agent's offset toward `inputs`, which are empty if more follow.
    /// `None` if the workload has never had deltas, or the agent has declined them.
    #[serde(default, with = "crate::version::since_v5")]
    pub deltas: Option<DeltaBatch>,
}

/// An agent's steps and flow control state for one shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The total size of the feed batches that the agent has handled on this connection.
    pub acknowledged_bytes: u64,
    /// Whether the agent has lagged on more than one workload for some time.
    pub is_saturated: bool,
    pub steps: StepBatch,
    pub notices: Vec<Notice>,
    /// The applications that `is_saturated` applies to.
    #[serde(default, with = "crate::version::since_v2")]
    pub saturated_apps: Vec<AppId>,
    /// The standbys that have fallen too far behind to take snapshots, until their next [`Notice::Ready`].
    #[serde(default, with = "crate::version::since_v4")]
    pub lagging_standbys: Vec<WorkloadIndex>,
    /// Whether the agent has yet to load the modules that were the latest at its start.
    #[serde(default, with = "crate::version::since_v4")]
    pub is_starting: bool,
    /// The most CPU time that one recent iteration of the agent's event loop has used.
    #[serde(default, with = "crate::version::since_v4")]
    pub iteration_cpu_us: u32,
    /// The latest sample, unless an earlier report had it.
    #[serde(default, with = "crate::version::since_v5")]
    pub load: Option<AgentLoad>,
    /// With each lease renewal after work, and more often under load.
    #[serde(default, with = "crate::version::since_v5")]
    pub usage: Option<Box<ShardUsage>>,
    /// The estimated size of each application's instances and buffers in all shards, every 2 s.
    #[serde(default, with = "crate::version::since_v5")]
    pub application_memory_bytes: Option<Vec<(AppId, u64)>>,
    /// Whether the agent has folded an input on its arrival, so that the leader can wait for such steps.
    #[serde(default, with = "crate::version::since_v5")]
    pub has_immediate_steps: bool,
}

/// An event that an agent reports to a leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The agent has folded the workload up to its committed position.
    Ready(WorkloadIndex),
    /// A restore and replay of the workload would take too long for a takeover.
    StandbyNeeded(WorkloadIndex),
    /// For leaders of release 0.4 only.
    Load(Load),
    /// The agent stops when the leader closes the connection.
    Stopping,
    /// Inputs of `app` are late because they are expensive or exceed its share of the resource
    /// `throttled`, so a second owner would not help. Repeated with each lease renewal.
    Busy { app: AppId, throttled: Option<crate::throttle::ThrottledResource> },
    /// The agent has evicted the assignment, and has discarded an item of the workload.
    AssignmentNeeded(WorkloadIndex),
    /// The workload needs the module of `deployment`, which no node can load.
    InvalidModule {
        workload: WorkloadIndex,
        revision: Revision,
        deployment: DeploymentId,
        reason: String,
    },
    /// Repeated with each lease renewal.
    Utilization(Utilization),
    /// The agent has compiled the module of an [`AgentMessage::UpcomingDeployment`], or has found it invalid.
    ModuleLoaded { app: AppId, deployment: DeploymentId },
    /// The workload has continued from deltas that lead to another state than their inputs do.
    WrongState(WorkloadIndex),
    /// The agent has the blocks of an awaited [`AgentMessage::UpcomingTables`], or lacks the memory for them.
    TablesLoaded { app: AppId, set_id: crate::table::TableSetId },
}

/// How much of one resource an agent uses for all its shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResourceUse {
    pub permille: u32,
    /// The application that uses the most.
    pub largest_app: Option<AppId>,
}

/// How full an agent is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Utilization {
    /// Of one core, for the new inputs and the queries of the workloads that the agent owns.
    pub fold_time: ResourceUse,
    /// Of its memory budget.
    pub memory: ResourceUse,
}

/// Which of a shard's agents own an application's workloads, from the fewest to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spread {
    /// One agent in the preferred leader's zone, for all shards that this node leads in one lane.
    Lane,
    /// One home agent in that zone. A new application starts here.
    #[default]
    Shard,
    /// All home agents in that zone.
    Zone,
    /// All home agents.
    All,
}

impl Spread {
    pub const VALUES: [Self; 4] = [Self::Lane, Self::Shard, Self::Zone, Self::All];

    pub fn get_wider(self) -> Option<Self> {
        Self::VALUES.get(self as usize + 1).copied()
    }

    pub fn get_narrower(self) -> Option<Self> {
        Some(Self::VALUES[(self as usize).checked_sub(1)?])
    }
}

/// Fold time in microseconds per second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The sum over all shards of the agent.
    pub total: u32,
    /// The costliest workloads that the agent owns in this shard, costliest first.
    pub hottest: Vec<(WorkloadIndex, u32)>,
}

/// A shard's replicated choice of agents, which lets a new leader keep every workload where it
/// is. It affects availability, never output content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The agents that hold a lease, in ascending order.
    pub agents: Vec<NodeId>,
    /// The single workloads that a leader of release 0.4 has moved.
    pub overrides: std::collections::BTreeMap<WorkloadIndex, NodeId>,
    /// The applications for which a leader of release 0.4 has set a spread.
    #[serde(default, with = "crate::version::since_v2")]
    pub spreads: std::collections::BTreeMap<AppId, Spread>,
    /// The applications that use other agents than the shard's default one.
    #[serde(default, with = "crate::version::since_v5")]
    pub owner_tables: std::collections::BTreeMap<AppId, OwnerTable>,
}
