//! Folds spans of history and compares the result with what was committed. Reads nothing but tables.

use std::{collections::VecDeque, sync::Arc};

use tailfold_protocol::{
    Error, InputOffset, OutputOffset, Timestamp,
    codec::decode_sequence,
    deployment::{Boundary, MigrationVerdict},
    effect::{Effect, TimerId},
    records::{InputBatch, InputRecord, OutputBody, OutputRecord},
    step::{Position, SnapshotManifest, StepOutput},
};
use tailfold_runtime::{DueTimer, InputOutcome, Program, RuntimeError, Workload};

use crate::{
    AuditError, EffectReport, MigrationReport, Output,
    span::Span,
    tables::{TableLoader, TracedRead},
};

/// A deployment boundary that a replay has not reached yet.
pub struct PendingMigration {
    /// Has a verdict.
    pub boundary: Boundary,
    pub target: Program,
}

/// A timer or an input that was replayed.
pub struct Transaction {
    pub timer: Option<DueTimer>,
    pub outcome: InputOutcome,
    /// Where its encodings start in `Replay::outputs` and `Replay::effects`.
    starts: (usize, usize),
}

pub struct Replay {
    pub workload: Workload,
    /// In order.
    pub migrations: VecDeque<PendingMigration>,
    pub snapshot_count: u64,
    /// The size of one input's outputs and effects above which no further timer fires before it.
    pub max_result_bytes: usize,
    /// `None` if the workload's source of tables has all that it needs.
    tables: Option<TableLoader>,
    /// Present after [`Self::trace_table_reads`].
    table_reads: Option<Vec<TracedRead>>,
    /// The `StepOutput` encodings of the last input and of the timers before it.
    outputs: Vec<u8>,
    /// Their `Effect` encodings.
    effects: Vec<u8>,
    /// The offset of the first of `outputs`.
    output_start: OutputOffset,
    /// The lengths of `outputs` and `effects` at [`Self::exclude_results`].
    excluded_lengths: (usize, usize),
}

pub fn create_mismatch(offset: InputOffset, description: impl Into<String>) -> AuditError {
    AuditError::Mismatch { offset, description: description.into() }
}

pub fn get_first_input(inputs: &InputBatch) -> Result<InputRecord<'_>, Error> {
    let input = inputs.iter().next().transpose()?;
    input.ok_or_else(|| Error::NotFound("the input that follows the timers".into()))
}

/// Calls `visit` with each input of `span` and its committed outputs, until it returns `false`.
pub fn visit_inputs<'a>(
    span: &'a Span,
    mut visit: impl FnMut(&InputRecord<'a>, Option<&[OutputRecord<'a>]>) -> Result<bool, AuditError>,
) -> Result<(), AuditError> {
    let mut outputs = decode_sequence(span.outputs.as_ref().map_or(&[], |outputs| &outputs.0));
    let mut read_output = || outputs.next().transpose().map_err(Error::from);
    let (mut next_output, mut committed) = (read_output()?, Vec::new());
    for input in span.inputs.iter() {
        let input = input.map_err(Error::from)?;
        let is_from_input = |output: &mut OutputRecord<'_>| output.input_offset == input.offset;
        committed.clear();
        while let Some(output) = next_output.take_if(is_from_input) {
            committed.push(output);
            next_output = read_output()?;
        }
        if !visit(&input, span.outputs.is_some().then_some(&committed))? {
            return Ok(());
        }
    }
    match next_output {
        Some(output) => Err(create_mismatch(
            output.input_offset,
            format!("output {} is out of order", output.offset),
        )),
        None => Ok(()),
    }
}

impl Replay {
    pub fn new(workload: Workload, migrations: VecDeque<PendingMigration>) -> Self {
        let (snapshot_count, outputs, effects, excluded_lengths) = Default::default();
        let output_start = workload.get_position().output_tail;
        Self {
            workload,
            migrations,
            snapshot_count,
            outputs,
            effects,
            output_start,
            excluded_lengths,
            max_result_bytes: usize::MAX,
            tables: None,
            table_reads: None,
        }
    }

