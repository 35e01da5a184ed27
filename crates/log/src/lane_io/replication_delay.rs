//! Delays the writes and messages of a lane's leaders while one of them waits for steps.
//!
//! Consensus tolerates any delay of its output, so this affects latency only.

use std::{ops::Range, time::Duration};

use tailfold_protocol::MonotonicTime;

#[derive(Default)]
pub struct ReplicationDelay {
    is_requested: bool,
    /// The start and the latest end of the current delay.
    period: Option<Range<MonotonicTime>>,
}

impl ReplicationDelay {
    /// Applies to the current poll.
    pub fn request_delay(&mut self) {
        self.is_requested = true;
    }

    /// Makes the poll at `now` replicate, whatever its leaders request.
    pub fn end_delay(&mut self, now: MonotonicTime) {
        self.period.get_or_insert(now..now).end = now;
    }

    /// Returns the start of the delay, if the previous poll did not replicate.
    pub fn get_start(&self) -> Option<MonotonicTime> {
        self.period.as_ref().map(|period| period.start)
    }

    /// Returns the latest end of the delay, or `None` if this poll must replicate. A delay ends at
    /// the next multiple of `interval`, also if another leader starts to wait then.
    pub fn poll(&mut self, now: MonotonicTime, interval: Duration) -> Option<MonotonicTime> {
        let period = self.period.take().unwrap_or_else(|| now..now.get_next_multiple(interval));
        self.period =
            (std::mem::take(&mut self.is_requested) && now < period.end).then_some(period);
        self.period.as_ref().map(|period| period.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continuous_requests_allow_one_replication_in_each_interval() {
        let mut delay = ReplicationDelay::default();
        let replication_times_us: Vec<_> = (0..3500)
            .step_by(100)
            .filter(|time_us| {
                delay.request_delay();
                delay.poll(MonotonicTime(*time_us), Duration::from_millis(1)).is_none()
            })
            .collect();
        assert_eq!(replication_times_us, [1000, 2000, 3000]);
    }
}
