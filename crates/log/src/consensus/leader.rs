//! Proposals, read barriers, leadership transfer and the leader's view of its followers.

use bytes::Bytes;
use raft::{
    ProgressState,
    eraftpb::{Entry, Message, MessageType},
};
use tailfold_protocol::{
    LogIndex,
    codec::encode_stored,
    replication::{
        EntryKind, FollowerStatus, LogEntry, Membership, RaftBody, RaftMessage, ReplicaId,
    },
};

use super::{
    MAX_APPEND_BYTES, MAX_INFLIGHT_APPENDS, RaftNode,
    wire::{self, encode_replica_id},
};

/// A leader steps down after this many ticks without responses from a majority.
const QUORUM_TIMEOUT_TICKS: usize = 12;
/// A follower that responded within this many ticks is active.
const ACTIVITY_TICKS: usize = 4;
const TRANSFER_TIMEOUT_TICKS: usize = 4;
/// Unacknowledged appends are presumed lost after this many ticks without progress.
const RETRANSMISSION_TICKS: usize = 10;
/// A follower that lacks more committed bytes than this is catching up.
const CATCH_UP_LAG_BYTES: u64 = 1 << 20;
/// Its window holds what the group commits in this many ticks, within `CATCH_UP_WINDOW_RANGE`
/// appends. That bounds the lane's time and memory for a node that catches up on all its groups.
const CATCH_UP_WINDOW_TICKS: u64 = 4;
pub(super) const CATCH_UP_WINDOW_RANGE: (usize, usize) = (2, 32);

#[derive(Default)]
pub(super) struct Follower {
    pub status: FollowerStatus,
    silent_ticks: usize,
    stalled_ticks: usize,
    previous_matched_index: u64,
    /// The preceding index of the last probe in the current tick.
    probed_index: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerView {
    pub replica: ReplicaId,
    pub matched_index: LogIndex,
    /// The ticks since its last response, or since this leader first contacted it.
    pub silent_ticks: usize,
    /// It is active, and holds every entry that was committed one tick ago.
    pub is_caught_up: bool,
    /// It is a caught-up voter that could serve requests at once.
    pub can_lead: bool,
}

impl RaftNode {
    /// Makes `followers` match the role and the membership.
    pub(super) fn reconcile_followers(&mut self) {
        if !self.is_leader() {
            self.followers.clear();
            self.read_barriers.clear();
            self.raft.read_states.clear();
            return;
        }
        let own_id = self.get_replica_id();
        self.followers.retain(|replica, _| self.membership.has_member(*replica));
        for replica in self.membership.list_members().filter(|replica| *replica != own_id) {
            self.followers.entry(replica).or_default();
        }
    }

    /// Records a follower's response. Returns false for a response that must be ignored.
    pub(super) fn observe_response(&mut self, message: &RaftMessage) -> bool {
        let status = match message.body {
            RaftBody::AppendResponse { .. } | RaftBody::VoteResponse { .. } => None,
            RaftBody::HeartbeatResponse { status, .. } => Some(status),
            _ => return true,
        };
        if message.term == self.get_term()
            && let Some(follower) = self.followers.get_mut(&message.from)
        {
            follower.silent_ticks = 0;
            follower.status = status.unwrap_or(follower.status);
            self.resize_window(message.from);
        }
        // A node runs one id at a time, so a learner whose node answers under another is not promoted.
        let is_replaced = |learner: &&ReplicaId| {
            learner.get_node() == message.from.get_node() && **learner != message.from
        };
        if let Some(learner) = self.membership.learners.iter().find(is_replaced)
            && let Some(follower) = self.followers.get_mut(learner)
        {
            follower.silent_ticks = follower.silent_ticks.max(ACTIVITY_TICKS + 1);
        }
        self.membership.has_member(message.from)
    }

    /// Records a probe, and returns whether `message` repeats one of the current tick.
    ///
    /// The crate sends a probe of up to `MAX_APPEND_BYTES` for each heartbeat response, and a
    /// follower that resumes answers all the heartbeats of its pause at once.
    pub(super) fn detect_repeated_probe(&mut self, message: &Message) -> bool {
        let progress = self.raft.prs().get(message.to);
        let is_probe = message.msg_type == MessageType::MsgAppend
            && progress.is_some_and(|progress| progress.state == ProgressState::Probe);
        is_probe
            && (self.followers.get_mut(&wire::decode_replica_id(message.to))).is_some_and(
                |follower| follower.probed_index.replace(message.index) == Some(message.index),
            )
    }

    fn resize_window(&mut self, replica: ReplicaId) {
        let id = encode_replica_id(replica);
        let Some(progress) = self.raft.prs().get(id) else { return };
        let is_behind = self.count_committed_bytes_after(progress.matched) > CATCH_UP_LAG_BYTES;
        let window = if is_behind { self.catch_up_window } else { MAX_INFLIGHT_APPENDS };
        self.raft.adjust_max_inflight_msgs(id, window);
    }

    fn count_committed_bytes_after(&self, index: u64) -> u64 {
        let uncommitted_bytes = self.get_log().count_bytes_after(self.get_commit_index());
        self.get_log().count_bytes_after(LogIndex(index)).saturating_sub(uncommitted_bytes)
    }

