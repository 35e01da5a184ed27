//! The agent's state machine: leaders' connections, timers and shutdown.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailfold_protocol::{
    AppId, ConnectionId, Digest, GroupId, MonotonicTime, NodeId, Now, Role, Term, WorkloadIndex,
    agent::{AgentLoad, AgentMessage, LEASE_RENEWAL_INTERVAL, Notice, Utilization},
    machine::{Event, Executor, Network, StateMachine, Target},
    memory::MemoryBudget,
    message::Message,
    step::Position,
    throttle::ThrottledResource,
    time::select_earliest,
};
use tailfold_runtime::Runtime;

use crate::{
    AgentConfig,
    host::{Completion, Host, JobResult},
    load::{WaitingWork, to_saturated_us},
    load_meter::{LoadMeter, LoadSample},
    loop_time::Phase,
    port::Port,
    shard::{Environment, Shard},
    sweeper::Sweeper,
    utilization::IterationMeter,
};

/// Bounds the workloads that one poll takes from the queues of the guest pool.
const MAX_GRANTS_PER_POLL: usize = 256;
/// One shard's live or bulk workloads get this fraction of their application's budget in a poll. The
/// next poll starts with the first shard that got none.
const QUEUE_BUDGET_DIVISOR: u64 = 2;
/// An application is saturated after more than one of its workloads has lagged for this long. A
/// single hot workload therefore never delays the appends of its neighbours.
const SATURATION_DELAY: Duration = Duration::from_millis(50);
/// The interval of memory reports and of the eviction of programs.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Programs of old deployments are forgotten while more than this many are compiled.
const MAX_CACHED_PROGRAMS: usize = 64;
/// The longest wait for the leaders to move the workloads during a graceful stop.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(4);
/// Leaders dial every second, so an agent that none has reached by this time has nothing to load.
const FIRST_LEADER_TIMEOUT: Duration = Duration::from_secs(3);

