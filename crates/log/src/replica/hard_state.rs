//! What the WAL stores for a group besides its entries.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    GroupId, LogIndex, Term,
    replication::{LogPosition, Membership, ReplicaId},
};
use tailfold_storage::wal::Record;

use super::confirmation::PeerGenerations;
use crate::{
    consensus::VotingState,
    server::{NodeError, decode_versioned, encode_versioned},
};

/// The log of an initial replica starts after this position. The log of a replica that joins later
/// starts before it, so that replica receives a checkpoint, and with it a membership, first.
pub const INITIAL_POSITION: LogPosition = LogPosition { term: Term(1), index: LogIndex(1) };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HardState {
    pub voting: VotingState,
    pub commit_index: LogIndex,
    /// Detects a checkpoint that is older than the entries that were released for it.
    pub last_index: LogIndex,
    pub generation: u64,
    pub write_sequence: u64,
    /// A write during a comparison has a new `write_sequence`, which no mark may take as proof.
    pub is_comparing: bool,
    pub peer_generations: PeerGenerations,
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
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredGroup {
    Active(HardState),
    /// The replica was deleted. The membership that excludes it leads a peer with an old disk to
    /// the group's current replicas.
    Removed(Membership),
}

impl StoredGroup {
    pub fn build_record(&self, group: GroupId) -> Record {
        Record::HardState { group, state: encode_versioned(self).into() }
    }

    pub fn decode(group: GroupId, bytes: &[u8]) -> Result<Self, NodeError> {
        decode_versioned(bytes, || format!("the hard state of group {group}"))
    }
}
