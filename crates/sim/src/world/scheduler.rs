//! Virtual time, the queue of future tasks, and the only source of randomness.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailfold_protocol::{ConnectionId, MonotonicTime, NodeId, Timestamp, machine::Job};

/// The true wall time at the start of a run: 2027-01-01.
const START_TIME: Timestamp = Timestamp(1_798_761_600_000_000);

/// One event loop of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoopId {
    pub node: NodeId,
    pub lane: usize,
}

pub enum Task {
    Poll,
    Deliver(ConnectionId),
    RunJob(Job),
}

pub struct Scheduler {
    pub now: MonotonicTime,
    /// The time that has passed on the wall clocks only, so that long lifetimes end in a short run.
    pub skipped_time: Duration,
    pub random: Xoshiro256PlusPlus,
    /// Tasks with equal times run in the order of their scheduling.
    tasks: BTreeMap<(MonotonicTime, u64), (LoopId, Task)>,
    scheduled_count: u64,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (now, skipped_time, tasks, scheduled_count) = Default::default();
        Self { now, skipped_time, random, tasks, scheduled_count }
    }

    pub fn get_true_time(&self) -> Timestamp {
        Timestamp(START_TIME.0 + self.now.0 as i64).saturating_add(self.skipped_time)
    }

    pub fn schedule_task(&mut self, time: MonotonicTime, event_loop: LoopId, task: Task) {
        self.scheduled_count += 1;
        self.tasks.insert((time.max(self.now), self.scheduled_count), (event_loop, task));
    }

    /// Advances to the next task that is due by `deadline`, or else to `deadline`.
    pub fn take_next_task(&mut self, deadline: MonotonicTime) -> Option<(LoopId, Task)> {
        let entry = self.tasks.first_entry().filter(|entry| entry.key().0 <= deadline);
        self.now = entry.as_ref().map_or(deadline, |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }

    /// Drops the jobs of a process that has ended.
    pub fn cancel_jobs(&mut self, node: NodeId) {
        self.tasks.retain(|_, (event_loop, task)| {
            event_loop.node != node || !matches!(task, Task::RunJob(_))
        });
    }

    /// Draws from a log-uniform distribution, so that short and long durations are both common.
    pub fn draw_duration(&mut self, min: Duration, max: Duration) -> Duration {
        let (min, max) = (min.as_micros().max(1) as u64, max.as_micros().max(1) as u64);
        let exponent = self.random.random_range(min.ilog2()..=max.ilog2());
        Duration::from_micros(
            self.random.random_range(1 << exponent..2 << exponent).clamp(min, max),
        )
    }

    /// Returns a uniformly drawn element of the non-empty `items`.
    pub fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())].clone()
    }
}
