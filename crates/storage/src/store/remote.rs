//! Creates a store from a backup, and copies its files to the disk in the background.
//!
//! Until a file is copied it is *remote*, and each read fetches its range from the archive.

use std::{cmp::Reverse, collections::BTreeMap, convert::Infallible, path::Path, sync::Arc};

use rand::seq::SliceRandom;
use tailfold_protocol::{GroupId, LogIndex, machine::JobClass};

use super::{
    GroupStore,
    jobs::{Completion, Task},
    maintenance::check_free_space,
};
use crate::{
    Checkpoint, JobPacing, ManualExecutor, OBJECT_PIECE_BYTES, Storage, StorageError,
    WorkloadVisitor,
    file::{Directory, FileKind, FileReader, FileWriter, StoredFile},
    fs::WriteMode,
    manifest::Manifest,
    map_concurrently,
    segment::Stage,
};

/// The limits of one job that copies files to the disk. A larger file has a job of its own.
const MAX_FILES_PER_JOB: usize = 32;
const MAX_BYTES_PER_JOB: u64 = 64 << 20;

impl GroupStore {
    /// Replaces the content of `path` with a checkpoint, and opens it for the replay of its entries.
    /// `manifest` is from [`super::DurableCheckpoint::encode_manifest`], and `object_names` has the
    /// inherited object of each file by its hash. The store must not be polled; use
    /// [`Self::flush_checkpoints`]. Blocks.
    pub fn open_backup(
        storage: &Storage,
        path: &Path,
        group: GroupId,
        (manifest, object_names): (&[u8], BTreeMap<u128, String>),
        visit_workload: &mut WorkloadVisitor<'_>,
    ) -> Result<(Self, Checkpoint), StorageError> {
        let mut manifest = Manifest::decode(manifest, Path::new("the backup's checkpoint"))?;
        manifest.remote_files = Some(Arc::new(object_names));
        manifest.expired_objects.clear();
        for segment in manifest.held_segments.iter_mut().chain(&mut manifest.segments) {
            segment.held.iter_mut().for_each(|scope| scope.is_inherited = true);
            if let (Stage::Archived(object), None) = (segment.stage, &storage.archive) {
                let content = (object.size_bytes, object.hash);
                segment.file = StoredFile::new(segment.file.id, FileKind::Segment, content).into();
                segment.stage = Stage::Final;
            }
        }
        Self::remove_files(storage, path)?;
        storage
            .file_system
            .create_directory(path)
            .map_err(StorageError::wrap_io("create", path))?;
        let directory = Directory::new(storage, path, group, 0);
        for file in manifest.list_files() {
            directory.adopt_file(file);
            file.mark_remote(
                manifest.find_remote_name(file).expect("a checkpoint names every file"),
            );
        }
        let tails = manifest.load_workloads(visit_workload)?;
        let checkpoint = manifest.checkpoint.clone().expect("an uploaded manifest has one");
        Ok((Self::new(directory, manifest, tails, ManualExecutor::new(), 0), checkpoint))
    }

    /// Makes every sealed checkpoint durable, on the calling thread.
    pub fn flush_checkpoints(&mut self) -> Result<(), StorageError> {
        while let Some(flush) = self.create_flush_job() {
            flush()?(self);
        }
        self.manifest.write(&self.directory)?;
        self.durable_manifest = self.manifest.clone();
        Ok(())
    }

    /// Copies the remote files that a start or a lane reads: the workload table, and every file of
    /// the metadata group, whose manifest is in version 1 and cannot name a remote file. Blocks.
    pub fn fetch_essential_files(&self) -> Result<(), StorageError> {
        let is_metadata = self.directory.group == GroupId::METADATA;
        let is_essential = |file: &&Arc<StoredFile>| {
            file.is_remote() && (is_metadata || file.kind == FileKind::Workloads)
        };
        let files: Vec<_> = self.manifest.list_files().filter(is_essential).collect();
        let thread_count = self.directory.storage.limit_source_concurrency(MAX_FILES_PER_JOB);
        map_concurrently(thread_count, &files, |file| fetch_file(file, 1, None)).map(drop)
    }

    pub fn count_remote_files(&self) -> u64 {
        let count_files = || self.manifest.list_files().filter(|file| file.is_remote()).count();
        self.manifest.remote_files.as_ref().map_or(0, |_| count_files() as u64)
    }

    /// Returns the error with which the copy of the remote files repeatedly fails.
    pub fn find_source_error(&self) -> Option<&str> {
        self.scheduler.source_error.as_deref().filter(|_| self.count_remote_files() > 0)
    }

    pub(super) fn start_file_fetch(&mut self) -> Option<()> {
        self.manifest.remote_files.as_ref()?;
        let (storage, mut files) = (&self.directory.storage, list_remote_files(&self.manifest));
        if files.is_empty() {
            if self.count_remote_files() > 0 {
                return self.retry_damaged_files();
            }
            self.edit_manifest(|manifest| manifest.remote_files = None);
            return None;
        }
        files.truncate(storage.limit_source_concurrency(MAX_FILES_PER_JOB));
        let sum_sizes =
            |files: &[Arc<StoredFile>]| files.iter().map(|file| file.size_bytes).sum::<u64>();
        while files.len() > 1 && sum_sizes(&files) > MAX_BYTES_PER_JOB {
            files.pop();
        }
        let size_bytes = sum_sizes(&files).min(MAX_BYTES_PER_JOB);
        let quota = storage.get_sources().map(|sources| &sources.fetched_bytes_quota);
        let permit = quota.map(|quota| quota.try_acquire(size_bytes, 0));
        if matches!(permit, Some(None)) {
            self.scheduler.delay_task(Task::FetchFiles, storage.config.retry_delay / 4);
            return None;
        }
        let manifest = self.manifest.clone();
        self.scheduler.spawn_job(Task::FetchFiles, JobClass::Archive, move || {
            let _permit = permit;
            fetch_files(&manifest, &files).map(|()| Box::new(|_: &mut Self| ()) as Completion)
        });
        Some(())
    }

