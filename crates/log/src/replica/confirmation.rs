//! The restart rule: a replica does not trust its disk until something proves it current.
//!
//! An old disk image looks like a normal restart, and a replica that has forgotten an
//! acknowledgement or a vote can form a majority that loses committed entries. A starting replica
//! is confirmed in one of three ways.
//!
//! 1. Its [`Mark`] shows that the disk holds the last write that it acknowledged.
//! 2. It compares with every other voter. It then treats the highest term as already voted, and
//!    the highest log position as a floor: it votes only for logs that reach the floor, and is
//!    confirmed when its own does.
//! 3. A leader adds it as a learner under a new replica id, which has made no promises.
//!
//! Each comparison starts a new generation of the replica, which every peer records durably. Peers
//! refuse messages of earlier generations, so a mark left on another host cannot confirm an image
//! from before the replica ran elsewhere. A leader sends the recorded generations ahead of each
//! membership, so a later voter refuses them too.

use std::collections::BTreeSet;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    NodeId, Term,
    replication::{
        GroupMessage, LogPosition, MembershipVersion, RaftBody, RaftMessage, ReplicaId,
        ReplicaSummary,
    },
};

use super::{Replica, generate_replica_id};
use crate::lane::{LaneState, Mark};

/// A comparison that takes longer also asks to rejoin under a new id.
const REJOIN_DELAY_TICKS: u64 = 40;
const RECOMPARISON_INTERVAL_TICKS: u64 = 20;
/// A repeated comparison proposes nothing. A peer that has since returned with an old image knows the
/// generation without its nonce, and would refuse it.
const NO_PROPOSED_GENERATION: u64 = 0;
const MAX_RECORDED_PEERS: usize = 16;

pub enum Confirmation {
    Comparing(Box<Comparison>),
    /// `comparison` is repeated while there is no leader. The floor can be an uncommitted entry
    /// whose only holder has since lost its disk, and a later comparison is as valid as the first.
    CatchingUp {
        floor: LogPosition,
        comparison: Box<Comparison>,
    },
    Confirmed,
}

#[derive(Clone)]
pub struct Comparison {
    nonce: u64,
    generation: u64,
    /// The newest membership that any summary names, and its voters other than this node.
    version: MembershipVersion,
    required: BTreeSet<NodeId>,
    replied: BTreeSet<NodeId>,
    highest_term: Term,
    /// The last position that the replica's own mark records.
    marked_position: LogPosition,
    floor: LogPosition,
    start_tick: u64,
    rejoin_id: ReplicaId,
}

impl Comparison {
    fn merge_summary(&mut self, node: NodeId, summary: ReplicaSummary) {
        self.replied.insert(node);
        // If every peer has its data and none has the marked entry, that entry was never committed.
        if summary == ReplicaSummary::default() {
            self.floor = self.floor.max(self.marked_position);
        }
        self.highest_term = self.highest_term.max(summary.term);
        self.floor = self.floor.max(summary.last_position);
        if summary.version > self.version {
            self.version = summary.version;
            self.required.clear();
        }
        if summary.version == self.version {
            self.required.extend(summary.voters);
        }
    }

    fn list_missing_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.required.difference(&self.replied).copied()
    }
}

/// The latest generation of each peer, and the nonce of the comparison that proposed it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerGenerations(Vec<(ReplicaId, u64, Option<u64>)>);

impl PeerGenerations {
    fn get_record(&self, replica: ReplicaId) -> (u64, Option<u64>) {
        let record = self.0.iter().find(|(peer, ..)| *peer == replica);
        record.map_or((0, None), |&(_, generation, nonce)| (generation, nonce))
    }

    /// Returns the messages that tell `recipient` the generations of the other peers.
    pub fn build_reports(&self, recipient: ReplicaId) -> impl Iterator<Item = GroupMessage> {
        let records =
            self.0.iter().filter(move |(peer, ..)| peer.get_node() != recipient.get_node());
        records.map(|&(replica, generation, _)| GroupMessage::Fenced { replica, generation })
    }
}

impl Replica {
    pub fn is_confirmed(&self) -> bool {
        matches!(self.confirmation, Confirmation::Confirmed)
    }

    pub(super) fn is_comparing(&self) -> bool {
        matches!(self.confirmation, Confirmation::Comparing(_))
    }

