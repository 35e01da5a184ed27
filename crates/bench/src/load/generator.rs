//! Threads that send inputs at their scheduled times.
//!
//! A [`Source`] sends the inputs of one partition of the workloads in order. Backpressure holds
//! only that source, and its inputs keep their scheduled times, so waiting counts as latency.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use super::{
    appender::{Appender, SubmitStatus},
    schedule::{Activity, InactivePolicy, RateProfile, Schedule},
    statistics::Latencies,
    verifier::{SentInput, Verifier},
};
use crate::clock::RunClock;

/// Bounds the checker's memory when the cluster acknowledges inputs faster than it folds them.
const MAX_OUTSTANDING_INPUTS: u64 = 4_000_000;
/// Bounds the time for which a late source keeps its thread from the other sources.
const MAX_BATCHES_PER_TICK: usize = 4;

enum Arrivals {
    /// The indexes of the workloads that still need an untimed input, which is due at once.
    Untimed(Vec<usize>),
    Scheduled(Box<Schedule>),
}

impl Arrivals {
    fn get_next_time_us(&self) -> Option<u64> {
        match self {
            Self::Untimed(indexes) => indexes.last().map(|_| 0),
            Self::Scheduled(schedule) => schedule.get_next_time_us(),
        }
    }

    fn pop_due_input(&mut self, now_us: u64) -> Option<(u64, usize)> {
        match self {
            Self::Untimed(indexes) => Some((now_us, indexes.pop()?)),
            Self::Scheduled(schedule) => schedule.pop_due_input(now_us),
        }
    }
}

pub struct Source {
    /// The rank and the next offset of each workload.
    workloads: Vec<(u32, u64)>,
    arrivals: Arrivals,
    appender: Appender,
    record: Vec<u8>,
    pub sent_count: u64,
    /// Of inputs scheduled in the measured time.
    pub lags: Latencies,
}

impl Source {
    pub fn new(ranks: Vec<u32>, appender: Appender) -> Self {
        Self {
            arrivals: Arrivals::Untimed(Vec::new()),
            workloads: ranks.into_iter().map(|rank| (rank, 0)).collect(),
            appender,
            record: Vec::new(),
            sent_count: 0,
            lags: Latencies::default(),
        }
    }

    /// Makes the inputs due that create each workload and build its initial state.
    pub fn start_initial_inputs(&mut self, verifier: &Verifier) {
        let indexes = self.workloads.iter().enumerate().flat_map(|(index, (rank, _))| {
            std::iter::repeat_n(
                index,
                verifier.workloads[*rank as usize].initial_input_count as usize,
            )
        });
        self.arrivals = Arrivals::Untimed(indexes.collect());
    }

    /// Makes the last input of each scorer due, which checks its whole state.
    pub fn start_last_inputs(&mut self, verifier: &Verifier) {
        let indexes = self.workloads.iter().enumerate().filter_map(|(index, (rank, offset))| {
            let scorer = verifier.workloads[*rank as usize].traffic.scorer.as_ref()?;
            scorer.last_offset.set(*offset).expect("a workload has one last input");
            Some(index)
        });
        self.arrivals = Arrivals::Untimed(indexes.collect());
    }

    pub fn start_schedule(
        &mut self,
        profile: RateProfile,
        policy: InactivePolicy,
        verifier: &Verifier,
        has_oversized_key: bool,
    ) {
        let get_workload = |(rank, _): &(u32, u64)| &verifier.workloads[*rank as usize];
        let weights = self.workloads.iter().map(|entry| get_workload(entry).weight).collect();
        let seed = !get_workload(&self.workloads[0]).traffic.seed;
        let get_activity = |entry: &(u32, u64)| match Some(entry.0) == verifier.oversized_rank {
            true if !has_oversized_key => Activity::NEVER,
            _ => get_workload(entry).activity,
        };
        let activities = self.workloads.iter().map(get_activity).collect();
        self.arrivals = Arrivals::Scheduled(
            Schedule::new(profile, weights, seed).with_activities(activities, policy).into(),
        );
    }

    /// Abandons the inputs that are not yet in a batch.
    pub fn stop_schedule(&mut self) {
        self.arrivals = Arrivals::Untimed(Vec::new());
    }

    pub fn get_first_unsent_us(&self) -> Option<u64> {
        let first_in_batch = self.appender.get_inputs().first();
        first_in_batch.map(|input| input.scheduled_us).or(self.arrivals.get_next_time_us())
    }

