//! Interrupted transfers between replicas, and the rate of transfers to the archive.

use std::sync::atomic::{AtomicU64, Ordering};

use rand::{SeedableRng, rngs::SmallRng};
use tailfold_protocol::MonotonicTime;
use tailfold_storage::{ImportStep, JobClock};

use super::*;
use crate::replica::transfer_pieces;

/// Returns a replica with three segments of `segment_mib` incompressible MiB, and their total size.
fn create_sender(segment_mib: u64) -> (Replica, usize) {
    let config = StoreConfig { block_size_bytes: 32 << 10, merge_fan_in: 16, ..create_config() };
    let mut sender = Replica::with_storage(move |disk| Storage::new(config.clone(), disk));
    let mut random = SmallRng::seed_from_u64(segment_mib);
    for offset in 0..3 {
        let mut data = vec![0; (segment_mib << 20) as usize];
        random.fill(&mut data[..]);
        let (timestamp, cause) = (Timestamp(1), Default::default());
        let record = InputRecord { offset: InputOffset(offset), timestamp, data: &data, cause };
        sender.store.append_input(WorkloadIndex(0), &record);
        sender.store.seal(create_checkpoint(offset + 1));
    }
    sender.run_until_idle();
    let (_, size_bytes) = Replica::new(None).fetch_checkpoint(&sender).unwrap();
    (sender, size_bytes)
}

/// Returns the transferred bytes.
fn start_transfer(receiver: &Replica, sender: &Replica, piece_count: usize) -> usize {
    let export = sender.store.export_checkpoint().unwrap();
    let mut import = receiver.store.begin_import(&export.encode_manifest()).unwrap();
    let size_bytes = transfer_pieces(&export, &mut import, piece_count).unwrap();
    assert_ne!(import.get_next_step(), ImportStep::Complete);
    size_bytes
}

fn count_staged_files(replica: &Replica) -> usize {
    replica.list_files("partial").len() + replica.list_files("verified").len()
}

fn require_equal_inputs(receiver: &mut Replica, sender: &Replica) {
    receiver.run_until_idle();
    receiver.reopen().unwrap();
    receiver.run_until_idle();
    assert_eq!((receiver.store.get_corruption(), count_staged_files(receiver)), (None, 0));
    let read_pieces = |replica: &Replica| {
        let files = replica.list_files("segment").into_iter();
        let mut contents = Vec::from_iter(files.map(|(path, size_bytes)| {
            let mut content = vec![0; size_bytes as usize];
            let file = replica.disk.open_file(&path, WriteMode::Buffered).unwrap();
            file.read_exact_at(&mut content, 0).map(|()| content).unwrap()
        }));
        contents.sort();
        contents
    };
    assert!(read_pieces(receiver) == read_pieces(sender));
}

#[test]
fn interruptions_and_restarts_repeat_no_piece() {
    let (sender, total_bytes) = create_sender(3);
    let mut receiver = Replica::new(None);
    let mut size_bytes = 0;
    for is_restarted in [false, true, true] {
        size_bytes += start_transfer(&receiver, &sender, 3);
        if is_restarted {
            receiver.reopen().unwrap();
        }
        receiver.run_until_idle();
    }
    assert_eq!(size_bytes + receiver.install_from(&sender), total_bytes);
    require_equal_inputs(&mut receiver, &sender);
}

#[test]
fn a_power_loss_during_a_transfer_leaves_no_damage() {
    let (sender, _) = create_sender(2);
    for seed in 0..10 {
        let mut receiver = Replica::new(None);
        start_transfer(&receiver, &sender, 2 + seed as usize / 2);
        receiver.disk.lose_power(seed);
        receiver.reopen().unwrap();
        // A damaged prefix costs one attempt, and is not attributed to the sender.
        match receiver.fetch_checkpoint(&sender) {
            Ok(_) | Err(StorageError::Io { .. }) => {}
            Err(error) => panic!("seed={seed}: {error}"),
        }
        receiver.install_from(&sender);
        require_equal_inputs(&mut receiver, &sender);
    }
}

#[test]
fn a_damaged_prefix_is_fetched_again() {
    let (sender, _) = create_sender(3);
    let mut receiver = Replica::new(None);
    start_transfer(&receiver, &sender, 2);
    receiver.disk.flip_bit(&receiver.list_files("partial")[0].0, 12_345);
    assert!(matches!(receiver.fetch_checkpoint(&sender), Err(StorageError::Io { .. })));
    receiver.install_from(&sender);
    require_equal_inputs(&mut receiver, &sender);
}

#[test]
fn staged_files_are_deleted_once_no_transfer_needs_them() {
    let [(sender, _), (other_sender, _)] = [2, 1].map(create_sender);
    let mut receiver = Replica::new(None);
    start_transfer(&receiver, &sender, 5);
    receiver.install_from(&other_sender);
    require_equal_inputs(&mut receiver, &other_sender);

    start_transfer(&receiver, &sender, 5);
    assert!(count_staged_files(&receiver) > 0);
    receiver.store.seal(create_checkpoint(4));
    receiver.run_until_idle();
    assert_eq!(count_staged_files(&receiver), 0);
    assert!(receiver.disk.get_used_bytes() < 4 << 20);
}

#[test]
fn a_second_transfer_waits_for_the_writes_of_the_first() {
    let (sender, _) = create_sender(1);
    let (receiver, export) = (Replica::new(None), sender.store.export_checkpoint().unwrap());
    let begin_import = || receiver.store.begin_import(&export.encode_manifest());
    let import = begin_import().unwrap();
    assert!(begin_import().is_err());
    drop(import);
    assert!(begin_import().is_ok());
}

/// A clock that only sleeping advances.
#[derive(Default)]
struct ManualClock(AtomicU64);

impl JobClock for ManualClock {
    fn sleep_until(&self, time: MonotonicTime) -> MonotonicTime {
        MonotonicTime(self.0.fetch_max(time.0, Ordering::Relaxed).max(time.0))
    }
}

#[test]
fn archiving_waits_for_the_bulk_budget_unless_the_writes_need_more() {
    let measure_wait_us = |write_rate| {
        let (archive, clock) = (Arc::new(MemoryArchive::default()), Arc::<ManualClock>::default());
        let job_clock = clock.clone();
        let replica = Replica::with_storage(move |disk| {
            let storage = Storage::new(create_config(), disk).with_archive(archive.clone());
            storage.get_bulk_budget().network.set_rate(MonotonicTime(0), 1000, 1.0);
            storage.get_bulk_budget().replace_write_rate(0, write_rate);
            storage.with_job_clock(job_clock.clone())
        });
        let (_, replica) = create_history(LONG_HORIZON, 1000, replica);
        (clock.0.load(Ordering::Relaxed), replica.list_files("stub").len() as u64)
    };
    let [(limited_us, stub_count), (floor_us, _)] = [0, 100_000].map(measure_wait_us);
    // Each segment has at least 4 KiB, which are uploaded and read back.
    assert!(stub_count > 0 && limited_us > stub_count * 8_000_000, "limited_us={limited_us}");
    assert!(floor_us < limited_us / 50, "floor_us={floor_us}, limited_us={limited_us}");
}
