//! Selects the target of each fault and applies it.

use std::time::Duration;

use rand::RngExt;
use tailfold_log::write_bootstrap_marker;
use tailfold_protocol::{NodeId, Role};
use tailfold_storage::fs::DiskImage;

use super::{FaultKind, Repair, format_paths};
use crate::{
    check::Violation, guest::Behavior, kafka, simulation::Simulation, traffic::Traffic,
    world::DATA_DIRECTORY,
};

impl Simulation {
    /// Draws a log node, half of the time a current leader.
    pub fn draw_log_node(&mut self) -> NodeId {
        if let Some(node) = self.draw_event_participant() {
            return node;
        }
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
        if self.kafka.is_some() && self.world.scheduler.random.random_bool(0.4) {
            return self.world.scheduler.draw_item(&kafka::GATEWAYS);
        }
        if self.profile.is_targeted {
            return self.draw_log_node();
        }
        let agents = self.world.list_nodes(Role::Agent);
        match self.world.scheduler.random.random_range(0..10) {
            0 => self.world.scheduler.draw_item(&Traffic::CLIENTS),
            1..4 => self.world.scheduler.draw_item(&agents),
            _ => self.draw_log_node(),
        }
    }

    pub fn list_servers(&self) -> Vec<NodeId> {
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

    /// Blocks about half of the paths from and to `node`, until [`Self::stop_faults`].
    pub fn block_random_paths(&mut self, node: NodeId) {
        for other in self.list_servers() {
            for (source, destination) in [(node, other), (other, node)] {
                if self.world.scheduler.random.random() {
                    self.block_link(source, destination, true);
                }
            }
        }
    }

    /// Blocks one link until [`Self::stop_faults`].
    fn block_link(&mut self, source: NodeId, destination: NodeId, is_one_way: bool) {
        let paths = self.block_paths(&[source], &[destination], is_one_way);
        tracing::info!(paths = format_paths(&paths), "blocked");
        self.faults.defer_repair(Repair::UnblockPaths(paths));
    }

    fn inject_partition(&mut self, kind: FaultKind, node: NodeId) {
        let (mut nodes, mut side) = (self.list_servers(), vec![node]);
        if kind != FaultKind::Isolation {
            // Omitted nodes still reach both sides.
            nodes.extend(Traffic::CLIENTS);
            nodes.extend(self.kafka.iter().flat_map(|_| kafka::NODES));
            nodes.retain(|_| self.world.scheduler.random.random_bool(0.8));
            side.extend(nodes.iter().filter(|_| self.world.scheduler.random.random_bool(0.3)));
        }
        let paths = self.block_paths(&side, &nodes, kind == FaultKind::OneWayPartition);
        tracing::info!(paths = format_paths(&paths), "blocked");
        self.schedule_repair(Repair::UnblockPaths(paths));
    }

    fn inject_peer_isolation(&mut self, node: NodeId) {
        let paths = self.block_paths(&[node], &self.world.list_nodes(Role::Log), false);
        self.schedule_repair(Repair::UnblockPaths(paths));
        for workload in 0..self.profile.workload_count {
            self.append_inputs(Traffic::CLIENTS[0], workload, &[Behavior::EmitOnce]);
        }
    }

    fn replace_disk(&mut self, kind: FaultKind, node: NodeId) {
        let disk = self.world.get_host(node).disk.clone();
        if let (FaultKind::OldImage, Some(images)) = (kind, self.faults.images.get(&node)) {
            let scheduler = &mut self.world.scheduler;
            // Only a recent image can match a mark.
            let is_recent = self.profile.is_targeted && scheduler.random.random();
            let first_index = if is_recent { images.len().saturating_sub(2) } else { 0 };
            return disk.restore_image(&scheduler.draw_item(&images[first_index..]));
        }
        disk.restore_image(&DiskImage::default());
        if kind == FaultKind::OldImage {
            // The oldest image is the directory with which the cluster was created. A full or
            // failing disk stays empty.
            write_bootstrap_marker(&disk, DATA_DIRECTORY.as_ref()).ok();
        }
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

    /// Makes one of the next disk operations of `node` fail or halt.
    fn arm_disk_failure(&mut self, kind: FaultKind, node: NodeId, is_power_loss: bool) {
        let disk = self.world.get_host(node).disk.clone();
        let host = self.world.get_host(node);
        (host.may_fail, host.is_power_failing) = (true, is_power_loss);
        match kind {
            FaultKind::WriteError => disk.fail_next_write(),
            FaultKind::SyncError => disk.fail_next_sync(),
            _ => disk.halt_after(self.world.scheduler.random.random_range(0..24)),
        }
    }

    /// Gives a wrong clock to the log node `node`, and sometimes to an agent or a client as well.
    fn inject_clock_jump(&mut self, node: NodeId) {
        const HOUR_US: i64 = 3_600_000_000;
        let offset_hours = self.world.scheduler.draw_item(&[-8_760, -1, 0, 1, 8_760]);
        tracing::info!(offset_hours, "setting the clock");
        let other = self.draw_node();
        for node in [node].into_iter().chain((other.role != Role::Log).then_some(other)) {
            self.world.get_host(node).clock_offset_us = offset_hours * HOUR_US;
        }
    }

    pub(super) fn inject_fault(&mut self, kind: FaultKind) -> Result<(), Violation> {
        use FaultKind::*;
        let node = match kind {
            ClockJump => self.world.scheduler.draw_item(&self.faults.wrong_clock_nodes),
            OldImage | EmptiedDisk | BitFlip | HostMove => {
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
                self.arm_disk_failure(kind, node, is_power_loss);
                self.start_node(node)?;
                self.schedule_repair(Repair::Start(node));
            }
            GracefulRestart => {
                self.world.stop_gracefully(node);
                self.schedule_repair(Repair::Start(node));
            }
            PlannedReboot => {
                self.world.reboot_gracefully(node);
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
            // The group continues, while two of its replicas learn nothing from each other.
            Partition | OneWayPartition if std::mem::take(&mut self.faults.should_block_link) => {
                let peer = self.draw_log_node();
                self.block_link(node, peer, kind == OneWayPartition);
            }
            Isolation | Partition | OneWayPartition => self.inject_partition(kind, node),
            PeerIsolation => self.inject_peer_isolation(node),
            ConnectionReset => {
                self.world.network.reset_connections(&mut self.world.scheduler, node)
            }
            SlowNetwork => {
                let delay = Duration::from_millis(self.world.scheduler.draw_item(&[40, 120, 200]));
                let probability = self.world.scheduler.draw_item(&[0.05, 1.0]);
                self.world.network.added_delays.insert(node, (delay, probability));
                self.schedule_repair(Repair::RestoreNetworkSpeed(node));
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
                self.replace_disk(kind, node);
            }
            BitFlip => {
                self.flip_random_bit(node);
                if should_restart {
                    self.crash_node(node, is_power_loss);
                }
            }
            HostMove => {
                self.crash_node(node, false);
                if self.profile.is_targeted
                    && let Some(image) =
                        self.faults.other_host_images.insert(node, disk.capture_image())
                    && self.world.scheduler.random.random()
                {
                    tracing::info!("restoring the image that this host last had");
                    disk.restore_image(&image);
                }
                std::mem::swap(
                    &mut self.world.get_host(node).mark_disk,
                    self.faults.other_mark_disks.entry(node).or_default(),
                );
            }
            ClockJump => self.inject_clock_jump(node),
            ArchiveOutage => {
                self.set_archive_outage(true);
                self.schedule_repair(Repair::ReconnectArchive);
            }
            OperatorActions => self.start_operator_actions(),
            Upgrade => self.start_upgrade(),
            MembershipChange => self.start_membership_change()?,
        }
        Ok(())
    }
}
