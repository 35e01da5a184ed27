//! The updates of the index for which `backup wait` waits.

use tailfold_protocol::{
    archive::ArchiveConfig, backup::Period, machine::Job, memory::MemoryBudget,
};
use tailfold_storage::{
    Archive, ArchiveOpener, ManualExecutor, MemoryArchive, Storage, StoreConfig,
    fs::{FileSystem, MemoryFileSystem},
};

use super::*;
use crate::{
    NodeBackup,
    batch::encode_batch,
    chain::{Chain, HistoryStart, Index},
    checkpoint::{FileObject, StoredCheckpoint},
    object::{ObjectRequests, encode_frame},
};

struct MemoryOpener(Arc<MemoryArchive>);

impl ArchiveOpener for MemoryOpener {
    fn open_archive(&self, _: &ArchiveConfig, _: &str) -> Result<Arc<dyn Archive>, StorageError> {
        Ok(self.0.clone())
    }
}

/// Returns the header of the batch `number`, whose time equals its number.
fn build_header(number: u64) -> BatchHeader {
    let time = Timestamp(number.cast_signed());
    BatchHeader {
        number,
        run_start: 0,
        position: Default::default(),
        time,
        checkpoint: Some(CheckpointRef { number: 0, time: Timestamp(0), first_batch: 0 }),
        restorable_period: Some(Period { start: Timestamp(0), end: time }),
        ..BatchHeader::default()
    }
}

fn write_batch(chain: Chain<'_>, header: BatchHeader) {
    let name = chain.get_batch_name(header.number);
    chain.archive.upload_object(&name, [Ok(encode_batch(&header, &[]))]).unwrap();
}

struct Leader {
    maintenance: Maintenance,
    store: GroupStore,
    executor: Arc<ManualExecutor>,
}

impl Leader {
    /// The index names batch 1.
    fn start() -> Self {
        let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()))
            .with_archive(Arc::new(MemoryArchive::default()));
        Self::start_with(&storage)
    }

    fn start_with(storage: &Storage) -> Self {
        storage.initialize_archive().unwrap();
        let (path, executor) = ("/shard".as_ref(), ManualExecutor::new());
        let (store, _) =
            GroupStore::open(storage, path, GroupId(0), executor.clone(), 0, &mut |_, _| Ok(()))
                .unwrap();
        let maintenance = Maintenance::new(MonotonicTime::default(), CheckProgress::default());
        let mut leader = Self { maintenance, store, executor };
        assert_eq!(leader.run_jobs(1), Some(Timestamp(1)));
        leader
    }

    /// Ticks with the batch `number`, whose time equals its number. Returns the job that this starts.
    fn tick(&mut self, number: u64) -> Option<Job> {
        let batch @ BatchHeader { time, .. } = build_header(number);
        let tick = BackupTick {
            now: Default::default(),
            leading_term: None,
            cluster_time: time,
            clock_time: time,
            override_count: 0,
            history_origin: Default::default(),
            blob_digests: &Arc::default(),
            first_entry_time: None,
            restore_window: Duration::from_hours(1),
            shard_count: 1,
            registration: None,
            audit_horizon: Duration::from_hours(1),
            node: &Arc::new(NodeBackup::new(&MemoryBudget::new(1 << 20))),
            has_peer_seen_marker: true,
            is_leader_failing: false,
            are_followers_current: true,
        };
        self.maintenance.tick(&tick, &self.store, batch, (&EntryBuffer::default(), None));
        self.executor.take_job().map(|(_, job)| job)
    }

    /// Returns the indexed time once no job starts at the batch `number`.
    fn run_jobs(&mut self, number: u64) -> Option<Timestamp> {
        while let Some(job) = self.tick(number) {
            job();
        }
        self.maintenance.get_indexed_time()
    }
}

