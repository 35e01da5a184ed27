//! Holds each workload whose step lacks credit, while other workloads continue.
//!
//! The step is discarded, and the dispatcher takes the workload from its owner until the credit
//! returns. Its results therefore occupy neither the leader's memory nor the owner's space for
//! uncommitted results, which the workloads that restore the credit need. The next assignment makes
//! an owner send the step again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tailfold_flow_control::{Tenant, WorkClass, WorkSize};
use tailfold_protocol::{AppId, MonotonicTime, WorkloadIndex, step::StepBatch, wait::Blocker};
use tailfold_shard_state::Command;

use super::credit::{Credit, StepAdmission, StepDemand};

/// The interval at which held workloads are checked again.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_WORKLOADS_PER_CHECK: usize = 16_384;
/// The memory of one held workload, with its channels.
const HELD_WORKLOAD_BYTES: usize = 256;

#[derive(Default)]
pub(super) struct HeldSteps {
    /// The demand and the size of each held workload's first discarded step, in the order of their checks.
    demands: VecDeque<(StepDemand, usize)>,
    workloads: BTreeSet<WorkloadIndex>,
    next_check_at: MonotonicTime,
    /// The number of each application's held workloads, and the latest cause.
    applications: BTreeMap<AppId, (usize, Blocker)>,
    /// Each workload whose hold has started (true) or ended since [`Self::take_changes`].
    changes: Vec<(WorkloadIndex, bool)>,
}

fn get_steps_mut(command: &mut Command) -> &mut StepBatch {
    match command {
        Command::Steps { steps, .. } | Command::BacklogStep { step: steps, .. } => steps,
        _ => unreachable!("the command has steps"),
    }
}

impl HeldSteps {
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.applications.iter().map(|(app, (count, _))| (*app, count * HELD_WORKLOAD_BYTES))
    }

    pub fn find_blocker(&self, app: AppId) -> Option<Blocker> {
        self.applications.get(&app).map(|(_, blocker)| blocker.clone())
    }

    pub fn take_changes(&mut self) -> Vec<(WorkloadIndex, bool)> {
        std::mem::take(&mut self.changes)
    }

    /// Adds the steps of `command` that have credit to `commands`, and holds the workloads of the others.
    /// Returns the size of the discarded steps.
    pub fn admit_steps(
        &mut self,
        credit: &Credit<'_>,
        mut command: Command,
        commands: &mut Vec<Command>,
    ) -> WorkSize {
        let steps = std::mem::take(get_steps_mut(&mut command));
        let mut admitted = StepBatch(Vec::with_capacity(steps.get_size_bytes()));
        let mut discarded_input_count = 0;
        for step in steps.iter().map_while(Result::ok) {
            if self.workloads.contains(&step.workload) {
                discarded_input_count += step.input_count as usize;
                continue;
            }
            let demand = StepDemand::measure_step(credit.state, &step);
            let blocker = demand.as_ref().and_then(|demand| match credit.check_step(demand) {
                StepAdmission::Propose => None,
                StepAdmission::Hold(blocker) => Some(blocker),
                // The next check proposes the pause.
                StepAdmission::PauseLoop => Some(Blocker::Receiver),
            });
            let Some((demand, blocker)) = demand.zip(blocker) else {
                admitted.push(&step);
                continue;
            };
            discarded_input_count += step.input_count as usize;
            let application = self.applications.entry(demand.app).or_insert((0, Blocker::Backlog));
            *application = (application.0 + 1, blocker);
            self.workloads.insert(step.workload);
            self.changes.push((step.workload, true));
            self.demands.push_back((demand, step.outputs.len() + step.effects.0.len()));
        }
        let discarded_bytes = steps.get_size_bytes().saturating_sub(admitted.get_size_bytes());
        if !admitted.is_empty() {
            *get_steps_mut(&mut command) = admitted;
            commands.push(command);
        }
        WorkSize::new(discarded_bytes, discarded_input_count)
    }

    /// Ends the holds of the workloads that now have credit, until the size of their steps reaches
    /// `budget_bytes`. Adds the pauses of loops to `commands`.
    pub fn check_workloads(
        &mut self,
        credit: &Credit<'_>,
        budget_bytes: usize,
        commands: &mut Vec<Command>,
    ) {
        if credit.now < self.next_check_at {
            return;
        }
        self.next_check_at = credit.now + CHECK_INTERVAL;
        for app in self.applications.keys() {
            let tenant = Tenant::new(WorkClass::Steps, Some(*app));
            credit.isolation.shares.record_throttle(credit.now, tenant);
        }
        let mut released_bytes = 0;
        for _ in 0..self.demands.len().min(MAX_WORKLOADS_PER_CHECK) {
            let Some((demand, size_bytes)) =
                self.demands.pop_front_if(|_| released_bytes < budget_bytes)
            else {
                break;
            };
            let StepDemand { workload, app, revision, .. } = demand;
            let (count, cause) = self.applications.get_mut(&app).expect("it has held workloads");
            match credit.check_step(&demand) {
                StepAdmission::Hold(blocker) => *cause = blocker,
                // The hold ends once the pause has changed the revision.
                StepAdmission::PauseLoop => {
                    commands.push(Command::PauseLoop { workload, revision })
                }
                StepAdmission::Propose => {
                    (*count, released_bytes) = (*count - 1, released_bytes + size_bytes);
                    if *count == 0 {
                        self.applications.remove(&app);
                    }
                    self.workloads.remove(&workload);
                    self.changes.push((workload, false));
                    continue;
                }
            }
            self.demands.push_back((demand, size_bytes));
        }
    }
}
