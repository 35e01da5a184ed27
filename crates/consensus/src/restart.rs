//! The restart rule: a replica keeps its id only with a proof that its disk is current.
//!
//! An old disk image looks like a normal restart, and an id that has forgotten an acknowledgement or
//! a vote could form a majority that loses committed entries. The proofs are a [`Mark`] that the
//! disk has reached, and a stop token ([`crate::stop_token`]). Without one, the replica draws a new id
//! and keeps its log, term and vote. A leader adds that id as a learner and lets it replace the
//! previous one. Without a leader, a recovery does ([`crate::election`]).
//!
//! # Invariants
//!
//! - At most one proof exists for an id: the mark of one host, or one unredeemed stop token.

use tailfold_protocol::{
    LogIndex, NodeId, Term,
    replication::{
        DiskState, EntryKind, GroupMessage, Membership, MembershipVersion, RaftBody, RaftMessage,
        ReplicaId, RestartMessage, VoteKind, VoteRequest, VoteResponse,
    },
};

use crate::{
    DataLoss, HardState, LogTail, Mark, RaftNode,
    follower::{Conflict, StartupLog},
    generations::Generations,
    leader::Recovery,
    log::Log,
    node::Role,
    stop_token::CleanStop,
};

/// An override advances the term by this much. The next elections of the abandoned majority then write no
/// entry with the term and index of one of the survivor's.
const OVERRIDE_TERM_COUNT: u64 = 1000;

/// What a replica recovers at its start.
pub struct Startup {
    pub node: NodeId,
    /// `None` if it is missing, or if entries that it counts are.
    pub state: Option<HardState>,
    /// The checkpoint's position and the stored entries after it.
    pub log: LogTail,
    /// The membership at the base of `log`.
    pub membership: Membership,
    /// Whether the storage holds entries that are not part of `log`.
    pub has_stale_entries: bool,
    /// The mark that an earlier process left on this host.
    pub mark: Option<Mark>,
    /// The membership that last removed this node from the group, or the default.
    pub removal: MembershipVersion,
    /// Random for each start. Replica ids, stop tokens and nonces derive from it.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Restart {
    nonce: u64,
    /// The id that this replica takes next.
    next_id: ReplicaId,
    data_loss: Option<DataLoss>,
    id_status: IdStatus,
    /// The last term before an election in which a disk that an operator has confirmed can vote.
    confirmation_term: Option<Term>,
    is_superseded: bool,
    /// See [`RaftNode::set_settled_override_count`].
    pub settled_override_count: u32,
}

/// A mark proves that an id has forgotten nothing, but its node can have rejoined on another host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum IdStatus {
    /// No peer has answered since the start.
    Unverified,
    Verified,
    /// A peer holds a later membership in which the id has no vote.
    Replaced,
}

impl Restart {
    pub fn get_nonce(&self) -> u64 {
        self.nonce
    }

    pub fn get_data_loss(&self) -> Option<DataLoss> {
        self.data_loss
    }

    pub fn get_disk_state(&self) -> DiskState {
        match self.data_loss {
            None => DiskState::Retained,
            Some(DataLoss::RolledBack) => DiskState::RolledBack,
            Some(DataLoss::Erased { .. }) => DiskState::Erased,
        }
    }
}

/// Returns an id that the node has not used before, barring a 32-bit collision.
fn create_replica_id(node_index: u32, random: u32) -> ReplicaId {
    ReplicaId { node_index, incarnation: random.max(ReplicaId::INITIAL_INCARNATION + 1) }
}