#[test]
fn a_later_request_does_not_postpone_the_index_of_an_earlier_one() {
    let mut leader = Leader::start();
    for number in 2_u64..5 {
        let time = Timestamp(number.cast_signed());
        for requested_time in [time.0 - 1, time.0, time.0 + 1] {
            leader.maintenance.request_index(Timestamp(requested_time));
        }
        assert_eq!(leader.run_jobs(number), Some(time));
    }
}

#[test]
fn the_index_is_updated_during_the_upload_of_a_checkpoint() {
    let mut leader = Leader::start();
    leader.maintenance.mark = Some(CheckpointMark { batch_number: 1, min_index: LogIndex(0) });
    let upload_checkpoint = leader.tick(1).unwrap();
    leader.maintenance.request_index(Timestamp(2));
    assert_eq!(leader.run_jobs(2), Some(Timestamp(2)));

    // The upload ends first, and no other job overlaps the update that is still running.
    leader.maintenance.request_index(Timestamp(3));
    let update_index = leader.tick(3).unwrap();
    upload_checkpoint();
    assert!(leader.tick(3).is_none());
    update_index();
    assert!(leader.tick(3).is_none());
    assert_eq!(leader.maintenance.get_indexed_time(), Some(Timestamp(3)));
    assert!(leader.maintenance.has_unpublished_checkpoint());
}

#[test]
fn a_later_request_does_not_postpone_the_verification_of_an_earlier_one() {
    let mut leader = Leader::start();
    for number in 2_u64..5 {
        let time = Timestamp(number.cast_signed());
        for requested_time in [time, Timestamp(time.0 + 1)] {
            leader.maintenance.request_verification(requested_time);
        }
        leader.run_jobs(number);
        let result = leader.maintenance.report.progress.verification.as_ref();
        assert_eq!(result.map(|result| result.started_at), Some(time));
    }
}

#[test]
fn a_leader_leaves_the_index_of_another_history_in_its_directory_unchanged() {
    let config = ArchiveConfig { url: "file:///archive".into(), ..ArchiveConfig::default() };
    for has_same_number in [false, true] {
        let (file_system, path) = (Arc::new(MemoryFileSystem::new()), "/data".as_ref());
        file_system.create_directory(path).unwrap();
        let storage = Storage::new(StoreConfig::default(), file_system)
            .open_archive(&MemoryOpener(Arc::default()), &config, "cluster", path)
            .unwrap();
        let chain = Chain { archive: storage.get_archive().unwrap(), group: GroupId(0) };
        write_batch(chain, build_header(1));
        let mut leader = Leader::start_with(&storage);
        leader.maintenance.request_index(Timestamp(9));
        let update_index = leader.tick(9).unwrap();

        // The volume of an earlier history is mounted.
        let expected = Index { recent_batch: 2, ..Index::default() };
        chain.write_index(&expected).unwrap();
        if has_same_number {
            write_batch(chain, BatchHeader { time: Timestamp(0), ..build_header(9) });
        }
        update_index();
        assert_eq!(chain.read_index().unwrap(), Some(expected));
    }
}

#[test]
fn a_job_changes_no_volume_that_is_mounted_after_its_start() {
    let directory = tempfile::tempdir().unwrap();
    let [root, volume, hidden] =
        ["root", "volume", "hidden"].map(|name| directory.path().join(name));
    let open_archive = |path: &std::path::Path| {
        std::fs::create_dir(path).unwrap();
        let config =
            ArchiveConfig { url: format!("file://{}", path.display()), ..Default::default() };
        let archive = tailfold_storage::ObjectStores.open_archive(&config, "cluster").unwrap();
        archive.create_object("backup/old", "old".into()).map(|()| archive).unwrap()
    };
    let [archive, _] = [&root, &volume].map(|path| open_archive(path));
    let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()))
        .with_archive(archive.clone());
    let Leader { store, executor, .. } = Leader::start_with(&storage);
    let receiver = JobContext::spawn_job(&store, move |context| {
        let archive = context.get_chain().archive;
        archive.delete_object("backup/old").unwrap();
        std::fs::rename(&root, hidden).and_then(|()| std::fs::rename(volume, &root)).unwrap();
        [
            archive.put_object("backup/old", &mut [Ok("new".into())].into_iter()),
            archive.update_object("backup/old", &mut |_| Ok("new".into())),
            archive.create_object("backup/new", "new".into()),
            archive.delete_object("backup/old"),
        ]
    });
    executor.take_job().unwrap().1();
    assert_eq!(receiver.recv().unwrap().map(|result| result.is_ok()), [false; 4]);
    assert_eq!(archive.read_range("backup/old", 0..3).unwrap(), "old");
    assert!(!archive.has_object("backup/new").unwrap());
}

