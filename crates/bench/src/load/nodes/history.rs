//! The samples of each node's cumulative counters.

use std::{collections::BTreeMap, ops::Range};

use tailfold_metrics::CpuTimes;
use tailfold_protocol::{NodeId, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Counter {
    ProcessS,
    ActiveS,
    IdleS,
    StealS,
    /// The time for which the benchmark had stopped the process, times its number of cores.
    StoppedS,
    Folds,
    SentBytes,
    WrittenBytes,
    SyncS,
    Syncs,
}

/// Each counter is the sum of the series that start with one of its prefixes.
const SERIES_PREFIXES: [(&str, Counter); 10] = [
    ("tailfold_process_cpu_seconds_total", Counter::ProcessS),
    (r#"tailfold_core_seconds_total{mode="active"}"#, Counter::ActiveS),
    (r#"tailfold_core_seconds_total{mode="idle"}"#, Counter::IdleS),
    (r#"tailfold_core_seconds_total{mode="steal"}"#, Counter::StealS),
    ("tailfold_agent_inputs_total", Counter::Folds),
    ("tailfold_sent_bytes_total", Counter::SentBytes),
    ("tailfold_wal_written_bytes_total", Counter::WrittenBytes),
    ("tailfold_segment_bytes_written_total", Counter::WrittenBytes),
    ("tailfold_wal_sync_seconds_sum", Counter::SyncS),
    ("tailfold_wal_sync_seconds_count", Counter::Syncs),
];

impl Counter {
    pub fn list_cpu_times(times: CpuTimes) -> [(Self, f64); 4] {
        [
            (Self::ProcessS, times.process_s),
            (Self::ActiveS, times.active_s),
            (Self::IdleS, times.idle_s),
            (Self::StealS, times.steal_s),
        ]
    }

    pub fn is_cpu_time(self) -> bool {
        matches!(self, Self::ProcessS | Self::ActiveS | Self::IdleS | Self::StealS)
    }

    /// `text` is in the Prometheus text format.
    pub fn parse_metrics(text: &str) -> BTreeMap<Self, f64> {
        let mut values = BTreeMap::new();
        for (series, value) in text.lines().filter_map(|line| line.rsplit_once(' ')) {
            let entry = SERIES_PREFIXES.iter().find(|(prefix, _)| series.starts_with(prefix));
            if let (Some((_, counter)), Ok(value)) = (entry, value.parse::<f64>()) {
                *values.entry(*counter).or_default() += value;
            }
        }
        values
    }
}

/// How the time of some nodes' cores was spent, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct CoreTime {
    /// In the nodes' processes.
    pub busy_s: f64,
    /// In other processes, and in interrupts.
    pub other_s: f64,
    /// Taken by the hypervisor, or spent stopped by the benchmark.
    pub withheld_s: f64,
    pub idle_s: f64,
}

impl CoreTime {
    /// Returns the busy fraction of the time that was not withheld.
    pub fn compute_utilization(&self) -> Option<f64> {
        let delivered_s = self.busy_s + self.other_s + self.idle_s;
        (delivered_s > 0.0).then(|| self.busy_s / delivered_s)
    }
}

#[derive(Default)]
pub struct History {
    /// The time and the value of each sample.
    samples: BTreeMap<NodeId, BTreeMap<Counter, Vec<(u64, f64)>>>,
}

impl History {
    pub(super) fn add_samples(
        &mut self,
        node: NodeId,
        time_us: u64,
        values: impl IntoIterator<Item = (Counter, f64)>,
    ) {
        for (counter, value) in values {
            let counters = self.samples.entry(node).or_default();
            counters.entry(counter).or_default().push((time_us, value));
        }
    }

    pub(super) fn list_nodes(&self, role: Role) -> Vec<NodeId> {
        self.samples.keys().copied().filter(|node| node.role == role).collect()
    }

    /// Returns the increase during `interval_us`, or `None` if no node reported `counter`. The
    /// increase between two samples is spread evenly, and a decrease is a restart from zero.
    pub(super) fn sum_increase(
        &self,
        nodes: &[NodeId],
        counter: Counter,
        interval_us: &Range<u64>,
    ) -> Option<f64> {
        let compute_increase = |&[(start_us, first), (end_us, last)]: &[(u64, f64); 2]| {
            let overlap_us =
                end_us.min(interval_us.end).saturating_sub(start_us.max(interval_us.start));
            let increase = if last >= first { last - first } else { last };
            increase * overlap_us as f64 / (end_us - start_us).max(1) as f64
        };
        let sum_node = |samples: &Vec<(u64, f64)>| {
            let first_index = samples.partition_point(|sample| sample.0 < interval_us.start);
            let pairs = samples[first_index.saturating_sub(1)..].windows(2);
            (pairs.take_while(|pair| pair[0].0 < interval_us.end))
                .map(|pair| compute_increase(&[pair[0], pair[1]]))
                .sum::<f64>()
        };
        let series = nodes.iter().filter_map(|node| self.samples[node].get(&counter));
        series.map(sum_node).reduce(|sum, increase| sum + increase)
    }

    pub(super) fn sum_core_time(&self, nodes: &[NodeId], interval_us: &Range<u64>) -> CoreTime {
        use Counter::*;
        let mut sum = CoreTime::default();
        for node in nodes {
            let [process_s, active_s, idle_s, steal_s, stopped_s] =
                [ProcessS, ActiveS, IdleS, StealS, StoppedS].map(|counter| {
                    self.sum_increase(&[*node], counter, interval_us).unwrap_or(0.0)
                });
            // The kernel counts the cores of a stopped process as idle, unless others use them.
            let delivered_idle_s = (idle_s - stopped_s).max(0.0);
            sum.busy_s += process_s;
            sum.other_s += active_s + idle_s - stopped_s - process_s - delivered_idle_s;
            sum.withheld_s += steal_s + stopped_s;
            sum.idle_s += delivered_idle_s;
        }
        // The kernel samples the active time at its ticks, so it can be below the process's.
        CoreTime { other_s: sum.other_s.max(0.0), ..sum }
    }

    /// Returns `None` if no agent was measured.
    pub fn compute_agent_utilization(&self, interval_us: &Range<u64>) -> Option<f64> {
        self.sum_core_time(&self.list_nodes(Role::Agent), interval_us).compute_utilization()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGENT: NodeId = NodeId::new(Role::Agent, 0);

    #[test]
    fn sums_series_across_gaps_and_restarts() {
        let mut history = History::default();
        for (time_us, wal_bytes) in [(0, 100), (10, 200), (30, 600), (40, 50)] {
            let text = format!(
                "# TYPE tailfold_wal_written_bytes_total counter\n\
                 tailfold_wal_written_bytes_total{{lane=\"0\"}} {wal_bytes}\n\
                 tailfold_segment_bytes_written_total 0\n"
            );
            history.add_samples(AGENT, time_us, Counter::parse_metrics(&text));
        }
        let sum_bytes =
            |interval_us| history.sum_increase(&[AGENT], Counter::WrittenBytes, &interval_us);
        assert_eq!([0..40, 15..20, 35..99].map(sum_bytes), [550.0, 100.0, 25.0].map(Some));
        assert_eq!(history.sum_increase(&[AGENT], Counter::SentBytes, &(0..40)), None);
    }

    #[test]
    fn stopped_and_stolen_time_is_not_delivered() {
        let mut history = History::default();
        let times =
            CpuTimes { process_s: 3.0, active_s: 3.5, idle_s: 6.0, steal_s: 0.5, core_count: 1 };
        for (time_us, times, stopped_s) in [(0, CpuTimes::default(), 0.0), (10, times, 5.0)] {
            history.add_samples(AGENT, time_us, Counter::list_cpu_times(times));
            history.add_samples(AGENT, time_us, [(Counter::StoppedS, stopped_s)]);
        }
        let expected = CoreTime { busy_s: 3.0, other_s: 0.5, withheld_s: 5.5, idle_s: 1.0 };
        assert_eq!(history.sum_core_time(&[AGENT], &(0..10)), expected);
        assert_eq!(history.compute_agent_utilization(&(0..10)), Some(3.0 / 4.5));
    }
}
