//! Model-checks the production [`Pipeline`] and [`StreamState`].
//!
//! Any batch can reach any connection at any time, which covers retries and frozen gateways. A part
//! that was sent can arrive at any later time, repeatedly or never, and the shards answer a
//! resumption one by one. Simplifications: a shard is one atomic state, each part has one record,
//! and sequences neither wrap nor expire.

use std::collections::{BTreeSet, VecDeque};

use stateright::{Checker, HasDiscoveries, Model, Property};
use tailfold_protocol::{
    GroupId, Timestamp,
    kafka::sequences::{
        BatchId, PartHeader, PartVerdict, Pipeline, ResumeError, StreamReport, StreamState,
    },
};

const SHARD_COUNT: usize = 2;
const IN_ORDER: &str = "each shard saves an epoch's records once, in order and without a gap";
const ACKNOWLEDGED: &str = "an acknowledgement covers all earlier batches of the epoch";
const REFUSED: &str = "a partly saved batch gets no definitive error";
const RESUMABLE: &str = "a retry of the first unsaved batch can resume";

/// The epoch of a batch, and the shards in which it has a record.
type Batch = (i16, &'static [usize]);

/// A rule that the model omits, to show that a property depends on it.
#[derive(Clone, Copy, PartialEq)]
enum OmittedRule {
    Predecessor,
    Resumption,
    OrderedCompletion,
    PartialSaveCheck,
}

struct SequenceModel {
    batches: Vec<Batch>,
    connection_count: usize,
    omitted_rule: Option<OmittedRule>,
}

/// Batches are named by their index.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Connection {
    Idle,
    Resuming { batch: usize, reports: [Option<StreamReport>; SHARD_COUNT], was_saved: bool },
    Sending { pipeline: Pipeline, next_batch: usize, pending: VecDeque<usize> },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Each with the batches whose record it saved.
    shards: [(StreamState, Vec<usize>); SHARD_COUNT],
    connections: Vec<Connection>,
    /// The shard, the batch and the header of each part that was sent.
    parts: BTreeSet<(usize, usize, PartHeader)>,
    has_false_acknowledgement: bool,
    has_false_refusal: bool,
}

impl SequenceModel {
    fn list_earlier_batches(&self, batch: usize) -> impl Iterator<Item = usize> {
        (0..batch).filter(move |other| self.batches[*other].0 == self.batches[batch].0)
    }

    fn build_batch_id(&self, batch: usize) -> BatchId {
        let count_records = |batch: usize| self.batches[batch].1.len() as u64;
        let first = self.list_earlier_batches(batch).map(count_records).sum();
        BatchId { first, end: first + count_records(batch), checksum: 0 }
    }

    fn is_saved(&self, state: &State, batch: usize) -> bool {
        self.batches[batch].1.iter().all(|shard| state.shards[*shard].1.contains(&batch))
    }

    fn resume_pipeline(
        &self,
        batch: usize,
        reports: &[StreamReport],
    ) -> Result<Pipeline, ResumeError> {
        Pipeline::resume(self.batches[batch].0, self.build_batch_id(batch), Timestamp(0), reports)
    }

    fn build_report(&self, stream: &StreamState) -> StreamReport {
        if self.omitted_rule == Some(OmittedRule::Resumption) {
            return StreamReport { expired_through: Some(Timestamp(0)), ..Default::default() };
        }
        StreamReport { state: stream.clone(), ..Default::default() }
    }

    /// Returns the successors in which `connection` has taken one step.
    fn list_steps(&self, state: &State, connection: &Connection) -> Vec<(State, Connection)> {
        match connection.clone() {
            Connection::Idle => Vec::from_iter((0..self.batches.len()).map(|batch| {
                let was_saved = state.shards.iter().any(|(_, saved)| saved.contains(&batch));
                (
                    state.clone(),
                    Connection::Resuming { batch, reports: Default::default(), was_saved },
                )
            })),
            Connection::Resuming { batch, reports: [Some(first), Some(second)], was_saved } => {
                vec![self.finish_resumption(state.clone(), batch, &[first, second], was_saved)]
            }
            Connection::Resuming { batch, reports, was_saved } => Vec::from_iter(
                (0..SHARD_COUNT).filter(|shard| reports[*shard].is_none()).map(|shard| {
                    let (mut state, mut reports) = (state.clone(), reports.clone());
                    state.shards[shard].0.raise_epoch(self.batches[batch].0);
                    reports[shard] = Some(self.build_report(&state.shards[shard].0));
                    (state, Connection::Resuming { batch, reports, was_saved })
                }),
            ),
            Connection::Sending { pipeline, next_batch, pending } => {
                let is_ordered = self.omitted_rule != Some(OmittedRule::OrderedCompletion);
                let completions = (0..pending.len())
                    .filter(|index| *index == 0 || !is_ordered)
                    .filter_map(|index| {
                        let (mut state, mut pipeline, mut pending) =
                            (state.clone(), pipeline.clone(), pending.clone());
                        self.complete_batch(&mut state, &mut pipeline, pending.remove(index)?)?;
                        Some((state, Connection::Sending { pipeline, next_batch, pending }))
                    });
                completions
                    .chain(self.send_batch(
                        state.clone(),
                        pipeline.clone(),
                        next_batch,
                        pending.clone(),
                    ))
                    .collect()
            }
        }
    }

