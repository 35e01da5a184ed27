//! Answers agents' requests for snapshot chunks.
//!
//! A chunk never changes, so no read barrier is needed. The chunks that an input waits for are read at once,
//! those with the most waiting inputs for their size first. All others are bulk traffic, and wait for the node's budget.

use std::collections::{BTreeMap, VecDeque};

use tailfold_protocol::{
    ChunkOffset, ConnectionId, Error, MonotonicTime, NodeId, WorkloadIndex,
    bulk::BulkTicket,
    limits::MAX_CHUNK_BYTES,
    machine::JobClass,
    message::{Message, Response},
    shard::ShardResponse,
    shortest_first::ShortestFirstQueue,
    time::select_earliest,
};
use tailfold_service::{Context, Requester, StoreReader};
use tailfold_shard_state::ShardState;
use tailfold_storage::{GroupStore, Query, ReadResult};

use crate::{
    Dispatcher,
    restore_sender::{RestoreSender, rank_workload},
    router::Router,
};

const MAX_PENDING_REQUESTS: usize = 16_384;
/// Bounds the chunks that are being read or wait for the window, and so precede the next request.
const MAX_STARTED_READS: usize = 16;
/// A busy workload always has some inputs in flight. With more than this, its owner lags.
const MAX_TIMELY_BACKLOG_COUNT: u32 = 32;
/// An agent closes a connection that has been silent for 5 s.
const MIN_BULK_BYTES_PER_SECOND: u64 = MAX_CHUNK_BYTES as u64;

pub struct ChunkRequest {
    pub requester: Requester,
    pub agent: NodeId,
    pub workload: WorkloadIndex,
    pub offset: ChunkOffset,
}

#[derive(Default)]
struct BulkQueue {
    requests: VecDeque<ChunkRequest>,
    ticket: BulkTicket,
}

#[derive(Default)]
pub(crate) struct ChunkReader {
    /// Those that the budget has granted, or that need no grant, with their ranks.
    ready: ShortestFirstQueue<(u64, ChunkRequest)>,
    bulk_queues: BTreeMap<ConnectionId, BulkQueue>,
    reader: StoreReader<(u64, Requester)>,
}

impl Dispatcher {
    /// Continues the reads of histories and chunks, and sends their answers. Returns the time of the next call.
    pub(crate) fn poll_restores(
        &mut self,
        context: &mut Context<'_>,
        state: &ShardState,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        self.restore_reader.collect_reads(context, state, store);
        let sender = &mut self.restore_reader.sender;
        let read_deadline =
            self.chunk_reader.poll_reads(context, (state, store), (&self.router, sender));
        select_earliest(read_deadline, sender.send_answers(context, store))
    }

    /// Returns whether restores wait for the node's window, as opposed to its bulk budget.
    pub(crate) fn has_waiting_restores(&self) -> bool {
        !self.chunk_reader.ready.is_empty() || self.restore_reader.sender.count_queued_answers() > 0
    }

    pub fn request_chunk(
        &mut self,
        state: &ShardState,
        request: ChunkRequest,
    ) -> Result<(), Error> {
        let ChunkReader { ready, bulk_queues, .. } = &mut self.chunk_reader;
        if state.get_workload(request.workload).is_none() {
            return Err(Error::NotFound(format!("chunk {}", request.offset)));
        }
        let bulk_count: usize = bulk_queues.values().map(|queue| queue.requests.len()).sum();
        if ready.len() + bulk_count >= MAX_PENDING_REQUESTS {
            return Err(Error::Overloaded(format!(
                "{MAX_PENDING_REQUESTS} chunk reads are pending"
            )));
        }
        match request.is_live(state, &self.router) {
            true => request.push_live(ready, state),
            false => bulk_queues
                .entry(request.requester.connection)
                .or_default()
                .requests
                .push_back(request),
        }
        Ok(())
    }
}

