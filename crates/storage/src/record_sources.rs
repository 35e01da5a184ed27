//! Executes queries over consecutive segments and memtables.

use std::{cell::Cell, ops::Range, sync::Weak};

use bytes::Bytes;
use tailfold_protocol::{
    InputOffset, OutputOffset, OutputSequence, Timestamp, WorkloadIndex,
    codec::{DecodeError, decode_prefix, decode_stored, decode_value},
    delta::DeltaBatch,
    effect::EncodedCause,
    records::{InputBatch, InputRecord, OutputBatch, OutputRecord},
};

use crate::{
    Expiry, MAX_READ_BYTES, MAX_SEQUENCE_READ_BYTES, Query, ReadResult, SequencedOutput,
    SequencedOutputBatch, StorageError,
    memtable::Memtable,
    record::{Bound, DELTA_MARK, IMPORTED_OUTPUT_FLAG, Record, Stream, Tail, Tails, Visitor},
    segment::{
        Access, ReadGuard, Scan, ScanEnd, Segment, SegmentReader, Stage, count_bases, read_tails,
    },
};

/// The number of small deltas in one result, for the read-ahead.
const EXPECTED_DELTA_COUNT: u64 = 4096;

/// `segments` followed by `memtables`. Each of them is a source.
pub(crate) struct RecordSources<'a> {
    pub segments: &'a [Segment],
    pub memtables: &'a [&'a Memtable],
    /// The tails of the queried workload before `memtables`.
    pub flushed_tails: Tails,
    pub access: Access<'a>,
}

/// Timestamps precede 1970 only in a query, where 0 selects the same inputs.
pub(crate) fn compute_order_after(time: Timestamp) -> u64 {
    time.0.saturating_add(1).max(0).cast_unsigned()
}

