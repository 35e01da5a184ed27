//! Checks that five replicas resume after two clean stops beside a frozen node.
//!
//! The production rule decides which stops issue a token. The stops overlap in every way, each message
//! is one action, and either node can lose its mark. Node 0 freezes at any time, unless both stops have
//! begun and one is unannounced: that one can have relied on the answer of node 0.

use stateright::{Checker, Model, Property};
use tailfold_consensus::StopConditions;

use crate::{
    checks::explore_states,
    group::Group,
    host::{DiskSource, MarkSource, get_node_id},
};

const NODE_COUNT: usize = 5;
const FROZEN_NODE: usize = 0;
const STOPPING_NODES: [usize; 2] = [1, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    Frozen,
    Stopping,
    Stopped,
    Restarted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    group: Group,
    phases: [Phase; NODE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Freeze,
    BeginStop(usize),
    Deliver((usize, usize)),
    /// Follows the replies of every peer that runs.
    TimeOut(usize),
    Restart(usize, MarkSource),
}

#[derive(Clone, Copy, Debug)]
struct StopModel {
    /// The first stopping nodes know that they will lose their marks.
    announced_count: usize,
}

impl StopModel {
    fn is_announced(&self, node: usize) -> bool {
        STOPPING_NODES[..self.announced_count].contains(&node)
    }

    fn advance_stop(&self, state: &mut State, node: usize, have_peers_timed_out: bool) {
        let will_lose_mark = self.is_announced(node);
        let conditions = StopConditions { will_lose_mark, have_peers_timed_out };
        let mut has_stopped = false;
        // The second call follows the token's write.
        for _ in 0..2 {
            state.group.update_raft(node, |raft| has_stopped = raft.advance_stop(conditions));
        }
        if has_stopped {
            state.phases[node] = Phase::Stopped;
        }
    }
}

impl Model for StopModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |leader| {
            let mut group = Group::new(NODE_COUNT, NODE_COUNT);
            group.update_raft(leader, |raft| raft.campaign());
            group.deliver_all(&Vec::from_iter(0..NODE_COUNT));
            State { group, phases: [Phase::Running; NODE_COUNT] }
        };
        [FROZEN_NODE, STOPPING_NODES[0], NODE_COUNT - 1].map(create_state).into()
    }

    fn actions(&self, State { group, phases }: &State, actions: &mut Vec<Action>) {
        let may_freeze = self.announced_count == STOPPING_NODES.len()
            || STOPPING_NODES.iter().any(|node| phases[*node] == Phase::Running);
        actions.extend(
            (may_freeze && phases[FROZEN_NODE] == Phase::Running).then_some(Action::Freeze),
        );
        actions.extend(group.links.keys().copied().map(Action::Deliver));
        for node in STOPPING_NODES {
            let has_messages = group.links.keys().any(|link| link.0 == node || link.1 == node);
            match phases[node] {
                Phase::Running => actions.push(Action::BeginStop(node)),
                Phase::Stopping if !has_messages => actions.push(Action::TimeOut(node)),
                Phase::Stopped => {
                    actions.push(Action::Restart(node, MarkSource::Rebooted));
                    let keeps_mark = !self.is_announced(node);
                    actions
                        .extend(keeps_mark.then_some(Action::Restart(node, MarkSource::SameHost)));
                }
                _ => {}
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Freeze => state.phases[FROZEN_NODE] = Phase::Frozen,
            Action::BeginStop(node) => {
                state.phases[node] = Phase::Stopping;
                state.group.update_raft(node, |raft| raft.begin_stop());
                self.advance_stop(&mut state, node, false);
            }
            Action::Deliver(link @ (_, recipient)) => {
                state.group.deliver_link(link);
                if state.phases[recipient] == Phase::Stopping {
                    self.advance_stop(&mut state, recipient, false);
                }
            }
            Action::TimeOut(node) => {
                self.advance_stop(&mut state, node, true);
                state.phases[node] = Phase::Stopped;
            }
            Action::Restart(node, mark) => {
                state.phases[node] = Phase::Restarted;
                state.group.links.retain(|(sender, _), _| *sender != node);
                state.group.update_host(node, |host| host.restart(DiskSource::Current, mark));
                for peer in 0..NODE_COUNT {
                    state.group.update_raft(peer, |raft| raft.handle_connection(get_node_id(node)));
                }
            }
        }
        let State { group, phases } = &mut state;
        // Ticks repeat the requests of a restarted node, so the liveness check delivers those.
        group.links.retain(|&(sender, recipient), _| {
            !matches!(phases[recipient], Phase::Frozen | Phase::Stopped)
                && (phases[sender] != Phase::Restarted || phases[recipient] == Phase::Stopping)
        });
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_final(State { group, phases }: &State) -> bool {
            phases[FROZEN_NODE] == Phase::Frozen
                && STOPPING_NODES.iter().all(|node| phases[*node] == Phase::Restarted)
                && group.links.is_empty()
        }
        vec![
            Property::always("the group resumes without the frozen node", |_, state| {
                !is_final(state) || state.group.can_resume(&[1, 2, 3, 4])
            }),
            Property::sometimes("both nodes restart beside the frozen one", |_, state| {
                is_final(state)
            }),
        ]
    }
}

#[test]
fn five_replicas_resume_after_two_clean_stops_beside_a_frozen_node() {
    for announced_count in 0..=2 {
        let model = StopModel { announced_count };
        explore_states(model).assert_properties();
    }
}
