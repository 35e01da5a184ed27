//! What clients have sent and received. Each observation is checked against the earlier ones.

use std::{collections::BTreeMap, time::Duration};

use tailfold_client::AppendError;
use tailfold_protocol::{
    Error, InputOffset, NodeId, OutputOffset, Timestamp,
    records::{AppendOutcome, InputBatch, OutputBatch, OutputBody},
};

use super::{Violation, ensure, fail};
use crate::guest::{Input, Output};

/// Correct clocks differ from the true time by less than this.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(500);
/// A leader that hears no majority keeps the last time that it knew.
const MAX_TIME_LAG: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AppendState {
    InFlight {
        client: NodeId,
    },
    /// No attempt is in flight, and the record is not acknowledged.
    Failed,
    Acknowledged,
}

pub struct Append {
    pub workload: usize,
    pub input: Input,
    pub has_idempotency_key: bool,
    pub state: AppendState,
    /// Whether some attempt ended without a definite refusal.
    pub may_be_saved: bool,
    first_sent_at: Timestamp,
    /// The workload's known input tail before the first attempt.
    min_offset: InputOffset,
    offset: Option<InputOffset>,
}

/// Lower bounds that follow from completed operations.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tails {
    pub input: InputOffset,
    pub output: OutputOffset,
}

#[derive(Default)]
pub struct WorkloadRecording {
    /// The id and timestamp of each observed input.
    pub inputs: BTreeMap<InputOffset, (u64, Timestamp)>,
    pub outputs: BTreeMap<OutputOffset, (InputOffset, Output)>,
    /// Answers to `OffsetAtTime`.
    pub offsets_at_times: Vec<(Timestamp, InputOffset)>,
    /// For each `Trimmed` refusal of inputs: the first retained offset and the horizon start.
    pub trims: Vec<(InputOffset, Timestamp)>,
    pub tails: Tails,
    /// The offsets at which the workload paused for a state change since its last verification, each
    /// with the deployment that it did not enter.
    pub state_change_offsets: Vec<(InputOffset, tailfold_protocol::DeploymentId)>,
}

/// Migrations that removed the reserve without `allows_state_change`.
#[derive(Clone, Copy, Default)]
pub struct RemovalCounts {
    /// Those of a value other than 0.
    pub declared_count: u64,
    /// Those of the bytes of a 0.
    pub suffix_count: u64,
}

pub struct Recording {
    /// By input id.
    pub appends: Vec<Append>,
    pub workloads: Vec<WorkloadRecording>,
    pub restored_snapshot_count: u64,
    pub restored_backup_count: u64,
    pub has_manual_pauses: bool,
    pub removal_counts: RemovalCounts,
    /// The pauses that lasted until a verification, by cause.
    pub pause_counts: BTreeMap<&'static str, u64>,
    pub divergence_counts: BTreeMap<tailfold_protocol::GroupId, u64>,
    /// How far timestamps and the horizon may trail the true time.
    pub max_time_lag: Duration,
    audit_horizon: Duration,
}

impl Recording {
    pub fn new(workload_count: usize, audit_horizon: Duration) -> Self {
        let workloads = (0..workload_count).map(|_| WorkloadRecording::default()).collect();
        Self {
            appends: Vec::new(),
            workloads,
            restored_snapshot_count: 0,
            restored_backup_count: 0,
            has_manual_pauses: false,
            removal_counts: RemovalCounts::default(),
            pause_counts: BTreeMap::new(),
            divergence_counts: Default::default(),
            max_time_lag: MAX_TIME_LAG,
            audit_horizon,
        }
    }

    /// Records an input whose id is `self.appends.len()`, before its first attempt.
    pub fn record_append(
        &mut self,
        workload: usize,
        input: Input,
        has_idempotency_key: bool,
        now: Timestamp,
    ) {
        self.appends.push(Append {
            workload,
            input,
            has_idempotency_key,
            state: AppendState::Failed,
            may_be_saved: false,
            first_sent_at: now,
            min_offset: self.workloads[workload].tails.input,
            offset: None,
        });
    }