/// Why a replica does not count toward its group's majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnconfirmedReason {
    /// The group's history differs from this replica's committed one at `index`.
    Conflict {
        index: LogIndex,
    },
    Stopping,
    /// The caller knows of an override that the log lacks.
    Superseded,
    /// The replica stopped cleanly, and `holder` has not yet redeemed its token.
    AwaitingHolder {
        holder: NodeId,
    },
    /// The replica knows that it lacks data, and has not caught up.
    DataLost,
    /// The replica has a new id, and its node's vote belongs to an earlier one.
    Unproven,
    /// A later membership gives this id no vote.
    Replaced,
    /// No peer has said since the start whether this id still has a vote.
    Unverified,
    /// The node has no vote.
    NotVoter,
    /// A restart would not yet recover the committed membership.
    WritingMembership,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverrideError {
    #[error("this replica holds no data")]
    NoData,
    #[error("this replica is stopping")]
    Stopping,
}

impl RaftNode {
    /// Creates a follower, and applies the restart rule.
    pub fn new(startup: Startup) -> Self {
        let Startup { node, state, log, membership, mark, removal, nonce, .. } = startup;
        let next_id = create_replica_id(node.index, nonce as u32);
        let is_erased = state.is_none();
        let mut state = state.unwrap_or_else(|| HardState::new(next_id));
        if is_erased || membership.voters.is_empty() {
            state.data_loss.get_or_insert(DataLoss::Erased { removal });
        }
        assert_eq!(state.voting.replica.get_node(), node, "the hard state is another node's");
        if state.voting.term < log.get_base().term {
            (state.voting.term, state.voting.vote) = (log.get_base().term, None);
        }
        let is_rolled_back = mark.is_some_and(|mark| mark.last_position > log.get_last_position());
        let is_marked = !state.is_comparing
            && mark.is_some_and(|mark| {
                (mark.replica, mark.generation) == (state.voting.replica, state.generation)
                    && mark.write_sequence <= state.write_sequence
            });
        let mut node = Self {
            voting: state.voting,
            role: Role::Follower { leader: None },
            log: Log::new(log, membership, state.commit_index),
            timer: Default::default(),
            restart: Restart {
                nonce,
                next_id,
                data_loss: state.data_loss,
                id_status: IdStatus::Unverified,
                confirmation_term: None,
                is_superseded: false,
                settled_override_count: u32::MAX,
            },
            clean_stop: CleanStop::new(state.stop_tokens),
            generations: Generations::new(state.generation, state.peer_generations),
            follower_status: Default::default(),
            conflict: state.conflict_index.map(|index| Conflict::Confirmed { index }),
            startup_log: StartupLog::Unknown,
            required_checkpoint_index: LogIndex(0),
            placed_peers: Vec::new(),
            awaits_placement: false,
            outbox: Default::default(),
        };
        if startup.has_stale_entries {
            node.outbox.discard_stored_entries();
        }
        if is_erased {
            // Nothing is written, so that an unused replica leaves its node's tombstone in place.
            node.voting.replica = node.take_next_id();
        } else if is_rolled_back && !is_marked {
            node.restart.data_loss.get_or_insert(DataLoss::RolledBack);
            node.retire_id();
        } else if node.has_stop_token() {
            node.request_redemption();
        } else if is_marked {
            node.resume_from_write(state.write_sequence);
            // The process can have ended between a checkpoint's installation and the next write.
            if node.restart.data_loss.is_some() {
                node.handle_committed_membership();
            }
        } else {
            node.retire_id();
        }
        if let Some(mark) = mark.filter(|mark| node.get_log().contains(mark.committed)) {
            node.commit_through(mark.committed.index);
        }
        // An abandoned majority can reuse the term of an override, so its positions prove nothing.
        if node.is_unproven_sole_voter() && node.get_override_count() == 0 {
            node.startup_log = if node.has_initial_log() {
                StartupLog::Replicated
            } else {
                StartupLog::Unverified { last_position: node.log.get_last_position() }
            };
        }
        node
    }

    fn take_next_id(&mut self) -> ReplicaId {
        let id = self.restart.next_id;
        self.restart.next_id = create_replica_id(id.node_index, id.incarnation.wrapping_add(1));
        id
    }

    /// Continues under a new id, which has made no promises.
    pub(crate) fn retire_id(&mut self) {
        let id = self.take_next_id();
        self.assume_id(id);
    }

