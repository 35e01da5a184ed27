//! The options and the result of a dry run.

use std::collections::BTreeSet;

use serde::Serialize;
use tailfold_protocol::{InputOffset, deployment::GuestLimits};

use crate::{EffectReport, Output, Payload, StateChange};

/// The length of each list in a report.
const MAX_LISTED_COUNT: usize = 100;
/// The lines for each kind of finding in a description.
const MAX_DESCRIBED_COUNT: usize = 10;

/// Selects the inputs that [`crate::Auditor::run_candidate`] replays, and the candidate's limits.
#[derive(Clone, Debug)]
pub struct DryRunOptions {
    pub limits: GuestLimits,
    /// `None` keeps the latest deployment's.
    pub send_to: Option<BTreeSet<String>>,
    /// The workloads to check. If empty, all of them.
    pub keys: Vec<String>,
    /// The number of workloads, those with the most inputs, whose outputs are compared.
    pub workload_limit: usize,
    /// The number of latest inputs to replay in each workload.
    pub input_limit: u64,
}

impl Default for DryRunOptions {
    fn default() -> Self {
        Self {
            limits: GuestLimits::default(),
            send_to: None,
            keys: Vec::new(),
            workload_limit: 100,
            input_limit: 1000,
        }
    }
}

/// What would change if a candidate module were deployed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DryRunReport {
    pub total_workload_count: u64,
    /// Below `total_workload_count` only if the scan ended early after a finding.
    pub compared_workload_count: u64,
    pub changed_workload_count: u64,
    pub failed_migration_count: u64,
    pub faulted_workload_count: u64,
    pub changed_values: Vec<ChangedValue>,
    pub new_faults: Vec<NewFault>,
    /// The workloads whose outputs were compared.
    pub workload_count: u64,
    pub input_count: u64,
    pub differing_input_count: u64,
    /// The first few differing inputs of each workload.
    pub differences: Vec<OutputDifference>,
    pub failed_migrations: Vec<FailedMigration>,
}

/// An input whose outputs or effects on the candidate module differ from the committed ones.
#[derive(Clone, Debug, Serialize)]
pub struct OutputDifference {
    pub key: String,
    pub offset: InputOffset,
    pub input: Payload,
    pub committed: Vec<Output>,
    pub candidate: Vec<Output>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub committed_effects: Vec<EffectReport>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub candidate_effects: Vec<EffectReport>,
}

/// A workload whose state cannot move to the candidate module.
#[derive(Clone, Debug, Serialize)]
pub struct FailedMigration {
    pub key: String,
    pub reason: String,
}

/// A value of a workload's state that the migration loses or changes.
#[derive(Clone, Debug, Serialize)]
pub struct ChangedValue {
    pub key: String,
    #[serde(flatten)]
    pub change: StateChange,
}

/// A trap or an exceeded limit on the candidate module, in a call that succeeds on the current one.
#[derive(Clone, Debug, Serialize)]
pub struct NewFault {
    pub key: String,
    /// The input, or `None` for `query`.
    pub offset: Option<InputOffset>,
    pub reason: String,
}

/// Keeps the items with the lowest keys, so a report does not depend on the order of completion.
fn merge_lists<T>(list: &mut Vec<T>, added: Vec<T>, get_key: fn(&T) -> &str) {
    list.extend(added);
    list.sort_by(|left, right| get_key(left).cmp(get_key(right)));
    list.truncate(MAX_LISTED_COUNT);
}

impl DryRunReport {
    /// Returns whether `deploy` accepts the module without `allow_state_change`.
    pub fn is_safe(&self) -> bool {
        self.changed_workload_count + self.failed_migration_count + self.faulted_workload_count == 0
    }

    /// Returns the counts of the findings, and then a line for each of the first few.
    pub fn describe_findings(&self) -> String {
        let changes = self.changed_values.iter().map(|ChangedValue { key, change }| {
            let [before, after] = [&change.before, &change.after]
                .map(|value| value.as_deref().map_or("(absent)", |value| value.get()));
            format!("{key}: {}: {before} -> {after}", change.path)
        });
        let failures = (self.failed_migrations.iter()).map(|FailedMigration { key, reason }| {
            format!("{key}: the migration would fail: {reason}")
        });
        let faults = self.new_faults.iter().map(|NewFault { key, offset, reason }| match offset {
            Some(offset) => format!("{key}: input {offset} would fail: {reason}"),
            None => format!("{key}: `query` would fail: {reason}"),
        });
        let mut text = format!(
            "the dry run compared {} of {} workloads: {} states would lose or change values, {} \
             migrations would fail, and {} workloads would have a new trap or exceed a limit",
            self.compared_workload_count,
            self.total_workload_count,
            self.changed_workload_count,
            self.failed_migration_count,
            self.faulted_workload_count
        );
        let lines = (changes.take(MAX_DESCRIBED_COUNT))
            .chain(failures.take(MAX_DESCRIBED_COUNT))
            .chain(faults.take(MAX_DESCRIBED_COUNT));
        for line in lines {
            text += "\n  ";
            text += &line.replace(char::is_control, " ");
        }
        text
    }

    pub(super) fn add_fault(&mut self, fault: NewFault) {
        self.faulted_workload_count = 1;
        self.new_faults.push(fault);
    }

    pub(super) fn add_report(&mut self, other: Self) {
        self.compared_workload_count += other.compared_workload_count;
        self.changed_workload_count += other.changed_workload_count;
        self.failed_migration_count += other.failed_migration_count;
        self.faulted_workload_count += other.faulted_workload_count;
        self.workload_count += other.workload_count;
        self.input_count += other.input_count;
        self.differing_input_count += other.differing_input_count;
        merge_lists(&mut self.changed_values, other.changed_values, |item| &item.key);
        merge_lists(&mut self.failed_migrations, other.failed_migrations, |item| &item.key);
        merge_lists(&mut self.new_faults, other.new_faults, |item| &item.key);
        merge_lists(&mut self.differences, other.differences, |item| &item.key);
    }
}
