//! Reads a range of one workload's history in order, with several requests in flight.

use std::{collections::VecDeque, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, InputOffset, OutputOffset,
    records::{InputBatch, OutputBatch},
    shard::WorkloadQuery,
    step::SnapshotManifest,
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
    /// A snapshot of the state after the last input.
    pub snapshot: Option<SnapshotManifest>,
}

impl WorkloadSource {
    /// Returns the outputs of a non-empty prefix of `range`, and the end of that prefix.
    async fn read_outputs(
        &self,
        range: Range<u64>,
        output_tail: OutputOffset,
    ) -> Result<(OutputBatch, u64), Error> {
        let (from, mut limit) = (InputOffset(range.start), (range.end - range.start) as u32 + 1);
        let mut page = self.client.read_outputs_of_inputs(self.app, &self.key, from, limit).await?;
        let (mut outputs, mut previous_input) = (OutputBatch::default(), range.start);
        loop {
            let mut next_offset = output_tail;
            for output in page.iter() {
                let output = output?;
                let input = output.input_offset.0;
                let is_full =
                    outputs.get_size_bytes() > MAX_SPAN_OUTPUT_BYTES && input > previous_input;
                if input >= range.end || is_full {
                    return Ok((outputs, input.min(range.end)));
                }
                outputs.push(&output);
                (previous_input, next_offset) = (input, output.offset + 1);
            }
            if next_offset >= output_tail {
                return Ok((outputs, range.end));
            }
            limit = limit.saturating_mul(2);
            page = self
                .client
                .read_outputs(self.app, &self.key, next_offset, limit, Duration::ZERO)
                .await?;
        }
    }

    /// Reads a non-empty prefix of `range`, with its outputs if `output_tail` is given.
    async fn read_span(
        self,
        range: Range<u64>,
        output_tail: Option<OutputOffset>,
    ) -> Result<(Span, u64), Error> {
        let (from, limit) = (InputOffset(range.start), (range.end - range.start) as u32);
        let read_outputs = async {
            let Some(output_tail) = output_tail else { return Ok((None, range.end)) };
            let (outputs, end) = self.read_outputs(range.clone(), output_tail).await?;
            Ok((Some(outputs), end))
        };
        let (mut inputs, (mut outputs, output_end)) = tokio::try_join!(
            self.client.read_inputs(self.app, &self.key, from, limit),
            read_outputs
        )?;
        let last_input =
            inputs.iter().last().ok_or_else(|| Error::NotFound(format!("input {from}")))??;
        let input_end = last_input.offset.0 + 1;
        if output_end < input_end {
            let mut prefix = InputBatch::default();
            inputs
                .iter()
                .flatten()
                .filter(|input| input.offset.0 < output_end)
                .for_each(|input| prefix.push(&input));
            inputs = prefix;
        } else if let Some(outputs) = outputs.as_mut().filter(|_| input_end < output_end) {
            let mut prefix = OutputBatch::default();
            let records = outputs.iter().flatten();
            records
                .filter(|output| output.input_offset.0 < input_end)
                .for_each(|output| prefix.push(&output));
            *outputs = prefix;
        }
        Ok((Span { inputs, outputs, snapshot: None }, input_end.min(output_end)))
    }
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
    /// A snapshot at `range.end`.
    snapshot: Option<SnapshotManifest>,
    task: JoinHandle<Result<(Span, u64), Error>>,
}

pub struct SpanReader {
    source: WorkloadSource,
    options: ReadOptions,
    unrequested: Range<u64>,
    /// The first snapshot after `unrequested.start`, once it has been looked up.
    next_snapshot: Option<Option<SnapshotManifest>>,
    span_input_count: u64,
    pending: VecDeque<PendingSpan>,
}

impl SpanReader {
    pub fn new(source: WorkloadSource, range: Range<InputOffset>, options: ReadOptions) -> Self {
        Self {
            source,
            options,
            unrequested: range.start.0..range.end.0,
            next_snapshot: (!options.includes_snapshots).then_some(None),
            span_input_count: MAX_SPAN_INPUTS,
            pending: VecDeque::new(),
        }
    }

    fn request_span(&self, range: Range<u64>, snapshot: Option<SnapshotManifest>) -> PendingSpan {
        let is_compared = range.start >= self.options.first_compared_offset.0;
        let read = self
            .source
            .clone()
            .read_span(range.clone(), is_compared.then_some(self.options.output_tail));
        PendingSpan { range, snapshot, task: tokio::spawn(read) }
    }

    /// Requests spans until the pipeline is full.
    pub async fn fill_pipeline(&mut self) -> Result<(), Error> {
        while self.pending.len() < PIPELINE_DEPTH && !self.unrequested.is_empty() {
            let start = self.unrequested.start;
            if self.next_snapshot.is_none() {
                let query = WorkloadQuery::SnapshotAtOrAfter { offset: InputOffset(start + 1) };
                self.next_snapshot =
                    Some(self.source.find_snapshot(query).await?.map(|found| found.manifest));
            }
            let snapshot_offset = self
                .next_snapshot
                .iter()
                .flatten()
                .next()
                .map(|next| next.position.next_input_offset.0);
            let boundaries = [self.options.first_compared_offset.0, start + self.span_input_count];
            let boundaries = boundaries.into_iter().chain(snapshot_offset);
            let end =
                boundaries.filter(|&offset| offset > start).fold(self.unrequested.end, u64::min);
            let snapshot = self.next_snapshot.take_if(|_| snapshot_offset == Some(end)).flatten();
            self.pending.push_back(self.request_span(start..end, snapshot));
            self.unrequested.start = end;
        }
        Ok(())
    }

    /// Returns the next span, or `None` at the end of the range.
    pub async fn read_span(&mut self) -> Result<Option<Span>, Error> {
        self.fill_pipeline().await?;
        let Some(PendingSpan { range, snapshot, task }) = self.pending.pop_front() else {
            return Ok(None);
        };
        let (mut span, end) =
            task.await.map_err(|error| Error::Unavailable(error.to_string()))??;
        let input_bytes = span.inputs.get_size_bytes() as u64;
        self.span_input_count =
            (TARGET_SPAN_BYTES * (end - range.start) / input_bytes).clamp(1, MAX_SPAN_INPUTS);
        if end < range.end {
            self.pending.push_front(self.request_span(end..range.end, snapshot));
        } else {
            span.snapshot = snapshot;
        }
        self.fill_pipeline().await?;
        Ok(Some(span))
    }
}
