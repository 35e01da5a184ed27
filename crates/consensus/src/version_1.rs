//! The restart rule of format version 1, as far as its nodes and its disks require it.
//!
//! There, a replica without a proof keeps its id by a *comparison* with every other voter. It treats
//! the highest term as already voted, and the highest log position as a *floor*: it votes only for
//! logs that reach the floor, and campaigns once its own does. Each comparison starts a *generation*
//! of the id, which every peer records. Peers refuse earlier generations, so a mark that is left on
//! another host cannot resume the id.
//!
//! This release answers comparisons and checks generations. It compares when its caller asks, and
//! while a version 1 peer, which takes no part in a recovery, leaves the group without a leader.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    NodeId, Term,
    replication::{
        DiskState, EntryKind, GroupMessage, LogPosition, Membership, MembershipVersion, RaftBody,
        RaftMessage, ReplicaId, ReplicaSummary,
    },
};

use crate::{Mark, RaftNode, Tick, node::Role};

const MAX_RECORDED_PEERS: usize = 16;
/// Marks a comparison that repeats an earlier one of the same generation.
const NO_PROPOSED_GENERATION: u64 = 0;

/// The latest generation of each peer, and the nonce of the comparison that proposed it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PeerGenerations(Vec<(ReplicaId, u64, Option<u64>)>);

impl PeerGenerations {
    fn get_record(&self, replica: ReplicaId) -> (u64, Option<u64>) {
        let record = self.0.iter().find(|(peer, ..)| *peer == replica);
        record.map_or((0, None), |&(_, generation, nonce)| (generation, nonce))
    }

