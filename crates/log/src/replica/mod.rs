//! One group's replica on this node: its Raft state, its service and its store.
//!
//! # Invariants
//!
//! - A replica that is comparing its disk with its peers neither sends nor handles Raft messages.
//! - Only a confirmed replica campaigns, and only a leader's service answers requests.
//! - Each write carries the whole hard state, atomically with its entries, so the stored commit
//!   index never exceeds the stored log.

mod announcements;
mod apply;
mod checkpoints;
mod clock;
mod confirmation;
mod hard_state;
mod leadership;
mod membership;
mod recovery;
mod transfer_attempts;

use std::time::Duration;

use rand::RngExt;
use tailfold_protocol::{
    GroupId, LogIndex, NodeId, Term,
    replication::{
        EntryKind, FollowerStatus, GroupMessage, RaftBody, RaftMessage, ReplicaId, ReplicaStatus,
        ReplicaSummary,
    },
};
use tailfold_storage::wal::{Entry, Record};

use self::{
    checkpoints::CheckpointState,
    clock::GroupClock,
    confirmation::{Confirmation, PeerGenerations},
    leadership::LeadershipState,
};
pub use self::{
    clock::TimeReference,
    hard_state::{HardState, StoredGroup},
    recovery::{OpenedStore, open_store},
};
use crate::{
    consensus::{Candidacy, OutgoingMessage, RaftNode, VotingState},
    lane::{DurableWrite, LaneState, Mark, TICKS_PER_SECOND},
    service::Service,
};

/// A follower with more unapplied bytes than this would stall clients if it became the leader.
const MAX_UNAPPLIED_BYTES_TO_LEAD: u64 = 4 << 20;

/// How long one sign of lag counts. Leaders send one at least every tick.
const CATCH_UP_MEMORY: Duration = Duration::from_millis(200);

pub struct Replica {
    group: GroupId,
    raft: RaftNode,
    /// `None` only while a checkpoint replaces it.
    service: Option<Box<dyn Service>>,
    /// The leading term that the service last saw.
    service_term: Option<Term>,
    confirmation: Confirmation,
    generation: u64,
    peer_generations: PeerGenerations,
    /// The latest durable write, as a mark.
    durable_mark: Option<Mark>,
    written_state: Option<VotingState>,
    /// Something other than the voting state and the entries requires a write.
    is_dirty: bool,
    /// The pending write after which a restart recovers the applied membership.
    membership_write_sequence: Option<u64>,
    /// The WAL holds entries that are not part of the log.
    must_discard_entries: bool,
    checkpoints: CheckpointState,
    leadership: LeadershipState,
    clock: GroupClock,
    tick_count: u64,
}

impl Replica {
    pub fn get_raft(&self) -> &RaftNode {
        &self.raft
    }

    pub fn get_service(&mut self) -> &mut dyn Service {
        self.service.as_deref_mut().expect("a replica has a service between calls")
    }

    pub fn build_summary(&self) -> ReplicaSummary {
        self.raft.build_summary()
    }

    pub fn build_status(&mut self, lane: &LaneState) -> ReplicaStatus {
        // A node that has a learner has given up the id under which it votes. One outside the
        // placement stays listed, because the remaining voters would look like the complete group.
        let placement = lane.get_placement(self.group);
        let learners = &self.raft.get_membership().learners;
        let mut voters = self.raft.list_voter_nodes();
        voters.retain(|node| {
            !placement.contains(node) || learners.iter().all(|learner| learner.get_node() != *node)
        });
        ReplicaStatus {
            group: self.group,
            term: self.raft.get_term(),
            leader: self.raft.get_leader(),
            voters,
            applied_index: self.raft.get_applied_index(),
            unconfirmed_reason: self.explain_unconfirmed_state(),
            corruption: self.describe_corruption(),
            decode_failure: self.checkpoints.decode_failure.clone(),
        }
    }

