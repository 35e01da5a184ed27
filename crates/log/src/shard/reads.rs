//! Holds read requests until they can be answered linearizably, and until their data is read.
//!
//! A read passes a barrier that started after the read arrived, so a deposed leader answers
//! nothing. It then waits for an output if it asked to, and for the store.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    Error, MonotonicTime, Role, WorkloadIndex,
    shard::{ShardRequest, ShardResponse, WorkloadQuery},
};
use tailfold_storage::{GroupStore, Query, ReadResult};

use super::store_reader::StoreReader;
use crate::{
    request::Requester,
    service::{Context, Session},
};

const MAX_PENDING_READS: usize = 16_384;
/// Agents can add more, so that clients' reads never keep them from a module or a snapshot.
const MAX_PENDING_READS_FOR_AGENTS: usize = 2 * MAX_PENDING_READS;
/// Bounds the memory of results, each of which can reach about 2 MiB.
const MAX_RUNNING_QUERIES: usize = 32;
/// Agents can run more, so that queries that wait for the archive never delay a takeover.
const MAX_RUNNING_QUERIES_FOR_AGENTS: usize = MAX_RUNNING_QUERIES + 16;
const MAX_QUEUED_RESPONSE_BYTES: usize = 16 << 20;
const MAX_OUTPUT_WAIT: Duration = Duration::from_secs(60);

pub struct PendingRead {
    pub requester: Requester,
    pub session: Session,
    pub request: ShardRequest,
}

struct QueuedQuery {
    requester: Requester,
    query: Query,
    /// The query starts while fewer queries than this are running.
    running_limit: usize,
}

#[derive(Default)]
pub struct Reads {
    /// Arrived since the last barrier started.
    arrived: Vec<PendingRead>,
    /// With the id of the barrier that each waits for.
    behind_barrier: VecDeque<(u64, PendingRead)>,
    /// Reads at the output tail, by deadline.
    waiting: BTreeMap<(MonotonicTime, Requester), (WaitCondition, PendingRead)>,
    waiting_by_condition: BTreeSet<(WaitCondition, MonotonicTime, Requester)>,
    /// Ready to be answered.
    ready: VecDeque<PendingRead>,
    queued_queries: VecDeque<QueuedQuery>,
    running_queries: BTreeSet<Requester>,
    reader: StoreReader<Requester>,
}

/// The next output of a workload, or the creation of any workload if the key has none yet.
pub type WaitCondition = Option<WorkloadIndex>;

impl Reads {
    pub fn wait_for_barrier(&mut self, read: PendingRead) -> Result<(), Error> {
        self.check_capacity(&read.session)?;
        self.arrived.push(read);
        Ok(())
    }

    pub fn check_capacity(&self, session: &Session) -> Result<(), Error> {
        let pending_count = self.arrived.len()
            + self.behind_barrier.len()
            + self.waiting.len()
            + self.ready.len()
            + self.queued_queries.len();
        let is_agent = session.peer.role == Role::Agent;
        let limit = if is_agent { MAX_PENDING_READS_FOR_AGENTS } else { MAX_PENDING_READS };
        if pending_count < limit {
            return Ok(());
        }
        Err(Error::Overloaded(format!("the shard has {limit} reads waiting")))
    }

    /// Starts one barrier for all reads that arrived since the last one.
    pub fn start_barrier(&mut self, context: &mut Context<'_>, last_barrier_id: &mut u64) {
        if !self.arrived.is_empty() {
            *last_barrier_id += 1;
            self.behind_barrier.extend(self.arrived.drain(..).map(|read| (*last_barrier_id, read)));
            context.consensus.request_read_barrier(*last_barrier_id);
        }
    }

    pub fn complete_barrier(&mut self, barrier_id: u64) {
        let count = self.behind_barrier.partition_point(|(id, _)| *id <= barrier_id);
        self.ready.extend(self.behind_barrier.drain(..count).map(|(_, read)| read));
    }

    pub fn push_ready(&mut self, read: PendingRead) {
        self.ready.push_back(read);
    }

    pub fn take_ready(&mut self) -> Option<PendingRead> {
        self.ready.pop_front()
    }

    pub fn wait_for_output(
        &mut self,
        now: MonotonicTime,
        condition: WaitCondition,
        wait: Duration,
        read: PendingRead,
    ) {
        let deadline = now + wait.min(MAX_OUTPUT_WAIT);
        let requester = read.requester;
        // A client can reuse a request id. The later read then replaces the earlier one.
        if let Some((replaced, _)) = self.waiting.insert((deadline, requester), (condition, read)) {
            self.waiting_by_condition.remove(&(replaced, deadline, requester));
        }
        self.waiting_by_condition.insert((condition, deadline, requester));
    }