    fn insert_record(&mut self, record: (ReplicaId, u64, Option<u64>)) {
        self.0.retain(|(peer, ..)| *peer != record.0);
        self.0.push(record);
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
struct Comparison {
    /// The id that the comparison returns to, and its proposed generation.
    replica: ReplicaId,
    generation: u64,
    /// The newest membership that any summary names, and its voters.
    version: MembershipVersion,
    required: BTreeSet<NodeId>,
    replied: BTreeSet<NodeId>,
    highest_term: Term,
    floor: LogPosition,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Generations {
    own: u64,
    peers: PeerGenerations,
    comparison: Option<Box<Comparison>>,
    floor: Option<LogPosition>,
    /// The ticks since a leader's last message or the last comparison.
    waiting_ticks: u32,
}

impl Generations {
    pub fn new(own: u64, peers: PeerGenerations) -> Self {
        Self { own, peers, comparison: None, floor: None, waiting_ticks: 0 }
    }

    pub fn get_own_generation(&self) -> u64 {
        self.own
    }

    pub fn get_peer_generations(&self) -> &PeerGenerations {
        &self.peers
    }

    pub fn is_below_floor(&self) -> bool {
        self.floor.is_some()
    }

    pub fn reaches_floor(&self, position: LogPosition) -> bool {
        self.floor.is_none_or(|floor| position >= floor)
    }

    pub fn record_durable_mark(&mut self, mark: Mark) {
        self.floor.take_if(|floor| mark.generation == self.own && mark.last_position >= *floor);
    }

    pub fn record_leader_contact(&mut self) {
        (self.comparison, self.waiting_ticks) = (None, 0);
    }

    pub fn cancel_comparison(&mut self) {
        self.comparison = None;
    }

    /// Takes the generation of the id `next`, and drops the comparison and the floor of `previous`.
    ///
    /// A new id has generation 0, which no peer records. Otherwise the ids of many restarts would
    /// evict each other's records, and each repeated record would discard a vote of a recovery.
    pub fn switch_id(&mut self, previous: ReplicaId, next: ReplicaId) {
        if self.own > self.peers.get_record(previous).0 {
            self.peers.insert_record((previous, self.own, None));
        }
        self.own = self.peers.get_record(next).0;
        (self.comparison, self.floor, self.waiting_ticks) = (None, None, 0);
    }

    /// Returns `message` with its sender's generation. The recorded generations precede a
    /// membership, so that a later voter knows them, and a vote, so that a candidate outside a
    /// comparison discards the vote that the comparing replica has forgotten.
    pub fn wrap_message(
        &self,
        own_id: ReplicaId,
        message: RaftMessage,
    ) -> impl Iterator<Item = GroupMessage> {
        // A replica with a stop token sends under its next id, whose generation `switch_id` will take.
        let generation =
            if message.from == own_id { self.own } else { self.peers.get_record(message.from).0 };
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

pub(crate) fn summarize_absent_replica(removal: &Membership) -> ReplicaSummary {
    let voters = removal.voters.iter().map(|voter| voter.get_node()).collect();
    ReplicaSummary { version: removal.version, voters, ..ReplicaSummary::default() }
}

impl RaftNode {
    /// Returns whether `message` is of its sender's latest generation, and is not the announcement
    /// of that generation, which has term 0.
    pub(crate) fn admit_generation(&mut self, generation: u64, message: &RaftMessage) -> bool {
        let (recorded, _) = self.generations.peers.get_record(message.from);
        let is_absent =
            matches!(&message.body, RaftBody::VoteResponse(vote) if vote.disk == DiskState::Absent);
        if generation < recorded && !is_absent {
            let fence = GroupMessage::Fenced { replica: message.from, generation: recorded };
            self.outbox.messages.push((message.from.get_node(), fence));
            return false;
        } else if generation > recorded {
            self.record_generation(message.from, generation, None);
        }
        message.term != Term(0)
    }

    fn record_generation(&mut self, replica: ReplicaId, generation: u64, nonce: Option<u64>) {
        self.generations.peers.insert_record((replica, generation, nonce));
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

    pub(crate) fn handle_version_1_message(&mut self, peer: NodeId, message: GroupMessage) {
        match message {
            GroupMessage::Compare { replica, generation, nonce } if replica.get_node() == peer => {
                self.answer_comparison(replica, generation, nonce);
            }
            GroupMessage::Summary { nonce, summary }
                if Some(nonce) == self.get_comparison_nonce() =>
            {
                self.merge_summary(peer, summary);
            }
            GroupMessage::Fenced { replica, generation } => self.handle_fence(replica, generation),
            _ => {}
        }
    }

    fn answer_comparison(&mut self, replica: ReplicaId, generation: u64, nonce: u64) {
        if generation > self.generations.peers.get_record(replica).0 {
            self.record_generation(replica, generation, Some(nonce));
        }
        let record = self.generations.peers.get_record(replica);
        let reply = if record == (generation, Some(nonce)) || generation == NO_PROPOSED_GENERATION {
            GroupMessage::Summary { nonce, summary: self.build_summary() }
        } else {
            GroupMessage::Fenced { replica, generation: record.0 }
        };
        // An old image of `replica` has also forgotten this replica's generation.
        let report =
            GroupMessage::Fenced { replica: self.voting.replica, generation: self.generations.own };
        self.outbox
            .messages_after_sync
            .extend([report, reply].map(|message| (replica.get_node(), message)));
    }

    /// Reports uncommitted entries only if this node can come to lead, or no voter could reach them.
    fn build_summary(&self) -> ReplicaSummary {
        let is_promoted = self.log.get_latest_membership().voters.contains(&self.voting.replica);
        let can_lead = is_promoted || self.is_voter() || self.find_comparable_id().is_some();
        ReplicaSummary {
            term: self.voting.term,
            last_position: if can_lead {
                self.log.get_last_position()
            } else {
                self.log.get_committed_position()
            },
            version: self.get_membership().version,
            voters: self.list_electorate().into_iter().map(ReplicaId::get_node).collect(),
        }
    }

    fn handle_fence(&mut self, replica: ReplicaId, generation: u64) {
        let state = &mut self.generations;
        if state
            .comparison
            .as_ref()
            .is_some_and(|own| own.replica == replica && own.generation <= generation)
        {
            self.start_comparison(generation + 1);
        } else if replica == self.voting.replica && generation > state.own {
            state.own = generation;
            self.retire_id();
        } else if replica.get_node() != self.get_node_id()
            && generation > self.generations.peers.get_record(replica).0
            // A learner or an old image can lack the membership that names `replica`.
            && (self.get_membership().has_member(replica) || self.find_unconfirmed_reason().is_some())
        {
            self.record_generation(replica, generation, None);
        }
    }

    /// Returns the id that a comparison would return to, if this replica has another one and its data.
    pub fn find_comparable_id(&self) -> Option<ReplicaId> {
        self.find_own_voter().filter(|_| !self.is_voter() && self.restart.get_data_loss().is_none())
    }

    fn get_comparison_nonce(&self) -> Option<u64> {
        let comparison = self.generations.comparison.as_ref()?;
        Some(self.restart.get_nonce() ^ comparison.generation.rotate_left(32))
    }

    pub(crate) fn tick_comparison(&mut self, tick: &Tick) {
        let state = &mut self.generations;
        state.waiting_ticks = state.waiting_ticks.saturating_add(1);
        let (waiting_ticks, timeout_ticks) = (state.waiting_ticks, tick.timeouts.quorum_ticks);
        if self.is_stopping() {
        } else if self.generations.is_below_floor() && waiting_ticks > 4 * timeout_ticks {
            // The floor can be an uncommitted entry whose only holder has since lost its disk.
            self.retire_id();
        } else if tick.has_version_1_peer && waiting_ticks > timeout_ticks {
            self.compare_with_peers();
        }
    }

    /// Starts or repeats a comparison, as a tick does beside a version 1 peer and without a leader.
    pub fn compare_with_peers(&mut self) {
        let (Some(comparison), Some(nonce)) =
            (&self.generations.comparison, self.get_comparison_nonce())
        else {
            return self.start_comparison(self.generations.own + 1);
        };
        let Comparison { replica, generation, .. } = **comparison;
        let requests = (comparison.required.difference(&comparison.replied))
            .map(|node| (*node, GroupMessage::Compare { replica, generation, nonce }));
        self.outbox.messages_after_sync.extend(requests);
    }

    fn start_comparison(&mut self, generation: u64) {
        let previous = self.generations.comparison.take();
        let Some(replica) = self.find_comparable_id().filter(|_| self.is_participating()) else {
            return;
        };
        // Every known voter is asked at once. One that is asked later can learn the generation from
        // a peer first, and then fences it in each attempt.
        let (version, required) =
            previous.map(|known| (known.version, known.required)).unwrap_or_default();
        let (replied, highest_term, floor) = Default::default();
        let generation = generation.max(self.generations.peers.get_record(replica).0 + 1);
        let comparison =
            Comparison { replica, generation, version, required, replied, highest_term, floor };
        self.generations.comparison = Some(comparison.into());
        self.merge_summary(self.get_node_id(), self.build_summary());
        if self.generations.comparison.is_some() {
            self.compare_with_peers();
        }
    }

    fn merge_summary(&mut self, node: NodeId, summary: ReplicaSummary) {
        let Some(comparison) = &mut self.generations.comparison else { return };
        comparison.replied.insert(node);
        comparison.highest_term = comparison.highest_term.max(summary.term);
        comparison.floor = comparison.floor.max(summary.last_position);
        if summary.version > comparison.version {
            (comparison.version, comparison.required) = (summary.version, BTreeSet::new());
        }
        if summary.version == comparison.version {
            comparison.required.extend(summary.voters);
        }
        if comparison.required.is_subset(&comparison.replied) {
            let Comparison { replica, generation, highest_term, floor, .. } = **comparison;
            self.assume_id(replica);
            self.become_follower(self.voting.term.max(highest_term), None);
            self.voting.vote = Some(replica);
            (self.generations.own, self.generations.floor) = (generation, Some(floor));
        }
    }
}
