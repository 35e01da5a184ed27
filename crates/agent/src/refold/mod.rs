//! Refolds the inputs whose deltas a new owner has applied before anyone compared them with a real
//! memory. docs/internals/state.md describes the guarantee.
//!
//! An agent refolds one workload at a time, on a second instance, with a fixed share of one core.
//! Workloads whose snapshot waits for the result are first.

mod replay;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailfold_protocol::{
    ConnectionId, Error, GroupId, InputOffset, MonotonicTime, RequestId, WorkloadIndex,
    machine::JobClass,
    message::{Message, Request, Response},
    shard::{ShardRequest, ShardResponse, WorkloadRef},
};
use tailfold_runtime::RuntimeError;

pub use self::replay::RefoldPlan;
use self::replay::Replay;
use crate::{
    guest_pool::WorkloadAddress,
    host::{Completion, Host},
    instance::FoldCost,
    scope::Scope,
    slot::MIGRATION_COPY_COUNT,
};

/// Each job is followed by a pause of this many times its cost, so refolds use 2.5% of a core.
const PAUSE_FACTOR: u32 = 40;
/// The cost of one byte of a response, for the agent and the log node together.
const READ_NS_PER_BYTE: u64 = 10;
/// A refold that waits this long for a response or a module is abandoned.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause after an abandoned refold. Its workload asks again with its next input.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub enum RefoldVerdict {
    /// No refold can say more about the deltas up to this offset.
    Settled(InputOffset),
    /// The stored deltas lead to another state than the inputs do.
    Mismatch(String),
}

pub struct RefoldJobResult {
    job_id: u64,
    replay: Box<Replay>,
    result: Result<FoldCost, RuntimeError>,
    cpu_time: Duration,
    response_bytes: usize,
}

enum Activity {
    /// The next job can start, with the response that it needs.
    Ready(Box<Replay>, Option<ShardResponse>),
    /// With the connection and the id of the request, once that is sent.
    Reading(Box<Replay>, Option<(ConnectionId, RequestId)>),
    InJob(u64),
    Done(RefoldVerdict),
}

struct ActiveRefold {
    address: WorkloadAddress,
    activity: Activity,
    /// The end of the last pause.
    resumed_at: MonotonicTime,
}

#[derive(Default)]
pub struct Refolder {
    plans: BTreeMap<WorkloadAddress, RefoldPlan>,
    /// Those of `plans` for which a snapshot waits.
    blocking: BTreeSet<WorkloadAddress>,
    active: Option<ActiveRefold>,
    paused_until: MonotonicTime,
    request_count: u64,
}

impl Refolder {
    /// Queues a refold of the workload at `address`, unless it has one.
    pub fn request_refold(
        &mut self,
        address: WorkloadAddress,
        is_blocking: bool,
        build_plan: impl FnOnce() -> RefoldPlan,
    ) {
        if self.active.as_ref().is_none_or(|active| active.address != address) {
            self.plans.entry(address).or_insert_with(build_plan);
            self.blocking.extend(is_blocking.then_some(address));
        }
    }

    /// Returns whether a refold reads from `shard`.
    pub fn is_using_shard(&self, shard: GroupId) -> bool {
        self.active.as_ref().is_some_and(|active| active.address.0 == shard)
    }

    /// Returns whether a response with `id` is for [`Host::handle_refold_response`]. Its ids count down,
    /// and those of a shard's other requests count up.
    pub fn is_own_request(&self, id: RequestId) -> bool {
        id.0 >= u64::MAX - self.request_count
    }

    /// Starts the next refold if it is in `shard`.
    fn start_refold(&mut self, now: MonotonicTime, shard: GroupId) {
        let next = self.blocking.first().or_else(|| self.plans.keys().next()).copied();
        if let Some(address) = next.filter(|next| self.active.is_none() && next.0 == shard) {
            self.blocking.remove(&address);
            let plan = self.plans.remove(&address).expect("a blocking workload has a plan");
            let activity = Activity::Reading(Box::new(Replay::new(plan)), None);
            self.active = Some(ActiveRefold { address, activity, resumed_at: now });
        }
    }
}

