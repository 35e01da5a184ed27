//! Decides which workloads run guest code outside the event loop.
//!
//! A guest call cannot be suspended, so the kernel's scheduler provides the preemption: a flow
//! without a running job can always start one, even above the limit of its tier. Below that limit,
//! the flow with the fewest running jobs is next. A queue holds workloads, not jobs, so a workload
//! that is released, paused or discarded while it waits costs nothing more.
//!
//! A short job can take less time than one pass of the event loop, so each thread of that tier has
//! [`SHORT_JOBS_PER_THREAD`] admitted jobs. They wait in their flow's [`JobQueue`].
//!
//! A job also needs credit for the memory that it is expected to allocate. An application always gets
//! [`MIN_SHARE_BYTES`] or one job, because an instance becomes idle and evictable only after its migration.
//! A job that needs more than the free memory therefore starts only when its application runs no other. Once its flow is
//! throttled, the application's other flows wait for it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{
    AppId, GroupId, MonotonicTime, WorkloadIndex,
    machine::{Executor, Job, JobClass},
};

use crate::{
    application_table::ApplicationTable, job_queue::JobQueue, memory::MIN_SHARE_BYTES,
    priority::Priority,
};

/// Restores are so short that threads would otherwise wait for the event loop.
const MAX_RESTORE_JOBS: usize = 64;
const SHORT_JOBS_PER_THREAD: usize = 8;
/// A flow in which no job starts or ends for this long may be stuck, so it does not count as busy.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// A flow is throttled while its first workload has waited for longer.
const THROTTLE_DELAY: Duration = Duration::from_millis(250);

/// With this many workloads waiting for a long job, a flow would occupy its cores for minutes.
const IDLE_CLASS_WAITER_COUNT: usize = 32;

/// A class of jobs by their longest duration, so that short jobs never wait for long ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// The restore of a small state.
    Restore,
    /// The next chunks or deltas of a larger restore. These jobs get a quarter of a saturated core.
    Decode,
    /// Inputs within a gas allowance, and queries.
    Short,
    /// The migration of a small state, and the inputs after it. A deployment makes all of them due at once,
    /// so they take only the CPU time that the migrated workloads leave.
    Migration,
    /// One input with the deployment's full gas limit, or the migration of a large state.
    Long,
}

/// The unit of fairness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowKey {
    pub tier: Tier,
    pub app: AppId,
    /// Separates the workloads without a processed input from the established ones.
    pub is_new: bool,
    pub priority: Priority,
}

/// What a job holds from its start to its end.
#[derive(Clone, Copy, Debug)]
pub struct JobRequest {
    pub flow: FlowKey,
    pub credit_bytes: usize,
}

pub type WorkloadAddress = (GroupId, WorkloadIndex);

struct Waiter {
    address: WorkloadAddress,
    credit_bytes: usize,
    since: MonotonicTime,
}

#[derive(Default)]
struct Flow {
    running_count: usize,
    waiting: VecDeque<Waiter>,
    progress_at: MonotonicTime,
    /// Of the short tier.
    queue: Option<JobQueue>,
}

pub struct GuestPool {
    thread_count: usize,
    /// Each has a running job or a waiting workload.
    flows: BTreeMap<FlowKey, Flow>,
    /// By tier.
    running_counts: [usize; 5],
    application_credit_bytes: ApplicationTable<usize>,
    /// Of all running jobs.
    credit_bytes: usize,
    /// The flows that have had a waiting workload and no job for [`THROTTLE_DELAY`], so they lack credit.
    starved_flows: Vec<FlowKey>,
    /// The workload that may start a job ahead of those that wait.
    grant: Option<(Tier, WorkloadAddress)>,
}

impl GuestPool {
    pub fn new(thread_count: usize) -> Self {
        let (flows, running_counts, application_credit_bytes, credit_bytes, grant) =
            Default::default();
        Self {
            thread_count,
            flows,
            running_counts,
            application_credit_bytes,
            credit_bytes,
            starved_flows: Vec::new(),
            grant,
        }
    }