    /// Handles any message but `Removed` and `Report`, which are for the lane.
    pub fn handle_peer_message(
        &mut self,
        lane: &mut LaneState,
        peer: NodeId,
        message: GroupMessage,
    ) {
        match message {
            GroupMessage::Raft { generation, message } if message.from.get_node() == peer => {
                self.handle_raft_message(lane, generation, message);
            }
            GroupMessage::Compare { replica, generation, nonce } if replica.get_node() == peer => {
                self.handle_compare(lane, replica, generation, nonce);
            }
            GroupMessage::Summary { nonce, summary } => self.handle_summary(peer, nonce, summary),
            GroupMessage::Fenced { replica, generation } => {
                self.handle_fence(lane, replica, generation);
            }
            GroupMessage::Join { replica, version } if replica.get_node() == peer => {
                self.handle_join(lane, replica, version);
            }
            GroupMessage::RequestSeal { index } => self.propose_seal(index),
            _ => {}
        }
    }

    fn handle_raft_message(&mut self, lane: &mut LaneState, generation: u64, message: RaftMessage) {
        if !self.admit_raft_message(lane, generation, &message) {
            return;
        }
        let is_behind = match &message.body {
            RaftBody::Append { previous, entries, commit_index } => {
                !entries.is_empty() && previous.index + (entries.len() as u64) < *commit_index
            }
            body => matches!(body, RaftBody::Compacted { .. }),
        };
        if is_behind {
            lane.catching_up_until = lane.now.monotonic + CATCH_UP_MEMORY;
        }
        let is_refused = match message.body {
            RaftBody::Append { .. } => self.is_backlogged(lane),
            RaftBody::TimeoutNow => !self.can_campaign(lane),
            _ => false,
        };
        if !is_refused && let Some(index) = self.raft.handle_message(message) {
            self.checkpoints.require_checkpoint(index, self.raft.get_commit_index());
        }
    }

    pub fn handle_peer_disconnection(&mut self, peer: NodeId) {
        self.raft.handle_disconnection(peer);
    }

    /// Counts only committed entries. The others wait for a commit that can require this follower
    /// to accept a further one.
    fn is_backlogged(&self, lane: &LaneState) -> bool {
        let uncommitted_bytes = self.raft.get_log().count_bytes_after(self.raft.get_commit_index());
        self.raft.get_unapplied_bytes() - uncommitted_bytes
            > 2 * lane.get_config().max_unapplied_bytes
    }

    fn can_campaign(&self, lane: &LaneState) -> bool {
        self.is_confirmed() && self.checkpoints.can_apply() && !lane.is_stopping()
    }

    /// A replica that cannot apply entries can still hold the only log that wins an election. After
    /// a long time without a leader it campaigns, replicates that log and hands over.
    fn must_share_log(&self, lane: &LaneState) -> bool {
        let leaderless_ticks =
            self.raft.get_leaderless_ticks().map_or(self.tick_count, |ticks| ticks as u64);
        self.is_confirmed() && !lane.is_stopping() && leaderless_ticks >= 2 * TICKS_PER_SECOND
    }

    pub fn tick(&mut self, lane: &mut LaneState) {
        self.tick_count += 1;
        if self.is_backlogged(lane) {
            lane.catching_up_until = lane.now.monotonic + CATCH_UP_MEMORY;
        }
        self.tick_confirmation(lane);
        self.tick_announcements(lane);
        self.tick_membership(lane);
        self.tick_leadership(lane);
        self.tick_checkpoints(lane);
        let preferred_leader = lane.get_placement(self.group).first();
        let candidacy = match self.can_campaign(lane) {
            false if self.must_share_log(lane) => Candidacy::Normal,
            false => Candidacy::Ineligible,
            true if preferred_leader == Some(&lane.get_node_id()) => Candidacy::Preferred,
            true => Candidacy::Normal,
        };
        self.raft.tick(candidacy, lane.get_rotation(self.group), &mut lane.random);
    }

