//! The updates of the index for which `backup wait` waits.

use tailfold_protocol::{
    backup::Period, machine::Job, memory::MemoryBudget, version::FormatVersion,
};
use tailfold_storage::{ManualExecutor, MemoryArchive, Storage, StoreConfig, fs::MemoryFileSystem};

use super::*;
use crate::NodeBackup;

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
        storage.initialize_archive().unwrap();
        let (path, executor) = ("/shard".as_ref(), ManualExecutor::new());
        let (store, _) =
            GroupStore::open(&storage, path, GroupId(0), executor.clone(), 0, &mut |_, _| Ok(()))
                .unwrap();
        let maintenance = Maintenance::new(MonotonicTime::default());
        let mut leader = Self { maintenance, store, executor };
        assert_eq!(leader.run_jobs(1), Some(Timestamp(1)));
        leader
    }

    /// Ticks with the batch `number`, whose time equals its number. Returns the job that this starts.
    fn tick(&mut self, number: u64) -> Option<Job> {
        let time = Timestamp(number.cast_signed());
        let batch = BatchHeader {
            number,
            run_start: 0,
            position: Default::default(),
            time,
            checkpoint: Some(CheckpointRef { number: 0, time: Timestamp(0), first_batch: 0 }),
            restorable_period: Some(Period { start: Timestamp(0), end: time }),
            override_count: 0,
        };
        let tick = BackupTick {
            now: Default::default(),
            leading_term: None,
            cluster_time: time,
            clock_time: time,
            override_count: 0,
            first_entry_time: None,
            active_version: FormatVersion::LATEST,
            restore_window: Duration::from_hours(1),
            shard_count: 1,
            registration: None,
            audit_horizon: Duration::from_hours(1),
            node: &Arc::new(NodeBackup::new(&MemoryBudget::new(1 << 20))),
            has_peer_seen_marker: true,
            is_leader_failing: false,
            are_followers_current: true,
        };
        self.maintenance.tick(&tick, &self.store, batch, &EntryBuffer::default());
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
        let result = leader.maintenance.report.verification.as_ref();
        assert_eq!(result.map(|result| result.started_at), Some(time));
    }
}
