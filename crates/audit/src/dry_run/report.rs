//! The options and the result of a dry run.

use std::collections::BTreeSet;

use serde::{Serialize, Serializer};
use serde_json::value::to_raw_value;
use tailfold_protocol::{
    InputOffset,
    deployment::GuestLimits,
    effect::TimerId,
    release::{AllowedChanges, Canary},
    version::FormatVersion,
};
use tailfold_runtime::{ChangedPaths, Excerpt, LostValue, StateLoss};

use crate::{OutputDifference, Payload, StateChange};

/// The length of each list in a report.
const MAX_LISTED_COUNT: usize = 100;
/// The lines for each kind of finding in a description.
const MAX_DESCRIBED_COUNT: usize = 10;

/// The findings that do not refuse a deployment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Allowances {
    /// Lost or changed values, and failed migrations.
    pub state_change: bool,
    /// Traps and exceeded limits.
    pub new_traps: bool,
}

/// Selects the inputs that [`crate::Auditor::run_candidate`] replays, and the candidate's limits.
#[derive(Clone, Debug)]
pub struct DryRunOptions {
    pub limits: GuestLimits,
    /// `None` keeps the latest deployment's.
    pub send_to: Option<BTreeSet<String>>,
    /// `None` if the candidate would govern every workload.
    pub canary: Option<Canary>,
    /// The paths at which a change is no finding.
    pub allowed_changes: AllowedChanges,
    /// The workloads to check. If empty, all that the candidate would govern.
    pub keys: Vec<String>,
    /// The number of workloads, those with the most inputs, whose outputs are compared.
    pub workload_limit: usize,
    /// The number of latest inputs to replay in each workload. Unless it is below the default, all
    /// inputs since the workload's last snapshot are replayed too.
    pub input_limit: u64,
    /// Ends the scan soon after a finding that these allowances refuse.
    pub stops_unless: Option<Allowances>,
}

impl Default for DryRunOptions {
    fn default() -> Self {
        Self {
            limits: GuestLimits::default(),
            send_to: None,
            canary: None,
            allowed_changes: AllowedChanges::default(),
            keys: Vec::new(),
            workload_limit: 100,
            input_limit: super::DEFAULT_INPUT_LIMIT,
            stops_unless: None,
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
    /// The paths that the candidate declares.
    pub allowed_changes: AllowedChanges,
    /// The further paths that cover the changed values of all compared workloads.
    #[serde(serialize_with = "serialize_paths")]
    pub required_paths: ChangedPaths,
    /// Whether any finding about a state needs [`Allowances::state_change`], because no path covers it, or
    /// because the active format version has no paths.
    pub has_undeclarable_loss: bool,
    /// Pending timers without a handler, and states that the candidate cannot export.
    pub other_losses: Vec<FailedMigration>,
    pub new_faults: Vec<NewFault>,
    /// The workloads whose outputs were compared.
    pub workload_count: u64,
    pub input_count: u64,
    pub omitted_inputs: OmittedInputs,
    pub differing_input_count: u64,
    /// The first few differing inputs of each workload.
    pub differences: Vec<OutputDifference>,
    pub failed_migrations: Vec<FailedMigration>,
}

/// The inputs of the compared workloads whose outputs were not compared, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OmittedInputs {
    /// Outside `workload_limit` or `input_limit`.
    pub unselected_count: u64,
    pub before_horizon_count: u64,
    /// They wait in a paused or lagging workload, so they have no outputs yet.
    pub unprocessed_count: u64,
    /// The candidate cannot import the state before them.
    pub unmigrated_count: u64,
    /// They follow an input at which the candidate exceeded a limit.
    pub after_limit_count: u64,
}

impl OmittedInputs {
    fn add_counts(&mut self, other: Self) {
        self.unselected_count += other.unselected_count;
        self.before_horizon_count += other.before_horizon_count;
        self.unprocessed_count += other.unprocessed_count;
        self.unmigrated_count += other.unmigrated_count;
        self.after_limit_count += other.after_limit_count;
    }
}

/// A workload whose state cannot move whole to the candidate module.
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

/// A trap or an exceeded limit on the candidate module, in a call that has none on the current one.
#[derive(Clone, Debug, Serialize)]
pub struct NewFault {
    pub key: String,
    /// The input, or `None` for `query`.
    pub offset: Option<InputOffset>,
    /// Present for a timer that precedes the input.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timer_id: Option<TimerId>,
    pub reason: String,
}

fn serialize_paths<S: Serializer>(paths: &ChangedPaths, serializer: S) -> Result<S::Ok, S::Error> {
    paths.list_declarations().serialize(serializer)
}

/// Keeps the items with the lowest keys, so a report does not depend on the order of completion.
fn merge_lists<T>(list: &mut Vec<T>, added: Vec<T>, get_key: fn(&T) -> &str) {
    list.extend(added);
    list.sort_by(|left, right| get_key(left).cmp(get_key(right)));
    list.truncate(MAX_LISTED_COUNT);
}

fn convert_lost_value(key: &str, value: LostValue) -> ChangedValue {
    let encode_excerpt = |excerpt| match excerpt {
        Excerpt::Json(value) => value,
        Excerpt::Bytes(bytes) => to_raw_value(&Payload(bytes)).expect("a payload is JSON"),
    };
    let (before, after) = (Some(encode_excerpt(value.before)), value.after.map(encode_excerpt));
    ChangedValue { key: key.to_owned(), change: StateChange { path: value.path, before, after } }
}

impl DryRunReport {
    /// Returns whether `deploy` accepts the module without any allowance.
    pub fn is_safe(&self) -> bool {
        self.is_acceptable(Allowances::default())
    }