    /// Fetches the remote files although they were damaged, because an operator can put an object back.
    /// The order is random, so that one that stays damaged starves no other.
    fn retry_damaged_files(&mut self) -> Option<()> {
        let remote_files = self.manifest.list_files().filter(|file| file.is_remote());
        let mut files: Vec<_> = remote_files.cloned().collect();
        files.shuffle(&mut self.scheduler.random);
        let delay = self.directory.storage.config.scrub_interval;
        self.spawn_archive_job(Task::FetchFiles, move || {
            let result = files.iter().try_for_each(|file| {
                check_free_space(file.get_directory(), [file].into_iter())?;
                fetch_file(file, 1, None)
            });
            match result {
                Err(StorageError::DamagedObject { .. }) => {
                    Ok(Box::new(move |store| store.scheduler.delay_task(Task::FetchFiles, delay)))
                }
                result => result.map(|()| Box::new(|_: &mut Self| ()) as Completion),
            }
        })
    }
}

/// Returns the intact remote files: modules, and then the newest first, which takeovers and retried
/// appends read most.
fn list_remote_files(manifest: &Manifest) -> Vec<Arc<StoredFile>> {
    let segments =
        manifest.list_segments().map(|segment| (segment.extent.last_index, &segment.file));
    let key_runs = manifest.key_runs.iter().map(|run| (run.extent.last_index, &run.file));
    let blobs = manifest.blobs.iter().map(|blob| (LogIndex(u64::MAX), &blob.file));
    let mut files: Vec<_> = (segments.chain(key_runs).chain(blobs))
        .filter(|(_, file)| file.is_remote() && file.get_damage().is_none())
        .rev()
        .collect();
    files.sort_by_key(|(index, _)| Reverse(*index));
    files.into_iter().map(|(_, file)| file.clone()).collect()
}

/// Fetches all `files` at once, and marks those that the source has lost. Blocks.
fn fetch_files(manifest: &Manifest, files: &[Arc<StoredFile>]) -> Result<(), StorageError> {
    let directory = files[0].get_directory();
    let (storage, mut is_damaged) = (&directory.storage, false);
    check_free_space(directory, files.iter())?;
    let fetch = |file: &Arc<StoredFile>| {
        // Takeovers wait for the newest files, which are small.
        let pacing = (file.size_bytes > MAX_BYTES_PER_JOB).then(|| JobPacing::new(storage));
        let request_count = (MAX_BYTES_PER_JOB / OBJECT_PIECE_BYTES) as usize;
        Ok::<_, Infallible>(fetch_file(file, request_count, pacing))
    };
    let Ok(mut results) = map_concurrently(files.len(), files, fetch);
    for (file, result) in files.iter().zip(&mut results) {
        if let Err(error @ StorageError::DamagedObject { .. }) = result {
            (*error, is_damaged) = (file.report_damage(&*error), true);
        }
    }
    if is_damaged {
        // A deleted source takes many files. One repair then replaces them all.
        let others: Vec<_> = manifest.list_files().filter(|other| other.is_remote()).collect();
        let probe = |other: &&Arc<StoredFile>| {
            drop(FileReader::new(other, WriteMode::Buffered).read_range(0..1, 0));
            Ok::<_, Infallible>(())
        };
        let Ok(_) =
            map_concurrently(storage.limit_source_concurrency(MAX_FILES_PER_JOB), &others, probe);
    }
    // A failed sync stops the node, so no other error may hide it.
    let errors = results.into_iter().filter_map(Result::err);
    errors.min_by_key(|error| !error.is_fatal()).map_or(Ok(()), Err)
}

/// The file gets its name only when it is complete, so a start that finds the name can trust it.
fn fetch_file(
    file: &StoredFile,
    request_count: usize,
    mut pacing: Option<JobPacing<'_>>,
) -> Result<(), StorageError> {
    let Some(name) = file.get_remote_name() else { return Ok(()) };
    let (directory, path) = (file.get_directory(), file.get_path());
    let temporary_file = directory.allocate_file(file.kind);
    let temporary_path = temporary_file.get_path();
    let mut writer = FileWriter::create(directory, temporary_path.clone())?;
    let content = (file.size_bytes, file.hash);
    for piece in
        directory.storage.read_inherited_object(directory.group, name, content, request_count)
    {
        let piece = piece?;
        if let Some(pacing) = &mut pacing {
            pacing.wait_for_network(piece.len() as u64);
            pacing.wait_for_disk(piece.len() as u64);
        }
        writer.write_bytes(&piece)?;
    }
    writer.finish()?;
    let rename = || directory.storage.file_system.rename_file(&temporary_path, &path);
    directory.change_entry("create", &path, rename)?;
    directory.sync_entries()?;
    file.mark_fetched();
    Ok(())
}
