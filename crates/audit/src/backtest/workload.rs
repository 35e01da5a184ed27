//! The backtest of one workload.

use std::{ops::Range, sync::Arc};

use tailfold_protocol::{
    Error, InputOffset,
    shard::{LogKind, WorkloadInfo, WorkloadQuery},
};
use tokio::{sync::mpsc, time::Instant};

use super::{BacktestTotals, Finding, FindingBatch, Gap, final_state::compare_states};
use crate::{
    AuditError, Period, StatePoint,
    bulk_replay::ListedWorkload,
    history::WorkloadHistory,
    period::PeriodHistory,
    replay::create_mismatch,
    source::WorkloadSource,
    span::Span,
    trial::{Plan, Trial, TrialSetup, locate_state},
};

/// A fold stops at this size of its differences, until the reader has room for them.
const MAX_BATCH_BYTES: usize = 512 << 10;
/// A line holds all timers before its input, and a candidate with a wrong interval can have billions.
const MAX_EXTRA_RESULT_BYTES: usize = 16 << 20;

/// What the workloads of one backtest share.
pub struct Parameters {
    pub plan: Plan,
    pub period: Period,
    pub query_argument: Vec<u8>,
    /// Shared, so that the waits for stalled workloads do not add up.
    pub processing_deadline: Instant,
}

#[derive(Default)]
pub struct Batch<B> {
    pub findings: B,
    pub totals: BacktestTotals,
}

impl<B: FindingBatch> Batch<B> {
    fn add_finding(&mut self, finding: Finding) {
        self.totals.count_finding(&finding);
        self.findings.add_finding(finding);
    }
}

struct WorkloadTest<B> {
    parameters: Arc<Parameters>,
    listed: ListedWorkload,
    sender: mpsc::Sender<Batch<B>>,
    /// The inputs of the period that are in no batch yet, once they are known.
    remaining: Option<Range<InputOffset>>,
    /// Why the period's last inputs are not processed.
    stall_reason: Option<String>,
    /// What the workload's last batch adds to the totals.
    outcome: BacktestTotals,
}

impl Parameters {
    /// Sends at least one batch. An error that is specific to the workload becomes a gap.
    pub async fn test_workload<B: FindingBatch>(
        self: Arc<Self>,
        listed: ListedWorkload,
        sender: mpsc::Sender<Batch<B>>,
    ) -> Result<(), AuditError> {
        let outcome = BacktestTotals { finished_workload_count: 1, ..Default::default() };
        let (parameters, remaining, stall_reason) = (self, None, None);
        let mut test =
            WorkloadTest { parameters, listed, sender, remaining, stall_reason, outcome };
        let failure = match test.compare_period().await {
            Ok(()) => test.stall_reason.take(),
            Err(AuditError::Cluster(Error::Trimmed { .. })) => {
                Some("they left the audit horizon during the backtest".into())
            }
            Err(AuditError::Cluster(error)) if !matches!(error, Error::BeforeHorizon { .. }) => {
                return Err(error.into());
            }
            Err(error) => Some(error.to_string()),
        };
        if let Some(reason) = failure {
            test.send_gap(test.remaining.clone(), reason).await;
        }
        let totals = std::mem::take(&mut test.outcome);
        test.send_batch(Batch { findings: B::default(), totals }).await;
        Ok(())
    }
}

impl<B: FindingBatch> WorkloadTest<B> {
    async fn send_batch(&mut self, batch: Batch<B>) {
        if batch.totals.differing_input_count + batch.totals.differing_state_count > 0 {
            self.outcome.differing_workload_count = 1;
        }
        // The receiver is dropped only together with this task.
        let _ = self.sender.send(batch).await;
    }

    async fn send_gap(&mut self, range: Option<Range<InputOffset>>, reason: String) {
        let (key, mut batch) = (self.listed.source.key.clone(), Batch::default());
        let input_count = range.as_ref().map_or(0, |range| range.end.0 - range.start.0);
        let offset = range.map(|range| range.start);
        batch.add_finding(Finding::Gap(Gap { key, offset, input_count, reason }));
        self.outcome.incomplete_workload_count = 1;
        self.send_batch(batch).await;
    }

    /// Removes the inputs before `offset` from `remaining`, and returns them.
    fn take_inputs(&mut self, offset: InputOffset) -> Range<InputOffset> {
        let remaining = self.remaining.as_mut().expect("the period is resolved");
        std::mem::replace(&mut remaining.start, offset)..offset
    }

    /// Returns the offset of `point`. A bound that depends on the horizon needs no commit.
    async fn resolve_point(&self, point: StatePoint) -> Result<InputOffset, AuditError> {
        let ListedWorkload { source: WorkloadSource { client, app, key, .. }, info, .. } =
            &self.listed;
        let find_first = || client.find_first_unexpired(*app, key, LogKind::Inputs, 0);
        match point {
            StatePoint::Time(time) => Ok(self.listed.count_inputs(time).await?),
            StatePoint::Latest => Ok(info.input_tail),
            StatePoint::Earliest => Ok(InputOffset(find_first().await?)),
            StatePoint::Offset(requested) => {
                let (first, last) = (InputOffset(find_first().await?), info.input_tail);
                if requested < first {
                    Err(AuditError::OffsetBeforeHorizon { requested, first, last })
                } else if requested > last {
                    Err(AuditError::OffsetNotProcessed { requested, first, last })
                } else {
                    Ok(requested)
                }
            }
        }
    }