impl RecordSources<'_> {
    /// Executes any query except `Blob`. A batch ends at `max_bytes`.
    pub fn execute_query(
        &self,
        query: Query,
        max_bytes: usize,
        guard: &Weak<ReadGuard>,
    ) -> Result<ReadResult, StorageError> {
        match query {
            Query::Inputs { workload, from, limit } => {
                let mut batch = InputBatch::default();
                self.scan_batch(workload.0, Stream::Inputs, Bound::Key(from.0), limit, |record| {
                    batch.push(&decode_input(record));
                    Ok(batch.get_size_bytes() < max_bytes)
                })?;
                Ok(ReadResult::Inputs(batch))
            }
            Query::FaultInputs { workload, from, limit } => {
                let (mut batch, bound) = (InputBatch::default(), Bound::Key(from.0));
                self.scan_with_faults(workload.0, Stream::Inputs, bound, limit, |record| {
                    batch.push(&decode_input(record));
                    Ok(batch.get_size_bytes() < max_bytes)
                })?;
                Ok(ReadResult::Inputs(batch))
            }
            Query::FaultOutputs { workload, from, limit } => {
                let mut batch = OutputBatch::default();
                self.scan_with_faults(workload.0, Stream::Outputs, from.into(), limit, |record| {
                    batch.push(&decode_output(record)?);
                    Ok(batch.get_size_bytes() < max_bytes)
                })?;
                Ok(ReadResult::Outputs(batch))
            }
            Query::Outputs { workload, from, limit } => {
                self.read_outputs(workload, Bound::Key(from.0), limit)
            }
            Query::OutputsOfInputs { workload, from, limit } => {
                self.read_outputs(workload, Bound::Order(from.0), limit)
            }
            Query::OutputsOfInput { workload, offset } => {
                let (mut batch, bound) = (OutputBatch::default(), Bound::Order(offset.0));
                let mut result = Ok(());
                self.scan_workload(workload.0, Stream::Outputs, bound, 1, &mut |record| {
                    if record.id.order != offset.0 {
                        return false;
                    }
                    result = decode_output(record).map(|output| {
                        if output.timer_id.is_none() {
                            batch.push(&output);
                        }
                    });
                    result.is_ok()
                })?;
                result.map_err(StorageError::Malformed)?;
                Ok(ReadResult::Outputs(batch))
            }
            Query::OffsetAtTime { workload, time } => {
                let bound = Bound::Order(compute_order_after(time));
                let offset =
                    match self.find_record(workload.0, Stream::Inputs, bound, |record| {
                        Ok(record.id.key)
                    })? {
                        Some(offset) => offset,
                        None => {
                            self.read_tail_before(self.count_sources(), workload.0, Stream::Inputs)?
                                .key_end
                        }
                    };
                Ok(ReadResult::Offset(InputOffset(offset)))
            }
            Query::SnapshotAtOrBefore { workload, offset } => {
                match self.find_snapshot_offset(workload.0, offset.0)? {
                    Some(offset) => self.read_snapshot(workload, offset),
                    None => Ok(ReadResult::Snapshot(None)),
                }
            }
            Query::SnapshotAtOrAfter { workload, offset } => self.read_snapshot(workload, offset.0),
            Query::Chunk { workload, offset } => {
                let mut content = None;
                self.scan_batch(workload.0, Stream::Chunks, Bound::Key(offset.0), 1, |record| {
                    content = Some(Bytes::copy_from_slice(record.payload));
                    Ok(false)
                })?;
                Ok(ReadResult::Bytes(content))
            }
            Query::Deltas { workload, after, through } => {
                self.read_deltas(workload, (after, through), max_bytes)
            }
            Query::OutputsBySequence { from, limit } => self.read_sequences(from.0, limit, guard),
            Query::FirstUnexpired { workload, from, expiry } => {
                self.find_first_unexpired(workload.0, from, expiry).map(ReadResult::UnexpiredOffset)
            }
            Query::Blob { .. } => unreachable!("blobs are not part of the history"),
        }
    }

    /// Converts the first record from `bound`.
    pub fn find_record<T>(
        &self,
        workload: u32,
        stream: Stream,
        bound: Bound,
        convert: impl Fn(&Record<'_>) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, StorageError> {
        let mut result = None;
        self.scan_workload(workload, stream, bound, 1, &mut |record| {
            result = Some(convert(record));
            false
        })?;
        result.transpose().map_err(StorageError::Malformed)
    }

    /// Returns the offset of the latest snapshot at or before `offset`. It is retained unless it
    /// precedes the first source.
    pub fn find_snapshot_offset(
        &self,
        workload: u32,
        offset: u64,
    ) -> Result<Option<u64>, StorageError> {
        let stream = Stream::Snapshots;
        if offset < self.find_first_visible_key(workload, stream)? {
            return Ok(None);
        }
        let index = self.find_source(0, workload, stream, Bound::Key(offset.saturating_add(1)))?;
        let mut found = self.read_tail_before(index, workload, stream)?.key_end.checked_sub(1);
        if index < self.count_sources() {
            let scan = Scan { workload, stream, bound: Bound::Key(0), expected_count: u32::MAX };
            self.scan_source(index..index + 1, scan, &mut |record| {
                let is_candidate = record.id.key <= offset;
                if is_candidate {
                    found = Some(record.id.key);
                }
                is_candidate
            })?;
        }
        Ok(found)
    }

    /// Returns the key from which the inputs or snapshots in several bases are kept, and otherwise 0.
    fn find_first_visible_key(&self, workload: u32, stream: Stream) -> Result<u64, StorageError> {
        let base_count = count_bases(self.segments);
        if base_count <= 1 || !matches!(stream, Stream::Inputs | Stream::Snapshots) {
            return Ok(0);
        }
        Ok(self
            .read_tail_before(base_count, workload, Stream::Snapshots)?
            .key_end
            .saturating_sub(1))
    }

    fn get_last_base_index(&self) -> usize {
        count_bases(self.segments).saturating_sub(1)
    }

    /// Reads records only if `from` is not past the source that contains the horizon.
    fn find_first_unexpired(
        &self,
        workload: u32,
        from: u64,
        expiry: Expiry,
    ) -> Result<u64, StorageError> {
        let (stream, index, min_order, min_sequence) = match expiry {
            Expiry::InputsThrough(time) => {
                let order = compute_order_after(time);
                let index = self.find_source(0, workload, Stream::Inputs, Bound::Order(order))?;
                (Stream::Inputs, index, order, 0)
            }
            Expiry::OutputsBelow(OutputSequence(0)) => return Ok(from),
            Expiry::OutputsBelow(OutputSequence(sequence)) => {
                let segment_ends = self.segments.iter().map(|segment| segment.extent.sequence_end);
                let memtable_ends = self.memtables.iter().map(|table| table.get_output_range().end);
                let index =
                    segment_ends.chain(memtable_ends).take_while(|end| *end <= sequence).count();
                (Stream::Outputs, index.max(self.get_last_base_index()), 0, sequence)
            }
        };
        let end_index = self.count_sources().min(index + 1);
        let mut first = self.read_tail_before(end_index, workload, stream)?.key_end;
        if from < first && index < end_index {
            // A segment has an index of the times. A memtable's scan costs as much as it covers.
            let is_indexed = stream == Stream::Inputs && index < self.segments.len();
            let bound = if is_indexed { Bound::Order(min_order) } else { Bound::Key(from) };
            // Without an index, the first unexpired record can be anywhere in the source.
            let expected_count = if is_indexed { 1 } else { u32::MAX };
            let scan = Scan { workload, stream, bound, expected_count };
            self.scan_source(index..end_index, scan, &mut |record| {
                let is_expired = record.id.order < min_order || record.sequence < min_sequence;
                if !is_expired {
                    first = record.id.key;
                }
                is_expired
            })?;
        }
        Ok(first.max(from))
    }

    fn read_snapshot(
        &self,
        workload: WorkloadIndex,
        offset: u64,
    ) -> Result<ReadResult, StorageError> {
        let decode = |record: &Record<'_>| decode_stored(record.payload);
        self.find_record(workload.0, Stream::Snapshots, Bound::Key(offset), decode)
            .map(ReadResult::Snapshot)
    }

    fn read_deltas(
        &self,
        workload: WorkloadIndex,
        (after, through): (InputOffset, InputOffset),
        max_bytes: usize,
    ) -> Result<ReadResult, StorageError> {
        let (mut batch, mut result) = (DeltaBatch::default(), Ok(()));
        let bound = Bound::Order(after.0.saturating_add(1));
        let max_count = through.0.saturating_sub(after.0).min(EXPECTED_DELTA_COUNT) as u32;
        self.scan_workload(workload.0, Stream::Chunks, bound, max_count, &mut |record| {
            if record.id.order <= through.0 && record.sequence == u64::from(DELTA_MARK) {
                result = decode_stored(record.payload).map(|delta| batch.push(&delta));
                self.allow_partial_result();
            }
            record.id.order < through.0 && result.is_ok() && batch.get_size_bytes() < max_bytes
        })?;
        result.map_err(StorageError::Malformed)?;
        Ok(ReadResult::Deltas(batch))
    }

    fn read_outputs(
        &self,
        workload: WorkloadIndex,
        bound: Bound,
        limit: u32,
    ) -> Result<ReadResult, StorageError> {
        let mut batch = OutputBatch::default();
        self.scan_batch(workload.0, Stream::Outputs, bound, limit, |record| {
            batch.push(&decode_output(record)?);
            Ok(batch.get_size_bytes() < MAX_READ_BYTES)
        })?;
        Ok(ReadResult::Outputs(batch))
    }

    fn read_sequences(
        &self,
        from: u64,
        limit: u32,
        guard: &Weak<ReadGuard>,
    ) -> Result<ReadResult, StorageError> {
        let (mut batch, mut result) = (SequencedOutputBatch::default(), Ok(()));
        let end = from.saturating_add(limit.into());
        let mut visit = |record: &Record<'_>| {
            if record.sequence >= end || batch.get_size_bytes() >= MAX_SEQUENCE_READ_BYTES {
                return false;
            }
            let sequence = OutputSequence(record.sequence);
            let workload = WorkloadIndex(record.id.workload);
            result = decode_timed_output(record).map(|(record, commit_time_ms)| {
                batch.push(&SequencedOutput { sequence, workload, commit_time_ms, record });
            });
            result.is_ok()
        };
        let index = self.segments.partition_point(|segment| segment.extent.sequence_end <= from);
        if let Some(segment) = self.segments.get(index.max(self.get_last_base_index())) {
            if from < segment.extent.first_sequence {
                return Err(StorageError::Trimmed {
                    requested: from,
                    first: segment.extent.first_sequence,
                });
            }
            SegmentReader::new(segment, self.access).scan_sequences(from, guard, &mut visit)?;
        } else {
            self.memtables.iter().all(|memtable| {
                let range = memtable.get_output_range();
                let outputs = memtable.get_stream(Stream::Outputs);
                (from.max(range.start)..range.end)
                    .all(|sequence| visit(&outputs.get_record((sequence - range.start) as usize)))
            });
        }
        result.map_err(StorageError::Malformed)?;
        Ok(ReadResult::SequencedOutputs(batch))
    }

    /// Passes up to `limit` records to `push` while it returns true. Fails with `Trimmed` if
    /// `bound` is a key that is no longer retained.
    fn scan_batch(
        &self,
        workload: u32,
        stream: Stream,
        bound: Bound,
        limit: u32,
        mut push: impl FnMut(&Record<'_>) -> Result<bool, DecodeError>,
    ) -> Result<(), StorageError> {
        let (mut first_key, mut remaining_count, mut result) = (None, limit, Ok(true));
        self.scan_workload(workload, stream, bound, limit, &mut |record| {
            first_key.get_or_insert(record.id.key);
            if remaining_count > 0 {
                remaining_count -= 1;
                result = push(record);
                self.allow_partial_result();
            }
            remaining_count > 0 && result == Ok(true)
        })?;
        result.map_err(StorageError::Malformed)?;
        if let Bound::Key(requested) = bound {
            let first = match first_key {
                Some(key) => key,
                None => self.read_tail_before(self.count_sources(), workload, stream)?.key_end,
            };
            if requested < first {
                return Err(StorageError::Trimmed { requested, first });
            }
        }
        Ok(())
    }

    /// Like [`Self::scan_batch`], but includes what the base segment keeps for open faults, and skips
    /// trimmed records. A batch that starts in the base segment ends there.
    fn scan_with_faults(
        &self,
        workload: u32,
        stream: Stream,
        bound: Bound,
        limit: u32,
        mut push: impl FnMut(&Record<'_>) -> Result<bool, DecodeError>,
    ) -> Result<(), StorageError> {
        let (count, mut result) = (Cell::new(0), Ok(true));
        let visit = &mut |record: &Record<'_>| {
            if count.get() < limit {
                count.set(count.get() + 1);
                result = push(record);
                self.allow_partial_result();
            }
            count.get() < limit && result == Ok(true)
        };
        for base in
            self.segments[..count_bases(self.segments)].iter().take_while(|_| count.get() == 0)
        {
            let scan = Scan { workload, stream, bound, expected_count: limit };
            SegmentReader::new(base, self.access).scan_workload(scan, visit)?;
        }
        if count.get() == 0 {
            self.scan_workload(workload, stream, bound, limit, visit)?;
        }
        result.map(drop).map_err(StorageError::Malformed)
    }

    /// Visits one workload's records from `bound`, and reads only the sources that hold some.
    fn scan_workload(
        &self,
        workload: u32,
        stream: Stream,
        bound: Bound,
        expected_count: u32,
        visit: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        let (mut scan, visited_count) =
            (Scan { workload, stream, bound, expected_count }, Cell::new(0u32));
        let visit = &mut |record: &Record<'_>| {
            visited_count.set(visited_count.get().saturating_add(1));
            visit(record)
        };
        let mut index = self.find_source(0, workload, stream, bound)?;
        while index < self.count_sources()
            && self.scan_source(index..self.count_sources(), scan, visit)?
        {
            scan.expected_count = expected_count.saturating_sub(visited_count.get());
            index = self.advance_scan(index, &mut scan)?;
        }
        Ok(())
    }

    /// Moves `scan` past the source at `index`. Returns the next source that has its records.
    fn advance_scan(&self, index: usize, scan: &mut Scan) -> Result<usize, StorageError> {
        let (Scan { workload, stream, .. }, next) = (*scan, index + 1);
        scan.bound = Bound::Key(self.read_tail_before(next, workload, stream)?.key_end);
        if next == self.count_sources()
            || scan.bound.precedes(self.read_tail_before(next + 1, workload, stream)?)
        {
            return Ok(next);
        }
        self.find_source(next + 1, workload, stream, scan.bound)
    }

    /// Visits the records of the first of `sources`, and reads ahead in the others. Returns false if
    /// `visit` or a partial result ended the scan.
    fn scan_source(
        &self,
        sources: Range<usize>,
        mut scan: Scan,
        visit: &mut Visitor<'_>,
    ) -> Result<bool, StorageError> {
        let Scan { workload, stream, bound, .. } = scan;
        let Some(segment) = self.segments.get(sources.start) else {
            let memtable = self.memtables[sources.start - self.segments.len()];
            return Ok(memtable.scan_workload(workload, stream, bound, visit));
        };
        let (mut reader, mut first_key) = (SegmentReader::new(segment, self.access), 0);
        // The outputs of a base segment, and its inputs before its snapshot, are those of faults.
        if segment.stage == Stage::Base {
            first_key = self.find_first_visible_key(workload, stream)?;
            if stream == Stream::Outputs {
                return Ok(true);
            } else if stream == Stream::Inputs {
                let (stream, bound) = (Stream::Snapshots, Bound::Key(0));
                reader.scan_workload(
                    Scan { workload, stream, bound, expected_count: 1 },
                    &mut |first| {
                        first_key = first_key.max(first.id.key);
                        false
                    },
                )?;
            }
        }
        loop {
            let end = reader.scan_workload(scan, &mut |record| {
                scan.bound = Bound::Key(record.id.key.saturating_add(1));
                scan.expected_count = scan.expected_count.saturating_sub(1);
                record.id.key < first_key || visit(record)
            })?;
            if end != ScanEnd::MissingBlock || !self.request_blocks(sources.clone(), scan)? {
                return Ok(end == ScanEnd::Exhausted);
            }
        }
    }

    /// Requests the archived blocks that `scan` is expected to need from `sources`, in the first of
    /// which it has stopped. Returns false if the result ends there instead.
    fn request_blocks(&self, sources: Range<usize>, mut scan: Scan) -> Result<bool, StorageError> {
        let Access::Query(query) = self.access else {
            unreachable!("only a query with ranges stops at a missing block");
        };
        let Some(mut round) = query.start_round() else { return Ok(false) };
        let (Scan { workload, stream, .. }, mut index) = (scan, sources.start);
        while index < sources.end.min(self.segments.len())
            && self.segments[index].is_archived()
            && round.add_scan(&self.segments[index], scan)?
        {
            let start_key = match scan.bound {
                Bound::Key(key) => key,
                Bound::Order(_) => self.read_tail_before(index, workload, stream)?.key_end,
            };
            let key_end = self.read_tail_before(index + 1, workload, stream)?.key_end;
            match u64::from(scan.expected_count).saturating_sub(key_end.saturating_sub(start_key)) {
                0 => break,
                remaining_count => scan.expected_count = remaining_count as u32,
            }
            index = self.advance_scan(index, &mut scan)?;
        }
        round.send_requests().map(|()| true)
    }

    fn allow_partial_result(&self) {
        if let Access::Query(query) = self.access {
            query.allow_partial_result();
        }
    }

    /// Returns the first source from `start` whose tail follows `bound`, or the source count.
    ///
    /// The search gallops back from the end, so its cost depends on the age of the record and not
    /// on the length of the history.
    fn find_source(
        &self,
        start: usize,
        workload: u32,
        stream: Stream,
        bound: Bound,
    ) -> Result<usize, StorageError> {
        let (mut low, mut high, mut step) = (start, self.count_sources(), 1usize);
        while low < high {
            let index = high.saturating_sub(step).max(low.midpoint(high));
            if bound.precedes(self.read_tail_before(index + 1, workload, stream)?) {
                (high, step) = (index, step.saturating_mul(4));
            } else {
                low = index + 1;
            }
        }
        Ok(low)
    }

    /// Returns the tail of the source before `index`.
    fn read_tail_before(
        &self,
        index: usize,
        workload: u32,
        stream: Stream,
    ) -> Result<Tail, StorageError> {
        let tails = match index.saturating_sub(self.segments.len()) {
            0 if index == 0 || index < self.segments.len() => {
                read_tails(&self.segments[..index], self.access, workload)?
            }
            memtable_count => (self.memtables[..memtable_count].iter().rev())
                .find_map(|memtable| memtable.find_tails(workload))
                .unwrap_or(self.flushed_tails),
        };
        Ok(tails[stream as usize])
    }

    fn count_sources(&self) -> usize {
        self.segments.len() + self.memtables.len()
    }
}

