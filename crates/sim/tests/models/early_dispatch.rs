//! Inputs that reach agents before they commit, across changes of leader.
//!
//! Every agent owns one workload for the whole run. An election keeps any prefix of the uncommitted
//! entries, and the new leader saves other inputs at the lost offsets. An agent can stay connected
//! to a deposed leader, read what that leader sent and report steps, for any time.
//!
//! With the input digest in the condition, no defect of the agent's rules commits a wrong step.
//!
//! # Simplifications
//!
//! - Raft is one log whose entries commit in order; the restart model covers its replication.
//! - An input is the term that proposed it, and a position is the sequence of folded inputs.
//! - A digest has no collisions, and the shard has one for every saved input.
//! - Each entry has one command, so a count of inputs stands for a timestamp.
//! - The leader's speculative inputs are exact. The log asserts that, and the simulation exercises it.

use std::collections::VecDeque;

use stateright::{Model, Property};

use crate::{assert_correct, assert_refuted};

const MAX_UNCOMMITTED_ENTRIES: usize = 3;

type Term = u8;
type Inputs = Vec<Term>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    KeepsInstance,
    AcceptsEarlierConnection,
    ConfirmsAtProposal,
}

#[derive(Debug)]
pub struct EarlyDispatchModel {
    agent_count: usize,
    input_count: usize,
    last_term: Term,
    defect: Option<Defect>,
    /// False in format version 1.
    checks_input_digest: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Input,
    /// Expects the first `start` inputs of `folded` as the position, and consumes the others.
    Step {
        start: usize,
        folded: Inputs,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum FeedItem {
    /// The last of these inputs is new. The others stand for a read of the history.
    Input(Inputs),
    Committed {
        input_count: usize,
        offset: usize,
    },
    /// Makes the agent discard its instance and fold these saved inputs.
    InputMismatch(Inputs),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Agent {
    /// The term of the leader at the other end of the connection.
    term: Term,
    feed: VecDeque<FeedItem>,
    folded: Inputs,
    received_count: usize,
    confirmed_count: usize,
    committed_offset: usize,
    sent_offset: usize,
    /// A step in transit, and the term of its connection.
    report: Option<(Term, Entry)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    term: Term,
    uncommitted: VecDeque<Entry>,
    inputs: Inputs,
    position: Inputs,
    agents: Vec<Agent>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    ProposeInput,
    CommitEntry,
    /// Loses the uncommitted entries. A surviving prefix is equivalent to commits before it.
    ElectLeader,
    Connect(usize),
    ReadFeed(usize),
    SendStep(usize),
    ProposeStep(usize),
}

impl State {
    fn predict_inputs(&self) -> Inputs {
        let proposed = self.uncommitted.iter().filter(|entry| **entry == Entry::Input);
        self.inputs.iter().copied().chain(proposed.map(|_| self.term)).collect()
    }

    fn push_item(&mut self, item: FeedItem) {
        let agents = self.agents.iter_mut().filter(|agent| agent.term == self.term);
        agents.for_each(|agent| agent.feed.push_back(item.clone()));
    }

    fn commit_entry(&mut self, checks_input_digest: bool) -> Option<()> {
        match self.uncommitted.pop_front()? {
            Entry::Input => self.inputs.push(self.term),
            Entry::Step { start, folded }
                if folded[..start] == self.position && folded.len() <= self.inputs.len() =>
            {
                if checks_input_digest && folded[start..] != self.inputs[start..folded.len()] {
                    self.push_item(FeedItem::InputMismatch(self.inputs.clone()));
                    return Some(());
                }
                self.position = folded;
            }
            Entry::Step { .. } => return Some(()),
        }
        let (input_count, offset) = (self.inputs.len(), self.position.len());
        self.push_item(FeedItem::Committed { input_count, offset });
        Some(())
    }
}

impl EarlyDispatchModel {
    fn propose_input(&self, state: &mut State) -> Option<()> {
        state.uncommitted.push_back(Entry::Input);
        let inputs = state.predict_inputs();
        let input_count = inputs.len();
        state.push_item(FeedItem::Input(inputs));
        if self.defect == Some(Defect::ConfirmsAtProposal) {
            state.push_item(FeedItem::Committed { input_count, offset: state.position.len() });
        }
        (input_count <= self.input_count).then_some(())
    }

    fn connect_agent(&self, state: &mut State, index: usize) {
        let agent = std::mem::take(&mut state.agents[index]);
        let must_discard = agent.received_count > agent.confirmed_count
            && agent.folded.len() > agent.committed_offset
            && self.defect != Some(Defect::KeepsInstance);
        let mut folded = if must_discard { Inputs::new() } else { agent.folded };
        folded.extend(state.inputs.iter().skip(folded.len()));
        let offset = state.position.len();
        state.agents[index] = Agent {
            term: state.term,
            folded,
            committed_offset: offset,
            sent_offset: offset,
            ..Agent::default()
        };
    }
}

impl Agent {
    fn read_feed(&mut self) -> Option<()> {
        match self.feed.pop_front()? {
            FeedItem::Input(inputs) => {
                self.received_count = inputs.len();
                self.folded.extend(inputs.iter().skip(self.folded.len()));
            }
            FeedItem::Committed { input_count, offset } => {
                (self.confirmed_count, self.committed_offset) = (input_count, offset);
            }
            FeedItem::InputMismatch(inputs) => {
                (self.folded, self.sent_offset) = (inputs, self.committed_offset);
            }
        }
        Some(())
    }

    fn send_step(&mut self) -> Option<()> {
        let start = std::mem::replace(&mut self.sent_offset, self.folded.len());
        let step = Entry::Step { start, folded: self.folded.clone() };
        (self.report.replace((self.term, step)).is_none() && start < self.folded.len())
            .then_some(())
    }
}

impl Model for EarlyDispatchModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { agents: vec![Agent::default(); self.agent_count], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([ProposeInput, CommitEntry, ElectLeader]);
        for index in 0..self.agent_count {
            actions.extend([Connect(index), ReadFeed(index), SendStep(index), ProposeStep(index)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::ProposeInput => self.propose_input(&mut state)?,
            Action::CommitEntry => state.commit_entry(self.checks_input_digest)?,
            Action::ElectLeader => {
                state.term += 1;
                state.uncommitted.clear();
            }
            Action::Connect(index) => self.connect_agent(&mut state, index),
            Action::ReadFeed(index) => state.agents[index].read_feed()?,
            Action::SendStep(index) => state.agents[index].send_step()?,
            Action::ProposeStep(index) => {
                let (term, step) = state.agents[index].report.take()?;
                if term == state.term || self.defect == Some(Defect::AcceptsEarlierConnection) {
                    state.uncommitted.push_back(step);
                }
            }
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.term <= self.last_term && state.uncommitted.len() <= MAX_UNCOMMITTED_ENTRIES
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("committed steps consumed the saved inputs", |_, state: &State| {
                state.inputs.starts_with(&state.position)
            }),
            Property::sometimes(
                "a step is proposed before its input commits",
                |_, state: &State| {
                    state.uncommitted.iter().any(|entry| {
                    matches!(entry, Entry::Step { folded, .. } if folded.len() > state.inputs.len())
                })
                },
            ),
            Property::sometimes("an agent has folded a replaced input", |_, state: &State| {
                let is_replaced = |agent: &Agent| {
                    agent.folded.iter().zip(&state.inputs).any(|(folded, saved)| folded != saved)
                };
                state.agents.iter().any(is_replaced)
            }),
            Property::sometimes("every input is processed", |model: &Self, state: &State| {
                state.position.len() == model.input_count && state.term == model.last_term
            }),
        ]
    }
}

const DEFECTS: [Defect; 3] =
    [Defect::KeepsInstance, Defect::AcceptsEarlierConnection, Defect::ConfirmsAtProposal];
const WITHOUT_DIGEST: EarlyDispatchModel = EarlyDispatchModel {
    agent_count: 1,
    input_count: 2,
    last_term: 1,
    defect: None,
    checks_input_digest: false,
};

#[test]
fn holds_for_one_owner_and_three_leaders() {
    assert_correct(EarlyDispatchModel { input_count: 4, last_term: 2, ..WITHOUT_DIGEST });
}

#[test]
fn holds_for_two_owners_and_two_leaders() {
    assert_correct(EarlyDispatchModel { agent_count: 2, ..WITHOUT_DIGEST });
}

#[test]
fn fails_without_the_digest_and_any_one_rule() {
    for defect in DEFECTS.map(Some) {
        assert_refuted(EarlyDispatchModel { defect, ..WITHOUT_DIGEST });
    }
}

#[test]
fn holds_with_the_digest_despite_any_defect() {
    for defect in DEFECTS.map(Some) {
        let model = EarlyDispatchModel { defect, checks_input_digest: true, ..WITHOUT_DIGEST };
        assert_correct(EarlyDispatchModel { input_count: 3, last_term: 2, ..model });
    }
}
