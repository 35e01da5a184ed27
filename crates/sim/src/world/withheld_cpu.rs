//! A host that deschedules a machine's virtual CPUs for random intervals.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tailfold_protocol::MonotonicTime;

use super::Scheduler;

const MIN_PAUSE: Duration = Duration::from_millis(1);

pub struct WithheldCpu {
    /// The part of the time that is withheld, from 0 to below 1.
    pub share: f64,
    /// Pauses have a log-uniform length up to this.
    pub max_pause: Duration,
    /// Whether each event loop has pauses of its own, or all pause together.
    pub is_per_loop: bool,
    /// The current or next pause of each event loop.
    pub pauses: BTreeMap<usize, Range<MonotonicTime>>,
}

impl WithheldCpu {
    /// Returns the end of the pause of event loop `lane`, if it is paused.
    pub fn find_pause_end(
        &mut self,
        scheduler: &mut Scheduler,
        lane: usize,
    ) -> Option<MonotonicTime> {
        let (now, index) = (scheduler.now, if self.is_per_loop { lane } else { 0 });
        let pause = self.pauses.entry(index).or_insert(now..now);
        while pause.end <= now {
            let [run_duration, pause_duration] =
                [(); 2].map(|()| scheduler.draw_duration(MIN_PAUSE, self.max_pause));
            let start = pause.end + run_duration.mul_f64((1.0 - self.share) / self.share);
            *pause = start..start + pause_duration;
        }
        pause.contains(&now).then_some(pause.end)
    }
}
