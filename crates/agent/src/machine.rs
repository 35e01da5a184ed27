//! The agent's state machine: leaders' connections, timers and shutdown.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailfold_protocol::{
    ConnectionId, Digest, GroupId, MonotonicTime, NodeId, Now, Role, Term, WorkloadIndex,
    agent::{AgentMessage, LEASE_RENEWAL_INTERVAL, Notice},
    machine::{Event, Executor, Network, StateMachine, Target},
    message::Message,
    step::Position,
    time::select_earliest,
};
use tailfold_runtime::Runtime;

use crate::{
    AgentConfig,
    host::{Completion, Host},
    port::Port,
    shard::{Environment, Shard},
};

/// The estimated time after which the queued work of all shards yields to the network.
const RUN_BUDGET_NS: u64 = 2_000_000;
/// The estimated time for which inputs are folded on arrival between two polls. Queuing the rest
/// lets an overloaded agent keep reporting, so that its leaders do not take it for frozen.
const INLINE_BUDGET_NS: u64 = 4_000_000;
/// The agent is saturated after more than one workload has lagged for this long. A single hot
/// workload therefore never delays the appends of its neighbours.
const SATURATION_DELAY: Duration = Duration::from_millis(50);
/// The interval of load reports and of eviction.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Programs of old deployments are forgotten while more than this many are compiled.
const MAX_CACHED_PROGRAMS: usize = 64;
/// The longest wait for the leaders to move the workloads during a graceful stop.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(4);

/// Folds the workloads that shard leaders assign to it.
pub struct Agent {
    host: Host,
    shards: BTreeMap<GroupId, Shard>,
    next_tick_at: MonotonicTime,
    last_maintenance_at: MonotonicTime,
    /// Idle instances that were last used before this time are evicted to free memory.
    eviction_cutoff: MonotonicTime,
    /// The first of the consecutive polls that left more than one workload lagging.
    busy_since: Option<MonotonicTime>,
    stop_deadline: Option<MonotonicTime>,
}

impl Agent {
    pub fn new(
        config: AgentConfig,
        runtime: Runtime,
        executor: Arc<dyn Executor>,
        seed: u64,
    ) -> Self {
        Self {
            host: Host::new(config, runtime, executor, seed),
            shards: BTreeMap::new(),
            next_tick_at: MonotonicTime(0),
            last_maintenance_at: MonotonicTime(0),
            eviction_cutoff: MonotonicTime(0),
            busy_since: None,
            stop_deadline: None,
        }
    }

    /// Returns the position and the state digest of a live instance, or `None` if the agent has
    /// none or a job is using it. The position can be ahead of the committed one.
    pub fn inspect_instance(
        &mut self,
        shard: GroupId,
        workload: WorkloadIndex,
    ) -> Option<(Position, Digest)> {
        self.shards.get_mut(&shard)?.inspect_instance(workload)
    }

    /// Follows the sender of a `Hello`, unless a later leader is known or the agent is stopping.
    fn attach_leader(
        &mut self,
        now: MonotonicTime,
        network: &mut dyn Network,
        (term, override_count): (Term, u32),
        port: Port,
    ) {
        let shard = self.shards.get_mut(&port.shard);
        if self.stop_deadline.is_some()
            || shard.as_ref().is_some_and(|shard| shard.has_leader && shard.term > term)
        {
            return network.close(port.main);
        }
        match shard {
            Some(shard) => {
                let environment = &mut Environment { now, host: &mut self.host, network };
                shard.detach_leader(environment);
                shard.set_override_count(environment, override_count);
                (shard.term, shard.port, shard.has_leader) = (term, port, true);
            }
            None => drop(self.shards.insert(port.shard, Shard::new(term, override_count, port))),
        }
    }

    fn handle_message(
        &mut self,
        now: MonotonicTime,
        network: &mut dyn Network,
        (connection, node): (ConnectionId, NodeId),
        message: Message,
    ) {
        if let Message::Agent {
            shard,
            message: AgentMessage::Hello { term, address, lane, override_count },
        } = message
        {
            return self.attach_leader(
                now,
                network,
                (term, override_count),
                Port::new(shard, connection, Target { node, address, lane }),
            );
        }
        let environment = &mut Environment { now, host: &mut self.host, network };
        match (message, find_shard(&mut self.shards, connection)) {
            (Message::Agent { message, .. }, Some(shard)) => {
                shard.handle_message(environment, connection, message)
            }
            (Message::Response { id, result }, Some(shard)) => {
                shard.handle_response(environment, id, result)
            }
            _ => {}
        }
    }

    fn collect_jobs(&mut self, now: MonotonicTime, network: &mut dyn Network) {
        while let Some(completion) = self.host.take_completion() {
            match completion {
                Completion::Compiled { key, result } => {
                    if self.host.record_compilation(key, result) {
                        self.shards.values_mut().for_each(Shard::handle_compilation);
                    }
                }
                Completion::Workload { shard, workload, result } => {
                    if let Some(shard) = self.shards.get_mut(&shard) {
                        let environment = &mut Environment { now, host: &mut self.host, network };
                        shard.handle_job_result(environment, workload, result);
                    }
                }
            }
        }
    }

