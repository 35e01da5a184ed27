//! When a workload's waiting inputs were saved, so that every leader knows the oldest one's wait
//! without a read.
//!
//! The waiting inputs form consecutive ranges, each with the timestamp of its first input. A range
//! spans less than `RESOLUTION` or, once it is older than [`MAX_WAIT`], a quarter of its age.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{InputOffset, Timestamp, wait::MAX_WAIT};

const RESOLUTION: Duration = Duration::from_millis(500);
const AGE_DIVISOR: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct InputRange {
    started_at: Timestamp,
    end: InputOffset,
}

/// The default knows no input, as before format version 3.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ArrivalTimes {
    /// Of the range that ends at the input tail.
    started_at: Timestamp,
    /// Never empty. A workload that keeps up has none.
    #[expect(clippy::box_collection, reason = "it keeps the workload's row small")]
    earlier: Option<Box<Vec<InputRange>>>,
}

impl ArrivalTimes {
    /// Records the input at `offset`. `is_oldest` is whether no earlier input waits.
    #[inline]
    pub fn record_input(&mut self, offset: InputOffset, time: Timestamp, is_oldest: bool) {
        if is_oldest {
            self.started_at = time;
        } else if time.duration_since(self.started_at) >= RESOLUTION {
            self.start_range(offset, time);
        }
    }

    #[cold]
    fn start_range(&mut self, offset: InputOffset, time: Timestamp) {
        let started_at = std::mem::replace(&mut self.started_at, time);
        let ranges = self.earlier.get_or_insert_default();
        ranges.push(InputRange { started_at, end: offset });
        let can_merge_first_two = |ranges: &[InputRange]| {
            let age = time.duration_since(ranges[2].started_at);
            let span = ranges[2].started_at.duration_since(ranges[0].started_at);
            age > MAX_WAIT && span <= age / AGE_DIVISOR
        };
        if let Some(index) = ranges.windows(3).position(can_merge_first_two) {
            ranges[index].end = ranges.remove(index + 1).end;
        }
    }

    #[inline]
    pub fn discard_processed(&mut self, next_input_offset: InputOffset) {
        if let Some(ranges) = &mut self.earlier {
            ranges.retain(|range| range.end > next_input_offset);
            self.earlier.take_if(|ranges| ranges.is_empty());
        }
    }

    /// Returns an upper bound on the timestamp of the last input that was recorded.
    pub fn bound_newest_time(&self) -> Timestamp {
        self.started_at.saturating_add(RESOLUTION)
    }

    /// Returns a lower bound on the timestamp of the oldest waiting input, if it was recorded.
    pub fn find_oldest_time(&self) -> Option<Timestamp> {
        let time = self.earlier.as_ref().map_or(self.started_at, |ranges| ranges[0].started_at);
        (time != Timestamp::default()).then_some(time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten inputs are saved in each second.
    fn get_time(offset: u64) -> Timestamp {
        Timestamp(1_000_000 + offset as i64 * 100_000)
    }

    #[test]
    fn bounds_every_wait_of_a_day_long_backlog_with_few_ranges() {
        let (mut times, tail) = (ArrivalTimes::default(), 864_000);
        for offset in 0..tail {
            times.record_input(InputOffset(offset), get_time(offset), offset == 0);
            assert!(times.earlier.as_ref().map_or(0, |ranges| ranges.len()) < 100);
        }
        for offset in 0..tail {
            times.discard_processed(InputOffset(offset));
            let expected = get_time(tail).duration_since(get_time(offset));
            let actual = get_time(tail).duration_since(times.find_oldest_time().unwrap());
            let tolerance = if expected > MAX_WAIT { expected / AGE_DIVISOR } else { RESOLUTION };
            assert!((expected..=expected + tolerance).contains(&actual), "offset={offset}");
        }
        times.discard_processed(InputOffset(tail));
        assert_eq!(times.earlier, None);
    }

    #[test]
    fn knows_no_time_for_inputs_from_before_its_first_record() {
        let mut times = ArrivalTimes::default();
        times.record_input(InputOffset(7), get_time(7), false);
        assert_eq!(times.find_oldest_time(), None);
        times.discard_processed(InputOffset(7));
        assert_eq!(times.find_oldest_time(), Some(get_time(7)));
    }
}
