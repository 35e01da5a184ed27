//! The rule by which a lane batches its work.
//!
//! A round starts at each multiple of the [`ProposalInterval`]. The leaders then propose their inputs
//! and send them to the agents. The lane writes and replicates once, when the agents have answered, so
//! the inputs and their steps share one commit. Whatever arrives later belongs to the next round. Without
//! an interval nothing waits. journal/rounds.md has the measurements.
//!
//! Consensus tolerates any delay of its output, so this affects latency only.

use std::{ops::Range, time::Duration};

use tailfold_health::ProposalInterval;
use tailfold_protocol::MonotonicTime;

#[derive(Default)]
pub struct Round {
    pub interval: ProposalInterval,
    started_at: MonotonicTime,
    /// The start and the latest end of the current wait for steps.
    step_wait: Option<Range<MonotonicTime>>,
}

impl Round {
    pub fn new(interval: ProposalInterval) -> Self {
        Self { interval, ..Self::default() }
    }

    /// Returns zero at low load.
    pub fn get_interval(&self) -> Duration {
        self.interval.get_interval()
    }

    /// Returns whether `now` is the first time in a new interval.
    pub fn start_due_round(&mut self, now: MonotonicTime) -> bool {
        let interval = self.get_interval();
        let is_due = !interval.is_zero() && now >= self.started_at.get_next_multiple(interval);
        if is_due {
            self.started_at = now;
        }
        is_due
    }

    /// Makes the poll at `now` replicate, even if a leader waits for steps.
    pub fn end_step_wait(&mut self, now: MonotonicTime) {
        self.step_wait.get_or_insert(now..now).end = now;
    }

    /// Returns the start of the wait for steps, if the previous poll did not replicate.
    pub fn get_step_wait_start(&self) -> Option<MonotonicTime> {
        self.step_wait.as_ref().map(|wait| wait.start)
    }

    /// Returns the latest end of the wait for steps, or `None` if this poll must replicate.
    /// `step_deadline` is the earliest of the leaders that wait. A later one does not extend the wait.
    pub fn poll_step_wait(
        &mut self,
        now: MonotonicTime,
        step_deadline: Option<MonotonicTime>,
    ) -> Option<MonotonicTime> {
        let previous = self.step_wait.take();
        let wait = previous.unwrap_or(now..step_deadline?);
        self.step_wait = (now < wait.end).then_some(wait);
        self.step_wait.as_ref().map(|wait| wait.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(1);

    fn list_times_us(mut is_selected: impl FnMut(MonotonicTime) -> bool) -> Vec<u64> {
        (0..3500).step_by(100).filter(|time_us| is_selected(MonotonicTime(*time_us))).collect()
    }

    #[test]
    fn continuous_waits_allow_one_replication_in_each_interval() {
        let mut round = Round::default();
        let replication_times_us = list_times_us(|now| {
            round.poll_step_wait(now, Some(now.get_next_multiple(INTERVAL))).is_none()
        });
        assert_eq!(replication_times_us, [1000, 2000, 3000]);
    }

    #[test]
    fn a_wait_ends_with_the_last_answer_or_at_a_tick() {
        let (mut round, deadline) = (Round::default(), Some(MonotonicTime(1000)));
        assert_eq!(round.poll_step_wait(MonotonicTime(0), deadline), deadline);
        assert_eq!(round.poll_step_wait(MonotonicTime(100), None), None);
        assert_eq!(round.get_step_wait_start(), None);
        round.end_step_wait(MonotonicTime(200));
        assert_eq!(round.poll_step_wait(MonotonicTime(200), deadline), None);
    }

    #[test]
    fn a_round_starts_once_in_each_interval() {
        let mut round = Round::default();
        assert_eq!(list_times_us(|now| round.start_due_round(now)), [0; 0]);
        round.interval.tick(INTERVAL..=INTERVAL);
        assert_eq!(list_times_us(|now| round.start_due_round(now)), [1000, 2000, 3000]);
    }
}