    fn has_thread(&self, key: FlowKey, flow: &Flow) -> bool {
        let limit = match key.tier {
            Tier::Restore => MAX_RESTORE_JOBS,
            Tier::Decode => self.thread_count,
            Tier::Short => self.thread_count * SHORT_JOBS_PER_THREAD,
            Tier::Migration | Tier::Long => self.thread_count / 2,
        };
        let follows_live_flow = || {
            let live_flow = self.flows.get(&FlowKey { priority: Priority::Live, ..key });
            key.priority == Priority::Bulk && live_flow.is_some_and(|flow| !flow.waiting.is_empty())
        };
        flow.running_count == 0
            || (self.running_counts[key.tier as usize] < limit && !follows_live_flow())
    }

    fn has_credit(&self, key: FlowKey, credit_bytes: usize, free_bytes: usize) -> bool {
        if self.starved_flows.iter().any(|starved| starved.app == key.app)
            && !self.starved_flows.contains(&key)
        {
            return false;
        }
        let held_bytes = self.application_credit_bytes.get(key.app);
        held_bytes == 0
            || held_bytes + credit_bytes <= MIN_SHARE_BYTES
            || self.credit_bytes + credit_bytes <= free_bytes
    }

    /// Returns how many threads the admitted jobs can occupy. Restores have few threads of their own.
    pub fn count_runnable_jobs(&self) -> usize {
        let [restore_count, other_counts @ ..] = self.running_counts;
        restore_count.min(1) + other_counts.iter().sum::<usize>()
    }

    /// `free_bytes` is the memory that all jobs together may allocate.
    pub fn can_start_job(
        &self,
        JobRequest { flow: key, credit_bytes }: JobRequest,
        address: WorkloadAddress,
        free_bytes: usize,
    ) -> bool {
        let is_open = |flow: &Flow| flow.waiting.is_empty() && self.has_thread(key, flow);
        self.grant == Some((key.tier, address))
            || (self.flows.get(&key).is_none_or(is_open)
                && self.has_credit(key, credit_bytes, free_bytes))
    }

    /// A thread that wakes up waits for one with a higher nice value, but not for one of the idle
    /// class. That class can starve on a saturated machine, so only a large backlog gets it. Bulk jobs beside live
    /// ones, such as the restores for planned moves, get a quarter of a shared core.
    fn select_job_class(&self, key: FlowKey) -> JobClass {
        let long_flow = self.flows.get(&FlowKey { tier: Tier::Long, ..key });
        match key.tier {
            Tier::Restore => JobClass::Restore,
            Tier::Decode => JobClass::LongGuest,
            _ if long_flow.is_some_and(|flow| flow.waiting.len() >= IDLE_CLASS_WAITER_COUNT) => {
                JobClass::IdleGuest
            }
            Tier::Short
                if key.priority == Priority::Bulk
                    && self.flows.contains_key(&FlowKey { priority: Priority::Live, ..key }) =>
            {
                JobClass::LongGuest
            }
            Tier::Short => JobClass::Guest,
            Tier::Migration | Tier::Long => JobClass::LongGuest,
        }
    }

    /// Runs a job after its [`Self::record_start`]. Flows share the short tier's threads equally.
    pub fn submit_job(&mut self, executor: &dyn Executor, key: FlowKey, job: Job) {
        let class = self.select_job_class(key);
        if key.tier != Tier::Short {
            return executor.spawn(class, job);
        }
        let is_active =
            |(key, flow): &(&FlowKey, &Flow)| key.tier == Tier::Short && flow.running_count > 0;
        let thread_limit = self.thread_count.div_ceil(self.flows.iter().filter(is_active).count());
        let queue = &mut self.flows.get_mut(&key).expect("the flow has a running job").queue;
        queue.take_if(|queue| queue.class != class);
        let queue = queue.get_or_insert_with(|| JobQueue::new(class));
        queue.submit_job(executor, thread_limit.max(1), job);
    }

    pub fn add_waiter(
        &mut self,
        now: MonotonicTime,
        request: JobRequest,
        address: WorkloadAddress,
    ) {
        let create_flow = || Flow { progress_at: now, ..Flow::default() };
        let waiter = Waiter { address, credit_bytes: request.credit_bytes, since: now };
        self.flows.entry(request.flow).or_insert_with(create_flow).waiting.push_back(waiter);
    }

    pub fn record_start(&mut self, now: MonotonicTime, request: JobRequest) {
        let (key, flow) = (request.flow, self.flows.entry(request.flow).or_default());
        (flow.running_count, flow.progress_at) = (flow.running_count + 1, now);
        self.running_counts[key.tier as usize] += 1;
        *self.application_credit_bytes.get_mut(key.app) += request.credit_bytes;
        self.credit_bytes += request.credit_bytes;
        self.grant = None;
    }