impl ChunkRequest {
    fn push_ready(self, ready: &mut ShortestFirstQueue<(u64, Self)>, rank: u64) {
        ready.push(rank, (rank, self));
    }

    fn push_live(self, ready: &mut ShortestFirstQueue<(u64, Self)>, state: &ShardState) {
        let rank = rank_workload(&state.workloads[self.workload]);
        self.push_ready(ready, rank);
    }

    /// Returns whether the agent owns the workload, or is about to take over from an owner that lags.
    fn is_live(&self, state: &ShardState, Router { routes, agent_table, .. }: &Router) -> bool {
        let is_requester = |link| agent_table.get_link(link).node == self.agent;
        routes.get(self.workload).is_some_and(|route| {
            route.feeds.iter().any(|feed| feed.role.is_owner && is_requester(feed.link))
                || (route.backlog_count > MAX_TIMELY_BACKLOG_COUNT
                    && (agent_table
                        .select_owner(self.workload, state.workloads[self.workload].app))
                    .is_some_and(is_requester))
        })
    }
}

impl ChunkReader {
    pub fn cancel_requests(&mut self, connection: ConnectionId) {
        self.bulk_queues.remove(&connection);
        self.ready.extract_items(|(_, request)| request.requester.connection == connection);
    }

    /// Starts reads and passes their results to `sender`. Returns the time of the next call.
    fn poll_reads(
        &mut self,
        context: &mut Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        (router, sender): (&Router, &mut RestoreSender),
    ) -> Option<MonotonicTime> {
        let grant_deadline =
            self.admit_bulk_requests(context.now.monotonic, (state, store), router);
        while self.reader.get_running_count() + sender.count_queued_chunks() < MAX_STARTED_READS
            && let Some((rank, ChunkRequest { requester, workload, offset, .. })) = self.ready.pop()
        {
            let plan = store.plan_read(Query::Chunk { workload, offset });
            self.reader.start_plan(context, plan, JobClass::Foreground, (rank, requester));
        }
        let mut has_results = false;
        while let Some(((rank, Requester { connection, id }), result)) = self.reader.take_result() {
            let size_bytes = result.as_ref().map_or(0, ReadResult::get_size_bytes);
            let result = result.and_then(|result| match result {
                ReadResult::Bytes(Some(chunk)) => Ok(Response::Shard(ShardResponse::Bytes(chunk))),
                _ => Err(Error::NotFound("the chunk".into())),
            });
            sender.push_answer(
                context,
                (connection, rank),
                Message::Response { id, result },
                size_bytes,
            );
            has_results = true;
        }
        (has_results && !self.ready.is_empty()).then_some(context.now.monotonic).or(grant_deadline)
    }

    /// Makes the requests ready that have become live or are granted. Returns the time of the next grant.
    fn admit_bulk_requests(
        &mut self,
        now: MonotonicTime,
        (state, store): (&ShardState, &GroupStore),
        router: &Router,
    ) -> Option<MonotonicTime> {
        let (limiter, mut deadline) = (&store.get_storage().get_bulk_budget().network, None);
        self.bulk_queues.retain(|_, BulkQueue { requests, ticket }| {
            while let Some(index) =
                requests.iter().position(|request| request.is_live(state, router))
                && let Some(request) = requests.remove(index)
            {
                request.push_live(&mut self.ready, state);
            }
            while !requests.is_empty() {
                let size_bytes = MAX_CHUNK_BYTES as u64;
                match ticket.poll_grant_with_floor(
                    limiter,
                    now,
                    size_bytes,
                    MIN_BULK_BYTES_PER_SECOND,
                ) {
                    Ok(()) => requests
                        .pop_front()
                        .expect("it is not empty")
                        .push_ready(&mut self.ready, u64::MAX),
                    Err(retry_at) => {
                        deadline = select_earliest(deadline, Some(retry_at));
                        break;
                    }
                }
            }
            !requests.is_empty()
        });
        deadline
    }
}
