//! What one shard's workloads use on this agent, and what waits.

use std::{collections::VecDeque, ops::Range, time::Duration};

use tailfold_protocol::{
    AppId, InputOffset, MonotonicTime, WorkloadIndex,
    agent::{AgentLoad, FoldUsage, ShardUsage, WorkloadUsage},
};

use crate::application_table::ApplicationTable;

/// The CPU time in one period from which a workload is in a report. It bounds a report's size.
const MIN_REPORTED_CPU_NS: u64 = 100_000;
/// A period ends early at this CPU time, so that a leader learns of a new cost at once.
const MAX_PERIOD_CPU_NS: u64 = 20_000_000;
/// With more arrival times, a workload keeps every second one.
const MAX_ARRIVAL_COUNT: usize = 64;

pub fn to_saturated_us(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// One workload's usage in the shard's period `period_number`, the last in which it had any.
#[derive(Default)]
pub struct WorkloadLoad {
    usage: FoldUsage,
    period_number: u16,
    is_watched: bool,
    /// Whether the next job only folds, so that its CPU time is that of its inputs.
    pub is_job_measured: bool,
}

/// What [`ShardLoad`] reads of a workload.
pub struct WorkloadView<'a> {
    pub app: AppId,
    pub load: &'a mut WorkloadLoad,
    /// The live inputs without a step.
    pub waiting_offsets: Range<InputOffset>,
    pub memory_bytes: usize,
}

pub trait WorkloadViews {
    fn find_view(&mut self, index: WorkloadIndex) -> Option<WorkloadView<'_>>;
}

/// The live inputs without a step.
#[derive(Clone, Copy, Default)]
pub struct WaitingWork {
    pub workload_count: usize,
    pub cpu_time: Duration,
    pub oldest_input_age: Duration,
}

impl WaitingWork {
    pub fn merge(&mut self, other: Self) {
        self.workload_count += other.workload_count;
        self.cpu_time += other.cpu_time;
        self.oldest_input_age = self.oldest_input_age.max(other.oldest_input_age);
    }
}

struct WatchedWorkload {
    index: WorkloadIndex,
    /// The input tail at each sample, while an input below it waits.
    arrivals: VecDeque<(InputOffset, MonotonicTime)>,
}

impl WatchedWorkload {
    fn get_oldest_input_age(&self, now: MonotonicTime) -> Duration {
        self.arrivals.front().map_or(Duration::ZERO, |(_, time)| now.duration_since(*time))
    }

    fn record_waiting_offsets(&mut self, now: MonotonicTime, offsets: Range<InputOffset>) {
        while self.arrivals.pop_front_if(|(tail, _)| *tail <= offsets.start).is_some() {}
        if self.arrivals.len() == MAX_ARRIVAL_COUNT {
            self.arrivals = self.arrivals.iter().copied().step_by(2).collect();
        }
        self.arrivals.push_back((offsets.end, now));
    }
}

#[derive(Clone, Copy, Default)]
struct ApplicationLoad {
    usage: FoldUsage,
    /// The mean CPU time of an input in the last period that had one.
    input_ns: u64,
}

#[derive(Default)]
pub struct ShardLoad {
    period_number: u16,
    period_start: MonotonicTime,
    period_cpu_ns: u64,
    applications: ApplicationTable<ApplicationLoad>,
    /// Those with usage in this period.
    active_apps: Vec<AppId>,
    /// Those with [`MIN_REPORTED_CPU_NS`] in this period.
    reported_workloads: Vec<WorkloadIndex>,
    /// Includes every workload that has queued a pushed input and has not sent its step.
    watched_workloads: Vec<WatchedWorkload>,
    /// The last sample that was sent to the leader at once.
    pub reported_load: AgentLoad,
}

fn add_usage(total: &mut FoldUsage, usage: FoldUsage) {
    total.input_count = total.input_count.saturating_add(usage.input_count);
    total.cpu_ns += usage.cpu_ns;
}

fn compute_input_ns(usage: FoldUsage) -> Option<u64> {
    usage.cpu_ns.checked_div(usage.input_count.into())
}

impl ShardLoad {
    /// Adds `usage` to `load`, which is that of the workload `index`.
    #[inline]
    pub fn record_usage(
        &mut self,
        app: AppId,
        index: WorkloadIndex,
        load: &mut WorkloadLoad,
        usage: FoldUsage,
    ) {
        if usage.cpu_ns == 0 {
            return;
        }
        if std::mem::replace(&mut load.period_number, self.period_number) != self.period_number {
            load.usage = FoldUsage::default();
        }
        let previous_ns = load.usage.cpu_ns;
        add_usage(&mut load.usage, usage);
        if previous_ns < MIN_REPORTED_CPU_NS && load.usage.cpu_ns >= MIN_REPORTED_CPU_NS {
            self.reported_workloads.push(index);
        }
        let total = &mut self.applications.get_mut(app).usage;
        if total.cpu_ns == 0 {
            self.active_apps.push(app);
        }
        add_usage(total, usage);
        self.period_cpu_ns += usage.cpu_ns;
    }

