//! The loss of a whole cluster, and its restore from the backup.
//!
//! A round records every change of its bucket. Afterward, when its whole history is known, the backup
//! is restored as it was after some of those changes. One of them starts the next cluster, with the
//! production code of `init` and of a node's start. Meanwhile nodes crash, the source fails, and the
//! operator can abandon the cluster and restore again, or delete the source when the manual permits it.

#[cfg(test)]
mod added_archive_tests;
#[cfg(test)]
mod archive_tests;
mod points;
mod status;
#[cfg(test)]
mod verification_tests;

use std::{collections::BTreeMap, time::Duration};

use rand::RngExt;
use tailfold_protocol::{
    NodeId, Role, Timestamp, backup::BackupRequest, cluster::ClusterMap,
    restore_pause::RestorePhase,
};

use self::{
    points::{RestorePoint, convert_error, prepare_restore},
    status::POLL_INTERVAL,
};
use crate::{
    check::{Violation, ensure},
    simulation::{MAX_STALL, OBSERVER, Simulation},
    traffic::Traffic,
    world::{Bucket, Objects, ProcessConfig, Scheduler, World},
};

/// A node's restore makes fewer changes to its disk, and fewer reads of the source.
const MAX_RESTORE_OPERATION_COUNT: u64 = 512;

#[derive(Default)]
pub struct Restores {
    /// The bucket at the start of the current cluster.
    initial_objects: Objects,
    /// When the clocks of the current cluster were set back, and by how much.
    clock_correction: Option<(Timestamp, Duration)>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Restores {
    fn count_event(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }
}

pub fn configure_backup(config: &mut ProcessConfig, bucket: Bucket, scheduler: &mut Scheduler) {
    bucket.fail_changes(scheduler.draw_item(&[0.0, 0.01, 0.05]), scheduler.random.random());
    config.archive = Some(bucket);
    config.store.backup_buffer_bytes = scheduler.draw_item(&[8 << 10, 1 << 20]);
    config.store.restore_window = Duration::from_secs(scheduler.draw_item(&[1, 4, 1_000]));
    config.store.archive_deletion_delay = Duration::from_secs(scheduler.draw_item(&[10, 1_000]));
}

impl Simulation {
    fn get_bucket(&self) -> &Bucket {
        self.world.config.archive.as_ref().expect("the variant has an archive")
    }

    fn draw_event(&mut self, name: &'static str, probability: f64) -> bool {
        let is_drawn = self.world.scheduler.random.random_bool(probability);
        if is_drawn {
            tracing::info!(time = self.world.scheduler.now.0, name, "injecting");
            self.restores.count_event(name);
        }
        is_drawn
    }

    /// Sometimes sets the clocks of all hosts back, for the rest of this cluster's life.
    pub(crate) fn set_clocks_back(&mut self) {
        if self.profile.variant.has_restores() && self.draw_event("clock corrections", 0.25) {
            let step = Duration::from_secs(self.world.scheduler.draw_item(&[3, 600]));
            self.history.max_time_lag += step;
            self.restores.clock_correction = Some((self.get_true_time(), step));
            self.world.set_clocks_back(step);
        }
    }

    /// Returns the time that the shards must have about reached: after a correction of the clocks,
    /// it runs at half speed.
    pub(crate) fn estimate_shard_time(&self) -> Timestamp {
        let now = self.get_true_time();
        let lag = self
            .restores
            .clock_correction
            .map(|(time, step)| step.min(now.duration_since(time) / 2));
        now.saturating_sub(lag.unwrap_or_default())
    }

