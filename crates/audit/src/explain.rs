//! Explains a period input by input.

use tailfold_client::Client;
use tailfold_protocol::{
    Error, OutputOffset, Timestamp,
    effect::InputCause,
    records::{InputRecord, OutputRecord},
    step::Position,
};
use tailfold_runtime::{DueTimer, QueryError, check_monitor};

use crate::{
    AuditError, Auditor, CauseReport, ExplainedInput, Explanation, Payload, Period, StatePoint,
    period::PeriodHistory,
    replay::{Replay, Transaction, get_first_input, visit_inputs},
    source::WorkloadSource,
    span::Span,
    state_diff::{Value, list_changes, measure_change, parse_state},
    tables::TracedRead,
};

/// An explanation ends early once its records, query results and changes reach this size.
const MAX_EXAMINED_BYTES: usize = 16 << 20;
/// Typical of a [`Value`]. A reservation holds several copies, as for the states around an input.
const PARSED_BYTES_PER_JSON_BYTE: usize = 8;

struct Explainer {
    replay: Replay,
    /// The query result before the next input.
    state: Option<Value>,
    inputs: Vec<ExplainedInput>,
    examined_bytes: usize,
    /// The size of `inputs`.
    held_bytes: usize,
}

impl Explainer {
    fn new(mut replay: Replay) -> Result<Self, AuditError> {
        replay.trace_table_reads();
        let mut explainer =
            Self { replay, state: None, inputs: Vec::new(), examined_bytes: 0, held_bytes: 0 };
        explainer.state = explainer.query_state()?;
        Ok(explainer)
    }

    fn query_state(&mut self) -> Result<Option<Value>, AuditError> {
        match self.replay.workload.run_query(b"") {
            Ok(json) => {
                self.examined_bytes += json.len();
                self.reserve_memory(json.len() * PARSED_BYTES_PER_JSON_BYTE)?;
                Ok(parse_state(&json).ok())
            }
            Err(QueryError::Runtime(error)) => Err(error.into()),
            Err(QueryError::NotExported | QueryError::Failed { .. }) => Ok(None),
        }
    }

    /// Extends the replay's reservation to the explanation and `additional_bytes`.
    fn reserve_memory(&self, additional_bytes: usize) -> Result<(), AuditError> {
        Ok(check_monitor(|monitor| monitor.reserve_memory(self.held_bytes + additional_bytes))?)
    }

    fn is_full(&self) -> bool {
        self.examined_bytes >= MAX_EXAMINED_BYTES && !self.inputs.is_empty()
    }

