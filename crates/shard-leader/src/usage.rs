//! Sums the agents' reports of their load over a recent window, for the shard's status.
//!
//! The window is the previous period and the current one, so it covers 5 to 10 s. Memory and time
//! are proportional to the workloads that were reported in it, and not to the idle ones.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    time::Duration,
};

use tailfold_protocol::{
    AppId, MonotonicTime, NodeId, WorkloadIndex,
    agent::{AgentLoad, FoldUsage, Report},
    shard::usage::{
        AgentUsage, BusyWorkload, MAX_BUSY_WORKLOAD_COUNT, ShardLoad, Work, WorkloadCost,
    },
};

use crate::status::Describer;

const PERIOD: Duration = Duration::from_secs(5);
/// An agent reports several times a second, also while it is idle.
const MAX_REPORT_AGE: Duration = Duration::from_secs(2);
/// Bounds the size of a status if many applications have work.
const MAX_LISTED_WORKLOAD_COUNT: usize = 500;

#[derive(Clone, Copy)]
struct WorkloadWork {
    app: AppId,
    work: Work,
    memory_bytes: u64,
}

/// The integrals of an agent's rates over `time_us`.
#[derive(Clone, Copy, Default)]
struct AgentTime {
    time_us: u64,
    busy_millicore_us: u64,
    capacity_millicore_us: u64,
}

#[derive(Default)]
struct Period {
    start: MonotonicTime,
    agents: BTreeMap<NodeId, AgentTime>,
    applications: BTreeMap<AppId, Work>,
    workloads: BTreeMap<WorkloadIndex, WorkloadWork>,
}

#[derive(Default)]
struct LatestReport {
    received_at: MonotonicTime,
    load: AgentLoad,
    application_memory_bytes: Vec<(AppId, u64)>,
}

pub struct UsageRecorder {
    /// The previous period and the current one.
    periods: [Period; 2],
    latest_reports: BTreeMap<NodeId, LatestReport>,
}

fn convert_usage(usage: FoldUsage) -> Work {
    Work { input_count: usage.input_count.into(), cpu_ns: usage.cpu_ns }
}

impl UsageRecorder {
    pub fn new(now: MonotonicTime) -> Self {
        let periods = [now; 2].map(|start| Period { start, ..Default::default() });
        Self { periods, latest_reports: BTreeMap::new() }
    }

    pub fn get_size_bytes(&self) -> usize {
        let workload_count: usize = self.periods.iter().map(|period| period.workloads.len()).sum();
        2 * workload_count * size_of::<(WorkloadIndex, WorkloadWork)>()
    }

    pub fn record_report(&mut self, now: MonotonicTime, agent: NodeId, report: &Report) {
        let [previous, current] = &mut self.periods;
        if now.duration_since(current.start) >= PERIOD {
            *previous = std::mem::replace(current, Period { start: now, ..Default::default() });
            self.latest_reports.retain(|_, latest| latest.received_at >= previous.start);
        }
        if let Some(load) = report.load {
            let latest = (self.latest_reports.entry(agent))
                .or_insert_with(|| LatestReport { received_at: now, ..Default::default() });
            let elapsed = now.duration_since(latest.received_at).min(MAX_REPORT_AGE);
            (latest.received_at, latest.load) = (now, load);
            let (time, elapsed_us) =
                (current.agents.entry(agent).or_default(), elapsed.as_micros() as u64);
            time.time_us += elapsed_us;
            time.busy_millicore_us += u64::from(load.busy_millicores) * elapsed_us;
            time.capacity_millicore_us += u64::from(load.capacity_millicores) * elapsed_us;
        }
        if let Some(memory_bytes) = &report.application_memory_bytes
            && let Some(latest) = self.latest_reports.get_mut(&agent)
        {
            latest.application_memory_bytes.clone_from(memory_bytes);
        }
        let Some(usage) = &report.usage else { return };
        for &(app, usage) in &usage.applications {
            current.applications.entry(app).or_default().add_work(convert_usage(usage));
        }
        for reported in &usage.workloads {
            let (app, memory_bytes) = (reported.app, reported.memory_bytes);
            let total = (current.workloads.entry(reported.workload)).or_insert(WorkloadWork {
                app,
                work: Work::default(),
                memory_bytes,
            });
            total.work.add_work(convert_usage(reported.usage));
            total.memory_bytes = memory_bytes;
        }
    }