impl Host {
    pub fn cancel_refold(&mut self, address: WorkloadAddress) {
        self.refolder.plans.remove(&address);
        self.refolder.blocking.remove(&address);
        if let Some(active) = self.refolder.active.take_if(|active| active.address == address) {
            self.drop_in_job(active);
        }
    }

    /// Cancels the refolds of `shard`, whose history can change before it has a leader again.
    pub fn cancel_refolds(&mut self, shard: GroupId) {
        let active = self.refolder.active.as_ref().map(|active| active.address);
        let addresses = Vec::from_iter(self.refolder.plans.keys().copied().chain(active));
        for address in addresses.into_iter().filter(|address| address.0 == shard) {
            self.cancel_refold(address);
        }
    }

    fn abandon_refold(&mut self, now: MonotonicTime, active: ActiveRefold, cause: &str) {
        let (shard, workload) = active.address;
        tracing::info!(%shard, %workload, "cannot refold the unverified inputs: {cause}");
        self.refolder.paused_until = self.refolder.paused_until.max(now + RETRY_DELAY);
        self.drop_in_job(active);
    }

    pub fn handle_refold_response(
        &mut self,
        now: MonotonicTime,
        id: RequestId,
        result: Result<Response, Error>,
    ) {
        let is_awaited = |active: &mut ActiveRefold| matches!(active.activity, Activity::Reading(_, Some((_, sent))) if sent == id);
        let Some(mut active) = self.refolder.active.take_if(is_awaited) else { return };
        active.activity = match (active.activity, result) {
            (Activity::Reading(replay, _), Ok(Response::Shard(response))) => {
                Activity::Ready(replay, Some(response))
            }
            (Activity::Reading(replay, _), Err(error @ Error::Trimmed { .. })) => {
                let (shard, workload) = active.address;
                tracing::warn!(%shard, %workload, "some deltas remain unverified: {error}");
                let end = replay.plan.tail.end.next_input_offset;
                self.drop_in_job(replay);
                Activity::Done(RefoldVerdict::Settled(end))
            }
            (activity, result) => {
                let cause = format!("{:?}", result.err());
                return self.abandon_refold(now, ActiveRefold { activity, ..active }, &cause);
            }
        };
        self.refolder.active = Some(active);
    }

    pub fn handle_refold_result(&mut self, now: MonotonicTime, job: RefoldJobResult) {
        let RefoldJobResult { job_id, replay, result, cpu_time, response_bytes } = job;
        let cost = result.as_ref().copied().unwrap_or_default();
        let duration = cpu_time.max(Duration::from_nanos(cost.total_ns))
            + Duration::from_nanos(response_bytes as u64 * READ_NS_PER_BYTE);
        self.refolder.paused_until = self.refolder.paused_until.max(now) + duration * PAUSE_FACTOR;
        self.recovery_cpu_time += cpu_time;
        self.input_count += cost.input_count;
        metrics::counter!("tailfold_agent_refolded_inputs_total").increment(cost.input_count);
        let is_awaited = |active: &mut ActiveRefold| matches!(active.activity, Activity::InJob(id) if id == job_id);
        let Some(mut active) = self.refolder.active.take_if(is_awaited) else {
            return self.drop_in_job(replay);
        };
        active.resumed_at = self.refolder.paused_until;
        active.activity = match result {
            Ok(_) if replay.is_confirmed() => {
                Activity::Done(RefoldVerdict::Settled(replay.plan.tail.end.next_input_offset))
            }
            Ok(_) if replay.build_query().is_some() => Activity::Reading(replay, None),
            Ok(_) => Activity::Ready(replay, None),
            Err(RuntimeError::InvalidDelta(reason)) => {
                self.drop_in_job(replay);
                Activity::Done(RefoldVerdict::Mismatch(reason))
            }
            Err(error) => {
                active.activity = Activity::Ready(replay, None);
                return self.abandon_refold(now, active, &error.to_string());
            }
        };
        self.refolder.active = Some(active);
    }

