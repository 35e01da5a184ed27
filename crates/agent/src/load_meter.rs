//! Derives an agent's capacity, utilization and queue delay from samples of its CPU clocks.
//!
//! Only a saturated agent shows its capacity: a quota, a competing process or a contended host
//! leaves spare CPU time invisible. The capacity therefore follows the CPU time of the samples in
//! which no core was idle, and otherwise returns slowly to the core count.

use std::time::Duration;

use tailfold_protocol::{
    MonotonicTime,
    agent::{AgentLoad, LOAD_SAMPLE_INTERVAL, LOAD_SMOOTHING_TIME, URGENT_QUEUE_DELAY_US},
};

/// The time constant with which an unsaturated agent's capacity returns to its core count. Leaders add
/// work at that pace, so an agent that is still slow saturates gradually.
const CAPACITY_RECOVERY_TIME: Duration = Duration::from_secs(30);
/// The saturated time over which the capacity is averaged. An agent saturates mostly while its host
/// withholds time, so a shorter one would report the worst moments of a noisy host.
const CAPACITY_SMOOTHING_TIME: Duration = Duration::from_millis(500);
/// A longer saturation is no noise, and replaces the average.
const MAX_NOISE_DURATION: Duration = Duration::from_millis(100);
/// A longer sample of a saturated agent contains a freeze, which says nothing about its capacity.
const MAX_SATURATED_SAMPLE_DURATION: Duration = Duration::from_millis(250);
const MIN_CAPACITY_CORES: f64 = 0.05;
/// A leader receives a sample at once if the utilization differs by this much from its last one.
const REPORTED_CHANGE_PERMILLE: u32 = 100;

/// The readings at one time.
#[derive(Clone, Copy, Default)]
pub struct LoadSample {
    pub process_cpu_time: Duration,
    pub loop_cpu_time: Duration,
    /// Of the jobs that processed no new input.
    pub recovery_cpu_time: Duration,
    /// What the live waiting inputs are expected to need.
    pub waiting_cpu_time: Duration,
}

/// All rates are in cores.
pub struct LoadMeter {
    core_count: u16,
    capacity: f64,
    /// Follows the busy rate more quickly during a saturation, and equals `capacity` otherwise.
    current_capacity: f64,
    saturated_duration: Duration,
    /// The busy rate without recovery.
    settled_rate: f64,
    busy_rate: f64,
    loop_rate: f64,
    recovery_rate: f64,
    /// The growth of the waiting work.
    backlog_rate: f64,
    previous: Option<(MonotonicTime, LoadSample)>,
    has_idle_core: bool,
    /// Since the previous sample.
    had_idle_core: bool,
}

impl LoadMeter {
    pub fn new(core_count: u16) -> Self {
        assert!(core_count > 0, "an agent has a core");
        Self {
            core_count,
            capacity: core_count.into(),
            current_capacity: core_count.into(),
            saturated_duration: Duration::ZERO,
            settled_rate: 0.0,
            busy_rate: 0.0,
            loop_rate: 0.0,
            recovery_rate: 0.0,
            backlog_rate: 0.0,
            previous: None,
            has_idle_core: true,
            had_idle_core: true,
        }
    }

    /// Records how many threads have work until the next call.
    #[inline]
    pub fn record_runnable_threads(&mut self, thread_count: usize) {
        self.has_idle_core = thread_count < self.core_count.into();
        self.had_idle_core |= self.has_idle_core;
    }

    pub fn get_next_sample_time(&self) -> MonotonicTime {
        self.previous.map_or(MonotonicTime(0), |(time, _)| time + LOAD_SAMPLE_INTERVAL)
    }

    /// Returns the load without its memory, its shard count and the age of its oldest input.
    pub fn record_sample(&mut self, now: MonotonicTime, mut sample: LoadSample) -> AgentLoad {
        let is_saturated = !std::mem::replace(&mut self.had_idle_core, self.has_idle_core);
        if !is_saturated {
            sample.waiting_cpu_time = Duration::ZERO;
        }
        if let Some((start, previous)) = self.previous.replace((now, sample))
            && start < now
        {
            self.update_rates(now.duration_since(start), previous, sample, is_saturated);
        }
        let utilization = (self.busy_rate + self.backlog_rate.max(0.0)) / self.capacity;
        AgentLoad {
            core_count: self.core_count,
            capacity_millicores: (self.capacity * 1e3).round() as u32,
            busy_millicores: (self.busy_rate * 1e3).round() as u32,
            utilization_permille: (utilization.max(self.loop_rate) * 1e3).round() as u32,
            settled_permille: (self.settled_rate / self.capacity * 1e3).round() as u32,
            recovery_permille: (self.recovery_rate / self.capacity * 1e3).round() as u32,
            queue_delay_us: (sample.waiting_cpu_time.as_secs_f64() / self.current_capacity * 1e6)
                as u32,
            ..AgentLoad::default()
        }
    }

