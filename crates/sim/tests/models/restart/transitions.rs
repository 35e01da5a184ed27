//! Elections, replication, comparisons and restarts in the restart model.

use super::{Defect, Host, RestartModel, state::*};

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
        let generation = state.nodes[sender].disk.generation;
        let recorded = state.nodes[receiver].disk.peer_generations[sender];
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

    pub fn request_vote(&self, state: &mut State, candidate: usize, voter: usize) {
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
        let reported_generations = state.nodes[voter].disk.peer_generations;
        let node = &mut state.nodes[candidate];
        for (peer, generation) in reported_generations.into_iter().enumerate() {
            let is_new = peer != candidate && generation > node.disk.peer_generations[peer];
            if is_new
                && matches!(node.role, Role::Candidate { .. })
                && !self.has_defect(Defect::KeepForgottenVotes)
            {
                record_generation(node, peer, generation);
            }
        }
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

    pub fn replicate_log(&self, state: &mut State, leader: usize, follower: usize) {
        let Disk { term, log, commit_index, .. } = state.nodes[leader].disk;
        if !self.admit_message(state, leader, follower)
            || !observe_term(&mut state.nodes[follower], term)
        {
            return;
        }
        let reported_generations = state.nodes[leader].disk.peer_generations;
        let node = &mut state.nodes[follower];
        let get_last_voters = |log: &Log| log.entries[usize::from(log.last_index)].voters;
        if get_last_voters(&node.disk.log) != get_last_voters(&log) {
            for (peer, generation) in reported_generations.into_iter().enumerate() {
                if peer != follower && generation > node.disk.peer_generations[peer] {
                    record_generation(node, peer, generation);
                }
            }
        }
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

    pub fn announce_state(&self, state: &mut State, sender: usize, receiver: usize) {
        let Disk { log, commit_index, .. } = state.nodes[sender].disk;
        if !self.admit_message(state, sender, receiver) {
            return;
        }
        let Node { disk, role, .. } = &mut state.nodes[receiver];
        let index = usize::from(commit_index);
        let has_entry = commit_index <= disk.log.last_index
            && disk.log.entries[index].term == log.entries[index].term;
        if has_entry && !matches!(role, Role::Leader { .. }) {
            let previous_voters = disk.get_voters();
            disk.commit_index = disk.commit_index.max(commit_index);
            if matches!(role, Role::Candidate { .. }) && disk.get_voters() != previous_voters {
                *role = Role::Follower;
            }
        }
    }

    pub fn compare_with_peer(&self, state: &mut State, replica: usize, peer: usize) {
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
            comparison.floor = comparison.floor.max(disk.summarize_position(peer));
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

    pub fn restart_replica(&self, node: &mut Node, index: usize, is_from_image: bool, host: Host) {
        match host {
            Host::Same => {}
            Host::Rebooted => node.marks[0] = None,
            Host::Other => node.marks.swap(0, 1),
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
    pub fn sort_reliable_nodes(&self, state: &mut State) {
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
    pub fn complete_write(&self, node: &mut Node) {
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
    match &mut node.role {
        Role::Leader { matched_indexes } => matched_indexes[peer] = 0,
        Role::Candidate { votes } if *votes & 1 << peer != 0 => node.role = Role::Follower,
        _ => {}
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
