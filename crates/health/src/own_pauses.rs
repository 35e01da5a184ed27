//! Measures the pauses of a lane's own thread, as when its host withholds CPU time.
//!
//! Such pauses come in clusters, so a few seconds can make one of several equal nodes look slow. A
//! lane's own pauses over a longer time show what it would have as a leader. Unlike a memory of
//! round trips, they include no past fault of a link.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::MonotonicTime;

use crate::TICK;

const WINDOW: Duration = Duration::from_secs(20);
/// A pause counts once whatever its length, so a few freezes have no effect.
const SIGNIFICANT_PAUSE_COUNT: usize = 16;
/// The lateness of a timer on an idle host.
const MIN_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct OwnPauses {
    next_tick_at: Option<MonotonicTime>,
    /// The time and the lateness of each late tick in the window.
    late_ticks: VecDeque<(MonotonicTime, Duration)>,
}

impl OwnPauses {
    /// Returns the lateness that [`SIGNIFICANT_PAUSE_COUNT`] ticks of the window have reached.
    pub fn tick(&mut self, now: MonotonicTime) -> Duration {
        let lateness = now.duration_since(self.next_tick_at.replace(now + TICK).unwrap_or(now));
        self.late_ticks.extend((lateness > MIN_PAUSE).then_some((now, lateness)));
        while self.late_ticks.pop_front_if(|(time, _)| *time + WINDOW <= now).is_some() {}
        let Some(index) = self.late_ticks.len().checked_sub(SIGNIFICANT_PAUSE_COUNT) else {
            return Duration::ZERO;
        };
        let mut pauses = Vec::from_iter(self.late_ticks.iter().map(|(_, lateness)| *lateness));
        *pauses.select_nth_unstable(index).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_frequent_pauses_and_neither_freezes_nor_old_pauses() {
        let (mut pauses, mut now) = (OwnPauses::default(), MonotonicTime(0));
        let mut run_ticks = |tick_count, lateness_ms| {
            let results = (0..tick_count).map(|_| {
                now = now + TICK + Duration::from_millis(lateness_ms);
                pauses.tick(now)
            });
            results.fold(0, |_, pause| pause.as_millis())
        };
        assert_eq!(run_ticks(5, 1000), 0);
        assert_eq!(run_ticks(16, 40), 40);
        assert_eq!(run_ticks(200, 0), 40);
        assert_eq!(run_ticks(200, 0), 0);
    }
}
