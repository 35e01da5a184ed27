//! What a replica stores besides its entries. The field order is a stored format.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    LogIndex, Term,
    replication::{LogPosition, MembershipVersion, ReplicaId},
    version::since_v2,
};

use crate::{generations::PeerGenerations, stop_token::StopTokens};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VotingState {
    pub replica: ReplicaId,
    pub term: Term,
    pub vote: Option<ReplicaId>,
}

/// Part of every [`crate::Write`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    pub voting: VotingState,
    pub commit_index: LogIndex,
    /// Detects a checkpoint that is older than the entries that were released for it.
    pub last_index: LogIndex,
    pub(crate) generation: u64,
    pub write_sequence: u64,
    /// Version 1 wrote this state without a proof, so no mark proves it.
    pub(crate) is_comparing: bool,
    pub(crate) peer_generations: PeerGenerations,
    #[serde(default, with = "since_v2")]
    pub data_loss: Option<DataLoss>,
    #[serde(default, with = "since_v2")]
    pub(crate) stop_tokens: StopTokens,
    /// The index at which a leader contradicted a committed entry.
    #[serde(default, with = "since_v2")]
    pub conflict_index: Option<LogIndex>,
}

impl HardState {
    pub fn new(replica: ReplicaId) -> Self {
        Self {
            voting: VotingState { replica, term: Term(0), vote: None },
            commit_index: LogIndex(0),
            last_index: LogIndex(0),
            generation: 0,
            write_sequence: 0,
            is_comparing: false,
            peer_generations: PeerGenerations::default(),
            data_loss: None,
            stop_tokens: StopTokens::default(),
            conflict_index: None,
        }
    }
}

/// A node's knowledge that it lacks writes that it once acknowledged. It lasts until the replica
/// holds a committed membership that names its new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DataLoss {
    /// The host's mark is ahead of the disk's log.
    RolledBack,
    /// The state is missing or damaged. `removal` is the membership that last removed the node from
    /// the group, or the default.
    Erased { removal: MembershipVersion },
}

/// A replica's latest durable write. The caller keeps it outside the data directory, and stores it
/// before it sends the messages that waited for that write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub replica: ReplicaId,
    pub(crate) generation: u64,
    pub write_sequence: u64,
    pub last_position: LogPosition,
    /// The stored commit index lags by one write. This one lets a restarted process detect a conflict
    /// with the last entries that it acknowledged to a client.
    #[serde(default, with = "since_v2")]
    pub committed: LogPosition,
}