/// Folds the workloads that shard leaders assign to it.
pub struct Agent {
    host: Host,
    shards: BTreeMap<GroupId, Shard>,
    next_tick_at: MonotonicTime,
    last_maintenance_at: MonotonicTime,
    sweeper: Sweeper,
    iteration_meter: IterationMeter,
    load_meter: LoadMeter,
    /// A simulation has no such clock.
    read_process_cpu_time: Option<fn() -> Duration>,
    /// Whether inputs waited at the last sample of the load.
    has_waiting_inputs: bool,
    /// The shard with which the next poll starts.
    first_shard: GroupId,
    /// For each application, the first of the consecutive polls that left several workloads lagging.
    lagging_since: BTreeMap<AppId, MonotonicTime>,
    first_poll_at: Option<MonotonicTime>,
    /// Whether the agent has loaded the modules that were the latest at its start.
    is_ready: bool,
    stop_deadline: Option<MonotonicTime>,
    leader_sender: Option<std::sync::mpsc::Sender<Target>>,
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
            sweeper: Sweeper::default(),
            iteration_meter: IterationMeter::default(),
            load_meter: LoadMeter::new(1),
            read_process_cpu_time: None,
            has_waiting_inputs: false,
            first_shard: GroupId(0),
            lagging_since: BTreeMap::new(),
            first_poll_at: None,
            is_ready: false,
            stop_deadline: None,
            leader_sender: None,
        }
    }

    /// Sends each leader that connects to `sender`.
    pub(crate) fn set_leader_sender(&mut self, sender: std::sync::mpsc::Sender<Target>) {
        self.leader_sender = Some(sender);
    }

    /// Keeps the result of `read_resident_bytes` within `budget`.
    pub fn set_memory_budget(&mut self, budget: MemoryBudget, read_resident_bytes: fn() -> usize) {
        self.host.memory.set_budget(budget, read_resident_bytes);
    }

    /// Lets leaders tell the delay of the agent's own work from a fault, and corrects the
    /// estimated replay cost of large states. `read_cpu_time` returns the calling thread's CPU time.
    pub fn set_cpu_clock(&mut self, read_cpu_time: fn() -> Duration) {
        self.iteration_meter.set_clock(read_cpu_time);
        self.host.read_cpu_time = Some(read_cpu_time);
    }

    /// Lets the agent measure its busy time and its capacity, which it otherwise estimates from gas.
    pub fn set_process_clock(&mut self, read_process_cpu_time: fn() -> Duration, core_count: u16) {
        self.read_process_cpu_time = Some(read_process_cpu_time);
        self.load_meter = LoadMeter::new(core_count);
    }

    /// Returns the resident size, or without a budget the size of the instances and buffers.
    pub fn get_used_memory_bytes(&self) -> usize {
        self.host.memory.get_used_bytes()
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

    /// Returns whether the agent can take over the workloads of one that stops. A later deployment does
    /// not change that, because every agent compiles it at the same time.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    fn update_readiness(&mut self, now: MonotonicTime) {
        let first_poll_at = *self.first_poll_at.get_or_insert(now);
        self.is_ready = (self.shards.values().any(|shard| shard.has_leader)
            || first_poll_at + FIRST_LEADER_TIMEOUT <= now)
            && self
                .shards
                .values_mut()
                .filter(|shard| shard.has_leader)
                .all(|shard| shard.has_loaded_latest_programs(&self.host));
        self.shards.values_mut().for_each(|shard| shard.port.is_report_due |= self.is_ready);
        metrics::gauge!("tailfold_agent_ready").set(f64::from(self.is_ready));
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
            let leader = Target { node, address, lane };
            self.leader_sender.iter().for_each(|sender| drop(sender.send(leader.clone())));
            return self.attach_leader(
                now,
                network,
                (term, override_count),
                Port::new(shard, connection, leader),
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
                Completion::TablesInserted { app, size_bytes } => {
                    self.host.handle_table_insertion(app, size_bytes);
                    self.shards.values_mut().for_each(Shard::handle_table_insertion);
                }
                Completion::Refolded(result) => self.host.handle_refold_result(now, result),
                Completion::Workload { shard, workload, result } => {
                    if let JobResult::Returned { request, .. } = result {
                        self.host.guest_pool.record_end(now, request);
                    }
                    if let Some(shard) = self.shards.get_mut(&shard) {
                        let environment = &mut Environment { now, host: &mut self.host, network };
                        shard.handle_job_result(environment, workload, result);
                    }
                }
            }
        }
    }

    /// Gives free threads to waiting workloads. Returns whether it stopped at its limit.
    fn grant_threads(&mut self, now: MonotonicTime, network: &mut dyn Network) -> bool {
        for _ in 0..MAX_GRANTS_PER_POLL {
            let free_bytes = self.host.memory.get_free_bytes();
            let Some((flow, (shard, workload))) = self.host.guest_pool.grant_next(now, free_bytes)
            else {
                return false;
            };
            let shard = self.shards.get_mut(&shard).expect("a shard is never removed");
            shard.handle_grant(
                &mut Environment { now, host: &mut self.host, network },
                workload,
                flow,
            );
        }
        true
    }

    fn list_saturated_applications(&self, now: MonotonicTime) -> Vec<AppId> {
        let saturated =
            self.lagging_since.iter().filter(|(_, since)| **since + SATURATION_DELAY <= now);
        saturated.map(|(app, _)| *app).collect()
    }

    fn record_lagging_applications(&mut self, now: MonotonicTime) {
        let mut counts = BTreeMap::new();
        self.shards.values_mut().for_each(|shard| shard.count_lagging(&mut counts));
        self.lagging_since = (counts.into_iter().filter(|(_, count)| *count > 1))
            .map(|(app, _)| (app, self.lagging_since.get(&app).copied().unwrap_or(now)))
            .collect();
    }

    fn handle_tick(&mut self, now: MonotonicTime, network: &mut dyn Network) {
        self.next_tick_at = now + LEASE_RENEWAL_INTERVAL;
        self.host.metrics.inputs.increment(std::mem::take(&mut self.host.input_count));
        self.host.loop_time.handle_tick();
        self.iteration_meter.handle_tick();
        if self.last_maintenance_at + MAINTENANCE_INTERVAL <= now {
            self.run_maintenance(now, network);
        }
        let saturated = self.list_saturated_applications(now).into_iter().map(|app| (app, true));
        let busy: Vec<_> = (saturated.chain(self.host.guest_pool.list_busy_flows(now)))
            .map(|(app, is_throttled)| (app, is_throttled.then_some(ThrottledResource::Compute)))
            .collect();
        let throttled_app = busy.iter().find_map(|(app, throttled)| throttled.map(|_| *app));
        let fold_time = self.host.fold_time_meter.take_use(now, throttled_app);
        let utilization = Utilization { fold_time, memory: self.host.memory.get_use() };
        for shard in self.shards.values_mut() {
            shard.report_utilization(network, utilization, &busy);
            shard.handle_tick(&mut Environment { now, host: &mut self.host, network });
        }
    }

    /// Measures the load, and adds it to the next report to each leader.
    fn sample_load(&mut self, now: MonotonicTime, is_tick: bool) {
        let mut waiting = WaitingWork::default();
        let mut shard_count = 0;
        for shard in self.shards.values_mut().filter(|shard| shard.has_leader) {
            waiting.merge(shard.measure_waiting_work(now));
            shard_count += 1;
        }
        self.has_waiting_inputs = waiting.workload_count > 0;
        let sample = LoadSample {
            process_cpu_time: (self.read_process_cpu_time)
                .map_or(self.host.estimated_fold_time, |read_cpu_time| read_cpu_time()),
            loop_cpu_time: self.iteration_meter.get_cpu_time(),
            recovery_cpu_time: self.host.recovery_cpu_time,
            waiting_cpu_time: waiting.cpu_time,
        };
        let load = AgentLoad {
            oldest_input_age_us: to_saturated_us(waiting.oldest_input_age),
            memory_bytes: self.host.memory.get_used_bytes() as u64,
            memory_budget_bytes: self.host.memory.get_budget_bytes() as u64,
            shard_count,
            ..self.load_meter.record_sample(now, sample)
        };
        for shard in self.shards.values_mut().filter(|shard| shard.has_leader) {
            shard.report_load(now, load, is_tick);
        }
    }

    fn run_maintenance(&mut self, now: MonotonicTime, network: &mut dyn Network) {
        self.last_maintenance_at = now;
        let memory_bytes: Vec<_> = self.host.memory.list_application_bytes().collect();
        for shard in self.shards.values_mut() {
            shard.port.report.application_memory_bytes = Some(memory_bytes.clone());
            shard.release_resources(&self.host, network);
        }
        metrics::gauge!("tailfold_agent_instances").set(self.host.memory.count_instances() as f64);
        metrics::gauge!("tailfold_memory_used_bytes").set(self.get_used_memory_bytes() as f64);
        self.host.evict_programs(MAX_CACHED_PROGRAMS, || {
            self.shards.values().flat_map(Shard::list_recent_programs).copied().collect()
        });
        self.host.evict_tables(now);
    }
}

