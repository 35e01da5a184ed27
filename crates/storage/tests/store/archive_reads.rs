//! The number, the concurrency and the cancellation of a query's requests to the archive.

use std::{
    io,
    ops::Range,
    sync::{Arc, Condvar, Mutex, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tailfold_protocol::{
    ChunkOffset, InputOffset, OutputOffset, OutputSequence, Timestamp, WorkloadIndex,
    records::{InputRecord, OutputBody, OutputRecord},
    version::FormatVersion,
};
use tailfold_storage::{
    Archive, ObjectUpdate, Query, ReadGuard, ReadResult, Storage, StorageError, StoreConfig,
};

use crate::{
    model::{create_checkpoint, create_snapshot},
    replica::{MemoryArchive, Replica},
};

const RECORD_BYTES: usize = 400;
const SEALS_PER_SEGMENT: u64 = 2;

/// Records the reads of an archive, and can hold them until enough are in flight.
#[derive(Default)]
pub struct ObservedArchive {
    pub inner: MemoryArchive,
    reads: Mutex<Reads>,
    read_started: Condvar,
}

#[derive(Default)]
struct Reads {
    count: usize,
    size_bytes: u64,
    /// No read completes before this many have started. Reads are serial while it is 0.
    required_count: usize,
    /// Whether a read of part of an object is neither counted nor held.
    ignores_partial_reads: bool,
    /// Dropped by the first read.
    guard: Option<Arc<ReadGuard>>,
}

impl ObservedArchive {
    /// Holds the next reads of whole objects until `required_count` of them are in flight.
    pub fn require_concurrent_downloads(&self, required_count: usize) {
        self.reset_reads(Reads { required_count, ignores_partial_reads: true, ..Reads::default() });
    }

    pub fn get_read_count(&self) -> usize {
        self.reads.lock().unwrap().count
    }

    fn reset_reads(&self, reads: Reads) -> Reads {
        std::mem::replace(&mut self.reads.lock().unwrap(), reads)
    }
}

impl Archive for ObservedArchive {
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut reads = self.reads.lock().unwrap();
        let is_partial = |content: &Bytes| range != (0..content.len() as u64);
        if reads.ignores_partial_reads
            && self.inner.objects.lock().get(name).is_some_and(is_partial)
        {
            return self.inner.read_range(name, range);
        }
        (reads.count, reads.guard) = (reads.count + 1, None);
        reads.size_bytes += range.end - range.start;
        self.read_started.notify_all();
        let is_held = |reads: &mut Reads| reads.count < reads.required_count;
        let wait = self.read_started.wait_timeout_while(reads, Duration::from_secs(60), is_held);
        match wait.unwrap().1.timed_out() {
            true => Err(io::Error::other("too few reads are in flight")),
            false => self.inner.read_range(name, range),
        }
    }

    fn has_request_latency(&self) -> bool {
        self.reads.lock().unwrap().required_count > 0
    }

    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        self.inner.put_object(name, pieces)
    }

    fn create_object(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.inner.create_object(name, content)
    }

    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        self.inner.update_object(name, update)
    }

    fn read_entity_tag(&self, name: &str) -> io::Result<String> {
        self.inner.read_entity_tag(name)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.inner.delete_object(name)
    }
}

/// Each workload has one input and one output in each round. Its last snapshot is local.
struct History {
    replica: Replica,
    archive: Arc<ObservedArchive>,
    workload_count: u32,
    round_count: u64,
}

fn generate_data(workload: u32, offset: u64, size_bytes: usize) -> Vec<u8> {
    let mut data = vec![0; size_bytes];
    SmallRng::seed_from_u64(offset << 32 | u64::from(workload)).fill_bytes(&mut data);
    data
}

impl History {
    fn new(
        version: FormatVersion,
        config: StoreConfig,
        (workload_count, rounds_per_seal, segment_count): (u32, u64, u64),
    ) -> Self {
        let archive = Arc::<ObservedArchive>::default();
        let config = StoreConfig {
            merge_fan_in: SEALS_PER_SEGMENT as usize,
            archive_after: Duration::from_secs(10),
            scrub_interval: Duration::from_secs(1 << 20),
            ..config
        };
        let shared_archive = archive.clone();
        let mut replica = Replica::with_storage(move |disk| {
            Storage::new(config.clone(), disk).with_archive(shared_archive.clone())
        });
        replica.store.activate_version(version);
        let mut history = Self { replica, archive, workload_count, round_count: 0 };
        for seal in 0..segment_count * SEALS_PER_SEGMENT {
            // Each segment has a window of its own.
            history.set_time(seal / SEALS_PER_SEGMENT);
            (0..rounds_per_seal).for_each(|_| history.append_round());
            history.append_snapshots(seal);
            history.replica.store.seal(create_checkpoint(seal + 1));
        }
        history.set_time(segment_count + 100);
        history.append_round();
        history.append_snapshots(segment_count * SEALS_PER_SEGMENT);
        history.replica.store.seal(create_checkpoint(segment_count * SEALS_PER_SEGMENT + 1));
        while (history.replica.list_files("stub").len() as u64) < segment_count {
            history.replica.run_until_idle();
        }
        assert_eq!(history.replica.list_files("stub").len() as u64, segment_count);
        history.clear_caches();
        history
    }

