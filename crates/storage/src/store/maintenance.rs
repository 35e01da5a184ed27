//! Starts the jobs that replace files: merges and moves to the archive.
//!
//! Each `start_*` function returns `None` if it has nothing to start.

use std::{io, sync::Arc, time::Duration};

use tailfold_protocol::{GroupId, machine::JobClass};

use super::{
    GroupStore,
    jobs::{Completion, Task},
    policy,
};
use crate::{
    StorageError,
    archive::{ObjectVerifier, archive_segment},
    file::{Directory, StoredFile},
    keys::KeyRun,
    manifest::Manifest,
    segment::{Segment, count_bases, merge_segments},
    workloads::WorkloadRun,
};

const MAX_DELETED_OBJECT_COUNT: usize = 64;
/// A follower uploads an overdue segment itself, because the leader's can differ from it.
const FOLLOWER_UPLOAD_DELAY: Duration = Duration::from_secs(10 * 60);

impl GroupStore {
    pub(super) fn start_segment_merge(&mut self) -> Option<()> {
        let flushed_time = self.sealed.front().map_or(self.times, |sealed| sealed.times).shard_time;
        let storage = &self.directory.storage;
        let window_micros = policy::compute_segment_window_micros(storage, &self.times);
        let merge = policy::select_merge(
            &self.manifest.segments,
            &storage.config,
            flushed_time,
            window_micros,
        )?;
        let start_time = merge.compute_start_time(self.scheduler.merge_delay_fraction);
        (start_time <= self.times.shard_time).then_some(())?;
        let policy::Merge { range, stage, .. } = merge;
        let (manifest, directory) = (self.manifest.clone(), self.directory.clone());
        self.scheduler.spawn_job(Task::MergeSegments, JobClass::Maintenance, move || {
            let inputs = manifest.segments[range.clone()].to_vec();
            check_free_space(&directory, inputs.iter().map(|segment| &segment.file))?;
            let merged = merge_segments(&manifest.segments[..range.end], range.start, stage)?;
            Ok(Box::new(move |store| store.replace_segments(&inputs, merged, |_| ())))
        });
        Some(())
    }

    pub(super) fn start_key_maintenance(&mut self) -> Option<()> {
        let unloaded: Vec<_> = self
            .manifest
            .key_runs
            .iter()
            .filter(|run| !run.is_loaded() && !run.file.is_remote())
            .cloned()
            .collect();
        if !unloaded.is_empty() {
            self.scheduler.spawn_job(Task::MaintainKeys, JobClass::Maintenance, move || {
                unloaded.iter().try_for_each(KeyRun::load_filters)?;
                Ok(Box::new(|_| ()))
            });
            return Some(());
        }
        let inputs = policy::select_key_merge(&self.manifest.key_runs, &self.times)?.to_vec();
        let (directory, version) = (self.directory.clone(), self.manifest.version);
        self.scheduler.spawn_job(Task::MaintainKeys, JobClass::Maintenance, move || {
            check_free_space(&directory, inputs.iter().map(|run| &run.file))?;
            let merged = KeyRun::merge_runs(&inputs, version)?;
            Ok(Box::new(move |store| {
                if let Some(range) =
                    find_files(&store.manifest.key_runs, &inputs, |run| run.file.id)
                {
                    store.edit_manifest(|manifest| drop(manifest.key_runs.splice(range, [merged])));
                }
            }))
        });
        Some(())
    }

    pub(super) fn start_workload_merge(&mut self) -> Option<()> {
        let inputs = policy::select_workload_merge(&self.manifest.workload_runs)?.to_vec();
        let directory = self.directory.clone();
        self.scheduler.spawn_job(Task::MergeWorkloads, JobClass::Maintenance, move || {
            check_free_space(&directory, inputs.iter().map(|run| &run.file))?;
            let merged = WorkloadRun::merge_runs(&inputs)?;
            Ok(Box::new(move |store| {
                let runs = &store.manifest.workload_runs;
                if let Some(range) = find_files(runs, &inputs, |run| run.file.id) {
                    store.edit_manifest(|manifest| {
                        drop(manifest.workload_runs.splice(range, [merged]))
                    });
                }
            }))
        });
        Some(())
    }

    pub(super) fn start_archival(&mut self) -> Option<()> {
        // The metadata group's lane reads its few segments itself, and must not wait for the archive.
        (self.directory.group != GroupId::METADATA).then_some(())?;
        let archive = self.directory.storage.archive.clone()?;
        let (segments, config) = (&self.manifest.segments, &self.directory.storage.config);
        let expired_index = (self.base_compaction.should_archive_expired)
            .then(|| policy::select_expired_archival(segments, &self.times))
            .flatten();
        // Only a durable manifest frees the previous segment, and more stubs would take its space.
        (expired_index.is_none() || Arc::ptr_eq(&self.manifest, &self.durable_manifest))
            .then_some(())?;
        let index =
            expired_index.or_else(|| policy::select_archival(segments, config, &self.times))?;
        let manifest = self.manifest.clone();
        let age = self.times.shard_time.duration_since(manifest.segments[index].extent.sealed_at);
        let may_upload = self.is_uploader
            || expired_index.is_some()
            || age.saturating_sub(config.archive_after) >= FOLLOWER_UPLOAD_DELAY;
        let retry_delay = config.retry_delay;
        self.spawn_archive_job(Task::Archive, move || {
            let segment = &manifest.segments[index];
            let wrap_error =
                |error| StorageError::new_unavailable(&segment.get_object_name(), error);
            if !may_upload
                && !ObjectVerifier::new(&*archive, segment).is_uploaded().map_err(wrap_error)?
            {
                return Ok(Box::new(move |store| {
                    store.scheduler.delay_task(Task::Archive, retry_delay)
                }));
            }
            let archived = archive_segment(&*archive, &manifest, segment)?;
            Ok(Box::new(move |store| {
                // A stub holds the latest snapshots as of `manifest`, so it fits no earlier one.
                if store.manifest.get_index() >= manifest.get_index() {
                    store.replace_segments(&manifest.segments[index..=index], archived, |_| ());
                }
            }))
        })
    }

