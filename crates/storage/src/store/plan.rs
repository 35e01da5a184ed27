//! Splits a read into its part on the lane and its part in a job.

use std::sync::{Arc, Weak};

use tailfold_protocol::{
    InputOffset, OutputOffset, Timestamp, WorkloadIndex,
    machine::{Executor, JobClass},
};

use super::{GroupStore, flush::SealedMemtable, get_sealed_tails};
use crate::{
    Expiry, MAX_READ_BYTES, Query, ReadResult, StorageError,
    file::FileReader,
    fs::WriteMode,
    manifest::Manifest,
    record::{Bound, Stream, Tails},
    record_sources::{RecordSources, compute_order_after},
    segment::{Access, QueryRanges, ReadGuard},
};

/// Limits on the inputs that the lane copies from the active memtable for a read from disk.
const MAX_SUFFIX_COUNT: u64 = 1024;
const MAX_SUFFIX_BYTES: usize = 64 << 10;

/// A read of the store as it was when the read was planned.
pub struct ReadPlan(Plan);

enum Plan {
    Complete(Result<ReadResult, StorageError>),
    Deferred(DeferredRead),
    NodeBlob(Box<NodeBlobRead>),
}

struct NodeBlobRead {
    storage: crate::Storage,
    digest: tailfold_protocol::Digest,
    range: Option<(u64, u32)>,
}

impl NodeBlobRead {
    fn execute(&self) -> Result<ReadResult, StorageError> {
        Ok(match self.range {
            Some(range) => (self.storage.read_blob_range(self.digest, range)?)
                .map_or(ReadResult::Bytes(None), ReadResult::BlobRange),
            None => ReadResult::Bytes(self.storage.read_blob(self.digest)?),
        })
    }
}

struct DeferredRead {
    query: Query,
    manifest: Arc<Manifest>,
    flushed_tails: Tails,
    sealed: Vec<Arc<SealedMemtable>>,
    /// The start of the active memtable's part of the result. It saves a read by offset one
    /// round trip. For the outputs of inputs it is the result if all earlier ones were trimmed.
    /// For one input it is the result if only the timers before that input have sealed outputs.
    suffix: Option<ReadResult>,
    guard: Option<Weak<ReadGuard>>,
    hold_start: Option<Timestamp>,
}

impl GroupStore {
    /// Executes `query` if it needs only memory, and otherwise captures what a job needs.
    pub fn plan_read(&self, query: Query) -> ReadPlan {
        if let Query::Blob { digest, range } = query {
            let content = self.list_memtables().find_map(|memtable| memtable.blobs.get(&digest));
            if content.is_some() {
                return ReadPlan(Plan::Complete(Ok(ReadResult::Bytes(content.cloned()))));
            } else if self.manifest.find_blob(&digest).is_none() {
                let storage = self.directory.storage.clone();
                return ReadPlan(Plan::NodeBlob(NodeBlobRead { storage, digest, range }.into()));
            }
        }
        let memtables: Vec<_> = self.list_memtables().collect();
        let get_flushed_tails = |workload: WorkloadIndex| self.flushed_tails.get_tails(workload.0);
        let flushed_tails = query.get_workload().map(get_flushed_tails).unwrap_or_default();
        let memory = RecordSources {
            segments: &[],
            memtables: &memtables,
            flushed_tails,
            access: Access::LocalQuery,
        };
        if !self.needs_files(query, &memory) {
            return ReadPlan(Plan::Complete(memory.execute_query(
                query,
                MAX_READ_BYTES,
                &Weak::new(),
            )));
        }
        ReadPlan(Plan::Deferred(DeferredRead {
            query,
            manifest: self.manifest.clone(),
            flushed_tails,
            sealed: self.sealed.iter().cloned().collect(),
            suffix: self.copy_suffix(query),
            guard: None,
            hold_start: None,
        }))
    }

