//! Holds agents' steps and snapshot parts until their application has a turn and credit.
//!
//! A workload's steps keep their order, and so do its snapshot parts. A snapshot part follows the
//! steps that arrived before it, unless those lack credit.

use std::{collections::BTreeMap, time::Duration};

use tailfold_flow_control::{FairQueue, LARGE_RECORD_BYTES, Tenant, WorkClass, WorkSize};
use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex,
    codec::decode_prefix,
    step::{Step, StepBatch},
    wait::Blocker,
};
use tailfold_shard_state::{Command, ShardState};

use super::{ENTRY_BUDGET_BYTES, EntryContent, credit::Credit, held_steps::HeldSteps};

/// Snapshots contribute up to this much to an entry, plus one command.
const SNAPSHOT_BUDGET_BYTES: usize = 128 << 10;

struct QueuedCommand {
    command: Command,
    /// In the order of arrival.
    number: u64,
    has_large_records: bool,
}

#[derive(Default)]
pub(super) struct AgentQueue {
    /// Not yet divided by application.
    arrived: Vec<Command>,
    arrived_bytes: usize,
    command_count: u64,
    steps: FairQueue<QueuedCommand>,
    snapshots: FairQueue<QueuedCommand>,
    held_steps: HeldSteps,
    /// As of the last call of [`Self::take_commands`].
    store_limit: StoreLimit,
}

/// Whose commands wait for the store's flushes.
#[derive(Clone, Copy, Default)]
struct StoreLimit {
    is_store_full: bool,
    dominant_writer: Option<AppId>,
}

impl StoreLimit {
    fn admits_writes(self, app: Option<AppId>) -> bool {
        !self.is_store_full && (app.is_none() || app != self.dominant_writer)
    }
}

fn get_step_tenant(app: Option<AppId>) -> Tenant {
    Tenant::new(WorkClass::Steps, app)
}

fn find_application(state: &ShardState, index: WorkloadIndex) -> Option<AppId> {
    state.get_workload(index).map(|workload| workload.app)
}

/// Consecutive steps of one application. A step with large records is alone.
struct StepRun {
    steps: StepBatch,
    input_count: usize,
    has_large_records: bool,
}

fn has_large_records(step: &Step<'_>) -> bool {
    step.outputs.len() + step.effects.0.len()
        >= LARGE_RECORD_BYTES * step.input_count.max(1) as usize
}

/// Returns whether the mean size of `steps` is small. Decodes one step for each [`LARGE_RECORD_BYTES`].
fn are_steps_small(steps: &StepBatch) -> bool {
    let max_large_count = steps.get_size_bytes() / LARGE_RECORD_BYTES;
    max_large_count == 0 || steps.iter().nth(max_large_count).is_some()
}

/// Returns the steps of each result of `find_app`, in order. Ignores the remainder of a malformed batch.
fn split_steps(
    steps: &StepBatch,
    find_app: impl Fn(WorkloadIndex) -> Option<AppId>,
) -> BTreeMap<Option<AppId>, Vec<StepRun>> {
    let (mut runs, mut remainder) = (BTreeMap::<_, Vec<StepRun>>::new(), steps.0.as_slice());
    while let start = remainder
        && let Ok(step) = decode_prefix::<Step<'_>>(&mut remainder)
    {
        let (runs, has_large_records) =
            (runs.entry(find_app(step.workload)).or_default(), has_large_records(&step));
        if has_large_records || runs.last().is_none_or(|run| run.has_large_records) {
            let steps = StepBatch(Vec::with_capacity(start.len().min(16 << 10)));
            runs.push(StepRun { steps, input_count: 0, has_large_records });
        }
        let run = runs.last_mut().expect("a run was pushed");
        run.steps.0.extend_from_slice(&start[..start.len() - remainder.len()]);
        run.input_count += step.input_count as usize;
    }
    runs
}

impl AgentQueue {
    pub fn push(&mut self, command: Command) {
        self.arrived_bytes += command.estimate_size_bytes();
        self.arrived.push(command);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.arrived_bytes
            + self.steps.get_size_bytes()
            + self.snapshots.get_size_bytes()
            + self.held_steps.list_sizes().map(|(_, size_bytes)| size_bytes).sum::<usize>()
    }

    /// Omits the commands that are not divided by application.
    pub fn list_sizes(&self) -> impl Iterator<Item = (AppId, usize)> {
        self.steps
            .list_sizes()
            .chain(self.snapshots.list_sizes())
            .chain(self.held_steps.list_sizes())
    }

    pub fn has_delayed_steps(&self, now: MonotonicTime, app: AppId) -> bool {
        let first_steps =
            [Some(app), None].map(|app| self.steps.get_first_item(get_step_tenant(app)));
        (!self.steps.is_empty() && !self.store_limit.admits_writes(Some(app)))
            || first_steps.into_iter().flatten().any(|steps| steps.has_large_records)
            || self.steps.is_delayed(now, get_step_tenant(Some(app)))
            || self.find_blocker(app).is_some()
    }

    pub fn find_blocker(&self, app: AppId) -> Option<Blocker> {
        self.held_steps.find_blocker(app)
    }

    pub fn take_hold_changes(&mut self) -> Vec<(WorkloadIndex, bool)> {
        self.held_steps.take_changes()
    }

