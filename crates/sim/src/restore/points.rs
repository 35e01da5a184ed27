//! Restores the backup as it was after a change of the bucket, and compares it with the history.

use std::{sync::Arc, time::Duration};

use rand::{RngExt, seq::index::sample};
use tailfold_backup::{RestoreError, RestorePlan, open_sources};
use tailfold_log::{PreparedRestore, RestoreRequest, prepare_restore_with, read_source_shard};
use tailfold_protocol::{
    GroupId, InputOffset, Timestamp,
    backup::{Period, RestoreConfig},
};
use tailfold_storage::{
    ArchiveOpener, Query, ReadResult, Storage, StorageError, fs::MemoryFileSystem,
};

use crate::{
    check::{Check, Tails, Violation, ensure, fail},
    simulation::{MAX_STALL, Simulation},
    traffic::APP,
    world::{Bucket, Objects, get_archive_config},
};

/// The number of a round's changes after which every group is restored.
const RESTORED_CHANGE_COUNT: usize = 4;
/// About one round in this many restores after every change, which finds a briefly invalid backup.
const EXHAUSTIVE_ROUND_INTERVAL: usize = 10;

/// The bucket after one change, and what a restore to one time holds.
#[derive(Clone)]
pub(super) struct RestorePoint {
    pub objects: Objects,
    pub restore: PreparedRestore,
    /// By workload.
    pub tails: Vec<Tails>,
}

pub(super) fn convert_error(error: impl Into<RestoreError>) -> Violation {
    Violation { check: Check::Durability, detail: format!("a restore failed: {}", error.into()) }
}

/// Only the latest time is left to the catalog, because an earlier cluster can cover another one.
pub(super) fn prepare_restore(
    bucket: &Bucket,
    time: Option<Timestamp>,
) -> Result<PreparedRestore, RestoreError> {
    let cluster_id = time.map(|_| bucket.get_cluster_id());
    prepare_restore_with(
        bucket,
        &RestoreRequest { archive: get_archive_config(), cluster_id, time },
    )
}

/// Selects the source and the time of `first`.
pub(super) fn prepare_restore_again(
    bucket: &Bucket,
    first: &RestoreConfig,
) -> Result<PreparedRestore, RestoreError> {
    let (cluster_id, time) = (Some(first.sources[0].cluster_id.clone()), Some(first.time));
    prepare_restore_with(
        bucket,
        &RestoreRequest { archive: get_archive_config(), cluster_id, time },
    )
}

impl Simulation {
    /// Repeats the changes of the cluster's bucket. Once its backup is restorable, none may move the
    /// latest time back. Returns the restores after a few of them, and last that after the final one.
    pub(super) fn restore_after_changes(&mut self) -> Result<Vec<RestorePoint>, Violation> {
        let changes = self.get_bucket().take_changes();
        let initial_objects = std::mem::take(&mut self.restores.initial_objects);
        let bucket = Bucket::new(initial_objects, self.get_bucket().cluster_index);
        let archive = bucket
            .open_archive(&get_archive_config(), &bucket.get_cluster_id())
            .map_err(convert_error)?;
        let (random, change_count) = (&mut self.world.scheduler.random, changes.len());
        let restored_indexes =
            sample(random, change_count, RESTORED_CHANGE_COUNT.min(change_count)).into_vec();
        let is_exhaustive = change_count.is_multiple_of(EXHAUSTIVE_ROUND_INTERVAL);
        if is_exhaustive {
            self.restores.count_event("rounds with a restore after every change");
        }
        let (mut latest_time, mut points) = (None, Vec::new());
        for (index, change) in changes.into_iter().enumerate() {
            let name = change.0.clone();
            bucket.apply_change(change);
            let plan = match RestorePlan::plan_restore(&*archive, self.profile.shard_count, None) {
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
            if is_exhaustive || restored_indexes.contains(&index) || index + 1 == change_count {
                points.extend(self.restore_earlier_time(&bucket, plan.time)?);
                let restore = prepare_restore(&bucket, None).map_err(convert_error)?;
                ensure!(
                    restore.config.time == plan.time,
                    Durability,
                    "{restore:?} is not {plan:?}"
                );
                points.push(self.check_restore(&bucket, restore)?);
            }
        }
        Ok(points)
    }

    fn restore_earlier_time(
        &mut self,
        bucket: &Bucket,
        latest_time: Timestamp,
    ) -> Result<Option<RestorePoint>, Violation> {
        let age = self.world.scheduler.draw_duration(Duration::from_millis(10), MAX_STALL);
        match prepare_restore(bucket, Some(latest_time.saturating_sub(age))) {
            Err(RestoreError::TooEarly { requested, period }) if requested < period.start => {
                Ok(None)
            }
            // `latest_time` can be restorable before any period that a leader reports.
            Err(RestoreError::NotCovered { .. } | RestoreError::NoCommonTime { .. }) => Ok(None),
            restore => self.check_restore(bucket, restore.map_err(convert_error)?).map(Some),
        }
    }

    /// Requires a restore to the start of each period that the leaders reported, and to a time in it,
    /// unless that time has left the restore window by `latest_time`.
    pub(super) fn restore_reported_periods(
        &mut self,
        periods: &[Period],
        latest_time: Timestamp,
    ) -> Result<(), Violation> {
        let bucket = Bucket::new(self.get_bucket().copy_objects(), self.get_bucket().cluster_index);
        let window =
            self.world.config.store.restore_window.min(self.profile.get_retention().audit_horizon);
        for &Period { start, end } in periods {
            for time in
                [start, Timestamp(self.world.scheduler.random.random_range(start.0..=end.0))]
            {
                match prepare_restore(&bucket, Some(time)) {
                    Err(RestoreError::TooEarly { .. })
                        if latest_time.duration_since(time) >= window =>
                    {
                        self.restores.count_event("times that left the restore window");
                    }
                    restore => drop(self.check_restore(&bucket, restore.map_err(convert_error)?)?),
                }
            }
        }
        Ok(())
    }

    pub(super) fn check_restore(
        &mut self,
        bucket: &Bucket,
        restore: PreparedRestore,
    ) -> Result<RestorePoint, Violation> {
        self.history.restored_backup_count += 1;
        let storage =
            Storage::new(self.world.config.store.clone(), Arc::new(MemoryFileSystem::new()))
                .with_sources(open_sources(bucket, &restore.config).map_err(convert_error)?);
        let (map, tails) =
            (restore.source_map.clone(), vec![Tails::default(); self.traffic.keys.len()]);
        let mut point = RestorePoint { objects: bucket.copy_objects(), restore, tails };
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
            (read_source_shard(storage, shard).map_err(convert_error)?, point.restore.config.time);
        let latest = point.restore.source_map.applications.get(0).map(|app| app.latest_deployment);
        let is_consistent = state.get_latest_deployment(APP) <= latest.unwrap_or_default();
        ensure!(
            is_consistent,
            Durability,
            "shard {shard} is ahead of the metadata group at {time}"
        );
        let table_blobs = state.tables.values().flat_map(|tables| tables.blobs.list_current());
        for digest in state
            .deployments
            .iter()
            .flatten()
            .map(|deployment| deployment.module_hash)
            .chain(table_blobs)
        {
            let result = store.plan_read(Query::Blob { digest, range: None }).execute();
            let is_stored = matches!(result, Ok(ReadResult::Bytes(Some(_))));
            ensure!(
                is_stored,
                Durability,
                "shard {shard} lacks blob {digest} at {time}: {result:?}"
            );
        }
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
}
