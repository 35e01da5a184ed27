//! One replica's Raft state. No other module uses the `raft` crate.
//!
//! The crate provides log matching, elections with pre-vote, commitment and read-index rounds.
//! This module replaces its timers, because they draw from a global random generator, and its
//! snapshots, because checkpoints travel on connections of their own. No byte from the network or
//! the disk reaches its protobuf parser.
//!
//! # Invariants
//!
//! - Every entry is in the [`LogTail`] when a method returns, whether or not it is durable.
//! - An entry is applied only if it is both committed and durable on this replica.
//! - A membership takes effect when its entry is applied. A leader has one such entry pending at
//!   most, and it changes one voter at most.
//! - [`RaftNode::take_messages`] marks each message that must wait for the preceding writes.

mod follower;
mod leader;
mod log_tail;
mod messages;
#[cfg(test)]
mod tests;
mod wire;

use std::collections::{BTreeMap, VecDeque};

use raft::{
    Raft, StateRole,
    eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2, Message, MessageType},
};
use tailfold_protocol::{
    LogIndex, NodeId, Term,
    codec::decode_stored,
    replication::{EntryKind, LogEntry, LogPosition, Membership, ReplicaId, ReplicaSummary},
};

pub use self::{
    follower::Candidacy, leader::FollowerView, log_tail::LogTail, messages::OutgoingMessage,
};
use self::{
    leader::Follower,
    wire::{decode_replica_id, encode_replica_id},
};

/// A follower refuses votes for this many ticks after a message from its leader.
const LEASE_TICKS: usize = 6;
const MAX_APPEND_BYTES: u64 = 256 << 10;
const MAX_INFLIGHT_APPENDS: usize = 256;

/// The Raft state that must survive a restart, apart from the entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct VotingState {
    pub replica: ReplicaId,
    pub term: Term,
    pub vote: Option<ReplicaId>,
}

pub struct RaftNode {
    raft: Raft<LogTail>,
    membership: Membership,
    durable_term: Term,
    /// The first entry that [`Self::take_unwritten_entries`] has not returned.
    first_unwritten_index: u64,
    election_timeout_ticks: usize,
    /// The ticks since the last message from a leader, or since the start.
    leaderless_ticks: usize,
    has_seen_leader: bool,
    /// Empty unless this replica leads.
    followers: BTreeMap<ReplicaId, Follower>,
    has_unsent_proposals: bool,
    transfer_ticks: usize,
    previous_tick_commit_index: u64,
    /// The unacknowledged appends that a follower may have while it catches up.
    catch_up_window: usize,
    /// Confirmed read barriers and the indexes that they wait for.
    read_barriers: VecDeque<(u64, u64)>,
}