    fn set_time(&mut self, minute: u64) {
        let time = Timestamp(1_800_000_000_000_000 + minute as i64 * 60_000_000);
        self.replica.store.set_times(time, Timestamp(0), Timestamp(0));
    }

    fn clear_caches(&mut self) {
        self.replica.reopen().unwrap();
        self.archive.reset_reads(Reads::default());
    }

    fn append_round(&mut self) {
        let (store, offset) = (&mut self.replica.store, self.round_count);
        for index in 0..self.workload_count {
            let (workload, data) =
                (WorkloadIndex(index), generate_data(index, offset, RECORD_BYTES));
            let (timestamp, cause) = (Timestamp(offset as i64 + 1), Default::default());
            let input = InputRecord { offset: InputOffset(offset), timestamp, data: &data, cause };
            store.append_input(workload, &input);
            let output = OutputRecord {
                is_imported: false,
                offset: OutputOffset(offset),
                input_offset: input.offset,
                timer_id: None,
                chain_check: None,
                body: OutputBody::Data(&data),
            };
            let sequence = offset * u64::from(self.workload_count) + u64::from(index);
            store.append_output(workload, OutputSequence(sequence), None, &output);
        }
        self.round_count += 1;
    }

    fn append_snapshots(&mut self, chunk_offset: u64) {
        for index in 0..self.workload_count {
            let (workload, offset) = (WorkloadIndex(index), ChunkOffset(chunk_offset));
            self.replica.store.append_chunk(workload, offset, &generate_data(index, offset.0, 100));
            self.replica
                .store
                .append_snapshot(workload, &create_snapshot(self.round_count, vec![offset]));
        }
    }

    /// Reads and checks all inputs or outputs of a workload, and returns the number of batches.
    fn read_log(&self, index: u32, is_input: bool, limit: u32) -> usize {
        let (workload, mut offset, mut batch_count) = (WorkloadIndex(index), 0, 0);
        while offset < self.round_count {
            let query = match is_input {
                true => Query::Inputs { workload, from: InputOffset(offset), limit },
                false => Query::Outputs { workload, from: OutputOffset(offset), limit },
            };
            let result = self.replica.read(query).unwrap();
            let records: Vec<_> = match &result {
                ReadResult::Inputs(batch) => (batch.iter().flatten())
                    .map(|input| (input.offset.0, OutputBody::Data(input.data)))
                    .collect(),
                ReadResult::Outputs(batch) => {
                    batch.iter().flatten().map(|output| (output.offset.0, output.body)).collect()
                }
                _ => panic!("{query:?}"),
            };
            assert!(!records.is_empty(), "{query:?}");
            for record in records {
                let data = generate_data(index, offset, RECORD_BYTES);
                assert_eq!(record, (offset, OutputBody::Data(&data)));
                offset += 1;
            }
            batch_count += 1;
        }
        batch_count
    }

    fn read_snapshots(&self, index: u32) {
        let (workload, mut offset) = (WorkloadIndex(index), InputOffset(0));
        while let ReadResult::Snapshot(Some(snapshot)) =
            self.replica.read(Query::SnapshotAtOrAfter { workload, offset }).unwrap()
        {
            let chunk = snapshot.chunk_offsets[0];
            let expected = ReadResult::Bytes(Some(generate_data(index, chunk.0, 100).into()));
            assert_eq!(
                self.replica.read(Query::Chunk { workload, offset: chunk }).unwrap(),
                expected
            );
            offset = snapshot.manifest.position.next_input_offset + 1;
        }
        assert_eq!(offset.0, self.round_count + 1);
    }

    fn check_sequences(&self) {
        let (mut next, workload_count) = (0, u64::from(self.workload_count));
        let guard = Arc::default();
        while next < self.round_count * workload_count {
            let query = Query::OutputsBySequence { from: OutputSequence(next), limit: 10 };
            let plan = self.replica.store.plan_read(query).with_guard(Arc::downgrade(&guard));
            let Ok(ReadResult::SequencedOutputs(batch)) = plan.execute() else {
                panic!("{query:?}")
            };
            assert!(!batch.is_empty());
            for output in batch.iter().flatten() {
                let data = generate_data(
                    (next % workload_count) as u32,
                    next / workload_count,
                    RECORD_BYTES,
                );
                assert_eq!(
                    (output.sequence.0, output.record.body),
                    (next, OutputBody::Data(&data))
                );
                next += 1;
            }
        }
    }
}