    pub fn estimate_unsent_count(&self) -> u64 {
        let remaining_count = match &self.arrivals {
            Arrivals::Untimed(indexes) => indexes.len() as u64,
            Arrivals::Scheduled(schedule) => schedule.estimate_remaining_count(),
        };
        remaining_count + self.appender.get_inputs().len() as u64
    }

    /// Sends due inputs, and returns when the source next has work.
    fn send_due_inputs(&mut self, now_us: u64, pacing: &Pacing) -> Option<u64> {
        let verifier = &pacing.verifier;
        for _ in 0..MAX_BATCHES_PER_TICK {
            while !self.appender.is_batch_full()
                && let Some((scheduled_us, index)) = self.arrivals.pop_due_input(now_us)
            {
                let (rank, next_offset) = &mut self.workloads[index];
                let workload = &verifier.workloads[*rank as usize];
                workload.traffic.generate_input(*next_offset, &mut self.record);
                let input = SentInput { rank: *rank, scheduled_us };
                self.appender.add_input(input, workload, *next_offset, &self.record);
                *next_offset += 1;
            }
            if self.appender.get_inputs().is_empty() {
                break;
            }
            if verifier.get_outstanding_count() >= MAX_OUTSTANDING_INPUTS {
                return Some(now_us);
            }
            let sent_us = pacing.clock.read_us();
            let status = self.appender.submit_batch(sent_us, |inputs| {
                verifier.add_outstanding_inputs(inputs.len());
                let timed =
                    inputs.iter().filter(|input| Some(input.rank) != verifier.oversized_rank);
                let times_us = timed.map(|input| input.scheduled_us);
                verifier.totals.lock().statistics.record_scheduled_inputs(times_us);
                self.sent_count += inputs.len() as u64;
                for input in
                    inputs.iter().filter(|input| input.scheduled_us >= pacing.measured_from_us)
                {
                    self.lags.record(sent_us - input.scheduled_us);
                }
            });
            if status == SubmitStatus::Blocked {
                return Some(now_us);
            }
        }
        self.arrivals.get_next_time_us()
    }
}

#[derive(Clone)]
pub struct Pacing {
    pub clock: RunClock,
    pub verifier: Arc<Verifier>,
    /// The shortest time between two rounds over a thread's sources.
    pub tick_us: u64,
    pub measured_from_us: u64,
    /// Inputs that are still unsent at this time are abandoned.
    pub deadline_us: u64,
}

/// Stops the threads when the future that runs them is dropped.
struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `sources` on `thread_count` threads until they have no more inputs, and returns them.
pub async fn run_sources(
    sources: Vec<Source>,
    thread_count: usize,
    pacing: Pacing,
) -> anyhow::Result<Vec<Source>> {
    let mut groups: Vec<Vec<Source>> = (0..thread_count).map(|_| Vec::new()).collect();
    for (index, source) in sources.into_iter().enumerate() {
        groups[index % thread_count].push(source);
    }
    let cancellation = CancelOnDrop(Arc::default());
    let threads = groups.into_iter().map(|mut sources| {
        let (pacing, is_cancelled) = (pacing.clone(), cancellation.0.clone());
        tokio::task::spawn_blocking(move || {
            pace_sources(&mut sources, &pacing, &is_cancelled);
            sources
        })
    });
    Ok(futures_util::future::try_join_all(threads).await?.into_iter().flatten().collect())
}

fn pace_sources(sources: &mut [Source], pacing: &Pacing, is_cancelled: &AtomicBool) {
    // The default slack makes every sleep 50 us too long. The reported lag shows a failure.
    let _ = rustix::thread::set_current_timer_slack(NonZero::new(1));
    // A run can have thousands of sources, of which few have work in one tick.
    let mut queue: BinaryHeap<_> = (0..sources.len()).map(|index| Reverse((0, index))).collect();
    loop {
        let now_us = pacing.clock.read_us();
        if now_us >= pacing.deadline_us || is_cancelled.load(Ordering::Relaxed) {
            return;
        }
        while let Some(mut first) = queue.peek_mut().filter(|first| first.0.0 <= now_us) {
            match sources[first.0.1].send_due_inputs(now_us, pacing) {
                Some(next_time_us) => first.0.0 = next_time_us.max(now_us + 1),
                None => drop(PeekMut::pop(first)),
            }
        }
        let Some(&Reverse((next_time_us, _))) = queue.peek() else { return };
        let wake_us = next_time_us.clamp(now_us + pacing.tick_us, now_us + 100_000);
        std::thread::sleep(Duration::from_micros(wake_us.saturating_sub(pacing.clock.read_us())));
    }
}
