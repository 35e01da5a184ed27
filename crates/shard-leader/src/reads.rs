//! Holds read requests until they can be answered linearizably, and until their data is read.
//!
//! A read passes a barrier that started after the read arrived, so a deposed leader answers
//! nothing. It then waits for an output if it asked to, and for the store.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tailfold_flow_control::{FairQueue, Isolation, Tenant, WorkClass, WorkSize};
use tailfold_protocol::{
    AppId, Error, InputOffset, MonotonicTime, Role, WorkloadIndex,
    shard::{ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    time::select_earliest,
    version::FormatVersion,
};
use tailfold_service::{Context, Requester, Session};
use tailfold_shard_state::ShardState;
use tailfold_storage::{GroupStore, Query, ReadGuard, ReadResult, Storage};

use crate::{
    answers::{check_queued_read, find_hold_start},
    tenant_reader::TenantReader,
};

/// For each application, for the agents, and for the requests of no application.
const MAX_PENDING_READS: usize = 16_384;
/// Bounds the memory of results, each of which can reach about 2 MiB.
const MAX_RUNNING_QUERIES_PER_TENANT: usize = 16;
/// What a query counts for before the size of its result is known.
const NOMINAL_RESULT_BYTES: usize = 1 << 10;
const MAX_RESULT_BYTES_PER_POLL: usize = 512 << 10;
const MAX_QUEUED_RESPONSE_BYTES: usize = 16 << 20;
const MAX_OUTPUT_WAIT: Duration = Duration::from_secs(60);
/// Well below the time after which a client suspects the leader and repeats a request.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

pub struct PendingRead {
    pub requester: Requester,
    pub session: Session,
    pub request: ShardRequest,
    /// For a live query: its workload's input tail when it arrived.
    pub min_offset: Option<InputOffset>,
    counter: Option<Arc<()>>,
}

impl PendingRead {
    pub fn new(requester: Requester, session: Session, request: ShardRequest) -> Self {
        Self { requester, session, request, min_offset: None, counter: None }
    }

    /// Takeovers wait for the reads of agents, so those belong to no application and have no rate limit.
    pub fn get_tenant(&self, class: WorkClass) -> Tenant {
        let app = match &self.request {
            _ if self.session.peer.role == Role::Agent => None,
            ShardRequest::Read { workload: WorkloadRef::Key { app, .. }, .. }
            | ShardRequest::ListDeployments { app, .. }
            | ShardRequest::GetModule { app, .. }
            | ShardRequest::ReadTables { app, .. }
            | ShardRequest::ListWorkloads { app, .. }
            | ShardRequest::Subscribe { app, .. } => Some(*app),
            ShardRequest::FindKeys(queries) => {
                queries.iter().find_map(|query| Some(query.ok()?.app))
            }
            _ => None,
        };
        Tenant { class, app, token_hash: self.session.token_hash }
    }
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
    queued_queries: FairQueue<(PendingRead, Query)>,
    /// Dropping a value cancels its query.
    running_queries: BTreeMap<Requester, Arc<ReadGuard>>,
    reader: TenantReader<Requester>,
    progress: ProgressReporter,
    /// By application and by whether agents sent the reads. Each pending read holds a reference.
    counters: BTreeMap<(Option<AppId>, bool), Arc<()>>,
}

/// Tells clients that their queries wait for an archive which is answering, so that they keep waiting.
/// A repeated request would only join the end of the queue.
#[derive(Default)]
struct ProgressReporter {
    /// Of queued and running queries.
    requesters: BTreeSet<Requester>,
    /// When the next report is due, and the node's count of archive reads at the previous one.
    next_report: Option<(MonotonicTime, u64)>,
}

impl ProgressReporter {
    /// Returns the time of the next call.
    fn poll(&mut self, context: &mut Context<'_>, storage: &Storage) -> Option<MonotonicTime> {
        if self.requesters.is_empty() || !storage.has_archive() {
            self.next_report = None;
            return None;
        }
        let (now, read_count) = (context.now.monotonic, storage.count_archive_reads());
        if let Some((_, previous_count)) = self.next_report.take_if(|(time, _)| *time <= now)
            && previous_count != read_count
        {
            for requester in &self.requesters {
                if context.network.get_wire_version(requester.connection) >= FormatVersion::V5 {
                    requester.send_shard_result(context, Ok(ShardResponse::InProgress));
                }
            }
        }
        Some(self.next_report.get_or_insert((now + PROGRESS_INTERVAL, read_count)).0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitCondition {
    Output(WorkloadIndex),
    /// Of a workload with this fingerprint.
    Creation(u64),
}

impl Reads {
    pub fn wait_for_barrier(&mut self, read: PendingRead) -> Result<(), Error> {
        let read = self.admit_read(read)?;
        self.arrived.push(read);
        Ok(())
    }

    /// Counts `read` toward its application's limit until it is dropped.
    pub fn admit_read(&mut self, mut read: PendingRead) -> Result<PendingRead, Error> {
        let is_agent = read.session.peer.role == Role::Agent;
        let counter =
            self.counters.entry((read.get_tenant(WorkClass::Queries).app, is_agent)).or_default();
        if Arc::strong_count(counter) > MAX_PENDING_READS {
            return Err(Error::Overloaded(format!(
                "the application has {MAX_PENDING_READS} reads waiting in the shard"
            )));
        }
        read.counter = Some(counter.clone());
        Ok(read)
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

    pub fn get_next_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        if !self.ready.is_empty() {
            return Some(now);
        }
        self.waiting.keys().next().map(|(deadline, _)| *deadline)
    }

    pub fn queue_query(&mut self, read: PendingRead, query: Query) {
        let tenant = read.get_tenant(match query {
            Query::OutputsOfInput { .. } => WorkClass::LiveOutputs,
            Query::Outputs { .. } => WorkClass::RecentOutputs,
            _ => WorkClass::Queries,
        });
        // A call has the deadline that its caller chose, and an agent has its own requests.
        if tenant.class != WorkClass::LiveOutputs
            && matches!(read.session.peer.role, Role::Client | Role::Gateway)
        {
            self.progress.requesters.insert(read.requester);
        }
        self.queued_queries.push(tenant, (read, query), WorkSize::from_read(NOMINAL_RESULT_BYTES));
    }

    /// Starts queued queries and sends the completed results. Returns the time of the next call.
    pub fn poll_queries(
        &mut self,
        context: &mut Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        isolation: &Isolation,
    ) -> Option<MonotonicTime> {
        let deadline = self.run_queries(context, (state, store), isolation);
        select_earliest(deadline, self.progress.poll(context, store.get_storage()))
    }

    fn run_queries(
        &mut self,
        context: &mut Context<'_>,
        (state, store): (&ShardState, &GroupStore),
        isolation: &Isolation,
    ) -> Option<MonotonicTime> {
        let (now, shares, mut result_bytes) = (context.now.monotonic, &isolation.shares, 0);
        while result_bytes < MAX_RESULT_BYTES_PER_POLL {
            if let Some((tenant, requester, result)) = self.reader.take_result() {
                let size_bytes = result.as_ref().map_or(0, ReadResult::get_size_bytes);
                shares.reserve_excess(
                    now,
                    tenant,
                    WorkSize::from_read(NOMINAL_RESULT_BYTES),
                    size_bytes,
                );
                result_bytes += size_bytes;
                self.running_queries.remove(&requester);
                self.progress.requesters.remove(&requester);
                requester.send_shard_result(context, result.and_then(convert_result));
                continue;
            }
            let is_admitted = |tenant, _: &_| match self.reader.count_running(tenant) {
                0 => true,
                count => count < MAX_RUNNING_QUERIES_PER_TENANT && !isolation.is_memory_exhausted(),
            };
            let Some((tenant, (PendingRead { requester, request, .. }, query), _)) =
                self.queued_queries.pop(now, shares, is_admitted)
            else {
                return self.queued_queries.find_ready_time(now, shares, is_admitted);
            };
            result_bytes += NOMINAL_RESULT_BYTES;
            let admission = match context.network.get_queued_bytes(requester.connection) {
                ..=MAX_QUEUED_RESPONSE_BYTES => check_queued_read(state, &request),
                _ => Err(Error::Overloaded("the connection does not read its responses".into())),
            };
            if let Err(error) = admission {
                self.progress.requesters.remove(&requester);
                requester.send_error(context, error);
            } else {
                let guard = self.running_queries.entry(requester).or_default();
                let hold_start = match &request {
                    ShardRequest::Read { workload, .. } => find_hold_start(state, workload),
                    _ => None,
                };
                let plan =
                    store.plan_read(query).with_hold_start(hold_start.map(|start| start.time));
                self.reader.start_query(context, plan, (tenant, guard), requester);
            }
        }
        Some(now)
    }

    pub fn cancel_reads(&mut self, is_cancelled: impl Fn(Requester) -> bool) {
        self.arrived.retain(|read| !is_cancelled(read.requester));
        self.behind_barrier.retain(|(_, read)| !is_cancelled(read.requester));
        self.waiting.retain(|(_, requester), _| !is_cancelled(*requester));
        self.waiting_by_condition.retain(|(.., requester)| !is_cancelled(*requester));
        self.ready.retain(|read| !is_cancelled(read.requester));
        self.queued_queries.retain(|(read, _)| !is_cancelled(read.requester));
        self.running_queries.retain(|requester, _| !is_cancelled(*requester));
        self.progress.requesters.retain(|requester| !is_cancelled(*requester));
    }

    /// Returns every unanswered requester when the leadership ends.
    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        (self.arrived.into_iter())
            .chain(self.behind_barrier.into_iter().map(|(_, read)| read))
            .chain(self.waiting.into_values().map(|(_, read)| read))
            .chain(self.ready)
            .map(|read| read.requester)
            .chain(self.queued_queries.into_items().map(|(read, _)| read.requester))
            .chain(self.running_queries.into_keys())
    }
}

fn convert_result(result: ReadResult) -> Result<ShardResponse, Error> {
    Ok(match result {
        ReadResult::Inputs(inputs) => ShardResponse::Inputs(inputs),
        ReadResult::Outputs(outputs) => ShardResponse::Outputs(outputs),
        ReadResult::Offset(offset) => ShardResponse::Offset(offset),
        ReadResult::UnexpiredOffset(offset) => ShardResponse::UnexpiredOffset(offset),
        ReadResult::Deltas(deltas) => ShardResponse::Deltas(deltas),
        ReadResult::Snapshot(snapshot) => ShardResponse::Snapshot(snapshot),
        ReadResult::Bytes(bytes) => ShardResponse::Bytes(
            bytes.ok_or_else(|| Error::NotFound("the chunk or module".into()))?,
        ),
        ReadResult::BlobRange(range) => ShardResponse::ModuleRange(range),
        ReadResult::SequencedOutputs(_) => unreachable!("only subscriptions read by sequence"),
    })
}
