//! A store on an in-memory disk that follows a [`Model`].

use std::{
    cell::RefCell,
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use tailfold_protocol::{
    GroupId, MonotonicTime, WorkloadIndex, codec::DecodeError, legal_hold::HoldStarts,
};
pub use tailfold_storage::MemoryArchive;
use tailfold_storage::{
    CheckpointExport, CheckpointImport, GroupStore, ImportStep, ManualExecutor, Query, ReadResult,
    Storage, StorageError, StoreConfig, WorkloadRetention,
    fs::{FileSystem, MemoryFileSystem, WriteMode},
};

use crate::model::{Model, create_checkpoint, find_hold_start};

pub const DIRECTORY: &str = "/shard";
pub const MAX_THINNED_GAP_INPUTS: u64 = 30;

pub fn create_config() -> StoreConfig {
    StoreConfig {
        max_thinned_gap_inputs: MAX_THINNED_GAP_INPUTS,
        key_filter_size_bytes: 8 << 10,
        archive_after: Duration::from_secs(10),
        archive_deletion_delay: Duration::from_secs(20),
        ..StoreConfig::new_for_tests()
    }
}

fn create_visitor(
    workloads: &mut BTreeMap<u32, Vec<u8>>,
) -> impl FnMut(WorkloadIndex, &[u8]) -> Result<(), DecodeError> {
    |index, state| {
        workloads.extend((!state.is_empty()).then(|| (index.0, state.to_vec())));
        Ok(())
    }
}

pub struct Replica {
    pub disk: Arc<MemoryFileSystem>,
    pub executor: Arc<ManualExecutor>,
    pub store: GroupStore,
    pub applied_index: u64,
    /// The states in the checkpoint that was last opened or installed.
    pub loaded_workloads: BTreeMap<u32, Vec<u8>>,
    /// The index of that checkpoint.
    loaded_index: u64,
    /// Those that reads use.
    pub holds: RefCell<Arc<HoldStarts>>,
    create_storage: Box<dyn Fn(Arc<MemoryFileSystem>) -> Storage>,
    now: MonotonicTime,
}

impl Replica {
    pub fn new(archive: Option<Arc<MemoryArchive>>) -> Self {
        Self::with_storage(move |disk| {
            let storage = Storage::new(create_config(), disk);
            archive.iter().fold(storage, |storage, archive| storage.with_archive(archive.clone()))
        })
    }

    pub fn with_storage(
        create_storage: impl Fn(Arc<MemoryFileSystem>) -> Storage + 'static,
    ) -> Self {
        let (disk, executor) = (Arc::new(MemoryFileSystem::new()), ManualExecutor::new());
        let storage = create_storage(disk.clone());
        let (store, _) = GroupStore::open(
            &storage,
            Path::new(DIRECTORY),
            GroupId(7),
            executor.clone(),
            0,
            &mut |_, _| Ok(()),
        )
        .unwrap();
        Self {
            disk,
            executor,
            store,
            applied_index: 0,
            loaded_workloads: BTreeMap::new(),
            loaded_index: 0,
            holds: RefCell::default(),
            create_storage: Box::new(create_storage),
            now: MonotonicTime(0),
        }
    }

    /// Discards the memory and the queued jobs, and opens the store again.
    pub fn reopen(&mut self) -> Result<(), StorageError> {
        let (storage, executor) = ((self.create_storage)(self.disk.clone()), ManualExecutor::new());
        let mut workloads = BTreeMap::new();
        let (store, checkpoint) = GroupStore::open(
            &storage,
            Path::new(DIRECTORY),
            GroupId(7),
            executor.clone(),
            self.now.0,
            &mut create_visitor(&mut workloads),
        )?;
        self.applied_index = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.index.0);
        assert_eq!(
            checkpoint,
            (self.applied_index > 0).then(|| create_checkpoint(self.applied_index))
        );
        (self.loaded_workloads, self.loaded_index) = (workloads, self.applied_index);
        (self.store, self.executor) = (store, executor);
        Ok(())
    }

    pub fn reopen_empty(&mut self) {
        let storage = (self.create_storage)(self.disk.clone());
        self.executor = ManualExecutor::new();
        self.store = GroupStore::open_empty(
            &storage,
            Path::new(DIRECTORY),
            GroupId(7),
            self.executor.clone(),
            0,
        )
        .unwrap();
        self.applied_index = 0;
    }

    pub fn apply_log(&mut self, model: &Model) {
        assert_eq!(self.loaded_workloads, model.collect_states(self.loaded_index));
        self.holds.replace(model.holds.clone());
        self.store.set_retention_decoder(|state, holds| {
            let workload = str::from_utf8(state).unwrap().split(' ').next().unwrap();
            Ok(WorkloadRetention {
                held_from: find_hold_start(holds, workload),
                ..Default::default()
            })
        });
        while self.applied_index < model.get_last_index() {
            self.applied_index += 1;
            model.apply_entry(&mut self.store, self.applied_index);
        }
    }

    /// Advances the time by 100 ms, polls, and runs one job. Returns whether one was queued.
    pub fn run_job(&mut self) -> Result<bool, StorageError> {
        self.now = self.now + Duration::from_millis(100);
        self.store.poll(self.now)?;
        Ok(self.executor.take_job().map(|(_, job)| job()).is_some())
    }

    /// Runs jobs until none is started for longer than any retry delay.
    pub fn run_until_idle(&mut self) {
        let mut idle_count = 0;
        for _ in 0..5_000 {
            idle_count = if self.run_job().unwrap() { 0 } else { idle_count + 1 };
            if idle_count == 24 {
                break;
            }
        }
    }

    pub fn follow_log(&mut self, model: &Model) {
        self.apply_log(model);
        self.run_until_idle();
    }

    pub fn read(&self, query: Query) -> Result<ReadResult, StorageError> {
        let hold_start =
            query.get_workload().and_then(|index| find_hold_start(&self.holds.borrow(), index));
        self.store.plan_read(query).with_hold_start(hold_start).execute()
    }

    pub fn read_file(&self, path: &Path) -> Vec<u8> {
        let file = self.disk.open_file(path, WriteMode::Buffered).unwrap();
        let mut content = vec![0; file.get_size_bytes().unwrap() as usize];
        file.read_exact_at(&mut content, 0).unwrap();
        content
    }

    pub fn list_files(&self, extension: &str) -> Vec<(PathBuf, u64)> {
        let mut files = self.disk.list_files();
        files.retain(|(path, _)| path.extension().is_some_and(|actual| actual == extension));
        files
    }

    /// Returns a complete import of `peer`'s checkpoint and the number of transferred bytes.
    pub fn fetch_checkpoint(&self, peer: &Self) -> Result<(CheckpointImport, usize), StorageError> {
        let export = peer.store.export_checkpoint().unwrap();
        let mut import = self.store.begin_import(&export.encode_manifest())?;
        let size_bytes = transfer_pieces(&export, &mut import, usize::MAX)?;
        Ok((import, size_bytes))
    }

    /// Returns the number of transferred bytes.
    pub fn install_from(&mut self, peer: &Self) -> usize {
        let (import, size_bytes) = self.fetch_checkpoint(peer).unwrap();
        self.loaded_workloads.clear();
        let loaded = import.load_workloads(&mut create_visitor(&mut self.loaded_workloads));
        self.applied_index = self.store.install_checkpoint(loaded.unwrap()).index.0;
        self.loaded_index = self.applied_index;
        size_bytes
    }
}

/// Transfers up to `max_piece_count` pieces, and returns their total size.
pub fn transfer_pieces(
    export: &CheckpointExport,
    import: &mut CheckpointImport,
    max_piece_count: usize,
) -> Result<usize, StorageError> {
    let (mut piece_count, mut size_bytes) = (0, 0);
    loop {
        match import.get_next_step() {
            ImportStep::ReadStagedFiles { .. } => import.read_staged_files()?,
            ImportStep::WritePiece { piece, .. } if piece_count < max_piece_count => {
                let data = export.read_piece(piece)?;
                import.write_piece(piece, &data)?;
                (piece_count, size_bytes) = (piece_count + 1, size_bytes + data.len());
            }
            _ => return Ok(size_bytes),
        }
    }
}
