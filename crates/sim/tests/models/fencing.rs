//! Fencing by conditional steps, with an upgrade, an operator's decisions, snapshots and trimming.
//!
//! Two agents both own one workload for the whole run. Their steps and snapshots can be delayed,
//! reordered, duplicated or lost, and either can crash and restore at any time.
//!
//! # Simplifications
//!
//! - The shard is one sequential state machine; the restart model covers its replication.
//! - A chain hash is the sequence that it covers, so hashes never collide.
//! - The guest's state is its chain. An output is that state, so any divergence changes an output.
//! - The shard applies one condition for every step; an agent's reaction to a refusal is a restore.
//! - To one workload, a canary or a promotion is a deployment, and a rollback is a withdrawal.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_correct, assert_refuted};

/// Whether each input has an output. One without leaves the output tail unchanged.
const HAS_OUTPUT: [bool; 3] = [false, false, true];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    NoCondition,
    /// The chain hash implies the cursor, so this omits both.
    NoInputCursor,
    NoChainHash,
    NoBoundaryCheck,
    NoSnapshotCheck,
    TrimPastSnapshot,
    NoRevisionCheck,
    NoPauseCheck,
}

/// Each starts a revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Pause,
    /// Moves a pending boundary to the next input.
    Resume,
    Skip,
    /// Removes a pending boundary.
    Withdraw,
}

#[derive(Debug)]
pub struct FencingModel {
    /// Whether one memory fault may change an agent's state between two steps.
    can_corrupt_agent: bool,
    max_pending_messages: usize,
    max_decision_count: u8,
    defect: Option<Defect>,
}

/// A sequence of symbols from 1 to 7, in base 8.
type Chain = u32;
const SKIP_SYMBOL: Chain = 5;
const MIGRATION_SYMBOL: Chain = 6;
const CORRUPTION_SYMBOL: Chain = 7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    next_input_offset: usize,
    output_tail: usize,
    chain: Chain,
    is_upgraded: bool,
}