    /// Adds the next entry's commands to `content`. `commit_latency` is that of the last entry.
    pub fn take_commands(
        &mut self,
        credit: &Credit<'_>,
        commit_latency: Duration,
        content: &mut EntryContent,
    ) {
        if self.get_size_bytes() == 0 {
            return;
        }
        let (commands, window) = (&mut content.commands, &credit.isolation.large_records);
        let Credit { is_store_full, dominant_writer, .. } = *credit;
        // No flush succeeds on a full disk, where steps continue for as long as the memory lasts.
        let store_limit = match credit.is_disk_full && !credit.isolation.is_memory_exhausted() {
            _ if credit.is_wal_exhausted => StoreLimit { is_store_full: true, dominant_writer },
            true => StoreLimit::default(),
            false => StoreLimit { is_store_full, dominant_writer },
        };
        self.store_limit = store_limit;
        let (now, shares) = (credit.now, &credit.isolation.shares);
        self.divide_arrivals(credit.state);
        self.held_steps.check_workloads(credit, ENTRY_BUDGET_BYTES, commands);
        let (mut step_bytes, mut snapshot_bytes) = (0, 0);
        let is_admitted = |tenant: Tenant, steps: &QueuedCommand| {
            store_limit.admits_writes(tenant.app)
                && (!steps.has_large_records || window.has_room(now))
        };
        while step_bytes < ENTRY_BUDGET_BYTES
            && let Some((tenant, QueuedCommand { command, has_large_records, .. }, size)) =
                self.steps.pop(now, shares, is_admitted)
        {
            step_bytes += size.size_bytes;
            if has_large_records {
                let charge = window.charge_command(now, size.size_bytes, commit_latency);
                content.window_charges.push(charge);
            }
            let ids =
                tenant.app.map_or(0..credit.state.deployments.len() as u32, |app| app.0..app.0 + 1);
            match ids
                .map(AppId)
                .any(|app| credit.has_step_limit(app) || self.find_blocker(app).is_some())
            {
                true => {
                    let discarded = self.held_steps.admit_steps(credit, command, commands);
                    shares.refund_work(tenant, discarded);
                }
                false => commands.push(command),
            }
        }
        let is_admitted = |tenant: Tenant, part: &QueuedCommand| {
            let first_steps =
                [tenant.app, None].map(|app| self.steps.get_first_item(get_step_tenant(app)));
            store_limit.admits_writes(tenant.app)
                && first_steps.into_iter().flatten().all(|steps| steps.number > part.number)
        };
        while snapshot_bytes < SNAPSHOT_BUDGET_BYTES
            && let Some((_, part, size)) = self.snapshots.pop(now, shares, is_admitted)
        {
            snapshot_bytes += size.size_bytes;
            commands.push(part.command);
        }
        content.is_full |=
            step_bytes >= ENTRY_BUDGET_BYTES || snapshot_bytes >= SNAPSHOT_BUDGET_BYTES;
    }

    fn divide_arrivals(&mut self, state: &ShardState) {
        self.arrived_bytes = 0;
        // A sole application needs no share, which saves decoding its steps. They keep their order
        // when a second one is deployed.
        let has_steps = |app| self.steps.get_first_item(get_step_tenant(app)).is_some();
        let is_undivided =
            has_steps(None) || (state.deployments.len() == 1 && !has_steps(Some(AppId(0))));
        let find_app = |workload| find_application(state, workload).filter(|_| !is_undivided);
        for command in self.arrived.drain(..) {
            self.command_count += 1;
            let mut push_command = |class,
                                    app,
                                    command: Command,
                                    record_count,
                                    has_large_records| {
                let queue =
                    if class == WorkClass::Steps { &mut self.steps } else { &mut self.snapshots };
                let size = WorkSize::new(command.estimate_size_bytes(), record_count);
                let command =
                    QueuedCommand { command, number: self.command_count, has_large_records };
                queue.push(Tenant::new(class, app), command, size);
            };
            match &command {
                Command::Steps { steps, .. } if is_undivided && are_steps_small(steps) => {
                    push_command(WorkClass::Steps, None, command, 0, false);
                }
                &Command::Steps { agent, ref steps } => {
                    for (app, runs) in split_steps(steps, find_app) {
                        for StepRun { steps, input_count, has_large_records } in runs {
                            let command = Command::Steps { agent, steps };
                            let record_count = if is_undivided { 0 } else { input_count };
                            push_command(
                                WorkClass::Steps,
                                app,
                                command,
                                record_count,
                                has_large_records,
                            );
                        }
                    }
                }
                Command::BacklogStep { step, .. } => {
                    let step = step.iter().find_map(Result::ok).expect("the leader encoded it");
                    let (app, is_large) = (find_app(step.workload), has_large_records(&step));
                    let record_count = if is_undivided { 0 } else { step.input_count as usize };
                    push_command(WorkClass::Steps, app, command, record_count, is_large);
                }
                Command::Snapshot { workload, .. } => {
                    let app = find_application(state, *workload);
                    push_command(WorkClass::Snapshots, app, command, 1, false);
                }
                _ => unreachable!("only agents' commands are pushed"),
            }
        }
    }
}
