//! The WAL on an in-memory disk, under crashes, power loss and damage.

mod combined_faults;
mod concurrent_writes;

use std::sync::atomic::Ordering;

use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_protocol::{
    MonotonicTime,
    codec::{decode_value, encode_value},
};

use super::*;
use crate::{
    ManualExecutor,
    fs::{BLOCK_SIZE_BYTES, MemoryFileSystem, OsFileSystem, WriteMode},
};

const GROUP: GroupId = GroupId(0);
const DIRECTORY: &str = "/wal";
const BLOCK_BITS: u64 = 8 * BLOCK_SIZE_BYTES as u64;

struct Harness {
    wal: Wal,
    writer: WalWriter,
    executor: Arc<ManualExecutor>,
    now: MonotonicTime,
}

impl Harness {
    fn create_config(directory: &Path) -> WalConfig {
        WalConfig {
            min_file_size_bytes: 32 << 10,
            max_file_size_bytes: 64 << 10,
            reserve_file_size_bytes: 0,
            max_retained_bytes: 256 << 10,
            max_pending_frame_count: 4,
            scrub_interval: Duration::from_secs(1),
            ..WalConfig::new(directory)
        }
    }

    fn open_in(
        directory: &Path,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<(Self, Recovery), WalError> {
        Self::open_with_config(Self::create_config(directory), file_system)
    }

    fn open_with_config(
        config: WalConfig,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<(Self, Recovery), WalError> {
        let (wal, recovery) = Wal::open(config, file_system, 7)?;
        let executor = ManualExecutor::new();
        let writer = wal.create_writer(executor.clone());
        Ok((Self { wal, writer, executor, now: MonotonicTime(0) }, recovery))
    }

    fn open(disk: &MemoryFileSystem) -> Result<(Self, Recovery), WalError> {
        Self::open_in(Path::new(DIRECTORY), Arc::new(disk.clone()))
    }

    fn get_durable_ticket(&self) -> u64 {
        self.wal.0.durable_ticket.load(Ordering::Relaxed)
    }

    fn run_jobs(&mut self) -> Result<Ticket, WalError> {
        loop {
            let ticket = self.writer.poll(self.now)?;
            if self.executor.run_all_jobs() == 0 {
                return Ok(ticket);
            }
        }
    }

    fn advance_time(&mut self, seconds: u64) -> Result<Ticket, WalError> {
        for _ in 0..10 * seconds {
            self.now = self.now + Duration::from_millis(100);
            self.run_jobs()?;
        }
        self.run_jobs()
    }

    /// Writes one frame for each index and returns whether all are durable.
    fn append_entries(&mut self, indexes: std::ops::RangeInclusive<u64>) -> bool {
        indexes.into_iter().all(|index| {
            let entries = vec![create_entry(index, 1, 1000)];
            let ticket = self.writer.submit(vec![Record::Entries { group: GROUP, entries }]);
            self.run_jobs().unwrap() >= ticket
        })
    }
}

fn create_entry(index: u64, term: u64, size_bytes: usize) -> Entry {
    Entry {
        index: LogIndex(index),
        term: Term(term),
        kind: term as u8,
        data: vec![(index + term) as u8 | 1; size_bytes].into(),
    }
}

fn create_log(entry_count: u64) -> (MemoryFileSystem, Harness) {
    let disk = MemoryFileSystem::new();
    let mut harness = Harness::open(&disk).unwrap().0;
    assert!(harness.append_entries(1..=entry_count));
    (disk, harness)
}

fn list_retained_files(disk: &MemoryFileSystem) -> Vec<PathBuf> {
    let files = inspect_wal(Path::new(DIRECTORY), disk).unwrap().files.into_iter();
    files.filter(|file| file.sequences.is_some()).map(|file| file.path).collect()
}

#[test]
fn recovers_entries_from_real_files() {
    let directory = tempfile::tempdir().unwrap();
    let open_wal = || Harness::open_in(directory.path(), Arc::new(OsFileSystem)).unwrap();
    assert!(open_wal().0.append_entries(1..=30));
    let recovery = open_wal().1;
    let expected: Vec<_> = (1..=30).map(|index| create_entry(index, 1, 1000)).collect();
    assert_eq!(recovery.groups[&GROUP].entries, expected);
}

#[test]
fn recovers_frames_across_scan_windows_and_detects_damage_in_each() {
    let (disk, window_bytes) = (MemoryFileSystem::new(), recovery::SCAN_WINDOW_BYTES as usize);
    let config =
        WalConfig { min_file_size_bytes: 8 * window_bytes as u64, ..WalConfig::new(DIRECTORY) };
    let open_wal = || Wal::open(config.clone(), Arc::new(disk.clone()), 7);
    let (wal, executor) = (open_wal().unwrap().0, ManualExecutor::new());
    let writer = wal.create_writer(executor.clone());
    let mut harness = Harness { wal, writer, executor, now: MonotonicTime(0) };
    // A frame ends with a window, one crosses a window's end, and one is larger than a window.
    let sizes_bytes = [window_bytes - 1000, 1000, window_bytes - 1000, 3 * window_bytes, 1000];
    let entries: Vec<_> = (1..)
        .zip(sizes_bytes)
        .map(|(index, size_bytes)| create_entry(index, 1, size_bytes))
        .collect();
    let mut frame_ends = Vec::new();
    for entry in &entries {
        harness.writer.submit(vec![Record::Entries { group: GROUP, entries: vec![entry.clone()] }]);
        harness.run_jobs().unwrap();
        frame_ends.push(harness.wal.0.index.lock().get_written_bytes());
    }
    let [path] = &list_retained_files(&disk)[..] else { panic!("the frames must share a file") };
    assert!(open_wal().unwrap().1.groups[&GROUP].entries == entries);
    for end in &frame_ends[..entries.len() - 1] {
        let bit_offset = 8 * end - BLOCK_BITS + 900;
        disk.flip_bit(path, bit_offset);
        assert!(matches!(open_wal(), Err(WalError::Corrupt { .. })), "end={end}");
        disk.flip_bit(path, bit_offset);
    }
}

#[test]
fn only_a_new_wal_starts_with_prewritten_files() {
    let disk = MemoryFileSystem::new();
    let measure_written_spares = |starts_prewritten, directory: &str| {
        let config = WalConfig {
            starts_prewritten,
            max_retained_bytes: 8 << 20,
            reserve_file_size_bytes: 0,
            ..WalConfig::new(directory)
        };
        let (wal, _) = Wal::open(config, Arc::new(disk.clone()), 7).unwrap();
        let index = wal.0.index.lock();
        index.spares.list_files().map(|file| file.written_end >> 20).sum::<u64>()
    };
    assert_eq!(measure_written_spares(true, "/prewritten"), 9);
    assert_eq!(measure_written_spares(false, DIRECTORY), 1);
    assert!(measure_written_spares(true, DIRECTORY) <= 1, "a restart writes no further file");
}

#[test]
fn commits_the_batches_of_all_writers_in_one_frame_and_wakes_each() {
    let (disk, mut harness) = create_log(0);
    let other_executor = ManualExecutor::new();
    let mut other_writer = harness.wal.create_writer(other_executor.clone());
    harness.writer.submit(vec![Record::HardState { group: GROUP, state: "a".into() }]);
    let ticket =
        other_writer.submit(vec![Record::HardState { group: GroupId(1), state: "b".into() }]);
    assert_eq!(other_writer.poll(harness.now).unwrap(), Ticket(0));
    harness.executor.run_all_jobs();
    assert!(other_executor.take_wakeup());
    assert_eq!(other_writer.poll(harness.now).unwrap(), ticket);
    assert!(harness.wal.0.queue.lock().batches.is_empty());
    let report = inspect_wal(Path::new(DIRECTORY), &disk).unwrap();
    assert_eq!(report.files.last().unwrap().sequences, Some((1, 1)));
}

#[test]
fn reports_damage_to_the_last_frame_as_ambiguous_until_a_frame_follows() {
    let (disk, mut harness) = create_log(3);
    let (path, bit_offset) = (&list_retained_files(&disk)[0], 2 * BLOCK_BITS + 4000);
    disk.flip_bit(path, bit_offset);
    let recovery = Harness::open(&disk).unwrap().1;
    assert!(recovery.has_ambiguous_tail);
    assert_eq!(recovery.groups[&GROUP].entries.len(), 2);

    disk.flip_bit(path, bit_offset);
    harness.advance_time(1).unwrap();
    disk.flip_bit(path, bit_offset);
    assert!(matches!(Harness::open(&disk), Err(WalError::Corrupt { .. })));
    Wal::discard(Path::new(DIRECTORY), &disk).unwrap();
    assert!(Harness::open(&disk).unwrap().1.groups.is_empty());
}

#[test]
fn detects_a_missing_file_and_an_erased_first_block() {
    let disk = create_log(20).0;
    let (image, paths) = (disk.capture_image(), list_retained_files(&disk));
    assert_eq!(paths.len(), 3);
    for (position, path) in paths.iter().enumerate() {
        disk.restore_image(&image);
        disk.open_file(path, WriteMode::Buffered)
            .unwrap()
            .write_all_at(&[0; BLOCK_SIZE_BYTES], 0)
            .unwrap();
        assert!(matches!(Harness::open(&disk), Err(WalError::Corrupt { .. })));
        disk.remove_file(path).unwrap();
        // Without its last file, a WAL equals an older image of itself.
        assert_eq!(Harness::open(&disk).is_err(), position < 2);
    }
}

#[test]
fn refuses_another_format_version_without_reporting_corruption() {
    let disk = create_log(1).0;
    let file = disk.open_file(&list_retained_files(&disk)[0], WriteMode::Buffered).unwrap();
    let mut header = [0; 48];
    file.read_exact_at(&mut header, 0).unwrap();
    header[4] = 3;
    file.write_all_at(
        &[&header[..], &xxhash_rust::xxh3::xxh3_64(&header).to_le_bytes()].concat(),
        0,
    )
    .unwrap();
    assert!(matches!(Harness::open(&disk), Err(WalError::UnsupportedVersion { version: 3, .. })));
}

#[test]
fn never_acknowledges_after_a_failed_write() {
    for inject_fault in [MemoryFileSystem::fail_next_write, MemoryFileSystem::fail_next_sync] {
        let (disk, mut harness) = create_log(2);
        inject_fault(&disk);
        for _ in 0..2 {
            harness.writer.submit(vec![Record::DiscardEntries { group: GROUP }]);
            assert!(matches!(harness.advance_time(1), Err(WalError::Io { .. })));
            harness.executor.run_all_jobs();
        }
        assert_eq!(harness.wal.0.durable_ticket.load(Ordering::Relaxed), 2);
    }
}

#[test]
fn makes_an_unsynced_tail_durable_before_it_returns_it() {
    for seed in 0..20 {
        let (disk, mut harness) = create_log(2);
        disk.halt_after(0);
        harness.writer.submit(vec![Record::Entries {
            group: GROUP,
            entries: vec![create_entry(3, 1, 1000)],
        }]);
        assert!(harness.run_jobs().is_err());
        disk.resume();
        assert_eq!(Harness::open(&disk).unwrap().1.groups[&GROUP].entries.len(), 3);
        disk.lose_power(seed);
        assert_eq!(Harness::open(&disk).unwrap().1.groups[&GROUP].entries.len(), 3);
    }
}

#[test]
fn never_recovers_a_commit_index_without_its_entries() {
    let recover_torn_batch = |seed| {
        let (disk, mut harness) = create_log(2);
        disk.halt_after(0);
        harness.writer.submit(vec![
            Record::HardState { group: GROUP, state: "commit_index=3".into() },
            Record::Entries { group: GROUP, entries: vec![create_entry(3, 1, 10_000)] },
        ]);
        assert!(harness.run_jobs().is_err());
        disk.lose_power(seed);
        let recovery = Harness::open(&disk).unwrap().1;
        let group = &recovery.groups[&GROUP];
        (group.hard_state.is_some(), group.entries.len(), recovery.has_ambiguous_tail)
    };
    let outcomes: std::collections::BTreeSet<_> = (0..50).map(recover_torn_batch).collect();
    assert_eq!(outcomes, [(false, 2, false), (false, 2, true), (true, 3, false)].into());
}

#[test]
fn stays_bounded_when_groups_checkpoint_on_request() {
    let (disk, mut harness) = create_log(0);
    harness.writer.submit(vec![Record::HardState { group: GroupId(9), state: "idle".into() }]);
    for index in 1..=1000 {
        assert!(harness.append_entries(index..=index));
        for (group, pinned_index) in harness.wal.list_groups_to_checkpoint() {
            harness.wal.release(group, pinned_index);
        }
    }
    assert!(disk.get_used_bytes() <= 512 << 10, "used_bytes={}", disk.get_used_bytes());
    assert_eq!(Harness::open(&disk).unwrap().1.groups[&GroupId(9)].hard_state, Some("idle".into()));
}

#[test]
fn uses_its_reserve_on_a_full_disk_and_resumes_after_a_release_or_new_space() {
    let (disk, mut harness) = create_log(1);
    disk.set_capacity_bytes(Some(disk.get_used_bytes()));
    assert!(harness.append_entries(2..=21));
    assert!(harness.wal.is_out_of_space());
    assert!(!harness.append_entries(22..=22));
    assert_eq!(harness.advance_time(1).unwrap(), Ticket(21));

    harness.wal.release(GROUP, LogIndex(7));
    assert_eq!(harness.advance_time(1).unwrap(), Ticket(22));
    assert!(!harness.append_entries(23..=40));
    disk.set_capacity_bytes(None);
    let last_index = harness.advance_time(1).unwrap().0;
    assert!(harness.wal.0.queue.lock().batches.is_empty());
    assert!(!harness.wal.is_out_of_space());
    let expected: Vec<_> = (8..=last_index).map(|index| create_entry(index, 1, 1000)).collect();
    assert_eq!(Harness::open(&disk).unwrap().1.groups[&GROUP].entries, expected);
}

const RESERVE_FILE_BYTES: usize = 256 << 10;

fn open_with_reserve(disk: &MemoryFileSystem) -> (Harness, Recovery) {
    let config = WalConfig {
        min_file_size_bytes: 32 << 10,
        reserve_file_size_bytes: RESERVE_FILE_BYTES as u64,
        ..WalConfig::new(DIRECTORY)
    };
    Harness::open_with_config(config, Arc::new(disk.clone())).unwrap()
}

/// Restarts on a full disk, and submits entry 2 with `size_bytes` and then a vote.
fn require_vote_after_entry(size_bytes: usize) -> (MemoryFileSystem, Harness) {
    let disk = MemoryFileSystem::new();
    let mut harness = open_with_reserve(&disk).0;
    assert!(harness.append_entries(1..=1));
    harness.advance_time(1).unwrap();
    disk.set_capacity_bytes(Some(0));
    let mut harness = open_with_reserve(&disk).0;
    harness.advance_time(1).unwrap();
    assert!(!harness.wal.is_out_of_space());
    let entries = vec![create_entry(2, 1, size_bytes)];
    harness.writer.submit(vec![Record::Entries { group: GROUP, entries }]);
    let vote =
        harness.writer.submit(vec![Record::HardState { group: GROUP, state: "vote".into() }]);
    assert_eq!(harness.advance_time(1).unwrap(), vote, "the vote waits for space");
    (disk, harness)
}

#[test]
fn writes_a_frame_that_exceeds_the_spares_of_a_full_disk_to_the_reserve() {
    let (disk, harness) = require_vote_after_entry(RESERVE_FILE_BYTES / 2);
    assert!(harness.wal.is_reserve_short());
    disk.lose_power(1);
    let (mut harness, recovery) = open_with_reserve(&disk);
    let expected = RecoveredGroup {
        hard_state: Some("vote".into()),
        entries: vec![create_entry(1, 1, 1000), create_entry(2, 1, RESERVE_FILE_BYTES / 2)],
    };
    assert_eq!(recovery.groups[&GROUP], expected);
    assert!(!recovery.has_ambiguous_tail && harness.wal.is_out_of_space());
    disk.set_capacity_bytes(None);
    harness.advance_time(1).unwrap();
    assert!(!harness.wal.is_out_of_space());
}

#[test]
fn is_not_out_of_space_if_only_the_reserve_does_not_fit() {
    let (disk, mut harness) = create_log(1);
    harness.advance_time(1).unwrap();
    disk.set_capacity_bytes(Some(disk.get_used_bytes() + RESERVE_FILE_BYTES as u64));
    let mut harness = open_with_reserve(&disk).0;
    assert!(!harness.wal.is_out_of_space());
    harness.advance_time(1).unwrap();
    assert!(!harness.wal.is_out_of_space() && harness.wal.0.index.lock().spares.is_reserve_short());
    disk.set_capacity_bytes(None);
    harness.advance_time(1).unwrap();
    assert!(!harness.wal.0.index.lock().spares.is_reserve_short());
}

#[test]
fn resumes_after_using_the_reserve_only_with_space_for_another_file() {
    for (available_bytes, is_out_of_space) in
        [(RESERVE_FILE_BYTES / 2, true), (16 * RESERVE_FILE_BYTES, false)]
    {
        let (disk, mut harness) = require_vote_after_entry(RESERVE_FILE_BYTES / 2);
        assert!(harness.wal.is_out_of_space());
        disk.set_capacity_bytes(Some(disk.get_used_bytes() + available_bytes as u64));
        harness.advance_time(1).unwrap();
        assert_eq!(
            harness.wal.is_out_of_space(),
            is_out_of_space,
            "available_bytes={available_bytes}"
        );
    }
}

#[test]
fn a_restart_on_a_full_disk_still_needs_another_reserve_file() {
    let (disk, _harness) = require_vote_after_entry(RESERVE_FILE_BYTES / 2);
    disk.lose_power(1);
    let mut harness = open_with_reserve(&disk).0;
    disk.set_capacity_bytes(Some(disk.get_used_bytes() + RESERVE_FILE_BYTES as u64 / 2));
    harness.advance_time(1).unwrap();
    assert!(harness.wal.is_reserve_short());
}

#[test]
fn a_restart_with_little_space_still_needs_another_reserve_file() {
    let (disk, _harness) = require_vote_after_entry(RESERVE_FILE_BYTES / 2);
    disk.lose_power(1);
    disk.set_capacity_bytes(Some(disk.get_used_bytes() + RESERVE_FILE_BYTES as u64 / 2));
    let mut harness = open_with_reserve(&disk).0;
    harness.advance_time(1).unwrap();
    assert!(harness.wal.0.index.lock().spares.is_reserve_short());
    assert!(harness.wal.is_reserve_short(), "the WAL has forgotten the use of its reserve");
}

/// Known issue: batches become durable in order, so one that does not fit blocks every vote.
#[test]
#[should_panic(expected = "the vote waits for space")]
fn entries_that_exceed_a_reserve_file_leave_space_for_a_vote() {
    require_vote_after_entry(RESERVE_FILE_BYTES);
}

fn count_recovered_entries(disk: &MemoryFileSystem) -> usize {
    Harness::open(disk).unwrap().1.groups[&GROUP].entries.len()
}

#[test]
fn waits_for_space_if_a_write_to_allocated_space_fails() {
    // The frame of two blocks follows in the current file, or starts another. Nine sectors make it valid.
    let cases = [2, 7].into_iter().flat_map(|count| [(count, 0), (count, 8), (count, 9)]);
    for ((entry_count, sector_count), seed) in
        cases.flat_map(|case| (0..8).map(move |seed| (case, seed)))
    {
        let (disk, mut harness) = create_log(entry_count);
        harness.advance_time(1).unwrap();
        disk.set_writable_bytes(Some(sector_count * 512));
        let entries = vec![create_entry(entry_count + 1, 1, BLOCK_SIZE_BYTES)];
        let ticket = harness.writer.submit(vec![Record::Entries { group: GROUP, entries }]);
        assert_eq!(harness.advance_time(1).unwrap(), Ticket(entry_count));
        assert!(harness.wal.is_out_of_space());
        if seed == 0 {
            // The retry needs space only for the frame.
            disk.set_writable_bytes(Some(2 * BLOCK_SIZE_BYTES as u64));
            assert_eq!(harness.advance_time(1).unwrap(), ticket);
        }
        let durable_count = harness.get_durable_ticket();
        disk.lose_power(seed);
        assert!((durable_count..=ticket.0).contains(&(count_recovered_entries(&disk) as u64)));
    }
}

#[test]
fn overwrites_a_valid_frame_whose_write_failed_before_it_starts_another_file() {
    let (disk, mut harness) = create_log(2);
    // The empty frame of an idle WAL is valid without its padding.
    disk.set_writable_bytes(Some(512));
    harness.advance_time(1).unwrap();
    let entries = vec![create_entry(3, 1, 400 << 10)];
    let ticket = harness.writer.submit(vec![Record::Entries { group: GROUP, entries }]);
    disk.set_writable_bytes(None);
    assert_eq!(harness.advance_time(1).unwrap(), ticket);
    assert!(harness.append_entries(4..=8));
    assert_eq!((list_retained_files(&disk).len(), count_recovered_entries(&disk)), (3, 8));
}

/// Returns the number of small frames that a full disk takes, up to `max_count`.
fn count_frames_on_full_disk(should_rewrite: bool, max_count: u64) -> u64 {
    let disk = MemoryFileSystem::new();
    let mut harness = open_with_reserve(&disk).0;
    harness.advance_time(1).unwrap();
    disk.set_capacity_bytes(Some(0));
    let mut entries = Vec::new();
    for index in 1..=max_count {
        let is_rewrite = should_rewrite && harness.wal.list_groups_to_rewrite(true) == [GROUP];
        entries.push(create_entry(index, 1, 30));
        let entries = entries[if is_rewrite { 0 } else { entries.len() - 1 }..].to_vec();
        let ticket = harness.writer.submit(vec![Record::Entries { group: GROUP, entries }]);
        if harness.run_jobs().unwrap() < ticket {
            return index - 1;
        }
    }
    assert!(open_with_reserve(&disk).1.groups[&GROUP].entries == entries);
    max_count
}

#[test]
fn rewrites_let_a_full_disk_take_many_small_frames() {
    assert!(count_frames_on_full_disk(false, 2000) < 150);
    assert_eq!(count_frames_on_full_disk(true, 2000), 2000);
}

/// Known issue: only a checkpoint releases entries, and it needs space.
#[test]
#[should_panic(expected = "the entries have used up the reserve")]
fn small_frames_never_use_up_the_reserve() {
    let frame_count = count_frames_on_full_disk(true, 10_000);
    assert_eq!(frame_count, 10_000, "the entries have used up the reserve");
}

#[test]
fn reserves_space_with_zeros_where_the_file_system_cannot_allocate_it() {
    let disk = MemoryFileSystem::new();
    disk.disable_allocation();
    let mut harness = Harness::open(&disk).unwrap().0;
    assert!(harness.append_entries(1..=1));
    disk.set_capacity_bytes(Some(disk.get_used_bytes()));
    assert!(harness.append_entries(2..=21));
    disk.lose_power(0);
    assert_eq!(count_recovered_entries(&disk), 21);
}

#[test]
fn scrub_finds_a_flipped_bit_and_a_checkpoint_repairs_it() {
    let (disk, mut harness) = create_log(3);
    disk.flip_bit(&list_retained_files(&disk)[0], BLOCK_BITS + 4000);
    assert!(harness.wal.list_groups_to_checkpoint().is_empty());
    harness.advance_time(2).unwrap();
    assert_eq!(harness.wal.list_groups_to_checkpoint(), [(GROUP, LogIndex(3))]);
    harness.wal.release(GROUP, LogIndex(3));
    assert!(harness.append_entries(4..=4));
    assert_eq!(Harness::open(&disk).unwrap().1.groups[&GROUP].entries, [create_entry(4, 1, 1000)]);
}

/// The expected content of one group: `entries` follows `released_index` without a gap.
#[derive(Clone, Default)]
struct ExpectedGroup {
    hard_state: Option<Bytes>,
    released_index: u64,
    entries: Vec<Entry>,
}

fn generate_batch(
    random: &mut Xoshiro256PlusPlus,
    groups: &mut [ExpectedGroup; 3],
    max_size_exponent: u32,
) -> Vec<Record> {
    let generate_record = |_| {
        let group = GroupId(random.random_range(0..3));
        let expected = &mut groups[group.0 as usize];
        match random.random_range(0..20) {
            0 => {
                expected.entries.clear();
                Record::DiscardEntries { group }
            }
            1 => {
                (expected.entries, expected.hard_state) = (Vec::new(), None);
                Record::RemoveGroup { group }
            }
            2..6 => {
                let state = Bytes::from(random.random::<[u8; 8]>().to_vec());
                Record::HardState { group, state: expected.hard_state.insert(state).clone() }
            }
            kind => {
                if kind < 9 {
                    expected.entries.truncate(random.random_range(0..=expected.entries.len()));
                }
                let first_index = expected.released_index + expected.entries.len() as u64 + 1;
                let (term, max_bytes) =
                    (random.random_range(1..1000), 1 << random.random_range(0..max_size_exponent));
                let entries: Vec<_> = (first_index..first_index + random.random_range(1..4))
                    .map(|index| create_entry(index, term, random.random_range(0..max_bytes)))
                    .collect();
                expected.entries.extend(entries.clone());
                Record::Entries { group, entries }
            }
        }
    };
    (0..3).map(generate_record).collect()
}

fn release_random_entries(
    random: &mut Xoshiro256PlusPlus,
    wal: &Wal,
    groups: &mut [ExpectedGroup; 3],
) {
    let group = random.random_range(0..3);
    let ExpectedGroup { released_index, entries, .. } = &mut groups[group];
    *released_index += entries.drain(..random.random_range(0..=entries.len())).count() as u64;
    wal.release(GroupId(group as u32), LogIndex(*released_index));
}

fn matches_recovery(groups: &[ExpectedGroup; 3], recovery: &Recovery) -> bool {
    groups.iter().zip(0..).all(|(expected, group)| {
        let mut actual = recovery.groups.get(&GroupId(group)).cloned().unwrap_or_default();
        actual.entries.retain(|entry| entry.index.0 > expected.released_index);
        actual.hard_state == expected.hard_state && actual.entries == expected.entries
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn recovers_every_acknowledged_batch_after_crashes_and_power_losses(seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let disk = MemoryFileSystem::new();
        let mut candidates = vec![<[ExpectedGroup; 3]>::default()];
        for _ in 0..12 {
            let (mut harness, recovery) = Harness::open(&disk).unwrap();
            let mut groups = candidates.into_iter().rfind(|groups| matches_recovery(groups, &recovery))
                .expect("recovery returns the acknowledged batches and at most the one in flight");
            disk.halt_after(random.random_range(0..30));
            candidates = loop {
                release_random_entries(&mut random, &harness.wal, &mut groups);
                let previous_groups = groups.clone();
                harness.writer.submit(generate_batch(&mut random, &mut groups, 16));
                if harness.run_jobs().is_err() {
                    break vec![previous_groups, groups];
                }
                if harness.advance_time(random.random_bool(0.2).into()).is_err() || disk.is_halted() {
                    break vec![groups];
                }
            };
            if random.random() { disk.lose_power(random.random()) } else { disk.resume() }
        }
    }

    #[test]
    fn never_recovers_wrong_data_after_a_flipped_bit(seed: u64, file: prop::sample::Index, bit: prop::sample::Index) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (disk, mut harness) = create_log(0);
        let (mut previous_groups, mut groups) = Default::default();
        for _ in 0..random.random_range(1..20) {
            previous_groups = Clone::clone(&groups);
            harness.writer.submit(generate_batch(&mut random, &mut groups, 16));
            harness.run_jobs().unwrap();
        }
        let (path, size_bytes) = file.get(&disk.list_files()).clone();
        let bit_offset = bit.index(8 * size_bytes as usize) as u64;
        // Half of the flips are moved to where a frame header can be.
        let header_bit_offset = bit_offset - bit_offset % BLOCK_BITS + bit_offset % 1024;
        disk.flip_bit(&path, if random.random() { bit_offset } else { header_bit_offset });
        match Harness::open(&disk) {
            Ok((_, recovery)) => {
                let expected = if recovery.has_ambiguous_tail { &previous_groups } else { &groups };
                prop_assert!(matches_recovery(expected, &recovery));
            }
            Err(error) => prop_assert!(matches!(error, WalError::Corrupt { .. }), "{error}"),
        }
    }
}

/// A case is the sequence, the first retained sequence and the records of each frame of one file.
#[test]
fn fuzz_frames() {
    type Frames = Vec<(u64, u64, Vec<Record>)>;
    let create_record = |indexes: std::ops::Range<u64>| Record::Entries {
        group: GROUP,
        entries: indexes.map(|index| create_entry(index, 1, 1)).collect(),
    };
    let group = GroupId(1);
    let frames: Frames = vec![
        (1, 1, vec![create_record(1..4), Record::HardState { group, state: "a".into() }]),
        (2, 1, vec![create_record(3..5), Record::DiscardEntries { group }]),
        (3, 1, vec![create_record(5..6), Record::RemoveGroup { group }]),
    ];
    tailfold_fuzz::fuzz_parser(&[encode_value(&frames), encode_value(&frames[..1])], |bytes| {
        let Ok(frames) = decode_value::<Frames>(bytes) else { return false };
        let (mut encoder, mut content) = (frame::FrameEncoder::default(), Vec::new());
        for (sequence, first_retained_sequence, records) in frames {
            encoder.encode_records(records.iter());
            content.extend_from_slice(encoder.finish_frame(frame::FrameLabel {
                version: WAL_FORMAT_VERSION,
                salt: 7,
                sequence,
                first_pending_sequence: sequence,
                first_retained_sequence,
            }));
        }
        let (disk, directory) = (MemoryFileSystem::new(), Path::new(DIRECTORY));
        disk.create_directory(directory).unwrap();
        let file = disk.create_file(&recovery::get_file_path(directory, 0), WriteMode::Buffered);
        file.unwrap().write_all_at(&content, 0).unwrap();
        let Ok((_, recovery)) = Harness::open(&disk) else { return false };
        for RecoveredGroup { entries, .. } in recovery.groups.values() {
            assert!(entries.is_sorted_by(|first, second| first.index + 1 == second.index));
        }
        true
    });
}

/// Returns whether any file has the payload of `create_entry(1, 1, 1000)`.
fn has_first_entry(disk: &MemoryFileSystem) -> bool {
    let payload = create_entry(1, 1, 1000).data;
    Wal::list_files(Path::new(DIRECTORY), disk).unwrap().iter().any(|path| {
        let file = disk.open_file(path, WriteMode::Buffered).unwrap();
        let mut content = vec![0; file.get_size_bytes().unwrap() as usize];
        file.read_exact_at(&mut content, 0).unwrap();
        content.windows(payload.len()).any(|window| window == payload)
    })
}

fn list_spare_sizes(harness: &Harness) -> Vec<u64> {
    harness.wal.0.index.lock().spares.list_files().map(|file| file.size_bytes).collect()
}

#[test]
fn erases_a_spare_that_keeps_retired_frames() {
    for should_restart in [false, true] {
        // Without a scrub no retained file expires.
        let (disk, scrub_interval) = (MemoryFileSystem::new(), Duration::from_secs(86_400));
        let config = WalConfig { scrub_interval, ..Harness::create_config(Path::new(DIRECTORY)) };
        let mut harness = Harness::open_with_config(config, Arc::new(disk.clone())).unwrap().0;
        assert!(harness.append_entries(1..=40));
        harness.wal.release(GROUP, LogIndex(30));
        harness.advance_time(1).unwrap();
        if should_restart {
            harness = Harness::open(&disk).unwrap().0;
            harness.advance_time(1).unwrap();
        }
        let (spare_sizes, retained_files) =
            (list_spare_sizes(&harness), list_retained_files(&disk));
        assert!(has_first_entry(&disk));
        harness.now = harness.now + maintenance::MAX_RETIRED_FRAME_AGE;
        harness.advance_time(2).unwrap();
        assert!(!has_first_entry(&disk));
        assert_eq!(list_spare_sizes(&harness), spare_sizes);
        assert_eq!(list_retained_files(&disk), retained_files);
        let entries = &Harness::open(&disk).unwrap().1.groups[&GROUP].entries;
        let expected: Vec<_> = (31..=40).map(|index| create_entry(index, 1, 1000)).collect();
        assert!(entries.ends_with(&expected));
    }
}

#[test]
fn erases_a_spare_on_a_full_disk() {
    let (disk, mut harness) = create_log(40);
    harness.wal.release(GROUP, LogIndex(30));
    harness.advance_time(1).unwrap();
    let spare_sizes = list_spare_sizes(&harness);
    disk.set_capacity_bytes(Some(disk.get_used_bytes()));
    harness.now = harness.now + maintenance::MAX_RETIRED_FRAME_AGE;
    harness.advance_time(2).unwrap();
    assert_eq!(list_spare_sizes(&harness), spare_sizes);
    assert!(!has_first_entry(&disk) && !harness.wal.is_out_of_space());
}

#[test]
fn erases_the_old_frames_that_a_reuse_has_not_overwritten() {
    let (disk, mut harness) = create_log(0);
    let mut append_and_release = |index, size_bytes| {
        let entries = vec![create_entry(index, 1, size_bytes)];
        harness.writer.submit(vec![Record::Entries { group: GROUP, entries }]);
        harness.wal.release(GROUP, LogIndex(index));
        harness.run_jobs().unwrap();
    };
    // Only the first entry reaches the seventh block of a file.
    append_and_release(1, 27 << 10);
    assert!(has_first_entry(&disk));
    (2..100).for_each(|index| append_and_release(index, 19 << 10));
    assert!(!has_first_entry(&disk));
}

#[test]
fn writes_no_frame_to_a_spare_during_its_erasure() {
    let (disk, mut harness) = create_log(1);
    harness.advance_time(1).unwrap();
    let spare = harness.wal.0.index.lock().spares.take_largest_ordinary_file().unwrap();
    let spare = file::WalFile { dirty_end: spare.size_bytes, ..spare };
    harness.wal.0.index.lock().spares.add_file(spare, 0);
    harness.writer.poll(harness.now + Duration::from_secs(1)).unwrap();
    let erasure = harness.executor.take_job().unwrap().1;
    assert!(harness.append_entries(2..=30));
    erasure();
    assert_eq!(count_recovered_entries(&disk), 30);
}

#[test]
fn an_idle_wal_erases_its_released_entries() {
    let (disk, mut harness) = create_log(1);
    harness.wal.release(GROUP, LogIndex(1));
    for _ in 0..24 {
        harness.now = harness.now + maintenance::MAX_RETIRED_FRAME_AGE;
        harness.advance_time(1).unwrap();
    }
    assert!(!has_first_entry(&disk), "the current file keeps a released entry");
}

#[test]
fn a_wal_erases_a_released_entry_within_a_short_horizon() {
    for (entry_count, released_index) in [(1, 1), (40, 30)] {
        let (disk, mut harness) = create_log(entry_count);
        harness.wal.release(GROUP, LogIndex(released_index));
        harness.advance_time(10).unwrap();
        assert!(has_first_entry(&disk));
        harness.wal.set_audit_horizon(Duration::from_secs(8));
        harness.advance_time(8).unwrap();
        assert!(!has_first_entry(&disk), "the entry outlives a short horizon");
    }
}

#[test]
fn a_wal_that_restarts_more_often_than_hourly_erases_a_released_entry() {
    let (disk, _) = create_log(1);
    let mut harness = Harness::open(&disk).unwrap().0;
    assert!(harness.append_entries(2..=2));
    harness.wal.release(GROUP, LogIndex(2));
    harness.advance_time(310).unwrap();
    assert!(!has_first_entry(&disk));
}

fn advance_hours(harness: &mut Harness, hour_count: u32) {
    for _ in 0..hour_count {
        harness.now = harness.now + maintenance::MAX_RETIRED_FRAME_AGE;
        harness.advance_time(2).unwrap();
    }
}

#[test]
fn an_expired_file_keeps_its_entries_until_their_release_and_the_wal_stays_bounded() {
    let (disk, mut harness) = create_log(2);
    harness.writer.submit(vec![Record::HardState { group: GROUP, state: "vote".into() }]);
    advance_hours(&mut harness, 24);
    assert_eq!(list_retained_files(&disk).len(), 2);
    assert_eq!(harness.wal.list_groups_to_checkpoint(), [(GROUP, LogIndex(2))]);
    assert_eq!(count_recovered_entries(&disk), 2);

    harness.wal.release(GROUP, LogIndex(2));
    advance_hours(&mut harness, 100);
    assert!(!has_first_entry(&disk));
    assert!(disk.get_used_bytes() <= 128 << 10, "used_bytes={}", disk.get_used_bytes());

    // Damage to the last frame does not make recovery look for an erased file.
    let current = harness.wal.0.index.lock().files.values().next_back().cloned().unwrap();
    let frame_offset = current.written_bytes - BLOCK_SIZE_BYTES as u64;
    let zeros = crate::fs::AlignedBuffer::new_zeroed(BLOCK_SIZE_BYTES);
    current.file.handle.write_all_at(&zeros, frame_offset).unwrap();
    assert_eq!(Harness::open(&disk).unwrap().1.groups[&GROUP].hard_state, Some("vote".into()));
}

#[test]
fn an_idle_wal_erases_its_released_entries_on_a_full_disk() {
    let (disk, mut harness) = create_log(1);
    harness.wal.release(GROUP, LogIndex(1));
    disk.set_capacity_bytes(Some(disk.get_used_bytes()));
    advance_hours(&mut harness, 3);
    assert!(!has_first_entry(&disk) && !harness.wal.is_out_of_space());
}

#[test]
fn a_rewrite_lets_a_full_disk_erase_the_released_entries_of_a_pinned_file() {
    let (disk, mut harness) = create_log(3);
    harness.wal.release(GROUP, LogIndex(2));
    disk.set_capacity_bytes(Some(disk.get_used_bytes()));
    assert!(harness.wal.list_groups_to_rewrite(true).is_empty());
    advance_hours(&mut harness, 3);
    assert!(has_first_entry(&disk) && harness.wal.list_groups_to_rewrite(false).is_empty());
    assert_eq!(harness.wal.list_groups_to_rewrite(true), [GROUP]);
    assert!(harness.append_entries(3..=3));
    harness.advance_time(1).unwrap();
    assert!(!has_first_entry(&disk));
    assert_eq!(count_recovered_entries(&disk), 1);
}