    pub(super) fn tick_leader(&mut self) {
        let last_index = self.raft.raft_log.last_index();
        for (replica, follower) in &mut self.followers {
            follower.silent_ticks += 1;
            follower.probed_index = None;
            let Some(progress) = self.raft.mut_prs().get_mut(encode_replica_id(*replica)) else {
                continue;
            };
            let previous =
                std::mem::replace(&mut follower.previous_matched_index, progress.matched);
            let is_stalled = progress.state == ProgressState::Replicate
                && progress.matched == previous
                && progress.matched < last_index;
            follower.stalled_ticks = if is_stalled { follower.stalled_ticks + 1 } else { 0 };
            if follower.stalled_ticks >= RETRANSMISSION_TICKS {
                progress.become_probe();
            }
        }
        let is_responsive = |voter: &&ReplicaId| {
            self.followers.get(voter).is_none_or(|peer| peer.silent_ticks <= QUORUM_TIMEOUT_TICKS)
        };
        let responsive_count = self.membership.voters.iter().filter(is_responsive).count();
        if responsive_count < self.membership.get_majority_count() {
            return self.step_down();
        }
        self.transfer_ticks += 1;
        if self.transfer_ticks > TRANSFER_TIMEOUT_TICKS {
            self.raft.abort_leader_transfer();
        }
        let tick_bytes = self.count_committed_bytes_after(self.previous_tick_commit_index);
        let append_count = (CATCH_UP_WINDOW_TICKS * tick_bytes / MAX_APPEND_BYTES) as usize;
        self.catch_up_window = append_count.clamp(CATCH_UP_WINDOW_RANGE.0, CATCH_UP_WINDOW_RANGE.1);
        self.previous_tick_commit_index = self.raft.raft_log.committed;
        self.raft.bcast_heartbeat();
    }

    pub fn list_followers(&self) -> impl Iterator<Item = FollowerView> + '_ {
        self.followers.iter().filter_map(|(&replica, follower)| {
            let progress = self.raft.prs().get(encode_replica_id(replica))?;
            let is_caught_up = follower.silent_ticks <= ACTIVITY_TICKS
                && progress.matched >= self.previous_tick_commit_index.max(1);
            let is_voter = self.membership.voters.contains(&replica);
            Some(FollowerView {
                replica,
                matched_index: LogIndex(progress.matched),
                silent_ticks: follower.silent_ticks,
                is_caught_up,
                can_lead: is_caught_up && is_voter && follower.status.can_lead,
            })
        })
    }

    /// Forgets what `replica` has acknowledged, because its disk may have been rolled back.
    pub fn reset_progress(&mut self, replica: ReplicaId) {
        let next_index = self.raft.raft_log.last_index() + 1;
        if self.followers.contains_key(&replica)
            && let Some(progress) = self.raft.mut_prs().get_mut(encode_replica_id(replica))
        {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next_index;
        }
    }

    pub fn is_transferring_leadership(&self) -> bool {
        self.raft.lead_transferee.is_some()
    }

    pub fn can_propose(&self) -> bool {
        self.get_leading_term().is_some() && !self.is_transferring_leadership()
    }

    /// Appends an entry. All proposals of one poll reach a follower in one message.
    pub fn propose_entry(&mut self, kind: EntryKind, data: Bytes) -> LogIndex {
        assert!(self.can_propose(), "replica {} cannot propose", self.get_replica_id());
        let entry = wire::decode_entry(0, LogEntry { term: self.get_term(), kind, data });
        assert!(self.raft.append_entry(&mut [entry]), "the uncommitted size has no limit");
        self.stabilize_entries();
        self.has_unsent_proposals = true;
        LogIndex(self.raft.raft_log.last_index())
    }

    pub fn can_change_membership(&self) -> bool {
        self.can_propose() && !self.raft.has_pending_conf()
    }

    /// Proposes the voters and learners of `membership`.
    pub fn propose_membership(&mut self, mut membership: Membership) {
        assert!(self.can_change_membership(), "a membership change is pending");
        membership.version.index = self.get_log().get_last_position().index + 1;
        let index = self.propose_entry(EntryKind::Membership, encode_stored(&membership).into());
        self.raft.pending_conf_index = index.0;
    }

    /// Stops accepting proposals and asks `replica` to campaign once it holds every entry.
    pub fn transfer_leadership(&mut self, replica: ReplicaId) {
        self.transfer_ticks = 0;
        self.step_local_message(MessageType::MsgTransferLeader, encode_replica_id(replica));
    }

    pub fn request_read_barrier(&mut self, barrier_id: u64) {
        if self.get_leading_term().is_some() {
            let entry =
                Entry { data: wire::encode_barrier(Some(barrier_id)), ..Default::default() };
            let (msg_type, entries) = (MessageType::MsgReadIndex, vec![entry].into());
            self.step(Message { msg_type, entries, ..Default::default() });
        }
    }

    /// Returns the latest barrier that a majority has confirmed and whose index is applied.
    pub fn take_completed_barrier(&mut self) -> Option<u64> {
        for state in self.raft.read_states.drain(..) {
            let barrier_id = wire::decode_barrier(&state.request_ctx);
            self.read_barriers.extend(barrier_id.map(|barrier_id| (barrier_id, state.index)));
        }
        let applied_index = self.raft.raft_log.applied;
        let count = self.read_barriers.partition_point(|(_, index)| *index <= applied_index);
        self.read_barriers.drain(..count).next_back().map(|(barrier_id, _)| barrier_id)
    }
}
