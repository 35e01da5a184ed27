//! Answers agents' requests for snapshot chunks.
//!
//! A chunk never changes, so no read barrier is needed. The chunks that an input waits for are read at once,
//! those of small snapshots first. All others are bulk traffic, and wait for the node's budget.

use std::collections::{BTreeMap, VecDeque};

use tailfold_protocol::{
    ChunkOffset, ConnectionId, Error, MonotonicTime, NodeId, WorkloadIndex, bulk::BulkTicket,
    limits::MAX_CHUNK_BYTES, machine::JobClass, shard::ShardResponse,
    shortest_first::ShortestFirstQueue, time::select_earliest,
};
use tailfold_service::{Context, Requester, StoreReader};
use tailfold_shard_state::ShardState;
use tailfold_storage::{GroupStore, Query, ReadResult};

use crate::{Dispatcher, router::Router};

const MAX_PENDING_REQUESTS: usize = 16_384;
/// Bounds the jobs that precede the next request, and any other read of the node.
const MAX_RUNNING_READS: usize = 16;
/// Bounds the time for which encoding and encrypting chunks delays the lane's commits.
const MAX_RESULT_BYTES_PER_POLL: usize = 512 << 10;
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
    /// Those that the budget has granted, or that need no grant.
    ready: ShortestFirstQueue<ChunkRequest>,
    bulk_queues: BTreeMap<ConnectionId, BulkQueue>,
    reader: StoreReader<Requester>,
}

impl Dispatcher {
    pub fn request_chunk(
        &mut self,
        state: &ShardState,
        request: ChunkRequest,
    ) -> Result<(), Error> {
        let ChunkReader { ready, bulk_queues, .. } = &mut self.chunk_reader;
        let workload = (state.get_workload(request.workload))
            .ok_or_else(|| Error::NotFound(format!("chunk {}", request.offset)))?;
        let bulk_count: usize = bulk_queues.values().map(|queue| queue.requests.len()).sum();
        if ready.len() + bulk_count >= MAX_PENDING_REQUESTS {
            return Err(Error::Overloaded(format!(
                "{MAX_PENDING_REQUESTS} chunk reads are pending"
            )));
        }
        match request.is_live(state, &self.router) {
            true => ready.push(workload.snapshots.latest_size_bytes, request),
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
    /// Returns whether the agent owns the workload, or is about to take over its waiting inputs.
    fn is_live(&self, state: &ShardState, Router { routes, agent_table, .. }: &Router) -> bool {
        let is_requester = |link| agent_table.get_link(link).node == self.agent;
        routes.get(self.workload).is_some_and(|route| {
            route.feeds.iter().any(|feed| feed.role.is_owner && is_requester(feed.link))
                || (route.backlog_count > 0
                    && (agent_table
                        .select_owner(self.workload, state.workloads[self.workload].app))
                    .is_some_and(is_requester))
        })
    }
}

impl ChunkReader {
    pub fn cancel_requests(&mut self, connection: ConnectionId) {
        self.bulk_queues.remove(&connection);
        self.ready.extract_items(|request| request.requester.connection == connection);
    }

    /// Starts reads and sends their results. Returns the time of the next call.
    pub fn poll_reads(
        &mut self,
        context: &mut Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        router: &Router,
    ) -> Option<MonotonicTime> {
        let (now, mut result_bytes) = (context.now.monotonic, 0);
        let grant_deadline = self.admit_bulk_requests(now, (state, store), router);
        while result_bytes < MAX_RESULT_BYTES_PER_POLL {
            if let Some((requester, result)) = self.reader.take_result() {
                result_bytes += result.as_ref().map_or(0, ReadResult::get_size_bytes);
                let response = result.and_then(|result| match result {
                    ReadResult::Bytes(Some(chunk)) => Ok(ShardResponse::Bytes(chunk)),
                    _ => Err(Error::NotFound("the chunk".into())),
                });
                requester.send_shard_result(context, response);
            } else if self.reader.get_running_count() < MAX_RUNNING_READS
                && let Some(ChunkRequest { requester, workload, offset, .. }) = self.ready.pop()
            {
                let plan = store.plan_read(Query::Chunk { workload, offset });
                self.reader.start_plan(context, plan, JobClass::Foreground, requester);
            } else {
                return grant_deadline;
            }
        }
        Some(now)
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
                self.ready
                    .push(state.workloads[request.workload].snapshots.latest_size_bytes, request);
            }
            while !requests.is_empty() {
                let size_bytes = MAX_CHUNK_BYTES as u64;
                match ticket.poll_grant_with_floor(
                    limiter,
                    now,
                    size_bytes,
                    MIN_BULK_BYTES_PER_SECOND,
                ) {
                    Ok(()) => {
                        self.ready.push(u64::MAX, requests.pop_front().expect("it is not empty"))
                    }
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
