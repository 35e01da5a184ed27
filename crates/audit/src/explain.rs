//! Explains a period input by input.

use tailfold_client::Client;
use tailfold_protocol::records::{InputRecord, OutputRecord};
use tailfold_runtime::QueryError;

use crate::{
    AuditError, Auditor, CauseReport, ExplainedInput, Explanation, Payload, Period, StatePoint,
    history::History,
    replay::{Replay, visit_inputs},
    source::WorkloadSource,
    state_diff::{Value, list_changes, parse_state},
};

/// An explanation ends early once its records and query results reach this size.
const MAX_EXAMINED_BYTES: usize = 16 << 20;

struct Explainer {
    replay: Replay,
    /// The query result before the next input.
    state: Option<Value>,
    inputs: Vec<ExplainedInput>,
    examined_bytes: usize,
}

impl Explainer {
    fn new(replay: Replay) -> Result<Self, AuditError> {
        let mut explainer = Self { replay, state: None, inputs: Vec::new(), examined_bytes: 0 };
        explainer.state = explainer.query_state()?;
        Ok(explainer)
    }

    fn query_state(&mut self) -> Result<Option<Value>, AuditError> {
        match self.replay.workload.run_query(b"") {
            Ok(json) => {
                self.examined_bytes += json.len();
                Ok(parse_state(&json).ok())
            }
            Err(QueryError::Runtime(error)) => Err(error.into()),
            Err(QueryError::NotExported | QueryError::Failed { .. }) => Ok(None),
        }
    }

    fn is_full(&self) -> bool {
        self.examined_bytes >= MAX_EXAMINED_BYTES && !self.inputs.is_empty()
    }

    fn explain_input(
        &mut self,
        input: &InputRecord<'_>,
        committed: Option<&[OutputRecord<'_>]>,
    ) -> Result<(), AuditError> {
        let migrations = self.replay.run_migrations()?;
        let output_offset = self.replay.workload.get_position().output_tail;
        let cause = CauseReport::from_input(input);
        let is_cancelled = matches!(cause, Some(CauseReport::Timer { timer_id, deadline, .. })
            if self.replay.workload.get_timers().get_deadline(timer_id) != Some(deadline));
        let gas_used = self.replay.apply_input(input, committed)?.gas_used;
        let state = self.query_state()?;
        let changes = self
            .state
            .as_ref()
            .zip(state.as_ref())
            .map(|(before, after)| list_changes(before, after));
        self.state = state;
        self.examined_bytes += input.data.len() + self.replay.get_output_bytes();
        let deployment = self.replay.workload.get_program().get_deployment();
        self.inputs.push(ExplainedInput {
            offset: input.offset,
            timestamp: input.timestamp,
            data: Payload(input.data.to_vec()),
            origin: None,
            cause,
            is_cancelled,
            effects: self.replay.list_effects(),
            migrations,
            deployment: deployment.id,
            module_hash: deployment.module_hash,
            gas_used,
            output_offset,
            outputs: self.replay.list_outputs(),
            rejection_detail: self.replay.workload.get_fault_detail().map(String::from),
            changes,
        });
        Ok(())
    }
}

impl Auditor {
    /// Explains up to `input_limit` inputs from the start of `period`, and at least one.
    pub async fn explain_period(
        &self,
        client: &Client,
        app: &str,
        key: &str,
        period: Period,
        input_limit: u32,
    ) -> Result<Explanation, AuditError> {
        let (auditor, source, _admission) = self.admit_query(client, app, key).await?;
        source.retry_after_trim(|| auditor.explain_once(&source, period, input_limit.max(1))).await
    }

    async fn explain_once(
        &self,
        source: &WorkloadSource,
        period: Period,
        input_limit: u32,
    ) -> Result<Explanation, AuditError> {
        let mut history = match (History::open(self, source, period).await, period.from) {
            // The state at `requested` exists, and the input that follows it does not.
            (
                Err(AuditError::OffsetNotProcessed { first, last, .. }),
                StatePoint::Offset(requested),
            ) if requested == last => {
                return Err(AuditError::InputNotProcessed { requested, first, end: last });
            }
            (result, _) => result?,
        };
        let (from_offset, to_offset) = (history.range.start, history.range.end);
        history.range.end = to_offset.min(from_offset + u64::from(input_limit));
        let replay = history.start_replay().await?;
        let mut explainer = self.run_job(|| Explainer::new(replay)).await?;
        let mut reader = history.create_reader(history.range.clone(), false);
        while !explainer.is_full()
            && let Some(span) = reader.read_span().await?
        {
            let explain_span = move || {
                visit_inputs(&span, |input, committed| {
                    explainer.explain_input(input, committed)?;
                    Ok(!explainer.is_full())
                })?;
                Ok(explainer)
            };
            explainer = self.run_job(explain_span).await?;
        }
        explainer.replay.check_committed_position(&history.committed)?;
        let next_offset = explainer.replay.get_offset();
        let origins =
            source.client.read_origins(source.app, &source.key, from_offset..next_offset).await?;
        for input in &mut explainer.inputs {
            input.origin = origins.get(&input.offset).copied();
        }
        let (from_time, to_time) = (period.from.get_time(), period.to.get_time());
        Ok(Explanation {
            from_time,
            to_time,
            from_offset,
            to_offset,
            next_offset,
            inputs: explainer.inputs,
        })
    }
}