#[inline]
fn decode_input<'a>(record: &Record<'a>) -> InputRecord<'a> {
    let (offset, timestamp) =
        (InputOffset(record.id.key), Timestamp(record.id.order.cast_signed()));
    let (cause, data) = record.payload.split_at(record.sequence as usize);
    InputRecord { offset, timestamp, data, cause: EncodedCause(cause) }
}

#[inline]
pub(crate) fn decode_output<'a>(record: &Record<'a>) -> Result<OutputRecord<'a>, DecodeError> {
    decode_timed_output(record).map(|(output, _)| output)
}

/// From format version 3 on, the commit time in milliseconds follows the body, and then the id of
/// the timer if there is one.
#[inline]
fn decode_timed_output<'a>(
    record: &Record<'a>,
) -> Result<(OutputRecord<'a>, Option<u64>), DecodeError> {
    let mut remainder = record.payload;
    let (chain_check, body) = decode_prefix(&mut remainder)?;
    let flagged_time: Option<u64> =
        (!remainder.is_empty()).then(|| decode_prefix(&mut remainder)).transpose()?;
    let timer_id = (!remainder.is_empty()).then(|| decode_value(remainder)).transpose()?;
    let (offset, input_offset) = (OutputOffset(record.id.key), InputOffset(record.id.order));
    let is_imported = flagged_time.is_some_and(|time| time & IMPORTED_OUTPUT_FLAG != 0);
    let commit_time_ms = flagged_time.map(|time| time & !IMPORTED_OUTPUT_FLAG);
    Ok((
        OutputRecord { offset, input_offset, timer_id, chain_check, body, is_imported },
        commit_time_ms,
    ))
}
