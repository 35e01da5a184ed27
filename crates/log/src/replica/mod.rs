//! One group's replica on this node: its Raft state, its service and its store.
//!
//! [`RaftNode`] makes every decision that safety depends on. This module executes its output, and
//! holds the policies: who leads, which nodes are members, and when checkpoints are sealed.

mod apply;
mod backup;
mod checkpoints;
mod clock;
mod commit_latency;
mod hard_state;
mod leadership;
mod membership;
mod recovery;
mod status;
mod succession;
mod transfer_attempts;

use std::time::Duration;

use rand::RngExt;
use tailfold_consensus::{Candidacy, RaftNode, Tick, Write, WriteReceipt};
use tailfold_health::TICKS_PER_SECOND;
use tailfold_protocol::{
    GroupId, LogIndex, NodeId, Term,
    replication::{FollowerStatus, GroupMessage, RaftBody, VoteKind},
};
use tailfold_service::Service;
use tailfold_storage::wal::{Entry, Record};

use self::{checkpoints::CheckpointState, clock::GroupClock, leadership::LeadershipState};
pub use self::{
    clock::TimeReference,
    hard_state::StoredGroup,
    recovery::{OpenedStore, build_initial_membership, open_store},
};
use crate::lane_state::LaneState;

const REDEMPTION_TICKS: u64 = 2 * TICKS_PER_SECOND;
/// A follower with more unapplied bytes than this would stall clients if it became the leader.
const MAX_UNAPPLIED_BYTES_TO_LEAD: u64 = 4 << 20;

/// The longest time for which the stored commit index of an idle group lags.
const COMMIT_WRITE_INTERVAL_TICKS: u64 = TICKS_PER_SECOND / 2;

/// How long one sign of lag counts. Leaders send one at least every tick.
const CATCH_UP_MEMORY: Duration = Duration::from_millis(200);

pub struct Replica {
    group: GroupId,
    raft: RaftNode,
    /// `None` only while a checkpoint replaces it.
    service: Option<Box<dyn Service>>,
    /// The leading term that the service last saw.
    service_term: Option<Term>,
    checkpoints: CheckpointState,
    leadership: LeadershipState,
    succession: succession::Succession,
    clock: GroupClock,
    backup: tailfold_storage::GroupBackup,
    apply_stall: status::ApplyStall,
    tick_count: u64,
    /// The last tick in which committed entries were not deferred.
    apply_tick: u64,
}

impl Replica {
    pub fn get_raft(&self) -> &RaftNode {
        &self.raft
    }

    pub fn get_service(&mut self) -> &mut dyn Service {
        self.service.as_deref_mut().expect("a replica has a service between calls")
    }

    /// Handles any message but `Removed` and `Report`, which are for the lane.
    pub fn handle_peer_message(
        &mut self,
        lane: &mut LaneState,
        peer: NodeId,
        message: GroupMessage,
    ) {
        match &message {
            GroupMessage::Raft { message, .. }
                if self.is_premature_vote(&message.body)
                    || !self.filter_raft_message(lane, message) =>
            {
                return;
            }
            GroupMessage::Raft { message, .. } => {
                if indicates_lag(&message.body) {
                    lane.catching_up_until = lane.now.monotonic + CATCH_UP_MEMORY;
                }
                self.raft.set_follower_status(FollowerStatus {
                    can_lead: self.can_campaign(lane)
                        && self.raft.get_unapplied_bytes() <= MAX_UNAPPLIED_BYTES_TO_LEAD,
                    is_backlogged: self.is_backlogged(lane),
                });
            }
            &GroupMessage::Join { replica, version } if replica.get_node() == peer => {
                self.handle_join(lane, replica, version);
            }
            &GroupMessage::RequestSeal { index } => self.propose_seal(index),
            _ => {}
        }
        self.raft.handle_message(peer, message);
    }

    /// A vote request can have been sent to the previous process, whose pre-vote the candidate counted.
    /// Answering it gives up the stop token, so the holder first gets time to redeem that.
    fn is_premature_vote(&self, body: &RaftBody) -> bool {
        matches!(body, RaftBody::Vote(request) if request.kind != VoteKind::PreVote)
            && self.raft.has_stop_token()
            && self.tick_count < REDEMPTION_TICKS
    }

    pub fn handle_peer_connection(&mut self, peer: NodeId) {
        self.raft.handle_connection(peer);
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
        self.checkpoints.can_apply() && !lane.is_stopping()
    }

    /// A replica that cannot apply entries can still hold the only log that wins an election. After
    /// a long time without a leader it campaigns, replicates that log and hands over.
    fn must_share_log(&self, lane: &LaneState) -> bool {
        let leaderless_ticks = self.raft.get_leaderless_ticks().map_or(self.tick_count, u64::from);
        !lane.is_stopping() && leaderless_ticks >= 2 * TICKS_PER_SECOND
    }

    /// Returns whether this replica started less than a second ago and knows no leader that has
    /// committed an entry of its term.
    pub fn is_in_election(&self) -> bool {
        let committed = self.raft.get_log().get_position(self.raft.get_commit_index());
        let has_committing_leader = self.raft.get_leader().is_some()
            && committed.is_some_and(|position| position.term == self.raft.get_term());
        !has_committing_leader && self.tick_count < TICKS_PER_SECOND
    }