#[test]
fn a_leader_without_a_source_does_not_count_an_inherited_object_as_copied() {
    let mut leader = Leader::start();
    let storage = leader.store.get_storage().clone();
    let chain = Chain { archive: storage.get_archive().unwrap(), group: GroupId(0) };
    let name = "shard-0/a.segment".into();
    let objects = vec![FileObject { name, size_bytes: 7, hash: 1, is_inherited: true }];
    let first = encode_frame(&StoredCheckpoint { objects, ..StoredCheckpoint::default() });
    chain.archive.insert_object(&chain.get_checkpoint_name(0), first).unwrap();
    leader.maintenance.mark = Some(CheckpointMark { batch_number: 1, min_index: LogIndex(0) });
    leader.run_jobs(1);
    leader.maintenance.request_verification(Timestamp(1));
    leader.run_jobs(1);
    let mut status = BackupStatus::default();
    leader.maintenance.complete_status(&mut status);
    assert_eq!((status.inherited_bytes, status.verification.is_some()), (7, false));
    assert!(status.error.unwrap().contains("lacks the table [restore]"));
}

#[test]
fn only_a_batch_that_follows_an_earlier_history_is_misplaced() {
    for (start_time, expected) in [(0, false), (1, true), (3, true)] {
        let archive = MemoryArchive::default();
        let chain = Chain { archive: &archive, group: GroupId(0) };
        [0, 1, 2, 7].into_iter().for_each(|number| write_batch(chain, build_header(number)));
        let start = HistoryStart { id: None, time: Timestamp(start_time), override_count: 0 };
        assert_eq!(chain.delete_misplaced_batch(7, start).unwrap(), expected);
        assert_eq!(chain.read_header(7).unwrap().is_none(), expected);
        assert_eq!(chain.find_end_from(8, start).is_err(), expected);
    }
}

/// Returns whether a leader continues a backup whose only batch is `header`.
fn continues_backup(header: BatchHeader, start: HistoryStart) -> bool {
    let archive = MemoryArchive::default();
    let chain = Chain { archive: &archive, group: GroupId(0) };
    write_batch(chain, header);
    chain.find_end_from(0, start).is_ok()
}

#[test]
fn only_its_own_history_or_an_override_continues_a_backup() {
    // An override has continued from a replica without entries.
    let history_ids = Some([Timestamp(10), Timestamp(20)]);
    let header = BatchHeader { history_ids, override_count: 1, ..build_header(0) };
    for (id, override_count, expected) in
        [(20, 1, true), (10, 0, true), (5, 0, false), (15, 1, false), (30, 2, true)]
    {
        let start = HistoryStart { id: Some(Timestamp(id)), time: Timestamp(0), override_count };
        assert_eq!(continues_backup(header, start), expected, "id={id}");
    }
}

#[test]
#[should_panic(expected = "the second history continues the backup")]
fn a_history_whose_clocks_precede_a_backup_of_release_0_3_does_not_continue_it() {
    let restorable_period = Some(Period { start: Timestamp(10), end: Timestamp(20) });
    let header = BatchHeader { time: Timestamp(20), restorable_period, ..build_header(0) };
    let start = HistoryStart { id: None, time: Timestamp(5), override_count: 0 };
    assert!(!continues_backup(header, start), "the second history continues the backup");
}