    pub fn with_tables(mut self, tables: TableLoader) -> Self {
        self.workload.set_table_source(Arc::new(tables.clone()));
        Self { tables: Some(tables), ..self }
    }

    pub fn trace_table_reads(&mut self) {
        self.workload.trace_table_reads();
        self.table_reads = Some(Vec::new());
    }

    /// Returns each transaction's distinct reads since the last call.
    pub fn take_table_reads(&mut self) -> Vec<TracedRead> {
        self.table_reads.as_mut().map(std::mem::take).unwrap_or_default()
    }

    pub fn get_offset(&self) -> InputOffset {
        self.workload.get_position().next_input_offset
    }

    /// Runs the migrations that precede the next transaction. `input` is the next input.
    #[inline]
    pub fn run_migrations(
        &mut self,
        input: &InputRecord<'_>,
    ) -> Result<Vec<MigrationReport>, AuditError> {
        let mut reports = Vec::new();
        while let Some(PendingMigration { boundary, target }) =
            self.migrations.pop_front_if(|next| self.workload.is_at_boundary(&next.boundary, input))
        {
            let replayed = self.workload.replay_migration(&target)?;
            self.workload.adopt_timers(boundary.starts_at, input);
            let Boundary { deployment, verdict: committed, .. } = boundary;
            if committed.as_ref() != Some(&replayed) {
                let description = format!(
                    "migration to deployment {deployment}: committed={committed:?}, replayed={replayed:?}"
                );
                return Err(create_mismatch(input.offset, description));
            }
            reports.push(MigrationReport { deployment, failure: get_failure(replayed) });
        }
        Ok(reports)
    }

    /// Runs the next timer that precedes `input`, or else `input`, after its migrations.
    #[inline]
    pub fn run_transaction(&mut self, input: &InputRecord<'_>) -> Result<Transaction, AuditError> {
        let before = self.workload.get_position();
        if input.offset != before.next_input_offset {
            let description = format!("the next stored input is {}", input.offset);
            return Err(create_mismatch(before.next_input_offset, description));
        } else if before.timer_count == 0 {
            self.outputs.clear();
            self.effects.clear();
            self.excluded_lengths = (0, 0);
            self.output_start = before.output_tail;
        }
        self.run_migrations(input)?;
        let (timer, starts) =
            (self.workload.find_due_timer(input), (self.outputs.len(), self.effects.len()));
        if timer.is_some() && self.count_input_bytes() > self.max_result_bytes {
            let (offset, max_bytes) = (input.offset, self.max_result_bytes);
            return Err(AuditError::TimerResultsTooLarge { offset, max_bytes });
        }
        let outcome = loop {
            match (self.workload.run_transaction(input, 0, &mut self.outputs), &self.tables) {
                (Err(RuntimeError::TableUnavailable(missing)), Some(tables)) => {
                    tables.load_data(&missing)?
                }
                (result, _) => break result?,
            }
        };
        if let Some((reads, tables)) = self.table_reads.as_mut().zip(self.tables.as_ref()) {
            for read in self.workload.take_table_reads() {
                reads.push(tables.trace_read(input.cause.get_marks().table_version, read)?);
            }
        }
        self.effects.extend(self.workload.take_effects());
        Ok(Transaction { timer, outcome, starts })
    }