fn find_shard(
    shards: &mut BTreeMap<GroupId, Shard>,
    connection: ConnectionId,
) -> Option<&mut Shard> {
    let has_connection = |port: &Port| port.main == connection || port.bulk == Some(connection);
    shards.values_mut().find(|shard| shard.has_leader && has_connection(&shard.port))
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
            Event::Connected { connection, .. } => {
                if let Some(shard) = find_shard(&mut self.shards, connection) {
                    shard.port.record_bulk_connection();
                }
            }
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
        let iteration_cpu_us = self.iteration_meter.begin_iteration().as_micros();
        let budget_ns = self.host.loop_time.begin_phase(Phase::Poll) / QUEUE_BUDGET_DIVISOR;
        self.collect_jobs(now, network);
        if !self.is_ready {
            self.update_readiness(now);
        }
        self.host.memory.update_limit(now);
        let mut deadline = self.grant_threads(now, network).then_some(now);
        let is_tick = self.next_tick_at <= now;
        if is_tick {
            self.handle_tick(now, network);
        }
        if is_tick || self.load_meter.get_next_sample_time() <= now {
            self.sample_load(now, is_tick);
        }
        let saturated_apps = self.list_saturated_applications(now);
        let environment = &mut Environment { now, host: &mut self.host, network };
        let mut first_skipped = None;
        for range in [self.first_shard..GroupId::METADATA, GroupId(0)..self.first_shard] {
            for (id, shard) in self.shards.range_mut(range) {
                if self.stop_deadline.is_some_and(|stop_deadline| stop_deadline <= now) {
                    shard.detach_leader(environment);
                }
                shard.port.report.is_starting = !self.is_ready;
                shard.port.report.iteration_cpu_us =
                    iteration_cpu_us.try_into().unwrap_or(u32::MAX);
                shard.port.report.is_saturated = !saturated_apps.is_empty();
                shard.port.report.saturated_apps.clone_from(&saturated_apps);
                deadline = select_earliest(deadline, shard.poll(environment, budget_ns));
                first_skipped = first_skipped.or(shard.has_skipped_work().then_some(*id));
            }
        }
        self.first_shard = first_skipped.unwrap_or(self.first_shard);
        let sweep_deadline = self.sweeper.poll(environment, &mut self.shards, is_tick);
        self.host.free_instances();
        self.record_lagging_applications(now);
        self.host.loop_time.begin_phase(Phase::Arrival);
        let job_count = self.host.guest_pool.count_runnable_jobs();
        let has_queued_work = deadline.is_some_and(|deadline| deadline <= now);
        // Virtual time passes during jobs that use no CPU time, which says nothing about the capacity.
        let is_measured = self.read_process_cpu_time.is_some();
        self.load_meter.record_runnable_threads(match is_measured {
            true => job_count + usize::from(has_queued_work),
            false => 0,
        });
        let sample_deadline = (self.has_waiting_inputs || job_count > 0)
            .then(|| self.load_meter.get_next_sample_time());
        [deadline, sweep_deadline, sample_deadline, Some(self.next_tick_at)]
            .into_iter()
            .flatten()
            .min()
    }

    fn begin_shutdown(&mut self, now: Now) {
        self.stop_deadline.get_or_insert(now.monotonic + HANDOVER_TIMEOUT);
        self.shards.values_mut().for_each(|shard| shard.port.push_notice(Notice::Stopping));
    }

    fn is_stopped(&self) -> bool {
        self.stop_deadline.is_some() && !self.shards.values().any(|shard| shard.has_leader)
    }
}
