//! Runs the production state machines of a whole cluster on one thread, in virtual time.

mod archive;
mod bandwidth;
mod events;
mod host;
mod network;
mod scheduler;
mod startup;
mod withheld_cpu;

use std::{collections::BTreeMap, sync::atomic::Ordering, time::Duration};

use rand::RngExt;
use tailfold_client::core::ClientCore;
use tailfold_protocol::{
    ConnectionId, MonotonicTime, NodeId, Now, Role,
    machine::{Event, Job, JobClass, Network},
};
use tailfold_storage::fs::MemoryFileSystem;

pub use self::{
    archive::{Bucket, Objects, get_archive_config},
    bandwidth::Device,
    events::{EventKind, ProtocolEvent},
    host::{DATA_DIRECTORY, Host, Machine, ProcessConfig},
    scheduler::Scheduler,
    withheld_cpu::WithheldCpu,
};
use self::{
    events::EventDetector,
    network::{LoopNetwork, SimulatedNetwork},
    scheduler::{LoopId, Task},
};
use crate::check::{ReplicaMonitor, SessionMonitor, Violation, ensure};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);
/// A run that takes more steps than this has a busy loop or a message storm.
const MAX_STEP_COUNT: u64 = 5_000_000;

pub struct World {
    pub scheduler: Scheduler,
    pub network: SimulatedNetwork,
    pub hosts: BTreeMap<NodeId, Host>,
    pub config: ProcessConfig,
    pub monitor: ReplicaMonitor,
    session_monitor: SessionMonitor,
    pub event_detector: EventDetector,
    pub step_count: u64,
    /// What [`Self::set_clocks_back`] has subtracted from every clock.
    clock_correction_us: i64,
    next_expiry_at: MonotonicTime,
}

impl World {
    /// Creates the hosts of `config.initial_map`. No process runs yet.
    pub fn new(scheduler: Scheduler, config: ProcessConfig) -> Self {
        let mut hosts = BTreeMap::<_, Host>::new();
        for (node, _) in config.initial_map.list_nodes(Role::Log) {
            let disk = &hosts.entry(node).or_default().disk;
            tailfold_log::write_bootstrap_marker(disk, DATA_DIRECTORY.as_ref())
                .expect("a new disk is writable");
        }
        let (network, monitor, session_monitor, event_detector) = Default::default();
        Self {
            scheduler,
            network,
            hosts,
            config,
            monitor,
            session_monitor,
            event_detector,
            step_count: 0,
            clock_correction_us: 0,
            next_expiry_at: MonotonicTime(0),
        }
    }

    pub fn get_host(&mut self, node: NodeId) -> &mut Host {
        let clock_offset_us = -self.clock_correction_us;
        self.hosts.entry(node).or_insert_with(|| Host { clock_offset_us, ..Host::default() })
    }

    /// Also applies to the hosts that are added later.
    pub fn set_clocks_back(&mut self, step: Duration) {
        let step_us = step.as_micros() as i64;
        self.clock_correction_us += step_us;
        self.hosts.values_mut().for_each(|host| host.clock_offset_us -= step_us);
    }

    /// Gives each log node its own `link` and `disk`.
    pub fn limit_bandwidth(&mut self, link: Option<Device>, disk: Option<Device>) {
        for node in self.list_nodes(Role::Log) {
            self.network.links.extend(link.map(|link| (node, link)));
            self.get_host(node).limited_disk = disk;
        }
    }

    pub fn list_nodes(&self, role: Role) -> Vec<NodeId> {
        self.hosts.keys().copied().filter(|node| node.role == role).collect()
    }

    pub fn remove_host(&mut self, node: NodeId) {
        self.kill_process(node);
        self.hosts.remove(&node);
    }

