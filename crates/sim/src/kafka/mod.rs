//! The variant `kafka`: two gateways serve the production Kafka protocol to models of its clients.
//!
//! Gateways and clients are Tokio tasks on a virtual clock, and exchange real frames over the
//! simulated network. The clients use their own applications, which echo their inputs. Between the
//! rounds all wall clocks jump forward, which ends the lifetimes of producers, idempotency keys,
//! groups and outputs.

mod connection;
mod consumers;
mod context;
mod neighbors;
mod outputs;
mod process;
mod producers;
mod relocation;
mod runtime;
mod sockets;

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use rand::RngExt;
use tailfold_flow_control::IsolationConfig;
use tailfold_protocol::{
    AppId, GroupId, NodeId, Role, WorkloadIndex,
    access::{Grant, Token},
    deployment::GuestLimits,
    fault::{FaultAction, FaultPolicy},
    message::{Request, Response},
    metadata::Change,
    release::ReleaseOptions,
    shard::{ShardRequest, ShardResponse},
};
use tailfold_runtime::PreparedModule;

pub use self::process::KafkaProcess;
use self::{context::ClientContext, outputs::OutputLog};
use crate::{
    check::{Violation, fail},
    guest::Guests,
    profile::{Profile, describe_node},
    simulation::Simulation,
    world::{Machine, ProcessConfig, Scheduler},
};

/// A gateway's index is its Kafka broker id.
pub const GATEWAYS: [NodeId; 2] = [NodeId::new(Role::Gateway, 10), NodeId::new(Role::Gateway, 11)];
pub const CLIENT_NODE: NodeId = NodeId::new(Role::Gateway, 20);
pub const NODES: [NodeId; 3] = [GATEWAYS[0], GATEWAYS[1], CLIENT_NODE];
const TOKEN: &str = "tf_simulation";

