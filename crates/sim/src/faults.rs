//! Random faults, each with the later action that ends it.
//!
//! Any number of nodes can crash, freeze or lose power at once. Faults that destroy data or falsify
//! a clock affect only a fixed minority of the log nodes, because no protocol survives more.

use std::{collections::BTreeMap, sync::atomic::Ordering, time::Duration};

use rand::{RngExt, seq::SliceRandom};
use tailfold_protocol::{MonotonicTime, NodeId, Role};
use tailfold_storage::fs::{DiskImage, MemoryFileSystem};

use crate::{
    check::{CLOCK_TOLERANCE, Violation},
    simulation::Simulation,
    traffic::Traffic,
};

macro_rules! define_fault_kinds {
    ($($(#[$attribute:meta])* $kind:ident,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum FaultKind {
            $($(#[$attribute])* $kind,)+
        }

        impl FaultKind {
            pub const ALL: &[Self] = &[$(Self::$kind,)+];
        }
    };
}

define_fault_kinds! {
    Crash,
    /// A crash or power loss within one of the next disk operations, also during a start.
    CrashDuringWrite,
    PowerLoss,
    ClusterCrash,
    ClusterPowerLoss,
    GracefulRestart,
    Freeze,
        /// Freezes a log node until its groups have other leaders. It resumes cut off from them, and
    /// clients read from it at once.
    DeposedLeader,
    /// Cuts one node off from the other servers. Clients still reach it.
    Isolation,
    Partition,
    OneWayPartition,
    ConnectionReset,
    SlowDisk,
    FullDisk,
    WriteError,
    SyncError,
    OldImage,
    EmptiedDisk,
    BitFlip,
    /// Moves a data directory to its other host, whose tmpfs keeps its own marks.
    HostMove,
    ClockJump,
    ArchiveOutage,
    Upgrade,
    MembershipChange,
}

impl FaultKind {
    fn can_destroy_data(self) -> bool {
        matches!(self, Self::OldImage | Self::EmptiedDisk | Self::BitFlip)
    }
}

enum Repair {
    Start(NodeId),
    Resume(NodeId),
    ResumeDeposedLeader(NodeId),
    UnblockPaths(Vec<(NodeId, NodeId)>),
    RestoreDiskSpeed(NodeId),
    FreeDiskSpace(NodeId),
    ReconnectArchive,
}

#[derive(Default)]
pub struct FaultSchedule {
    next_fault_at: Option<MonotonicTime>,
    /// From this time, an acknowledgement triggers the next fault, while its writes are most recent.
    armed_at: Option<MonotonicTime>,
    repairs: Vec<(MonotonicTime, Repair)>,
    unreliable_nodes: Vec<NodeId>,
    images: BTreeMap<NodeId, Vec<DiskImage>>,
    other_mark_disks: BTreeMap<NodeId, MemoryFileSystem>,
    pub counts: BTreeMap<FaultKind, u64>,
    pub deployment_count: u32,
}

impl FaultSchedule {
    /// Returns whether the node's disk can hold a flipped bit that no read has found yet.
    pub fn is_damaged(&self, node: NodeId) -> bool {
        self.unreliable_nodes.contains(&node) && self.counts.contains_key(&FaultKind::BitFlip)
    }

    pub fn handle_acknowledgement(&mut self, now: MonotonicTime) {
        if self.armed_at.is_some_and(|time| time <= now) {
            self.next_fault_at = self.next_fault_at.map(|_| now);
        }
    }

    pub fn get_next_time(&self) -> Option<MonotonicTime> {
        self.repairs.iter().map(|(time, _)| *time).chain(self.next_fault_at).min()
    }
}

fn format_paths(paths: &[(NodeId, NodeId)]) -> String {
    paths.iter().map(|(source, destination)| format!("{source}>{destination} ")).collect()
}

impl Simulation {
    pub fn start_faults(&mut self) {
        let mut nodes = self.world.list_nodes(Role::Log);
        let scheduler = &mut self.world.scheduler;
        nodes.shuffle(&mut scheduler.random);
        let can_shrink = self.profile.fault_kinds.contains(&FaultKind::MembershipChange);
        nodes.truncate(if can_shrink { 1 } else { usize::from(self.profile.replica_count) / 2 });
        self.faults.unreliable_nodes = nodes;
        self.faults.next_fault_at = Some(scheduler.now);
        self.world.network.delay_probability = self.profile.packet_delay_probability;
        let max_skew_us = CLOCK_TOLERANCE.as_micros() as i64 / 2;
        let added_write_latency = Duration::from_millis(scheduler.draw_item(&[0, 0, 10]));
        for host in self.world.hosts.values_mut() {
            host.added_write_latency = added_write_latency;
            host.clock_offset_us = scheduler.random.random_range(-max_skew_us..max_skew_us);
        }
    }

    /// Ends every fault except wrong clocks.
    pub fn stop_faults(&mut self) -> Result<(), Violation> {
        tracing::info!(time = self.world.scheduler.now.0, "ending all faults");
        self.faults.next_fault_at = None;
        self.world.network.delay_probability = 0.0;
        let repairs = std::mem::take(&mut self.faults.repairs);
        repairs.into_iter().try_for_each(|(_, repair)| self.apply_repair(repair))
    }

    /// Runs until the packets that were delayed before [`Self::stop_faults`] have arrived.
    pub fn wait_for_delayed_packets(&mut self) -> Result<(), Violation> {
        self.run_for(self.world.network.last_arrival_at.duration_since(self.world.scheduler.now))
    }

    pub fn apply_due_faults(&mut self) -> Result<(), Violation> {
        let now = self.world.scheduler.now;
        while let Some(position) = self.faults.repairs.iter().position(|(time, _)| *time <= now) {
            let (_, repair) = self.faults.repairs.remove(position);
            self.apply_repair(repair)?;
        }
        if self.faults.next_fault_at.is_some_and(|time| time <= now) {
            let scheduler = &mut self.world.scheduler;
            let gap =
                scheduler.draw_duration(Duration::from_millis(30), self.profile.max_fault_gap);
            self.faults.next_fault_at = Some(now + gap);
            self.faults.armed_at = scheduler.random.random_bool(0.5).then_some(now + gap * 3 / 4);
            let kind = scheduler.draw_item(&self.profile.fault_kinds);
            // A replica that is rejoining has no vote, so it counts toward the failed minority.
            let is_reliable = |node| !self.faults.unreliable_nodes.contains(&node);
            if kind.can_destroy_data() && self.world.monitor.list_rejoining_nodes().any(is_reliable)
            {
                return Ok(());
            }
            for node in &self.faults.unreliable_nodes {
                if self.profile.fault_kinds.contains(&FaultKind::OldImage)
                    && self.world.scheduler.random.random()
                {
                    self.faults
                        .images
                        .entry(*node)
                        .or_default()
                        .push(self.world.get_host(*node).disk.capture_image());
                }
            }
            *self.faults.counts.entry(kind).or_default() += 1;
            self.inject_fault(kind)?;
        }
        Ok(())
    }

    fn apply_repair(&mut self, repair: Repair) -> Result<(), Violation> {
        match repair {
            Repair::Start(node) => {
                let host = self.world.get_host(node);
                if host.may_fail
                    || host.process.as_ref().is_some_and(|process| process.stop_deadline.is_some())
                {
                    self.world.kill_process(node);
                }
                if node.role == Role::Log && self.world.get_host(node).process.is_none() {
                    self.compare_checkpoints(node)?;
                }
                self.start_node(node)?;
            }
            Repair::ReconnectArchive => self.set_archive_outage(false),
            Repair::ResumeDeposedLeader(node) => {
                self.world.resume_process(node);
                self.describe_all_workloads(node);
            }
            Repair::Resume(node) => self.world.resume_process(node),
            Repair::UnblockPaths(paths) => {
                tracing::info!(
                    time = self.world.scheduler.now.0,
                    paths = format_paths(&paths),
                    "unblocking"
                );
                self.world
                    .network
                    .unblock_paths(&mut self.world.scheduler, |path| paths.contains(path));
            }
            Repair::RestoreDiskSpeed(node) => self.world.get_host(node).is_disk_slow = false,
            Repair::FreeDiskSpace(node) => {
                let host = self.world.get_host(node);
                host.disk.set_capacity_bytes(None);
                host.is_disk_full = false;
                self.start_node(node)?;
            }
        }
        Ok(())
    }

    pub fn set_archive_outage(&self, is_down: bool) {
        if let Some(archive) = &self.world.config.archive {
            archive.is_down.store(is_down, Ordering::Relaxed);
        }
    }

    fn schedule_repair(&mut self, repair: Repair) {
        let scheduler = &mut self.world.scheduler;
        let min_delay = Duration::from_millis(scheduler.draw_item(&[1, 200]));
        let time = scheduler.now + scheduler.draw_duration(min_delay, Duration::from_secs(6));
        self.faults.repairs.push((time, repair));
    }

    /// Draws a log node, half of the time a current leader.
    fn draw_log_node(&mut self) -> NodeId {
        let (groups, nodes) = (self.list_groups(), self.world.list_nodes(Role::Log));
        let scheduler = &mut self.world.scheduler;
        let leader = self
            .world
            .monitor
            .find_leader(scheduler.draw_item(&groups))
            .filter(|_| scheduler.random.random());
        leader.map_or_else(|| scheduler.draw_item(&nodes), |leader| leader.get_node())
    }

    fn draw_node(&mut self) -> NodeId {
        let agents = self.world.list_nodes(Role::Agent);
        match self.world.scheduler.random.random_range(0..10) {
            0 => self.world.scheduler.draw_item(&Traffic::CLIENTS),
            1..4 => self.world.scheduler.draw_item(&agents),
            _ => self.draw_log_node(),
        }
    }

    fn list_servers(&self) -> Vec<NodeId> {
        [Role::Log, Role::Agent].map(|role| self.world.list_nodes(role)).concat()
    }

    fn crash_node(&mut self, node: NodeId, is_power_loss: bool) {
        self.world.get_host(node).is_power_failing |= is_power_loss;
        self.world.kill_process(node);
        self.schedule_repair(Repair::Start(node));
    }

    /// Blocks the paths from `side` to the rest of `nodes`, and back unless `is_one_way`.
    pub fn block_paths(
        &mut self,
        side: &[NodeId],
        nodes: &[NodeId],
        is_one_way: bool,
    ) -> Vec<(NodeId, NodeId)> {
        let others = || nodes.iter().filter(|node| !side.contains(node));
        let mut paths: Vec<_> = side
            .iter()
            .flat_map(|source| others().map(|destination| (*source, *destination)))
            .collect();
        if !is_one_way {
            paths.extend(
                paths.clone().into_iter().map(|(source, destination)| (destination, source)),
            );
        }
        paths
            .iter()
            .for_each(|(source, destination)| self.world.network.block_path(*source, *destination));
        paths
    }

    fn inject_partition(&mut self, kind: FaultKind, node: NodeId) {
        let (mut nodes, mut side) = (self.list_servers(), vec![node]);
        if kind != FaultKind::Isolation {
            // Omitted nodes still reach both sides.
            nodes.extend(Traffic::CLIENTS);
            nodes.retain(|_| self.world.scheduler.random.random_bool(0.8));
            side.extend(nodes.iter().filter(|_| self.world.scheduler.random.random_bool(0.3)));
        }
        let paths = self.block_paths(&side, &nodes, kind == FaultKind::OneWayPartition);
        tracing::info!(paths = format_paths(&paths), "blocked");
        self.schedule_repair(Repair::UnblockPaths(paths));
    }

    fn flip_random_bit(&mut self, node: NodeId) {
        let disk = self.world.get_host(node).disk.clone();
        let files: Vec<_> =
            disk.list_files().into_iter().filter(|(_, size_bytes)| *size_bytes > 0).collect();
        if !files.is_empty() {
            let (path, size_bytes) = self.world.scheduler.draw_item(&files);
            let bit_offset = self.world.scheduler.random.random_range(0..8 * size_bytes);
            // Most of a WAL block is padding, and its data is at the start.
            let is_wal = path.extension().is_some_and(|extension| extension == "wal");
            let bit_offset = if is_wal { bit_offset & !(8 * 4096 - 2048) } else { bit_offset };
            tracing::info!(?path, bit_offset, "flipping");
            disk.flip_bit(&path, bit_offset);
        }
    }

    fn inject_fault(&mut self, kind: FaultKind) -> Result<(), Violation> {
        use FaultKind::*;
        let node = match kind {
            OldImage | EmptiedDisk | BitFlip | HostMove | ClockJump => {
                self.world.scheduler.draw_item(&self.faults.unreliable_nodes)
            }
            CrashDuringWrite | DeposedLeader | SlowDisk | FullDisk | WriteError | SyncError => {
                self.draw_log_node()
            }
            _ => self.draw_node(),
        };
        tracing::info!(time = self.world.scheduler.now.0, ?kind, %node, "injecting");
        let disk = self.world.get_host(node).disk.clone();
        let [is_power_loss, should_restart] = self.world.scheduler.random.random::<[bool; 2]>();
        match kind {
            Crash | PowerLoss => self.crash_node(node, kind == PowerLoss),
            ClusterCrash | ClusterPowerLoss => {
                self.list_servers()
                    .into_iter()
                    .for_each(|node| self.crash_node(node, kind == ClusterPowerLoss));
            }
            CrashDuringWrite | WriteError | SyncError => {
                if should_restart {
                    self.world.kill_process(node);
                }
                let host = self.world.get_host(node);
                (host.may_fail, host.is_power_failing) = (true, is_power_loss);
                match kind {
                    WriteError => disk.fail_next_write(),
                    SyncError => disk.fail_next_sync(),
                    _ => disk.halt_after(self.world.scheduler.random.random_range(0..24)),
                }
                self.start_node(node)?;
                self.schedule_repair(Repair::Start(node));
            }
            GracefulRestart => {
                self.world.stop_gracefully(node);
                self.schedule_repair(Repair::Start(node));
            }
            Freeze => {
                self.world.freeze_process(node);
                self.schedule_repair(Repair::Resume(node));
            }
            DeposedLeader => {
                self.world.freeze_process(node);
                let paths = self.block_paths(&[node], &self.list_servers(), false);
                let resume_at = self.world.scheduler.now + Duration::from_secs(1);
                self.faults.repairs.push((resume_at, Repair::ResumeDeposedLeader(node)));
                self.faults
                    .repairs
                    .push((resume_at + Duration::from_millis(300), Repair::UnblockPaths(paths)));
            }
            Isolation | Partition | OneWayPartition => self.inject_partition(kind, node),
            ConnectionReset => {
                self.world.network.reset_connections(&mut self.world.scheduler, node)
            }
            SlowDisk => {
                self.world.get_host(node).is_disk_slow = true;
                self.schedule_repair(Repair::RestoreDiskSpeed(node));
            }
            FullDisk => {
                let free_bytes = self.world.scheduler.draw_item(&[0, 2 << 10, 200 << 10]);
                disk.set_capacity_bytes(Some(disk.get_used_bytes() + free_bytes));
                self.world.get_host(node).is_disk_full = true;
                self.schedule_repair(Repair::FreeDiskSpace(node));
            }
            OldImage | EmptiedDisk => {
                self.crash_node(node, is_power_loss);
                match self.faults.images.get(&node).filter(|_| kind == OldImage) {
                    Some(images) => disk.restore_image(&self.world.scheduler.draw_item(images)),
                    None => disk.restore_image(&DiskImage::default()),
                }
            }
            BitFlip => {
                self.flip_random_bit(node);
                if should_restart {
                    self.crash_node(node, is_power_loss);
                }
            }
            HostMove => {
                self.crash_node(node, false);
                std::mem::swap(
                    &mut self.world.get_host(node).mark_disk,
                    self.faults.other_mark_disks.entry(node).or_default(),
                );
            }
            ClockJump => {
                const HOUR_US: i64 = 3_600_000_000;
                let offset_hours = self.world.scheduler.draw_item(&[-8_760, -1, 0, 1, 8_760]);
                if offset_hours < 0 {
                    self.history.max_time_lag = Duration::MAX;
                }
                let other = self.draw_node();
                for node in [node].into_iter().chain((other.role != Role::Log).then_some(other)) {
                    self.world.get_host(node).clock_offset_us = offset_hours * HOUR_US;
                }
            }
            ArchiveOutage => {
                self.set_archive_outage(true);
                self.schedule_repair(Repair::ReconnectArchive);
            }
            Upgrade => self.start_upgrade(),
            MembershipChange => self.start_membership_change()?,
        }
        Ok(())
    }
}