    /// Includes a proposed generation, which some peers may have recorded already.
    pub(super) fn get_highest_generation(&self) -> u64 {
        match &self.confirmation {
            Confirmation::Comparing(comparison) => comparison.generation,
            _ => self.generation,
        }
    }

    /// Returns the mark that must be stored before this replica's next acknowledgement or vote.
    pub fn get_mark(&self) -> Option<Mark> {
        self.durable_mark.filter(|_| self.is_confirmed())
    }

    /// Decides at startup whether the disk, whose last write was `write_sequence`, is current.
    pub(super) fn check_mark(
        &mut self,
        lane: &mut LaneState,
        write_sequence: u64,
        was_comparing: bool,
        mark: Option<Mark>,
    ) {
        let disk = self.build_mark(write_sequence);
        let mark = mark.filter(|mark| mark.replica == disk.replica);
        if !was_comparing
            && mark.is_some_and(|mark| {
                mark.generation == disk.generation && mark.write_sequence <= disk.write_sequence
            })
        {
            self.durable_mark = Some(disk);
        } else if !self.has_membership() {
            // Without a membership there is nobody to compare with, and no data to keep.
            self.rejoin_as(generate_replica_id(lane));
        } else {
            let marked_position = mark.map(|mark| mark.last_position).unwrap_or_default();
            self.start_comparison(lane, self.generation + 1, marked_position);
        }
    }

    fn start_comparison(
        &mut self,
        lane: &mut LaneState,
        generation: u64,
        marked_position: LogPosition,
    ) {
        self.raft.step_down();
        let mut comparison = Box::new(Comparison {
            nonce: lane.random.random(),
            generation,
            version: MembershipVersion::default(),
            required: BTreeSet::new(),
            replied: BTreeSet::new(),
            highest_term: Term(0),
            marked_position,
            floor: LogPosition::default(),
            start_tick: self.tick_count,
            rejoin_id: generate_replica_id(lane),
        });
        comparison.merge_summary(lane.get_node_id(), self.build_summary());
        // Every known voter is asked at once. One that is asked later can learn the generation from
        // a peer first, and then fences it in each attempt.
        if let Confirmation::Comparing(previous) = &self.confirmation {
            comparison.required.extend(&previous.required);
        }
        self.confirmation = Confirmation::Comparing(comparison);
        // Peers record the new generation, so a restart must not resume the previous one.
        self.is_dirty = true;
    }

    pub(super) fn tick_confirmation(&mut self, lane: &mut LaneState) {
        self.complete_comparison();
        let is_due =
            self.is_leaderless() && self.tick_count.is_multiple_of(RECOMPARISON_INTERVAL_TICKS);
        let (generation, comparison) = match &mut self.confirmation {
            Confirmation::Comparing(comparison) => {
                if self.tick_count == comparison.start_tick + 1 {
                    // An old image forgets the generations that it proposed. With the clock, a late
                    // proposal of an earlier process rarely exceeds this one. Safety needs no clock.
                    comparison.generation =
                        comparison.generation.max(lane.now.wall.0.max(0) as u64);
                    self.is_dirty = true;
                }
                (comparison.generation, comparison)
            }
            Confirmation::CatchingUp { comparison, .. } if is_due => {
                if comparison.list_missing_nodes().next().is_none() {
                    comparison.replied.clear();
                    comparison.floor = LogPosition::default();
                    comparison.merge_summary(lane.get_node_id(), self.raft.build_summary());
                }
                (NO_PROPOSED_GENERATION, comparison)
            }
            _ => return,
        };
        for node in comparison.list_missing_nodes() {
            let replica = self.raft.get_replica_id();
            let message = GroupMessage::Compare { replica, generation, nonce: comparison.nonce };
            lane.writes.defer_message(node, self.group, message);
        }
    }

    /// Returns the id under which this replica may ask to join, if any.
    pub(super) fn get_joining_id(&self, placement: &[NodeId]) -> Option<ReplicaId> {
        let Confirmation::Comparing(comparison) = &self.confirmation else {
            return Some(self.raft.get_replica_id());
        };
        let is_overdue = self.tick_count - comparison.start_tick >= REJOIN_DELAY_TICKS;
        // Among three nodes a rejoin needs the same peers as the comparison. It also gives up an id
        // that can still be confirmed, so one damaged disk would then leave no majority for good.
        let own_node = self.raft.get_replica_id().get_node();
        let can_wait = placement.len() <= 3
            && comparison
                .list_missing_nodes()
                .chain([own_node])
                .all(|node| placement.contains(&node));
        (is_overdue && !can_wait).then_some(comparison.rejoin_id)
    }