    fn update_rates(
        &mut self,
        duration: Duration,
        start: LoadSample,
        end: LoadSample,
        is_saturated: bool,
    ) {
        let get_rate = |get_time: fn(LoadSample) -> Duration| {
            (get_time(end).as_secs_f64() - get_time(start).as_secs_f64()) / duration.as_secs_f64()
        };
        let smooth_value = |average: &mut f64, value: f64, time_constant: Duration| {
            let weight = duration.div_duration_f64(time_constant + duration / 2).min(1.0);
            *average += (value - *average) * weight;
        };
        let busy_rate = get_rate(|sample| sample.process_cpu_time);
        for (average, rate) in [
            (&mut self.busy_rate, busy_rate),
            (&mut self.loop_rate, get_rate(|sample| sample.loop_cpu_time)),
            // A job counts at its end, also if it spans many samples.
            (&mut self.recovery_rate, get_rate(|sample| sample.recovery_cpu_time).min(busy_rate)),
            (&mut self.backlog_rate, get_rate(|sample| sample.waiting_cpu_time)),
        ] {
            smooth_value(average, rate, LOAD_SMOOTHING_TIME);
        }
        let demand_rate = self.busy_rate - self.recovery_rate;
        smooth_value(&mut self.settled_rate, demand_rate, AgentLoad::SETTLING_TIME);
        if !is_saturated {
            smooth_value(&mut self.capacity, self.core_count.into(), CAPACITY_RECOVERY_TIME);
            (self.current_capacity, self.saturated_duration) = (self.capacity, Duration::ZERO);
        } else if duration <= MAX_SATURATED_SAMPLE_DURATION {
            smooth_value(&mut self.capacity, busy_rate, CAPACITY_SMOOTHING_TIME);
            smooth_value(&mut self.current_capacity, busy_rate, LOAD_SMOOTHING_TIME);
            self.saturated_duration += duration;
            if self.saturated_duration > MAX_NOISE_DURATION {
                self.capacity = self.current_capacity;
            }
        }
        self.capacity = self.capacity.max(self.busy_rate).max(MIN_CAPACITY_CORES);
        self.current_capacity = self.current_capacity.max(MIN_CAPACITY_CORES);
    }
}

/// Returns whether a leader that last received `reported` needs `load` before the next step.
pub fn is_load_urgent(load: &AgentLoad, reported: &AgentLoad) -> bool {
    load.queue_delay_us.max(reported.queue_delay_us) >= URGENT_QUEUE_DELAY_US
        || load.utilization_permille.abs_diff(reported.utilization_permille)
            >= REPORTED_CHANGE_PERMILLE
}

#[cfg(test)]
mod tests {
    use super::*;

    struct SampledAgent {
        meter: LoadMeter,
        now: MonotonicTime,
        sample: LoadSample,
    }

    impl SampledAgent {
        fn new(core_count: u16) -> Self {
            let (now, sample) = Default::default();
            Self { meter: LoadMeter::new(core_count), now, sample }
        }

        /// Offers `demand` cores of work for `duration_ms`, of which the machine runs `capacity`.
        fn run_load(&mut self, duration_ms: u32, demand: f64, capacity: f64) -> AgentLoad {
            let loads = (0..duration_ms / 25).map(|_| {
                let work = self.sample.waiting_cpu_time + LOAD_SAMPLE_INTERVAL.mul_f64(demand);
                let done = work.min(LOAD_SAMPLE_INTERVAL.mul_f64(capacity));
                self.sample.process_cpu_time += done;
                self.sample.waiting_cpu_time = work - done;
                self.meter.record_runnable_threads(if done < work { 16 } else { 0 });
                self.now = self.now + LOAD_SAMPLE_INTERVAL;
                self.meter.record_sample(self.now, self.sample)
            });
            loads.last().unwrap()
        }
    }

    #[test]
    fn a_saturated_slow_agent_reports_the_highest_utilization_and_its_capacity() {
        let mut agent = SampledAgent::new(1);
        let load = agent.run_load(2000, 0.6, 1.0);
        assert_eq!((load.utilization_permille, load.capacity_millicores), (600, 1000));
        let load = agent.run_load(2000, 0.6, 0.4);
        assert_eq!((load.utilization_permille, load.capacity_millicores), (1500, 400));
        assert_eq!(load.queue_delay_us / 10_000, 99);
    }

    #[test]
    fn the_capacity_returns_slowly_without_saturation_and_at_once_with_it() {
        let mut agent = SampledAgent::new(4);
        agent.run_load(2000, 2.0, 1.0);
        agent.run_load(2000, 0.0, 1.0);
        assert!((1100..1300).contains(&agent.run_load(2000, 0.5, 4.0).capacity_millicores));
        assert_eq!(agent.run_load(2000, 5.0, 4.0).capacity_millicores, 4000);
    }

    #[test]
    fn a_short_pause_of_the_host_barely_lowers_the_capacity() {
        let mut agent = SampledAgent::new(1);
        agent.run_load(2000, 0.5, 1.0);
        agent.run_load(75, 0.5, 0.3);
        assert!(agent.run_load(500, 0.5, 1.0).capacity_millicores > 850);
    }

    #[test]
    fn a_freeze_does_not_lower_the_capacity() {
        let mut agent = SampledAgent::new(1);
        agent.run_load(2000, 1.1, 1.0);
        agent.now = agent.now + Duration::from_secs(20);
        assert_eq!(agent.run_load(25, 1.1, 1.0).capacity_millicores, 1000);
    }
}
