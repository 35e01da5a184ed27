//! Answers queries of current states through the workloads' owners.
//!
//! # Invariants
//!
//! - An answer follows every input that was saved when its request arrived, and is sent only after
//!   the request's read barrier. Its evaluation overlaps that barrier.
//! - An owner's instance can be ahead of the log. Its answer is used only after a step with the
//!   same offset and chain hash has committed.
//! - Requests with one workload and argument share an evaluation.

mod cache;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tailfold_dispatch::Dispatcher;
use tailfold_protocol::{
    AppId, ConnectionId, Digest, Error, InputOffset, MonotonicTime, WorkloadIndex,
    live_query::{LiveQuery, QueryAnswer, QueryOutcome, QueryReply, TIMEOUT},
    shard::ShardResponse,
    step::Position,
};
use tailfold_service::{Context, Requester};
use tailfold_shard_state::{ShardState, Workload};

use self::cache::AnswerCache;

const MAX_WAITERS_PER_APPLICATION: usize = 8192;
const MAX_EVALUATIONS_PER_WORKLOAD: usize = 256;
const MAX_QUEUED_RESPONSE_BYTES: usize = 16 << 20;
/// An answer can arrive after its step has committed, or after later steps of a second owner.
const MAX_REMEMBERED_COMMITS: usize = 64;
/// The interval between checks for timeouts and changes of owner.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

type EvaluationKey = (WorkloadIndex, u64);

struct Waiter {
    /// `None` until the request has passed its barrier and adds a second waiter.
    requester: Option<Requester>,
    min_offset: InputOffset,
    deadline: MonotonicTime,
}

struct Evaluation {
    app: AppId,
    argument: Bytes,
    waiters: Vec<Waiter>,
    /// The connection of the owner that was asked.
    connection: Option<ConnectionId>,
    /// The latest committed positions.
    commits: Vec<(InputOffset, Digest)>,
    answer: Option<QueryAnswer>,
}

impl Evaluation {
    /// Returns whether there is an answer and the log has reached its offset.
    fn is_decided(&self) -> bool {
        let committed = self.answer.as_ref().zip(self.commits.last());
        committed.is_some_and(|(answer, (offset, _))| answer.offset <= *offset)
    }
}

#[derive(Default)]
pub struct LiveQueries {
    evaluations: BTreeMap<EvaluationKey, Evaluation>,
    /// The evaluations that the next poll advances.
    changed: Vec<EvaluationKey>,
    waiter_counts: BTreeMap<AppId, usize>,
    cache: AnswerCache,
    last_id: u64,
    next_check_at: MonotonicTime,
}

impl LiveQueries {
    /// Without `requester`, it only puts an answer into the cache.
    pub fn add_request(
        &mut self,
        context: &mut Context<'_>,
        requester: Option<Requester>,
        (index, workload): (WorkloadIndex, &Workload),
        min_offset: InputOffset,
        argument: Bytes,
    ) -> Result<(), Error> {
        let cache_key = (index, argument);
        if let Some((offset, outcome)) = self.cache.find_answer(&cache_key, min_offset) {
            requester
                .into_iter()
                .for_each(|requester| send_outcome(context, requester, *offset, outcome));
            return Ok(());
        }
        let (app, argument) = (workload.app, cache_key.1);
        let waiter_count = self.waiter_counts.entry(app).or_default();
        let mut evaluation_count = 0;
        let shared = (self.evaluations.range_mut((index, 0)..=(index, u64::MAX)))
            .inspect(|_| evaluation_count += 1)
            .find(|(_, evaluation)| evaluation.argument == argument);
        if *waiter_count >= MAX_WAITERS_PER_APPLICATION
            || (shared.is_none() && evaluation_count >= MAX_EVALUATIONS_PER_WORKLOAD)
        {
            return Err(Error::Overloaded(format!(
                "too many live queries are waiting: application_count={waiter_count}, \
                 workload_argument_count={evaluation_count}"
            )));
        }
        *waiter_count += 1;
        let waiter = Waiter { requester, min_offset, deadline: context.now.monotonic + TIMEOUT };
        match shared {
            Some((_, evaluation)) => evaluation.waiters.push(waiter),
            None => self.start_evaluation(
                Evaluation {
                    app,
                    argument,
                    waiters: vec![waiter],
                    connection: None,
                    commits: vec![(
                        workload.position.next_input_offset,
                        workload.position.chain_hash,
                    )],
                    answer: None,
                },
                index,
            ),
        }
        Ok(())
    }

    fn start_evaluation(&mut self, evaluation: Evaluation, index: WorkloadIndex) {
        self.last_id += 1;
        self.evaluations.insert((index, self.last_id), evaluation);
        self.changed.push((index, self.last_id));
    }