    /// Starts the node's process unless it runs.
    pub fn start_process(&mut self, node: NodeId) -> Result<(), Violation> {
        if self.get_host(node).process.is_some() {
            return Ok(());
        }
        let host = self.hosts.get_mut(&node).expect("`get_host` has created it");
        tracing::info!(time = self.scheduler.now.0, %node, "starting");
        self.network.power_on(&mut self.scheduler, node);
        match host.create_process(node, &self.config, self.scheduler.random.random()) {
            Ok(process) => {
                let lane_count = host.process.insert(process).event_loops.len();
                (0..lane_count)
                    .for_each(|lane| self.request_poll(LoopId { node, lane }, self.scheduler.now));
                self.collect_effects(node);
                Ok(())
            }
            Err(error) => {
                // A start that must create a file is refused on a full disk.
                host.may_fail |= host.is_disk_full;
                self.handle_failure(node, &error)
            }
        }
    }

    fn handle_failure(
        &mut self,
        node: NodeId,
        error: &dyn std::error::Error,
    ) -> Result<(), Violation> {
        let host = self.get_host(node);
        ensure!(host.may_fail || host.disk.is_halted(), NodeExit, "{node} exited: {error}");
        tracing::info!(%node, %error, "exited after an injected fault");
        self.kill_process(node);
        Ok(())
    }

    /// Ends the process without letting it write or send anything more.
    pub fn kill_process(&mut self, node: NodeId) {
        self.network.outdated_nodes.remove(&node);
        // The kernel refuses the connections that a frozen process had not accepted.
        self.resume_process(node);
        let host = self.hosts.entry(node).or_default();
        let is_power_loss = std::mem::take(&mut host.is_power_failing);
        if host.process.is_some() {
            tracing::info!(time = self.scheduler.now.0, %node, is_power_loss, "killed");
        }
        host.disk.halt();
        host.mark_disk.halt();
        let event_loops = host.process.take().into_iter().flat_map(|process| process.event_loops);
        for executor in event_loops.map(|event_loop| event_loop.executor).collect::<Vec<_>>() {
            while executor.take_job().is_some() {}
        }
        self.scheduler.cancel_jobs(node);
        host.disk.resume();
        host.mark_disk.resume();
        host.may_fail = false;
        if is_power_loss {
            host.disk.lose_power(self.scheduler.random.random());
        }
        if host.reboot.is_planned.swap(false, Ordering::Relaxed) || is_power_loss {
            host.mark_disk = MemoryFileSystem::new();
        }
        self.network.disconnect_node(&mut self.scheduler, node, is_power_loss);
    }

    pub fn cut_power(&mut self, node: NodeId) {
        self.get_host(node).is_power_failing = true;
        self.kill_process(node);
    }

    /// Stops the process gracefully, and clears the host's tmpfs when it has ended.
    pub fn reboot_gracefully(&mut self, node: NodeId) {
        let host = self.get_host(node);
        host.reboot.is_planned.store(host.process.is_some(), Ordering::Relaxed);
        self.stop_gracefully(node);
    }

    pub fn stop_gracefully(&mut self, node: NodeId) {
        let now = self.scheduler.now;
        let host = self.hosts.entry(node).or_default();
        let clocks = host.read_clocks(&self.scheduler);
        let Some(process) = host.process.as_mut().filter(|process| process.stop_deadline.is_none())
        else {
            return;
        };
        process.stop_deadline = Some(now + SHUTDOWN_TIMEOUT);
        process
            .event_loops
            .iter_mut()
            .for_each(|event_loop| event_loop.machine.as_state_machine().begin_shutdown(clocks));
        (0..process.event_loops.len())
            .for_each(|lane| self.request_poll(LoopId { node, lane }, now));
    }

    pub fn freeze_process(&mut self, node: NodeId) {
        if let Some(process) = &mut self.get_host(node).process {
            process.deferred_tasks.get_or_insert_default();
        }
    }

    pub fn resume_process(&mut self, node: NodeId) {
        let tasks =
            self.get_host(node).process.as_mut().and_then(|process| process.deferred_tasks.take());
        for (event_loop, task) in tasks.into_iter().flatten() {
            let delay = self.scheduler.draw_duration(Duration::ZERO, Duration::from_millis(1));
            self.scheduler.schedule_task(self.scheduler.now + delay, event_loop, task);
        }
    }

