//! Several frames in flight, which persist in any order.

use tailfold_protocol::machine::Job;

use super::*;

impl Harness {
    fn open_concurrent(disk: &MemoryFileSystem) -> (Self, Recovery) {
        let (harness, recovery) = Self::open(disk).unwrap();
        harness.wal.allow_concurrent_writes();
        (harness, recovery)
    }

    /// Submits one entry. Returns the job that writes its frame, if the frame has started.
    fn begin_write(&mut self, index: u64, term: u64) -> Option<Job> {
        let entries = vec![create_entry(index, term, 1000)];
        self.writer.submit(vec![Record::Entries { group: GROUP, entries }]);
        let start_frame = self.executor.take_job()?.1;
        self.executor.set_yielding(true);
        start_frame();
        self.executor.set_yielding(false);
        Some(self.executor.take_job()?.1)
    }
}

/// Returns a log with one entry, and the writes of the entries 2 to 4.
fn create_log_with_pending_writes() -> (MemoryFileSystem, Harness, [Job; 3]) {
    let (disk, mut harness) = create_log(1);
    harness.wal.allow_concurrent_writes();
    let writes = [2, 3, 4].map(|index| harness.begin_write(index, 1).unwrap());
    (disk, harness, writes)
}

#[test]
fn acknowledges_a_frame_only_after_all_earlier_ones() {
    let (disk, harness, [second, third, fourth]) = create_log_with_pending_writes();
    for (write, expected_count) in [(fourth, 1), (second, 2), (third, 4)] {
        write();
        assert_eq!(harness.get_durable_ticket(), expected_count);
        let recovery = inspect_wal(Path::new(DIRECTORY), &disk).unwrap().recovery.unwrap();
        assert_eq!(recovery.groups[&GROUP].entries.len() as u64, expected_count);
        assert_eq!(recovery.has_ambiguous_tail, expected_count < 4);
    }
}

#[test]
fn keeps_one_frame_of_version_1_in_flight_until_more_are_allowed() {
    let (disk, mut harness) = create_log(1);
    let write = harness.begin_write(2, 1).unwrap();
    assert!(harness.begin_write(3, 1).is_none());
    write();
    let content = harness.wal.0.index.lock().files[&1].file.read_prefix(32 << 10).unwrap();
    let versions: Vec<_> =
        frame::decode_frames(&content).map(|frame| frame.label.version).collect();
    assert_eq!((versions, count_recovered_entries(&disk)), (vec![1; 3], 3));
}

#[test]
fn never_recovers_a_frame_that_followed_an_earlier_gap() {
    let (disk, _harness, [_, third, fourth]) = create_log_with_pending_writes();
    third();
    fourth();
    disk.lose_power(0);
    let mut harness = Harness::open_concurrent(&disk).0;
    harness.begin_write(2, 2).unwrap()();
    disk.lose_power(0);
    let expected = [create_entry(1, 1, 1000), create_entry(2, 2, 1000)];
    assert_eq!(Harness::open(&disk).unwrap().1.groups[&GROUP].entries, expected);
}

#[test]
fn reports_a_gap_as_corruption_once_a_later_frame_records_it_as_durable() {
    let (disk, mut harness, writes) = create_log_with_pending_writes();
    writes.into_iter().for_each(|write| write());
    let path = &list_retained_files(&disk)[0];
    let inspect_with_damage = |frame_index: u64| {
        disk.flip_bit(path, frame_index * BLOCK_BITS + 4000);
        let recovery = inspect_wal(Path::new(DIRECTORY), &disk).unwrap().recovery;
        disk.flip_bit(path, frame_index * BLOCK_BITS + 4000);
        recovery
    };
    assert!(matches!(inspect_with_damage(0), Err(WalError::Corrupt { .. })));
    assert!(inspect_with_damage(1).unwrap().has_ambiguous_tail);
    harness.advance_time(1).unwrap();
    for frame_index in 0..4 {
        assert!(matches!(inspect_with_damage(frame_index), Err(WalError::Corrupt { .. })));
    }
}

#[test]
fn writes_the_first_frame_of_a_file_alone() {
    let (disk, mut harness) = create_log(6);
    harness.wal.allow_concurrent_writes();
    let last_of_file = harness.begin_write(7, 1).unwrap();
    assert!(harness.begin_write(8, 1).is_none());
    harness.executor.set_yielding(true);
    last_of_file();
    let first_of_file = harness.executor.take_job().unwrap().1;
    assert!(harness.begin_write(9, 1).is_none());
    first_of_file();
    assert_eq!((harness.get_durable_ticket(), count_recovered_entries(&disk)), (9, 9));
}

