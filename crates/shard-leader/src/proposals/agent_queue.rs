//! Holds agents' steps and snapshot parts until their application has a turn and credit.
//!
//! A workload's steps keep their order, and so do its snapshot parts. A snapshot part follows the
//! steps that arrived before it, unless those lack credit.

use std::collections::BTreeMap;

use tailfold_flow_control::{FairQueue, Tenant, WorkClass, WorkSize};
use tailfold_protocol::{
    AppId, MonotonicTime, WorkloadIndex,
    codec::decode_prefix,
    step::{Step, StepBatch},
    wait::Blocker,
};
use tailfold_shard_state::{Command, ShardState};

use super::{ENTRY_BUDGET_BYTES, credit::Credit, held_steps::HeldSteps};

/// Snapshots contribute up to this much to an entry, plus one command.
const SNAPSHOT_BUDGET_BYTES: usize = 128 << 10;

/// A command and its number in the order of arrival.
type NumberedCommand = (Command, u64);

#[derive(Default)]
pub(super) struct AgentQueue {
    /// Not yet divided by application.
    arrived: Vec<Command>,
    arrived_bytes: usize,
    command_count: u64,
    steps: FairQueue<NumberedCommand>,
    snapshots: FairQueue<NumberedCommand>,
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

/// Returns each application's steps and their input count. Ignores the remainder of a malformed batch.
fn split_steps(
    state: &ShardState,
    steps: &StepBatch,
) -> BTreeMap<Option<AppId>, (StepBatch, usize)> {
    let (mut batches, mut remainder) = (BTreeMap::new(), steps.0.as_slice());
    while let start = remainder
        && let Ok(step) = decode_prefix::<Step<'_>>(&mut remainder)
    {
        let create_batch = || (StepBatch(Vec::with_capacity(start.len().min(16 << 10))), 0);
        let (batch, input_count) =
            batches.entry(find_application(state, step.workload)).or_insert_with(create_batch);
        batch.0.extend_from_slice(&start[..start.len() - remainder.len()]);
        *input_count += step.input_count as usize;
    }
    batches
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
        (!self.steps.is_empty() && !self.store_limit.admits_writes(Some(app)))
            || self.steps.is_delayed(now, get_step_tenant(Some(app)))
            || self.find_blocker(app).is_some()
    }

    pub fn find_blocker(&self, app: AppId) -> Option<Blocker> {
        self.held_steps.find_blocker(app)
    }

    pub fn take_hold_changes(&mut self) -> Vec<(WorkloadIndex, bool)> {
        self.held_steps.take_changes()
    }

    /// Adds the next entry's commands to `commands`. Returns whether it stopped at a budget.
    pub fn take_commands(&mut self, credit: &Credit<'_>, commands: &mut Vec<Command>) -> bool {
        if self.get_size_bytes() == 0 {
            return false;
        }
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
        while step_bytes < ENTRY_BUDGET_BYTES
            && let Some((tenant, (command, _), size)) =
                self.steps.pop(now, shares, |tenant, _| store_limit.admits_writes(tenant.app))
        {
            step_bytes += size.size_bytes;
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
        let is_admitted = |tenant: Tenant, (_, number): &NumberedCommand| {
            let first_steps =
                [tenant.app, None].map(|app| self.steps.get_first_item(get_step_tenant(app)));
            store_limit.admits_writes(tenant.app)
                && first_steps.into_iter().flatten().all(|(_, step_number)| step_number > number)
        };
        while snapshot_bytes < SNAPSHOT_BUDGET_BYTES
            && let Some((_, (command, _), size)) = self.snapshots.pop(now, shares, is_admitted)
        {
            snapshot_bytes += size.size_bytes;
            commands.push(command);
        }
        step_bytes >= ENTRY_BUDGET_BYTES || snapshot_bytes >= SNAPSHOT_BUDGET_BYTES
    }

    fn divide_arrivals(&mut self, state: &ShardState) {
        self.arrived_bytes = 0;
        // A sole application needs no share, which saves decoding its steps. They keep their order
        // when a second one is deployed.
        let has_steps = |app| self.steps.get_first_item(get_step_tenant(app)).is_some();
        let is_undivided =
            has_steps(None) || (state.deployments.len() == 1 && !has_steps(Some(AppId(0))));
        for command in self.arrived.drain(..) {
            self.command_count += 1;
            let mut push_command = |class, app, command: Command, record_count| {
                let queue =
                    if class == WorkClass::Steps { &mut self.steps } else { &mut self.snapshots };
                let size = WorkSize::new(command.estimate_size_bytes(), record_count);
                queue.push(Tenant::new(class, app), (command, self.command_count), size);
            };
            match &command {
                Command::Steps { .. } | Command::BacklogStep { .. } if is_undivided => {
                    push_command(WorkClass::Steps, None, command, 0);
                }
                &Command::Steps { agent, ref steps } => {
                    for (app, (steps, input_count)) in split_steps(state, steps) {
                        push_command(
                            WorkClass::Steps,
                            app,
                            Command::Steps { agent, steps },
                            input_count,
                        );
                    }
                }
                Command::BacklogStep { step, .. } => {
                    let step = step.iter().find_map(Result::ok).expect("the leader encoded it");
                    let (app, input_count) =
                        (find_application(state, step.workload), step.input_count);
                    push_command(WorkClass::Steps, app, command, input_count as usize);
                }
                Command::Snapshot { workload, .. } => {
                    push_command(
                        WorkClass::Snapshots,
                        find_application(state, *workload),
                        command,
                        1,
                    );
                }
                _ => unreachable!("only agents' commands are pushed"),
            }
        }
    }
}
