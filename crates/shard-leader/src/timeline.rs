//! Converts a shard time to the time that has elapsed since, which a clock correction does not
//! shorten. Every replica keeps one, so that a new leader knows the waits that it inherits.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{MonotonicTime, Timestamp};

const RESOLUTION_US: u64 = 250_000;
/// Covers at least a minute. Earlier times are extrapolated.
const MAX_SAMPLE_COUNT: usize = 256;

#[derive(Clone, Default)]
pub struct Timeline {
    /// The last entry that was applied in each interval of `RESOLUTION_US`. Both times increase.
    samples: VecDeque<(Timestamp, MonotonicTime)>,
}

impl Timeline {
    pub fn record_entry(&mut self, now: MonotonicTime, time: Timestamp) {
        self.samples.pop_back_if(|(_, last)| last.0 / RESOLUTION_US == now.0 / RESOLUTION_US);
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((time, now));
    }

    /// Returns for how long the shard has been past `time`. `shard_time` is its time at `now`, which
    /// accounts for entries that this replica applied late.
    pub fn measure_age(
        &self,
        now: MonotonicTime,
        shard_time: Timestamp,
        time: Timestamp,
    ) -> Duration {
        let next = self.samples.get(self.samples.partition_point(|(other, _)| *other < time));
        let elapsed = next.map(|(next_time, applied_at)| {
            now.duration_since(*applied_at) + next_time.duration_since(time)
        });
        elapsed.unwrap_or_default().max(shard_time.duration_since(time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    #[test]
    fn measures_elapsed_time_at_any_speed_of_the_shard_time() {
        for entry_interval_us in [100_000, 50_000, 1] {
            let mut timeline = Timeline::default();
            for index in 0..=300 {
                let now = MonotonicTime(index as u64 * SECOND_US / 10);
                timeline.record_entry(now, Timestamp(index * entry_interval_us));
            }
            let [time, shard_time] = [140, 300].map(|index| Timestamp(index * entry_interval_us));
            let age = timeline.measure_age(MonotonicTime(30 * SECOND_US), shard_time, time);
            assert!((15_750..=16_000).contains(&age.as_millis()), "{entry_interval_us}: {age:?}");
        }
    }

    #[test]
    fn an_entry_that_was_applied_late_has_the_age_of_its_timestamp() {
        let (mut timeline, now) = (Timeline::default(), MonotonicTime(SECOND_US));
        timeline.record_entry(now, Timestamp(0));
        let age = timeline.measure_age(now, Timestamp(20 * SECOND_US as i64), Timestamp(0));
        assert_eq!(age, Duration::from_secs(20));
    }
}
