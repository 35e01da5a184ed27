//! Holds the steps of each workload that lacks credit, in order, while other workloads continue.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_flow_control::{Tenant, WorkClass};
use tailfold_protocol::{AppId, MonotonicTime, WorkloadIndex, step::StepBatch, wait::Blocker};
use tailfold_shard_state::Command;

use super::credit::{Credit, StepAdmission, StepDemand};

/// The interval at which every held workload is checked again.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct HeldSteps {
    /// Each command has one step. No queue is empty.
    steps: BTreeMap<WorkloadIndex, VecDeque<(StepDemand, Command)>>,
    /// The keys of `steps`, of which the first `unchecked_count` are due for a check.
    order: VecDeque<WorkloadIndex>,
    unchecked_count: usize,
    next_check_at: MonotonicTime,
    /// The size of each application's held steps, and the latest cause.
    applications: BTreeMap<AppId, (usize, Blocker)>,
}

fn get_steps_mut(command: &mut Command) -> &mut StepBatch {
    match command {
        Command::Steps { steps, .. } | Command::BacklogStep { step: steps, .. } => steps,
        _ => unreachable!("the command has steps"),
    }
}

impl HeldSteps {
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.applications.iter().map(|(app, (size_bytes, _))| (*app, *size_bytes))
    }

    pub fn find_blocker(&self, app: AppId) -> Option<Blocker> {
        self.applications.get(&app).map(|(_, blocker)| blocker.clone())
    }

    /// Adds the steps of `command` that have credit to `commands`, and holds the others.
    pub fn admit_steps(
        &mut self,
        credit: &Credit<'_>,
        mut command: Command,
        commands: &mut Vec<Command>,
    ) {
        let steps = std::mem::take(get_steps_mut(&mut command));
        let mut admitted = StepBatch(Vec::with_capacity(steps.get_size_bytes()));
        for step in steps.iter().map_while(Result::ok) {
            let demand = StepDemand::measure_step(credit.state, &step);
            let blocker = demand.as_ref().and_then(|demand| match credit.check_step(demand) {
                _ if self.steps.contains_key(&demand.workload) => self.find_blocker(demand.app),
                StepAdmission::Propose => None,
                StepAdmission::Hold(blocker) => Some(blocker),
                // The next check proposes the pause.
                StepAdmission::PauseLoop => Some(Blocker::Receiver),
            });
            let Some((demand, blocker)) = demand.zip(blocker) else {
                admitted.push(&step);
                continue;
            };
            let (mut held, queue) = (command.clone(), self.steps.entry(step.workload).or_default());
            get_steps_mut(&mut held).push(&step);
            let application = self.applications.entry(demand.app).or_insert((0, Blocker::Backlog));
            *application = (application.0 + held.estimate_size_bytes(), blocker);
            self.order.extend(queue.is_empty().then_some(step.workload));
            queue.push_back((demand, held));
        }
        if !admitted.is_empty() {
            *get_steps_mut(&mut command) = admitted;
            commands.push(command);
        }
    }

    /// Adds the held steps that now have credit, and the pauses of loops, to `commands`. Returns
    /// their size, and stops once that reaches `budget_bytes`.
    pub fn release_steps(
        &mut self,
        credit: &Credit<'_>,
        budget_bytes: usize,
        commands: &mut Vec<Command>,
    ) -> usize {
        if self.unchecked_count == 0 && credit.now >= self.next_check_at {
            (self.unchecked_count, self.next_check_at) =
                (self.order.len(), credit.now + CHECK_INTERVAL);
            for app in self.applications.keys() {
                let tenant = Tenant::new(WorkClass::Steps, Some(*app));
                credit.isolation.shares.record_throttle(credit.now, tenant);
            }
        }
        let mut released_bytes = 0;
        while released_bytes < budget_bytes && self.unchecked_count > 0 {
            let steps =
                self.steps.get_mut(&self.order[0]).expect("`order` has the keys of `steps`");
            let (demand @ &StepDemand { workload, app, revision, .. }, size_bytes) =
                (&steps[0].0, steps[0].1.estimate_size_bytes());
            let (held_bytes, cause) = self.applications.get_mut(&app).expect("it has held steps");
            match credit.check_step(demand) {
                StepAdmission::Propose => {
                    (*held_bytes, released_bytes) =
                        (*held_bytes - size_bytes, released_bytes + size_bytes);
                    commands.extend(steps.pop_front().map(|(_, command)| command));
                }
                StepAdmission::PauseLoop => {
                    commands.push(Command::PauseLoop { workload, revision });
                    steps.drain(..).for_each(|(_, held)| *held_bytes -= held.estimate_size_bytes());
                }
                StepAdmission::Hold(blocker) => {
                    (*cause, self.unchecked_count) = (blocker, self.unchecked_count - 1);
                    self.order.rotate_left(1);
                }
            }
            if *held_bytes == 0 {
                self.applications.remove(&app);
            }
            if steps.is_empty() {
                self.steps.remove(&workload);
                self.order.pop_front();
                self.unchecked_count -= 1;
            }
        }
        released_bytes
    }
}
