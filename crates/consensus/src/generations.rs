//! The generations of replica ids, which peers of release 0.2 check and stored hard states hold.
//!
//! In format version 1, a replica without a proof kept its id and started a new *generation* of it,
//! which every peer recorded. Peers refuse earlier generations, so a mark that is left on another host
//! cannot resume the id. This release starts no generation: a new id has generation 0.

use serde::{Deserialize, Serialize};
use tailfold_protocol::replication::{
    DiskState, EntryKind, GroupMessage, Membership, RaftBody, RaftMessage, ReplicaId,
};

use crate::{RaftNode, node::Role};

const MAX_RECORDED_PEERS: usize = 16;

/// The latest generation of each peer. The third field is unused, and part of the stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PeerGenerations(Vec<(ReplicaId, u64, Option<u64>)>);

impl PeerGenerations {
    fn get_generation(&self, replica: ReplicaId) -> u64 {
        self.0.iter().find(|(peer, ..)| *peer == replica).map_or(0, |record| record.1)
    }

    fn insert_record(&mut self, replica: ReplicaId, generation: u64) {
        self.0.retain(|(peer, ..)| *peer != replica);
        self.0.push((replica, generation, None));
    }

    /// Evicts the records above the limit, first the oldest ones of ids outside `membership`.
    fn evict_records(&mut self, membership: &Membership) {
        let records = &mut self.0;
        while records.len() > MAX_RECORDED_PEERS {
            records.remove(
                records.iter().position(|(peer, ..)| !membership.has_member(*peer)).unwrap_or(0),
            );
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Generations {
    own: u64,
    peers: PeerGenerations,
}

impl Generations {
    pub fn new(own: u64, peers: PeerGenerations) -> Self {
        Self { own, peers }
    }

    pub fn get_own_generation(&self) -> u64 {
        self.own
    }

    pub fn get_peer_generations(&self) -> &PeerGenerations {
        &self.peers
    }

    /// Takes the generation of the id `next`, and records that of `previous`.
    ///
    /// A new id has generation 0, which no peer records. Otherwise the ids of many restarts would
    /// evict each other's records, and each repeated record would discard a vote of a recovery.
    pub fn switch_id(&mut self, previous: ReplicaId, next: ReplicaId) {
        if self.own > self.peers.get_generation(previous) {
            self.peers.insert_record(previous, self.own);
        }
        self.own = self.peers.get_generation(next);
    }

    /// Returns `message` with its sender's generation. The recorded generations precede a
    /// membership, so that a later voter knows them, and a vote, so that a candidate discards the
    /// vote of an earlier generation.
    pub fn wrap_message(
        &self,
        own_id: ReplicaId,
        message: RaftMessage,
    ) -> impl Iterator<Item = GroupMessage> {
        // A replica with a stop token sends under its next id, whose generation `switch_id` will take.
        let generation =
            if message.from == own_id { self.own } else { self.peers.get_generation(message.from) };
        let needs_records = !self.peers.0.is_empty()
            && match &message.body {
                RaftBody::Append { entries, .. } => {
                    entries.iter().any(|entry| entry.kind == EntryKind::Membership)
                }
                body => matches!(body, RaftBody::Compacted { .. } | RaftBody::VoteResponse(_)),
            };
        let (records, recipient) =
            (if needs_records { &self.peers.0[..] } else { &[] }, message.to);
        (records.iter().filter(move |(peer, ..)| peer.node_index != recipient.node_index))
            .map(|&(replica, generation, _)| GroupMessage::Fenced { replica, generation })
            .chain([GroupMessage::Raft { generation, message }])
    }
}

impl RaftNode {
    /// Returns whether `message` is of its sender's latest generation.
    pub(crate) fn admit_generation(&mut self, generation: u64, message: &RaftMessage) -> bool {
        let recorded = self.generations.peers.get_generation(message.from);
        let is_absent =
            matches!(&message.body, RaftBody::VoteResponse(vote) if vote.disk == DiskState::Absent);
        if generation < recorded && !is_absent {
            let fence = GroupMessage::Fenced { replica: message.from, generation: recorded };
            self.outbox.messages.push((message.from.get_node(), fence));
            return false;
        } else if generation > recorded {
            self.record_generation(message.from, generation);
        }
        true
    }

    fn record_generation(&mut self, replica: ReplicaId, generation: u64) {
        self.generations.peers.insert_record(replica, generation);
        // An unconfirmed replica receives all of its peers' records with each vote. One that it had
        // evicted would be new again, and would discard a vote in every election.
        if self.find_unconfirmed_reason().is_none() {
            self.generations.peers.evict_records(self.log.get_committed_membership());
        }
        self.outbox.request_write();
        // The replica can have forgotten its acknowledgements and its vote, and a recovery must not
        // take its id for retired.
        match &mut self.role {
            Role::Leader(leader) => {
                leader.reset_progress(replica, self.log.get_last_position().index)
            }
            Role::Candidate(election) => election.discard_vote(replica),
            Role::Follower { .. } => {}
        }
    }

    pub(crate) fn handle_fence(&mut self, replica: ReplicaId, generation: u64) {
        if replica == self.voting.replica && generation > self.generations.own {
            self.generations.own = generation;
            self.retire_id();
        } else if replica.get_node() != self.get_node_id()
            && generation > self.generations.peers.get_generation(replica)
            // A learner or an old image can lack the membership that names `replica`.
            && (self.get_membership().has_member(replica) || self.find_unconfirmed_reason().is_some())
        {
            self.record_generation(replica, generation);
        }
    }
}