    pub(crate) fn assume_id(&mut self, id: ReplicaId) {
        self.generations.switch_id(self.voting.replica, id);
        (self.voting.replica, self.restart.id_status) = (id, IdStatus::Verified);
        (self.role, self.timer) = (Role::Follower { leader: None }, Default::default());
        self.clean_stop = CleanStop::default();
        self.outbox.messages.retain(|(_, message)| !matches!(message, GroupMessage::Join { .. }));
        self.outbox.request_write();
    }

    /// Returns whether this replica knows that it lacks writes that its node can have acknowledged.
    pub fn has_lost_data(&self) -> bool {
        self.restart.data_loss.is_some()
    }

    /// Returns the number of overrides in the log, including one that has not committed.
    pub fn get_override_count(&self) -> u32 {
        self.log.get_latest_membership().version.override_count
    }

    /// Returns whether the log is the one with which the group was created.
    pub(crate) fn has_initial_log(&self) -> bool {
        let membership = self.get_membership();
        let is_initial = |voter: &ReplicaId| voter.incarnation == ReplicaId::INITIAL_INCARNATION;
        self.has_membership()
            && membership.voters.iter().all(is_initial)
            && membership.version.index == self.log.get_last_position().index
    }

    /// Returns whether this replica is as the group's creation left it, and knows of no loss.
    pub(crate) fn is_unused(&self) -> bool {
        self.has_initial_log()
            && self.voting.term == self.log.get_last_position().term
            && self.restart.data_loss.is_none()
    }

    /// A group's first election needs the stored vote of every node. An unused replica that learns of
    /// a later entry has therefore lost its data, and was created again from a copy of its directory.
    pub(crate) fn detect_reinstallation(&mut self, body: &RaftBody) {
        let shows_later_entry = || match body {
            RaftBody::Vote(VoteRequest { last_position: position, .. })
            | RaftBody::VoteResponse(VoteResponse { committed: position, .. }) => {
                *position > self.log.get_last_position()
            }
            _ => true,
        };
        if self.is_unused() && shows_later_entry() {
            self.restart.data_loss = Some(DataLoss::Erased { removal: Default::default() });
            self.step_down();
            self.outbox.request_write();
        }
    }

    /// Returns the id under which this node votes in the committed membership, if any.
    pub(crate) fn find_own_voter(&self) -> Option<ReplicaId> {
        self.get_membership()
            .voters
            .iter()
            .copied()
            .find(|voter| voter.get_node() == self.get_node_id())
    }

    /// Returns whether this replica may make promises under its id.
    pub(crate) fn is_participating(&self) -> bool {
        !(self.is_stopping() || self.has_stop_token()) && self.get_conflict_index().is_none()
    }

    /// Returns the id under which this replica may ask a leader to add or delete it, if any.
    pub fn get_joining_id(&self) -> Option<ReplicaId> {
        let may_join = !self.is_stopping() && self.get_conflict_index().is_none();
        may_join.then_some(self.voting.replica)
    }

    /// Returns the committed membership's version, with the highest override count of which this node
    /// knows. A leader that the override has abandoned then does not add the replica to its history too.
    pub fn get_join_version(&self) -> MembershipVersion {
        let mut override_count = self.get_override_count();
        if let Some(DataLoss::Erased { removal }) = self.restart.data_loss {
            override_count = override_count.max(removal.override_count);
        }
        MembershipVersion { override_count, ..self.get_membership().version }
    }

    /// A replica that awaits its token's verdict answers a pre-vote as the id that would then vote.
    pub(crate) fn get_sender_id(&self) -> ReplicaId {
        if self.has_stop_token() { self.restart.next_id } else { self.voting.replica }
    }