    pub fn record_end(&mut self, now: MonotonicTime, request: JobRequest) {
        let key = request.flow;
        let flow = self.flows.get_mut(&key).expect("the flow has a running job");
        (flow.running_count, flow.progress_at) = (flow.running_count - 1, now);
        self.running_counts[key.tier as usize] -= 1;
        *self.application_credit_bytes.get_mut(key.app) -= request.credit_bytes;
        self.credit_bytes -= request.credit_bytes;
        self.remove_if_unused(key);
    }

    /// Ends the previous grant, and lets the next waiting workload start a job.
    pub fn grant_next(
        &mut self,
        now: MonotonicTime,
        free_bytes: usize,
    ) -> Option<(FlowKey, WorkloadAddress)> {
        self.grant = None;
        let is_starved = |(_, flow): &(&FlowKey, &Flow)| {
            flow.running_count == 0 && flow.progress_at + THROTTLE_DELAY <= now
        };
        self.starved_flows = self.flows.iter().filter(is_starved).map(|(key, _)| *key).collect();
        let is_ready = |(key, flow): &(&FlowKey, &Flow)| {
            flow.waiting.front().is_some_and(|next| {
                self.has_thread(**key, flow)
                    && self.has_credit(**key, next.credit_bytes, free_bytes)
            })
        };
        let (&key, _) = (self.flows.iter().filter(is_ready))
            .min_by_key(|(_, flow)| (flow.running_count, flow.progress_at))?;
        let Waiter { address, .. } = self.flows.get_mut(&key)?.waiting.pop_front()?;
        self.remove_if_unused(key);
        self.grant = Some((key.tier, address));
        Some((key, address))
    }

    fn remove_if_unused(&mut self, key: FlowKey) {
        if self.flows[&key].running_count == 0 && self.flows[&key].waiting.is_empty() {
            self.flows.remove(&key);
        }
    }

