//! Holds the steps of each workload that lacks credit, in order, while other workloads continue.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_flow_control::{Tenant, WorkClass};
use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex,
    step::{Step, StepBatch},
    wait::Blocker,
};
use tailfold_shard_state::Command;

use super::credit::{Credit, StepAdmission, StepLimits};

/// The interval at which every held workload is checked again.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct HeldSteps {
    /// Each command has one step. No queue is empty.
    steps: BTreeMap<WorkloadIndex, VecDeque<Command>>,
    /// The keys of `steps`, of which the first `unchecked_count` are due for a check.
    order: VecDeque<WorkloadIndex>,
    unchecked_count: usize,
    next_check_at: MonotonicTime,
    /// The size of each application's held steps, and the latest cause.
    applications: BTreeMap<AppId, (usize, Blocker)>,
}

pub(super) fn decode_first_step(command: &Command) -> Step<'_> {
    let (Command::Steps { steps, .. } | Command::BacklogStep { step: steps, .. }) = command else {
        unreachable!("the command has steps");
    };
    steps.iter().find_map(Result::ok).expect("the leader encoded the step")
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
        (credit, limits): (&Credit<'_>, &StepLimits),
        command: Command,
        commands: &mut Vec<Command>,
    ) {
        let mut admit_step = |step: &Step<'_>, build_command: &dyn Fn() -> Command| {
            let app = || credit.state.workloads[step.workload].app;
            let blocker = match self.steps.contains_key(&step.workload) {
                true => self.find_blocker(app()).expect("the application has held steps"),
                false => match credit.check_step(limits, step) {
                    StepAdmission::Propose => return true,
                    StepAdmission::Hold(blocker) => blocker,
                    // The next check proposes the pause.
                    StepAdmission::PauseLoop => Blocker::Receiver,
                },
            };
            let (held, steps) = (build_command(), self.steps.entry(step.workload).or_default());
            let application = self.applications.entry(app()).or_insert((0, Blocker::Backlog));
            *application = (application.0 + held.estimate_size_bytes(), blocker);
            self.order.extend(steps.is_empty().then_some(step.workload));
            steps.push_back(held);
            false
        };
        if let Command::Steps { agent, steps } = &command {
            let mut admitted = StepBatch(Vec::with_capacity(steps.get_size_bytes()));
            for step in steps.iter().map_while(Result::ok) {
                let build_command = || {
                    let mut steps = StepBatch::default();
                    steps.push(&step);
                    Command::Steps { agent: *agent, steps }
                };
                if admit_step(&step, &build_command) {
                    admitted.push(&step);
                }
            }
            if !admitted.is_empty() {
                commands.push(Command::Steps { agent: *agent, steps: admitted });
            }
        } else if admit_step(&decode_first_step(&command), &|| command.clone()) {
            commands.push(command);
        }
    }

    /// Adds the held steps that now have credit, and the pauses of loops, to `commands`. Returns the
    /// size of the steps that it has checked, and stops once that reaches `budget_bytes`.
    pub fn release_steps(
        &mut self,
        (credit, limits): (&Credit<'_>, &StepLimits),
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
        let mut checked_bytes = 0;
        while checked_bytes < budget_bytes && self.unchecked_count > 0 {
            let workload = self.order[0];
            let app = credit.state.workloads[workload].app;
            let steps = self.steps.get_mut(&workload).expect("`order` has the keys of `steps`");
            let (held_bytes, cause) = self.applications.get_mut(&app).expect("it has held steps");
            let step = decode_first_step(&steps[0]);
            checked_bytes += steps[0].estimate_size_bytes();
            match credit.check_step(limits, &step) {
                StepAdmission::Propose => {
                    *held_bytes -= steps[0].estimate_size_bytes();
                    commands.extend(steps.pop_front());
                }
                StepAdmission::PauseLoop => {
                    commands.push(Command::PauseLoop { workload, revision: step.revision });
                    *held_bytes -=
                        steps.drain(..).map(|held| held.estimate_size_bytes()).sum::<usize>();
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
        checked_bytes
    }
}