    fn record_generation(&mut self, replica: ReplicaId, generation: u64, nonce: Option<u64>) {
        let records = &mut self.peer_generations.0;
        records.retain(|(peer, ..)| *peer != replica);
        if records.len() == MAX_RECORDED_PEERS {
            let membership = self.raft.get_membership();
            let unused = records.iter().position(|(peer, ..)| !membership.has_member(*peer));
            records.remove(unused.unwrap_or(0));
        }
        records.push((replica, generation, nonce));
        // The replica can have forgotten its acknowledgements and its vote.
        self.raft.reset_progress(replica);
        self.raft.discard_vote_of(replica);
        self.is_dirty = true;
    }

    pub(super) fn handle_compare(
        &mut self,
        lane: &mut LaneState,
        replica: ReplicaId,
        generation: u64,
        nonce: u64,
    ) {
        if generation > self.peer_generations.get_record(replica).0 {
            self.record_generation(replica, generation, Some(nonce));
        }
        let reply = match self.peer_generations.get_record(replica) {
            record
                if record == (generation, Some(nonce)) || generation == NO_PROPOSED_GENERATION =>
            {
                GroupMessage::Summary { nonce, summary: self.build_summary() }
            }
            (generation, _) => GroupMessage::Fenced { replica, generation },
        };
        // An old image of `replica` has also forgotten this replica's generation.
        let report = GroupMessage::Fenced {
            replica: self.raft.get_replica_id(),
            generation: self.generation,
        };
        for message in [report, reply] {
            lane.writes.defer_message(replica.get_node(), self.group, message);
        }
    }

    pub(super) fn handle_summary(&mut self, peer: NodeId, nonce: u64, summary: ReplicaSummary) {
        if let Confirmation::Comparing(comparison) | Confirmation::CatchingUp { comparison, .. } =
            &mut self.confirmation
            && comparison.nonce == nonce
        {
            comparison.merge_summary(peer, summary);
            self.complete_comparison();
        }
    }

    pub(super) fn handle_fence(
        &mut self,
        lane: &mut LaneState,
        replica: ReplicaId,
        generation: u64,
    ) {
        if replica != self.raft.get_replica_id() {
            return self.learn_peer_generation(replica, generation);
        }
        let (is_superseded, marked_position) = match &self.confirmation {
            Confirmation::Comparing(comparison) => {
                (generation >= comparison.generation, comparison.marked_position)
            }
            Confirmation::CatchingUp { comparison, .. } => {
                (generation > self.generation, comparison.marked_position)
            }
            Confirmation::Confirmed => (generation > self.generation, LogPosition::default()),
        };
        if is_superseded {
            tracing::info!(group = %self.group, generation, "a peer knows a later generation");
            self.start_comparison(lane, generation + 1, marked_position);
        }
    }

    /// A candidate that was removed from the group takes no part in a comparison, so it can hold a
    /// vote that its voter has forgotten. Each of its majorities includes a peer that knows the
    /// voter's new generation, and that peer reports it ahead of its own vote.
    fn report_peer_generations(&self, lane: &mut LaneState, candidate: ReplicaId) {
        for message in self.peer_generations.build_reports(candidate) {
            lane.writes.defer_message(candidate.get_node(), self.group, message);
        }
    }

    fn learn_peer_generation(&mut self, replica: ReplicaId, generation: u64) {
        // A learner or an old image may not have applied the membership that names `replica`.
        let is_relevant = self.raft.get_membership().has_member(replica)
            || !(self.raft.is_voter() && self.is_confirmed());
        if is_relevant && generation > self.peer_generations.get_record(replica).0 {
            self.record_generation(replica, generation, None);
        }
    }

