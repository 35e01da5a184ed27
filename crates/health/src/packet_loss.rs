//! Detects lasting packet loss on a link from the kernel's retransmission count.
//!
//! A link between log nodes has enough traffic to repair most losses within a round trip. The same
//! node's connections to agents and clients often wait for the retransmission timeout instead.

use tailfold_protocol::machine::SegmentCounts;

/// The score rises while more than one in this many segments is retransmitted.
const SEGMENTS_PER_TOLERATED_LOSS: u32 = 64;
/// One burst of losses therefore stays below [`LOSSY_SCORE`].
const MAX_LOSSES_PER_TICK: u32 = 2;
const LOSSY_SCORE: u32 = 5 * SEGMENTS_PER_TOLERATED_LOSS;

#[derive(Default)]
pub(crate) struct PacketLoss {
    counts: SegmentCounts,
    score: u32,
}

impl PacketLoss {
    pub fn tick(&mut self, counts: SegmentCounts) {
        // The counts restart with each connection.
        let previous = std::mem::replace(&mut self.counts, counts);
        let sent_count = counts.sent_count.saturating_sub(previous.sent_count);
        // A retransmission is taken back once the peer has reported it as a duplicate.
        let lost_count =
            counts.retransmitted_count.wrapping_sub(previous.retransmitted_count) as i32;
        let score = self
            .score
            .saturating_add_signed(lost_count.saturating_mul(SEGMENTS_PER_TOLERATED_LOSS as i32));
        let max_score = self.score + MAX_LOSSES_PER_TICK * SEGMENTS_PER_TOLERATED_LOSS;
        self.score = score.saturating_sub(sent_count.max(1)).min(max_score).min(2 * LOSSY_SCORE);
    }

    pub fn is_lossy(&self) -> bool {
        self.score >= LOSSY_SCORE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 20 segments in each tick, and returns the first tick at which the link is lossy.
    fn find_lossy_tick(count_losses: impl Fn(u32) -> i32) -> Option<u32> {
        let (mut loss, mut counts) = (PacketLoss::default(), SegmentCounts::default());
        (0..1000).find(|tick| {
            counts.sent_count += 20;
            counts.retransmitted_count =
                counts.retransmitted_count.strict_add_signed(count_losses(*tick));
            loss.tick(counts);
            loss.is_lossy()
        })
    }

    #[test]
    fn detects_five_percent_and_tolerates_one_percent_or_a_burst() {
        assert_eq!(find_lossy_tick(|_| 1), Some(7));
        assert_eq!(find_lossy_tick(|tick| i32::from(tick % 5 == 0)), None);
        assert_eq!(find_lossy_tick(|tick| if tick % 100 == 0 { 20 } else { 0 }), None);
    }

    #[test]
    fn ignores_retransmissions_that_a_later_tick_reports_as_duplicates() {
        assert_eq!(find_lossy_tick(|tick| if tick % 2 == 0 { 2 } else { -2 }), None);
    }
}
