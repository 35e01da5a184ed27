//! Limits an agent to one report in each round of a leader that reads it only between rounds.
//!
//! Otherwise each feed of expensive inputs would cause an empty answer, and one report for each job.
//! journal/rounds.md has the measurements.

use std::time::Duration;

use tailfold_protocol::MonotonicTime;

/// The part of a round that is left for the feed's and the report's time on the network.
const TRANSIT_DIVISOR: u32 = 4;

#[derive(Default)]
pub struct ReportPacing {
    /// The duration of the leader's rounds. With zero, no report waits.
    pub interval: Duration,
    /// Stands for the start of a round.
    last_feed_at: MonotonicTime,
    has_unanswered_feed: bool,
    deadline: Option<MonotonicTime>,
}

impl ReportPacing {
    pub fn record_feed(&mut self, now: MonotonicTime) {
        (self.last_feed_at, self.has_unanswered_feed) = (now, true);
    }

    pub fn record_report(&mut self) {
        (self.has_unanswered_feed, self.deadline) = (false, None);
    }

    pub fn is_report_waiting(&self) -> bool {
        self.deadline.is_some()
    }

    /// Returns until when a pending report waits, or `None` if it is due. A feed is answered when the
    /// agent has no job left, and any report shortly before the next round.
    pub fn poll_deadline(&mut self, now: MonotonicTime, has_jobs: bool) -> Option<MonotonicTime> {
        if self.interval.is_zero() || (self.has_unanswered_feed && !has_jobs) {
            return None;
        }
        let deadline = *self.deadline.get_or_insert_with(|| {
            let elapsed = now.duration_since(self.last_feed_at) + self.interval / TRANSIT_DIVISOR;
            let elapsed_ns = elapsed.as_nanos() % self.interval.as_nanos();
            now + (self.interval - Duration::from_nanos(elapsed_ns as u64))
        });
        (now < deadline).then_some(deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the reports. Each feed and each end of a job makes one pending.
    fn list_report_times_ms(interval_ms: u64, feeds_ms: &[u64], job_ends_ms: &[u64]) -> Vec<u64> {
        let mut pacing =
            ReportPacing { interval: Duration::from_millis(interval_ms), ..Default::default() };
        let mut has_report = false;
        let is_report_time = |time_ms: &u64| {
            let now = MonotonicTime(time_ms * 1000);
            if feeds_ms.contains(time_ms) {
                pacing.record_feed(now);
            }
            has_report |= feeds_ms.contains(time_ms) || job_ends_ms.contains(time_ms);
            let has_jobs = job_ends_ms.last() > Some(time_ms);
            let is_sent = has_report && pacing.poll_deadline(now, has_jobs).is_none();
            if is_sent {
                has_report = false;
                pacing.record_report();
            }
            is_sent
        };
        (0..100).filter(is_report_time).collect()
    }

    #[test]
    fn answers_a_feed_with_the_steps_of_its_last_job() {
        assert_eq!(list_report_times_ms(8, &[1], &[2, 3, 4]), [4]);
        assert_eq!(list_report_times_ms(8, &[1], &[]), [1]);
    }

    #[test]
    fn a_busy_agent_reports_once_before_each_round() {
        let job_ends_ms = Vec::from_iter(2..35);
        assert_eq!(list_report_times_ms(8, &[1, 9, 17], &job_ends_ms), [7, 15, 23, 31, 39]);
    }

    #[test]
    fn a_long_job_delays_the_answer_by_less_than_a_round() {
        assert_eq!(list_report_times_ms(8, &[1], &[50]), [7, 55]);
    }

    #[test]
    fn no_report_waits_without_an_interval() {
        assert_eq!(list_report_times_ms(0, &[1], &[2, 3, 4]), [1, 2, 3, 4]);
    }
}