    /// Returns the client of a running gateway process, and schedules its next poll.
    pub fn access_client(&mut self, node: NodeId) -> Option<(&mut ClientCore, Now)> {
        let now = self.scheduler.now;
        self.request_poll(LoopId { node, lane: 0 }, now);
        let host = self.hosts.get_mut(&node)?;
        let clocks = host.read_clocks(&self.scheduler);
        match &mut host.process.as_mut()?.event_loops[0].machine {
            Machine::Client(client) => Some((client, clocks)),
            _ => None,
        }
    }

    fn request_poll(&mut self, id: LoopId, time: MonotonicTime) {
        let process = self.hosts.get_mut(&id.node).and_then(|host| host.process.as_mut());
        let Some(event_loop) = process.map(|process| &mut process.event_loops[id.lane]) else {
            return;
        };
        if event_loop.poll_at.is_none_or(|poll_at| time < poll_at) {
            let time = time.max(self.scheduler.now)
                + Duration::from_micros(self.scheduler.random.random_range(1..60));
            let time = event_loop.poll_at.map_or(time, |poll_at| poll_at.min(time));
            event_loop.poll_at = Some(time);
            self.scheduler.schedule_task(time, id, Task::Poll);
        }
    }

    /// Schedules the jobs and wake-ups that the last step of `node` caused.
    fn collect_effects(&mut self, node: NodeId) {
        let host = &self.hosts[&node];
        let mut woken_loops = Vec::new();
        for (lane, event_loop) in
            host.process.iter().flat_map(|process| &process.event_loops).enumerate()
        {
            while let Some((class, job)) = event_loop.executor.take_job() {
                let factor = match class {
                    JobClass::Commit | JobClass::Foreground | JobClass::Restore => 1,
                    _ => self.scheduler.draw_item(&[1, 4, 16]),
                };
                let duration = self.scheduler.draw_duration(
                    Duration::from_micros(50),
                    factor * host.get_max_write_latency(),
                );
                self.scheduler.schedule_task(
                    self.scheduler.now + duration + host.added_write_latency,
                    LoopId { node, lane },
                    Task::RunJob(job),
                );
            }
            woken_loops.extend(event_loop.executor.take_wakeup().then_some(LoopId { node, lane }));
        }
        woken_loops.into_iter().for_each(|id| self.request_poll(id, self.scheduler.now));
    }

    /// Runs the next task that is due by `deadline`. Returns false once the time is `deadline`.
    pub fn run_step(&mut self, deadline: MonotonicTime) -> Result<bool, Violation> {
        if self.scheduler.now >= self.next_expiry_at {
            self.next_expiry_at = self.scheduler.now + EXPIRY_INTERVAL;
            self.network.expire_connections(&mut self.scheduler);
        }
        let Some((id, task)) = self.scheduler.take_next_task(deadline) else { return Ok(false) };
        let withheld_cpu = self.hosts.get_mut(&id.node).and_then(|host| host.withheld_cpu.as_mut());
        if let Some(end) =
            withheld_cpu.and_then(|cpu| cpu.find_pause_end(&mut self.scheduler, id.lane))
        {
            self.scheduler.schedule_task(end, id, task);
            return Ok(true);
        }
        let _span = tracing::info_span!("step", time = self.scheduler.now.0, node = %id.node, lane = id.lane).entered();
        self.step_count += 1;
        ensure!(
            self.step_count < MAX_STEP_COUNT,
            Liveness,
            "the run exceeded {MAX_STEP_COUNT} steps at {id:?}"
        );
        let Some(process) = &mut self.get_host(id.node).process else {
            if let Task::Deliver(connection) = task {
                self.network.receive_event(&mut self.scheduler, connection, false);
            }
            return Ok(true);
        };
        if let Some(deferred_tasks) = &mut process.deferred_tasks {
            deferred_tasks.push((id, task));
            return Ok(true);
        }
        match task {
            Task::Poll => self.poll_event_loop(id)?,
            Task::Deliver(connection) => self.deliver_events(id, connection)?,
            Task::RunJob(job) => self.run_job(id, job),
        }
        if self.get_host(id.node).disk.is_halted() {
            self.kill_process(id.node);
        }
        self.collect_effects(id.node);
        Ok(true)
    }

