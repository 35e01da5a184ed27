//! Reads a range of one workload's history in order, with several requests in flight.

use std::{collections::VecDeque, ops::Range};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, InputOffset, OutputOffset,
    codec::decode_prefix,
    records::{InputBatch, InputRecord, OutputBatch, OutputRecord},
    shard::WorkloadQuery,
    step::{SnapshotManifest, SnapshotRecord},
};
use tokio::task::JoinHandle;

use crate::source::WorkloadSource;

const PIPELINE_DEPTH: usize = 4;
const MAX_SPAN_INPUTS: u64 = 4096;
/// Below the size at which a log node shortens a read.
const TARGET_SPAN_BYTES: u64 = 768 << 10;
/// A span ends early at the first input boundary after this many output bytes.
const MAX_SPAN_OUTPUT_BYTES: usize = 4 << 20;

/// Consecutive inputs, and what was committed for them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Span {
    pub inputs: InputBatch,
    /// All outputs of `inputs`. `None` if they were not read.
    pub outputs: Option<OutputBatch>,
    /// The snapshots that follow an input of the span, in order. Empty if they were not read.
    pub snapshots: Vec<SnapshotManifest>,
}

impl Span {
    /// Returns the outputs with an offset in `range`, if the outputs were read.
    pub fn select_outputs(&self, range: Range<OutputOffset>) -> Result<Option<OutputBatch>, Error> {
        let Some(outputs) = &self.outputs else { return Ok(None) };
        let mut selected = OutputBatch::default();
        for output in outputs.iter() {
            let output = output?;
            if range.contains(&output.offset) {
                selected.push(&output);
            }
        }
        Ok(Some(selected))
    }
}

impl WorkloadSource {
    /// Returns the outputs of a non-empty prefix of `range`, and the end of that prefix.
    pub async fn read_outputs(
        &self,
        range: Range<u64>,
        output_tail: OutputOffset,
    ) -> Result<(OutputBatch, u64), Error> {
        let (from, mut limit) = (InputOffset(range.start), (range.end - range.start) as u32 + 1);
        let mut page = self.read_outputs_of_inputs(from, limit).await?;
        let (mut outputs, mut previous_input) = (OutputBatch::default(), range.start);
        loop {
            let (mut next_offset, mut end, mut remainder) = (output_tail, None, &page.0[..]);
            let mut kept_bytes = 0;
            while !remainder.is_empty() {
                let output: OutputRecord<'_> = decode_prefix(&mut remainder)?;
                let input = output.input_offset.0;
                let is_full = outputs.get_size_bytes() + kept_bytes > MAX_SPAN_OUTPUT_BYTES;
                if input >= range.end || (is_full && input > previous_input) {
                    end = Some(input.min(range.end));
                    break;
                }
                kept_bytes = page.get_size_bytes() - remainder.len();
                (previous_input, next_offset) = (input, output.offset + 1);
            }
            outputs.0.extend_from_slice(&page.0[..kept_bytes]);
            if end.is_some() || next_offset >= output_tail {
                return Ok((outputs, end.unwrap_or(range.end)));
            }
            limit = limit.saturating_mul(2);
            page = self.read_output_page(next_offset, limit).await?;
        }
    }

    /// Returns the snapshots that follow an input in `range`.
    async fn list_snapshots(&self, range: Range<u64>) -> Result<Vec<SnapshotManifest>, Error> {
        let (mut snapshots, mut offset) = (Vec::new(), InputOffset(range.start + 1));
        while offset.0 <= range.end
            && let Some(SnapshotRecord { manifest, .. }) =
                self.find_snapshot(WorkloadQuery::SnapshotAtOrAfter { offset }).await?
            && manifest.position.next_input_offset.0 <= range.end
        {
            offset = manifest.position.next_input_offset + 1;
            snapshots.push(manifest);
        }
        Ok(snapshots)
    }