    fn run_maintenance(&mut self, now: MonotonicTime, network: &mut dyn Network) {
        let period = now.duration_since(std::mem::replace(&mut self.last_maintenance_at, now));
        let fold_ns = std::mem::take(&mut self.host.fold_ns);
        let mut instances = Vec::new();
        for shard in self.shards.values_mut() {
            shard.report_load(period, fold_ns);
            let environment = &mut Environment { now, host: &mut self.host, network };
            shard.release_resources(environment, self.eviction_cutoff, &mut instances);
        }
        metrics::gauge!("tailfold_agent_instances").set(instances.len() as f64);
        self.eviction_cutoff =
            compute_eviction_cutoff(instances, self.host.config.max_instance_bytes);
        self.host.evict_programs(MAX_CACHED_PROGRAMS, |key| {
            self.shards.values().any(|shard| shard.is_recent_deployment(key))
        });
    }
}

fn find_shard(
    shards: &mut BTreeMap<GroupId, Shard>,
    connection: ConnectionId,
) -> Option<&mut Shard> {
    let has_connection = |port: &Port| port.main == connection || port.bulk == Some(connection);
    shards.values_mut().find(|shard| shard.has_leader && has_connection(&shard.port))
}

/// Returns the time before which instances must go for the rest to fit in `limit_bytes`.
fn compute_eviction_cutoff(
    mut instances: Vec<(MonotonicTime, u64)>,
    limit_bytes: u64,
) -> MonotonicTime {
    let mut total_bytes: u64 = instances.iter().map(|(_, size_bytes)| size_bytes).sum();
    let mut cutoff = MonotonicTime(0);
    if total_bytes > limit_bytes {
        instances.sort_unstable();
        for (used_at, size_bytes) in instances {
            if total_bytes <= limit_bytes {
                break;
            }
            (total_bytes, cutoff) = (total_bytes - size_bytes, MonotonicTime(used_at.0 + 1));
        }
    }
    cutoff
}

impl StateMachine for Agent {
    fn handle_event(&mut self, now: Now, event: Event, network: &mut dyn Network) {
        let now = now.monotonic;
        match event {
            Event::Connected { connection, peer, .. } | Event::Message { connection, peer, .. }
                if peer.role != Role::Log =>
            {
                tracing::warn!(%peer, "closing a connection from a peer that is not a log node");
                network.close(connection);
            }
            Event::Connected { .. } => {}
            Event::Message { connection, peer, message } => {
                self.handle_message(now, network, (connection, peer), message)
            }
            Event::Disconnected { connection, .. } => {
                let environment = &mut Environment { now, host: &mut self.host, network };
                match find_shard(&mut self.shards, connection) {
                    Some(shard) if shard.port.main == connection => {
                        shard.detach_leader(environment)
                    }
                    Some(shard) => shard.reset_bulk(environment),
                    None => {}
                }
            }
        }
    }

    fn poll(&mut self, now: Now, network: &mut dyn Network) -> Option<MonotonicTime> {
        let now = now.monotonic;
        self.collect_jobs(now, network);
        let is_tick = self.next_tick_at <= now;
        if is_tick {
            self.next_tick_at = now + LEASE_RENEWAL_INTERVAL;
            self.host.metrics.inputs.increment(std::mem::take(&mut self.host.input_count));
            if self.last_maintenance_at + MAINTENANCE_INTERVAL <= now {
                self.run_maintenance(now, network);
            }
        }
        let environment = &mut Environment { now, host: &mut self.host, network };
        let mut deadline = Some(self.next_tick_at);
        let is_saturated = self.busy_since.is_some_and(|since| since + SATURATION_DELAY <= now);
        let budget_ns = RUN_BUDGET_NS / self.shards.len().max(2) as u64;
        for shard in self.shards.values_mut() {
            if self.stop_deadline.is_some_and(|stop_deadline| stop_deadline <= now) {
                shard.detach_leader(environment);
            }
            if is_tick {
                shard.handle_tick(environment);
            }
            shard.port.report.is_saturated = is_saturated;
            deadline = select_earliest(deadline, shard.poll(environment, budget_ns));
        }
        let lagging_count: usize = self.shards.values_mut().map(Shard::count_lagging).sum();
        self.busy_since = (lagging_count > 1).then(|| self.busy_since.unwrap_or(now));
        self.host.inline_limit_ns = self.host.fold_ns + INLINE_BUDGET_NS;
        deadline
    }

    fn begin_shutdown(&mut self, now: Now) {
        self.stop_deadline.get_or_insert(now.monotonic + HANDOVER_TIMEOUT);
        self.shards.values_mut().for_each(|shard| shard.port.push_notice(Notice::Stopping));
    }

    fn is_stopped(&self) -> bool {
        self.stop_deadline.is_some() && !self.shards.values().any(|shard| shard.has_leader)
    }
}
