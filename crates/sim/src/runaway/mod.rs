//! Runs in which one application's load grows without bound on log nodes with a small memory budget.
//! The seed selects the load, and whether a log node or an agent restarts meanwhile.

#[cfg(test)]
mod cut_links;
#[cfg(test)]
mod held_senders;

use std::time::Duration;

use rand::RngExt;
use tailfold_client::core::ShardAppend;
use tailfold_protocol::{
    AppId, GroupId, Role,
    deployment::GuestLimits,
    message::{Request, Response},
    metadata::Change,
    pause::{ApplicationStatus, Directive, DirectiveAction},
    records::{AppendBatch, AppendRecord},
    release::ReleaseOptions,
    shard::{ShardRequest, ShardResponse, WorkloadInfo, WorkloadQuery, WorkloadRef},
    version::FormatVersion,
};
use tailfold_runtime::PreparedModule;

use crate::{
    Variant,
    check::{Violation, ensure},
    profile::Profile,
    simulation::{MAX_STALL, Simulation},
    traffic::Traffic,
    world::{ProcessConfig, Scheduler},
};

const RUNAWAY: AppId = AppId(1);
const BYSTANDER: AppId = AppId(2);
const RECEIVER: AppId = AppId(3);
const BUDGET_BYTES: usize = 32 << 20;
const MAX_BYSTANDER_LATENCY: Duration = Duration::from_millis(250);
/// The loop's messages in each shard's workloads and outbox.
const MAX_WAITING_COUNT: u64 = 200_000;
const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICK_COUNT: u64 = 120;
/// A restart can delay the bystander for this many ticks.
const RESTART_TICK_COUNT: u64 = 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Load {
    /// Each message sends two, until a deployment ends that.
    EndlessLoop,
    /// The same for a limited number of generations, which complete once an operator resumes them.
    FiniteLoop,
    /// Large messages for an application that does not exist yet.
    UndeliveredMessages,
    /// Under the rules of format version 2, where each timer takes memory on the log nodes.
    PendingTimers,
    NewKeys,
}

const LOADS: [Load; 5] = {
    use Load::*;
    [EndlessLoop, FiniteLoop, UndeliveredMessages, PendingTimers, NewKeys]
};
const FINITE_GENERATION_COUNT: i64 = 17;

/// Replaces the thresholds that suit a few hundred inputs.
pub fn adapt_config(config: &mut ProcessConfig) {
    config.memory_bytes = BUDGET_BYTES;
    (config.agent, config.dispatch, config.archive) = Default::default();
    config.replication.max_unapplied_bytes = 16 << 20;
    config.replication.max_log_tail_bytes = Some(16 << 20);
    config.replication.dead_node_timeout = DRAIN_TIMEOUT;
    (config.store.seal_size_bytes, config.store.final_segment_size_bytes) = (1 << 20, 4 << 20);
    (config.wal.min_file_size_bytes, config.wal.max_file_size_bytes) = (4 << 20, 8 << 20);
    config.wal.max_retained_bytes = 64 << 20;
}

fn list_loop_keys() -> impl Iterator<Item = String> {
    (48..112).map(|byte| char::from(byte).to_string())
}

struct Scenario {
    simulation: Simulation,
    load: Load,
}

pub fn run_runaway_scenario(seed: u64) -> Result<Simulation, Violation> {
    let mut scenario = start_scenario(seed, LOADS[seed as usize % LOADS.len()], |_| ())?;
    scenario.run_load()?;
    scenario.end_load()?;
    scenario.simulation.require_progress()?;
    scenario.simulation.require_convergence()?;
    Ok(scenario.simulation)
}

fn start_scenario(
    seed: u64,
    load: Load,
    adapt_profile: impl FnOnce(&mut Profile),
) -> Result<Scenario, Violation> {
    let mut scheduler = Scheduler::new(seed);
    let mut profile = Profile {
        log_node_count: 3,
        replica_count: 3,
        short_audit_horizon: None,
        client_timeout: DRAIN_TIMEOUT,
        max_network_latency: Duration::from_millis(1),
        variant: Variant::Runaway,
        ..Profile::generate(&mut scheduler)
    };
    adapt_profile(&mut profile);
    tracing::info!(?load, ?profile);
    let mut scenario = Scenario { simulation: Simulation::start(profile, scheduler)?, load };
    scenario.deploy_guest("runaway", true)?;
    if load == Load::PendingTimers {
        scenario.simulation.redeploy_with_version_2_rules(RUNAWAY)?;
    }
    scenario.deploy_guest("bystander", false)?;
    scenario.measure_bystander_latency("first")?;
    Ok(scenario)
}

impl Scenario {
    fn apply_change(&mut self, change: Change) -> Result<(), Violation> {
        let request = self.simulation.build_change_request(change);
        self.simulation.require_response(GroupId::METADATA, request).map(drop)
    }