impl Position {
    /// Folds one input, after the migration if `boundary` is its offset. Returns its output.
    fn fold_input(&mut self, boundary: Option<usize>, skip: Option<usize>) -> Option<Chain> {
        if boundary == Some(self.next_input_offset) {
            (self.chain, self.is_upgraded) = (8 * self.chain + MIGRATION_SYMBOL, true);
        }
        let is_skipped = skip == Some(self.next_input_offset);
        self.chain = 8 * self.chain
            + if is_skipped { SKIP_SYMBOL } else { self.next_input_offset as Chain + 1 };
        let output = (is_skipped || HAS_OUTPUT[self.next_input_offset]).then_some(self.chain);
        self.next_input_offset += 1;
        self.output_tail += usize::from(output.is_some());
        output
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Step { expected: Position, next: Position, outputs: Vec<Chain>, revision: u8 },
    Snapshot(Position),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Agent {
    position: Position,
    /// The agent learns of the deployment boundary at any time after it commits.
    boundary: Option<usize>,
    skip: Option<usize>,
    revision: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    input_tail: usize,
    first_retained_input: usize,
    boundary: Option<usize>,
    skip: Option<usize>,
    revision: u8,
    position: Position,
    outputs: Vec<Chain>,
    /// The committed positions, at which a snapshot is acceptable.
    snapshot_points: BTreeSet<Position>,
    snapshot: Position,
    agents: [Agent; 2],
    messages: BTreeSet<Message>,
    paused_offset: Option<usize>,
    is_withdrawn: bool,
    has_corrupted_agent: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    AppendInput,
    Deploy,
    Decide(Decision),
    Trim,
    LearnBoundary(usize),
    SendStep {
        agent: usize,
        input_count: usize,
    },
    SendSnapshot(usize),
    Restore(usize),
    Corrupt(usize),
    /// The message stays pending, so it can arrive again.
    Deliver(Message),
    Lose(Message),
}

impl State {
    fn assign_agent(&self, position: Position) -> Agent {
        Agent { position, boundary: self.boundary, skip: self.skip, revision: self.revision }
    }

    /// Returns `None` if `decision` does not apply.
    fn apply_decision(&mut self, decision: Decision) -> Option<()> {
        let offset = self.position.next_input_offset;
        let is_pending = self.boundary >= Some(offset);
        match decision {
            Decision::Pause if self.paused_offset.is_none() => self.paused_offset = Some(offset),
            Decision::Resume => {
                self.paused_offset.take()?;
                self.boundary = if is_pending { Some(offset) } else { self.boundary };
            }
            Decision::Skip if self.skip.is_none() && offset < self.input_tail => {
                self.skip = Some(self.paused_offset.take()?)
            }
            Decision::Withdraw if is_pending => (self.boundary, self.is_withdrawn) = (None, true),
            _ => return None,
        }
        self.revision += 1;
        Some(())
    }
}

impl FencingModel {
    fn accepts_step(
        &self,
        state: &State,
        expected: Position,
        next: Position,
        revision: u8,
    ) -> bool {
        if (revision != state.revision && self.defect != Some(Defect::NoRevisionCheck))
            || (state.paused_offset.is_some() && self.defect != Some(Defect::NoPauseCheck))
        {
            return false;
        }
        let actual = state.position;
        let matches = match self.defect {
            Some(Defect::NoCondition) => true,
            Some(Defect::NoInputCursor) => {
                (expected.output_tail, expected.is_upgraded)
                    == (actual.output_tail, actual.is_upgraded)
            }
            Some(Defect::NoChainHash) => Position { chain: actual.chain, ..expected } == actual,
            _ => expected == actual,
        };
        let consumed = expected.next_input_offset..next.next_input_offset;
        let respects_boundary = state.boundary.is_none_or(|offset| {
            !consumed.contains(&offset) || (offset == consumed.start && next.is_upgraded)
        });
        matches && (respects_boundary || self.defect == Some(Defect::NoBoundaryCheck))
    }

    fn deliver_message(&self, state: &mut State, message: Message) {
        match message {
            Message::Step { expected, next, outputs, revision }
                if self.accepts_step(state, expected, next, revision) =>
            {
                state.outputs.extend(outputs);
                state.position = Position { output_tail: state.outputs.len(), ..next };
                state.snapshot_points.insert(state.position);
            }
            Message::Snapshot(position)
                if position.next_input_offset > state.snapshot.next_input_offset
                    && (state.snapshot_points.contains(&position)
                        || self.defect == Some(Defect::NoSnapshotCheck)) =>
            {
                state.snapshot = position;
            }
            _ => {}
        }
    }
}

/// Returns the position and the outputs of one uninterrupted run over `input_count` inputs.
fn fold_reference(state: &State, input_count: usize) -> (Position, Vec<Chain>) {
    let mut position = Position::default();
    let outputs =
        (0..input_count).filter_map(|_| position.fold_input(state.boundary, state.skip)).collect();
    (position, outputs)
}

impl Model for FencingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Trim);
        actions.extend((state.input_tail < HAS_OUTPUT.len()).then_some(Action::AppendInput));
        actions.extend((state.boundary.is_none() && !state.is_withdrawn).then_some(Action::Deploy));
        if state.revision < self.max_decision_count {
            use Decision::*;
            actions.extend([Pause, Resume, Skip, Withdraw].map(Action::Decide));
        }
        for (agent, Agent { position, .. }) in state.agents.iter().enumerate() {
            actions.extend([Action::LearnBoundary(agent), Action::Restore(agent)]);
            actions.extend(
                (self.can_corrupt_agent && !state.has_corrupted_agent)
                    .then_some(Action::Corrupt(agent)),
            );
            if state.messages.len() < self.max_pending_messages {
                let input_counts = 1..=state.input_tail - position.next_input_offset;
                actions.extend(
                    input_counts.map(|input_count| Action::SendStep { agent, input_count }),
                );
                actions.push(Action::SendSnapshot(agent));
            }
        }
        actions.extend(
            state.messages.iter().flat_map(|message| {
                [Action::Deliver(message.clone()), Action::Lose(message.clone())]
            }),
        );
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::AppendInput => state.input_tail += 1,
            Action::Deploy => state.boundary = Some(state.input_tail),
            Action::Trim => {
                let covered = if self.defect == Some(Defect::TrimPastSnapshot) {
                    state.position
                } else {
                    state.snapshot
                };
                state.first_retained_input = covered.next_input_offset;
            }
            Action::Decide(decision) => state.apply_decision(decision)?,
            // The agent keeps its results of an earlier revision, which a real one discards.
            Action::LearnBoundary(agent) => {
                state.agents[agent] = state.assign_agent(state.agents[agent].position)
            }
            Action::SendStep { agent, input_count } => {
                let Agent { position, boundary, skip, revision } = &mut state.agents[agent];
                let expected = *position;
                let outputs = (0..input_count)
                    .filter_map(|_| position.fold_input(*boundary, *skip))
                    .collect();
                state.messages.insert(Message::Step {
                    expected,
                    next: *position,
                    outputs,
                    revision: *revision,
                });
            }
            Action::SendSnapshot(agent) => {
                state.messages.insert(Message::Snapshot(state.agents[agent].position));
            }
            Action::Restore(agent) => state.agents[agent] = state.assign_agent(state.snapshot),
            Action::Corrupt(agent) => {
                let position = &mut state.agents[agent].position;
                (position.chain, state.has_corrupted_agent) =
                    (8 * position.chain + CORRUPTION_SYMBOL, true);
            }
            Action::Deliver(message) => self.deliver_message(&mut state, message),
            Action::Lose(message) => state.messages.retain(|pending| *pending != message),
        }
        // The agents are interchangeable.
        state.agents.sort();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the shard equals one uninterrupted run", |_, state: &State| {
                fold_reference(state, state.position.next_input_offset)
                    == (state.position, state.outputs.clone())
            }),
            Property::always(
                "the snapshot is a committed state of that run",
                |_, state: &State| {
                    let offset = state.snapshot.next_input_offset;
                    offset <= state.position.next_input_offset
                        && fold_reference(state, offset).0 == state.snapshot
                },
            ),
            Property::always(
                "a takeover finds every input after the snapshot",
                |_, state: &State| state.first_retained_input <= state.snapshot.next_input_offset,
            ),
            Property::always("no committed input is consumed again", |_, state: &State| {
                state
                    .snapshot_points
                    .iter()
                    .all(|point| point.next_input_offset <= state.position.next_input_offset)
            }),
            Property::always("a paused workload stays at its offset", |_, state: &State| {
                state.paused_offset.is_none_or(|offset| offset == state.position.next_input_offset)
            }),
            Property::sometimes(
                "all inputs commit across a skip",
                |model: &Self, state: &State| {
                    let is_complete = state.position.next_input_offset == HAS_OUTPUT.len();
                    is_complete && (state.skip.is_some() || model.max_decision_count == 0)
                },
            ),
            Property::sometimes(
                "all inputs commit across an upgrade, a snapshot and a trim",
                |_, state: &State| {
                    let is_complete = state.position.next_input_offset == HAS_OUTPUT.len();
                    is_complete && state.position.is_upgraded && state.first_retained_input > 0
                },
            ),
        ]
    }
}

