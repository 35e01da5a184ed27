//! The commands of a shard's Raft log.
//!
//! An entry is a version marker, a proposed timestamp and concatenated [`Command`] encodings. The
//! first entry in a version activates that version in the shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, NodeId, WorkloadIndex,
    agent::Placement,
    cluster::Retention,
    deployment::Deployment,
    input_digest::InputDigest,
    shard::Append,
    step::{SnapshotPart, StepBatch},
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
    /// A leader's first command. Later outputs and producer ids differ from any that a rewind lost.
    BeginBranch {
        nonce: u32,
    },
    /// Follows a known rewind. Later output sequences and producer ids exceed all that it lost.
    /// `override_count` is the group's current one.
    BeginEpoch {
        override_count: u32,
    },
}
