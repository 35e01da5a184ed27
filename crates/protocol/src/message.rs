//! The top-level message of every frame.

use serde::{Deserialize, Serialize};

use crate::{
    Error, GroupId, NodeId, RequestId, Term,
    access::Token,
    agent::AgentMessage,
    cluster::ClusterMap,
    metadata::{MetadataRequest, MetadataResponse},
    replication::ReplicationMessage,
    shard::{ShardRequest, ShardResponse},
};

/// The version of the wire protocol, sent once at the start of each connection.
pub const WIRE_VERSION: u16 = 1;

/// The content of one frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The first message on a connection with a client certificate.
    Authenticate(Token),
    Request {
        id: RequestId,
        group: GroupId,
        request: Request,
    },
    /// One response per request. A subscription has many, and ends at its first error.
    Response {
        id: RequestId,
        result: Result<Response, Error>,
    },
    /// A lane's announcement to its clients, on connection and when it starts to lead a group.
    Leaders(Vec<(GroupId, Term, NodeId)>),
    /// Asks any lane for the cluster map, now and whenever its version exceeds `known_version`.
    WatchClusterMap {
        known_version: u64,
    },
    /// Token hashes are included only for log nodes and gateways.
    ClusterMap(std::sync::Arc<ClusterMap>),
    /// Between a shard's leader and an agent.
    Agent {
        shard: GroupId,
        message: AgentMessage,
    },
    /// Between log nodes.
    Replication(ReplicationMessage),
}

/// A request to one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Shard(ShardRequest),
    Metadata(MetadataRequest),
    /// Answered by any lane about its own replicas, without consensus. The group is ignored.
    GetLaneStatus,
    /// Makes this node's unconfirmed replica of the group trust its disk. Can lose data.
    ForceConfirm,
    /// Makes this node's replica the only voter of a group whose majority is lost. Can lose data.
    ForceSoleVoter,
}

/// The result of a successful [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Shard(ShardResponse),
    Metadata(MetadataResponse),
    LaneStatus(crate::replication::LaneStatus),
    Done,
}