    /// Replaces the cluster, whose history must be completely known, with a restored one.
    pub(crate) fn restore_cluster(&mut self) -> Result<(), Violation> {
        self.stop_faults()?;
        self.get_bucket().lock_faults().blocks_copies = false;
        if self.world.config.restore.is_some()
            && self.draw_event("late deletions of the source", 0.7)
        {
            self.delete_source()?;
        }
        let outage_duration = Duration::from_secs(self.world.scheduler.draw_item(&[0, 0, 3]));
        self.set_archive_outage(!outage_duration.is_zero());
        self.require_progress()?;
        self.require_true_age(outage_duration)?;
        self.verify_histories()?;

        let (complete_time, backup) = self.verify_backup()?;
        let periods = backup.list_restorable_periods();
        if periods.len() > 1 {
            self.restores.count_event("backups with several periods");
        }
        self.restore_reported_periods(&periods, self.get_true_time())?;
        let points = self.restore_after_changes()?;
        let is_complete = points.last().is_some_and(|last| {
            let mut pairs = last.tails.iter().zip(&self.history.workloads);
            last.restore.config.time >= complete_time
                && pairs.all(|(tails, history)| tails.output == history.tails.output)
        });
        ensure!(is_complete, Durability, "the backup lacks what was committed at {complete_time}");

        let point = self.world.scheduler.draw_item(&points);
        self.create_restored_cluster(point)?;
        while self.draw_event("repeated restores", 0.25) {
            self.repeat_restore()?;
        }
        self.start_restored_service(true)
    }

    /// Destroys the new cluster at about the time of its first backup, and restores from the same URL.
    fn repeat_restore(&mut self) -> Result<(), Violation> {
        let duration =
            self.world.scheduler.draw_duration(Duration::from_millis(200), Duration::from_secs(3));
        self.run_for(duration)?;
        let bucket = Bucket::new(self.get_bucket().copy_objects(), self.get_bucket().cluster_index);
        let first = self.world.config.restore.clone().expect("the cluster is restored");
        let mut restore = prepare_restore(&bucket, None).map_err(convert_error)?;
        if !restore.skipped_cluster_ids.is_empty() {
            self.restores.count_event("restores that skipped a failed one");
        }
        if restore.config.sources[0].cluster_id != bucket.get_cluster_id() {
            ensure!(
                restore.config.sources[0] == first.sources[0],
                Durability,
                "{restore:?} is not from {first:?}"
            );
            // The history after the first attempt's time is forgotten.
            restore = points::prepare_restore_again(&bucket, &first).map_err(convert_error)?;
        }
        let point = self.check_restore(&bucket, restore)?;
        self.create_restored_cluster(point)
    }

    /// Starts the log nodes of a new cluster.
    fn create_restored_cluster(&mut self, point: RestorePoint) -> Result<(), Violation> {
        let RestorePoint { objects, restore, tails } = point;
        tracing::info!(time = %restore.config.time, "restoring the cluster");
        self.history.rewind_inputs(restore.config.time);
        for (workload, tails) in tails.into_iter().enumerate() {
            let history = &mut self.history.workloads[workload];
            history.outputs.split_off(&tails.output);
            history.tails = tails;
            self.traffic.rewind_subscribers(workload, tails.output);
        }
        let mut scheduler = Scheduler::new(self.world.scheduler.random.random());
        scheduler.now = self.world.scheduler.now;
        scheduler.skipped_time = self.world.scheduler.skipped_time;
        let mut config = self.profile.draw_process_config(&mut scheduler);
        let bucket = Bucket::new(objects.clone(), self.get_bucket().cluster_index + 1);
        configure_backup(&mut config, bucket, &mut scheduler);
        let mut map = ClusterMap::clone(&config.initial_map).succeed_map(&restore.source_map);
        if self.profile.variant.has_payments() {
            map.start_restore_pause(restore.config.time, RestorePhase::Paused);
            self.payments.record_restore(restore.config.time);
        } else if self.profile.variant.has_transfers() || self.profile.variant.has_imports() {
            map.start_restore_pause(restore.config.time, RestorePhase::Paused);
        }
        map.legal_holds.needs_confirmation = self.profile.variant.has_accounts();
        self.accounts.record_restore(restore.config.time);
        config.initial_map = map.into();
        (config.restore, self.restores.initial_objects) = (Some(restore.config), objects);
        let max_latency = self.world.network.max_latency;
        self.world = World::new(scheduler, config);
        self.world.network.max_latency = max_latency;
        self.faults.forget_hosts();
        self.restores.clock_correction = None;
        let blocks_copies = self.draw_event("slow copies from the source", 0.3);
        self.get_bucket().lock_faults().blocks_copies = blocks_copies;
        let nodes = self.world.list_nodes(Role::Log);
        if self.draw_event("outages during the restore of every node", 0.15) {
            self.get_bucket().lock_faults().fails_source_shards = true;
            for &node in &nodes {
                self.world.get_host(node).may_fail = true;
                self.world.start_process(node)?;
                self.world.kill_process(node);
            }
            self.get_bucket().lock_faults().fails_source_shards = false;
        }
        nodes.into_iter().try_for_each(|node| self.restore_node(node))
    }