    /// A guest that is not active ignores every input.
    fn deploy_guest(&mut self, app: &str, is_active: bool) -> Result<(), Violation> {
        let source =
            include_str!("guest.wat").replace("IS_ACTIVE", &u8::from(is_active).to_string());
        let limits = GuestLimits { sandbox_version: FormatVersion::V2, ..GuestLimits::default() };
        let runtime = &self.simulation.world.config.runtime;
        let PreparedModule { bytes: module, source_hash, .. } =
            runtime.prepare_module(source.as_bytes(), &limits).expect("the guest is valid");
        let send_to = is_active.then(|| ["receiver".into()].into());
        let options = ReleaseOptions { send_to, ..ReleaseOptions::default() }.into();
        self.apply_change(Change::Deploy { app: app.into(), module, source_hash, limits, options })
    }

    fn issue_directive(&mut self, action: DirectiveAction) -> Result<(), Violation> {
        let directive = Directive { key: None, action };
        self.apply_change(Change::IssueDirective { app: "runaway".into(), directive })
    }

    fn append_input(&mut self, app: AppId, key: &str, fields: [i64; 3]) {
        let (mut records, data) = (AppendBatch::default(), &fields.map(i64::to_le_bytes).concat());
        records.push(&AppendRecord { app, key, idempotency_key: &[], data });
        let world = &mut self.simulation.world;
        let shard = world.config.initial_map.locate_shard(app, key);
        let (core, now) = world.access_client(Traffic::CLIENTS[0]).expect("the client runs");
        let callback = Box::new(drop);
        let append = ShardAppend {
            author: None,
            app,
            records,
            record_count: 1,
            failure_flag: None,
            callback,
        };
        core.submit_append(now, shard, append);
    }

    fn request_shard(
        &mut self,
        shard: GroupId,
        request: ShardRequest,
    ) -> Result<ShardResponse, Violation> {
        match self.simulation.require_response(shard, Request::Shard(request))? {
            Response::Shard(response) => Ok(response),
            other => panic!("expected a shard's response, received {other:?}"),
        }
    }

    fn describe_workload(
        &mut self,
        app: AppId,
        key: &str,
    ) -> Result<Option<WorkloadInfo>, Violation> {
        let shard = self.simulation.world.config.initial_map.locate_shard(app, key);
        let workload = WorkloadRef::Key { app, key: key.into() };
        match self
            .request_shard(shard, ShardRequest::Read { workload, query: WorkloadQuery::Describe })?
        {
            ShardResponse::Workload(info) => Ok(info.map(|info| *info)),
            other => panic!("expected a workload, received {other:?}"),
        }
    }

    /// Returns the runaway application's status, the waiting inputs, and whether a throttle names it.
    fn fetch_status(&mut self) -> Result<(ApplicationStatus, u64, bool), Violation> {
        let (mut total, mut waiting_count, mut is_throttled) =
            (ApplicationStatus::default(), 0, false);
        for shard in (0..self.simulation.profile.shard_count).map(GroupId) {
            let ShardResponse::Status(status) =
                self.request_shard(shard, ShardRequest::GetStatus)?
            else {
                panic!("expected the status of shard {shard}");
            };
            total.add_shard(&status.applications[RUNAWAY.0 as usize]);
            waiting_count += status.input_count - status.processed_input_count;
            is_throttled |= status.throttles.iter().any(|throttle| throttle.app == Some(RUNAWAY));
        }
        Ok((total, waiting_count, is_throttled))
    }

    /// Returns the time until the first input of a new workload is processed.
    fn measure_bystander_latency(&mut self, key: &str) -> Result<Duration, Violation> {
        let started_at = self.simulation.world.scheduler.now;
        self.append_input(BYSTANDER, key, [0; 3]);
        loop {
            let info = self.describe_workload(BYSTANDER, key)?;
            let latency = self.simulation.world.scheduler.now.duration_since(started_at);
            if info.is_some_and(|info| info.position.next_input_offset.0 == 1) {
                return Ok(latency);
            }
            ensure!(latency < MAX_STALL, Liveness, "{:?} stops the new workload {key}", self.load);
            self.simulation.run_for(TICK_INTERVAL / 10)?;
        }
    }

