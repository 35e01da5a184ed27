//! The environment in which the model checker runs a group of production state machines.
//!
//! Any node can reboot or stop cleanly. An unreliable one can also restart from an empty disk or an
//! earlier image, on either of two hosts, while the nodes that have not caught up after a loss are a
//! minority.
//!
//! # Simplifications
//!
//! - Committed entries are applied as early as possible, and only a leader's disk starts to stall.
//! - A request and its reply are one action. One reply at a time can be delayed for any duration.
//! - No tick occurs. A replica can campaign at any time, wins each pre-vote, and finds no lease.
//! - A removed replica keeps running, so there is no tombstone.

use std::sync::Arc;

use stateright::{Model, Property};
use tailfold_protocol::replication::{
    DiskState, GroupMessage, LogPosition, RaftBody, RaftMessage, VoteResponse,
};

use crate::{
    group::{Group, MemberRole, issue_stop_token},
    host::{DiskSource, Host, MarkSource, get_node_id},
};

/// A violation of the core's assumptions, for which the checker must find a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    RestoreMarkWithImage,
    KeepMarkWithToken,
    LoseMajority,
}

/// How often each kind of action can still occur.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub proposals: u8,
    pub membership_changes: u8,
    pub restarts: u8,
    /// With none from the start, the image is of the initial state or of the last clean stop.
    pub images: u8,
    pub clean_stops: u8,
    pub delays: u8,
    pub disk_stalls: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct GroupModel {
    pub voter_count: usize,
    pub spare_count: usize,
    /// Whether the spares start as learners that can be promoted.
    pub has_learners: bool,
    /// Whether the only changes of the voters are to any three or five nodes in one step.
    pub changes_several_voters: bool,
    /// The first nodes are the unreliable ones.
    pub unreliable_count: usize,
    /// The first nodes can restart. At least `unreliable_count`.
    pub restarting_count: usize,
    /// The reliable followers that lack the last committed entry at the start.
    pub lagging_count: usize,
    /// Whether a message reaches both or neither of the two voters before the last. Only the first of
    /// them campaigns.
    pub has_paired_nodes: bool,
    pub budget: Budget,
    pub checks_liveness: bool,
    pub defect: Option<Defect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub group: Group,
    budget: Budget,
    delayed_reply: Option<((usize, usize), Vec<GroupMessage>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(usize),
    Propose(usize),
    ChangeMembership {
        leader: usize,
        member: usize,
        role: MemberRole,
    },
    /// Adds or removes several voters in one change.
    ReplaceVoters {
        leader: usize,
        voter_mask: u8,
    },
    Exchange {
        sender: usize,
        recipient: usize,
        delays_reply: bool,
    },
    DeliverDelayedReply,
    CaptureImage(usize),
    StallDisk(usize),
    ResumeDisk(usize),
    /// With `is_redundant`, every peer's reply arrives, starting with that of `holder`.
    StopCleanly {
        node: usize,
        holder: usize,
        is_redundant: bool,
    },
    Restart {
        node: usize,
        disk: DiskSource,
        mark: MarkSource,
    },
}

/// Returns whether `reply` only prepares a later request: it answers a heartbeat or rejects a probe.
fn is_preliminary(reply: &GroupMessage) -> bool {
    let GroupMessage::Raft { message, .. } = reply else { return false };
    matches!(
        message.body,
        RaftBody::HeartbeatResponse { .. }
            | RaftBody::AppendResponse { rejection_hint: Some(_), .. }
    )
}

impl State {
    fn start_election(&mut self, index: usize) {
        self.group.update_raft(index, |raft| raft.campaign());
        self.group.links.retain(|(sender, _), _| *sender != index);
        let raft = self.group.get_raft(index);
        let (to, term, committed) =
            (raft.get_replica_id(), raft.get_term() + 1, LogPosition::default());
        let vote = VoteResponse {
            is_pre_vote: true,
            is_granted: true,
            committed,
            disk: DiskState::Retained,
            has_unrecorded_confirmation: false,
        };
        self.group.update_raft(index, |raft| {
            for mut from in raft.list_electorate() {
                from.incarnation = u32::MAX;
                let message = RaftMessage { from, to, term, body: RaftBody::VoteResponse(vote) };
                raft.handle_message(from.get_node(), GroupMessage::Raft { generation: 0, message });
            }
        });
    }

    /// Runs requests and replies up to the first reply that promises something.
    fn exchange_messages(
        &mut self,
        sender: usize,
        recipient: usize,
        delays_reply: bool,
    ) -> Option<()> {
        let (group, reply_link) = (&mut self.group, (recipient, sender));
        let recipient_requests = group.links.remove(&reply_link);
        group.update_raft(sender, |raft| raft.request_heartbeats());
        group.deliver_link((sender, recipient));
        while group.links.get(&reply_link).is_some_and(|reply| reply.iter().all(is_preliminary)) {
            group.deliver_link(reply_link);
            group.deliver_link((sender, recipient));
        }
        if delays_reply {
            self.delayed_reply = Some(group.links.remove_entry(&reply_link)?);
        }
        group.deliver_link(reply_link);
        group.links.extend(recipient_requests.map(|requests| (reply_link, requests)));
        Some(())
    }

    /// Ends every lease, and drops the messages that a leader repeats or that have no further effect.
    fn close_connections(&mut self) {
        let Group { hosts, links, .. } = &mut self.group;
        links.retain(|(sender, _), _| !hosts[*sender].raft.is_leader());
        let node_count = hosts.len();
        // A host that another state shares has not changed.
        for host in hosts.iter_mut().filter_map(Arc::get_mut) {
            (0..node_count).for_each(|peer| host.raft.handle_disconnection(get_node_id(peer)));
            if self.budget.restarts == 0 {
                host.discard_restart_state();
            }
        }
    }
}

impl GroupModel {
    fn find_pair(&self) -> Option<[usize; 2]> {
        self.has_paired_nodes.then(|| [self.voter_count - 3, self.voter_count - 2])
    }

    fn list_membership_changes(&self, group: &Group, leader: usize, actions: &mut Vec<Action>) {
        let membership = group.get_raft(leader).get_membership();
        for member in (0..group.hosts.len()).filter(|member| *member != leader) {
            let id = group.get_raft(member).get_replica_id();
            let has_vote = membership.voters.iter().any(|voter| voter.node_index == id.node_index);
            let is_promotable = (group.get_raft(leader).list_followers())
                .any(|follower| follower.replica == id && follower.has_stored_membership);
            let roles = [
                (!membership.has_member(id)).then_some(MemberRole::Learner),
                (is_promotable && !membership.voters.contains(&id)).then_some(MemberRole::Voter),
                // As in the product, a voter is not removed before its replacement is promoted.
                (has_vote && membership.voters.len() > self.voter_count)
                    .then_some(MemberRole::Removed),
            ];
            let leader_id = group.get_raft(leader).get_replica_id();
            let replacements = (membership.voters.iter())
                .filter(|voter| is_promotable && !has_vote && **voter != leader_id)
                .map(|voter| MemberRole::Replacement(voter.node_index));
            let is_enabled = |role: &MemberRole| {
                !self.changes_several_voters
                    || *role == MemberRole::Learner
                    || (*role == MemberRole::Voter && has_vote)
            };
            let roles = roles.into_iter().flatten().chain(replacements).filter(is_enabled);
            actions.extend(roles.map(|role| Action::ChangeMembership { leader, member, role }));
        }
        if self.changes_several_voters {
            let current_mask: u8 = membership.voters.iter().map(|id| 1 << id.node_index).sum();
            let eligible_mask = (group.get_raft(leader).list_followers())
                .filter(|follower| follower.has_stored_membership)
                .fold(current_mask, |mask, follower| mask | 1 << follower.replica.node_index);
            let masks = (0..=eligible_mask).filter(|mask| {
                mask & !eligible_mask == 0
                    && mask >> leader & 1 == 1
                    && matches!(mask.count_ones(), 3 | 5)
                    && *mask != current_mask
            });
            actions.extend(masks.map(|voter_mask| Action::ReplaceVoters { leader, voter_mask }));
        }
    }

    fn list_restarts(&self, group: &Group, node: usize, actions: &mut Vec<Action>) {
        use {
            DiskSource::*,
            MarkSource::{OtherHost, Rebooted, SameHost},
        };
        let mut sources = vec![(Current, Rebooted)];
        if node < self.unreliable_count {
            actions.push(Action::CaptureImage(node));
            sources.extend([(Current, SameHost), (Current, OtherHost)]);
            let hosts = group.hosts.iter().enumerate();
            let loss_count =
                hosts.filter(|(index, host)| *index == node || host.has_lost_data()).count();
            if 2 * loss_count < self.voter_count || self.defect == Some(Defect::LoseMajority) {
                sources.extend([
                    (Image, SameHost),
                    (Image, Rebooted),
                    (Image, OtherHost),
                    (Empty, OtherHost),
                ]);
            }
            if self.defect == Some(Defect::RestoreMarkWithImage) {
                sources.push((Image, MarkSource::Image));
            }
        }
        actions.extend(sources.into_iter().map(|(disk, mark)| Action::Restart {
            node,
            disk,
            mark,
        }));
    }
}

impl Budget {
    /// Returns the budget after `action`, or `None` if it is exhausted.
    fn charge(mut self, action: &Action) -> Option<Self> {
        let count = match action {
            Action::Campaign(_) => &mut self.elections,
            Action::Propose(_) => &mut self.proposals,
            Action::ChangeMembership { .. } | Action::ReplaceVoters { .. } => {
                &mut self.membership_changes
            }
            Action::Exchange { delays_reply: true, .. } => &mut self.delays,
            Action::StallDisk(_) => &mut self.disk_stalls,
            Action::Exchange { .. } | Action::DeliverDelayedReply | Action::ResumeDisk(_) => {
                return Some(self);
            }
            Action::CaptureImage(_) => &mut self.images,
            Action::StopCleanly { .. } => &mut self.clean_stops,
            Action::Restart { .. } => &mut self.restarts,
        };
        *count = count.checked_sub(1)?;
        if self.restarts == 0 {
            (self.images, self.clean_stops) = (0, 0);
        }
        Some(self)
    }
}

impl Model for GroupModel {
    type State = State;
    type Action = Action;

    /// The first or the last voter leads, and all know that its first entry is committed.
    fn init_states(&self) -> Vec<State> {
        let create_state = |leader| {
            let mut group = Group::new(self.voter_count, self.voter_count + self.spare_count);
            group.update_raft(leader, |raft| raft.campaign());
            group.deliver_all(&Vec::from_iter(0..self.voter_count));
            let nodes = Vec::from_iter(0..group.hosts.len());
            for &spare in nodes[self.voter_count..].iter().filter(|_| self.has_learners) {
                group.change_membership(leader, spare, MemberRole::Learner);
                // The spare asks for a checkpoint, installs it, and then catches up.
                for _ in 0..3 {
                    group.update_raft(leader, |raft| raft.request_heartbeats());
                    group.deliver_all(&nodes);
                }
            }
            if self.budget.images == 0 {
                (0..self.unreliable_count)
                    .for_each(|node| group.update_host(node, Host::capture_image));
            }
            if self.lagging_count > 0 {
                let last_voter = self.voter_count - 1;
                let current_nodes = (0..last_voter - self.lagging_count).chain([last_voter]);
                group.propose_entry(leader);
                group.deliver_all(&Vec::from_iter(current_nodes));
            }
            let mut state = State { group, budget: self.budget, delayed_reply: None };
            state.close_connections();
            state
        };
        [0, self.voter_count - 1].map(create_state).into()
    }

    fn actions(&self, State { group, budget, delayed_reply }: &State, actions: &mut Vec<Action>) {
        actions.extend(delayed_reply.as_ref().map(|_| Action::DeliverDelayedReply));
        for (node, raft) in group.hosts.iter().map(|host| &host.raft).enumerate() {
            let peers = (0..group.hosts.len()).filter(|peer| *peer != node);
            if node < self.restarting_count {
                self.list_restarts(group, node, actions);
                for holder in peers.clone().filter(|_| !raft.is_stopping()) {
                    let create_stop =
                        |is_redundant| Action::StopCleanly { node, holder, is_redundant };
                    actions.push(create_stop(false));
                    actions.extend((self.voter_count > 3).then(|| create_stop(true)));
                }
            }
            for recipient in
                peers.filter(|peer| raft.is_leader() || group.links.contains_key(&(node, *peer)))
            {
                let delays = [false].into_iter().chain(delayed_reply.is_none().then_some(true));
                actions.extend(delays.map(|delays_reply| Action::Exchange {
                    sender: node,
                    recipient,
                    delays_reply,
                }));
            }
            actions.extend((!raft.is_leader()).then_some(Action::Campaign(node)));
            actions.extend(raft.can_propose().then_some(Action::Propose(node)));
            actions.extend(match group.hosts[node].is_disk_stalled() {
                true => Some(Action::ResumeDisk(node)),
                false => raft.is_leader().then_some(Action::StallDisk(node)),
            });
            if raft.can_change_membership() {
                self.list_membership_changes(group, node, actions);
            }
        }
        actions.retain(|action| match *action {
            Action::Campaign(node) if self.find_pair().is_some_and(|pair| pair[1] == node) => false,
            Action::Exchange { sender, recipient, .. }
                if self
                    .find_pair()
                    .is_some_and(|pair| pair[0] != sender && pair[1] == recipient) =>
            {
                false
            }
            _ => budget.charge(action).is_some(),
        });
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = State { budget: previous.budget.charge(&action)?, ..previous.clone() };
        let group = &mut state.group;
        match action {
            Action::Campaign(index) => state.start_election(index),
            Action::Propose(leader) => group.propose_entry(leader),
            Action::StallDisk(node) => group.update_host(node, Host::stall_disk),
            Action::ResumeDisk(node) => group.update_host(node, Host::resume_disk),
            Action::ChangeMembership { leader, member, role } => {
                group.change_membership(leader, member, role)
            }
            Action::ReplaceVoters { leader, voter_mask } => {
                group.replace_voters(leader, voter_mask)
            }
            Action::Exchange { sender, recipient, delays_reply } => {
                state.exchange_messages(sender, recipient, delays_reply)?;
                if let Some([_, second]) = self.find_pair().filter(|[first, _]| *first == recipient)
                {
                    state.exchange_messages(sender, second, false)?;
                }
            }
            Action::DeliverDelayedReply => {
                let (link, messages) = state.delayed_reply.take()?;
                group.deliver_messages(link, messages);
            }
            Action::CaptureImage(index) => group.update_host(index, |host| host.capture_image()),
            Action::StopCleanly { node, holder, is_redundant } => {
                let marks = group.hosts[node].marks;
                let node_count = group.hosts.len();
                let reply_count = if is_redundant { node_count } else { 1 };
                let replies = Vec::from_iter(
                    (holder..holder + reply_count).map(|peer| (peer % node_count, node)),
                );
                group.links.retain(|link, _| link.0 != node && !replies.contains(link));
                group.update_raft(node, |raft| raft.begin_stop());
                (0..group.hosts.len()).for_each(|peer| group.deliver_link((node, peer)));
                replies.into_iter().for_each(|link| group.deliver_link(link));
                group.update_raft(node, issue_stop_token);
                group.links.retain(|(_, recipient), _| *recipient != node);
                group.get_raft(node).has_stop_token().then_some(())?;
                if self.budget.images == 0 {
                    group.update_host(node, Host::capture_image);
                }
                if self.defect == Some(Defect::KeepMarkWithToken) {
                    Arc::make_mut(&mut group.hosts[node]).marks = marks;
                }
            }
            Action::Restart { node, disk, mark } => {
                group.update_host(node, |host| host.restart(disk, mark))
            }
        }
        state.close_connections();
        ((&state.group, &state.delayed_reply) != (&previous.group, &previous.delayed_reply))
            .then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each term has at most one leader", |_, state: &State| {
                !state.group.has_two_leaders_in_term
            }),
            Property::always("no committed entry is lost", |_, state: &State| {
                !state.group.has_lost_committed_entry
            }),
            Property::always(
                "a mark names only entries that its disk holds",
                |_, state: &State| state.group.hosts.iter().all(|host| host.is_mark_stored()),
            ),
            Property::sometimes(
                "a leader applies an entry that its disk lacks",
                |model: &Self, state: &State| {
                    model.budget.disk_stalls == 0
                        || state
                            .group
                            .hosts
                            .iter()
                            .any(|host| !host.raft.is_applied_index_durable())
                },
            ),
            Property::always(
                "the group resumes once every node runs",
                |model: &Self, state: &State| {
                    let is_stopped = state.group.hosts.iter().any(|host| host.raft.is_stopping());
                    let nodes = Vec::from_iter(0..state.group.hosts.len());
                    !model.checks_liveness || is_stopped || state.group.can_resume(&nodes)
                },
            ),
            Property::sometimes(
                "the first node leads after every election and restart",
                |_, state: &State| {
                    (state.budget.elections, state.budget.restarts) == (0, 0)
                        && state.group.get_raft(0).can_propose()
                },
            ),
        ]
    }
}
