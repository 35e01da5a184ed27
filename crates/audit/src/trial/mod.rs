//! Replays a period of one workload on its own modules and on a candidate, side by side. Dry runs and
//! backtests both do.
//!
//! The candidate starts from the real state at the start of the period, and keeps its own state
//! across the deployments within it. If it cannot import that state, it tries again after each of
//! them. An input that an operator skipped is skipped on the candidate too.

mod difference;
mod plan;
mod redrives;

use std::collections::BTreeMap;

use tailfold_protocol::{
    DeploymentId, InputOffset, OutputOffset, Timestamp,
    effect::{EncodedCause, InputMarks},
    records::{InputRecord, OutputRecord},
    shard::WorkloadInfo,
    step::Position,
};
use tailfold_runtime::{LossCheck, Program, Workload};

use self::{difference::CommittedResults, redrives::Redrives};
pub use self::{
    difference::{CandidateFault, OutputDifference, is_memory_fault},
    plan::{Plan, locate_state},
};
use crate::{
    AuditError, TableLoader,
    history::WorkloadHistory,
    replay::{Replay, get_first_input, visit_inputs},
    span::Span,
};

enum Candidate {
    /// No state of the period has reached the candidate yet.
    Unmigrated,
    Running(Box<Replay>),
    /// It lacks a table, or exceeded a limit, which can take seconds for each further input.
    Stopped,
}

/// What a trial needs besides the state at its start.
pub struct TrialSetup {
    key: String,
    program: Program,
    /// With the plan's overrides.
    tables: TableLoader,
    /// The programs between a state and the candidate, by the deployment of that state's position.
    paths: BTreeMap<DeploymentId, Vec<Program>>,
    redrives: Redrives,
}

impl TrialSetup {
    /// Prepares the trial of `history.range`.
    pub async fn load(
        plan: &Plan,
        history: &WorkloadHistory,
        info: &WorkloadInfo,
    ) -> Result<Self, AuditError> {
        Ok(Self {
            key: history.source.key.clone(),
            program: plan.candidate.clone(),
            tables: history.create_table_loader().with_overrides(plan.table_overrides.clone()),
            paths: plan.load_period_paths(history).await?,
            redrives: Redrives::load(history, info).await?,
        })
    }

    fn create_candidate(&self, workload: Workload) -> Candidate {
        Candidate::Running(
            Replay::new(workload, Default::default()).with_tables(self.tables.clone()).into(),
        )
    }
}

/// The inputs of a trial so far.
#[derive(Clone, Copy, Default)]
pub struct TrialCounts {
    pub compared_count: u64,
    pub unmigrated_count: u64,
    pub after_limit_count: u64,
}

pub struct Trial {
    setup: TrialSetup,
    /// The committed history. It is past `next_offset` after [`Self::advance_baseline`].
    baseline: Replay,
    candidate: Candidate,
    next_offset: InputOffset,
    /// The end of the committed outputs so far.
    pub next_output_offset: OutputOffset,
    pub counts: TrialCounts,
    /// Why the last attempt to migrate a state to the candidate failed.
    pub migration_failure: Option<String>,
    /// Whether a committed transaction of the period has exceeded the memory limit.
    pub has_full_baseline: bool,
    /// How far the candidate's results at one input may exceed the committed ones in size.
    pub max_extra_bytes: usize,
    /// That of the last compared input.
    table_version: Option<u64>,
}

impl Trial {
    /// `baseline` is at the start of the period.
    pub fn new(setup: TrialSetup, mut baseline: Replay) -> Self {
        baseline.exclude_results();
        let Position { next_input_offset, output_tail, .. } = baseline.workload.get_position();
        Self {
            setup,
            baseline,
            candidate: Candidate::Unmigrated,
            next_offset: next_input_offset,
            next_output_offset: output_tail,
            counts: TrialCounts::default(),
            migration_failure: None,
            has_full_baseline: false,
            max_extra_bytes: usize::MAX,
            table_version: None,
        }
    }

    /// Starts the candidate in its own initial state, for a workload without an earlier input.
    pub fn start_new_workload(&mut self) -> Result<(), AuditError> {
        assert_eq!(self.next_offset, InputOffset(0));
        let mut workload = Workload::new(&self.setup.program)?;
        workload.set_key(self.setup.key.as_str());
        workload.set_skips(self.setup.redrives.get_skips());
        self.candidate = self.setup.create_candidate(workload);
        Ok(())
    }