    fn get_window(&self, now: MonotonicTime) -> Duration {
        now.duration_since(self.periods[0].start)
    }

    fn sum_workload(&self, index: WorkloadIndex) -> Option<WorkloadWork> {
        let entries = self.periods.iter().filter_map(|period| period.workloads.get(&index));
        entries.copied().reduce(|earlier, mut later| {
            later.work.add_work(earlier.work);
            later
        })
    }

    fn sum_application(&self, app: AppId) -> Work {
        let mut sum = Work::default();
        let entries = self.periods.iter().filter_map(|period| period.applications.get(&app));
        entries.for_each(|work| sum.add_work(*work));
        sum
    }

    fn list_applications(&self) -> Vec<(AppId, Work)> {
        let apps = self.periods.iter().flat_map(|period| period.applications.keys());
        BTreeMap::from_iter(apps.map(|app| (*app, self.sum_application(*app))))
            .into_iter()
            .collect()
    }

    fn list_agents(&self, now: MonotonicTime) -> Vec<AgentUsage> {
        let describe_agent = |(node, latest): (&NodeId, &LatestReport)| {
            let times = self.periods.iter().filter_map(|period| period.agents.get(node));
            let time_us: u64 = times.clone().map(|time| time.time_us).sum();
            let compute_mean = |get_integral: fn(&AgentTime) -> u64| {
                Some(times.clone().map(get_integral).sum::<u64>().checked_div(time_us)? as u32)
            };
            (now.duration_since(latest.received_at) <= MAX_REPORT_AGE).then(|| AgentUsage {
                node: *node,
                measured_time: Duration::from_micros(time_us),
                busy_millicores: compute_mean(|time| time.busy_millicore_us)
                    .unwrap_or(latest.load.busy_millicores),
                capacity_millicores: compute_mean(|time| time.capacity_millicore_us)
                    .unwrap_or(latest.load.capacity_millicores),
                oldest_input_age: Duration::from_micros(latest.load.oldest_input_age_us.into()),
                memory_bytes: latest.load.memory_bytes,
                memory_budget_bytes: latest.load.memory_budget_bytes,
                application_memory_bytes: latest.application_memory_bytes.clone(),
            })
        };
        self.latest_reports.iter().filter_map(describe_agent).collect()
    }

    /// Returns each application's busiest workloads, the busiest first.
    fn list_busiest_workloads(&self) -> Vec<WorkloadIndex> {
        let [previous, current] = &self.periods;
        let earlier = previous.workloads.keys().filter(|key| !current.workloads.contains_key(key));
        let mut heaps = BTreeMap::<AppId, BinaryHeap<_>>::new();
        for &index in current.workloads.keys().chain(earlier) {
            let total = self.sum_workload(index).expect("a period has the workload");
            let heap = heaps.entry(total.app).or_default();
            heap.push((Reverse(total.work.cpu_ns), index));
            if heap.len() > MAX_BUSY_WORKLOAD_COUNT {
                heap.pop();
            }
        }
        let mut busiest: Vec<_> = heaps.into_values().flatten().collect();
        busiest.sort_unstable();
        busiest.into_iter().take(MAX_LISTED_WORKLOAD_COUNT).map(|(_, index)| index).collect()
    }
}