    /// Runs the timers that precede `input`, then `input`, and compares their outputs and the chain
    /// hash with `committed`, if given. Returns the outcome of the input itself.
    #[inline]
    pub fn apply_input(
        &mut self,
        input: &InputRecord<'_>,
        committed: Option<&[OutputRecord<'_>]>,
    ) -> Result<InputOutcome, AuditError> {
        loop {
            if let Transaction { timer: None, outcome, .. } = self.run_transaction(input)? {
                return self.check_outputs(input.offset, committed).map(|()| outcome);
            }
        }
    }

    /// Compares the outputs of the transactions at `offset` and the chain hash with `committed`.
    #[inline]
    pub fn check_outputs(
        &self,
        offset: InputOffset,
        committed: Option<&[OutputRecord<'_>]>,
    ) -> Result<(), AuditError> {
        let Some(committed) = committed else { return Ok(()) };
        let output_count = self.workload.get_position().output_tail.0 - self.output_start.0;
        let description = if committed.len() != output_count as usize {
            format!(
                "committed_output_count={}, replayed_output_count={}",
                committed.len(),
                output_count
            )
        } else if !self.has_outputs(committed) {
            format!("the outputs from offset {} differ", self.output_start)
        } else if (0..)
            .zip(committed)
            .any(|(index, output)| output.offset != self.output_start + index)
        {
            format!("the committed outputs are not numbered from {}", self.output_start)
        } else if let Some(check) = committed.last().and_then(|output| output.chain_check)
            && check != self.workload.get_position().chain_hash.get_prefix()
        {
            "the chain hash differs".into()
        } else {
            return Ok(());
        };
        Err(create_mismatch(offset, description))
    }

    /// Omits the results so far from those of the last input, so that a period can start or end among
    /// its timers. The checks against committed outputs still cover them.
    pub fn exclude_results(&mut self) {
        self.excluded_lengths = (self.outputs.len(), self.effects.len());
    }

    fn decode_outputs(&self) -> impl Iterator<Item = StepOutput<'_>> {
        decode_sequence(&self.outputs[self.excluded_lengths.0..]).flatten()
    }

    fn get_effects(&self) -> &[u8] {
        &self.effects[self.excluded_lengths.1..]
    }

    fn list_bodies(&self) -> impl Iterator<Item = OutputBody<'_>> {
        self.decode_outputs().map(|output| output.body)
    }

