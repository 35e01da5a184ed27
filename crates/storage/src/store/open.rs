//! Opens, creates and removes a store's directory.
//!
//! Opening reads the manifest and the workload table, and no segment. A directory gets its
//! first manifest before any other file, so files without a manifest mean that it was lost.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use tailfold_protocol::{GroupId, Timestamp, machine::Executor};

use super::{GroupStore, jobs::Scheduler, scrub::Scrubber};
use crate::{
    Checkpoint, Storage, StorageError, WorkloadVisitor,
    download::RECEIVED_DAMAGE,
    file::{Directory, is_staged_name, parse_file_id},
    manifest::{MANIFEST_NAME, Manifest},
    memtable::Memtable,
    tail_table::TailTable,
};
use crate::{file::StoredFile, segment::Segment};

impl GroupStore {
    /// Opens or creates the store, and returns its latest durable checkpoint, whose workloads it
    /// passes to `visit_workload`. Blocks.
    ///
    /// Returns `Corrupt`, and deletes nothing, if the manifest or the workload table is damaged or
    /// missing. Another missing file is reported by [`Self::get_corruption`].
    pub fn open(
        storage: &Storage,
        path: &Path,
        group: GroupId,
        executor: Arc<dyn Executor>,
        seed: u64,
        visit_workload: &mut WorkloadVisitor<'_>,
    ) -> Result<(Self, Option<Checkpoint>), StorageError> {
        let (directory, mut file_names) = open_directory(storage, path, group)?;
        let has_manifest = file_names.contains(MANIFEST_NAME);
        file_names.retain(|name| parse_file_id(name).is_some());
        if !has_manifest && file_names.is_empty() {
            Manifest::default().write(&directory)?;
        }
        let manifest = Manifest::read(&*storage.file_system, path)?;
        // A crash can have left the manifest's rename unsynced.
        directory.sync_entries()?;
        for file in manifest.list_files() {
            directory.adopt_file(file);
            if !file_names.remove(&file.get_name()) {
                match manifest.find_remote_name(file) {
                    Some(name) => file.mark_remote(name),
                    None => drop(file.report_damage("the file is missing")),
                }
            }
        }
        for Segment { file, .. } in &manifest.received_damage.replaced_segments {
            directory.adopt_file(file);
            file_names.remove(&file.get_name());
        }
        let is_damaged =
            |file: &&Arc<StoredFile>| manifest.received_damage.file_hashes.contains(&file.hash);
        manifest
            .list_files()
            .filter(is_damaged)
            .for_each(|file| drop(file.report_damage(RECEIVED_DAMAGE)));
        file_names.iter().for_each(|name| directory.add_unreferenced_path(path.join(name)));
        if let Some(identity) = &storage.archive_identity {
            identity.record_opened_store(&manifest);
        }
        let tails = manifest.load_workloads(visit_workload)?;
        let checkpoint = manifest.checkpoint.clone();
        Ok((Self::new(directory, manifest, tails, executor, seed), checkpoint))
    }

    /// Opens the store as empty after [`Self::open`] returned `Corrupt`. Its old files stay until
    /// a new checkpoint without damaged files is durable.
    pub fn open_empty(
        storage: &Storage,
        path: &Path,
        group: GroupId,
        executor: Arc<dyn Executor>,
        seed: u64,
    ) -> Result<Self, StorageError> {
        let (directory, names) = open_directory(storage, path, group)?;
        let mut store =
            Self::new(directory, Manifest::default(), TailTable::default(), executor, seed);
        let file_names = names.iter().filter(|name| parse_file_id(name).is_some());
        store.superseded_paths = file_names.map(|name| path.join(name)).collect();
        Ok(store)
    }

    /// Deletes the files of a store that is not open. Blocks. A crash during the call leaves a
    /// store that is intact, empty or `Corrupt`.
    pub fn remove_files(storage: &Storage, path: &Path) -> Result<(), StorageError> {
        let file_system = &storage.file_system;
        let names = match file_system.list_directory(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(StorageError::wrap_io("list", path))?,
        };
        let (manifests, others): (Vec<_>, Vec<_>) =
            names.iter().partition(|name| *name == MANIFEST_NAME);
        for names in [manifests, others] {
            for file_path in names.iter().map(|name| path.join(name)) {
                file_system
                    .remove_file(&file_path)
                    .map_err(StorageError::wrap_io("remove", &file_path))?;
            }
            file_system.sync_directory(path).map_err(StorageError::wrap_sync(path))?;
        }
        Ok(())
    }

    pub(super) fn new(
        directory: Arc<Directory>,
        manifest: Manifest,
        flushed_tails: TailTable,
        executor: Arc<dyn Executor>,
        seed: u64,
    ) -> Self {
        let manifest = Arc::new(manifest);
        let mut store = Self {
            active: Memtable::new(&directory.storage.memtable_pools, manifest.get_output_tail()),
            directory,
            flushed_tails,
            version: manifest.version,
            seal_threshold_bytes: 0,
            changed_auxiliary_count: 0,
            is_rewriting_workloads: false,
            erases_rows: false,
            sealed: Default::default(),
            times: manifest.times,
            holds: manifest.holds.clone(),
            next_scheduling_time: Timestamp::default(),
            durable_manifest: manifest.clone(),
            manifest,
            corruption: None,
            scheduler: Scheduler::new(executor, seed),
            removal_queue: Default::default(),
            superseded_paths: Vec::new(),
            scrubber: Scrubber::default(),
            base_compaction: Default::default(),
            is_uploader: true,
            retention_decoder: None,
            input_floors: Default::default(),
        };
        store.update_seal_threshold();
        store.update_corruption();
        store
    }
}

/// Returns the directory and the names of its entries.
fn open_directory(
    storage: &Storage,
    path: &Path,
    group: GroupId,
) -> Result<(Arc<Directory>, BTreeSet<String>), StorageError> {
    let file_system = &storage.file_system;
    file_system.create_directory(path).map_err(StorageError::wrap_io("create", path))?;
    let names = file_system.list_directory(path).map_err(StorageError::wrap_io("list", path))?;
    let last_file_id = names.iter().filter_map(|name| parse_file_id(name)).max().unwrap_or(0);
    let directory = Directory::new(storage, path, group, last_file_id + 1);
    directory.set_has_staged_files(names.iter().any(|name| is_staged_name(name)));
    Ok((directory, names.into_iter().collect()))
}
