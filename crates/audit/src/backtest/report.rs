//! The results of a backtest.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tailfold_protocol::InputOffset;

use super::StateDifference;
use crate::{EffectReport, OutputDifference};

/// One result. Those of one workload come in the order of its history.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Finding {
    Output(OutputDifference),
    State(StateDifference),
    Gap(Gap),
}

impl Finding {
    /// Appends the finding as one line of JSON.
    pub fn write_line(&self, lines: &mut Vec<u8>) {
        serde_json::to_writer(&mut *lines, self).expect("a finding is JSON");
        lines.push(b'\n');
    }
}

/// Receives findings on a replay thread, so that encoding them uses every core.
pub trait FindingBatch: Default + Send + 'static {
    fn add_finding(&mut self, finding: Finding);
}

impl FindingBatch for Vec<Finding> {
    fn add_finding(&mut self, finding: Finding) {
        self.push(finding);
    }
}

/// A part of one workload's period that the backtest has not compared.
#[derive(Clone, Debug, Serialize)]
pub struct Gap {
    pub key: String,
    /// The first such input, if it is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<InputOffset>,
    pub input_count: u64,
    pub reason: String,
}

/// The counts of the batches so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BacktestTotals {
    pub selected_workload_count: u64,
    /// The workloads that the partition or the sample excludes.
    pub unselected_workload_count: u64,
    pub finished_workload_count: u64,
    /// Those of them with no input and no timer in the period. Their states are not compared.
    pub idle_workload_count: u64,
    /// Those of them with a [`Gap`].
    pub incomplete_workload_count: u64,
    /// Those of them with any difference.
    pub differing_workload_count: u64,
    pub differing_state_count: u64,
    /// The compared inputs.
    pub input_count: u64,
    pub differing_input_count: u64,
    /// The inputs of all gaps.
    pub omitted_input_count: u64,
    /// The inputs with a fault that only the candidate has.
    pub new_fault_count: u64,
    /// For each receiving application, the number of inputs whose messages to it differ. Receivers are
    /// replayed with the committed messages.
    pub differing_message_counts: BTreeMap<String, u64>,
}

fn get_receiver(effect: &EffectReport) -> Option<&String> {
    let EffectReport::Send { app, .. } = effect else { return None };
    Some(app)
}

impl BacktestTotals {
    pub(super) fn count_finding(&mut self, finding: &Finding) {
        match finding {
            Finding::Output(difference) => self.count_difference(difference),
            Finding::State(_) => self.differing_state_count += 1,
            Finding::Gap(gap) => self.omitted_input_count += gap.input_count,
        }
    }

    fn count_difference(&mut self, difference: &OutputDifference) {
        self.differing_input_count += 1;
        self.new_fault_count += u64::from(difference.new_fault.is_some());
        let sides = [&difference.committed_effects, &difference.candidate_effects];
        for app in BTreeSet::from_iter(sides.into_iter().flatten().filter_map(get_receiver)) {
            let [committed, candidate] =
                sides.map(|side| side.iter().filter(|effect| get_receiver(effect) == Some(app)));
            if !committed.eq(candidate) {
                *self.differing_message_counts.entry(app.clone()).or_default() += 1;
            }
        }
    }

    pub(super) fn add_totals(&mut self, other: Self) {
        self.finished_workload_count += other.finished_workload_count;
        self.idle_workload_count += other.idle_workload_count;
        self.incomplete_workload_count += other.incomplete_workload_count;
        self.differing_workload_count += other.differing_workload_count;
        self.differing_state_count += other.differing_state_count;
        self.input_count += other.input_count;
        self.differing_input_count += other.differing_input_count;
        self.omitted_input_count += other.omitted_input_count;
        self.new_fault_count += other.new_fault_count;
        for (app, count) in other.differing_message_counts {
            *self.differing_message_counts.entry(app).or_default() += count;
        }
        // A listing's later pages can have workloads that were created after the count.
        self.selected_workload_count =
            self.selected_workload_count.max(self.finished_workload_count);
    }

    /// Returns the totals, and then a sentence for each thing that a backtest leaves out by design.
    pub fn list_notes(&self) -> Vec<String> {
        let mut notes = vec![format!(
            "compared {} inputs of {} workloads: {} inputs and {} final states differ, in {} \
             workloads, and {} inputs have a new fault",
            self.input_count,
            self.finished_workload_count - self.idle_workload_count,
            self.differing_input_count,
            self.differing_state_count,
            self.differing_workload_count,
            self.new_fault_count
        )];
        let workload_counts = [
            (self.idle_workload_count, "without an input or a timer in the period"),
            (self.unselected_workload_count, "outside the selection"),
        ];
        for (count, cause) in workload_counts.into_iter().filter(|(count, _)| *count > 0) {
            notes.push(format!("not covered: {count} workloads {cause}"));
        }
        notes.extend(self.differing_message_counts.iter().map(|(app, count)| {
            format!(
                "not covered: how the receivers in application {app:?} would handle the differing \
                 messages of {count} inputs; a receiver's history has the committed ones"
            )
        }));
        notes
    }

    /// Returns an error message if any workload has a [`Gap`].
    pub fn describe_gaps(&self) -> Option<String> {
        (self.incomplete_workload_count > 0).then(|| {
            format!(
                "the backtest is incomplete: {} workloads have gaps, with at least {} inputs",
                self.incomplete_workload_count, self.omitted_input_count
            )
        })
    }
}