    /// Forgets the inputs after `time`, which a restore has lost. Every append with an idempotency
    /// key is sent again, as after a real restore.
    pub fn rewind_inputs(&mut self, time: Timestamp) {
        for history in &mut self.workloads {
            history.inputs.retain(|_, (_, timestamp)| *timestamp <= time);
            history.offsets_at_times.retain(|(queried_time, _)| *queried_time <= time);
            history.trims.clear();
            history.tails =
                Tails { input: InputOffset(history.inputs.len() as u64), ..Tails::default() };
        }
        for append in &mut self.appends {
            let tail = self.workloads[append.workload].tails.input;
            if append.offset.is_none_or(|offset| offset >= tail) {
                (append.offset, append.min_offset, append.may_be_saved) = (None, tail, false);
            }
            if append.offset.is_none() || append.has_idempotency_key {
                append.state = AppendState::Failed;
            }
        }
    }

    /// Ends the retries of the appends so far, whose outcomes must be known. Their keys expire.
    pub fn expire_idempotency_keys(&mut self) {
        for append in &mut self.appends {
            append.has_idempotency_key = false;
            if append.offset.is_some() {
                append.state = AppendState::Acknowledged;
            }
        }
    }

    /// Returns an append that is in flight, or that failed and can be retried under its key.
    pub fn find_unresolved_append(&self) -> Option<usize> {
        self.appends.iter().position(|append| match append.state {
            AppendState::InFlight { .. } => true,
            AppendState::Failed => append.has_idempotency_key,
            AppendState::Acknowledged => false,
        })
    }

    /// Returns the last observed output of the input.
    pub fn find_output_of_input(&self, id: u64) -> Option<OutputOffset> {
        let append = &self.appends[id as usize];
        let mut outputs = self.workloads[append.workload].outputs.iter();
        outputs
            .rfind(|(_, (input_offset, _))| Some(*input_offset) == append.offset)
            .map(|(offset, _)| *offset)
    }

    pub fn observe_append(
        &mut self,
        id: u64,
        result: Result<(AppendOutcome, Timestamp), &AppendError>,
        now: Timestamp,
    ) -> Result<(), Violation> {
        let append = &mut self.appends[id as usize];
        let (offset, timestamp) = match result {
            Ok((AppendOutcome::Saved { offset }, timestamp)) => (offset, timestamp),
            Ok((AppendOutcome::Duplicate { offset, timestamp }, _)) if append.may_be_saved => {
                (offset, timestamp)
            }
            Ok((outcome, _)) => {
                fail!(Deduplication, "the first saved attempt of input {id} returned {outcome:?}")
            }
            Err(error) => {
                append.state = AppendState::Failed;
                append.may_be_saved |= error.is_outcome_unknown();
                ensure!(
                    append.may_be_saved || append.offset.is_none(),
                    Deduplication,
                    "input {id} is saved, but: {error}"
                );
                return Ok(());
            }
        };
        (append.state, append.may_be_saved) = (AppendState::Acknowledged, true);
        self.observe_input(id, offset, timestamp, now)
    }

    fn observe_input(
        &mut self,
        id: u64,
        offset: InputOffset,
        timestamp: Timestamp,
        now: Timestamp,
    ) -> Result<(), Violation> {
        let append = &mut self.appends[id as usize];
        let (workload, history) = (append.workload, &mut self.workloads[append.workload]);
        let is_refused = append.state == AppendState::Failed && !append.may_be_saved;
        ensure!(
            !is_refused,
            Deduplication,
            "input {id} was reported as not saved, and is at offset {offset}"
        );
        let first = *history.inputs.entry(offset).or_insert((id, timestamp));
        ensure!(
            first == (id, timestamp),
            Durability,
            "workload {workload} offset {offset} held {first:?} and now holds input {id} at {timestamp:?}"
        );
        let first_offset = *append.offset.get_or_insert(offset);
        ensure!(
            first_offset == offset,
            Deduplication,
            "input {id} of workload {workload} is at offsets {first_offset} and {offset}"
        );
        ensure!(
            offset >= append.min_offset,
            Linearizability,
            "input {id} is at offset {offset}, before the earlier tail {}",
            append.min_offset
        );
        let valid_times = append.first_sent_at.saturating_sub(self.max_time_lag)
            ..=now.saturating_add(CLOCK_TOLERANCE);
        ensure!(
            valid_times.contains(&timestamp),
            Timestamps,
            "input {id} was sent at {} and is stamped {timestamp} at {now}",
            append.first_sent_at
        );
        history.tails.input = history.tails.input.max(offset + 1);
        Ok(())
    }

