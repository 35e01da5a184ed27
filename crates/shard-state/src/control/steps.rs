//! The part of a step's condition that pauses and withdrawals add.
//!
//! An agent rejects every input that faults and never pauses by itself. The shard refuses the step
//! and pauses the workload instead, so the decision is replicated and needs no message of its own.

use tailfold_protocol::{
    DeploymentId, WorkloadIndex,
    deployment::MigrationVerdict,
    fault::{FaultAction, FaultKind},
    pause::PauseCause,
    records::OutputBody,
    step::{Step, StepOutput, StepVerdict},
    version::FormatVersion,
};

use crate::{apply::ApplyObserver, state::ShardState, workload::Workload};

impl ShardState {
    /// Applies an imposed pause or a withdrawal to a workload for which a step has arrived.
    #[inline]
    pub(crate) fn update_revision(
        &mut self,
        index: WorkloadIndex,
        observer: &mut impl ApplyObserver,
    ) {
        let workload = &self.workloads[index];
        if workload.is_paused() {
            return;
        }
        if let Some(cause) = self.find_imposed_pause(workload) {
            self.set_pause(index, Some(cause), observer);
        } else if workload.position.deployment != self.get_latest_deployment(workload.app)
            && let Some(offset) =
                workload.find_withdrawn_offset(self.get_releases(workload.app), self.active_version)
        {
            let (workload, releases) = self.get_workload_and_releases(index);
            workload.move_boundaries(releases, offset, None);
            self.set_pause(index, None, observer);
        }
    }

    /// Refuses an otherwise valid step with a migration or a rejection if its result pauses the
    /// workload.
    #[cold]
    pub(crate) fn check_step_result(
        &mut self,
        step: &Step<'_>,
        observer: &mut impl ApplyObserver,
    ) -> Result<(), StepVerdict> {
        let workload = &self.workloads[step.workload];
        let releases = self.get_releases(workload.app);
        let (running, migration_failure) = find_migration_result(workload, step);
        let precedes_boundary = step.migrations.len() < workload.list_due_boundaries().len();
        let cause = if let Some(cause) = find_state_change(workload, step) {
            cause
        } else if releases.is_withdrawn(running)
            && !workload.is_deleted_at(step.expected.next_input_offset)
        {
            if precedes_boundary {
                return Err(self.advance_boundaries(step, observer));
            }
            let reason = migration_failure.expect("a boundary follows a withdrawn deployment");
            PauseCause::Migration { withdrawn: running, reason: reason.to_owned() }
        } else {
            let deployment = releases.get_deployment(running);
            let pausing_fault = (step.decode_outputs().flatten())
                .filter_map(|output| Some((output, output.body.find_fault()?)))
                .find(|(_, (kind, _))| deployment.get_fault_action(*kind) == FaultAction::Pause);
            match pausing_fault {
                None => return Ok(()),
                Some((StepOutput { input_index: 0, timer_id, .. }, (kind, reason))) => {
                    PauseCause::Fault {
                        timer_id,
                        kind,
                        reason: reason.to_owned(),
                        migration_failure: migration_failure.map(str::to_owned),
                    }
                }
                Some(_) => return Err(StepVerdict::Invalid),
            }
        };
        if precedes_boundary {
            return Err(self.advance_boundaries(step, observer));
        }
        self.halt_workload(step.workload, cause, observer);
        Err(StepVerdict::Superseded)
    }

    /// Refuses a step of timers that cannot run before the next boundary, and lets them follow it.
    fn advance_boundaries(
        &mut self,
        step: &Step<'_>,
        observer: &mut impl ApplyObserver,
    ) -> StepVerdict {
        let (workload, releases) = self.get_workload_and_releases(step.workload);
        workload.move_boundaries(releases, step.expected.next_input_offset, None);
        self.set_pause(step.workload, None, observer);
        StepVerdict::Superseded
    }

    /// Records the rejections and the migrations of a committed step.
    #[cold]
    pub(crate) fn record_step_result(&mut self, step: &Step<'_>) {
        // A checkpoint of version 1 cannot hold faults.
        let outputs = step.decode_outputs().flatten();
        let tracks_faults = self.active_version >= FormatVersion::V2;
        let workload = &self.workloads[step.workload];
        let (app, running) =
            (workload.app, workload.find_running_deployment(workload.position.deployment));
        let version = self.get_releases(app).get_deployment(running).limits.sandbox_version;
        for output in outputs.take_while(|_| tracks_faults) {
            let OutputBody::Rejected { reason } = output.body else { continue };
            let offset = step.expected.next_input_offset + u64::from(output.input_index);
            let is_copy = self.workloads[step.workload].get_faults().is_copy(offset);
            let kind = FaultKind::from_reason_in(version, reason)
                .or(Some(FaultKind::Redrive).filter(|kind| is_copy && kind.exists_in(version)));
            let status = &mut self.get_control_mut(app).status;
            let Some(kind) = kind else {
                status.rejection_count += 1;
                continue;
            };
            *status.fault_counts.entry(kind).or_default() += 1;
            status.open_fault_count += 1;
            let (workload, _) = self.get_workload_and_releases(step.workload);
            workload.control.get_or_insert_default().faults.record_fault(offset);
        }
        self.index_incidents(step.workload);
    }
}

/// Returns the first of the step's migrations that has lost a part of the state.
fn find_state_change(workload: &Workload, step: &Step<'_>) -> Option<PauseCause> {
    let mut migrations = workload.list_due_boundaries().iter().zip(&step.migrations);
    migrations.find_map(|(boundary, verdict)| match verdict {
        MigrationVerdict::ChangedState { reason } => Some(PauseCause::StateChange {
            deployment: boundary.deployment,
            reason: reason.clone(),
        }),
        MigrationVerdict::Migrated | MigrationVerdict::Failed { .. } => None,
    })
}

/// Returns the deployment that folds the step's inputs, and the reason if the last migration before
/// them failed.
fn find_migration_result<'a>(
    workload: &'a Workload,
    step: &'a Step<'_>,
) -> (DeploymentId, Option<&'a str>) {
    let running = workload.find_running_deployment(workload.position.deployment);
    let migrations = workload.list_due_boundaries().iter().zip(&step.migrations);
    migrations.fold(
        (running, workload.find_migration_failure()),
        |(running, _), (boundary, verdict)| match verdict {
            MigrationVerdict::Migrated | MigrationVerdict::ChangedState { .. } => {
                (boundary.deployment, None)
            }
            MigrationVerdict::Failed { reason } => (running, Some(reason)),
        },
    )
}