    fn run_load(&mut self) -> Result<(), Violation> {
        let (load, shard_count) = (self.load, u64::from(self.simulation.profile.shard_count));
        let deadline = self.simulation.get_true_time().saturating_add(3 * MAX_STALL);
        match load {
            Load::EndlessLoop => self.append_input(RUNAWAY, "0", [1, i64::MAX, 0]),
            Load::FiniteLoop => self.append_input(RUNAWAY, "0", [1, FINITE_GENERATION_COUNT, 0]),
            // The agents then create no instances.
            Load::NewKeys => self.issue_directive(DirectiveAction::Pause)?,
            Load::UndeliveredMessages | Load::PendingTimers => {}
        }
        let restart_tick = self.simulation.world.scheduler.random.random_range(0..2 * TICK_COUNT);
        let mut is_named = false;
        for tick in 0..TICK_COUNT {
            match load {
                Load::UndeliveredMessages => {
                    (0..8).for_each(|_| self.append_input(RUNAWAY, "0", [2, 60_000, 0]))
                }
                Load::PendingTimers => self.append_input(RUNAWAY, "0", [3, 2500, deadline.0]),
                Load::NewKeys => (0..800).for_each(|index| {
                    self.append_input(RUNAWAY, &format!("{tick}-{index}"), [0; 3])
                }),
                Load::EndlessLoop | Load::FiniteLoop => {}
            }
            if tick == restart_tick {
                let nodes = self.simulation.list_servers();
                let node = self.simulation.world.scheduler.draw_item(&nodes);
                self.simulation.world.kill_process(node);
                self.simulation.start_node(node)?;
            }
            let latency = self.measure_bystander_latency(&tick.to_string())?;
            ensure!(
                latency <= MAX_BYSTANDER_LATENCY
                    || (restart_tick..restart_tick + RESTART_TICK_COUNT).contains(&tick),
                Liveness,
                "{load:?} delays another application for {latency:?}"
            );
            self.simulation.run_for(TICK_INTERVAL)?;
            for node in self.simulation.world.list_nodes(Role::Log) {
                let process = self.simulation.world.get_host(node).process.as_ref();
                let used_bytes = process.map_or(0, |process| process.memory.get_used_bytes());
                ensure!(
                    used_bytes <= BUDGET_BYTES,
                    Liveness,
                    "{load:?} takes {used_bytes} bytes on {node}"
                );
            }
            let (status, waiting_count, is_throttled) = self.fetch_status()?;
            let waiting_count = waiting_count + status.effects.pending_message_count;
            ensure!(
                waiting_count <= shard_count * MAX_WAITING_COUNT,
                Liveness,
                "{load:?} leaves {waiting_count} inputs and messages waiting"
            );
            is_named |= is_throttled;
        }
        ensure!(is_named || load == Load::FiniteLoop, Health, "no throttle names {load:?}");
        Ok(())
    }

    /// Requires that the operator's remedy lets all work complete, and that no message is lost.
    fn end_load(&mut self) -> Result<(), Violation> {
        let (load, deadline) = (self.load, self.simulation.world.scheduler.now + DRAIN_TIMEOUT);
        match load {
            Load::EndlessLoop => {
                while self.fetch_status()?.0.paused_workload_count == 0 {
                    ensure!(
                        self.simulation.world.scheduler.now < deadline,
                        Health,
                        "the loop is not paused"
                    );
                    self.simulation.run_for(TICK_INTERVAL)?;
                }
                self.deploy_guest("runaway", false)?
            }
            Load::UndeliveredMessages => self.deploy_guest("receiver", false)?,
            Load::NewKeys => return Ok(()),
            Load::FiniteLoop | Load::PendingTimers => {}
        }
        let mut idle_count = 0;
        // The shards are read one after another, so only two idle results show that nothing waits.
        while idle_count < 2 {
            let (status, waiting_count, _) = self.fetch_status()?;
            let is_idle = waiting_count == 0 && status.effects == Default::default();
            idle_count = if is_idle { idle_count + 1 } else { 0 };
            ensure!(
                self.simulation.world.scheduler.now < deadline,
                Liveness,
                "{load:?} does not drain: waiting_count={waiting_count}, {status:?}"
            );
            if load == Load::FiniteLoop && status.paused_workload_count > 0 {
                self.issue_directive(DirectiveAction::Resume)?;
            }
            self.simulation.run_for(5 * TICK_INTERVAL)?;
        }
        let (mut input_count, mut output_count) = (0, 0);
        for key in list_loop_keys() {
            if let Some(info) = self.describe_workload(RUNAWAY, &key)? {
                input_count += info.input_tail.0;
                output_count += info.position.output_tail.0;
            }
        }
        let (actual, expected) = match load {
            Load::EndlessLoop => (input_count, 1 + 2 * output_count),
            Load::FiniteLoop => (input_count, (2 << FINITE_GENERATION_COUNT) - 1),
            Load::PendingTimers => (input_count, TICK_COUNT * 2501),
            _ => (
                self.describe_workload(RECEIVER, "r")?.map_or(0, |info| info.input_tail.0),
                TICK_COUNT * 8,
            ),
        };
        ensure!(actual == expected, Conservation, "{load:?} saved {actual} of {expected} inputs");
        Ok(())
    }
}