    /// Returns whether the last input produced exactly `committed`.
    #[inline]
    fn has_outputs(&self, committed: &[OutputRecord<'_>]) -> bool {
        (decode_sequence::<StepOutput<'_>>(&self.outputs).flatten())
            .map(|output| (output.timer_id, output.body))
            .eq(committed.iter().map(|output| (output.timer_id, output.body)))
    }

    /// Returns whether the last inputs of both replays produced the same outputs and effects.
    pub fn has_same_outputs(&self, other: &Self) -> bool {
        self.list_bodies().eq(other.list_bodies())
            && self.get_effects().iter().eq(other.get_effects())
    }

    /// Returns whether the last input produced the bodies of `committed`, and no effect.
    pub fn has_only_outputs(&self, committed: &[OutputRecord<'_>]) -> bool {
        self.list_bodies().eq(committed.iter().map(|output| output.body))
            && self.get_effects().is_empty()
    }

    /// Returns the encoded size of the outputs and the effects of the last input and of the timers before it.
    pub fn count_input_bytes(&self) -> usize {
        self.outputs.len() + self.effects.len()
    }

    /// Returns the encoded size of the outputs and the effects of `last`, the last transaction.
    pub fn count_result_bytes(&self, last: &Transaction) -> usize {
        self.outputs.len() - last.starts.0 + self.effects.len() - last.starts.1
    }

    /// Returns the outputs of the last input.
    pub fn list_outputs(&self) -> Vec<Output> {
        self.list_bodies().map(Output::from).collect()
    }

    /// Returns the reasons of the last input and of the timers before it, with the timers' ids.
    pub fn list_rejections(&self) -> impl Iterator<Item = (Option<TimerId>, &str)> {
        self.decode_outputs().filter_map(|output| {
            let OutputBody::Rejected { reason } = output.body else { return None };
            Some((output.timer_id, reason))
        })
    }

    pub fn list_effects(&self) -> Vec<EffectReport> {
        decode_sequence::<Effect<'_>>(self.get_effects())
            .flatten()
            .map(EffectReport::from)
            .collect()
    }

    /// Returns the outputs and the effects of `last`, which is the last transaction.
    pub fn list_results(&self, last: &Transaction) -> (Vec<Output>, Vec<EffectReport>) {
        let outputs = decode_sequence::<StepOutput<'_>>(&self.outputs[last.starts.0..]).flatten();
        let effects = decode_sequence::<Effect<'_>>(&self.effects[last.starts.1..]).flatten();
        (outputs.map(|output| output.body.into()).collect(), effects.map(Into::into).collect())
    }

    /// Returns the number of pending timers with a deadline at or before `time`.
    pub fn count_due_timers(&self, time: Option<Timestamp>) -> u64 {
        time.map_or(0, |time| self.workload.get_timers().count_due(time) as u64)
    }

    /// Returns whether the next transaction is a timer that is due by `time` and precedes `committed`.
    pub fn is_timer_due(
        &self,
        input: &InputRecord<'_>,
        time: Timestamp,
        committed: &Position,
    ) -> bool {
        self.workload.get_position().get_point() < committed.get_point()
            && self.workload.find_due_timer(input).is_some_and(|timer| timer.time <= time)
    }

    /// Compares the outputs of the timers that have fired since the last input with the first outputs of
    /// `span`, which starts at the next input.
    pub fn check_timer_outputs(&self, span: &Span) -> Result<(), AuditError> {
        let fired =
            span.select_outputs(self.output_start..self.workload.get_position().output_tail)?;
        let outputs = fired.iter().flat_map(|batch| batch.iter());
        // A chain check covers the whole input.
        let outputs =
            outputs.map(|output| output.map(|output| OutputRecord { chain_check: None, ..output }));
        let outputs: Vec<_> = outputs.collect::<Result<_, _>>().map_err(Error::from)?;
        self.check_outputs(self.get_offset(), Some(&outputs))
    }

    /// Runs the timers before `input` that are due by `time` and precede the position `committed`.
    pub fn fire_timers(
        &mut self,
        input: &InputRecord<'_>,
        time: Timestamp,
        committed: &Position,
    ) -> Result<(), AuditError> {
        while self.is_timer_due(input, time, committed) {
            self.run_transaction(input)?;
        }
        self.check_committed_position(committed)
    }

    pub fn replay_span(&mut self, span: &Span) -> Result<(), AuditError> {
        let mut snapshots = span.snapshots.iter().peekable();
        visit_inputs(span, |input, committed| {
            self.apply_input(input, committed)?;
            let offset = self.get_offset();
            if let Some(snapshot) =
                snapshots.next_if(|next| next.position.next_input_offset == offset)
            {
                self.check_snapshot(snapshot)?;
            }
            Ok(true)
        })?;
        // A remaining snapshot is out of order, and fails the check of its position.
        snapshots.try_for_each(|snapshot| self.check_snapshot(snapshot))
    }

    fn check_snapshot(&mut self, snapshot: &SnapshotManifest) -> Result<(), AuditError> {
        self.check_position(&snapshot.position, "the snapshot")?;
        let (stored, replayed) = (snapshot.state_digest, self.workload.compute_state_digest());
        if stored != replayed {
            let description =
                format!("the snapshot's state_digest={stored}, replayed_digest={replayed}");
            return Err(create_mismatch(self.get_offset(), description));
        }
        self.snapshot_count += 1;
        Ok(())
    }

    /// Compares the whole chain hash if the replay has reached the last committed transaction.
    pub fn check_committed_position(&self, committed: &Position) -> Result<(), AuditError> {
        if self.workload.get_position().get_point() < committed.get_point() {
            return Ok(());
        }
        self.check_position(committed, "the shard")
    }

    pub fn check_position(&self, expected: &Position, origin: &str) -> Result<(), AuditError> {
        let replayed = self.workload.get_position();
        if replayed == *expected {
            return Ok(());
        }
        Err(create_mismatch(
            self.get_offset(),
            format!("{origin} has {expected:?}, and the replay has {replayed:?}"),
        ))
    }
}

pub fn get_failure(verdict: MigrationVerdict) -> Option<String> {
    match verdict {
        MigrationVerdict::Migrated | MigrationVerdict::ChangedState { .. } => None,
        MigrationVerdict::Failed { reason } => Some(reason),
    }
}