    /// Returns the span of a non-empty prefix of `range`, and the end of that prefix.
    async fn read_span(
        self,
        range: Range<u64>,
        options: ReadOptions,
    ) -> Result<(Span, u64), Error> {
        let (from, limit) = (InputOffset(range.start), (range.end - range.start) as u32);
        let read_outputs = async {
            if from < options.first_compared_offset {
                return Ok((None, range.end));
            }
            let (outputs, end) = self.read_outputs(range.clone(), options.output_tail).await?;
            Ok((Some(outputs), end))
        };
        let list_snapshots = async {
            match options.includes_snapshots {
                true => self.list_snapshots(range.clone()).await,
                false => Ok(Vec::new()),
            }
        };
        let (mut inputs, (mut outputs, output_end), mut snapshots) =
            tokio::try_join!(self.read_inputs(from, limit), read_outputs, list_snapshots)?;
        let last_input =
            inputs.iter().last().ok_or_else(|| Error::NotFound(format!("input {from}")))??;
        let input_end = last_input.offset.0 + 1;
        let end = input_end.min(output_end);
        if end < input_end {
            let is_kept = |input: InputRecord<'_>| input.offset.0 < end;
            inputs.0.truncate(measure_prefix(&inputs.0, is_kept)?);
        } else if let Some(outputs) = outputs.as_mut().filter(|_| end < output_end) {
            let is_kept = |output: OutputRecord<'_>| output.input_offset.0 < end;
            outputs.0.truncate(measure_prefix(&outputs.0, is_kept)?);
        }
        snapshots.retain(|snapshot| snapshot.position.next_input_offset.0 <= end);
        Ok((Span { inputs, outputs, snapshots }, end))
    }
}

/// Returns the state size whose reservation also covers the spans that a reader of `range` holds.
/// The smallest reservation covers a single span.
pub fn estimate_span_bytes(range: Range<InputOffset>) -> usize {
    if range.start + MAX_SPAN_INPUTS < range.end { 1 << 20 } else { 0 }
}

/// Returns the size in bytes of the leading records of `batch` for which `is_kept` holds.
fn measure_prefix<'a, T: Deserialize<'a>>(
    batch: &'a [u8],
    mut is_kept: impl FnMut(T) -> bool,
) -> Result<usize, Error> {
    let (mut remainder, mut size_bytes) = (batch, 0);
    while !remainder.is_empty() && is_kept(decode_prefix(&mut remainder)?) {
        size_bytes = batch.len() - remainder.len();
    }
    Ok(size_bytes)
}

/// What a [`SpanReader`] reads besides inputs.
#[derive(Clone, Copy)]
pub struct ReadOptions {
    /// Outputs are read for the inputs from this offset on. Earlier ones may be trimmed.
    pub first_compared_offset: InputOffset,
    pub output_tail: OutputOffset,
    pub includes_snapshots: bool,
}

struct PendingSpan {
    range: Range<u64>,
    task: JoinHandle<Result<(Span, u64), Error>>,
}

pub struct SpanReader {
    source: WorkloadSource,
    options: ReadOptions,
    unrequested: Range<u64>,
    span_input_count: u64,
    pending: VecDeque<PendingSpan>,
}

impl SpanReader {
    /// Starts the first reads.
    pub fn new(source: WorkloadSource, range: Range<InputOffset>, options: ReadOptions) -> Self {
        let mut reader = Self {
            source,
            options,
            unrequested: range.start.0..range.end.0,
            span_input_count: MAX_SPAN_INPUTS,
            pending: VecDeque::new(),
        };
        reader.fill_pipeline();
        reader
    }

    fn request_span(&self, range: Range<u64>) -> PendingSpan {
        let read = self.source.clone().read_span(range.clone(), self.options);
        PendingSpan { range, task: tokio::spawn(read) }
    }

    fn fill_pipeline(&mut self) {
        while self.pending.len() < PIPELINE_DEPTH && !self.unrequested.is_empty() {
            let start = self.unrequested.start;
            let boundaries = [self.options.first_compared_offset.0, start + self.span_input_count];
            let boundaries = boundaries.into_iter().filter(|&offset| offset > start);
            let end = boundaries.fold(self.unrequested.end, u64::min);
            self.pending.push_back(self.request_span(start..end));
            self.unrequested.start = end;
        }
    }

    /// Returns the next span, or `None` at the end of the range.
    pub async fn read_span(&mut self) -> Result<Option<Span>, Error> {
        let Some(PendingSpan { range, task }) = self.pending.pop_front() else {
            return Ok(None);
        };
        let (span, end) = task.await.map_err(|error| Error::Unavailable(error.to_string()))??;
        let input_bytes = span.inputs.get_size_bytes() as u64;
        self.span_input_count =
            (TARGET_SPAN_BYTES * (end - range.start) / input_bytes).clamp(1, MAX_SPAN_INPUTS);
        if end < range.end {
            self.pending.push_front(self.request_span(end..range.end));
        }
        self.fill_pipeline();
        Ok(Some(span))
    }
}