    /// Makes the reads that wait for `condition` ready, each with its remaining wait.
    #[inline]
    pub fn notify_waiting(&mut self, now: MonotonicTime, condition: WaitCondition) {
        let first_key = (condition, MonotonicTime(0), Requester::MIN);
        while !self.waiting.is_empty()
            && let Some(&(next, deadline, requester)) =
                self.waiting_by_condition.range(first_key..).next()
            && next == condition
        {
            self.end_wait(now, deadline, requester);
        }
    }

    /// Makes the reads whose wait has ended ready.
    pub fn expire_waiting(&mut self, now: MonotonicTime) {
        while let Some(&(deadline, requester)) = self.waiting.keys().next()
            && deadline <= now
        {
            self.end_wait(now, deadline, requester);
        }
    }

    fn end_wait(&mut self, now: MonotonicTime, deadline: MonotonicTime, requester: Requester) {
        let entry = self.waiting.remove(&(deadline, requester));
        let (condition, mut read) = entry.expect("both indexes hold the same reads");
        self.waiting_by_condition.remove(&(condition, deadline, requester));
        if let ShardRequest::Read { query: WorkloadQuery::Outputs { wait, .. }, .. } =
            &mut read.request
        {
            *wait = deadline.duration_since(now);
        }
        self.ready.push_back(read);
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.waiting.keys().next().map(|(deadline, _)| *deadline)
    }

    /// Takeovers wait for the queries of agents, so those run first.
    pub fn queue_query(&mut self, read: &PendingRead, query: Query) {
        let queued =
            QueuedQuery { requester: read.requester, query, running_limit: MAX_RUNNING_QUERIES };
        if read.session.peer.role == Role::Agent {
            let running_limit = MAX_RUNNING_QUERIES_FOR_AGENTS;
            self.queued_queries.push_front(QueuedQuery { running_limit, ..queued });
        } else {
            self.queued_queries.push_back(queued);
        }
    }

    fn can_start_query(&self) -> bool {
        let running_count = self.reader.get_running_count();
        self.queued_queries.front().is_some_and(|next| running_count < next.running_limit)
    }

    /// Starts queued queries and sends the completed results. Returns whether more can start.
    pub fn poll_queries(&mut self, context: &mut Context<'_>, store: &GroupStore) -> bool {
        while self.can_start_query()
            && let Some(QueuedQuery { requester, query, .. }) = self.queued_queries.pop_front()
        {
            if context.network.get_queued_bytes(requester.connection) > MAX_QUEUED_RESPONSE_BYTES {
                let reason = "the connection does not read its responses".into();
                requester.send_error(context, Error::Overloaded(reason));
                continue;
            }
            self.running_queries.insert(requester);
            self.reader.start_query(context, store, query, requester);
        }
        while let Some((requester, result)) = self.reader.take_result() {
            self.running_queries.remove(&requester);
            requester.send_shard_result(context, result.and_then(convert_result));
        }
        self.can_start_query()
    }

    pub fn cancel_reads(&mut self, is_cancelled: impl Fn(Requester) -> bool) {
        self.arrived.retain(|read| !is_cancelled(read.requester));
        self.behind_barrier.retain(|(_, read)| !is_cancelled(read.requester));
        self.waiting.retain(|(_, requester), _| !is_cancelled(*requester));
        self.waiting_by_condition.retain(|(.., requester)| !is_cancelled(*requester));
        self.ready.retain(|read| !is_cancelled(read.requester));
        self.queued_queries.retain(|queued| !is_cancelled(queued.requester));
    }

    /// Returns every unanswered requester when the leadership ends.
    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        (self.arrived.into_iter())
            .chain(self.behind_barrier.into_iter().map(|(_, read)| read))
            .chain(self.waiting.into_values().map(|(_, read)| read))
            .chain(self.ready)
            .map(|read| read.requester)
            .chain(self.queued_queries.into_iter().map(|queued| queued.requester))
            .chain(self.running_queries)
    }
}

fn convert_result(result: ReadResult) -> Result<ShardResponse, Error> {
    Ok(match result {
        ReadResult::Inputs(inputs) => ShardResponse::Inputs(inputs),
        ReadResult::Outputs(outputs) => ShardResponse::Outputs(outputs),
        ReadResult::Offset(offset) => ShardResponse::Offset(offset),
        ReadResult::UnexpiredOffset(offset) => ShardResponse::UnexpiredOffset(offset),
        ReadResult::Snapshot(snapshot) => ShardResponse::Snapshot(snapshot),
        ReadResult::Bytes(bytes) => ShardResponse::Bytes(
            bytes.ok_or_else(|| Error::NotFound("the chunk or module".into()))?,
        ),
        ReadResult::SequencedOutputs(_) => unreachable!("only subscriptions read by sequence"),
    })
}