    /// Returns whether this replica handles `message`, which can name another id of its node.
    pub(crate) fn admit_recipient(&mut self, message: &RaftMessage) -> bool {
        if message.to == self.voting.replica && !self.has_stop_token() {
            return true;
        }
        match &message.body {
            RaftBody::Vote(request) => {
                if self.has_stop_token() && request.kind != VoteKind::PreVote {
                    self.retire_id();
                }
                return true;
            }
            RaftBody::Heartbeat { .. } if self.has_stop_token() => {
                self.clean_stop.record_heartbeat()
            }
            RaftBody::Heartbeat { .. } if !self.timer.has_lease() => {
                let (replica, version) = (self.voting.replica, self.get_join_version());
                self.outbox
                    .messages
                    .push((message.from.get_node(), GroupMessage::Join { replica, version }));
            }
            _ => {}
        }
        false
    }

    /// Refuses a candidate whose membership precedes this node's removal or an operator's override.
    pub(crate) fn may_vote_for(&self, request: &VoteRequest) -> bool {
        let override_count = self.get_membership().version.override_count;
        let mut min_version = MembershipVersion { override_count, index: LogIndex(0) };
        if let Some(DataLoss::Erased { removal }) = self.restart.data_loss {
            min_version = min_version.max(removal);
        }
        request.version >= min_version
    }

    /// Tells `replica`, whose committed membership is `version`, whether a later one gives it no vote.
    pub(crate) fn send_id_verdict(&mut self, replica: ReplicaId, version: MembershipVersion) {
        let latest = self.log.get_latest_membership();
        let is_replaced = latest.version > version && !latest.voters.contains(&replica);
        let message = GroupMessage::Restart(RestartMessage::IdVerdict { replica, is_replaced });
        if self.has_membership() {
            self.outbox.messages.push((replica.get_node(), message));
        }
    }

    pub(crate) fn handle_id_verdict(&mut self, replica: ReplicaId, is_replaced: bool) {
        if replica == self.voting.replica
            && !self.is_leader()
            && self.restart.id_status != IdStatus::Replaced
        {
            self.restart.id_status =
                if is_replaced { IdStatus::Replaced } else { IdStatus::Verified };
        }
    }

    pub(crate) fn record_leader_contact(&mut self) {
        self.restart.id_status = IdStatus::Verified;
    }

    pub(crate) fn handle_committed_membership(&mut self) {
        // The id was drawn after the loss, so the log now holds whatever the node had acknowledged.
        if self.get_membership().has_member(self.voting.replica) {
            self.restart.data_loss = None;
        }
        self.outbox.request_write();
    }

    /// Returns the mark to store, or `None` if the stored one stays. The caller deletes the stored one
    /// if [`Self::has_stop_token`].
    pub fn get_mark(&self) -> Option<Mark> {
        self.get_durable_write().filter(|_| !self.has_stop_token()).map(|write| Mark {
            committed: self.log.get_durable_committed_position(),
            ..write.mark
        })
    }

    /// Returns `None` if, as far as it knows, this replica counts toward every quorum.
    pub fn find_unconfirmed_reason(&self) -> Option<UnconfirmedReason> {
        let own_id = self.voting.replica;
        let is_other_id =
            |voter: &ReplicaId| voter.node_index == own_id.node_index && *voter != own_id;
        let has_other_id = |membership: &Membership| membership.voters.iter().any(is_other_id);
        let membership_index = self.get_membership().version.index.min(self.get_commit_index());
        Some(if let Some(index) = self.get_conflict_index() {
            UnconfirmedReason::Conflict { index }
        } else if self.is_stopping() {
            UnconfirmedReason::Stopping
        } else if self.restart.is_superseded {
            UnconfirmedReason::Superseded
        } else if let Some(holder) = self.clean_stop.find_pending_holder() {
            UnconfirmedReason::AwaitingHolder { holder }
        } else if self.restart.data_loss.is_some() {
            UnconfirmedReason::DataLost
        } else if has_other_id(self.get_membership()) {
            UnconfirmedReason::Unproven
        } else if !self.is_voter() {
            UnconfirmedReason::NotVoter
        } else if self.restart.id_status == IdStatus::Replaced
            || self.log.list_active_memberships().any(has_other_id)
        {
            UnconfirmedReason::Replaced
        } else if self.restart.id_status == IdStatus::Unverified {
            UnconfirmedReason::Unverified
        } else if self
            .get_durable_write()
            .is_none_or(|write| write.mark.committed.index < membership_index)
        {
            UnconfirmedReason::WritingMembership
        } else {
            return None;
        })
    }

