//! Model-checks the production [`Pipeline`] and [`StreamState`].
//!
//! Any batch can reach any connection at any time, which covers retries and frozen gateways. A part
//! that was sent can arrive at any later time, repeatedly or never, and the shards answer a
//! resumption one by one. Simplifications: a shard is one atomic state, each part has one record,
//! sequences do not wrap, and a stream expires only before the model's first step.

use std::collections::{BTreeSet, VecDeque};

use stateright::{Checker, HasDiscoveries, Model, Property};
use tailfold_protocol::{
    GroupId, Timestamp,
    kafka::sequences::{
        BatchId, FirstBatch, PartHeader, PartVerdict, Pipeline, ResumeError, StreamReport,
        StreamState,
    },
};

const SHARD_COUNT: usize = 2;
const NOW: Timestamp = Timestamp(1 << 50);
const IN_ORDER: &str = "each shard saves an epoch's records once, in order and without a gap";
const ACKNOWLEDGED: &str = "an acknowledgement covers all earlier batches of the epoch";
const REFUSED: &str = "no part of a batch is saved before or after its definitive error";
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
    Seal,
    OldestPending,
}

#[derive(Clone, Copy, PartialEq)]
enum Scenario {
    /// The producer retries every batch, so a gap gets a retriable error.
    Retries,
    /// The producer can abandon the batches before any batch, whose gap is then definitive.
    Abandons,
    /// The first batch was acknowledged, and then every shard removed the stream.
    Expired,
}

struct SequenceModel {
    batches: Vec<Batch>,
    connection_count: usize,
    scenario: Scenario,
    omitted_rule: Option<OmittedRule>,
}