fn create_raft(state: VotingState, commit_index: u64, log: LogTail) -> Raft<LogTail> {
    let config = raft::Config {
        id: encode_replica_id(state.replica),
        election_tick: LEASE_TICKS,
        heartbeat_tick: 1,
        max_size_per_msg: MAX_APPEND_BYTES,
        max_inflight_msgs: MAX_INFLIGHT_APPENDS,
        check_quorum: true,
        pre_vote: true,
        // Followers learn the commit index from the next append or heartbeat.
        skip_bcast_commit: true,
        ..Default::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let base_term = log.get_base().term;
    let mut raft = Raft::new(&config, log, &logger).expect("the Raft configuration is valid");
    raft.term = state.term.max(base_term).0;
    raft.vote = state.vote.map_or(raft::INVALID_ID, encode_replica_id);
    let last_index = raft.raft_log.last_index();
    raft.raft_log.commit_to(commit_index.min(last_index));
    raft
}

impl RaftNode {
    /// Creates a follower. `log` is durable, and `membership` is the one at its base.
    pub fn new(
        state: VotingState,
        commit_index: LogIndex,
        log: LogTail,
        membership: Membership,
    ) -> Self {
        let first_unwritten_index = log.get_last_position().index.0 + 1;
        let mut node = Self {
            raft: create_raft(state, commit_index.0, log),
            membership: Membership::default(),
            durable_term: state.term,
            first_unwritten_index,
            election_timeout_ticks: 0,
            leaderless_ticks: 0,
            has_seen_leader: false,
            followers: BTreeMap::new(),
            has_unsent_proposals: false,
            transfer_ticks: 0,
            previous_tick_commit_index: 0,
            catch_up_window: leader::CATCH_UP_WINDOW_RANGE.0,
            read_barriers: VecDeque::new(),
        };
        node.set_membership(membership);
        node
    }

    pub fn get_replica_id(&self) -> ReplicaId {
        decode_replica_id(self.raft.id)
    }

    pub fn get_voting_state(&self) -> VotingState {
        let vote = (self.raft.vote != raft::INVALID_ID).then(|| decode_replica_id(self.raft.vote));
        VotingState { replica: self.get_replica_id(), term: self.get_term(), vote }
    }

    pub fn get_term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        let leader = self.raft.leader_id;
        (leader != raft::INVALID_ID).then(|| decode_replica_id(leader).get_node())
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Returns the term if this replica leads and has applied an entry of that term.
    pub fn get_leading_term(&self) -> Option<Term> {
        (self.is_leader() && self.raft.apply_to_current_term()).then(|| self.get_term())
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    pub fn list_voter_nodes(&self) -> Vec<NodeId> {
        self.membership.voters.iter().map(|voter| voter.get_node()).collect()
    }

    pub fn is_voter(&self) -> bool {
        self.raft.promotable()
    }

    pub fn get_log(&self) -> &LogTail {
        self.raft.store()
    }

    pub fn get_commit_index(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.committed)
    }

    fn get_committed_position(&self) -> LogPosition {
        let (index, term) = self.raft.raft_log.commit_info();
        LogPosition { term: Term(term), index: LogIndex(index) }
    }

    pub fn get_applied_index(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.applied)
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.get_log().count_bytes_after(self.get_applied_index())
    }

    /// Reports uncommitted entries only if a commit can have counted on them. A learner's could
    /// set a floor that no voter reaches.
    pub fn build_summary(&self) -> ReplicaSummary {
        let last_position = self.get_log().get_last_position();
        let mut may_have_counted = self.is_voter();
        let mut voters = self.list_voter_nodes();
        let unapplied = self.get_log().list_entries_after(self.get_applied_index());
        for entry in unapplied.filter(|entry| entry.kind == EntryKind::Membership) {
            let membership = decode_stored::<Membership>(&entry.data).unwrap_or_default();
            voters.extend(membership.voters.iter().map(|voter| voter.get_node()));
            may_have_counted |= membership.voters.contains(&self.get_replica_id())
                && membership.version.index < last_position.index;
        }
        ReplicaSummary {
            term: self.get_term(),
            last_position: if may_have_counted {
                last_position
            } else {
                self.get_committed_position()
            },
            version: self.membership.version,
            voters,
        }
    }

    fn step(&mut self, message: Message) {
        self.raft.step(message).expect("Raft refuses only proposals, which bypass step");
        self.stabilize_entries();
        self.reconcile_followers();
    }

    fn step_local_message(&mut self, kind: MessageType, from: u64) {
        self.step(Message { msg_type: kind, from, reject: true, ..Default::default() });
    }

    /// Moves the crate's new entries into the log tail.
    fn stabilize_entries(&mut self) {
        let log = &mut self.raft.raft_log;
        let Some(last) = log.unstable.entries.last() else { return };
        let (last_index, last_term) = (last.index, last.term);
        let first_index = log.unstable.offset;
        self.first_unwritten_index = self.first_unwritten_index.min(first_index);
        let entries = log.unstable.entries.iter().cloned().map(wire::encode_entry);
        log.store.replace_suffix(LogIndex(first_index), entries);
        log.stable_entries(last_index, last_term);
    }

    /// Returns the entries that the WAL lacks, and the index of the first one.
    pub fn take_unwritten_entries(&mut self) -> (LogIndex, impl Iterator<Item = &LogEntry>) {
        let next_index = self.raft.raft_log.last_index() + 1;
        let first_index = std::mem::replace(&mut self.first_unwritten_index, next_index);
        (LogIndex(first_index), self.get_log().list_entries_after(LogIndex(first_index - 1)))
    }

    /// Makes [`Self::take_unwritten_entries`] return the entries after `index` again.
    pub fn rewrite_entries_after(&mut self, index: LogIndex) {
        let first_index = index.max(self.get_log().get_base().index).0 + 1;
        self.first_unwritten_index = self.first_unwritten_index.min(first_index);
    }

    /// Reports that a write that ended the log at `last_position` in `term` is durable.
    pub fn handle_durable_write(&mut self, term: Term, last_position: LogPosition) {
        self.durable_term = term;
        self.raft.on_persist_entries(last_position.index.0, last_position.term.0);
    }

    /// Returns the next entry to apply. [`Self::advance_applied_index`] consumes it.
    pub fn get_next_committed_entry(&self) -> Option<(LogIndex, &LogEntry)> {
        let log = &self.raft.raft_log;
        let index = LogIndex(log.applied + 1);
        let is_ready = index.0 <= log.committed.min(log.persisted);
        is_ready.then(|| (index, self.get_log().get_entry(index).expect("unapplied entries stay")))
    }

    pub fn advance_applied_index(&mut self, index: LogIndex) {
        self.raft.commit_apply(index.0);
    }

    /// Adopts `membership` unless the current one is newer.
    pub fn set_membership(&mut self, membership: Membership) {
        if membership.version <= self.membership.version {
            return;
        }
        let previous = std::mem::replace(&mut self.membership, membership);
        let current = &self.membership;
        let voters = current.voters.iter().map(|id| (ConfChangeType::AddNode, *id));
        let learners = current.learners.iter().map(|id| (ConfChangeType::AddLearnerNode, *id));
        let removed = previous.list_members().filter(|id| !current.has_member(*id));
        let removed = removed.map(|id| (ConfChangeType::RemoveNode, id));
        for (change_type, replica) in voters.chain(learners).chain(removed) {
            let node_id = encode_replica_id(replica);
            let changes = vec![ConfChangeSingle { change_type, node_id, ..Default::default() }];
            let change = ConfChangeV2 { changes: changes.into(), ..Default::default() };
            self.raft.apply_conf_change(&change).expect("a membership keeps at least one voter");
        }
        if !self.is_voter() {
            self.step_down();
        }
        self.reconcile_followers();
    }

    /// Drops entries up to `checkpoint_index` from memory. Keeps `min_bytes` of them, and up to
    /// `max_bytes` while a follower lacks them.
    ///
    /// Entries after `checkpoint_index` always stay. A follower that lacked them would need a new
    /// checkpoint, and committing its seal entry can require that same follower.
    pub fn compact_log(&mut self, checkpoint_index: LogIndex, min_bytes: u64, max_bytes: u64) {
        let matched_indexes = self.list_followers().map(|follower| follower.matched_index);
        let needed_after = matched_indexes.min().unwrap_or(LogIndex(u64::MAX));
        let applied_index = self.get_applied_index().min(LogIndex(self.first_unwritten_index - 1));
        let applied_index = applied_index.min(checkpoint_index);
        let log = self.raft.mut_store();
        log.compact(
            applied_index,
            |index| if index > needed_after { max_bytes } else { min_bytes },
        );
    }

    /// Continues from a durable checkpoint that is ahead of the applied index. Returns whether the
    /// entries after it were kept, which they are if the log contains `position`.
    pub fn install_checkpoint(&mut self, position: LogPosition, membership: Membership) -> bool {
        let mut log = std::mem::take(self.raft.mut_store());
        let is_suffix_kept = log.move_base(position);
        let first_unwritten_index = self.first_unwritten_index.max(position.index.0 + 1);
        let previous_membership = std::mem::take(&mut self.membership);
        let durable_term = self.durable_term;
        *self = Self::new(self.get_voting_state(), self.get_commit_index(), log, membership);
        self.set_membership(previous_membership);
        (self.durable_term, self.has_seen_leader) = (durable_term, true);
        self.first_unwritten_index = self.first_unwritten_index.min(first_unwritten_index);
        is_suffix_kept
    }
}