    fn finish_resumption(
        &self,
        mut state: State,
        batch: usize,
        reports: &[StreamReport],
        was_saved: bool,
    ) -> (State, Connection) {
        let is_definitive = match self.resume_pipeline(batch, reports) {
            Ok(pipeline) => {
                return (
                    state,
                    Connection::Sending { pipeline, next_batch: batch, pending: VecDeque::new() },
                );
            }
            Err(ResumeError::Gap { .. } | ResumeError::SequenceReused) => true,
            Err(ResumeError::PartlySaved { .. }) => {
                self.omitted_rule == Some(OmittedRule::PartialSaveCheck)
            }
            Err(ResumeError::StaleEpoch { .. }) => false,
        };
        state.has_false_refusal |= is_definitive && was_saved;
        (state, Connection::Idle)
    }

    fn send_batch(
        &self,
        mut state: State,
        mut pipeline: Pipeline,
        batch: usize,
        mut pending: VecDeque<usize>,
    ) -> Option<(State, Connection)> {
        let (epoch, shards) = *self.batches.get(batch)?;
        pipeline.is_next_batch(epoch, self.build_batch_id(batch).first).then_some(())?;
        let id = pipeline.begin_batch(shards.len() as u32, 0);
        for shard in shards {
            let mut header = pipeline.add_part(id, GroupId(*shard as u32), 1);
            if self.omitted_rule == Some(OmittedRule::Predecessor) {
                header.predecessor_end = 0;
            }
            state.parts.insert((*shard, batch, header));
        }
        pending.push_back(batch);
        Some((state, Connection::Sending { pipeline, next_batch: batch + 1, pending }))
    }

    /// Acknowledges `batch` if each of its shards answers a part of it with success.
    fn complete_batch(
        &self,
        state: &mut State,
        pipeline: &mut Pipeline,
        batch: usize,
    ) -> Option<()> {
        for shard in self.batches[batch].1 {
            let mut parts = state.parts.iter().filter(|part| (part.0, part.1) == (*shard, batch));
            parts.find(|part| {
                state.shards[*shard].0.clone().accept_part(&part.2) == Ok(PartVerdict::Duplicate)
            })?;
        }
        pipeline.record_completion(self.build_batch_id(batch).end);
        let is_covered = self
            .list_earlier_batches(batch)
            .chain([batch])
            .all(|other| self.is_saved(state, other));
        state.has_false_acknowledgement |= !is_covered;
        Some(())
    }

    fn is_in_order(&self, state: &State) -> bool {
        state.shards.iter().enumerate().all(|(shard, (_, saved))| {
            let mut earlier = saved.iter().flat_map(|batch| self.list_earlier_batches(*batch));
            saved.is_sorted_by(|left, right| left < right)
                && earlier
                    .all(|batch| saved.contains(&batch) || !self.batches[batch].1.contains(&shard))
        })
    }

    fn is_resumable(&self, state: &State) -> bool {
        let reports = state.shards.each_ref().map(|(stream, _)| self.build_report(stream));
        let unsaved = (0..self.batches.len()).find(|batch| !self.is_saved(state, *batch));
        unsaved.is_none_or(|batch| {
            matches!(
                self.resume_pipeline(batch, &reports),
                Ok(_) | Err(ResumeError::StaleEpoch { .. })
            )
        })
    }
}

impl Model for SequenceModel {
    type State = State;
    /// The successor itself.
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            connections: vec![Connection::Idle; self.connection_count],
            ..Default::default()
        }]
    }

    fn actions(&self, state: &State, successors: &mut Vec<State>) {
        for (index, connection) in state.connections.iter().enumerate() {
            for (mut successor, connection) in self.list_steps(state, connection) {
                successor.connections[index] = connection;
                successors.push(successor);
            }
        }
        for (shard, batch, header) in &state.parts {
            let mut successor = state.clone();
            let (stream, saved) = &mut successor.shards[*shard];
            saved.extend((stream.accept_part(header) == Ok(PartVerdict::Save)).then_some(*batch));
            successors.push(successor);
        }
    }

    fn next_state(&self, _: &State, successor: State) -> Option<State> {
        Some(successor)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, Self::is_in_order),
            Property::always(RESUMABLE, Self::is_resumable),
            Property::always(ACKNOWLEDGED, |_, state: &State| !state.has_false_acknowledgement),
            Property::always(REFUSED, |_, state: &State| !state.has_false_refusal),
            Property::sometimes("all batches are saved", |model: &Self, state| {
                (0..model.batches.len()).all(|batch| model.is_saved(state, batch))
            }),
        ]
    }
}

const ONE_EPOCH: [Batch; 3] = [(0, &[0, 1]), (0, &[0]), (0, &[0, 1])];

fn check_model(batches: &[Batch], connection_count: usize) {
    let model = SequenceModel { batches: batches.into(), connection_count, omitted_rule: None };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("unique_state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn three_batches_through_two_gateways_are_saved_once_and_in_order() {
    check_model(&ONE_EPOCH, 2);
}

#[test]
fn a_later_epoch_fences_the_earlier_one() {
    check_model(&[(0, &[0, 1]), (0, &[1]), (1, &[0, 1])], 2);
}

#[test]
fn four_batches_or_three_gateways_keep_every_property() {
    check_model(&[(0, &[0, 1]), (0, &[0]), (0, &[1]), (0, &[0, 1])], 2);
    check_model(&ONE_EPOCH, 3);
}

#[test]
fn each_omitted_rule_breaks_a_property() {
    for (rule, property) in [
        (OmittedRule::Predecessor, IN_ORDER),
        (OmittedRule::Resumption, IN_ORDER),
        (OmittedRule::OrderedCompletion, ACKNOWLEDGED),
        (OmittedRule::PartialSaveCheck, REFUSED),
    ] {
        let model = SequenceModel {
            batches: ONE_EPOCH.into(),
            connection_count: 2,
            omitted_rule: Some(rule),
        };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        checker.spawn_bfs().join().assert_any_discovery(property);
    }
}