    /// Includes the workload `index` in the samples until it has no waiting input.
    #[inline]
    pub fn watch_workload(&mut self, index: WorkloadIndex, load: &mut WorkloadLoad) {
        if !std::mem::replace(&mut load.is_watched, true) {
            self.watched_workloads.push(WatchedWorkload { index, arrivals: VecDeque::new() });
        }
    }

    pub fn measure_waiting_work(
        &mut self,
        now: MonotonicTime,
        views: &mut impl WorkloadViews,
    ) -> WaitingWork {
        let mut total = WaitingWork::default();
        self.watched_workloads.retain_mut(|watched| {
            let Some(WorkloadView { app, load, waiting_offsets, .. }) =
                views.find_view(watched.index)
            else {
                return false;
            };
            load.is_watched = !waiting_offsets.is_empty();
            if load.is_watched {
                let input_count = waiting_offsets.end.0 - waiting_offsets.start.0;
                let input_ns =
                    compute_input_ns(load.usage).unwrap_or(self.applications.get(app).input_ns);
                watched.record_waiting_offsets(now, waiting_offsets);
                total.merge(WaitingWork {
                    workload_count: 1,
                    cpu_time: Duration::from_nanos(input_ns.saturating_mul(input_count)),
                    oldest_input_age: watched.get_oldest_input_age(now),
                });
            }
            load.is_watched
        });
        total
    }

    pub fn is_period_full(&self) -> bool {
        self.period_cpu_ns >= MAX_PERIOD_CPU_NS
    }

    /// Starts the next period, and returns the usage of the one that has ended unless it had none.
    pub fn end_period(
        &mut self,
        now: MonotonicTime,
        views: &mut impl WorkloadViews,
    ) -> Option<ShardUsage> {
        let period = now.duration_since(std::mem::replace(&mut self.period_start, now));
        if std::mem::take(&mut self.period_cpu_ns) == 0 {
            return None;
        }
        self.period_number = self.period_number.wrapping_add(1);
        let applications = self.active_apps.drain(..).map(|app| {
            let load = self.applications.get_mut(app);
            load.input_ns = compute_input_ns(load.usage).unwrap_or(load.input_ns);
            (app, std::mem::take(&mut load.usage))
        });
        self.reported_workloads.sort_unstable();
        let mut workloads: Vec<_> = (self.reported_workloads.drain(..))
            .filter_map(|workload| {
                let WorkloadView { app, load, memory_bytes, .. } = views.find_view(workload)?;
                let (usage, memory_bytes) = (load.usage, memory_bytes as u64);
                Some(WorkloadUsage { workload, app, usage, memory_bytes, oldest_input_age_us: 0 })
            })
            .collect();
        for watched in &self.watched_workloads {
            if let Ok(index) = workloads.binary_search_by_key(&watched.index, |item| item.workload)
            {
                workloads[index].oldest_input_age_us =
                    to_saturated_us(watched.get_oldest_input_age(now));
            }
        }
        let (period_us, applications) = (to_saturated_us(period), applications.collect());
        Some(ShardUsage { period_us, applications, workloads })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const APP: AppId = AppId(3);

    /// By workload index: its load and its waiting offsets.
    impl WorkloadViews for Vec<(WorkloadLoad, Range<u64>)> {
        fn find_view(&mut self, index: WorkloadIndex) -> Option<WorkloadView<'_>> {
            let (load, offsets) = self.get_mut(index.0 as usize)?;
            let waiting_offsets = InputOffset(offsets.start)..InputOffset(offsets.end);
            Some(WorkloadView { app: APP, load, waiting_offsets, memory_bytes: 64 })
        }
    }

    #[test]
    fn reports_the_costly_workloads_and_the_age_and_cost_of_waiting_inputs() {
        let mut shard = ShardLoad::default();
        let mut views = vec![(WorkloadLoad::default(), 0..0), (WorkloadLoad::default(), 2..5)];
        for (index, cpu_ns) in [(0, 1000), (1, 400_000), (1, 600_000)] {
            let (load, usage) = (&mut views[index].0, FoldUsage { input_count: 1, cpu_ns });
            shard.record_usage(APP, WorkloadIndex(index as u32), load, usage);
            shard.watch_workload(WorkloadIndex(index as u32), load);
        }
        for (time_ms, offsets, expected) in
            [(0, 2..5, (1500, 0)), (25, 4..9, (2500, 25)), (50, 5..9, (2000, 25))]
        {
            views[1].1 = offsets;
            let work = shard.measure_waiting_work(MonotonicTime(time_ms * 1000), &mut views);
            assert_eq!((work.cpu_time.as_micros(), work.oldest_input_age.as_millis()), expected);
        }
        let usage = shard.end_period(MonotonicTime(50_000), &mut views).unwrap();
        assert_eq!(usage.applications, [(APP, FoldUsage { input_count: 3, cpu_ns: 1_001_000 })]);
        let [workload] = usage.workloads[..] else { panic!("{usage:?}") };
        assert_eq!(
            (workload.workload.0, workload.usage.cpu_ns, workload.oldest_input_age_us),
            (1, 1_000_000, 25_000)
        );
        assert_eq!(shard.end_period(MonotonicTime(99_000), &mut views), None);
    }
}
