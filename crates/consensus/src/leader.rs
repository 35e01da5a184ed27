//! Proposals, commitment, membership changes, read barriers and leadership transfer.
//!
//! # Invariants
//!
//! - A leader counts acknowledgements only for entries of its own term.
//! - It proposes a membership only when none is pending, and a node has one voter at most. Quorums are
//!   joint until the commit, so a change can add and remove several voters.
//! - A learner gets a vote only once it has stored that its addition is committed. Until then its disk
//!   says that it lacks data, and a recovery would count it among the lost disks.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tailfold_protocol::{
    LogIndex, NodeId, Term,
    bulk::BULK_CHUNK_BYTES,
    codec::encode_stored,
    replication::{EntryKind, LogEntry, Membership, MembershipVersion, RaftBody, ReplicaId},
};

use crate::{RaftNode, Timeouts, log::find_majority_value, node::Role, progress::Progress};

/// The window of a follower that catches up holds what the group commits in this many ticks, within
/// `CATCH_UP_WINDOW_RANGE` bytes. That bounds the time and memory for a node that lags in all groups.
const CATCH_UP_WINDOW_TICKS: u64 = 4;
const CATCH_UP_WINDOW_RANGE: (u64, u64) = (512 << 10, 8 << 20);

/// The replacement of the active memberships without a quorum of their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Recovery {
    pub voters: Vec<ReplicaId>,
    /// The ids among `voters` that also vote in a replaced membership. Each must hold the new one
    /// before anything commits, or it could form a replaced majority with an id that returns.
    pub surviving_voters: Vec<ReplicaId>,
    /// Whether an operator decided it, so that committed entries can be missing.
    pub is_override: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Transfer {
    target: ReplicaId,
    elapsed_ticks: u32,
    is_requested: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    /// The first entry of this term.
    first_index: LogIndex,
    /// The first entry that was appended after the commit of the last membership. Every append that
    /// holds it also reports that commit.
    post_membership_index: LogIndex,
    /// The members of the active memberships on other nodes, and unlisted ids during a stall.
    followers: Vec<Progress>,
    /// Defines the quorum until the entry at `first_index` commits.
    recovery: Option<Recovery>,
    transfer: Option<Transfer>,
    /// The id of each read barrier, and the index that it waits for.
    read_barriers: VecDeque<(u64, LogIndex)>,
    is_heartbeat_due: bool,
    previous_tick_commit_index: LogIndex,
    /// The ticks for which entries have waited and none has committed.
    stalled_ticks: u32,
    is_stalled: bool,
    /// What the group committed in the last tick.
    tick_bytes: u64,
    catch_up_window_bytes: u64,
    /// Whether the followers that were live at the last tick form a quorum with this leader.
    has_live_quorum: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerView {
    pub replica: ReplicaId,
    pub matched_index: LogIndex,
    /// The ticks since its last response, or since this leader first contacted it.
    pub silent_ticks: u32,
    /// The ticks for which it has lacked entries and acknowledged none.
    pub stalled_ticks: u32,
    /// It is active, and holds every entry that was committed one tick ago.
    pub is_caught_up: bool,
    /// It has stored that the last committed membership is committed.
    pub has_stored_membership: bool,
    /// It is a caught-up voter that could serve requests at once.
    pub can_lead: bool,
}

impl Leader {
    pub fn get_first_index(&self) -> LogIndex {
        self.first_index
    }

    pub fn restart_probing(&mut self, node: NodeId) {
        let followers = self.followers.iter_mut();
        followers
            .filter(|peer| peer.replica.get_node() == node)
            .for_each(Progress::restart_probing);
    }

    pub fn record_contact(&mut self, node: NodeId) {
        let followers = self.followers.iter_mut();
        followers
            .filter(|peer| peer.replica.get_node() == node)
            .for_each(|peer| peer.silent_ticks = 0);
    }

    /// Forgets what `replica` has acknowledged.
    pub fn reset_progress(&mut self, replica: ReplicaId, last_index: LogIndex) {
        if let Some(follower) = self.followers.iter_mut().find(|peer| peer.replica == replica) {
            *follower = Progress::new(replica, last_index);
        }
    }
}

impl RaftNode {
    pub(crate) fn become_leader(&mut self, recovery: Option<Recovery>) {
        assert_eq!(self.voting.vote, Some(self.voting.replica), "a leader has its own vote");
        self.timer.restart(true);
        self.record_leader_contact();
        let first_index = self.log.get_last_position().index + 1;
        self.role = Role::Leader(Leader {
            first_index,
            post_membership_index: first_index,
            recovery: recovery.clone(),
            previous_tick_commit_index: self.get_commit_index(),
            catch_up_window_bytes: CATCH_UP_WINDOW_RANGE.0,
            has_live_quorum: true,
            ..Leader::default()
        });
        if let Some(Recovery { voters, is_override, .. }) = recovery {
            let mut version = self.log.get_latest_membership().version;
            version.override_count += u32::from(is_override);
            self.append_membership(Membership { version, voters, learners: Vec::new() });
        } else {
            self.append_entry(EntryKind::Command, Bytes::new());
            self.reconcile_followers();
        }
    }

    fn append_entry(&mut self, kind: EntryKind, data: Bytes) -> LogIndex {
        let last_index = self.log.get_last_position().index;
        let entry = LogEntry { term: self.voting.term, kind, data };
        self.log.append_entries(last_index, std::iter::once(entry));
        last_index + 1
    }

    fn append_membership(&mut self, mut membership: Membership) {
        membership.version.index = self.log.get_last_position().index + 1;
        self.append_entry(EntryKind::Membership, encode_stored(&membership).into());
        self.reconcile_followers();
    }

    fn reconcile_followers(&mut self) {
        let Role::Leader(Leader { followers, .. }) = &mut self.role else { return };
        let members = self.log.list_active_memberships().flat_map(Membership::list_members);
        let mut members: BTreeSet<_> =
            members.filter(|member| member.node_index != self.voting.replica.node_index).collect();
        followers.retain(|follower| members.remove(&follower.replica));
        let probe_index = LogIndex(self.log.get_last_position().index.0 - 1);
        followers.extend(members.into_iter().map(|member| Progress::new(member, probe_index)));
        followers.sort_by_key(|follower| follower.replica);
    }

    /// Sends entries to a voter's new id, whose committed membership is `version`, while no commit can
    /// add it as a learner. It can hold the only intact copy of a checkpoint that the quorum waits for,
    /// once it knows that the seal entry is committed.
    pub(crate) fn replicate_to_unlisted_id(
        &mut self,
        replica: ReplicaId,
        version: MembershipVersion,
    ) {
        let Role::Leader(leader) = &mut self.role else { return };
        let membership = self.log.get_committed_membership();
        if leader.is_stalled
            && version.override_count == membership.version.override_count
            && membership.voters.iter().any(|voter| voter.node_index == replica.node_index)
            && leader.followers.iter().all(|follower| follower.replica != replica)
        {
            leader.followers.push(Progress::new(replica, self.log.get_commit_index()));
        }
    }

    /// Returns the highest value that a quorum has reached, given this leader's `own_value`.
    fn find_quorum_value<T: Ord + Copy + Default>(
        &self,
        own_value: T,
        read: impl Fn(&Progress) -> T,
    ) -> T {
        let Role::Leader(leader) = &self.role else { return T::default() };
        let get_value = |replica: ReplicaId| {
            let follower = leader.followers.iter().find(|follower| follower.replica == replica);
            if replica == self.voting.replica {
                own_value
            } else {
                follower.map(&read).unwrap_or_default()
            }
        };
        let Some(recovery) = &leader.recovery else { return self.log.find_quorum_value(get_value) };
        let majority_value = find_majority_value(self.log.get_latest_membership(), get_value);
        recovery.surviving_voters.iter().copied().map(get_value).fold(majority_value, T::min)
    }

    pub(crate) fn advance_commit_index(&mut self) {
        let index = self.find_quorum_value(self.log.get_durable_index(), |peer| peer.matched_index);
        let Role::Leader(leader) = &mut self.role else { return };
        if index < leader.first_index {
            return;
        }
        leader.recovery = None;
        if self.commit_through(index) {
            self.announce_membership_commit();
            // Until the followers know of the commit, their elections need the previous majority too.
            self.request_heartbeats();
            self.send_leader_messages();
            self.reconcile_followers();
            if !self.log.is_active_voter(self.voting.replica) {
                self.step_down();
            }
            self.advance_commit_index();
        }
    }

    /// Appends an entry whose acknowledgement shows that a learner has stored the commit.
    fn announce_membership_commit(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        leader.post_membership_index = self.log.get_last_position().index + 1;
        if !self.get_membership().learners.is_empty() {
            self.append_entry(EntryKind::Command, Bytes::new());
        }
    }

    pub(crate) fn handle_follower_message(&mut self, from: ReplicaId, term: Term, body: RaftBody) {
        let Role::Leader(leader) = &mut self.role else { return };
        // A node runs one id at a time, so a learner whose node answers under another is not promoted.
        let learners = &self.log.get_committed_membership().learners;
        for peer in leader.followers.iter_mut().filter(|peer| learners.contains(&peer.replica)) {
            peer.is_active &= peer.replica == from || peer.replica.node_index != from.node_index;
        }
        let Some(follower) = leader.followers.iter_mut().find(|peer| peer.replica == from) else {
            return;
        };
        if term > self.voting.term {
            self.become_follower(term, None);
        } else if term == self.voting.term {
            let previous_index = follower.matched_index;
            follower.handle_response(&self.log, body);
            // A follower that acknowledges a membership after its commit learns of that at once too.
            let membership_index = self.log.get_committed_membership().version.index;
            leader.is_heartbeat_due |=
                previous_index < membership_index && membership_index <= follower.matched_index;
            if follower.matched_index > self.log.get_commit_index() {
                self.advance_commit_index();
            }
        }
    }

    /// Makes a leader's next output hold a heartbeat for each follower, as each tick does.
    pub fn request_heartbeats(&mut self) {
        if let Role::Leader(leader) = &mut self.role {
            leader.is_heartbeat_due = true;
            leader.followers.iter_mut().for_each(Progress::expect_heartbeat_response);
        }
    }

    pub(crate) fn tick_leader(&mut self, timeouts: &Timeouts) {
        let Role::Leader(leader) = &mut self.role else { return };
        let last_index = self.log.get_last_position().index;

        leader.transfer.take_if(|transfer| {
            transfer.elapsed_ticks += 1;
            transfer.elapsed_ticks > timeouts.transfer_ticks
        });
        let tick_bytes = self.log.count_committed_bytes_after(leader.previous_tick_commit_index);
        leader.followers.iter_mut().for_each(|follower| follower.tick(&self.log, timeouts));
        leader.tick_bytes = tick_bytes;
        leader.catch_up_window_bytes = (CATCH_UP_WINDOW_TICKS * tick_bytes)
            .clamp(CATCH_UP_WINDOW_RANGE.0, CATCH_UP_WINDOW_RANGE.1);
        let commit_index = self.log.get_commit_index();
        let previous_index =
            std::mem::replace(&mut leader.previous_tick_commit_index, commit_index);
        let is_waiting = commit_index == previous_index && commit_index < last_index;
        leader.stalled_ticks = if is_waiting { leader.stalled_ticks.saturating_add(1) } else { 0 };
        let is_stalled = leader.stalled_ticks > timeouts.quorum_ticks;
        if std::mem::replace(&mut leader.is_stalled, is_stalled) && !is_stalled {
            self.reconcile_followers();
        }
        // A full link of this node delays all responses, and must not lift the limit of a catch-up.
        let min_silent_ticks = self.list_followers().map(|follower| follower.silent_ticks).min();
        let max_silent_ticks =
            min_silent_ticks.unwrap_or(0).saturating_add(timeouts.activity_ticks);
        let has_live_quorum =
            self.find_quorum_value(true, |peer| peer.is_live(&self.log, max_silent_ticks));
        if let Role::Leader(leader) = &mut self.role {
            leader.has_live_quorum = has_live_quorum;
        }
        if self.find_quorum_value(true, |peer| peer.silent_ticks <= timeouts.quorum_ticks) {
            self.request_heartbeats();
        } else {
            self.step_down();
            // A quorum that returns now would otherwise wait for a whole election timeout.
            self.timer.expire();
        }
    }

    /// Sends the entries that flow control permits, so all proposals of one output share a message.
    pub(crate) fn send_leader_messages(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let is_heartbeat_due = std::mem::take(&mut leader.is_heartbeat_due);
        let barrier_id = leader.read_barriers.back().map(|(barrier_id, _)| *barrier_id);
        let mut messages = Vec::new();
        for follower in &mut leader.followers {
            while let Some(body) = follower.take_append(
                &self.log,
                leader.catch_up_window_bytes,
                leader.has_live_quorum,
            ) {
                messages.push((follower.replica, body));
            }
            if is_heartbeat_due {
                let commit_index = follower.matched_index.min(self.log.get_commit_index());
                messages.push((follower.replica, RaftBody::Heartbeat { commit_index, barrier_id }));
            }
            if let Some(transfer) = &mut leader.transfer
                && transfer.target == follower.replica
                && follower.matched_index == self.log.get_last_position().index
                && !std::mem::replace(&mut transfer.is_requested, true)
            {
                messages.push((follower.replica, RaftBody::TimeoutNow));
            }
        }
        messages.into_iter().for_each(|(to, body)| self.send(to, body));
    }

    /// Returns what the last tick's commits added to the lags of the followers that are catching up.
    pub fn count_lag_growth_bytes(&self) -> u64 {
        let Role::Leader(leader) = &self.role else { return 0 };
        let followers = leader.followers.iter().filter(|peer| peer.is_catching_up(&self.log));
        leader.tick_bytes * followers.count() as u64
    }

    /// Sends committed entries to the followers that lag, while `acquire_chunk` grants
    /// [`BULK_CHUNK_BYTES`] of the node's budget. The one that lags least goes first, so that it
    /// soon counts toward the quorum again.
    pub fn send_bulk_entries(&mut self, mut acquire_chunk: impl FnMut() -> bool) {
        while let Role::Leader(leader) = &mut self.role
            && let Some(follower) = (leader.followers.iter_mut())
                .filter(|peer| peer.needs_credit(&self.log, leader.catch_up_window_bytes))
                .max_by_key(|peer| peer.matched_index)
            && acquire_chunk()
        {
            follower.add_credit(BULK_CHUNK_BYTES);
            self.send_leader_messages();
        }
    }

    pub fn list_followers(&self) -> impl Iterator<Item = FollowerView> + '_ {
        let leader = if let Role::Leader(leader) = &self.role { Some(leader) } else { None };
        let followers = leader
            .into_iter()
            .flat_map(|leader| leader.followers.iter().map(move |follower| (leader, follower)));
        followers.map(move |(leader, follower)| {
            let &Progress { replica, matched_index, silent_ticks, stalled_ticks, .. } = follower;
            let is_caught_up =
                follower.is_active && matched_index >= leader.previous_tick_commit_index;
            let can_lead = is_caught_up
                && follower.status.can_lead
                && self.get_membership().voters.contains(&replica);
            FollowerView {
                replica,
                matched_index,
                silent_ticks,
                stalled_ticks,
                is_caught_up,
                has_stored_membership: matched_index >= leader.post_membership_index,
                can_lead,
            }
        })
    }

    pub fn is_transferring_leadership(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.transfer.is_some())
    }

    pub fn can_propose(&self) -> bool {
        self.get_leading_term().is_some() && !self.is_transferring_leadership()
    }

    pub fn propose_entry(&mut self, kind: EntryKind, data: Bytes) -> LogIndex {
        assert!(self.can_propose(), "replica {} cannot propose", self.voting.replica);
        assert_ne!(kind, EntryKind::Membership, "memberships go through propose_membership");
        self.append_entry(kind, data)
    }

    pub fn can_change_membership(&self) -> bool {
        self.can_propose() && !self.log.has_pending_membership()
    }

    /// Proposes the voters and learners of `membership`. A new voter must be a learner that
    /// [has stored the membership](FollowerView::has_stored_membership).
    pub fn propose_membership(&mut self, membership: Membership) {
        assert!(self.can_change_membership(), "a membership change is pending");
        let next_nodes =
            BTreeSet::from_iter(membership.voters.iter().map(|voter| voter.node_index));
        let is_valid = next_nodes.len() == membership.voters.len()
            && membership.voters.contains(&self.voting.replica);
        assert!(is_valid, "{membership:?} cannot follow {:?}", self.get_membership());
        let can_vote = |voter: &ReplicaId| {
            self.get_membership().voters.contains(voter)
                || (self.list_followers())
                    .any(|follower| follower.replica == *voter && follower.has_stored_membership)
        };
        assert!(membership.voters.iter().all(can_vote), "{membership:?} promotes a learner early");
        self.append_membership(membership);
    }

    /// Stops accepting proposals and asks `target` to campaign once it holds every entry.
    pub fn transfer_leadership(&mut self, target: ReplicaId) {
        if let Role::Leader(leader) = &mut self.role {
            leader.transfer = Some(Transfer { target, elapsed_ticks: 0, is_requested: false });
        }
    }

    /// `barrier_id` must increase within a term.
    pub fn request_read_barrier(&mut self, barrier_id: u64) {
        if self.get_leading_term().is_some()
            && let Role::Leader(leader) = &mut self.role
        {
            leader.read_barriers.push_back((barrier_id, self.log.get_commit_index()));
            leader.is_heartbeat_due = true;
        }
    }

    /// Returns the latest barrier that a quorum has confirmed and whose index is applied.
    pub fn take_completed_barrier(&mut self) -> Option<u64> {
        if !matches!(&self.role, Role::Leader(leader) if !leader.read_barriers.is_empty()) {
            return None;
        }
        let confirmed_id =
            self.find_quorum_value(Some(u64::MAX), |peer| peer.confirmed_barrier_id)?;
        let Role::Leader(Leader { read_barriers, .. }) = &mut self.role else { return None };
        let applied_index = self.log.get_applied_index();
        let count = read_barriers
            .partition_point(|(id, index)| *id <= confirmed_id && *index <= applied_index);
        read_barriers.drain(..count).next_back().map(|(barrier_id, _)| barrier_id)
    }
}