    fn needs_files(&self, query: Query, memory: &RecordSources<'_>) -> bool {
        let (stream, bound) = match query {
            Query::Inputs { from, .. } | Query::FaultInputs { from, .. } => {
                (Stream::Inputs, Bound::Key(from.0))
            }
            Query::FaultOutputs { from, .. } => (Stream::Outputs, from.into()),
            Query::Outputs { from, .. } => (Stream::Outputs, Bound::Key(from.0)),
            Query::OutputsOfInputs { from, .. } | Query::OutputsOfInput { offset: from, .. } => {
                (Stream::Outputs, Bound::Order(from.0))
            }
            Query::OffsetAtTime { time, .. } => {
                (Stream::Inputs, Bound::Order(compute_order_after(time)))
            }
            Query::SnapshotAtOrBefore { workload, offset } => {
                let found = memory.find_snapshot_offset(workload.0, offset.0).ok().flatten();
                (Stream::Snapshots, Bound::Key(found.unwrap_or(0)))
            }
            Query::SnapshotAtOrAfter { offset, .. } => (Stream::Snapshots, Bound::Key(offset.0)),
            Query::Chunk { offset, .. } => (Stream::Chunks, Bound::Key(offset.0)),
            Query::Deltas { after, .. } => {
                (Stream::Chunks, Bound::Order(after.0.saturating_add(1)))
            }
            Query::OutputsBySequence { from, .. } => {
                return from.0 < self.manifest.get_output_tail();
            }
            Query::FirstUnexpired { workload, from, expiry } => match expiry {
                Expiry::InputsThrough(time)
                    if self.needs_files(Query::OffsetAtTime { workload, time }, memory) =>
                {
                    (Stream::Inputs, Bound::Key(from))
                }
                Expiry::OutputsBelow(sequence)
                    if (1..self.manifest.get_output_tail()).contains(&sequence.0) =>
                {
                    (Stream::Outputs, Bound::Key(from))
                }
                _ => return false,
            },
            Query::Blob { .. } => return true,
        };
        bound.precedes(memory.flushed_tails[stream as usize])
    }

    fn copy_suffix(&self, query: Query) -> Option<ReadResult> {
        let flushed_tails =
            get_sealed_tails(&self.sealed, &self.flushed_tails, query.get_workload()?.0);
        let find_suffix = |workload: WorkloadIndex, stream: Stream, from: u64, limit: u32| {
            let start = flushed_tails[stream as usize].key_end;
            let end = self.get_tails(workload.0)[stream as usize].key_end;
            (end - start <= MAX_SUFFIX_COUNT).then_some(())?;
            Some((start, u64::from(limit).checked_sub(start - from)? as u32))
        };
        let suffix_query = match query {
            Query::Outputs { workload, from, limit } => {
                let (start, limit) = find_suffix(workload, Stream::Outputs, from.0, limit)?;
                Query::Outputs { workload, from: OutputOffset(start), limit }
            }
            Query::Inputs { workload, from, limit } => {
                let (start, limit) = find_suffix(workload, Stream::Inputs, from.0, limit)?;
                Query::Inputs { workload, from: InputOffset(start), limit }
            }
            Query::OutputsOfInputs { workload, from, limit }
                if self.get_first_output_sequence().0 > 0 =>
            {
                Query::OutputsOfInputs { workload, from, limit: limit.min(1) }
            }
            Query::FaultOutputs { workload, from, limit } => {
                Query::FaultOutputs { workload, from, limit: limit.min(1) }
            }
            // An input's own outputs commit in one step, so no seal divides them.
            Query::OutputsOfInput { .. } => query,
            _ => return None,
        };
        let active = RecordSources {
            segments: &[],
            memtables: &[&self.active],
            flushed_tails,
            access: Access::LocalQuery,
        };
        active.execute_query(suffix_query, MAX_SUFFIX_BYTES, &Weak::new()).ok()
    }
}

impl ReadPlan {
    /// Makes the read fail with `Cancelled` if `guard` is dropped before the read starts, or
    /// before one of its requests to the archive.
    pub fn with_guard(mut self, guard: Weak<ReadGuard>) -> Self {
        if let Plan::Deferred(read) = &mut self.0 {
            read.guard = Some(guard);
        }
        self
    }

