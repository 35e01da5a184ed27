//! The loss of a whole cluster, and its restore from the backup.
//!
//! A round records every change of its archive. Afterward, when its whole history is known, the
//! backup is restored as it was after each of those changes. One of them starts the next cluster.

use std::{sync::Arc, time::Duration};

use rand::RngExt;
use tailfold_log::{read_source_map, read_source_shard};
use tailfold_protocol::{
    GroupId, InputOffset, Role, Timestamp,
    backup::{BackupRequest, BackupStatus, Period},
    cluster::ClusterMap,
    message::{Request, Response},
};
use tailfold_storage::{
    Archive, MemoryArchive, Query, ReadResult, RestoreError, RestorePlan, Storage, StorageError,
    fs::MemoryFileSystem,
};

use crate::{
    check::{CLOCK_TOLERANCE, Check, Tails, Violation, ensure, fail},
    simulation::{MAX_STALL, OBSERVER, Simulation},
    traffic::{APP, Traffic},
    world::{ProcessConfig, RecordingArchive, Scheduler, World},
};

const EARLIER_TIME_PROBABILITY: f64 = 0.25;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Gives a cluster an archive of its own.
pub fn create_archive(config: &mut ProcessConfig, scheduler: &mut Scheduler) {
    let archive = config.archive.insert(Arc::default()).clone();
    let failure_probability = scheduler.draw_item(&[0.0, 0.01, 0.05]);
    let recorder = RecordingArchive::new(archive, failure_probability, scheduler.random.random());
    config.recorder = Some(recorder.into());
    config.store.backup_buffer_bytes = scheduler.draw_item(&[8 << 10, 1 << 20]);
    config.store.restore_window = Duration::from_secs(scheduler.draw_item(&[1, 4, 1_000]));
    config.store.archive_deletion_delay = Duration::from_secs(scheduler.draw_item(&[10, 1_000]));
}

/// A backup as it was after one change, and what a restore to one time holds.
#[derive(Clone)]
struct RestorePoint {
    time: Timestamp,
    archives: Vec<Arc<dyn Archive>>,
    map: Arc<ClusterMap>,
    /// By workload.
    tails: Vec<Tails>,
}

fn convert_error(error: RestoreError) -> Violation {
    Violation { check: Check::Durability, detail: format!("a restore failed: {error}") }
}

impl Simulation {
    /// Replaces the cluster, whose history must be completely known, with a restored one.
    pub(crate) fn restore_cluster(&mut self) -> Result<(), Violation> {
        self.stop_faults()?;
        let complete_time = self.wait_for_backup()?;
        let points = self.restore_every_step()?;
        let last =
            points.iter().max_by_key(|point| point.time).filter(|last| last.time >= complete_time);
        let is_complete = last.is_some_and(|last| {
            let mut pairs = last.tails.iter().zip(&self.history.workloads);
            pairs.all(|(tails, history)| tails.output == history.tails.output)
        });
        ensure!(is_complete, Durability, "the backup lacks what was committed at {complete_time}");
        let point = self.world.scheduler.draw_item(&points);
        self.start_restored_cluster(point)
    }

    /// Requires the backup to pass everything that is committed, and to be intact. Returns that time.
    fn wait_for_backup(&mut self) -> Result<Timestamp, Violation> {
        let time = self.get_true_time().saturating_add(CLOCK_TOLERANCE);
        let deadline = self.world.scheduler.now + 2 * MAX_STALL;
        loop {
            let mut statuses: Vec<BackupStatus> = Vec::new();
            for group in self.list_groups() {
                match self
                    .require_response(group, Request::Backup(BackupRequest::Verify { time }))?
                {
                    Response::Backup(Some(status)) => statuses.push(*status),
                    other => fail!(Liveness, "group {group} has no backup: {other:?}"),
                }
            }
            let results = statuses.iter().filter_map(|status| status.verification.as_ref());
            let damage: Vec<_> =
                results.clone().flat_map(|result| &result.damaged_objects).collect();
            ensure!(damage.is_empty(), Durability, "the backup is damaged: {damage:?}");
            let period =
                Period::intersect_all(statuses.iter().map(|status| status.restorable_period));
            if period.is_some_and(|period| period.end >= time)
                && results.filter(|result| result.started_at >= time).count() == statuses.len()
            {
                return Ok(time);
            }
            let now = self.world.scheduler.now;
            ensure!(now < deadline, Liveness, "the backup does not reach {time}: {statuses:?}");
            self.run_for(POLL_INTERVAL)?;
        }
    }

    /// Once a backup is restorable, no change may move its latest time back.
    fn restore_every_step(&mut self) -> Result<Vec<RestorePoint>, Violation> {
        let recorder = self.world.config.recorder.as_ref().expect("the variant has a recorder");
        let (mut archive, mut points) = (Arc::<MemoryArchive>::default(), Vec::new());
        let (mut latest_time, shard_count) = (None, self.profile.shard_count);
        for (name, content) in recorder.take_changes() {
            let mut objects = archive.objects.lock().clone();
            objects.remove(&name);
            objects.extend(content.map(|content| (name.clone(), content)));
            archive = Arc::new(MemoryArchive { objects: objects.into(), ..Default::default() });
            let plan = match RestorePlan::plan_restore(&*archive, shard_count, None) {
                Err(RestoreError::Incomplete { .. } | RestoreError::NoCommonTime { .. })
                    if latest_time.is_none() =>
                {
                    continue;
                }
                Ok(plan) if Some(plan.time) >= latest_time => plan,
                other => {
                    fail!(Durability, "{name} changed the plan from {latest_time:?} to {other:?}")
                }
            };
            latest_time = Some(plan.time);
            points.push(self.check_restore(&archive, plan)?);
            if !self.world.scheduler.random.random_bool(EARLIER_TIME_PROBABILITY) {
                continue;
            }
            let age = self.world.scheduler.draw_duration(Duration::from_millis(10), MAX_STALL);
            match RestorePlan::plan_restore(
                &*archive,
                shard_count,
                Some(plan.time.saturating_sub(age)),
            ) {
                Err(RestoreError::TooEarly { requested, period }) if requested < period.start => {}
                Err(RestoreError::NotCovered { .. } | RestoreError::NoCommonTime { .. }) => {}
                earlier_plan => {
                    points.push(self.check_restore(&archive, earlier_plan.map_err(convert_error)?)?)
                }
            }
        }
        self.history.restored_backup_count += points.len() as u64;
        Ok(points)
    }

