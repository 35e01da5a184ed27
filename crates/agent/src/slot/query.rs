//! Answers live queries on a workload's instance.
//!
//! A query is tried on the event loop with a small allowance, and otherwise runs in a job. The
//! instance can be ahead of the log; the leader uses an answer only once its position has committed.

use std::collections::VecDeque;

use tailfold_protocol::{
    InputOffset, MonotonicTime,
    agent::AgentMessage,
    live_query::{self, LiveQuery, QueryAnswer, QueryOutcome, QueryReply},
};
use tailfold_runtime::{QueryError, RuntimeError, Workload};

use super::{InstanceState, Slot, WakeCondition};
use crate::{
    guest_pool::{JobRequest, Tier},
    instance::{FoldCost, estimate_gas_ns},
    scope::Scope,
};

const INLINE_ANSWER_BYTES: usize = 64 << 10;
/// The time that the event loop is charged for an attempt, besides its gas.
const ATTEMPT_NS: u64 = 5_000;
const MAX_ATTEMPTS_PER_QUANTUM: usize = 8;

/// Exists while a slot has unanswered queries.
#[derive(Default)]
pub(super) struct PendingQueries {
    /// Each with the time at which the leader stops waiting for it.
    queue: VecDeque<(LiveQuery, MonotonicTime)>,
    /// The inputs below this offset waited for a query's job, so they precede the next query.
    min_offset: InputOffset,
    /// The id of the last query that exhausted the allowance of the event loop.
    expensive_id: Option<u64>,
}

impl Slot {
    pub fn handle_query(&mut self, scope: &mut Scope<'_>, query: LiveQuery) {
        let deadline = scope.now + live_query::TIMEOUT;
        self.queries.get_or_insert_default().queue.push_back((query, deadline));
        self.used_at = scope.now;
        self.record_live_work();
        if !self.is_owner() {
            self.refuse_queries(scope);
        } else if scope.host.loop_time.has_budget(self.app) {
            // After the inputs that follow in the feed, the answer would wait for their commit.
            self.answer_queries(scope);
        }
    }

    /// Tells the leader to ask again.
    pub(super) fn refuse_queries(&mut self, scope: &mut Scope<'_>) {
        for (query, _) in self.queries.take().into_iter().flat_map(|pending| pending.queue) {
            send_reply(scope, &query, None);
        }
    }

    /// Answers the oldest queries whose offset the instance has reached.
    pub(super) fn answer_queries(&mut self, scope: &mut Scope<'_>) -> WakeCondition {
        if self.queries.is_none() {
            return WakeCondition::Event;
        }
        // A step must end at the position of each answer.
        self.flush_results(scope);
        let gas_allowance = self.get_inline_gas(scope);
        for _ in 0..MAX_ATTEMPTS_PER_QUANTUM {
            let Some(pending) = &mut self.queries else { return WakeCondition::Event };
            // The leader asks again if a later request has joined the query.
            while let Some((query, _)) =
                pending.queue.pop_front_if(|(_, deadline)| *deadline <= scope.now)
            {
                send_reply(scope, &query, None);
            }
            let Some((query, _)) = pending.queue.front() else {
                self.queries = None;
                return WakeCondition::Event;
            };
            let InstanceState::Present(instance) = &mut self.instance else {
                return WakeCondition::Event;
            };
            if let Some((finished, answer)) = instance.query_result.take().map(|result| *result) {
                pending.min_offset = self.input_tail;
                if let Some((query, _)) =
                    pending.queue.pop_front_if(|(query, _)| *query == finished)
                {
                    send_reply(scope, &query, Some(answer));
                }
                continue;
            } else if instance.get_offset() < query.min_offset.max(pending.min_offset)
                || instance.get_point().timer_count > 0
            {
                return WakeCondition::Event;
            }
            if pending.expensive_id == Some(query.id) {
                let (query, credit_bytes) = (query.clone(), instance.workload.get_memory_bytes());
                if let Some(request) = self.request_job(scope, Tier::Short, credit_bytes) {
                    self.spawn_query_job(scope, request, query);
                }
                return WakeCondition::Event;
            }
            let result =
                evaluate_query(&mut instance.workload, query, gas_allowance, INLINE_ANSWER_BYTES);
            let gas_ns = estimate_gas_ns(instance.workload.get_query_gas());
            scope.host.charge_loop_time(self.app, ATTEMPT_NS + gas_ns);
            scope.host.fold_time_meter.record_time(self.app, ATTEMPT_NS + gas_ns);
            match result {
                Ok(QueryAnswer { outcome: QueryOutcome::TooExpensive, .. }) => {
                    pending.expensive_id = Some(query.id)
                }
                Ok(answer) => {
                    send_reply(scope, query, Some(answer));
                    pending.queue.pop_front();
                }
                Err(error) => self.handle_failure(scope, error),
            }
        }
        WakeCondition::Run
    }

    fn spawn_query_job(&mut self, scope: &mut Scope<'_>, request: JobRequest, query: LiveQuery) {
        if let InstanceState::Present(mut instance) =
            std::mem::replace(&mut self.instance, InstanceState::Absent)
        {
            self.spawn_job(scope, request, instance.get_offset(), move || {
                let (gas, size_bytes) = (live_query::MAX_GAS, live_query::MAX_ANSWER_BYTES);
                let answer = evaluate_query(&mut instance.workload, &query, gas, size_bytes)?;
                instance.query_result = Some(Box::new((query, answer)));
                let total_ns = estimate_gas_ns(instance.workload.get_query_gas());
                Ok((instance, FoldCost { total_ns, ..FoldCost::default() }, None))
            });
        }
    }
}

fn evaluate_query(
    workload: &mut Workload,
    query: &LiveQuery,
    gas_allowance: u64,
    output_allowance_bytes: usize,
) -> Result<QueryAnswer, RuntimeError> {
    let outcome = match workload.try_query(&query.argument, gas_allowance, output_allowance_bytes) {
        Ok(Some(json)) => QueryOutcome::Emitted(json.into()),
        Ok(None) => QueryOutcome::TooExpensive,
        Err(QueryError::NotExported) => QueryOutcome::Absent,
        Err(QueryError::Failed { reason }) => QueryOutcome::Failed { reason },
        Err(QueryError::Runtime(error)) => return Err(error),
    };
    let position = workload.get_position();
    Ok(QueryAnswer { offset: position.next_input_offset, chain_hash: position.chain_hash, outcome })
}

pub fn send_reply(scope: &mut Scope<'_>, query: &LiveQuery, answer: Option<QueryAnswer>) {
    let reply = QueryReply { workload: query.workload, id: query.id, answer };
    scope.port.send_message(scope.network, scope.port.main, AgentMessage::QueryReply(reply));
}