    /// Makes the read include what trims have kept for the hold of its workload, which has `hold_start`.
    pub fn with_hold_start(mut self, hold_start: Option<Timestamp>) -> Self {
        if let Plan::Deferred(read) = &mut self.0 {
            read.hold_start = hold_start;
        }
        self
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(self.0, Plan::Complete(_))
    }

    /// Blocks on the disk and the archive unless [`Self::is_in_memory`].
    pub fn execute(self) -> Result<ReadResult, StorageError> {
        match self.0 {
            Plan::Complete(result) => result,
            Plan::Deferred(read) => read.execute_with_archive(),
            Plan::NodeBlob(read) => read.execute(),
        }
    }

    /// Executes in a job of `class`. A read that needs the archive moves to `JobClass::Archive`, so that an
    /// unreachable archive cannot delay the reads of a takeover.
    pub fn spawn(
        self,
        executor: &Arc<dyn Executor>,
        class: JobClass,
        complete: impl FnOnce(Result<ReadResult, StorageError>) + Send + 'static,
    ) {
        Self::spawn_batch(executor, class, [(self, complete)]);
    }

    /// Like [`Self::spawn`], with one job that executes `reads` in order.
    pub fn spawn_batch<F: FnOnce(Result<ReadResult, StorageError>) + Send + 'static>(
        executor: &Arc<dyn Executor>,
        class: JobClass,
        reads: impl IntoIterator<Item = (Self, F)> + Send + 'static,
    ) {
        let archive_executor = executor.clone();
        let execute_read = move |(plan, complete): (Self, F)| match plan.0 {
            Plan::Complete(result) => complete(result),
            Plan::NodeBlob(read) => complete(read.execute()),
            Plan::Deferred(read) => match read.execute(Access::LocalQuery) {
                Err(StorageError::ArchiveUnavailable { .. }) => {
                    let job = move || complete(read.execute_with_archive());
                    archive_executor.spawn(JobClass::Archive, Box::new(job));
                }
                result => complete(result),
            },
        };
        executor.spawn(class, Box::new(move || reads.into_iter().for_each(execute_read)));
    }
}

impl DeferredRead {
    fn execute_with_archive(&self) -> Result<ReadResult, StorageError> {
        self.execute(Access::Query(&QueryRanges::new(self.guard.clone())))
    }

    fn execute(&self, access: Access<'_>) -> Result<ReadResult, StorageError> {
        if self.guard.as_ref().is_some_and(|guard| guard.strong_count() == 0) {
            return Err(StorageError::Cancelled);
        }
        if let Query::Blob { digest, .. } = self.query {
            let blob = self.manifest.find_blob(&digest).expect("plan_read found the blob");
            let content =
                FileReader::new(&blob.file, WriteMode::Buffered).read_block(&blob.content, 0)?;
            return Ok(ReadResult::Bytes(Some(content.into())));
        }
        let memtables: Vec<_> = self.sealed.iter().map(|sealed| &sealed.memtable).collect();
        let held_history = self.hold_start.and_then(|start| self.manifest.find_held_history(start));
        let history = RecordSources {
            segments: held_history.as_ref().unwrap_or(&self.manifest.segments),
            memtables: &memtables,
            flushed_tails: self.flushed_tails,
            access,
        };
        let guard = self.guard.clone().unwrap_or_default();
        let mut result = history.execute_query(self.query, MAX_READ_BYTES, &guard)?;
        if matches!(access, Access::Query(ranges) if ranges.is_partial()) {
            return Ok(result);
        }
        match (&mut result, &self.suffix) {
            // A batch below the size limit ends at the last sealed record whenever a suffix exists.
            (ReadResult::Inputs(batch), Some(ReadResult::Inputs(suffix)))
                if batch.get_size_bytes() < MAX_READ_BYTES =>
            {
                batch.0.extend_from_slice(&suffix.0);
            }
            (ReadResult::Outputs(batch), Some(ReadResult::Outputs(suffix)))
                if batch.is_empty()
                    || (matches!(self.query, Query::Outputs { .. })
                        && batch.get_size_bytes() < MAX_READ_BYTES) =>
            {
                batch.0.extend_from_slice(&suffix.0);
            }
            _ => {}
        }
        Ok(result)
    }
}
