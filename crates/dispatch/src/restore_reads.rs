//! Answers agents' requests for a workload's snapshot, deltas and inputs from the shard's store.
//!
//! The store holds committed records only, and those never change, so no read barrier is needed.
//!
//! A live request has a job of its own. An application's bulk requests of one poll share a job in a
//! separate pool, which reads them in the order of the store's blocks.

use std::{collections::BTreeMap, ops::Range};

use tailfold_protocol::{
    AppId, ConnectionId, Error, InputOffset, WorkloadIndex,
    agent::{AgentMessage, RestoreData},
    delta::DeltaBatch,
    machine::JobClass,
    message::Message,
};
use tailfold_service::{Context, StoreReader};
use tailfold_shard_state::{ShardState, Workload};
use tailfold_storage::{GroupStore, Query, ReadPlan, ReadResult};

use crate::restore_sender::{RestoreSender, rank_workload};

/// The chunks of a larger snapshot are read on the agent's bulk connection.
const MAX_INLINE_SNAPSHOT_BYTES: u64 = 128 << 10;
/// The manifest of a larger snapshot is sent without deltas, so that its download starts at once. They were
/// stored among the chunks of its upload, and their read passes over those.
const MAX_SCANNED_SNAPSHOT_BYTES: u64 = 8 << 20;
/// The size of a snapshot that takes as long to restore as one input takes to replay.
const SNAPSHOT_BYTES_PER_INPUT: u64 = 64;
const MAX_RESTORE_INPUT_BYTES: usize = 1 << 20;
const MAX_PENDING_READS: usize = 4096;
/// Leaves the rest to live requests.
const MAX_PENDING_BULK_READS: usize = MAX_PENDING_READS / 2;

pub(crate) struct RestoreRequest {
    pub connection: ConnectionId,
    pub workload: WorkloadIndex,
    pub from: Option<InputOffset>,
    pub end: InputOffset,
    pub limit_bytes: u32,
    pub is_bulk: bool,
    pub accepts_timer_snapshot: bool,
    pub accepts_deltas: bool,
}

struct PendingRead {
    app: AppId,
    request: RestoreRequest,
    needs_snapshot: bool,
    /// The offset of the latest snapshot. Earlier inputs can be in an unreachable archive.
    snapshot_offset: InputOffset,
    rank: u64,
    next_offset: InputOffset,
    /// The ends of the deltas that remain to be read lie after its start and at or before its end.
    delta_range: Range<InputOffset>,
    restore_data: Box<RestoreData>,
}

#[derive(Default)]
pub(crate) struct RestoreReader {
    pub sender: RestoreSender,
    reader: StoreReader<PendingRead>,
    /// Requests that start at an input which was sent before its commit and is not yet applied.
    early_requests: Vec<RestoreRequest>,
    /// The bulk reads that need files and have no job yet.
    batches: BTreeMap<AppId, Vec<(ReadPlan, PendingRead)>>,
}

impl RestoreReader {
    pub fn start_read(
        &mut self,
        context: &mut Context<'_>,
        store: &GroupStore,
        workload: Option<&Workload>,
        mut request: RestoreRequest,
    ) {
        let Some(workload) = workload else {
            let error = Error::NotFound(format!("workload {}", request.workload));
            return send_error(context, &request, error);
        };
        let waiting_count =
            self.batches.values().map(Vec::len).sum::<usize>() + self.sender.count_queued_answers();
        let max_count = if request.is_bulk { MAX_PENDING_BULK_READS } else { MAX_PENDING_READS };
        if self.reader.get_running_count() + self.early_requests.len() + waiting_count >= max_count
        {
            let error = Error::Overloaded(format!("{max_count} history reads are pending"));
            return send_error(context, &request, error);
        }
        if request.from.is_some_and(|from| (workload.input_tail..request.end).contains(&from)) {
            return self.early_requests.push(request);
        }
        let snapshots = &workload.snapshots;
        let needs_snapshot = match request.from {
            None => snapshots.latest_offset.0 > 0,
            Some(from) => {
                let skipped_count = snapshots.latest_offset.0.saturating_sub(from.0);
                skipped_count > snapshots.latest_size_bytes / SNAPSHOT_BYTES_PER_INPUT
            }
        };
        let snapshot =
            snapshots.timer_snapshot.as_deref().filter(|_| request.accepts_timer_snapshot).cloned();
        let next_offset = match &snapshot {
            Some(snapshot) => snapshot.manifest.position.next_input_offset,
            None if needs_snapshot => snapshots.latest_offset,
            None => request.from.unwrap_or_default(),
        };
        request.end = request.end.min(workload.input_tail);
        let chain = snapshots.delta_chain.as_ref().filter(|_| request.accepts_deltas);
        let delta_range = chain.map_or_else(Range::default, |chain| {
            chain.skip_distrusted(InputOffset(0))..chain.get_head()
        });
        let deltas = chain.map(|_| DeltaBatch::default());
        let read = PendingRead {
            delta_range,
            app: workload.app,
            rank: if request.is_bulk { u64::MAX } else { rank_workload(workload) },
            request,
            needs_snapshot,
            snapshot_offset: snapshots.latest_offset,
            next_offset,
            restore_data: Box::new(RestoreData { snapshot, deltas, ..RestoreData::default() }),
        };
        self.continue_read(context, store, read);
    }