impl Describer<'_, '_> {
    /// Returns `None` until an agent has reported its load, which needs format version 5.
    pub fn describe_cost(&self, index: WorkloadIndex, app: AppId) -> Option<WorkloadCost> {
        let total = self.usage.sum_workload(index);
        let work = total.map(|total| total.work).unwrap_or_default();
        (!self.usage.latest_reports.is_empty()).then(|| WorkloadCost {
            window: self.usage.get_window(self.context.now.monotonic),
            work,
            input_time: (work.compute_input_time())
                .or_else(|| self.usage.sum_application(app).compute_input_time())
                .unwrap_or_default(),
            memory_bytes: total.map(|total| total.memory_bytes),
            latency: self.latency.get_recent_latency(index),
            commit_time: self.latency.get_recent_commit_time(),
        })
    }

    pub fn describe_load(&self) -> ShardLoad {
        let describe_workload = |index| {
            let workload = self.state.get_workload(index)?;
            let wait =
                self.find_input_wait(index).filter(|_| self.state.find_pause(index).is_none());
            Some(BusyWorkload {
                app: workload.app,
                key: workload.key.to_string(),
                owner: self.dispatcher.get_assignment(index, workload.app).0,
                waiting_input_count: workload.input_tail.0 - workload.position.next_input_offset.0,
                wait: wait.map(|wait| wait.duration).unwrap_or_default(),
                cost: self.describe_cost(index, workload.app)?,
            })
        };
        let (usage, now) = (self.usage, self.context.now.monotonic);
        ShardLoad {
            window: usage.get_window(now),
            agents: usage.list_agents(now),
            applications: usage.list_applications(),
            workloads: usage
                .list_busiest_workloads()
                .into_iter()
                .filter_map(describe_workload)
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{
        Role,
        agent::{ShardUsage, WorkloadUsage},
    };

    use super::*;

    const AGENT: NodeId = NodeId::new(Role::Agent, 0);

    fn to_time(time_s: u64) -> MonotonicTime {
        MonotonicTime::default() + Duration::from_secs(time_s)
    }

    /// Each workload is its application, its index and its CPU time.
    fn create_report(busy_millicores: u32, workloads: &[(u32, u32, u64)]) -> Report {
        let workloads = workloads.iter().map(|&(app, index, cpu_ns)| WorkloadUsage {
            workload: WorkloadIndex(index),
            app: AppId(app),
            usage: FoldUsage { input_count: 1, cpu_ns },
            memory_bytes: 0,
            oldest_input_age_us: 0,
        });
        let usage = ShardUsage { workloads: workloads.collect(), ..Default::default() };
        let load = Some(AgentLoad { busy_millicores, ..Default::default() });
        Report { load, usage: Some(usage.into()), ..Default::default() }
    }

    #[test]
    fn averages_over_two_periods_and_forgets_earlier_ones() {
        let mut recorder = UsageRecorder::new(to_time(0));
        for time_s in 0..=12 {
            let workload = if time_s < 5 { (0, 1, 900) } else { (0, 2, 10) };
            let report = create_report(if time_s < 11 { 100 } else { 900 }, &[workload]);
            recorder.record_report(to_time(time_s), AGENT, &report);
        }
        assert_eq!(recorder.get_window(to_time(12)), Duration::from_secs(7));
        assert_eq!(recorder.list_busiest_workloads(), [WorkloadIndex(2)]);
        assert_eq!(recorder.sum_workload(WorkloadIndex(2)).unwrap().work.cpu_ns, 80);
        assert_eq!(recorder.list_agents(to_time(12))[0].busy_millicores, 300);
        assert_eq!(recorder.list_agents(to_time(15)), []);
    }

    #[test]
    fn a_busy_application_does_not_displace_another() {
        let mut recorder = UsageRecorder::new(to_time(0));
        let workloads = (1..=100).map(|index| (0, index, 1000 + u64::from(index)));
        let workloads: Vec<_> = workloads.chain([(1, 0, 5)]).collect();
        recorder.record_report(to_time(1), AGENT, &create_report(0, &workloads));
        let expected: Vec<_> = (81..=100).rev().chain([0]).map(WorkloadIndex).collect();
        assert_eq!(recorder.list_busiest_workloads(), expected);
    }
}
