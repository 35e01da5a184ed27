//! The restart rule, on top of Raft with single-voter membership changes.
//!
//! An unreliable replica can restart from any earlier image of its disk, on either of two hosts,
//! with or without that host's mark, or lose its disk for good.
//!
//! # Simplifications
//!
//! - A request and its reply are one atomic action. A vote or an acknowledgement stays counted at
//!   its receiver, which stands for a delayed one.
//! - A leader appends one entry when elected and one for each membership change, and replicates its
//!   whole log. There is no pre-vote, which only removes behaviors.
//! - A committed entry is applied at once, and the commit index is durable.
//! - A replica that rejoins under a new id is the loss of its disk plus the promotion of a spare.
//! - Write sequences are reduced to the two comparisons that the rule makes with them.

use stateright::{Model, Property};

const MAX_NODES: usize = 5;
const MAX_ENTRIES: usize = 4;

/// One bit for each node.
type NodeSet = u8;
/// The term and the index of a log's last entry.
type LogPosition = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    TrustEveryDisk,
    CompareWithMajorityOnly,
    KeepVotes,
    VoteBelowFloor,
    IgnoreGenerations,
    /// A write during a comparison makes the disk look as new as the mark.
    TrustWritesDuringComparison,
}

#[derive(Clone, Debug)]
pub struct RestartModel {
    pub voter_count: usize,
    pub spare_count: usize,
    /// The first nodes are the unreliable ones.
    pub unreliable_count: usize,
    pub max_term: u8,
    pub max_restarts: u8,
    pub max_membership_changes: u8,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    term: u8,
    voters: NodeSet,
}

/// Entry 0 is the initial membership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    entries: [Entry; MAX_ENTRIES + 1],
    last_index: u8,
}

impl Log {
    fn get_position(&self) -> LogPosition {
        (self.entries[usize::from(self.last_index)].term, self.last_index)
    }

    fn push_entry(&mut self, entry: Entry) {
        self.last_index += 1;
        self.entries[usize::from(self.last_index)] = entry;
    }

    fn get_prefix(&self, last_index: u8) -> &[Entry] {
        &self.entries[..=last_index.into()]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    term: u8,
    has_voted: bool,
    log: Log,
    commit_index: u8,
    generation: u8,
    peer_generations: [u8; MAX_NODES],
    is_comparing: bool,
}

impl Disk {
    fn get_voters(&self) -> NodeSet {
        self.log.entries[usize::from(self.commit_index)].voters
    }