    pub fn collect_reads(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
    ) {
        for request in std::mem::take(&mut self.early_requests) {
            self.start_read(context, store, state.get_workload(request.workload), request);
        }
        while let Some((mut read, result)) = self.reader.take_result() {
            match result.and_then(|result| read.record_result(result)) {
                Ok(()) => self.continue_read(context, store, read),
                Err(_) if !read.needs_snapshot && read.next_offset < read.snapshot_offset => {
                    let deltas = read.restore_data.deltas.map(|_| DeltaBatch::default());
                    let restore_data = Box::new(RestoreData { deltas, ..RestoreData::default() });
                    let next_offset = read.snapshot_offset;
                    let read =
                        PendingRead { needs_snapshot: true, next_offset, restore_data, ..read };
                    self.continue_read(context, store, read);
                }
                // The inputs replace deltas that cannot be read.
                Err(_) if matches!(read.build_next_query(), Some(Query::Deltas { .. })) => {
                    read.delta_range = Range::default();
                    self.continue_read(context, store, read);
                }
                Err(error) => send_error(context, &read.request, error),
            }
        }
        for mut batch in std::mem::take(&mut self.batches).into_values() {
            batch.sort_by_key(|(_, read)| read.request.workload);
            self.reader.start_batch(context, JobClass::Restore, batch);
        }
    }

    fn continue_read(&mut self, context: &mut Context<'_>, store: &GroupStore, read: PendingRead) {
        let Some(query) = read.build_next_query() else {
            return self.send_restore_data(context, read);
        };
        let plan = store.plan_read(query);
        match read.request.is_bulk && !plan.is_in_memory() {
            true => self.batches.entry(read.app).or_default().push((plan, read)),
            false => self.reader.start_plan(context, plan, JobClass::Foreground, read),
        }
    }

    fn send_restore_data(&mut self, context: &mut Context<'_>, read: PendingRead) {
        let PendingRead { request, restore_data, rank, .. } = read;
        let size_bytes = restore_data.chunks.iter().map(|chunk| chunk.len()).sum::<usize>()
            + restore_data.deltas.as_ref().map_or(0, DeltaBatch::get_size_bytes)
            + restore_data.inputs.get_size_bytes();
        let message =
            AgentMessage::History { workload: request.workload, result: Ok(restore_data) };
        let message = Message::Agent { shard: context.group, message };
        self.sender.push_answer(context, (request.connection, rank), message, size_bytes);
    }
}

impl PendingRead {
    fn build_next_query(&self) -> Option<Query> {
        let (workload, restore_data) = (self.request.workload, &self.restore_data);
        match &restore_data.snapshot {
            None if self.needs_snapshot => {
                return Some(Query::SnapshotAtOrBefore { workload, offset: self.next_offset });
            }
            Some(snapshot) if snapshot.size_bytes <= MAX_INLINE_SNAPSHOT_BYTES => {
                if let Some(offset) = snapshot.chunk_offsets.get(restore_data.chunks.len()) {
                    return Some(Query::Chunk { workload, offset: *offset });
                }
            }
            Some(snapshot) if snapshot.size_bytes > MAX_SCANNED_SNAPSHOT_BYTES => return None,
            _ => {}
        }
        let limit_bytes = MAX_RESTORE_INPUT_BYTES.min(self.request.limit_bytes as usize);
        let Range { start, end: through } = self.delta_range;
        let after = start.max(self.next_offset);
        if after < through {
            let size_bytes = restore_data.deltas.as_ref().map_or(0, DeltaBatch::get_size_bytes);
            return (size_bytes < limit_bytes).then_some(Query::Deltas {
                workload,
                after,
                through,
            });
        }
        let missing_bytes = limit_bytes.saturating_sub(restore_data.inputs.get_size_bytes());
        let missing_count = self.request.end.0.saturating_sub(self.next_offset.0);
        // The store limits reads by count. A typical record has at least 128 bytes.
        let limit = missing_count.min(missing_bytes as u64 / 128) as u32;
        let is_worthwhile = limit > 0 && missing_bytes > limit_bytes / 4;
        is_worthwhile.then_some(Query::Inputs { workload, from: self.next_offset, limit })
    }

    fn record_result(&mut self, result: ReadResult) -> Result<(), Error> {
        match result {
            ReadResult::Snapshot(Some(snapshot)) => {
                self.next_offset = snapshot.manifest.position.next_input_offset;
                self.restore_data.snapshot = Some(snapshot);
            }
            ReadResult::Bytes(Some(chunk)) => self.restore_data.chunks.push(chunk),
            ReadResult::Deltas(page) => {
                let deltas = self.restore_data.deltas.get_or_insert_default();
                self.delta_range.start = self.delta_range.end;
                for delta in page.iter().map_while(Result::ok) {
                    if !delta.applies_at(self.next_offset) {
                        // The agent folds only the gap.
                        self.request.end = self.request.end.min(delta.start);
                        self.delta_range = Range::default();
                        break;
                    }
                    deltas.push(&delta);
                    self.next_offset = delta.end.next_input_offset;
                    self.delta_range.start = self.next_offset;
                }
            }
            ReadResult::Inputs(inputs) if !inputs.is_empty() => {
                self.next_offset = self.next_offset + inputs.iter().count() as u64;
                self.restore_data.inputs.0.extend_from_slice(&inputs.0);
            }
            _ => {
                let (workload, offset) = (self.request.workload, self.next_offset);
                return Err(Error::NotFound(format!(
                    "the history of workload {workload} at offset {offset}"
                )));
            }
        }
        Ok(())
    }
}

fn send_error(context: &mut Context<'_>, request: &RestoreRequest, error: Error) {
    let message = AgentMessage::History { workload: request.workload, result: Err(error) };
    context.network.send(request.connection, &Message::Agent { shard: context.group, message });
}