    pub(super) fn start_object_deletion(&mut self) -> Option<()> {
        let archive = self.directory.storage.archive.clone()?;
        // The durable manifest must not reference an object when it is deleted.
        Arc::ptr_eq(&self.manifest, &self.durable_manifest).then_some(())?;
        let objects = self
            .manifest
            .expired_objects
            .iter()
            .filter(|object| object.delete_at <= self.times.shard_time);
        let mut objects: Vec<_> = objects.take(MAX_DELETED_OBJECT_COUNT).cloned().collect();
        objects.first()?;
        let (storage, group) = (self.directory.storage.clone(), self.directory.group);
        self.spawn_archive_job(Task::DeleteObjects, move || {
            storage.verify_archive()?;
            if let Some(backup) = &storage.backup {
                backup.retain_deletable_objects(&*archive, group, &mut objects)?;
            }
            if objects.is_empty() {
                let delay = storage.config.scrub_interval;
                return Ok(Box::new(move |store| {
                    store.scheduler.delay_task(Task::DeleteObjects, delay)
                }));
            }
            let names: Vec<_> = objects.into_iter().map(|object| object.name).collect();
            names.iter().try_for_each(|name| archive.remove_object(name))?;
            Ok(Box::new(move |store| {
                store.edit_manifest(|manifest| {
                    manifest.expired_objects.retain(|object| !names.contains(&object.name))
                });
            }))
        })
    }

    /// Delays `task` instead if the node runs too many jobs that use the archive.
    pub(super) fn spawn_archive_job(
        &mut self,
        task: Task,
        job: impl FnOnce() -> Result<Completion, StorageError> + Send + 'static,
    ) -> Option<()> {
        let storage = &self.directory.storage;
        let Some(permit) = storage.archive_job_quota.try_acquire(1, 0) else {
            self.scheduler.delay_task(task, storage.config.retry_delay / 4);
            return None;
        };
        self.scheduler.spawn_job(task, JobClass::Archive, move || {
            let _permit = permit;
            job()
        });
        Some(())
    }

    /// Returns the range of `expected` in the manifest, unless one was replaced or has become a base.
    pub(super) fn find_segments(&self, expected: &[Segment]) -> Option<std::ops::Range<usize>> {
        let segments = &self.manifest.segments;
        let range = find_files(segments, expected, |segment| segment.file.id)?;
        (count_bases(&segments[range.clone()]) == count_bases(expected)).then_some(range)
    }

    /// Does nothing if another job or a transfer has replaced one of `inputs`.
    pub(super) fn replace_segments(
        &mut self,
        inputs: &[Segment],
        output: Segment,
        edit: impl FnOnce(&mut Manifest),
    ) {
        if let Some(range) = self.find_segments(inputs) {
            let get_end =
                |Segment { extent, .. }: &Segment| (extent.last_index, extent.sequence_end);
            assert_eq!(
                Some(get_end(&output)),
                inputs.last().map(get_end),
                "a replacement keeps the end"
            );
            self.edit_manifest(|manifest| {
                manifest.segments.splice(range, [output]);
                edit(manifest);
            });
        }
    }
}

/// Returns the range of `items` that has the file ids of `expected`.
fn find_files<T>(
    items: &[T],
    expected: &[T],
    get_id: fn(&T) -> u64,
) -> Option<std::ops::Range<usize>> {
    let is_expected = |window: &[T]| window.iter().map(get_id).eq(expected.iter().map(get_id));
    items.windows(expected.len()).position(is_expected).map(|start| start..start + expected.len())
}

/// Keeps a merge, which can wait, from taking the last space from the WAL and from flushes.
pub(super) fn check_free_space<'a>(
    directory: &Directory,
    inputs: impl Iterator<Item = &'a Arc<StoredFile>>,
) -> Result<(), StorageError> {
    const SPACE_FACTOR: u64 = 4;
    let required_bytes = SPACE_FACTOR * inputs.map(|file| file.size_bytes).sum::<u64>();
    let result = match directory.storage.file_system.get_available_bytes(&directory.path) {
        Ok(available_bytes) if available_bytes < required_bytes => Err(io::Error::new(
            io::ErrorKind::StorageFull,
            format!("available_bytes={available_bytes}, required_bytes={required_bytes}"),
        )),
        result => result.map(drop),
    };
    result.map_err(StorageError::wrap_io("merge files in", &directory.path))
}