    /// Returns the index of the applied membership, and the voters of it and of all later ones.
    fn summarize_membership(&self) -> (u8, NodeSet) {
        let entries = self.log.get_prefix(self.log.last_index);
        let is_change = |index: &u8| {
            entries[usize::from(*index)].voters != entries[usize::from(*index) - 1].voters
        };
        let version = (1..=self.commit_index).rfind(is_change).unwrap_or(0);
        (version, entries[version.into()..].iter().fold(0, |voters, entry| voters | entry.voters))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Mark {
    generation: u8,
    is_ahead_of_disk: bool,
    is_ahead_of_image: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Comparison {
    generation: u8,
    version: u8,
    required: NodeSet,
    replied: NodeSet,
    highest_term: u8,
    floor: LogPosition,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    Comparing(Comparison),
    CatchingUp {
        floor: LogPosition,
    },
    #[default]
    Follower,
    Candidate {
        votes: NodeSet,
    },
    Leader {
        matched_indexes: [u8; MAX_NODES],
    },
    DiskLost,
}

impl Role {
    /// Returns what this role has recorded about `peer`.
    fn get_peer_state(&self, peer: usize) -> u8 {
        match self {
            Self::Comparing(Comparison { replied: set, .. }) | Self::Candidate { votes: set } => {
                set >> peer & 1
            }
            Self::Leader { matched_indexes } => 2 * matched_indexes[peer],
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    image: Disk,
    /// The current host's mark, then the other host's.
    marks: [Option<Mark>; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; MAX_NODES],
    restart_count: u8,
    membership_change_count: u8,
    /// One bit for each term that had a leader.
    elected_terms: u8,
    committed: Log,
    commit_term: u8,
    has_two_leaders_in_term: bool,
    has_lost_committed_entry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    SameHost,
    RebootedHost,
    OtherHost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign(usize),
    RequestVote {
        candidate: usize,
        voter: usize,
    },
    Replicate {
        leader: usize,
        follower: usize,
    },
    ToggleVoter {
        leader: usize,
        member: usize,
    },
    Compare {
        replica: usize,
        peer: usize,
    },
    /// A write that the model omits otherwise, such as that of a peer's new generation.
    WriteHardState(usize),
    CaptureImage(usize),
    Restart {
        replica: usize,
        is_from_image: bool,
        location: Location,
    },
    LoseDisk(usize),
}

fn is_majority(nodes: NodeSet, voters: NodeSet) -> bool {
    2 * (nodes & voters).count_ones() > voters.count_ones()
}

impl RestartModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn start_comparison(&self, node: &mut Node, index: usize, generation: u8) {
        let (version, required) = node.disk.summarize_membership();
        let (highest_term, floor) = (node.disk.term, node.disk.log.get_position());
        node.role = Role::Comparing(Comparison {
            generation,
            version,
            required,
            replied: 1 << index,
            highest_term,
            floor,
        });
    }

    /// Applies the generation fence to a Raft message. Returns whether the receiver handles it.
    fn admit_message(&self, state: &mut State, sender: usize, receiver: usize) -> bool {
        let (generation, recorded) = (
            state.nodes[sender].disk.generation,
            state.nodes[receiver].disk.peer_generations[sender],
        );
        if state.nodes[receiver].role == Role::DiskLost {
            return false;
        } else if generation < recorded && !self.has_defect(Defect::IgnoreGenerations) {
            self.start_comparison(&mut state.nodes[sender], sender, recorded + 1);
            return false;
        } else if generation > recorded {
            record_generation(&mut state.nodes[receiver], sender, generation);
        }
        !matches!(state.nodes[receiver].role, Role::Comparing(_))
    }

    fn request_vote(&self, state: &mut State, candidate: usize, voter: usize) {
        let Disk { term, log, .. } = state.nodes[candidate].disk;
        if !self.admit_message(state, candidate, voter) {
            return;
        }
        let node = &mut state.nodes[voter];
        let is_below_floor =
            matches!(node.role, Role::CatchingUp { floor } if log.get_position() < floor);
        if (is_below_floor && !self.has_defect(Defect::VoteBelowFloor)) || !observe_term(node, term)
        {
            return;
        }
        if node.disk.has_voted || log.get_position() < node.disk.log.get_position() {
            return;
        }
        node.disk.has_voted = true;
        if !self.admit_message(state, voter, candidate) {
            return;
        }
        let node = &mut state.nodes[candidate];
        let Role::Candidate { votes } = &mut node.role else { return };
        *votes |= 1 << voter;
        if is_majority(*votes, node.disk.get_voters()) {
            state.has_two_leaders_in_term |= state.elected_terms & 1 << term != 0;
            state.elected_terms |= 1 << term;
            let committed = state.committed.get_prefix(state.committed.last_index);
            state.has_lost_committed_entry |=
                term > state.commit_term && !log.entries.starts_with(committed);
            node.role = Role::Leader { matched_indexes: [0; MAX_NODES] };
            node.disk.log.push_entry(Entry {
                term,
                voters: log.entries[usize::from(log.last_index)].voters,
            });
        }
    }

    fn replicate_log(&self, state: &mut State, leader: usize, follower: usize) {
        let Disk { term, log, commit_index, .. } = state.nodes[leader].disk;
        if !self.admit_message(state, leader, follower)
            || !observe_term(&mut state.nodes[follower], term)
        {
            return;
        }
        let node = &mut state.nodes[follower];
        (node.disk.log, node.disk.commit_index) = (log, commit_index.max(node.disk.commit_index));
        if !matches!(node.role, Role::CatchingUp { floor } if log.get_position() < floor) {
            node.role = Role::Follower;
        }
        if !self.admit_message(state, follower, leader) {
            return;
        }
        let node = &mut state.nodes[leader];
        let Role::Leader { matched_indexes } = &mut node.role else { return };
        matched_indexes[follower] = log.last_index;
        let holders = (0..MAX_NODES).filter(|index| matched_indexes[*index] == log.last_index);
        if is_majority(
            holders.fold(1 << leader, |set, index| set | 1 << index),
            node.disk.get_voters(),
        ) {
            node.disk.commit_index = log.last_index;
            let shared_index = log.last_index.min(state.committed.last_index);
            state.has_lost_committed_entry |=
                log.get_prefix(shared_index) != state.committed.get_prefix(shared_index);
            if log.last_index > state.committed.last_index {
                (state.committed, state.commit_term) = (log, term);
            }
        }
    }

    fn compare_with_peer(&self, state: &mut State, replica: usize, peer: usize) {
        let Role::Comparing(mut comparison) = state.nodes[replica].role else { return };
        let Node { disk, role, .. } = state.nodes[peer];
        if disk.peer_generations[replica] >= comparison.generation {
            return self.start_comparison(
                &mut state.nodes[replica],
                replica,
                disk.peer_generations[replica] + 1,
            );
        }
        comparison.replied |= 1 << peer;
        if role != Role::DiskLost {
            record_generation(&mut state.nodes[peer], replica, comparison.generation);
            comparison.highest_term = comparison.highest_term.max(disk.term);
            comparison.floor = comparison.floor.max(disk.log.get_position());
            let (version, voters) = disk.summarize_membership();
            if version >= comparison.version {
                let kept_voters =
                    if version == comparison.version { comparison.required } else { 0 };
                (comparison.version, comparison.required) = (version, kept_voters | voters);
            }
        }
        let node = &mut state.nodes[replica];
        node.role = Role::Comparing(comparison);
        let has_majority = is_majority(comparison.replied, comparison.required);
        if comparison.required & !comparison.replied == 0
            || (has_majority && self.has_defect(Defect::CompareWithMajorityOnly))
        {
            node.disk.generation = comparison.generation;
            if !self.has_defect(Defect::KeepVotes) {
                (node.disk.term, node.disk.has_voted) = (comparison.highest_term, true);
            }
            let is_caught_up = node.disk.log.get_position() >= comparison.floor;
            node.role = if is_caught_up {
                Role::Follower
            } else {
                Role::CatchingUp { floor: comparison.floor }
            };
        }
    }

    fn restart_replica(
        &self,
        node: &mut Node,
        index: usize,
        is_from_image: bool,
        location: Location,
    ) {
        match location {
            Location::SameHost => {}
            Location::RebootedHost => node.marks[0] = None,
            Location::OtherHost => node.marks.swap(0, 1),
        }
        if is_from_image {
            node.disk = node.image;
            node.marks
                .iter_mut()
                .flatten()
                .for_each(|mark| mark.is_ahead_of_disk = mark.is_ahead_of_image);
        }
        let is_proven = node.marks[0]
            .is_some_and(|mark| mark.generation == node.disk.generation && !mark.is_ahead_of_disk);
        node.role = Role::Follower;
        if !((is_proven && !node.disk.is_comparing) || self.has_defect(Defect::TrustEveryDisk)) {
            self.start_comparison(node, index, node.disk.generation + 1);
        }
    }

    /// Renumbers the reliable nodes, which are interchangeable while the membership is fixed.
    fn sort_reliable_nodes(&self, state: &mut State) {
        let mut order: [usize; MAX_NODES] = std::array::from_fn(|index| index);
        order[self.unreliable_count..self.voter_count].sort_by_key(|index| {
            let Node { disk, role, .. } = &state.nodes[*index];
            let peer_states = state.nodes.iter().map(|node| node.role.get_peer_state(*index));
            (disk, *role == Role::Follower, peer_states.clone().next(), peer_states.sum::<u8>())
        });
        let renumber_set = |set: NodeSet| {
            (0..MAX_NODES).fold(0, |result, index| result | (set >> order[index] & 1) << index)
        };
        state.nodes = order.map(|index| state.nodes[index]);
        for node in &mut state.nodes {
            for disk in [&mut node.disk, &mut node.image] {
                disk.peer_generations = order.map(|index| disk.peer_generations[index]);
            }
            match &mut node.role {
                Role::Comparing(Comparison { replied: set, .. })
                | Role::Candidate { votes: set } => *set = renumber_set(*set),
                Role::Leader { matched_indexes } => {
                    *matched_indexes = order.map(|index| matched_indexes[index])
                }
                _ => {}
            }
        }
    }

    /// Accounts for a write to the disk of an unreliable node.
    fn complete_write(&self, node: &mut Node) {
        node.disk.is_comparing = matches!(node.role, Role::Comparing(_))
            && !self.has_defect(Defect::TrustWritesDuringComparison);
        node.marks.iter_mut().flatten().for_each(|mark| mark.is_ahead_of_disk = false);
        if !matches!(node.role, Role::Comparing(_) | Role::CatchingUp { .. }) {
            node.marks[0] = Some(Mark {
                generation: node.disk.generation,
                is_ahead_of_disk: false,
                is_ahead_of_image: true,
            });
        }
    }
}

fn record_generation(node: &mut Node, peer: usize, generation: u8) {
    node.disk.peer_generations[peer] = generation;
    if let Role::Leader { matched_indexes } = &mut node.role {
        matched_indexes[peer] = 0;
    }
}

/// Adopts a higher term. Returns false for a lower one.
fn observe_term(node: &mut Node, term: u8) -> bool {
    if term > node.disk.term {
        (node.disk.term, node.disk.has_voted) = (term, false);
        if !matches!(node.role, Role::CatchingUp { .. }) {
            node.role = Role::Follower;
        }
    }
    term == node.disk.term
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.committed.entries[0].voters = (1 << self.voter_count) - 1;
        let disk = Disk { log: state.committed, ..Disk::default() };
        let mark = Mark { generation: 0, is_ahead_of_disk: false, is_ahead_of_image: false };
        state.nodes.fill(Node {
            disk,
            role: Role::Follower,
            image: disk,
            marks: [Some(mark), None],
        });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let node_count = self.voter_count + self.spare_count;
        for (index, Node { disk, role, .. }) in state.nodes[..node_count].iter().enumerate() {
            let peers = (0..node_count).filter(|peer| *peer != index);
            let is_voter = |node: &usize| disk.get_voters() & 1 << node != 0;
            match *role {
                Role::DiskLost => continue,
                Role::Comparing(Comparison { required, replied, .. }) => {
                    let missing = peers.filter(|peer| required & !replied & 1 << peer != 0);
                    actions.extend(missing.map(|peer| Action::Compare { replica: index, peer }));
                }
                Role::Candidate { .. } => {
                    actions.extend(
                        peers
                            .filter(is_voter)
                            .map(|voter| Action::RequestVote { candidate: index, voter }),
                    );
                }
                Role::Leader { .. } => {
                    actions.extend(
                        peers.clone().map(|follower| Action::Replicate { leader: index, follower }),
                    );
                    if disk.commit_index == disk.log.last_index
                        && state.membership_change_count < self.max_membership_changes
                    {
                        // As in the product, a running voter is removed only after its replacement is promoted.
                        let has_surplus = disk.get_voters().count_ones() > 3;
                        let members = peers.filter(|peer| {
                            !is_voter(peer)
                                || has_surplus
                                || state.nodes[*peer].role == Role::DiskLost
                        });
                        actions.extend(
                            members.map(|member| Action::ToggleVoter { leader: index, member }),
                        );
                    }
                }
                Role::Follower | Role::CatchingUp { .. } => {}
            }
            if matches!(role, Role::Follower | Role::Candidate { .. })
                && is_voter(&index)
                && disk.term < self.max_term
            {
                actions.push(Action::Campaign(index));
            }
            if index < self.unreliable_count && state.restart_count < self.max_restarts {
                actions.extend([Action::CaptureImage(index), Action::LoseDisk(index)]);
                actions.extend(
                    matches!(role, Role::Comparing(_)).then_some(Action::WriteHardState(index)),
                );
                for location in [Location::SameHost, Location::RebootedHost, Location::OtherHost] {
                    actions.extend([false, true].map(|is_from_image| Action::Restart {
                        replica: index,
                        is_from_image,
                        location,
                    }));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Campaign(index) => {
                let node = &mut state.nodes[index];
                (node.disk.term, node.disk.has_voted) = (node.disk.term + 1, true);
                node.role = Role::Candidate { votes: 1 << index };
            }
            Action::RequestVote { candidate, voter } => {
                self.request_vote(&mut state, candidate, voter)
            }
            Action::Replicate { leader, follower } => {
                self.replicate_log(&mut state, leader, follower)
            }
            Action::ToggleVoter { leader, member } => {
                let disk = &mut state.nodes[leader].disk;
                disk.log
                    .push_entry(Entry { term: disk.term, voters: disk.get_voters() ^ 1 << member });
                state.membership_change_count += 1;
            }
            Action::Compare { replica, peer } => self.compare_with_peer(&mut state, replica, peer),
            Action::WriteHardState(index) => self.complete_write(&mut state.nodes[index]),
            Action::CaptureImage(index) => {
                let node = &mut state.nodes[index];
                node.image = node.disk;
                node.marks
                    .iter_mut()
                    .flatten()
                    .for_each(|mark| mark.is_ahead_of_image = mark.is_ahead_of_disk);
            }
            Action::Restart { replica, is_from_image, location } => {
                self.restart_replica(&mut state.nodes[replica], replica, is_from_image, location);
                state.restart_count += 1;
            }
            Action::LoseDisk(index) => {
                state.nodes[index] = Node { role: Role::DiskLost, ..Node::default() };
                state.restart_count += 1;
            }
        }
        for (node, earlier) in
            state.nodes.iter_mut().zip(&previous.nodes).take(self.unreliable_count)
        {
            if node.disk != earlier.disk && state.restart_count == previous.restart_count {
                self.complete_write(node);
            }
            if state.restart_count == self.max_restarts {
                // These have no further effect, and clearing them merges equivalent states.
                (node.image, node.marks, node.disk.is_comparing) = Default::default();
            }
        }
        if self.spare_count == 0 {
            self.sort_reliable_nodes(&mut state);
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each term has at most one leader", |_, state: &State| {
                !state.has_two_leaders_in_term
            }),
            Property::always("no committed entry is lost", |_, state: &State| {
                !state.has_lost_committed_entry
            }),
            Property::sometimes(
                "a replica commits as the leader after a comparison",
                |_, state: &State| {
                    let Disk { generation, commit_index, log, .. } = state.nodes[0].disk;
                    generation > 0
                        && commit_index == log.last_index
                        && matches!(state.nodes[0].role, Role::Leader { .. })
                },
            ),
        ]
    }
}