    fn build_mark(&self, write_sequence: u64) -> Mark {
        Mark {
            replica: self.raft.get_replica_id(),
            generation: self.generation,
            write_sequence,
            last_position: self.raft.get_log().get_last_position(),
        }
    }

    /// Queues this poll's WAL records and Raft messages.
    pub fn flush_output(&mut self, lane: &mut LaneState) {
        self.queue_write(lane);
        let status = FollowerStatus {
            can_lead: self.can_campaign(lane)
                && self.raft.get_unapplied_bytes() <= MAX_UNAPPLIED_BYTES_TO_LEAD,
            is_backlogged: self.is_backlogged(lane),
        };
        let (group, generation, is_comparing) = (self.group, self.generation, self.is_comparing());
        self.raft.take_messages(status, |OutgoingMessage { message, requires_durability }| {
            let peer = message.to.get_node();
            if is_comparing || peer == lane.get_node_id() {
                return;
            }
            let mut send_message = |message| match requires_durability {
                true => lane.writes.defer_message(peer, group, message),
                false => lane.peers.queue_message(peer, group, message),
            };
            if can_change_membership(&message.body) {
                self.peer_generations.build_reports(message.to).for_each(&mut send_message);
            }
            send_message(GroupMessage::Raft { generation, message });
        });
    }

    fn queue_write(&mut self, lane: &mut LaneState) {
        let group = self.group;
        let (first_index, entries) = self.raft.take_unwritten_entries();
        let entries: Vec<_> = (entries.zip(first_index.0..))
            .map(|(entry, index)| Entry {
                index: LogIndex(index),
                term: entry.term,
                kind: entry.kind as u8,
                data: entry.data.clone(),
            })
            .collect();
        let voting = self.raft.get_voting_state();
        let has_new_vote = self.written_state.replace(voting) != Some(voting);
        if !(std::mem::take(&mut self.is_dirty) || has_new_vote || !entries.is_empty()) {
            return;
        }
        if std::mem::take(&mut self.must_discard_entries) {
            lane.writes.push_record(Record::DiscardEntries { group });
        }
        if !entries.is_empty() {
            lane.writes.push_record(Record::Entries { group, entries });
        }
        let mark = self.build_mark(lane.writes.get_write_sequence());
        let hard_state = HardState {
            voting,
            commit_index: self.raft.get_commit_index(),
            last_index: mark.last_position.index,
            generation: self.get_highest_generation(),
            write_sequence: mark.write_sequence,
            is_comparing: self.is_comparing(),
            peer_generations: self.peer_generations.clone(),
        };
        lane.writes.push_record(StoredGroup::Active(hard_state).build_record(group));
        lane.writes.push_completion(DurableWrite { group, term: voting.term, mark });
    }

    pub fn handle_durable_write(&mut self, write: &DurableWrite) {
        self.membership_write_sequence.take_if(|sequence| *sequence <= write.mark.write_sequence);
        if write.mark.replica == self.raft.get_replica_id() {
            self.raft.handle_durable_write(write.term, write.mark.last_position);
            self.durable_mark = Some(write.mark);
            self.complete_catch_up();
        }
    }
}

/// Returns whether the recipient can obtain a membership from `body`, or from the checkpoint that it names.
fn can_change_membership(body: &RaftBody) -> bool {
    match body {
        RaftBody::Append { entries, .. } => {
            entries.iter().any(|entry| entry.kind == EntryKind::Membership)
        }
        body => matches!(body, RaftBody::Compacted { .. }),
    }
}

/// Returns a replica id that this node has not used before, barring a 32-bit collision.
fn generate_replica_id(lane: &mut LaneState) -> ReplicaId {
    let incarnation = lane.random.random_range(ReplicaId::INITIAL_INCARNATION + 1..=u32::MAX);
    ReplicaId { node_index: lane.get_node_id().index, incarnation }
}