    fn complete_comparison(&mut self) {
        if let Confirmation::Comparing(comparison) = &self.confirmation
            && comparison.list_missing_nodes().next().is_none()
        {
            self.generation = comparison.generation;
            self.raft.forfeit_votes(comparison.highest_term);
            self.confirmation = Confirmation::CatchingUp {
                floor: comparison.floor,
                comparison: comparison.clone(),
            };
            self.is_dirty = true;
        } else if let Confirmation::CatchingUp { floor, comparison } = &mut self.confirmation
            && comparison.list_missing_nodes().next().is_none()
            && comparison.floor < *floor
        {
            *floor = comparison.floor;
            // The replica is confirmed when this write is durable.
            self.is_dirty = true;
        }
    }

    pub(super) fn complete_catch_up(&mut self) {
        if let Confirmation::CatchingUp { floor, .. } = self.confirmation
            && let Some(mark) = self.durable_mark
            && mark.generation == self.generation
            && mark.last_position >= floor
        {
            tracing::debug!(group = %self.group, generation = self.generation, "replica confirmed");
            self.confirmation = Confirmation::Confirmed;
        }
    }

    fn rejoin_as(&mut self, replica: ReplicaId) {
        tracing::info!(group = %self.group, %replica, "rejoining under a new replica id");
        self.raft.change_replica_id(replica);
        (self.generation, self.durable_mark) = (0, None);
        self.confirmation = Confirmation::Confirmed;
    }

    /// Returns whether the restart rule lets this replica handle `message`.
    pub(super) fn admit_raft_message(
        &mut self,
        lane: &mut LaneState,
        generation: u64,
        message: &RaftMessage,
    ) -> bool {
        let (recorded_generation, _) = self.peer_generations.get_record(message.from);
        if generation < recorded_generation {
            let reply =
                GroupMessage::Fenced { replica: message.from, generation: recorded_generation };
            lane.peers.queue_message(message.from.get_node(), self.group, reply);
            return false;
        } else if generation > recorded_generation {
            self.record_generation(message.from, generation, None);
        }
        if matches!(message.body, RaftBody::Vote { .. }) {
            self.report_peer_generations(lane, message.from);
        }
        match (&self.confirmation, &message.body) {
            // Only a leader that has added the new id sends to it.
            (Confirmation::Comparing(comparison), _) if message.to == comparison.rejoin_id => {
                self.rejoin_as(message.to);
                true
            }
            (Confirmation::Comparing(_), _) => false,
            _ if message.to != self.raft.get_replica_id() => false,
            (Confirmation::CatchingUp { floor, .. }, RaftBody::Vote { last_position, .. }) => {
                last_position >= floor
            }
            _ => true,
        }
    }

    /// Trusts the disk because an operator has confirmed it.
    pub fn force_confirmation(&mut self) {
        if let Confirmation::Comparing(comparison) = &mut self.confirmation {
            comparison.required.clear();
            self.complete_comparison();
        }
        if let Confirmation::CatchingUp { floor, .. } = &mut self.confirmation {
            tracing::warn!(group = %self.group, "an operator confirmed the replica");
            *floor = LogPosition::default();
            self.complete_catch_up();
        }
    }

    pub fn explain_unconfirmed_state(&self) -> Option<String> {
        const OVERRIDE: &str = "`tailfold node force-confirm` trusts this disk, and loses acknowledged \
                                inputs if the disk is an old image";
        match &self.confirmation {
            Confirmation::Comparing(comparison) => {
                let nodes: Vec<_> =
                    comparison.list_missing_nodes().map(|node| node.to_string()).collect();
                Some(format!(
                    "nothing proves that the disk is current, and {} did not answer the \
                     comparison; start or reconnect them. If they are lost, {OVERRIDE}",
                    nodes.join(", ")
                ))
            }
            Confirmation::CatchingUp { floor, .. } => Some(format!(
                "the log ends at index {} and must reach term {}, index {} from a leader. If no \
                 replica holds that entry, {OVERRIDE}",
                self.raft.get_log().get_last_position().index,
                floor.term,
                floor.index
            )),
            // The group tolerates the loss of a node only once a restart would keep its new voter.
            Confirmation::Confirmed if self.raft.is_voter() => self
                .membership_write_sequence
                .map(|_| "a membership change is being written".into()),
            Confirmation::Confirmed => Some(
                "the replica is not a voter; it is promoted or deleted once a majority of the \
                 group's voters is running"
                    .into(),
            ),
        }
    }
}