    /// Lists the application of each flow whose inputs are late for lack of CPU time, and whether
    /// the flow is throttled.
    pub fn list_busy_flows(&self, now: MonotonicTime) -> impl Iterator<Item = (AppId, bool)> {
        self.flows.iter().filter_map(move |(key, flow)| {
            let is_throttled =
                flow.waiting.front().is_some_and(|next| next.since + THROTTLE_DELAY <= now);
            let is_busy = key.tier == Tier::Long || is_throttled;
            (is_busy && now < flow.progress_at + PROGRESS_TIMEOUT)
                .then_some((key.app, is_throttled))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: MonotonicTime = MonotonicTime(0);

    const FREE_BYTES: usize = 1000 << 20;

    fn to_key(app: u32) -> FlowKey {
        FlowKey { tier: Tier::Long, app: AppId(app), is_new: false, priority: Priority::Live }
    }

    fn to_request(app: u32) -> JobRequest {
        JobRequest { flow: to_key(app), credit_bytes: 0 }
    }

    /// Uses the application id as the shard, and returns the number of started jobs.
    fn submit_requests(pool: &mut GuestPool, request: JobRequest, count: u32) -> usize {
        for address in (0..count).map(|index| (GroupId(request.flow.app.0), WorkloadIndex(index))) {
            match pool.can_start_job(request, address, FREE_BYTES) {
                true => pool.record_start(NOW, request),
                false => pool.add_waiter(NOW, request, address),
            }
        }
        pool.flows[&request.flow].running_count
    }

    fn request_jobs(pool: &mut GuestPool, app: u32, count: u32) -> usize {
        submit_requests(pool, to_request(app), count)
    }

    #[test]
    fn jobs_wait_for_memory_except_the_first_of_each_application() {
        let mut pool = GuestPool::new(16);
        let requests = [0, 1].map(|app| JobRequest { flow: to_key(app), credit_bytes: 300 << 20 });
        assert_eq!(requests.map(|request| submit_requests(&mut pool, request, 10)), [3, 1]);
        pool.record_end(NOW, requests[0]);
        assert_eq!(pool.grant_next(NOW, FREE_BYTES), None);
        pool.record_end(NOW, requests[0]);
        assert!(pool.grant_next(NOW, FREE_BYTES).is_some());
    }

    #[test]
    fn a_job_above_the_free_memory_starts_beside_overlapping_short_jobs() {
        let mut pool = GuestPool::new(16);
        let [short, foreign] = [0, 1].map(|app| JobRequest {
            flow: FlowKey { tier: Tier::Short, ..to_key(app) },
            credit_bytes: 1 << 20,
        });
        let migration = JobRequest { flow: to_key(0), credit_bytes: 2 * FREE_BYTES };
        assert_eq!(submit_requests(&mut pool, short, 2), 2);
        assert_eq!(submit_requests(&mut pool, migration, 2), 0);
        let (address, mut now) = ((GroupId(0), WorkloadIndex(9)), NOW + THROTTLE_DELAY);
        assert_eq!(pool.grant_next(NOW, FREE_BYTES), None);
        assert!(pool.can_start_job(short, address, FREE_BYTES));

        assert_eq!(pool.grant_next(now, FREE_BYTES), None);
        for _ in 0..2 {
            pool.record_end(now, short);
            assert!(!pool.can_start_job(short, address, FREE_BYTES));
            assert!(pool.can_start_job(foreign, address, FREE_BYTES));
            pool.add_waiter(now, short, address);
        }
        // The flows then take turns.
        for request in [migration, short, migration, short] {
            let granted_flow = pool.grant_next(now, FREE_BYTES).map(|(flow, _)| flow);
            assert_eq!(granted_flow, Some(request.flow));
            pool.record_start(now, request);
            now = now + THROTTLE_DELAY;
            pool.record_end(now, request);
        }
    }

    #[test]
    fn a_bulk_flow_keeps_one_thread_while_live_workloads_wait() {
        let (mut pool, live) = (GuestPool::new(16), to_request(0));
        let bulk = JobRequest { flow: FlowKey { priority: Priority::Bulk, ..live.flow }, ..live };
        assert_eq!([bulk, live].map(|request| submit_requests(&mut pool, request, 100)), [8, 1]);
        for _ in 0..7 {
            pool.record_end(NOW, bulk);
            while pool.grant_next(NOW, FREE_BYTES).is_some() {
                pool.record_start(NOW, live);
            }
        }
        let waiting_counts = [bulk, live].map(|request| pool.flows[&request.flow].waiting.len());
        assert_eq!(waiting_counts, [92, 93]);
    }

    #[test]
    fn short_jobs_are_admitted_beyond_the_thread_count() {
        let mut pool = GuestPool::new(2);
        let request =
            JobRequest { flow: FlowKey { tier: Tier::Short, ..to_key(0) }, credit_bytes: 0 };
        assert_eq!(submit_requests(&mut pool, request, 100), 2 * SHORT_JOBS_PER_THREAD);
    }

    #[test]
    fn only_a_large_backlog_runs_in_the_idle_class() {
        let mut pool = GuestPool::new(2);
        request_jobs(&mut pool, 0, 1000);
        request_jobs(&mut pool, 1, 10);
        let classes = [0, 1].map(|app| pool.select_job_class(to_key(app)));
        assert_eq!(classes, [JobClass::IdleGuest, JobClass::LongGuest]);
    }

    #[test]
    fn a_second_application_starts_at_once_and_reaches_an_equal_share() {
        let mut pool = GuestPool::new(16);
        assert_eq!(request_jobs(&mut pool, 0, 1000), 8);
        assert_eq!(request_jobs(&mut pool, 1, 1000), 1);
        for _ in 0..20 {
            pool.record_end(NOW, to_request(0));
            while let Some((_, (shard, _))) = pool.grant_next(NOW, FREE_BYTES) {
                pool.record_start(NOW, to_request(shard.0));
            }
        }
        assert_eq!([0, 1].map(|app| pool.flows[&to_key(app)].running_count), [4, 4]);
    }

    #[test]
    fn a_flow_without_progress_stops_being_busy() {
        let mut pool = GuestPool::new(1);
        request_jobs(&mut pool, 0, 2);
        let list_flows = |delay| pool.list_busy_flows(NOW + delay).collect::<Vec<_>>();
        assert_eq!(list_flows(Duration::ZERO), [(AppId(0), false)]);
        assert_eq!(list_flows(THROTTLE_DELAY), [(AppId(0), true)]);
        assert_eq!(list_flows(PROGRESS_TIMEOUT), []);
    }
}
