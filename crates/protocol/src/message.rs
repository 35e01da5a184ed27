//! The top-level message of every frame.

use serde::{Deserialize, Serialize};

use crate::{
    Error, GroupId, NodeId, RequestId, Term,
    access::Token,
    agent::AgentMessage,
    cluster::{ClusterMap, KnownPlacements},
    codec::{EncodeError, scope::Scope},
    metadata::{MetadataRequest, MetadataResponse},
    replication::ReplicationMessage,
    shard::{ShardRequest, ShardResponse},
    version::FormatVersion,
};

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
    /// Asks any lane for the cluster map, now and whenever its version differs from `known_version`.
    /// A lane with an older map sends it back to a gateway, which answers once.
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
    /// Since version 4. From a client, on connection and when a placement changes. It keeps a group's
    /// former sole voter, which runs from an old disk, from serving that client.
    KnownPlacements(KnownPlacements),
    /// Since version 5. The following messages in this direction belong to this stream of a connection that
    /// a lane's leaders share. The transport consumes it.
    SelectStream(u32),
    /// Since version 5. Ends the selected stream in both directions.
    CloseStream,
    /// Since version 5. From a log node to another, or to a peer that watches the map. It replaces
    /// a message that holds a map.
    MapUpdate(Box<crate::map_update::MapUpdate>),
}

/// Why a message was not encoded for a peer with an older wire version.
#[derive(Debug, PartialEq, Eq)]
pub enum UnsupportedMessage {
    /// The sender must answer its own request `id` with `error`.
    Request { id: RequestId, error: Error },
    /// The sender failed to check the wire version, and must close the connection.
    Other(EncodeError),
}

impl Message {
    /// Appends the encoding for a peer of `version` to `buffer`. A response that the peer could not
    /// decode is replaced by an error that says so.
    pub fn encode_for_peer(
        &self,
        version: FormatVersion,
        buffer: &mut Vec<u8>,
    ) -> Result<(), UnsupportedMessage> {
        // A change without one of its fields would be another change.
        let is_lossless = matches!(self, Self::Request { request: Request::Metadata(_), .. });
        let Err(error) = Scope { version, is_lossless }.encode_into(self, buffer) else {
            return Ok(());
        };
        match *self {
            Self::Request { id, .. } => {
                Err(UnsupportedMessage::Request { id, error: error.into_refusal(version) })
            }
            Self::Response { id, result: Ok(_) } => {
                let result = Err(Error::InvalidRequest(format!(
                    "the response contains {error}, which wire version {version} lacks; upgrade \
                     this client"
                )));
                Self::Response { id, result }.encode_for_peer(version, buffer)
            }
            _ => Err(UnsupportedMessage::Other(error)),
        }
    }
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
    /// Returns `Backup`.
    Backup(crate::backup::BackupRequest),
    /// Like `ShardRequest::DeliverMessages`, but a follower passes it to its leader and returns the
    /// response. For log nodes only.
    ForwardMessages(crate::relay::Delivery),
    /// Since version 5. Returns `Blob` from the node's store, without consensus. For log nodes only.
    ReadBlob {
        digest: crate::Digest,
        offset: u64,
        length: u32,
    },
    /// Since version 5. To a shard's leader.
    AccessLog(crate::access_log::AccessRequest),
}

/// The result of a successful [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Shard(ShardResponse),
    Metadata(MetadataResponse),
    LaneStatus(crate::replication::LaneStatus),
    Done,
    /// `None` if the leader's node has no archive.
    Backup(Option<Box<crate::backup::BackupStatus>>),
    Blob(crate::blob::BlobRange),
    AccessLog(crate::access_log::AccessPage),
}
