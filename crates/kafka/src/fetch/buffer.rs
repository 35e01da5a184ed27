//! The encoded outputs of one partition that a consumer has not yet passed.
//!
//! # Invariant
//!
//! `batches` holds every output that the consumer may see from `fetch_offset` to `scanned_end`.

use std::{collections::VecDeque, ops::Range};

use tailfold_client::OutputChunk;
use tailfold_fair_limit::FairPermit;
use tailfold_protocol::{
    Error,
    records::{KeyedOutput, OutputBody},
};
use tokio::time::Instant;

use crate::{
    error::Refusal,
    records::{
        BatchWriter, INPUT_OFFSET_HEADER, OUTPUT_OFFSET_HEADER, REJECTED_HEADER, TIMER_ID_HEADER,
    },
};

const FULL_BATCH_BYTES: usize = 64 << 10;
/// Twice the default `partition_max_bytes`: one response in transit, and the next one ready.
const FULL_BUFFER_BYTES: usize = 2 << 20;

pub(super) struct EncodedBatch {
    end_offset: i64,
    bytes: Vec<u8>,
    /// The last batch of a chunk holds the charge for all.
    charge: Option<FairPermit>,
}

pub(super) fn measure_batches(batches: &[EncodedBatch]) -> usize {
    batches.iter().map(|batch| batch.bytes.capacity()).sum()
}

pub(super) fn encode_chunk(chunk: &OutputChunk) -> Result<Vec<EncodedBatch>, Error> {
    let capacity_bytes = (2 * chunk.outputs.get_size_bytes()).min(FULL_BATCH_BYTES + 1024);
    let mut writers = Vec::<BatchWriter>::new();
    for output in chunk.outputs.iter() {
        let output = output?;
        let offset = output.sequence.0 as i64;
        if !writers.last().is_some_and(|writer| {
            writer.get_size_bytes() < FULL_BATCH_BYTES && writer.can_hold_offset(offset)
        }) {
            writers.push(BatchWriter::new(offset, capacity_bytes));
        }
        write_output(writers.last_mut().expect("a writer was added"), &output);
    }
    let finish_batch = |writer: BatchWriter| EncodedBatch {
        end_offset: writer.get_end_offset(),
        bytes: writer.finish_batch(None),
        charge: None,
    };
    Ok(writers.into_iter().map(finish_batch).collect())
}

#[inline]
fn write_output(writer: &mut BatchWriter, output: &KeyedOutput<'_>) {
    let [mut input_digits, mut output_digits, mut timer_digits] = [itoa::Buffer::new(); 3];
    let mut headers = arrayvec::ArrayVec::<_, 4>::new();
    headers.push((INPUT_OFFSET_HEADER, input_digits.format(output.input_offset.0).as_bytes()));
    headers.push((OUTPUT_OFFSET_HEADER, output_digits.format(output.offset.0).as_bytes()));
    if let Some(timer_id) = output.timer_id {
        headers.push((TIMER_ID_HEADER, timer_digits.format(timer_id.0).as_bytes()));
    }
    let rejection;
    let value = match output.body {
        OutputBody::Data(data) => data,
        OutputBody::Rejected { reason } => {
            headers.push((REJECTED_HEADER, reason.as_bytes()));
            // Sinks take a null value for the deletion of its key.
            rejection = serde_json::json!({ "rejected": { "reason": reason } }).to_string();
            rejection.as_bytes()
        }
    };
    writer.set_timestamp(output.commit_time_ms.map_or(-1, u64::cast_signed));
    writer.push_record(output.sequence.0 as i64, output.key.as_bytes(), Some(value), &headers);
}

pub(super) struct OutputBuffer {
    fetch_offset: i64,
    scanned_end: i64,
    batches: VecDeque<EncodedBatch>,
    /// The size of `batches`.
    size_bytes: usize,
    pub last_fetched_at: Instant,
    /// `None` until the shard has answered.
    pub log_start_offset: Option<i64>,
    pub high_watermark: Option<i64>,
    pub failure: Option<Refusal>,
    /// Puts a marker's record before `fetch_offset`, where every client discards it. kafka-python
    /// 2.0.2 fails on a batch without records.
    pub hides_marker_record: bool,
}

impl OutputBuffer {
    pub fn new(fetch_offset: i64) -> Self {
        let (batches, log_start_offset, high_watermark, failure) = Default::default();
        let (scanned_end, last_fetched_at) = (fetch_offset, Instant::now());
        Self {
            fetch_offset,
            scanned_end,
            batches,
            size_bytes: 0,
            last_fetched_at,
            log_start_offset,
            high_watermark,
            failure,
            hides_marker_record: false,
        }
    }

    pub fn push_batches(
        &mut self,
        mut batches: Vec<EncodedBatch>,
        charge: FairPermit,
        scanned_end: i64,
    ) {
        self.size_bytes += batches.iter().map(|batch| batch.bytes.len()).sum::<usize>();
        if let Some(last) = batches.last_mut() {
            last.charge = Some(charge);
        }
        self.high_watermark = self.high_watermark.max(batches.last().map(|batch| batch.end_offset));
        self.batches.extend(batches);
        self.scanned_end = self.scanned_end.max(scanned_end);
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.size_bytes >= FULL_BUFFER_BYTES
    }

    /// Frees the outputs, which the consumer then fetches from another reader.
    pub fn record_failure(&mut self, refusal: Refusal) {
        self.batches.clear();
        (self.size_bytes, self.scanned_end, self.failure) = (0, self.fetch_offset, Some(refusal));
    }

    /// Discards the outputs before `fetch_offset`. Returns false if the buffer does not cover it.
    pub fn advance_offset(&mut self, fetch_offset: i64) -> bool {
        if !(self.fetch_offset..=self.scanned_end).contains(&fetch_offset) {
            return false;
        }
        (self.fetch_offset, self.last_fetched_at) = (fetch_offset, Instant::now());
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.end_offset <= fetch_offset)
        {
            self.size_bytes -= batch.bytes.len();
        }
        true
    }

    /// Returns the offsets of a marker that takes the consumer to the high watermark, if no output
    /// that it may see does so.
    fn find_marker_offsets(&self) -> Option<Range<i64>> {
        let end = self.high_watermark?.min(self.scanned_end);
        if !self.batches.is_empty() || self.fetch_offset >= end {
            return None;
        } else if !self.hides_marker_record {
            return Some(end - 1..end);
        }
        // kafka-python ignores a last offset of 0, and would fetch the marker again without a pause.
        (end > 1 && end - self.fetch_offset < i32::MAX.into()).then(|| self.fetch_offset - 1..end)
    }

    pub fn get_ready_bytes(&self) -> usize {
        self.size_bytes + usize::from(self.find_marker_offsets().is_some())
    }

    /// Returns whether the shard has yet to send outputs that may already exist.
    pub fn is_loading(&self) -> bool {
        self.failure.is_none()
            && self.batches.is_empty()
            && self.high_watermark.is_none_or(|end| self.scanned_end < end)
    }

    /// Copies whole batches up to `limit_bytes`. The first of a response can exceed the limit.
    pub fn copy_records(&self, limit_bytes: usize, is_first: bool) -> Vec<u8> {
        if let Some(offsets) = self.find_marker_offsets() {
            return BatchWriter::encode_marker(offsets);
        }
        let mut records = Vec::with_capacity(limit_bytes.min(self.size_bytes));
        for batch in &self.batches {
            if records.len() + batch.bytes.len() > limit_bytes && !(is_first && records.is_empty())
            {
                break;
            }
            records.extend_from_slice(&batch.bytes);
        }
        records
    }
}