    pub fn tick(&mut self, lane: &mut LaneState) {
        self.tick_count += 1;
        if self.is_backlogged(lane) {
            lane.catching_up_until = lane.now.monotonic + CATCH_UP_MEMORY;
        }
        if self.tick_count.is_multiple_of(COMMIT_WRITE_INTERVAL_TICKS) {
            self.raft.store_commit_index();
        }
        self.apply_stall.tick(&self.raft);
        self.tick_membership(lane);
        self.tick_leadership(lane);
        self.tick_succession(lane);
        self.tick_checkpoints(lane);
        self.tick_backup(lane);
        let preferred_leader = lane.get_placement(self.group).first();
        let candidacy = match self.can_campaign(lane) {
            false if self.must_share_log(lane) => Candidacy::Normal,
            false => Candidacy::Ineligible,
            true if preferred_leader == Some(&lane.get_node_id()) => Candidacy::Preferred,
            true => Candidacy::Normal,
        };
        let mut voters = self.raft.get_membership().voters.iter();
        let has_version_1_peer = voters.any(|voter| lane.peers.runs_version_1(voter.get_node()));
        self.raft.tick(&Tick {
            timeouts: self.compute_timeouts(lane),
            candidacy,
            rotation: lane.get_rotation(self.group),
            random: lane.random.random(),
            has_version_1_peer,
        });
    }

    /// Queues this poll's WAL records and messages.
    pub fn flush_output(&mut self, lane: &mut LaneState) {
        // A restarted node has no vote until its promotion, which therefore waits for no tick.
        if !self.raft.get_membership().learners.is_empty() {
            self.advance_membership(lane);
        }
        let output = self.raft.take_output(lane.writes.get_write_sequence());
        if let Some(write) = output.write {
            self.queue_write(lane, write);
        }
        for (peer, message) in output.messages {
            if !(matches!(message, GroupMessage::Join { .. }) && self.awaits_comparison(lane)) {
                lane.peers.queue_message(peer, self.group, message);
            }
        }
        for (peer, message) in output.messages_after_sync {
            lane.writes.defer_message(peer, self.group, message);
        }
    }

    fn queue_write(&self, lane: &mut LaneState, write: Write) {
        let group = self.group;
        if write.discards_entries {
            lane.writes.push_record(Record::DiscardEntries { group });
        }
        if !write.entries.is_empty() {
            let entries = write.entries.into_iter().zip(write.first_index.0..);
            let entries = entries.map(|(entry, index)| Entry {
                index: LogIndex(index),
                term: entry.term,
                kind: entry.kind as u8,
                data: entry.data,
            });
            lane.writes.push_record(Record::Entries { group, entries: entries.collect() });
        }
        lane.writes.push_record(StoredGroup::Active(write.state).build_record(group));
        lane.writes.push_receipt(group, write.receipt);
    }

    pub fn handle_durable_write(&mut self, receipt: WriteReceipt) {
        self.raft.handle_durable_write(receipt);
    }

    /// Returns whether the group can continue without this replica, as far as waiting can help.
    pub fn has_handed_over(&self, lane: &LaneState) -> bool {
        let membership = self.raft.get_membership();
        let is_recovering = |node: NodeId| {
            membership.learners.iter().any(|learner| learner.get_node() == node)
                || lane.peers.get_health(node).is_some_and(|health| health.is_catching_up)
        };
        let mut peers = self.raft.list_voter_nodes();
        peers.retain(|node| *node != lane.get_node_id());
        let has_other_leader = !self.raft.is_leader() && self.raft.get_leader().is_some();
        peers.is_empty() || (has_other_leader && !peers.into_iter().any(is_recovering))
    }

    pub fn begin_stop(&mut self) {
        self.raft.begin_stop();
    }

    /// Issues a stop token if the next start will need one. Returns whether the replica has stopped.
    ///
    /// A token replaces the mark, so the next start depends on its holder. That is a gain only if the
    /// mark will be lost, or if the group lacks the quorum for a rejoin should it be lost.
    pub fn advance_stop(&mut self, will_lose_mark: bool, have_peers_timed_out: bool) -> bool {
        let has_peers = self.raft.is_voter() && self.raft.get_membership().voters.len() > 1;
        let needs_token = (will_lose_mark && has_peers) || !self.raft.can_rejoin_after_stop();
        if needs_token && (will_lose_mark || have_peers_timed_out) {
            self.raft.issue_stop_token();
        }
        (!needs_token || self.raft.has_stop_token()) && !self.raft.has_pending_write()
    }
}

/// Returns whether `body` shows that its recipient is far behind its sender.
fn indicates_lag(body: &RaftBody) -> bool {
    match body {
        RaftBody::Append { previous, entries, commit_index } => {
            !entries.is_empty() && previous.index + (entries.len() as u64) < *commit_index
        }
        body => matches!(body, RaftBody::Compacted { .. }),
    }
}