    /// Starts a log node, after some starts that a crash or an outage of the source can interrupt.
    fn restore_node(&mut self, node: NodeId) -> Result<(), Violation> {
        while self.world.scheduler.random.random_bool(0.4) {
            let random = &mut self.world.scheduler.random;
            let max_count = MAX_RESTORE_OPERATION_COUNT >> random.random_range(0..4);
            let (operation_count, [is_outage, is_power_loss]) =
                (random.random_range(0..max_count), random.random());
            let host = self.world.get_host(node);
            (host.may_fail, host.is_power_failing) = (true, is_power_loss);
            match is_outage {
                true => {
                    self.get_bucket().lock_faults().failing_source_reads = operation_count..u64::MAX
                }
                false => host.disk.halt_after(operation_count),
            }
            self.world.start_process(node)?;
            if self.world.get_host(node).process.is_none() {
                self.restores.count_event("interrupted restores of a node");
            }
            self.world.kill_process(node);
        }
        // A start outlasts a short outage.
        let first_read = self.world.scheduler.random.random_range(0..MAX_RESTORE_OPERATION_COUNT);
        self.get_bucket().lock_faults().failing_source_reads = first_read..first_read + 8;
        self.world.start_process(node)?;
        self.get_bucket().lock_faults().failing_source_reads = 0..0;
        Ok(())
    }

    fn start_restored_service(&mut self, may_delete_source: bool) -> Result<(), Violation> {
        let map = self.world.config.initial_map.clone();
        let agents = map.list_nodes(Role::Agent).map(|(node, _)| node);
        self.world.start_process(OBSERVER)?;
        agents.chain(Traffic::CLIENTS).try_for_each(|node| self.start_node(node))?;
        if self.profile.variant.has_payments() {
            self.run_restore_pause()?;
        } else if self.profile.variant.has_transfers() {
            self.run_paused_transfers()?;
        } else if self.profile.variant.has_tables() {
            self.deploy_tables()?;
        } else if self.profile.variant.has_imports() {
            self.continue_imports()?;
        } else if self.profile.variant.has_accounts() {
            self.deploy_accounts()?;
        }
        // This node has not copied its files when the operator deletes the source.
        let mut absent_node = None;
        if may_delete_source && self.draw_event("early deletions of the source", 0.3) {
            self.get_bucket().lock_faults().failing_source_reads = 0..u64::MAX;
            self.require_convergence()?;
            let node = self.world.scheduler.draw_item(&self.world.list_nodes(Role::Log));
            self.world.kill_process(*absent_node.insert(node));
            self.get_bucket().lock_faults().failing_source_reads = 0..0;
        }
        self.require_progress()?;
        if let Some(node) = absent_node {
            self.traffic.next_operation_at = Some(self.world.scheduler.now);
            self.get_bucket().lock_faults().blocks_copies = false;
            self.delete_source()?;
            let duration = self.world.scheduler.draw_duration(POLL_INTERVAL, MAX_STALL);
            self.run_for(duration)?;
            self.start_node(node)?;
        }
        self.require_convergence()
    }