    fn explain_input(
        &mut self,
        input: &InputRecord<'_>,
        committed: Option<&[OutputRecord<'_>]>,
    ) -> Result<(), AuditError> {
        let (mut timers, mut omitted_timer_count, mut migrations) = (Vec::new(), 0, Vec::new());
        let names_timer = matches!(CauseReport::from_input(input), Some(CauseReport::Timer { .. }));
        let follows_earlier_timers = self.replay.workload.get_position().timer_count > 0;
        let mut explained = loop {
            let output_offset = self.replay.workload.get_position().output_tail;
            migrations.extend(self.replay.run_migrations(input)?);
            let is_cancelled = names_timer && !self.replay.workload.is_timer_fired_by(input);
            let transaction = self.replay.run_transaction(input)?;
            if transaction.timer.is_some() && self.examined_bytes >= MAX_EXAMINED_BYTES {
                omitted_timer_count += 1;
                self.replay.take_table_reads();
                if self.replay.workload.find_due_timer(input).is_none() {
                    self.state = self.query_state()?;
                }
                continue;
            }
            let mut explained = self.explain_transaction(input, &transaction, output_offset)?;
            explained.migrations = std::mem::take(&mut migrations);
            match transaction.timer {
                Some(_) => timers.push(explained),
                None => break ExplainedInput { is_cancelled, ..explained },
            }
        };
        self.replay.check_outputs(input.offset, committed)?;
        // An input that only advanced the time stands for the last timer that it fired, which can precede the period.
        if explained.is_cancelled
            && explained.migrations.is_empty()
            && explained.outputs.is_empty()
            && omitted_timer_count == 0
        {
            match timers.pop() {
                Some(timer) => explained = timer,
                None if follows_earlier_timers => return Ok(()),
                None => {}
            }
        }
        let restored_time = input.cause.find_restored_time();
        self.inputs.push(ExplainedInput {
            timers,
            omitted_timer_count,
            restored_time,
            ..explained
        });
        Ok(())
    }

    /// Explains the timers before the input of `span` that are due by `time`, as one entry.
    fn explain_closing_timers(
        &mut self,
        span: &Span,
        time: Timestamp,
        committed: &Position,
    ) -> Result<(), AuditError> {
        let (input, mut timers, mut omitted_timer_count) =
            (get_first_input(&span.inputs)?, Vec::new(), 0);
        // No later explanation can continue with these timers, so they have a size limit of their own.
        self.examined_bytes = 0;
        while self.replay.is_timer_due(&input, time, committed) {
            let output_offset = self.replay.workload.get_position().output_tail;
            let migrations = self.replay.run_migrations(&input)?;
            let transaction = self.replay.run_transaction(&input)?;
            if self.examined_bytes >= MAX_EXAMINED_BYTES {
                omitted_timer_count += 1;
                self.replay.take_table_reads();
                continue;
            }
            let explained = self.explain_transaction(&input, &transaction, output_offset)?;
            let timestamp = explained.handler_time.expect("the transaction is a timer");
            timers.push(ExplainedInput { migrations, timestamp, ..explained });
        }
        self.replay.check_timer_outputs(span)?;
        if let Some(last) = timers.pop() {
            self.inputs.push(ExplainedInput {
                timers,
                omitted_timer_count,
                is_closing_timer: true,
                ..last
            });
        }
        Ok(())
    }

    /// Describes the last transaction, without the migrations and the timers before it.
    fn explain_transaction(
        &mut self,
        input: &InputRecord<'_>,
        transaction: &Transaction,
        output_offset: OutputOffset,
    ) -> Result<ExplainedInput, AuditError> {
        let rejection_detail = self.replay.workload.get_fault_detail().map(String::from);
        let state = self.query_state()?;
        let states = self.state.as_ref().zip(state.as_ref());
        let changes = states.map(|(before, after)| list_changes(before, after));
        self.state = state;
        let change_bytes: usize = changes.iter().flatten().map(measure_change).sum();
        let (data, cause) = match transaction.timer {
            Some(DueTimer { timer_id, deadline, set_by, .. }) => {
                // Of a timer from format version 2, only its own input has the setter.
                let set_by = set_by.or(match input.cause.decode().map_err(Error::from)? {
                    Some(InputCause::Timer { timer_id: id, set_by, .. }) if id == timer_id => {
                        Some(set_by)
                    }
                    _ => None,
                });
                (&[][..], Some(CauseReport::Timer { timer_id, deadline, set_by }))
            }
            None => (input.data, CauseReport::from_input(input)),
        };
        let reads = self.replay.take_table_reads();
        let result_bytes = self.replay.count_result_bytes(transaction)
            + reads.iter().map(TracedRead::count_bytes).sum::<usize>();
        let size_bytes = size_of::<ExplainedInput>() + data.len() + result_bytes + change_bytes;
        self.examined_bytes += size_bytes;
        self.held_bytes += size_bytes;
        self.reserve_memory(0)?;
        let (outputs, effects) = self.replay.list_results(transaction);
        let deployment = self.replay.workload.get_program().get_deployment();
        Ok(ExplainedInput {
            offset: input.offset,
            timestamp: input.timestamp,
            data: Payload(data.to_vec()),
            origin: None,
            cause,
            author: match transaction.timer {
                Some(_) => Default::default(),
                None => crate::AuthorReport::from_input(input),
            },
            handler_time: transaction.timer.map(|timer| timer.guest_time),
            restored_time: None,
            imported_at: input.cause.get_marks().imported_at,
            timers: Vec::new(),
            omitted_timer_count: 0,
            is_closing_timer: false,
            is_cancelled: false,
            effects,
            migrations: Vec::new(),
            deployment: deployment.id,
            module_hash: deployment.module_hash,
            gas_used: transaction.outcome.gas_used,
            lookups: reads.iter().map(TracedRead::build_report).collect(),
            output_offset,
            outputs,
            rejection_detail,
            changes,
        })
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
        client.record_read("explain", app, Some(key)).await?;
        let (auditor, source, _admission) = self.admit_query(client, app, key).await?;
        source.retry_after_trim(|| auditor.explain_once(&source, period, input_limit.max(1))).await
    }

    async fn explain_once(
        &self,
        source: &WorkloadSource,
        period: Period,
        input_limit: u32,
    ) -> Result<Explanation, AuditError> {
        let mut opened = match (PeriodHistory::open(self, source, period).await, period.from) {
            // The state at `requested` exists, and the input that follows it does not.
            (
                Err(AuditError::OffsetNotProcessed { first, last, .. }),
                StatePoint::Offset(requested),
            ) if requested == last => {
                return Err(AuditError::InputNotProcessed { requested, first, end: last });
            }
            (result, _) => result?,
        };
        let (from_offset, to_offset) = (opened.history.range.start, opened.history.range.end);
        let page_end = from_offset + u64::from(input_limit);
        if page_end < to_offset {
            (opened.history.range.end, opened.to_time) = (page_end, None);
        }
        let replay = opened.start_replay().await?;
        let (history, from_timer_count) =
            (&opened.history, replay.workload.get_position().timer_count);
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
        let (next_offset, committed) = (explainer.replay.get_offset(), history.committed);
        let end_time = opened.to_time.filter(|_| next_offset == to_offset);
        if end_time.is_some()
            && let Some((span, time)) = opened.read_closing_span(&explainer.replay).await?
        {
            let explain_timers = move || {
                explainer.explain_closing_timers(&span, time, &committed).map(|()| explainer)
            };
            explainer = self.run_job(explain_timers).await?;
        }
        explainer.replay.check_committed_position(&committed)?;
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
            from_timer_count,
            to_offset,
            next_offset,
            unfired_timer_count: explainer.replay.count_due_timers(end_time),
            inputs: explainer.inputs,
            unfollowed_message_count: 0,
        })
    }
}
