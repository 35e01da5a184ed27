//! Folds spans of history and compares the result with what was committed. Performs no I/O.

use std::collections::VecDeque;

use tailfold_protocol::{
    Error, InputOffset,
    codec::decode_sequence,
    deployment::MigrationVerdict,
    effect::Effect,
    records::{InputRecord, OutputBody, OutputRecord},
    step::{Position, SnapshotManifest, StepOutput},
};
use tailfold_runtime::{InputOutcome, Program, Workload};

use crate::{AuditError, EffectReport, MigrationReport, Output, span::Span};

/// A deployment boundary that a replay has not reached yet.
pub struct PendingMigration {
    pub input_offset: InputOffset,
    pub target: Program,
    pub verdict: MigrationVerdict,
}

pub struct Replay {
    pub workload: Workload,
    /// In order.
    pub migrations: VecDeque<PendingMigration>,
    pub snapshot_count: u64,
    /// The `StepOutput` encodings of the last input.
    outputs: Vec<u8>,
    /// Its `Effect` encodings.
    effects: Vec<u8>,
}

pub fn create_mismatch(offset: InputOffset, description: impl Into<String>) -> AuditError {
    AuditError::Mismatch { offset, description: description.into() }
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
        Self { workload, migrations, snapshot_count: 0, outputs: Vec::new(), effects: Vec::new() }
    }

    pub fn get_offset(&self) -> InputOffset {
        self.workload.get_position().next_input_offset
    }

    /// Runs the migrations that precede the next input.
    #[inline]
    pub fn run_migrations(&mut self) -> Result<Vec<MigrationReport>, AuditError> {
        let (offset, mut reports) = (self.get_offset(), Vec::new());
        while let Some(migration) = self.migrations.pop_front_if(|next| next.input_offset == offset)
        {
            let (deployment, committed) = (migration.target.get_deployment().id, migration.verdict);
            let replayed = self.workload.replay_migration(&migration.target)?;
            if replayed != committed {
                let description = format!(
                    "migration to deployment {deployment}: committed={committed:?}, replayed={replayed:?}"
                );
                return Err(create_mismatch(offset, description));
            }
            reports.push(MigrationReport { deployment, failure: get_failure(replayed) });
        }
        Ok(reports)
    }

    /// Folds `input`, and compares its outputs and the chain hash with `committed`, if given.
    #[inline]
    pub fn apply_input(
        &mut self,
        input: &InputRecord<'_>,
        committed: Option<&[OutputRecord<'_>]>,
    ) -> Result<InputOutcome, AuditError> {
        let before = self.workload.get_position();
        if input.offset != before.next_input_offset {
            let description = format!("the next stored input is {}", input.offset);
            return Err(create_mismatch(before.next_input_offset, description));
        }
        self.outputs.clear();
        let outcome = self.workload.apply_input(input, 0, &mut self.outputs)?;
        self.effects = self.workload.take_effects();
        let Some(committed) = committed else { return Ok(outcome) };
        let description = if committed.len() != outcome.output_count as usize {
            format!(
                "committed_output_count={}, replayed_output_count={}",
                committed.len(),
                outcome.output_count
            )
        } else if !self.has_outputs(committed) {
            format!("the outputs from offset {} differ", before.output_tail)
        } else if (0..)
            .zip(committed)
            .any(|(index, output)| output.offset != before.output_tail + index)
        {
            format!("the committed outputs are not numbered from {}", before.output_tail)
        } else if let Some(check) = committed.last().and_then(|output| output.chain_check)
            && check != self.workload.get_position().chain_hash.get_prefix()
        {
            "the chain hash differs".into()
        } else {
            return Ok(outcome);
        };
        Err(create_mismatch(input.offset, description))
    }

    fn list_bodies(&self) -> impl Iterator<Item = OutputBody<'_>> {
        decode_sequence::<StepOutput<'_>>(&self.outputs).flatten().map(|output| output.body)
    }

    /// Returns whether the last input produced exactly `committed`.
    #[inline]
    fn has_outputs(&self, committed: &[OutputRecord<'_>]) -> bool {
        self.list_bodies().eq(committed.iter().map(|output| output.body))
    }

    /// Returns whether the last inputs of both replays produced the same outputs and effects.
    pub fn has_same_outputs(&self, other: &Self) -> bool {
        self.outputs == other.outputs && self.effects == other.effects
    }

    /// Returns the encoded size of the outputs of the last input.
    pub fn get_output_bytes(&self) -> usize {
        self.outputs.len() + self.effects.len()
    }

    /// Returns the outputs of the last input.
    pub fn list_outputs(&self) -> Vec<Output> {
        self.list_bodies().map(Output::from).collect()
    }

    pub fn list_effects(&self) -> Vec<EffectReport> {
        decode_sequence::<Effect<'_>>(&self.effects).flatten().map(EffectReport::from).collect()
    }

    pub fn replay_span(&mut self, span: &Span) -> Result<(), AuditError> {
        let mut snapshots = span.snapshots.iter().peekable();
        visit_inputs(span, |input, committed| {
            self.run_migrations()?;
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

    /// Compares the whole chain hash if the replay has reached the last processed input.
    pub fn check_committed_position(&self, committed: &Position) -> Result<(), AuditError> {
        if self.get_offset() < committed.next_input_offset {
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