    /// Deletes the source as soon as nothing is left to copy, and then requires an intact backup.
    fn delete_source(&mut self) -> Result<(), Violation> {
        self.restart_log_node_sometimes("restarts during the copy")?;
        let deadline = self.world.scheduler.now + 2 * MAX_STALL;
        while let backup = self.request_backup(BackupRequest::GetStatus)?
            && let inherited_bytes =
                backup.groups.values().map(|status| status.inherited_bytes).sum::<u64>()
            && let file_count = self.count_remote_files()?
            && inherited_bytes + file_count > 0
        {
            let is_in_time = self.world.scheduler.now < deadline;
            ensure!(
                is_in_time,
                Liveness,
                "inherited_bytes={inherited_bytes}, remote_file_count={file_count}"
            );
            self.run_for(POLL_INTERVAL)?;
        }
        self.get_bucket().delete_sources();
        let time = self.start_verification()?;
        self.restart_log_node_sometimes("restarts during a verification")?;
        self.wait_for_verification(time).map(drop)
    }

    /// Does nothing while a log node is down.
    fn restart_log_node_sometimes(&mut self, event: &'static str) -> Result<(), Violation> {
        let nodes = self.world.list_nodes(Role::Log);
        if nodes.iter().any(|node| self.world.get_host(*node).process.is_none())
            || !self.draw_event(event, 0.5)
        {
            return Ok(());
        }
        let duration = self.world.scheduler.draw_duration(POLL_INTERVAL / 10, 5 * POLL_INTERVAL);
        self.run_for(duration)?;
        let node = self.world.scheduler.draw_item(&nodes);
        self.world.kill_process(node);
        self.start_node(node)
    }

    /// Of the replicas that answer.
    fn count_remote_files(&mut self) -> Result<u64, Violation> {
        let mut file_count = 0;
        for group in self.list_groups() {
            for node in self.world.list_nodes(Role::Log) {
                let status = self.fetch_replica_status(group, node)?;
                file_count += status.map_or(0, |status| status.remote_file_count);
            }
        }
        Ok(file_count)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tailfold_protocol::GroupId;

    use super::*;
    use crate::{Variant, profile::Profile};

    #[test]
    fn a_leader_whose_clock_was_not_set_back_reports_the_lead_of_the_log() {
        let mut scheduler = Scheduler::new(0);
        let profile = Profile { variant: Variant::Restore, ..Profile::generate(&mut scheduler) };
        let mut simulation = Simulation::start(profile, scheduler).unwrap();
        simulation.run_for(MAX_STALL).unwrap();
        simulation.world.set_clocks_back(Duration::from_secs(600));
        let (shard, world) = (GroupId(0), &mut simulation.world);
        world.get_host(world.monitor.find_leader(shard).unwrap().get_node()).clock_offset_us = 0;
        simulation.run_for(Duration::from_secs(4)).unwrap();
        let backup = simulation.request_backup(BackupRequest::GetStatus).unwrap();
        let lead = backup.groups[&shard].time_lead;
        assert!(lead.abs_diff(Duration::from_secs(598)) < Duration::from_secs(1), "{lead:?}");
    }

    #[test]
    fn followers_archive_segments_without_uploading_them() {
        let mut scheduler = Scheduler::new(0);
        let profile = Profile {
            variant: Variant::Restore,
            short_audit_horizon: None,
            ..Profile::generate(&mut scheduler)
        };
        let mut simulation = Simulation::start(profile, scheduler).unwrap();
        simulation.traffic.next_operation_at = Some(simulation.world.scheduler.now);
        simulation.run_for(MAX_STALL).unwrap();
        let changes = simulation.get_bucket().take_changes();
        let uploads: Vec<_> = changes
            .iter()
            .map(|(name, _)| name)
            .filter(|name| name.ends_with(".segment"))
            .collect();
        let segment_count = BTreeSet::from_iter(&uploads).len();
        // A leader repeats an upload whose response was lost.
        assert!(segment_count >= 10 && uploads.len() < segment_count * 3 / 2, "{uploads:?}");
        for node in simulation.world.config.initial_map.shards[0].replicas.clone() {
            let files = simulation.world.get_host(node).disk.list_files();
            assert!(
                files.iter().any(|(path, _)| path.extension().is_some_and(|name| name == "stub"))
            );
        }
    }
}