    /// Trusts the disk because an operator has confirmed it, and takes the id of its node's voter.
    /// An old image then loses the entries that the id had acknowledged.
    pub fn force_confirmation(&mut self) {
        let Some(voter) = self.find_own_voter() else { return };
        let is_rejoining = voter != self.voting.replica && self.get_leader().is_some();
        let is_confirmed = self.is_voter() && self.is_participating();
        if !(self.is_stopping() || is_rejoining || is_confirmed) {
            self.restart.data_loss = None;
            self.assume_id(voter);
            self.record_confirmation(self.voting.term);
        }
    }

    pub(crate) fn record_confirmation(&mut self, term: Term) {
        self.restart.confirmation_term = Some(term);
    }

    /// Returns whether an operator has confirmed this disk or one that elected this replica, and no
    /// command of a later term has committed. A leader's first command then records the possible rewind.
    pub fn has_unrecorded_confirmation(&self) -> bool {
        let Some(term) = self.restart.confirmation_term else { return false };
        let log = self.get_log();
        let indexes = (log.get_base().index.0 + 1..=self.get_commit_index().0).rev();
        let entries = indexes.filter_map(|index| log.get_entry(LogIndex(index)));
        log.get_base().term <= term
            && (entries.take_while(|entry| entry.term > term))
                .all(|entry| entry.kind != EntryKind::Command || entry.data.is_empty())
    }

    pub fn is_superseded(&self) -> bool {
        self.restart.is_superseded
    }

    /// While `is_superseded`, the replica neither leads nor campaigns.
    pub fn set_superseded(&mut self, is_superseded: bool) {
        self.restart.is_superseded = is_superseded;
        if is_superseded {
            self.step_down();
        }
    }

    /// Makes this replica the leader and only voter, after an operator has declared its majority lost.
    pub fn force_sole_voter(&mut self) -> Result<(), OverrideError> {
        if !self.has_membership() {
            return Err(OverrideError::NoData);
        } else if self.is_stopping() {
            return Err(OverrideError::Stopping);
        }
        self.retire_id();
        (self.restart.data_loss, self.conflict, self.restart.is_superseded) = (None, None, false);
        self.cast_vote(self.voting.term + OVERRIDE_TERM_COUNT, self.voting.replica);
        let voters = vec![self.voting.replica];
        self.become_leader(Some(Recovery {
            voters,
            surviving_voters: Vec::new(),
            is_override: true,
        }));
        Ok(())
    }
}

/// Returns the reply to `message` of a node that has no replica of the group. `removal` is the
/// membership that removed the node, or the default.
pub fn answer_for_absent_replica(
    removal: &Membership,
    message: GroupMessage,
) -> Option<GroupMessage> {
    Some(match message {
        GroupMessage::Raft { message: RaftMessage { from, to, term, body }, .. } => {
            let RaftBody::Vote(request) = body else { return None };
            if request.version < removal.version {
                return None;
            }
            let body = RaftBody::VoteResponse(VoteResponse {
                is_pre_vote: request.kind == VoteKind::PreVote,
                is_granted: true,
                committed: Default::default(),
                disk: DiskState::Absent,
                has_unrecorded_confirmation: false,
            });
            GroupMessage::Raft {
                generation: 0,
                message: RaftMessage { from: to, to: from, term, body },
            }
        }
        GroupMessage::Restart(RestartMessage::RedeemToken { claim, .. }) => {
            GroupMessage::Restart(RestartMessage::TokenVerdict { claim, is_accepted: false })
        }
        _ => return None,
    })
}