    pub fn get_next_offset(&self) -> InputOffset {
        self.next_offset
    }

    pub fn get_baseline(&self) -> &Replay {
        &self.baseline
    }

    pub fn into_baseline(self) -> Replay {
        self.baseline
    }

    /// Returns the committed state and the candidate's, unless that has stopped or never started.
    pub fn get_workloads(&mut self) -> Option<[&mut Workload; 2]> {
        let Candidate::Running(candidate) = &mut self.candidate else { return None };
        Some([&mut self.baseline.workload, &mut candidate.workload])
    }

    /// Returns whether the candidate can still fold an input.
    pub fn can_continue(&self) -> bool {
        match self.candidate {
            Candidate::Unmigrated => self.next_offset.0 == 0 || !self.setup.paths.is_empty(),
            Candidate::Running(_) => true,
            Candidate::Stopped => false,
        }
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.candidate, Candidate::Stopped)
    }

    /// Returns whether the stored outputs are all that the remaining inputs are compared with. Timer
    /// changes and messages are not stored, so only the baseline has them.
    pub fn can_advance_baseline(&self) -> bool {
        let targets = self.baseline.migrations.iter().map(|migration| &migration.target);
        let mut programs = targets.chain([self.baseline.workload.get_program()]);
        matches!(self.candidate, Candidate::Running(_))
            && !programs.any(Program::has_effect_imports)
    }

    /// Replaces the baseline with a later one. The spans up to it must have their outputs.
    pub fn advance_baseline(&mut self, baseline: Replay) {
        assert!(self.can_advance_baseline() && baseline.get_offset() >= self.next_offset);
        self.baseline = baseline;
    }

    /// Folds the inputs of `span` from [`Self::get_next_offset`] on, until `report` returns `false`.
    /// Returns whether it has reached the end of `span`.
    pub fn fold_span(
        &mut self,
        span: &Span,
        mut report: impl FnMut(OutputDifference) -> bool,
    ) -> Result<bool, AuditError> {
        let mut is_complete = true;
        visit_inputs(span, |input, committed| {
            if input.offset >= self.next_offset {
                is_complete = self.fold_input(input, committed)?.is_none_or(&mut report);
            }
            Ok(is_complete)
        })?;
        Ok(is_complete)
    }

    fn fold_input(
        &mut self,
        input: &InputRecord<'_>,
        committed: Option<&[OutputRecord<'_>]>,
    ) -> Result<Option<OutputDifference>, AuditError> {
        let is_replayed = input.offset >= self.baseline.get_offset();
        if is_replayed {
            self.start_candidate(input)?;
            self.baseline.apply_input(input, committed)?;
            self.has_full_baseline |=
                self.baseline.list_rejections().any(|(_, reason)| is_memory_fault(reason));
        }
        self.next_offset = input.offset + 1;
        if let Some(last) = committed.and_then(<[_]>::last) {
            self.next_output_offset = last.offset + 1;
        }
        let candidate = match &mut self.candidate {
            Candidate::Running(candidate) => candidate,
            Candidate::Unmigrated => {
                self.counts.unmigrated_count += 1;
                return Ok(None);
            }
            Candidate::Stopped => {
                self.counts.after_limit_count += 1;
                return Ok(None);
            }
        };
        candidate.max_result_bytes =
            self.max_extra_bytes.saturating_add(self.baseline.count_input_bytes());
        self.setup.redrives.apply_input(candidate, input)?;
        self.counts.compared_count += 1;
        self.table_version = input.cause.get_marks().table_version;
        let results = match is_replayed {
            true => CommittedResults::Replayed(&self.baseline),
            false => CommittedResults::Stored(committed.expect("the span has its outputs")),
        };
        let difference = results.find_difference(&self.setup.key, input, candidate);
        Ok(difference.inspect(|difference| self.stop_at_limit(difference)))
    }

    fn stop_at_limit(&mut self, difference: &OutputDifference) {
        if difference.stops_candidate() {
            self.candidate = Candidate::Stopped;
        }
    }

    /// Tries the state before `input`, and then that after the migrations which precede it. A
    /// migration inside the period can be the defect that the candidate repairs.
    #[inline]
    fn start_candidate(&mut self, input: &InputRecord<'_>) -> Result<(), AuditError> {
        if matches!(self.candidate, Candidate::Unmigrated) {
            self.migrate_baseline_copy(input)?;
        }
        if matches!(self.candidate, Candidate::Unmigrated) {
            self.baseline.run_migrations(input)?;
            self.migrate_baseline_copy(input)?;
        }
        Ok(())
    }

    /// Ignores lost values, because a deployment checks only the latest state.
    fn migrate_baseline_copy(&mut self, input: &InputRecord<'_>) -> Result<(), AuditError> {
        let deployment = self.baseline.workload.get_position().deployment;
        let Some(path) = self.setup.paths.remove(&deployment) else { return Ok(()) };
        self.setup.paths.retain(|later, _| *later > deployment);
        let (mut state, mut failure) = (None::<Workload>, None);
        for program in path.iter().chain([&self.setup.program]) {
            let source = state.as_mut().unwrap_or(&mut self.baseline.workload);
            match source.migrate_copy(program, LossCheck::Skip)? {
                Ok((migrated, _)) => (state, failure) = (Some(migrated), None),
                Err(cause) => failure = Some(cause.reason),
            }
        }
        match state.filter(|_| failure.is_none()) {
            Some(mut workload) => {
                let pending = self.baseline.migrations.iter().find(|next| {
                    next.boundary.input_offset == input.offset
                        && next.target.get_deployment().has_v3_rules()
                });
                workload.adopt_timers(pending.and_then(|next| next.boundary.starts_at), input);
                self.candidate = self.setup.create_candidate(workload);
            }
            None => self.migration_failure = failure,
        }
        Ok(())
    }

    /// Ends the period with the timers that are due by `time`. `closing` is the input after the period, if
    /// committed timers of the period precede it, and `committed` is the workload's position.
    pub fn fire_closing_timers(
        &mut self,
        time: Timestamp,
        closing: Option<&Span>,
        committed: &Position,
    ) -> Result<Option<OutputDifference>, AuditError> {
        assert_eq!(self.baseline.get_offset(), self.next_offset);
        let next_input = closing.map(|span| get_first_input(&span.inputs)).transpose()?;
        // The candidate's timers can be due although no input follows, so this record stands for one.
        let table_version =
            next_input.map_or(self.table_version, |input| input.cause.get_marks().table_version);
        let imported_at = next_input.and_then(|input| input.cause.get_marks().imported_at);
        let (marks, mut buffer) =
            (InputMarks { table_version, imported_at, ..Default::default() }, Vec::new());
        let cause = EncodedCause::default().with_marks(&marks, &mut buffer);
        let end = InputRecord { offset: self.next_offset, timestamp: time, data: &[], cause };

        self.baseline.exclude_results();
        let earlier_count = self.baseline.workload.get_position().timer_count;
        if let Some((input, span)) = next_input.zip(closing) {
            self.start_candidate(&input)?;
            self.baseline.fire_timers(&input, time, committed)?;
            self.baseline.check_timer_outputs(span)?;
        }
        let Candidate::Running(candidate) = &mut self.candidate else { return Ok(None) };
        // If the history lacks a due timer, firing it on the candidate alone would be a false difference.
        let max_count = match self.baseline.count_due_timers(Some(time)) {
            0 => u32::MAX,
            _ => self.baseline.workload.get_position().timer_count - earlier_count,
        };
        candidate.max_result_bytes =
            self.max_extra_bytes.saturating_add(self.baseline.count_input_bytes());
        candidate.exclude_results();
        for _ in 0..max_count {
            if candidate.workload.find_due_timer(&end).is_none() {
                break;
            }
            candidate.run_transaction(&end)?;
        }
        let results = CommittedResults::Replayed(&self.baseline);
        let difference = results.find_difference(&self.setup.key, &end, candidate);
        Ok(difference
            .map(|difference| OutputDifference { is_closing_timer: true, ..difference })
            .inspect(|difference| self.stop_at_limit(difference)))
    }
}
