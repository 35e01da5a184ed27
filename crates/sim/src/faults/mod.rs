//! Random faults, each with the later action that ends it.
//!
//! Any number of nodes can crash, freeze or lose power at once. Faults that destroy data or falsify
//! a clock affect only a minority of the log nodes, because no protocol survives more.

mod injection;
mod targeting;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{RngExt, seq::SliceRandom};
use tailfold_protocol::{MonotonicTime, NodeId, Role};
use tailfold_storage::fs::{DiskImage, MemoryFileSystem};

use self::targeting::Trigger;
use crate::{
    check::{CLOCK_TOLERANCE, Violation, ensure},
    simulation::{MAX_STALL, Simulation},
    world::Device,
    world::EventKind,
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
    /// A graceful stop, after which the host's tmpfs is empty.
    PlannedReboot,
    Freeze,
    /// Freezes a log node until its groups have other leaders. It resumes cut off from them, and
    /// clients read from it at once.
    DeposedLeader,
    /// Cuts one node off from the other servers. Clients still reach it.
    Isolation,
    /// Cuts a log node off from its peers only, and appends to every workload. Agents and clients
    /// still reach it, so they can see entries that never commit.
    PeerIsolation,
    Partition,
    OneWayPartition,
    ConnectionReset,
    /// Delays some or all of the packets that one node sends.
    SlowNetwork,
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
    OperatorActions,
    MembershipChange,
}

impl FaultKind {
    /// The faults that affect elections, restarts and memberships. Repetition adds weight.
    pub const TARGETED: &[Self] = {
        use FaultKind::*;
        &[
            Crash,
            CrashDuringWrite,
            PowerLoss,
            PowerLoss,
            ClusterCrash,
            ClusterPowerLoss,
            GracefulRestart,
            PlannedReboot,
            PlannedReboot,
            Freeze,
            PeerIsolation,
            Partition,
            Partition,
            OneWayPartition,
            OneWayPartition,
            ConnectionReset,
            SlowDisk,
            OldImage,
            OldImage,
            EmptiedDisk,
            BitFlip,
            HostMove,
            HostMove,
            ClockJump,
            ClockJump,
            MembershipChange,
            MembershipChange,
        ]
    };
}

pub enum Repair {
    Start(NodeId),
    Resume(NodeId),
    ResumeDeposedLeader(NodeId),
    UnblockPaths(Vec<(NodeId, NodeId)>),
    RestoreNetworkSpeed(NodeId),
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
    trigger: Trigger,
    /// The nodes whose data can be destroyed in this round.
    unreliable_nodes: Vec<NodeId>,
    wrong_clock_nodes: Vec<NodeId>,
    images: BTreeMap<NodeId, Vec<DiskImage>>,
    other_mark_disks: BTreeMap<NodeId, MemoryFileSystem>,
    other_host_images: BTreeMap<NodeId, DiskImage>,
    /// Whether the next partition is a single link that stays blocked.
    should_block_link: bool,
    pub counts: BTreeMap<FaultKind, u64>,
    pub trigger_counts: BTreeMap<EventKind, u64>,
    pub deployment_count: u32,
    /// The callback of each change that a client still retries holds a reference.
    pub pending_changes: Arc<()>,
}

impl FaultSchedule {
    /// Keeps only the counts, for a new cluster.
    pub fn forget_hosts(&mut self) {
        let Self { counts, trigger_counts, deployment_count, .. } = std::mem::take(self);
        *self = Self { counts, trigger_counts, deployment_count, ..Self::default() };
    }

    /// Returns whether the node's disk can hold a flipped bit that no read has found yet.
    pub fn is_damaged(&self, node: NodeId) -> bool {
        self.unreliable_nodes.contains(&node) && self.counts.contains_key(&FaultKind::BitFlip)
    }

    pub fn handle_acknowledgement(&mut self, now: MonotonicTime) {
        if self.armed_at.is_some_and(|time| time <= now) {
            self.next_fault_at = self.next_fault_at.map(|_| now);
        }
    }

    /// Leaves `repair` to the next [`Simulation::stop_faults`].
    pub fn defer_repair(&mut self, repair: Repair) {
        self.repairs.push((MonotonicTime(u64::MAX), repair));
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
        // The limits outlast the faults, so that every repair must end within them.
        let links = [None, None, Some(Device::new_link(12_000_000 / 8))];
        let disks = [None, None, Some(Device::new_disk(125_000_000, 3_000))];
        let scheduler = &mut self.world.scheduler;
        let (link, disk) = (scheduler.draw_item(&links), scheduler.draw_item(&disks));
        self.world.limit_bandwidth(link, disk);
        let mut nodes = self.world.list_nodes(Role::Log);
        let scheduler = &mut self.world.scheduler;
        nodes.shuffle(&mut scheduler.random);
        let can_shrink = self.profile.fault_kinds.contains(&FaultKind::MembershipChange);
        nodes.truncate(if can_shrink { 1 } else { usize::from(self.profile.replica_count) / 2 });
        if self.faults.wrong_clock_nodes.is_empty() {
            self.faults.wrong_clock_nodes = nodes.clone();
        }
        // The previous round's damage has been repaired, unless it is a bit that nothing has read.
        if self.faults.unreliable_nodes.is_empty()
            || !self.faults.counts.contains_key(&FaultKind::BitFlip)
        {
            self.faults.unreliable_nodes = nodes;
        }
        self.faults.next_fault_at = Some(scheduler.now);
        self.faults.should_block_link = self.profile.is_targeted;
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

    /// Runs until the changes that were submitted before [`Self::stop_faults`] have ended, and the
    /// packets that were delayed until then have arrived.
    pub fn wait_for_delayed_packets(&mut self) -> Result<(), Violation> {
        let have_ended = self.run_until(2 * MAX_STALL, |simulation| {
            Arc::strong_count(&simulation.faults.pending_changes) == 1
        })?;
        ensure!(have_ended, Liveness, "a client did not end a change within its timeout");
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
            let mut kind = scheduler.draw_item(&self.profile.fault_kinds);
            if self.profile.is_targeted {
                kind = self.select_targeted_kind(kind);
                self.arm_trigger();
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
            Repair::RestoreNetworkSpeed(node) => {
                self.world.network.added_delays.remove(&node);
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
            archive.lock_faults().is_down = is_down;
        }
    }

    fn schedule_repair(&mut self, repair: Repair) {
        let scheduler = &mut self.world.scheduler;
        let min_delay = Duration::from_millis(scheduler.draw_item(&[1, 200]));
        let time =
            scheduler.now + scheduler.draw_duration(min_delay, self.profile.max_repair_delay);
        self.faults.repairs.push((time, repair));
    }
}
