//! Messages between the replicas of a group, and their status.

use serde::{Deserialize, Serialize};

use crate::{GroupId, LogIndex, NodeId, Term};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicationMessage {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaneStatus {
    pub available_disk_bytes: u64,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub term: Term,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub applied_index: LogIndex,
    /// Why the replica neither votes nor answers, and what resolves it. `None` when confirmed.
    pub unconfirmed_reason: Option<String>,
}