#[test]
fn holds_for_two_owners() {
    assert_correct(FencingModel {
        can_corrupt_agent: false,
        max_pending_messages: 2,
        max_decision_count: 0,
        defect: None,
    });
}

#[test]
fn holds_when_an_agent_diverges() {
    assert_correct(FencingModel {
        can_corrupt_agent: true,
        max_pending_messages: 1,
        max_decision_count: 0,
        defect: None,
    });
}

#[test]
fn fails_without_any_one_check() {
    use Defect::*;
    for defect in [
        NoCondition,
        NoInputCursor,
        NoChainHash,
        NoBoundaryCheck,
        NoSnapshotCheck,
        TrimPastSnapshot,
    ] {
        let can_corrupt_agent = defect == NoChainHash;
        assert_refuted(FencingModel {
            can_corrupt_agent,
            max_pending_messages: 2,
            max_decision_count: 0,
            defect: Some(defect),
        });
    }
}

#[test]
fn holds_across_pauses_skips_and_withdrawals_only_with_both_checks() {
    let create_model = |defect| FencingModel {
        can_corrupt_agent: false,
        max_pending_messages: 1,
        max_decision_count: 2,
        defect,
    };
    assert_correct(create_model(None));
    assert_refuted(create_model(Some(Defect::NoRevisionCheck)));
    assert_refuted(create_model(Some(Defect::NoPauseCheck)));
}