    fn run_job(&mut self, id: LoopId, job: Job) {
        let now = self.scheduler.now;
        let host = self.hosts.get_mut(&id.node).expect("the host exists");
        if let Some(disk) = host.limited_disk.filter(|disk| disk.idle_at > now) {
            return self.scheduler.schedule_task(disk.idle_at, id, Task::RunJob(job));
        }
        host.disk.take_io_counts();
        // A yield lets a later WAL write persist first. It would distort a disk with a set speed.
        let has_set_speed = host.limited_disk.is_some() || !host.added_write_latency.is_zero();
        let process = host.process.as_ref().expect("the process runs");
        let should_yield = !has_set_speed && self.step_count.is_multiple_of(4);
        process.event_loops[id.lane].executor.set_yielding(should_yield);
        job();
        if let Some(disk) = &mut host.limited_disk {
            let (size_bytes, operation_count) = host.disk.take_io_counts();
            disk.queue_request(now, size_bytes, operation_count);
        }
        self.request_poll(id, now);
    }

    fn deliver_events(&mut self, id: LoopId, connection: ConnectionId) -> Result<(), Violation> {
        let host = self.hosts.get_mut(&id.node).expect("the host exists");
        let now = host.read_clocks(&self.scheduler);
        let event_loop = &mut host.process.as_mut().expect("the process runs").event_loops[id.lane];
        let mut has_event = false;
        while let Some(event) = self.network.receive_event(&mut self.scheduler, connection, true) {
            tracing::trace!(?event);
            if let Event::Message { peer, message, .. } = &event {
                self.event_detector.observe_message(*peer, id.node, message);
                self.monitor.observe_message(message)?;
                self.session_monitor.observe_message(connection, message)?;
            }
            let network = &mut LoopNetwork {
                network: &mut self.network,
                scheduler: &mut self.scheduler,
                owner: id,
            };
            event_loop.machine.as_state_machine().handle_event(now, event, network);
            has_event = true;
        }
        if has_event {
            self.request_poll(id, now.monotonic);
        }
        Ok(())
    }

    fn poll_event_loop(&mut self, id: LoopId) -> Result<(), Violation> {
        let host = self.hosts.get_mut(&id.node).expect("the host exists");
        let now = host.read_clocks(&self.scheduler);
        let process = host.process.as_mut().expect("the process runs");
        let event_loop = &mut process.event_loops[id.lane];
        if event_loop.poll_at.take_if(|poll_at| *poll_at <= now.monotonic).is_none() {
            return Ok(());
        }
        let network = &mut LoopNetwork {
            network: &mut self.network,
            scheduler: &mut self.scheduler,
            owner: id,
        };
        let deadline = event_loop.machine.as_state_machine().poll(now, network);
        if !host.disk.is_halted() {
            network.flush();
        }
        if let Machine::Lane(lane) = &mut event_loop.machine
            && let Some(error) = lane.take_failure()
        {
            return self.handle_failure(id.node, &error);
        }
        let has_stopped = process.stop_deadline.is_some_and(|stop_deadline| {
            let mut event_loops = process.event_loops.iter_mut();
            now.monotonic >= stop_deadline
                || event_loops.all(|event_loop| event_loop.machine.as_state_machine().is_stopped())
        });
        let deadline = tailfold_protocol::time::select_earliest(deadline, process.stop_deadline);
        if has_stopped {
            self.kill_process(id.node);
        } else if let Some(deadline) = deadline {
            self.request_poll(id, deadline);
        }
        Ok(())
    }
}

/// Jobs and executors refer to each other, so the processes must be ended explicitly.
impl Drop for World {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.hosts
                .keys()
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|node| self.kill_process(node));
        }
    }
}