    /// Returns the processed part of the period, or `None` if it has no input and no timer.
    async fn open_history(&mut self) -> Result<Option<PeriodHistory>, AuditError> {
        let (parameters, Period { from, to }) = (self.parameters.clone(), self.parameters.period);
        let (start, end) = tokio::try_join!(self.resolve_point(from), self.resolve_point(to))?;
        if start > end
            && matches!((from, to), (StatePoint::Offset(_), _) | (_, StatePoint::Offset(_)))
        {
            let message =
                format!("the period ends before it starts: from_offset={start}, to_offset={end}");
            return Err(Error::InvalidRequest(message).into());
        }
        // The end of a period up to `latest` is that of the listing, which precedes this lookup.
        let start = start.min(end);
        self.remaining = Some(start..end);
        // An input before the period can set a timer that is due in it.
        if start < end || to.get_time().is_some() {
            match self.listed.wait_for_inputs(end, parameters.processing_deadline).await {
                Err(
                    error @ (AuditError::ProcessingTimeout { .. }
                    | AuditError::Cluster(Error::WorkloadPaused { .. })),
                ) => self.stall_reason = Some(error.to_string()),
                result => result?,
            }
        }
        let ListedWorkload { auditor, source, info } = &self.listed;
        let processed_end = end.min(info.position.next_input_offset);
        let to_time = to.get_time().filter(|_| processed_end == end);
        // A due timer precedes the input at `end`, unless the shard has yet to append one for it.
        let may_have_timer = |time| {
            info.input_tail > end || info.next_timer_deadline.is_some_and(|next| next <= time)
        };
        if start >= processed_end && !(end.0 > 0 && to_time.is_some_and(may_have_timer)) {
            return Ok(None);
        }
        let plan = &parameters.plan;
        let mut deployments = plan.list_earlier_deployments().to_vec();
        if info.position.deployment.0 as usize > deployments.len() {
            deployments = source.list_deployments().await?;
        }
        let mut history = WorkloadHistory::from_description(auditor, source, info, deployments);
        (history.range, history.first_offset) = (start..processed_end, start);
        // Loading through the plan lets one task compile a module while the others wait.
        let (_, running) = locate_state(info.initial_deployment, &info.boundaries, start);
        let program = plan.load_valid_program(&history, running).await?;
        let mut programs = program.iter().chain([&plan.candidate]);
        if start == end && !programs.any(|program| program.has_timer_handler()) {
            return Ok(None);
        }
        Ok(Some(PeriodHistory { history, from_time: from.get_time(), to_time }))
    }

    async fn start_trial(&self, opened: &PeriodHistory) -> Result<Trial, AuditError> {
        let history = &opened.history;
        let setup = TrialSetup::load(&self.parameters.plan, history, &self.listed.info).await?;
        let baseline = history.source.retry_after_trim(|| opened.start_replay()).await?;
        let mut trial = Trial::new(setup, baseline);
        trial.max_extra_bytes = MAX_EXTRA_RESULT_BYTES;
        Ok(trial)
    }

    async fn compare_period(&mut self) -> Result<(), AuditError> {
        let Some(mut opened) = self.open_history().await? else {
            self.outcome.idle_workload_count = u64::from(self.stall_reason.is_none());
            return Ok(());
        };
        let range = opened.history.range.clone();
        let mut trial = self.start_trial(&opened).await?;
        let mut reader = opened.history.create_reader(range.clone(), false);
        while trial.can_continue()
            && let Some(span) = reader.read_span().await?
        {
            let is_first_span = trial.get_next_offset() == range.start;
            trial = self.compare_span(trial, span).await?;
            // The first span has compared the baseline with the committed chain hash.
            if is_first_span && trial.can_advance_baseline() {
                skip_baseline(&mut opened, &self.listed.info, &mut trial).await?;
            }
        }
        if trial.can_continue() {
            return self.compare_end(&opened, trial, range).await;
        }
        self.send_stop(&trial, range.end).await;
        Ok(())
    }

    /// Reports the inputs up to `end` that a candidate which is not running has not folded.
    async fn send_stop(&mut self, trial: &Trial, end: InputOffset) {
        let reason = match trial.is_stopped() {
            true => "the candidate exceeded a limit or lacked a table before them, and has no final state".into(),
            false => describe_migration_failure(trial),
        };
        let range = self.take_inputs(end);
        self.send_gap(Some(range), reason).await;
    }