/// The id and the name of each application that the producers append to.
const PRODUCER_APPS: [(AppId, &str); 2] = [(AppId(1), "payments"), (AppId(2), "refunds")];
/// The application that the consumers read, and that no Kafka producer appends to.
const CONSUMER_APP: (AppId, &str) = (AppId(3), "statements");
/// The application whose clients use up their share of a gateway, and its tokens.
const NEIGHBOR_APP: (AppId, &str) = (AppId(4), "imports");
const NEIGHBOR_TOKENS: [&str; 2] = ["tf_imports_0", "tf_imports_1"];
const APPS: [(AppId, &str); 4] = [PRODUCER_APPS[0], PRODUCER_APPS[1], CONSUMER_APP, NEIGHBOR_APP];
/// The most workloads that a client other than the Kafka producers creates in one application.
const MIN_SHARD_QUOTA: u64 = 6;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(60 * 60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Below the lifetime of a group's offsets, which a live coordinator renews between two jumps.
const MAX_CLOCK_JUMP: Duration = Duration::from_secs(3 * 24 * 60 * 60);
/// A shard's time follows a jump of the clocks once its leader has heard from a majority.
const MAX_JUMP_DELAY: Duration = Duration::from_millis(500);
/// Covers a heartbeat of each consumer and a renewal by each coordinator.
const SETTLING_DURATION: Duration = Duration::from_secs(3);
const FREEZE_DURATION: Duration = Duration::from_secs(16);
/// Several of the clients' own timeouts.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

static ECHO_MODULE: LazyLock<PreparedModule> = LazyLock::new(|| {
    let runtime = &Guests::get_shared().runtime;
    let module = runtime.prepare_module(include_bytes!("echo.wat"), &GuestLimits::default());
    module.expect("the guest is valid")
});

/// One kind of Kafka client. Its tasks run on a [`ClientContext`], and start new work only while
/// [`ClientContext::is_active`].
trait ClientModel {
    /// Describes work that must still complete after the faults have ended.
    fn find_pending_work(&self, outputs: &OutputLog) -> Option<String>;

    /// Is called once no work is pending and `outputs` has the output of every saved input.
    fn verify_outputs(&self, outputs: &OutputLog) -> Result<(), Violation>;
}

pub struct KafkaClients {
    context: ClientContext,
    models: Vec<Box<dyn ClientModel>>,
}

impl KafkaClients {
    pub fn list_counts(&self) -> Vec<(String, u64)> {
        self.context.lock_state().counts.clone().into_iter().collect()
    }
}

/// Only a jump of the clocks passes the horizon, so no output is trimmed before it is observed.
pub fn adapt_profile(profile: &mut Profile, scheduler: &mut Scheduler) {
    profile.short_audit_horizon = Some(scheduler.draw_item(&[HOUR, 2 * DAY, 9 * DAY, 400 * DAY]));
    profile.shard_count = profile.shard_count.max(scheduler.draw_item(&[1, 2, 3]));
    profile.round_count = 3;
}

/// Registers the gateways and their tokens, and draws limits that the producers can reach.
pub fn adapt_config(config: &mut ProcessConfig, scheduler: &mut Scheduler) {
    let map = Arc::make_mut(&mut config.initial_map);
    map.nodes.extend(GATEWAYS.map(|node| (node, describe_node(node))));
    let grant = Grant::new_admin("kafka").apply_defaults(map.active_version);
    map.tokens.insert(Token(TOKEN.into()).compute_hash(), grant);
    for token in NEIGHBOR_TOKENS {
        let grant = Grant { app: Some(NEIGHBOR_APP.1.into()), ..Grant::new_admin(token) };
        map.tokens
            .insert(Token(token.into()).compute_hash(), grant.apply_defaults(map.active_version));
    }
    if scheduler.random.random_bool(0.4) {
        config.isolation.max_workloads_per_application = MIN_SHARD_QUOTA * map.shards.len() as u64;
    }
    if scheduler.random.random_bool(0.3) {
        config.isolation.max_kafka_producers_per_application = scheduler.draw_item(&[2, 4, 8]);
    }
}

fn build_deployment(app: &str) -> Change {
    let PreparedModule { bytes: module, source_hash, .. } = ECHO_MODULE.clone();
    let fault_policy = FaultPolicy { on_limit: None, on_trap: Some(FaultAction::Reject) };
    let options = ReleaseOptions { fault_policy, ..Default::default() }.into();
    Change::Deploy { app: app.into(), module, source_hash, limits: Default::default(), options }
}

impl Simulation {
    pub fn start_kafka_clients(&mut self) -> Result<(), Violation> {
        for (_, name) in APPS {
            let request = self.build_change_request(build_deployment(name));
            self.require_response(GroupId::METADATA, request)?;
        }
        self.start_node(CLIENT_NODE)?;
        let (seed, time) = (self.world.scheduler.random.random(), self.get_true_time());
        let process = self.world.get_host(CLIENT_NODE).process.as_ref().expect("it has started");
        let Machine::Kafka(process) = &process.event_loops[0].machine else {
            unreachable!("{CLIENT_NODE} is in NODES");
        };
        let context = ClientContext::new(process, seed, time);
        for (app, _) in APPS {
            context.spawn_task(outputs::observe_outputs(context.clone(), app));
        }
        let can_fill_producer_table =
            self.world.config.isolation.max_kafka_producers_per_application
                < IsolationConfig::default().max_kafka_producers_per_application;
        let mut models: Vec<Box<dyn ClientModel>> = vec![
            Box::new(consumers::Consumers::start(&context)),
            Box::new(producers::Producers::start(&context, can_fill_producer_table)),
        ];
        if context.draw_bool(0.25) {
            models.push(Box::new(neighbors::Neighbors::start(&context)));
        }
        self.kafka = Some(KafkaClients { context, models });
        Ok(())
    }

    /// Gives the clients the true time, and returns the first violation that a task has found.
    pub fn poll_kafka_clients(&self) -> Result<(), Violation> {
        let Some(kafka) = &self.kafka else { return Ok(()) };
        let mut state = kafka.context.lock_state();
        if state.skipped_time != self.world.scheduler.skipped_time {
            state.jumped_at = self.get_true_time();
        }
        (state.true_time, state.skipped_time) =
            (self.get_true_time(), self.world.scheduler.skipped_time);
        state.violation.take().map_or(Ok(()), Err)
    }

    pub fn set_kafka_traffic(&self, is_active: bool) {
        if let Some(kafka) = &self.kafka {
            kafka.context.lock_state().is_active = is_active;
        }
    }

    /// Freezes all gateways or all log nodes for longer than most sessions, without other faults.
    fn freeze_servers(&mut self) -> Result<(), Violation> {
        let context = self.kafka.as_ref().expect("the variant is kafka").context.clone();
        let choices = [GATEWAYS.into(), self.world.list_nodes(Role::Log)];
        let nodes = self.world.scheduler.draw_item(&choices);
        context.count_event("freezes of all servers");
        context.lock_state().is_network_reliable = true;
        nodes.iter().for_each(|node| self.world.freeze_process(*node));
        self.run_for(FREEZE_DURATION)?;
        nodes.iter().for_each(|node| self.world.resume_process(*node));
        self.require_convergence()?;
        self.run_for(SETTLING_DURATION)?;
        context.lock_state().is_network_reliable = false;
        Ok(())
    }

    /// Moves all wall clocks forward by a random duration, sometimes after a long fault.
    pub fn skip_time(&mut self) -> Result<(), Violation> {
        self.require_convergence()?;
        if self.world.scheduler.random.random_bool(0.15) {
            self.freeze_servers()?;
        } else if self.world.scheduler.random.random_bool(0.15) {
            self.relocate_kafka_clients()?;
        }
        let durations = [Duration::ZERO, 35 * MINUTE, 26 * HOUR, 26 * HOUR, 3 * DAY, 11 * DAY];
        let mut remaining = self.world.scheduler.draw_item(&durations);
        while !remaining.is_zero() {
            let jump = remaining.min(MAX_CLOCK_JUMP);
            tracing::info!(time = self.world.scheduler.now.0, ?jump, "skipping time");
            (self.world.scheduler.skipped_time, remaining) =
                (self.world.scheduler.skipped_time + jump, remaining - jump);
            self.poll_kafka_clients()?;
            self.run_for(SETTLING_DURATION)?;
        }
        Ok(())
    }

    fn find_unobserved_workload(
        &mut self,
        context: &ClientContext,
    ) -> Result<Option<String>, Violation> {
        for shard in self.world.config.initial_map.list_shards() {
            for (app, name) in APPS {
                let (key_prefix, search, start) = (String::new(), String::new(), WorkloadIndex(0));
                let request = ShardRequest::ListWorkloads {
                    app,
                    key_prefix,
                    start,
                    limit: u32::MAX,
                    search,
                    max_bytes: None,
                };
                let Response::Shard(ShardResponse::Workloads(workloads)) =
                    self.require_response(shard, Request::Shard(request))?
                else {
                    fail!(Durability, "shard {shard} does not list its workloads");
                };
                let outputs = &context.lock_state().outputs;
                if let Some(info) = workloads.iter().find(|info| {
                    (outputs.get_outputs(app, &info.key).len() as u64) < info.input_tail.0
                }) {
                    return Ok(Some(format!("outputs of {name} are missing: {info:?}")));
                }
            }
        }
        Ok(None)
    }

    /// Requires that the clients complete their work, and compares it with the outputs.
    pub fn verify_kafka_clients(&mut self) -> Result<(), Violation> {
        let Some(context) = self.kafka.as_ref().map(|kafka| kafka.context.clone()) else {
            return Ok(());
        };
        let find_pending_work = |simulation: &Self| {
            let mut models = simulation.kafka.iter().flat_map(|kafka| &kafka.models);
            models.find_map(|model| model.find_pending_work(&context.lock_state().outputs))
        };
        let deadline = self.world.scheduler.now + COMPLETION_TIMEOUT;
        // The consumers' pending work depends on the observed outputs, so it is checked again.
        while let Some(work) = match find_pending_work(self) {
            None => self.find_unobserved_workload(&context)?.or_else(|| find_pending_work(self)),
            work => work,
        } {
            if self.world.scheduler.now >= deadline {
                fail!(Liveness, "after {COMPLETION_TIMEOUT:?} without faults, {work}");
            }
            self.run_for(POLL_INTERVAL)?;
        }
        let mut models = self.kafka.iter().flat_map(|kafka| &kafka.models);
        models.try_for_each(|model| model.verify_outputs(&context.lock_state().outputs))
    }
}