    /// Returns the result of the refold in `shard` that has ended.
    pub fn take_refold_verdict(
        &mut self,
        shard: GroupId,
    ) -> Option<(WorkloadIndex, RefoldVerdict)> {
        let is_done = |active: &mut ActiveRefold| {
            active.address.0 == shard && matches!(active.activity, Activity::Done(_))
        };
        match self.refolder.active.take_if(is_done)? {
            ActiveRefold { address, activity: Activity::Done(verdict), .. } => {
                Some((address.1, verdict))
            }
            _ => None,
        }
    }

    fn spawn_refold_job(
        &mut self,
        mut replay: Box<Replay>,
        response: Option<ShardResponse>,
    ) -> u64 {
        let response_bytes = match &response {
            Some(ShardResponse::Bytes(chunk)) => chunk.len(),
            Some(ShardResponse::Deltas(page)) => page.get_size_bytes(),
            Some(ShardResponse::Inputs(page)) => page.get_size_bytes(),
            _ => 0,
        };
        let job_id = self.allocate_job_id();
        let read_cpu_time = self.read_cpu_time.unwrap_or(Duration::default);
        self.spawn_job(JobClass::IdleGuest, move || {
            let start = read_cpu_time();
            let result = replay.run_job(response);
            let cpu_time = read_cpu_time() - start;
            Completion::Refolded(RefoldJobResult {
                job_id,
                replay,
                result,
                cpu_time,
                response_bytes,
            })
        });
        job_id
    }
}

/// Sends the next read or starts the next job, if that concerns the shard of `scope`. Returns when to
/// continue.
pub fn advance_refold(scope: &mut Scope<'_>) -> Option<MonotonicTime> {
    let (now, shard, refolder) = (scope.now, scope.port.shard, &mut scope.host.refolder);
    if refolder.active.is_none() && refolder.plans.is_empty() {
        return None;
    } else if now < refolder.paused_until {
        return Some(refolder.paused_until);
    }
    refolder.start_refold(now, shard);
    let mut active = refolder.active.take_if(|active| active.address.0 == shard)?;
    let mut is_waiting = true;
    active.activity = match active.activity {
        Activity::Reading(replay, sent) => {
            let is_open = |(connection, _): &(ConnectionId, RequestId)| {
                *connection == scope.port.main || Some(*connection) == scope.port.bulk
            };
            let sent = sent.filter(is_open).or_else(|| send_read(scope, active.address, &replay));
            Activity::Reading(replay, sent)
        }
        Activity::Ready(mut replay, response) => {
            let (app, size_bytes) = (replay.plan.app, replay.plan.size_bytes);
            let is_start = matches!(response, Some(ShardResponse::Snapshot(_)));
            replay.missing_table_data.take_if(|missing| !scope.request_table_data(app, missing));
            if replay.missing_table_data.is_some()
                || !replay.load_programs(response.as_ref(), |id| scope.load_program(app, id))
            {
                Activity::Ready(replay, response)
            } else if is_start
                && size_bytes * if replay.has_migration() { MIGRATION_COPY_COUNT } else { 1 }
                    > scope.host.memory.get_free_bytes()
            {
                active.activity = Activity::Ready(replay, None);
                scope.host.abandon_refold(now, active, "the agent lacks the memory");
                return Some(scope.host.refolder.paused_until);
            } else {
                is_waiting = false;
                Activity::InJob(scope.host.spawn_refold_job(replay, response))
            }
        }
        activity @ (Activity::InJob(_) | Activity::Done(_)) => {
            is_waiting = false;
            activity
        }
    };
    match is_waiting && now >= active.resumed_at + PROGRESS_TIMEOUT {
        true => scope.host.abandon_refold(now, active, "a read or a module has timed out"),
        false => scope.host.refolder.active = Some(active),
    }
    None
}

fn send_read(
    scope: &mut Scope<'_>,
    (group, workload): WorkloadAddress,
    replay: &Replay,
) -> Option<(ConnectionId, RequestId)> {
    let connection = scope.port.open_bulk(scope.now, scope.network)?;
    scope.host.refolder.request_count += 1;
    let id = RequestId(u64::MAX - scope.host.refolder.request_count);
    let (workload, query) = (WorkloadRef::Index(workload), replay.build_query()?);
    let request = Request::Shard(ShardRequest::Read { workload, query });
    scope.network.send(connection, &Message::Request { id, group, request });
    Some((connection, id))
}