    pub fn handle_reply(&mut self, connection: ConnectionId, reply: QueryReply) {
        let key = (reply.workload, reply.id);
        if let Some(evaluation) = self.evaluations.get_mut(&key)
            && evaluation.connection.take_if(|asked| *asked == connection).is_some()
        {
            // Without an answer, the next check asks again.
            evaluation.answer = reply.answer;
            self.changed.extend(evaluation.is_decided().then_some(key));
        }
    }

    #[inline]
    pub fn handle_commit(&mut self, index: WorkloadIndex, position: &Position) {
        for (key, evaluation) in self.evaluations.range_mut((index, 0)..=(index, u64::MAX)) {
            if evaluation.is_decided() {
                continue;
            } else if evaluation.commits.len() == MAX_REMEMBERED_COMMITS {
                evaluation.commits.remove(0);
            }
            evaluation.commits.push((position.next_input_offset, position.chain_hash));
            self.changed.extend(evaluation.is_decided().then_some(*key));
        }
    }

    /// Returns the current time if `dispatcher` has new queries to send.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        dispatcher: &mut Dispatcher,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        if self.evaluations.is_empty() {
            return None;
        } else if now >= self.next_check_at {
            self.next_check_at = now + CHECK_INTERVAL;
            self.fail_waiters(context, state);
            self.changed.extend(self.evaluations.keys());
        }
        let mut deadline = self.next_check_at;
        while let Some(key @ (workload, id)) = self.changed.pop() {
            let Some(evaluation) = self.evaluations.get_mut(&key) else { continue };
            if evaluation.is_decided() {
                self.finish_evaluation(context, state, key);
            } else if evaluation.answer.is_none()
                && let Some(min_offset) =
                    evaluation.waiters.iter().map(|waiter| waiter.min_offset).max()
            {
                let query =
                    LiveQuery { workload, id, min_offset, argument: evaluation.argument.clone() };
                if let Some(connection) =
                    dispatcher.send_query(now, state, query, evaluation.connection)
                {
                    (evaluation.connection, deadline) = (Some(connection), now);
                }
            }
        }
        Some(deadline)
    }

    /// Answers the waiters that a decided evaluation satisfies, and starts another for the rest.
    fn finish_evaluation(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        key: EvaluationKey,
    ) {
        let mut evaluation = self.evaluations.remove(&key).expect("the caller found it");
        let QueryAnswer { offset, chain_hash, outcome } =
            evaluation.answer.take().expect("a decided evaluation has an answer");
        if evaluation.commits.contains(&(offset, chain_hash)) {
            for waiter in evaluation.waiters.extract_if(.., |waiter| waiter.min_offset <= offset) {
                *self.waiter_counts.entry(evaluation.app).or_default() -= 1;
                if let Some(requester) = waiter.requester {
                    send_outcome(context, requester, offset, &outcome);
                }
            }
            self.cache.insert_outcome((key.0, evaluation.argument.clone()), offset, outcome);
        }
        if !evaluation.waiters.is_empty() {
            // `commits` lacks the steps that followed the decision.
            let Position { next_input_offset, chain_hash, .. } = state.workloads[key.0].position;
            evaluation.commits = vec![(next_input_offset, chain_hash)];
            self.start_evaluation(evaluation, key.0);
        }
    }

    /// Fails the waiters that have timed out or that need inputs behind a pause.
    fn fail_waiters(&mut self, context: &mut Context<'_>, state: &ShardState) {
        let now = context.now.monotonic;
        self.evaluations.retain(|(index, _), evaluation| {
            let workload = state.get_workload(*index).expect("workloads are never removed");
            let processed_offset = workload.position.next_input_offset;
            let pause = state.find_pause(*index);
            evaluation.waiters.retain(|&Waiter { requester, min_offset, deadline }| {
                let error = match &pause {
                    Some(pause) if pause.offset < min_offset => pause.build_error(),
                    _ if now < deadline => return true,
                    _ => Error::Unavailable(format!(
                        "the workload is behind, or no agent answered within {TIMEOUT:?}: \
                         required_offset={min_offset}, processed_offset={processed_offset}"
                    )),
                };
                *self.waiter_counts.entry(evaluation.app).or_default() -= 1;
                if let Some(requester) = requester {
                    requester.send_error(context, error);
                }
                false
            });
            !evaluation.waiters.is_empty()
        });
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        let waiters = self.evaluations.into_values().flat_map(|evaluation| evaluation.waiters);
        waiters.filter_map(|waiter| waiter.requester)
    }
}

fn send_outcome(
    context: &mut Context<'_>,
    requester: Requester,
    offset: InputOffset,
    outcome: &QueryOutcome,
) {
    let result = match context.network.get_queued_bytes(requester.connection) {
        ..MAX_QUEUED_RESPONSE_BYTES => {
            Ok(ShardResponse::LiveState { offset, outcome: outcome.clone() })
        }
        _ => Err(Error::Overloaded("the connection does not read its responses".into())),
    };
    requester.send_shard_result(context, result);
}
