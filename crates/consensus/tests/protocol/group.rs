//! The hosts of one group, the messages between them, and the history that their safety is checked against.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tailfold_consensus::{Output, RaftNode, StopConditions, Tick};
use tailfold_protocol::{
    LogIndex, NodeId, Term,
    replication::{EntryKind, GroupMessage, LogPosition, ReplicaId},
};

use crate::host::{Disk, Host, get_node_id};

/// Issues a token as before a planned reboot, with the peers that have recorded it so far.
pub fn issue_stop_token(raft: &mut RaftNode) {
    raft.advance_stop(StopConditions { will_lose_mark: true, have_peers_timed_out: true });
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    pub hosts: Vec<Arc<Host>>,
    /// The undelivered messages, by sender and recipient.
    pub links: BTreeMap<(usize, usize), Vec<GroupMessage>>,
    /// If set, collects each output with its node.
    pub trace: Option<Vec<(NodeId, Output)>>,
    leaders: BTreeMap<Term, ReplicaId>,
    /// The term of each committed entry, and the term in which it was committed.
    committed: BTreeMap<LogIndex, (Term, Term)>,
    pub has_two_leaders_in_term: bool,
    pub has_lost_committed_entry: bool,
}

impl Group {
    /// Starts a new group, whose nodes from `voter_count` on have empty replicas.
    pub fn new(voter_count: usize, node_count: usize) -> Self {
        let create_host = |index| Host::new(index, Disk::create_initial(index, voter_count)).into();
        let mut group = Self {
            hosts: (0..node_count).map(create_host).collect(),
            links: BTreeMap::new(),
            trace: None,
            leaders: BTreeMap::new(),
            committed: BTreeMap::new(),
            has_two_leaders_in_term: false,
            has_lost_committed_entry: false,
        };
        (0..node_count).for_each(|index| group.update_host(index, |_| {}));
        group
    }

    pub fn get_raft(&self, index: usize) -> &RaftNode {
        &self.hosts[index].raft
    }

    pub fn update_raft(&mut self, index: usize, update: impl FnOnce(&mut RaftNode)) {
        self.update_host(index, |host| update(&mut host.raft));
    }

    /// Calls `update`, queues the messages that it causes, and checks the replica against the history.
    pub fn update_host(&mut self, index: usize, update: impl FnOnce(&mut Host)) {
        let host = Arc::make_mut(&mut self.hosts[index]);
        update(host);
        for output in host.drain_outputs() {
            self.trace
                .iter_mut()
                .for_each(|trace| trace.push((get_node_id(index), output.clone())));
            for (node, message) in output.messages.into_iter().chain(output.messages_after_sync) {
                self.links.entry((index, node.index as usize)).or_default().push(message);
            }
        }
        self.check_history(index);
    }

    fn check_history(&mut self, index: usize) {
        let raft = &self.hosts[index].raft;
        if raft.is_leader() {
            let leader = self.leaders.entry(raft.get_term()).or_insert(raft.get_replica_id());
            self.has_two_leaders_in_term |= *leader != raft.get_replica_id();
        }
        for index in
            (raft.get_log().get_base().index.0.max(2)..=raft.get_commit_index().0).map(LogIndex)
        {
            let term = raft.get_log().get_term(index).expect("the tail holds commit_index");
            let (first_term, _) = *self.committed.entry(index).or_insert((term, raft.get_term()));
            self.has_lost_committed_entry |= first_term != term;
        }
        for leader in self.hosts.iter().map(|host| &host.raft).filter(|raft| raft.is_leader()) {
            let mut committed = self.committed.range(leader.get_log().get_base().index..);
            self.has_lost_committed_entry |= committed.any(|(&index, &(term, commit_term))| {
                commit_term <= leader.get_term()
                    && !leader.get_log().contains(LogPosition { term, index })
            });
        }
    }

    pub fn deliver_messages(
        &mut self,
        (sender, recipient): (usize, usize),
        messages: Vec<GroupMessage>,
    ) {
        let source = self.hosts[sender].clone();
        self.update_host(recipient, |host| {
            messages
                .into_iter()
                .for_each(|message| host.raft.handle_message(get_node_id(sender), message));
            host.fetch_checkpoint(&source.raft);
        });
    }

    /// Delivers the messages that are queued on `link`.
    pub fn deliver_link(&mut self, link: (usize, usize)) {
        if let Some(messages) = self.links.remove(&link) {
            self.deliver_messages(link, messages);
        }
    }

    /// Delivers messages among `nodes` until none is left.
    pub fn deliver_all(&mut self, nodes: &[usize]) {
        let is_open = |link: &(usize, usize)| nodes.contains(&link.0) && nodes.contains(&link.1);
        while let links = Vec::from_iter(self.links.keys().copied().filter(is_open))
            && !links.is_empty()
        {
            links.into_iter().for_each(|link| self.deliver_link(link));
        }
    }

    /// Ticks each of `nodes` once, and delivers the messages among them.
    pub fn run_tick(&mut self, nodes: &[usize]) {
        for &index in nodes {
            self.update_raft(index, |raft| {
                raft.tick(&Tick { random: index as u32, ..Tick::default() })
            });
            self.deliver_all(nodes);
        }
    }

    pub fn propose_entry(&mut self, leader: usize) {
        self.update_raft(leader, |raft| _ = raft.propose_entry(EntryKind::Command, Bytes::new()));
    }

    /// Returns whether the group commits an entry once `nodes` run and reach each other.
    pub fn can_resume(&self, nodes: &[usize]) -> bool {
        const MAX_TICK_COUNT: usize = 200;
        let mut group = self.clone();
        (0..MAX_TICK_COUNT).any(|_| {
            if let Some(&leader) = nodes.iter().find(|node| group.get_raft(**node).can_propose()) {
                group.propose_entry(leader);
            }
            group.run_tick(nodes);
            group.committed.len() > self.committed.len()
        })
    }
}

/// The role that a membership change gives to the id under which a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberRole {
    Learner,
    /// It replaces the node's other voter, if any.
    Voter,
    /// It replaces the voter of the node with this index.
    Replacement(u32),
    /// Every id of the node is removed.
    Removed,
}

impl Group {
    /// Makes the nodes in the bit mask `voter_mask` the voters. A node without a voter has a learner.
    pub fn replace_voters(&mut self, leader: usize, voter_mask: u8) {
        let mut membership = self.get_raft(leader).get_membership().clone();
        let is_selected = |id: &ReplicaId| voter_mask >> id.node_index & 1 == 1;
        membership.voters.retain(is_selected);
        for learner in membership.learners.clone().into_iter().filter(is_selected) {
            if membership.voters.iter().all(|voter| voter.node_index != learner.node_index) {
                membership.learners.retain(|other| *other != learner);
                membership.voters.push(learner);
            }
        }
        membership.voters.sort();
        self.update_raft(leader, |raft| raft.propose_membership(membership));
    }

    pub fn change_membership(&mut self, leader: usize, member: usize, role: MemberRole) {
        let id = self.get_raft(member).get_replica_id();
        let mut membership = self.get_raft(leader).get_membership().clone();
        let is_elsewhere = |other: &ReplicaId| other.node_index != id.node_index;
        membership.learners.retain(is_elsewhere);
        if role == MemberRole::Learner {
            membership.learners.push(id);
        } else {
            membership.voters.retain(is_elsewhere);
            membership.voters.retain(|voter| role != MemberRole::Replacement(voter.node_index));
            membership.voters.extend((role != MemberRole::Removed).then_some(id));
            membership.voters.sort();
        }
        self.update_raft(leader, |raft| raft.propose_membership(membership));
    }
}
