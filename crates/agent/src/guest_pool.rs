//! Decides which workloads run guest code outside the event loop.
//!
//! A guest call cannot be suspended, so the kernel's scheduler provides the preemption: a flow
//! without a running job can always start one, even above the limit of its tier. Below that limit,
//! the flow with the fewest running jobs is next. A queue holds workloads, not jobs, so a workload
//! that is released, paused or discarded while it waits costs nothing more.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailfold_protocol::{AppId, GroupId, MonotonicTime, WorkloadIndex, machine::JobClass};

/// Restores are so short that threads would otherwise wait for the event loop.
const MAX_RESTORE_JOBS: usize = 64;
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
    /// Inputs within a gas allowance, queries, migrations and other restores.
    Short,
    /// One input with the deployment's full gas limit.
    Long,
}

/// The unit of fairness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowKey {
    pub tier: Tier,
    pub app: AppId,
    /// Separates the workloads without a processed input from the established ones.
    pub is_new: bool,
}

pub type WorkloadAddress = (GroupId, WorkloadIndex);

#[derive(Default)]
struct Flow {
    running_count: usize,
    waiting: VecDeque<(WorkloadAddress, MonotonicTime)>,
    progress_at: MonotonicTime,
}

pub struct GuestPool {
    thread_count: usize,
    /// Each has a running job or a waiting workload.
    flows: BTreeMap<FlowKey, Flow>,
    /// By tier.
    running_counts: [usize; 3],
    /// The workload that may start a job ahead of those that wait.
    grant: Option<(Tier, WorkloadAddress)>,
}

impl GuestPool {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, flows: BTreeMap::new(), running_counts: [0; 3], grant: None }
    }

    fn has_capacity(&self, tier: Tier, flow: &Flow) -> bool {
        let limit = match tier {
            Tier::Restore => MAX_RESTORE_JOBS,
            Tier::Short => self.thread_count,
            Tier::Long => self.thread_count / 2,
        };
        flow.running_count == 0 || self.running_counts[tier as usize] < limit
    }

    pub fn can_start_job(&self, key: FlowKey, address: WorkloadAddress) -> bool {
        let is_open = |flow: &Flow| flow.waiting.is_empty() && self.has_capacity(key.tier, flow);
        self.grant == Some((key.tier, address)) || self.flows.get(&key).is_none_or(is_open)
    }

    /// A thread that wakes up waits for one with a higher nice value, but not for one of the idle
    /// class. That class can starve on a saturated machine, so only a large backlog gets it.
    pub fn select_job_class(&self, key: FlowKey) -> JobClass {
        let long_flow = self.flows.get(&FlowKey { tier: Tier::Long, ..key });
        match key.tier {
            Tier::Restore => JobClass::Restore,
            _ if long_flow.is_some_and(|flow| flow.waiting.len() >= IDLE_CLASS_WAITER_COUNT) => {
                JobClass::IdleGuest
            }
            Tier::Short => JobClass::Guest,
            Tier::Long => JobClass::LongGuest,
        }
    }

    pub fn add_waiter(&mut self, now: MonotonicTime, key: FlowKey, address: WorkloadAddress) {
        self.flows.entry(key).or_default().waiting.push_back((address, now));
    }

    pub fn record_start(&mut self, now: MonotonicTime, key: FlowKey) {
        let flow = self.flows.entry(key).or_default();
        (flow.running_count, flow.progress_at) = (flow.running_count + 1, now);
        self.running_counts[key.tier as usize] += 1;
        self.grant = None;
    }

    pub fn record_end(&mut self, now: MonotonicTime, key: FlowKey) {
        let flow = self.flows.get_mut(&key).expect("the flow has a running job");
        (flow.running_count, flow.progress_at) = (flow.running_count - 1, now);
        self.running_counts[key.tier as usize] -= 1;
        self.remove_if_unused(key);
    }

    /// Ends the previous grant, and lets the next waiting workload start a job.
    pub fn grant_next(&mut self) -> Option<(Tier, WorkloadAddress)> {
        self.grant = None;
        let (&key, _) = (self.flows.iter())
            .filter(|(key, flow)| !flow.waiting.is_empty() && self.has_capacity(key.tier, flow))
            .min_by_key(|(_, flow)| (flow.running_count, flow.progress_at))?;
        let (address, _) = self.flows.get_mut(&key)?.waiting.pop_front()?;
        self.remove_if_unused(key);
        self.grant = Some((key.tier, address));
        self.grant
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
                flow.waiting.front().is_some_and(|(_, since)| *since + THROTTLE_DELAY <= now);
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

    fn to_key(app: u32) -> FlowKey {
        FlowKey { tier: Tier::Long, app: AppId(app), is_new: false }
    }

    /// Uses the application id as the shard, and returns the number of started jobs.
    fn request_jobs(pool: &mut GuestPool, app: u32, count: u32) -> usize {
        for address in (0..count).map(|index| (GroupId(app), WorkloadIndex(index))) {
            match pool.can_start_job(to_key(app), address) {
                true => pool.record_start(NOW, to_key(app)),
                false => pool.add_waiter(NOW, to_key(app), address),
            }
        }
        pool.flows[&to_key(app)].running_count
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
            pool.record_end(NOW, to_key(0));
            while let Some((_, (shard, _))) = pool.grant_next() {
                pool.record_start(NOW, to_key(shard.0));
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