/// Three segments of 6 MB, each with 16 output tables.
fn create_wide_history(version: FormatVersion) -> History {
    let config = StoreConfig {
        block_size_bytes: 4 << 10,
        output_table_size_bytes: 200 << 10,
        ..StoreConfig::default()
    };
    History::new(version, config, (500, 8, 3))
}

/// A workload has two records in each segment.
fn create_long_history(segment_count: u64, cache_size_bytes: u64) -> History {
    let config = StoreConfig { cache_size_bytes, ..StoreConfig::new_for_tests() };
    History::new(FormatVersion::V5, config, (1, 1, segment_count))
}

#[test]
fn reads_a_workloads_history_with_two_requests_for_each_segment() {
    let mut history = create_wide_history(FormatVersion::V5);
    for workload in [0, 123, 250, 499] {
        history.clear_caches();
        history.read_snapshots(workload);
        for is_input in [true, false] {
            history.read_log(workload, is_input, 5);
        }
        let Reads { count, size_bytes, .. } = history.archive.reset_reads(Reads::default());
        assert_eq!(count, 2 * 3, "workload={workload}");
        assert!(size_bytes < 3 * (256 << 10), "workload={workload}, size_bytes={size_bytes}");
    }
    history.check_sequences();
}

#[test]
fn reads_all_workloads_with_about_the_bytes_of_their_segments() {
    let history = create_wide_history(FormatVersion::V5);
    for workload in 0..history.workload_count {
        for is_input in [true, false] {
            history.read_log(workload, is_input, u32::MAX);
        }
    }
    let objects = history.archive.inner.objects.lock();
    let stored_bytes: usize = objects.values().map(Bytes::len).sum();
    let size_bytes = history.archive.reset_reads(Reads::default()).size_bytes;
    assert!(size_bytes < stored_bytes as u64 * 5 / 4, "{size_bytes} of {stored_bytes} bytes");
}

#[test]
fn requests_the_blocks_of_all_tables_and_segments_of_version_4_together() {
    let history = create_wide_history(FormatVersion::V4);
    history.archive.reset_reads(Reads { required_count: 3 * 16, ..Reads::default() });
    assert_eq!(history.read_log(123, false, u32::MAX), 1);
    assert_eq!(history.archive.reset_reads(Reads::default()).count, 3 * 16);
}

#[test]
fn a_subscription_reads_each_enlarged_output_table_once_without_a_cache() {
    let config = StoreConfig {
        block_size_bytes: 1 << 10,
        output_table_size_bytes: 4 << 10,
        cache_size_bytes: 0,
        ..StoreConfig::default()
    };
    // The flushes write 400 tables for each segment. A table's blocks form one or two runs.
    let history = History::new(FormatVersion::V5, config, (100, 20, 2));
    history.check_sequences();
    let count = history.archive.reset_reads(Reads::default()).count;
    assert!((2 * 64..2 * 2 * 80).contains(&count), "request_count={count}");
    history.read_log(50, false, u32::MAX);
}

#[test]
fn returns_a_long_history_in_parts_without_a_cache() {
    let mut history = create_long_history(1100, 0);
    // A partial batch must not continue with these records from memory.
    history.append_round();
    for is_input in [true, false] {
        assert_eq!(history.read_log(0, is_input, 1 << 20), 2);
        assert_eq!(history.archive.reset_reads(Reads::default()).count, 1100);
    }
}

#[test]
fn sends_no_further_request_for_a_cancelled_query() {
    let (history, guard) = (create_long_history(20, 1 << 20), Arc::<ReadGuard>::default());
    let query = Query::Inputs { workload: WorkloadIndex(0), from: InputOffset(0), limit: 100 };
    let plan = history.replica.store.plan_read(query).with_guard(Arc::downgrade(&guard));
    history.archive.reset_reads(Reads { guard: Some(guard), ..Reads::default() });
    assert!(matches!(plan.execute(), Err(StorageError::Cancelled)));
    assert_eq!(history.archive.reset_reads(Reads::default()).count, 1);
}

#[test]
fn keeps_no_failed_or_damaged_range() {
    let history = create_long_history(3, 1 << 20);
    let query = Query::Inputs { workload: WorkloadIndex(0), from: InputOffset(0), limit: 1 };
    let archive = &history.archive.inner;
    let flip_bits = || {
        let mut objects = archive.objects.lock();
        objects
            .values_mut()
            .for_each(|content| *content = content.iter().map(|byte| !byte).collect());
    };
    let toggle_outage = || _ = archive.is_down.fetch_not(Ordering::Relaxed);
    for toggle_fault in [&toggle_outage as &dyn Fn(), &flip_bits] {
        toggle_fault();
        let result = history.replica.read(query);
        assert!(matches!(result, Err(StorageError::ArchiveUnavailable { .. })), "{result:?}");
        toggle_fault();
    }
    history.read_log(0, true, 1);
}