/// Batches are named by their index.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Connection {
    Idle,
    Resuming {
        batch: usize,
        reports: [Option<StreamReport>; SHARD_COUNT],
        is_oldest: bool,
        is_sealing: bool,
    },
    Sending {
        pipeline: Pipeline,
        next_batch: usize,
        pending: VecDeque<usize>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Each with the batches whose record it saved.
    shards: [(StreamState, Vec<usize>); SHARD_COUNT],
    connections: Vec<Connection>,
    /// The shard, the batch and the header of each part that was sent.
    parts: BTreeSet<(usize, usize, PartHeader)>,
    has_false_acknowledgement: bool,
    /// The batches that received a definitive error.
    refused: BTreeSet<usize>,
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
        is_oldest: bool,
        reports: &[StreamReport],
    ) -> Result<Pipeline, ResumeError> {
        let is_unchecked =
            matches!(self.omitted_rule, Some(OmittedRule::Resumption | OmittedRule::OldestPending));
        let first_batch = FirstBatch {
            epoch: self.batches[batch].0,
            id: self.build_batch_id(batch),
            is_oldest_pending: is_oldest || is_unchecked,
            follows_refusal: false,
            created_at: NOW,
            allocated_at: Timestamp(0),
        };
        Pipeline::resume(&first_batch, reports)
    }

    fn build_report(&self, stream: &StreamState) -> StreamReport {
        if self.omitted_rule == Some(OmittedRule::Resumption) {
            return StreamReport { expired_through: Some(Timestamp(0)), ..Default::default() };
        }
        StreamReport {
            state: stream.clone(),
            last_active_at: if stream.get_saved_end() > 0 { NOW } else { Timestamp(0) },
            expired_through: (self.scenario == Scenario::Expired).then_some(Timestamp(0)),
            ..Default::default()
        }
    }

    /// Returns the successors in which `connection` has taken one step.
    fn list_steps(&self, state: &State, connection: &Connection) -> Vec<(State, Connection)> {
        let has_expired = self.scenario == Scenario::Expired;
        match connection.clone() {
            Connection::Idle => {
                Vec::from_iter((has_expired.into()..self.batches.len()).map(|batch| {
                    let is_oldest = has_expired
                        && self
                            .list_earlier_batches(batch)
                            .all(|other| self.is_saved(state, other));
                    let reports = Default::default();
                    (
                        state.clone(),
                        Connection::Resuming { batch, reports, is_oldest, is_sealing: false },
                    )
                }))
            }
            Connection::Resuming {
                batch,
                reports: [Some(first), Some(second)],
                is_oldest,
                is_sealing,
            } => {
                let result = self.resume_pipeline(batch, is_oldest, &[first, second]);
                vec![self.finish_resumption(state.clone(), batch, result, is_sealing)]
            }
            Connection::Resuming { batch, reports, is_oldest, is_sealing } => Vec::from_iter(
                (0..SHARD_COUNT).filter(|shard| reports[*shard].is_none()).map(|shard| {
                    let (mut state, mut reports) = (state.clone(), reports.clone());
                    let (stream, epoch) = (&mut state.shards[shard].0, self.batches[batch].0);
                    if is_sealing {
                        stream.seal_epoch(epoch)
                    } else {
                        stream.raise_epoch(epoch)
                    }
                    reports[shard] = Some(self.build_report(stream));
                    (state, Connection::Resuming { batch, reports, is_oldest, is_sealing })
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
        result: Result<Pipeline, ResumeError>,
        is_sealing: bool,
    ) -> (State, Connection) {
        let can_refuse = self.scenario == Scenario::Abandons;
        let is_definitive = match result {
            Ok(pipeline) => {
                let pending = VecDeque::new();
                return (state, Connection::Sending { pipeline, next_batch: batch, pending });
            }
            Err(ResumeError::Gap { .. })
                if can_refuse && !is_sealing && self.omitted_rule != Some(OmittedRule::Seal) =>
            {
                let (reports, is_oldest) = Default::default();
                return (
                    state,
                    Connection::Resuming { batch, reports, is_oldest, is_sealing: true },
                );
            }
            Err(ResumeError::Gap { .. }) => can_refuse,
            Err(ResumeError::SequenceReused | ResumeError::StateRemoved) => true,
            Err(ResumeError::PartlySaved { .. }) => {
                self.omitted_rule == Some(OmittedRule::PartialSaveCheck)
            }
            Err(ResumeError::StaleEpoch { .. } | ResumeError::HistoryFull) => false,
        };
        state.refused.extend(is_definitive.then_some(batch));
        (state, Connection::Idle)
    }

    fn send_batch(
        &self,
        mut state: State,
        mut pipeline: Pipeline,
        batch: usize,
        mut pending: VecDeque<usize>,
    ) -> Option<(State, Connection)> {
        let (_, shards) = *self.batches.get(batch)?;
        let id = pipeline.begin_batch(shards.len() as u32, 0);
        // A batch of another epoch has other sequences.
        (id == self.build_batch_id(batch)).then_some(())?;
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
        unsaved.filter(|_| self.scenario != Scenario::Abandons).is_none_or(|batch| {
            matches!(
                self.resume_pipeline(batch, true, &reports),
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
        let connections = vec![Connection::Idle; self.connection_count];
        let mut state = State { connections, ..Default::default() };
        if self.scenario == Scenario::Expired {
            self.batches[0].1.iter().for_each(|shard| state.shards[*shard].1.push(0));
        }
        vec![state]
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
            Property::always(REFUSED, |_, state: &State| {
                let mut saved = state.shards.iter().flat_map(|(_, saved)| saved);
                saved.all(|batch| state.refused.first().is_none_or(|refused| batch < refused))
            }),
            Property::sometimes("all batches are saved", |model: &Self, state| {
                (0..model.batches.len()).all(|batch| model.is_saved(state, batch))
            }),
        ]
    }
}

const ONE_EPOCH: [Batch; 3] = [(0, &[0, 1]), (0, &[0]), (0, &[0, 1])];
const FOUR_BATCHES: [Batch; 4] = [(0, &[0, 1]), (0, &[0]), (0, &[1]), (0, &[0, 1])];

fn check_model(batches: &[Batch], connection_count: usize, scenario: Scenario) {
    let model =
        SequenceModel { batches: batches.into(), connection_count, scenario, omitted_rule: None };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("unique_state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn three_batches_through_two_gateways_are_saved_once_and_in_order() {
    check_model(&ONE_EPOCH, 2, Scenario::Retries);
}

#[test]
fn a_batch_that_is_refused_for_a_gap_is_never_saved() {
    check_model(&ONE_EPOCH, 2, Scenario::Abandons);
}

#[test]
fn an_expired_stream_continues_without_a_gap() {
    check_model(&FOUR_BATCHES, 2, Scenario::Expired);
}

#[test]
fn a_later_epoch_fences_the_earlier_one() {
    check_model(&[(0, &[0, 1]), (0, &[1]), (1, &[0, 1])], 2, Scenario::Retries);
}

#[test]
fn four_batches_or_three_gateways_keep_every_property() {
    check_model(&FOUR_BATCHES, 2, Scenario::Retries);
    check_model(&ONE_EPOCH, 3, Scenario::Retries);
}

#[test]
fn each_omitted_rule_breaks_a_property() {
    for (rule, scenario, property) in [
        (OmittedRule::Predecessor, Scenario::Retries, IN_ORDER),
        (OmittedRule::Resumption, Scenario::Retries, IN_ORDER),
        (OmittedRule::OrderedCompletion, Scenario::Retries, ACKNOWLEDGED),
        (OmittedRule::PartialSaveCheck, Scenario::Abandons, REFUSED),
        (OmittedRule::Seal, Scenario::Abandons, REFUSED),
        (OmittedRule::OldestPending, Scenario::Expired, IN_ORDER),
    ] {
        let model = SequenceModel {
            batches: ONE_EPOCH.into(),
            connection_count: 2,
            scenario,
            omitted_rule: Some(rule),
        };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        checker.spawn_bfs().join().assert_any_discovery(property);
    }
}