    fn check_restore(
        &self,
        archive: &Arc<MemoryArchive>,
        plan: RestorePlan,
    ) -> Result<RestorePoint, Violation> {
        let (config, time) = (&self.world.config, plan.time);
        let ancestors = config.sources.iter().filter(|_| plan.needs_ancestors);
        let mut archives: Vec<Arc<dyn Archive>> = vec![archive.clone()];
        archives.extend(ancestors.flat_map(|(_, archives)| archives).cloned());
        let storage = Storage::new(config.store.clone(), Arc::new(MemoryFileSystem::new()))
            .with_sources(time, archives.clone());
        let (map, tails) = (
            read_source_map(&storage).map_err(convert_error)?,
            vec![Tails::default(); self.traffic.keys.len()],
        );
        let mut point = RestorePoint { time, archives, map: map.clone(), tails };
        map.list_shards().try_for_each(|shard| self.check_shard(&storage, shard, &mut point))?;
        Ok(point)
    }

    /// Requires exactly the inputs up to the restored time, and no deployment without its cause.
    fn check_shard(
        &self,
        storage: &Storage,
        shard: GroupId,
        point: &mut RestorePoint,
    ) -> Result<(), Violation> {
        let ((state, store), time) =
            (read_source_shard(storage, shard).map_err(convert_error)?, point.time);
        let latest = point.map.applications.first().map(|app| app.latest_deployment);
        let is_consistent = state.get_latest_deployment(APP) <= latest.unwrap_or_default();
        ensure!(
            is_consistent,
            Durability,
            "shard {shard} is ahead of the metadata group at {time}"
        );
        let keys = self.traffic.keys.iter().enumerate();
        for (workload, key) in keys.filter(|(workload, _)| self.locate_shard(*workload) == shard) {
            let (mut first, mut actual) = (InputOffset(0), Vec::new());
            if let Some(index) = state.find_workload(APP, key) {
                let read_inputs = |from| {
                    store
                        .plan_read(Query::Inputs { workload: index, from, limit: u32::MAX })
                        .execute()
                };
                if let Err(StorageError::Trimmed { first: retained, .. }) = read_inputs(first) {
                    first = InputOffset(retained);
                }
                let Ok(ReadResult::Inputs(inputs)) = read_inputs(first) else {
                    fail!(Durability, "{key} is unreadable at {time}: {:?}", read_inputs(first));
                };
                for input in inputs.iter().flatten() {
                    let id = input.data.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
                    actual.push((id.unwrap_or(u64::MAX), input.timestamp));
                }
                let stored = &state.workloads[index];
                point.tails[workload] =
                    Tails { input: stored.input_tail, output: stored.position.output_tail };
            }
            let known =
                self.history.workloads[workload].inputs.range(first..).map(|(_, input)| *input);
            let expected: Vec<_> = known.filter(|(_, timestamp)| *timestamp <= time).collect();
            ensure!(
                actual == expected,
                Durability,
                "{key} has {actual:?} at {time}, expected {expected:?}"
            );
        }
        Ok(())
    }

    fn start_restored_cluster(&mut self, point: RestorePoint) -> Result<(), Violation> {
        tracing::info!(time = %point.time, "restoring the cluster");
        self.history.rewind_inputs(point.time);
        for (workload, tails) in point.tails.into_iter().enumerate() {
            let history = &mut self.history.workloads[workload];
            history.outputs.split_off(&tails.output);
            history.tails = tails;
            self.traffic.rewind_subscribers(workload, tails.output);
        }
        let mut scheduler = Scheduler::new(self.world.scheduler.random.random());
        scheduler.now = self.world.scheduler.now;
        let mut config = self.profile.draw_process_config(&mut scheduler);
        create_archive(&mut config, &mut scheduler);
        config.initial_map = ClusterMap::clone(&config.initial_map).succeed_map(&point.map).into();
        config.sources = Some((point.time, point.archives));
        let map = config.initial_map.clone();
        let max_latency = self.world.network.max_latency;
        self.world = World::new(scheduler, config);
        self.world.network.max_latency = max_latency;
        self.faults.forget_hosts();
        let nodes = [Role::Log, Role::Agent].map(|role| map.list_nodes(role).map(|(node, _)| node));
        let mut nodes = nodes.into_iter().flatten().chain(Traffic::CLIENTS);
        self.world.start_process(OBSERVER)?;
        nodes.try_for_each(|node| self.start_node(node))?;
        self.require_progress()?;
        if self.profile.variant.has_transfers() {
            // The restored time can precede the first deployment.
            self.deploy_transfers()?;
        }
        self.require_convergence()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Variant, profile::Profile};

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
        let changes = simulation.world.config.recorder.as_ref().unwrap().take_changes();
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
