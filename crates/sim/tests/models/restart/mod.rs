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

mod checks;
mod state;
mod transitions;

use stateright::{Model, Property};

use self::state::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    TrustEveryDisk,
    CompareWithMajorityOnly,
    KeepVotes,
    VoteBelowFloor,
    IgnoreGenerations,
    /// A voter does not tell a candidate the generations of the other voters.
    KeepForgottenVotes,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Host {
    Same,
    Rebooted,
    Other,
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
    Announce {
        sender: usize,
        receiver: usize,
    },
    /// A write that the model omits otherwise, such as that of a peer's new generation.
    WriteHardState(usize),
    CaptureImage(usize),
    Restart {
        replica: usize,
        is_from_image: bool,
        host: Host,
    },
    LoseDisk(usize),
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
            if !matches!(role, Role::Comparing(_) | Role::Leader { .. }) {
                let receivers = (0..node_count).filter(|peer| *peer != index);
                actions
                    .extend(receivers.map(|receiver| Action::Announce { sender: index, receiver }));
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
                for host in [Host::Same, Host::Rebooted, Host::Other] {
                    actions.extend([false, true].map(|is_from_image| Action::Restart {
                        replica: index,
                        is_from_image,
                        host,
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
            Action::Announce { sender, receiver } => {
                self.announce_state(&mut state, sender, receiver)
            }
            Action::WriteHardState(index) => self.complete_write(&mut state.nodes[index]),
            Action::CaptureImage(index) => {
                let node = &mut state.nodes[index];
                node.image = node.disk;
                node.marks
                    .iter_mut()
                    .flatten()
                    .for_each(|mark| mark.is_ahead_of_image = mark.is_ahead_of_disk);
            }
            Action::Restart { replica, is_from_image, host } => {
                self.restart_replica(&mut state.nodes[replica], replica, is_from_image, host);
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