    /// Checks the answer to a read from `from` that started when the tails were `earlier`.
    pub fn observe_inputs(
        &mut self,
        workload: usize,
        from: InputOffset,
        earlier: Tails,
        batch: &InputBatch,
        now: Timestamp,
    ) -> Result<(), Violation> {
        ensure!(
            !batch.is_empty() || from >= earlier.input,
            Linearizability,
            "workload {workload} has no input {from} after its tail was {}",
            earlier.input
        );
        let mut next_offset = from;
        for record in batch.iter() {
            let record = record.expect("a node sends well-formed batches");
            let id = record.data.first_chunk().map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes));
            let is_sent = self.appends.get(id as usize).is_some_and(|append| {
                append.workload == workload && append.input.encode() == record.data
            });
            ensure!(
                is_sent && record.offset == next_offset,
                Durability,
                "workload {workload} returned {record:?} for offset {next_offset}"
            );
            self.observe_input(id, record.offset, record.timestamp, now)?;
            next_offset = next_offset + 1;
        }
        Ok(())
    }

    pub fn observe_output(
        &mut self,
        workload: usize,
        offset: OutputOffset,
        input_offset: InputOffset,
        body: OutputBody<'_>,
    ) -> Result<(), Violation> {
        let output = match body {
            OutputBody::Rejected { .. } => None,
            OutputBody::Data(data) => match data.try_into() {
                Ok(bytes) => Some(u64::from_le_bytes(bytes)),
                Err(_) => fail!(Outputs, "workload {workload} output {offset} is {data:?}"),
            },
        };
        let history = &mut self.workloads[workload];
        let first = *history.outputs.entry(offset).or_insert((input_offset, output));
        ensure!(
            first == (input_offset, output),
            Outputs,
            "workload {workload} output {offset} was {first:?} and is now {:?}",
            (input_offset, output)
        );
        history.tails = Tails {
            input: history.tails.input.max(input_offset + 1),
            output: history.tails.output.max(offset + 1),
        };
        Ok(())
    }

    /// Like [`Self::observe_inputs`].
    pub fn observe_outputs(
        &mut self,
        workload: usize,
        from: OutputOffset,
        earlier: Tails,
        batch: &OutputBatch,
    ) -> Result<(), Violation> {
        ensure!(
            !batch.is_empty() || from >= earlier.output,
            Linearizability,
            "workload {workload} has no output {from} after its tail was {}",
            earlier.output
        );
        let mut next_offset = from;
        for record in batch.iter() {
            let record = record.expect("a node sends well-formed batches");
            ensure!(
                record.offset == next_offset,
                Outputs,
                "workload {workload} returned {record:?} for offset {next_offset}"
            );
            self.observe_output(workload, record.offset, record.input_offset, record.body)?;
            next_offset = next_offset + 1;
        }
        Ok(())
    }

    pub fn observe_tails(
        &mut self,
        workload: usize,
        earlier: Tails,
        actual: Tails,
    ) -> Result<(), Violation> {
        let is_current = actual.input >= earlier.input && actual.output >= earlier.output;
        ensure!(
            is_current,
            Linearizability,
            "workload {workload} reported {actual:?} after {earlier:?}"
        );
        let tails = &mut self.workloads[workload].tails;
        *tails =
            Tails { input: tails.input.max(actual.input), output: tails.output.max(actual.output) };
        Ok(())
    }

    /// Returns a time that is not before any correct horizon start at `now`.
    pub fn get_max_horizon_start(&self, now: Timestamp) -> Timestamp {
        now.saturating_add(CLOCK_TOLERANCE).saturating_sub(self.audit_horizon)
    }

    /// Checks the answer to `OffsetAtTime` for `time`, which was sent at `sent_at`.
    pub fn observe_offset_at_time(
        &mut self,
        workload: usize,
        time: Timestamp,
        sent_at: Timestamp,
        result: Result<InputOffset, &Error>,
        now: Timestamp,
    ) -> Result<(), Violation> {
        match result {
            Ok(offset) => {
                let min_horizon_start =
                    sent_at.saturating_sub(self.audit_horizon).saturating_sub(self.max_time_lag);
                ensure!(
                    time >= min_horizon_start,
                    Audit,
                    "time {time} is before the horizon at {sent_at}, and was answered"
                );
                self.workloads[workload].offsets_at_times.push((time, offset));
            }
            Err(error @ Error::BeforeHorizon { .. }) => {
                ensure!(time < self.get_max_horizon_start(now), Audit, "at {now}: {error}");
            }
            Err(_) => {}
        }
        Ok(())
    }
}