    async fn compare_span(&mut self, mut trial: Trial, span: Span) -> Result<Trial, AuditError> {
        check_first_output(&self.listed.source, &trial, &span).await?;
        let (span, mut is_complete) = (Arc::new(span), false);
        while !is_complete && trial.can_continue() {
            let (span, before) = (span.clone(), trial.counts);
            let fold_span = move || {
                if trial.get_next_offset() == InputOffset(0) {
                    trial.start_new_workload()?;
                }
                let (mut batch, mut size_bytes) = (Batch::<B>::default(), 0);
                let is_complete = trial.fold_span(&span, |difference| {
                    size_bytes += difference.measure_bytes();
                    let is_stop = difference.stops_candidate();
                    batch.add_finding(Finding::Output(difference));
                    size_bytes < MAX_BATCH_BYTES && !is_stop
                })?;
                Ok((trial, batch, is_complete))
            };
            let mut batch;
            (trial, batch, is_complete) = self.listed.auditor.run_job(fold_span).await?;
            batch.totals.input_count = trial.counts.compared_count - before.compared_count;
            if batch.totals.input_count == 0 {
                continue;
            } else if before.compared_count == 0 && trial.counts.unmigrated_count > 0 {
                let start = InputOffset(trial.get_next_offset().0 - batch.totals.input_count);
                let range = self.take_inputs(start);
                self.send_gap(Some(range), describe_migration_failure(&trial)).await;
            }
            self.take_inputs(trial.get_next_offset());
            self.send_batch(batch).await;
        }
        Ok(trial)
    }

    /// Compares the timers after the inputs of `range`, and the final states.
    async fn compare_end(
        &mut self,
        opened: &PeriodHistory,
        mut trial: Trial,
        range: Range<InputOffset>,
    ) -> Result<(), AuditError> {
        let committed = opened.history.committed;
        let closing = opened.read_closing_span(trial.get_baseline()).await?.map(|(span, _)| span);
        let is_idle = range.is_empty() && closing.is_none();
        let (to_time, parameters) = (opened.to_time, self.parameters.clone());
        let key = self.listed.source.key.clone();
        // A state before the end of the period would be mistaken for the final one.
        let is_final = self.stall_reason.is_none();
        let compare_end = move || {
            let mut batch = Batch::<B>::default();
            if let Some(time) = to_time
                && let Some(difference) =
                    trial.fire_closing_timers(time, closing.as_ref(), &committed)?
            {
                batch.add_finding(Finding::Output(difference));
            }
            trial.get_baseline().check_committed_position(&committed)?;
            if let Some(workloads) = trial.get_workloads().filter(|_| is_final) {
                let difference = compare_states(&key, workloads, &parameters.query_argument)?;
                difference.into_iter().for_each(|state| batch.add_finding(Finding::State(state)));
            }
            Ok((trial, batch))
        };
        let (mut trial, batch) = self.listed.auditor.run_job(compare_end).await?;
        self.send_batch(batch).await;
        let unfired_count = trial.get_baseline().count_due_timers(to_time);
        if unfired_count > 0 {
            let reason = format!("{unfired_count} timers were due by the end, and had not fired");
            self.send_gap(Some(range.end..range.end), reason).await;
        } else {
            self.outcome.idle_workload_count = u64::from(is_idle);
        }
        if !is_idle && trial.get_workloads().is_none() {
            self.send_stop(&trial, range.end).await;
        }
        Ok(())
    }
}

fn describe_migration_failure(trial: &Trial) -> String {
    let cause = trial.migration_failure.as_deref().unwrap_or("it follows a newer deployment");
    format!("the state before them cannot migrate to the candidate: {cause}")
}

/// Continues the baseline from the last stored state of the period, which saves folding it until then.
async fn skip_baseline(
    opened: &mut PeriodHistory,
    info: &WorkloadInfo,
    trial: &mut Trial,
) -> Result<(), AuditError> {
    let (source, end) = (opened.history.source.clone(), opened.history.range.end);
    let mut offset = info.delta_offset.min(end);
    if trial.get_next_offset() < end && offset < end.min(info.snapshot_offset) {
        let snapshot =
            source.find_snapshot(WorkloadQuery::SnapshotAtOrBefore { offset: end }).await?;
        offset =
            snapshot.map_or(offset, |found| found.manifest.position.next_input_offset.max(offset));
    }
    if offset > trial.get_next_offset() {
        (opened.history.range.start, opened.from_time) = (offset, None);
        trial.advance_baseline(source.retry_after_trim(|| opened.start_replay()).await?);
    }
    Ok(())
}

/// Requires that `span` continues the outputs of `trial`. A read omits trimmed outputs, which would
/// otherwise look like a difference.
async fn check_first_output(
    WorkloadSource { client, app, key, .. }: &WorkloadSource,
    trial: &Trial,
    span: &Span,
) -> Result<(), AuditError> {
    let first = span.outputs.iter().flat_map(|outputs| outputs.iter()).next();
    let (first, expected) = (first.transpose().map_err(Error::from)?, trial.next_output_offset);
    if first.is_some_and(|first| first.offset <= expected) {
        return Ok(());
    }
    let unexpired = client.find_first_unexpired(*app, key, LogKind::Outputs, expected.0).await?;
    if unexpired > expected.0 {
        return Err(Error::Trimmed { requested: expected.0, first: unexpired }.into());
    }
    first.map_or(Ok(()), |first| {
        Err(create_mismatch(first.input_offset, format!("output {expected} is missing")))
    })
}