#[test]
fn keeps_one_frame_in_flight_in_space_that_is_only_allocated() {
    let (disk, mut harness) = create_log(1);
    harness.wal.allow_concurrent_writes();
    harness.wal.0.index.lock().files.get_mut(&1).unwrap().file.written_end = 0;
    let write = harness.begin_write(2, 1).unwrap();
    assert!(harness.begin_write(3, 1).is_none());
    assert!(harness.wal.0.pipeline.lock().idle_encoders.is_empty(), "a blocked frame was encoded");
    write();
    assert_eq!((harness.get_durable_ticket(), count_recovered_entries(&disk)), (3, 3));
}

#[test]
fn repeats_a_frame_that_lacked_space_after_its_successor_is_durable() {
    let (disk, mut harness, [second, third, fourth]) = create_log_with_pending_writes();
    third();
    disk.set_writable_bytes(Some(0));
    second();
    fourth();
    assert_eq!(harness.advance_time(1).unwrap(), Ticket(1));
    assert!(harness.wal.is_out_of_space());
    disk.set_writable_bytes(None);
    assert_eq!(harness.advance_time(1).unwrap(), Ticket(4));
    assert!(!harness.wal.is_out_of_space());
    assert_eq!(count_recovered_entries(&disk), 4);
}

#[test]
fn acknowledges_no_successor_of_a_failed_write() {
    let (disk, mut harness, [second, third, _]) = create_log_with_pending_writes();
    disk.fail_next_sync();
    second();
    third();
    assert!(harness.advance_time(1).is_err());
    assert_eq!(harness.get_durable_ticket(), 1);
}

/// Submits batches and runs jobs in a random order until the disk halts. Returns the content after
/// the last acknowledged batch, and after each later one.
fn run_until_crash(
    random: &mut Xoshiro256PlusPlus,
    disk: &MemoryFileSystem,
    mut harness: Harness,
    mut groups: [ExpectedGroup; 3],
) -> Vec<[ExpectedGroup; 3]> {
    let (mut states, mut jobs) = (vec![groups.clone()], Vec::new());
    // Frames of equal size end where those of an earlier process start.
    let max_size_exponent = if random.random() { 8 } else { 16 };
    harness.executor.set_yielding(true);
    disk.halt_after(random.random_range(0..40));
    while !disk.is_halted() {
        if harness.get_durable_ticket() as usize == states.len() - 1 {
            release_random_entries(random, &harness.wal, &mut groups);
            *states.last_mut().unwrap() = groups.clone();
        }
        if random.random_bool(0.3) {
            harness.writer.submit(generate_batch(random, &mut groups, max_size_exponent));
            states.push(groups.clone());
        }
        harness.now = harness.now + Duration::from_millis(random.random_range(0..20));
        harness.writer.poll(harness.now).unwrap();
        jobs.extend(std::iter::from_fn(|| harness.executor.take_job()));
        if !jobs.is_empty() && random.random_bool(0.7) {
            jobs.swap_remove(random.random_range(0..jobs.len())).1();
        }
    }
    // The other writes in flight are torn too.
    for (_, job) in jobs {
        disk.resume();
        disk.halt_after(0);
        job();
    }
    while harness.executor.take_job().is_some() {}
    states.split_off(harness.get_durable_ticket() as usize)
}

proptest! {
    #![proptest_config(ProptestConfig {
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn recovers_a_prefix_with_every_acknowledged_batch(seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let disk = MemoryFileSystem::new();
        let mut candidates = vec![<[ExpectedGroup; 3]>::default()];
        for _ in 0..12 {
            // A recovery can be interrupted too.
            disk.halt_after(random.random_range(0..8));
            drop(Harness::open(&disk));
            if random.random() { disk.lose_power(random.random()) } else { disk.resume() }
            let (harness, recovery) = Harness::open_concurrent(&disk);
            let groups = candidates.into_iter().rfind(|groups| matches_recovery(groups, &recovery))
                .expect("recovery returns the acknowledged batches and a prefix of the others");
            candidates = run_until_crash(&mut random, &disk, harness, groups);
            if random.random() { disk.lose_power(random.random()) } else { disk.resume() }
        }
    }
}
