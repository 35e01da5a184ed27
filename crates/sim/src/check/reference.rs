//! Compares a workload's complete history with one uninterrupted native run over its inputs.

use tailfold_protocol::{
    DeploymentId, InputOffset, OutputOffset, Timestamp,
    deployment::{Deployment, MigrationVerdict},
    fault::{FaultAction, FaultKind},
    shard::WorkloadInfo,
};

use super::{Recording, Violation, ensure, fail, recording::RemovalCounts};
use crate::guest::{Behavior, ExportForm, Guests, ReferenceState, has_reserve, is_removal_refused};

pub struct ReferenceRun {
    /// The state after each number of inputs.
    pub states: Vec<ReferenceState>,
    pub removal_counts: RemovalCounts,
}

impl ReferenceRun {
    /// Requires that every input of the workload is processed and has been observed.
    pub fn check_history(
        history: &Recording,
        workload: usize,
        info: &WorkloadInfo,
        deployments: &[Deployment],
    ) -> Result<Self, Violation> {
        let observed = &history.workloads[workload];
        let get_version = |id: DeploymentId| {
            Guests::get_shared().find_version(deployments[id.0 as usize - 1].module_hash)
        };
        let mut state = ReferenceState::new(get_version(info.initial_deployment));
        let (mut states, mut outputs, mut timestamps) = (vec![state], Vec::new(), Vec::new());
        let (mut governing, mut running) = (info.initial_deployment, info.initial_deployment);
        let mut removal_counts = RemovalCounts::default();
        for offset in (0..info.input_tail.0).map(InputOffset) {
            let Some(&(id, timestamp)) = observed.inputs.get(&offset) else {
                fail!(
                    Deduplication,
                    "workload {workload} has an input at offset {offset} that no append accounts for"
                );
            };
            for boundary in
                info.boundaries.iter().filter(|boundary| boundary.input_offset == offset)
            {
                let ReferenceState { version, reserve, .. } = state;
                let expected = Some(state.migrate_to(get_version(boundary.deployment)));
                let target = &deployments[boundary.deployment.0 as usize - 1];
                if has_reserve(version) && !has_reserve(state.version) {
                    ensure!(
                        !is_removal_refused(version, reserve, target),
                        Outputs,
                        "workload {workload} lost reserve={reserve} at {boundary:?}"
                    );
                    if !target.allows_state_change {
                        let has_suffix = ExportForm::from_version(version) == ExportForm::Suffix;
                        removal_counts.declared_count += u64::from(reserve != 0);
                        removal_counts.suffix_count += u64::from(has_suffix);
                    }
                }
                let actual =
                    boundary.verdict.as_ref().map(|verdict| *verdict == MigrationVerdict::Migrated);
                ensure!(
                    actual == expected,
                    Outputs,
                    "workload {workload} has {boundary:?}, expected success={expected:?}"
                );
                governing = boundary.deployment;
                running = if expected == Some(true) { governing } else { running };
                ensure!(
                    is_permitted(deployments, governing, &info.key, timestamp),
                    Outputs,
                    "workload {workload} has {boundary:?}, which is withdrawn or another key's canary"
                );
            }
            let is_due =
                |other: &Deployment| other.created_at <= timestamp && other.includes_key(&info.key);
            ensure!(
                is_permitted(deployments, running, &info.key, timestamp)
                    && !deployments[governing.0 as usize..].iter().any(is_due),
                Outputs,
                "workload {workload} folded input {offset} on the wrong deployment {running}"
            );
            let input = &history.appends[id as usize].input;
            let is_skipped = info.skips.iter().any(|skip| skip.offset == offset);
            let on_trap = deployments[running.0 as usize - 1].get_fault_action(FaultKind::Trap);
            ensure!(
                is_skipped || input.behavior != Behavior::Trap || on_trap == FaultAction::Reject,
                Outputs,
                "workload {workload} rejected input {offset}, at which it had to pause"
            );
            let emitted =
                if is_skipped { vec![None] } else { state.apply_input(input, offset.0, timestamp) };
            outputs.extend(emitted.into_iter().map(|output| (offset, output)));
            states.push(state);
            timestamps.push(timestamp);
        }
        ensure!(
            timestamps.is_sorted(),
            Timestamps,
            "the timestamps of workload {workload} decrease: {timestamps:?}"
        );
        for (offset, target) in &observed.state_change_offsets {
            let (state, target) = (states[offset.0 as usize], &deployments[target.0 as usize - 1]);
            ensure!(
                is_removal_refused(state.version, state.reserve, target),
                Liveness,
                "workload {workload} paused at offset {offset} for a removal that {target:?} permits"
            );
        }
        let actual_tail = info.position.output_tail;
        let expected_tail = OutputOffset(outputs.len() as u64);
        ensure!(
            actual_tail == expected_tail,
            Outputs,
            "workload {workload} has {actual_tail} outputs, expected {expected_tail}"
        );
        for (offset, actual) in &observed.outputs {
            let expected = outputs.get(offset.0 as usize);
            ensure!(
                Some(actual) == expected,
                Outputs,
                "workload {workload} output {offset} is {actual:?}, expected {expected:?}"
            );
        }
        let count_inputs_until =
            |time| InputOffset(timestamps.partition_point(|timestamp| *timestamp <= time) as u64);
        for (time, actual) in &observed.offsets_at_times {
            let expected = count_inputs_until(*time);
            ensure!(
                *actual == expected,
                Audit,
                "workload {workload} had {actual} inputs at {time}, expected {expected}"
            );
        }
        for (first_retained, horizon_start) in &observed.trims {
            let limit = count_inputs_until(*horizon_start);
            ensure!(
                *first_retained <= limit,
                Audit,
                "workload {workload} was trimmed to {first_retained} with its horizon at {limit}"
            );
        }
        Ok(Self { states, removal_counts })
    }
}

/// Returns whether deployment `id` includes `key` and was not withdrawn at `time`.
fn is_permitted(deployments: &[Deployment], id: DeploymentId, key: &str, time: Timestamp) -> bool {
    let is_withdrawal =
        |later: &Deployment| later.created_at <= time && later.withdraws.contains(&id);
    deployments[id.0 as usize - 1].includes_key(key) && !deployments.iter().any(is_withdrawal)
}