    pub fn is_acceptable(&self, allowances: Allowances) -> bool {
        self.find_missing_allowances(allowances) == Allowances::default()
    }

    /// Returns the allowances that the findings need in addition to `given`.
    pub fn find_missing_allowances(&self, given: Allowances) -> Allowances {
        let state_finding_count = self.changed_workload_count + self.failed_migration_count;
        Allowances {
            state_change: state_finding_count > 0 && !given.state_change,
            new_traps: self.faulted_workload_count > 0 && !given.new_traps,
        }
    }

    /// Returns the counts of the findings, and then a line for each of the first few.
    pub fn describe_findings(&self) -> String {
        let counts = format!(
            "the dry run compared {} of {} workloads: {} states would lose or change values, {} \
             migrations would fail, and {} workloads would have a new trap or exceed a limit",
            self.compared_workload_count,
            self.total_workload_count,
            self.changed_workload_count,
            self.failed_migration_count,
            self.faulted_workload_count
        );
        self.list_finding_lines().fold(counts, |text, line| text + "\n  " + &line)
    }

    /// Says how many inputs were not compared and why, unless there is none.
    pub fn describe_omissions(&self) -> Option<String> {
        let omitted = &self.omitted_inputs;
        let causes = [
            (omitted.unselected_count, "outside the workload and input limits"),
            (omitted.before_horizon_count, "before the audit horizon"),
            (omitted.unprocessed_count, "not processed yet"),
            (omitted.unmigrated_count, "after a state that the module cannot import"),
            (omitted.after_limit_count, "after an exceeded limit"),
        ];
        let omitted_count: u64 = causes.iter().map(|(count, _)| count).sum();
        let causes = causes.iter().filter(|(count, _)| *count > 0);
        let causes: Vec<_> = causes.map(|(count, cause)| format!("{count} {cause}")).collect();
        (omitted_count > 0).then(|| {
            let total_count = omitted_count + self.input_count;
            format!(
                "the dry run omitted {omitted_count} of {total_count} inputs from its comparison of outputs: {}",
                causes.join(", ")
            )
        })
    }

    pub(super) fn list_finding_lines(&self) -> impl Iterator<Item = String> {
        let changes = self.changed_values.iter().map(|ChangedValue { key, change }| {
            let [before, after] = [&change.before, &change.after]
                .map(|value| value.as_deref().map_or("(absent)", |value| value.get()));
            format!("{key}: {}: {before} -> {after}", change.path)
        });
        let losses = (self.other_losses.iter())
            .map(|FailedMigration { key, reason }| format!("{key}: {reason}"));
        let failures = (self.failed_migrations.iter()).map(|FailedMigration { key, reason }| {
            format!("{key}: the migration would fail: {reason}")
        });
        let faults = self.new_faults.iter().map(|NewFault { key, offset, timer_id, reason }| {
            let call = match (offset, timer_id) {
                (Some(offset), Some(TimerId(id))) => format!("timer {id} before input {offset}"),
                (Some(offset), None) => format!("input {offset}"),
                (None, _) => "`query`".into(),
            };
            format!("{key}: {call} would fail: {reason}")
        });
        (changes.take(MAX_DESCRIBED_COUNT))
            .chain(losses.take(MAX_DESCRIBED_COUNT))
            .chain(failures.take(MAX_DESCRIBED_COUNT))
            .chain(faults.take(MAX_DESCRIBED_COUNT))
            .map(|line| line.replace(char::is_control, " "))
    }

    /// Adds to the report of the workload `key`.
    pub(super) fn add_loss(&mut self, key: &str, loss: StateLoss) {
        self.changed_workload_count = 1;
        let causes = loss.list_other_causes();
        self.other_losses.extend(causes.map(|reason| FailedMigration { key: key.into(), reason }));
        self.has_undeclarable_loss |= !loss.is_declarable();
        self.required_paths.add_paths(loss.paths);
        self.changed_values
            .extend(loss.values.into_iter().map(|value| convert_lost_value(key, value)));
    }

    /// Makes every loss undeclarable if `active_version` refuses a declared path, as during a rolling upgrade.
    pub(super) fn restrict_to_version(&mut self, active_version: FormatVersion) {
        self.has_undeclarable_loss |=
            self.changed_workload_count > 0 && active_version < FormatVersion::V5;
    }

    pub(super) fn add_report(&mut self, other: Self) {
        self.compared_workload_count += other.compared_workload_count;
        self.changed_workload_count += other.changed_workload_count;
        self.failed_migration_count += other.failed_migration_count;
        self.faulted_workload_count += other.faulted_workload_count;
        self.workload_count += other.workload_count;
        self.input_count += other.input_count;
        self.omitted_inputs.add_counts(other.omitted_inputs);
        self.differing_input_count += other.differing_input_count;
        self.required_paths.add_paths(other.required_paths);
        self.has_undeclarable_loss |= other.has_undeclarable_loss;
        merge_lists(&mut self.changed_values, other.changed_values, |item| &item.key);
        merge_lists(&mut self.other_losses, other.other_losses, |item| &item.key);
        merge_lists(&mut self.failed_migrations, other.failed_migrations, |item| &item.key);
        merge_lists(&mut self.new_faults, other.new_faults, |item| &item.key);
        merge_lists(&mut self.differences, other.differences, |item| &item.key);
    }
}
