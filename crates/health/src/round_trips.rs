//! Measures the round trips of one link with the frames that it carries anyway.
//!
//! One probe is outstanding at a time, so under load every stall of either direction is part of a
//! sample. A sample includes both event loops and both send queues, and no disk.

use std::time::Duration;

use tailfold_protocol::{MonotonicTime, replication::LinkProbe};

use crate::{MeanDelay, TICK, packet_loss::PacketLoss};

pub(crate) const WINDOW_TICKS: usize = 32;
/// A link's delay is the median of the window, or half of the round trip that this many ticks have
/// reached. One short pause does not raise it, and a severe slowdown soon does.
const SIGNIFICANT_TICKS: usize = 5;
/// The least round trip of a lossy link: the minimum retransmission timeout of Linux.
const LOSSY_ROUND_TRIP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct RoundTrips {
    pub packet_loss: PacketLoss,
    is_peer_lossy: bool,
    probe_id: u8,
    probe_sent_at: Option<MonotonicTime>,
    /// The id of the peer's probe, and the time of its first receipt.
    peer_probe: Option<(u8, MonotonicTime)>,
    latest_sample: Duration,
    max_in_tick: Option<Duration>,
    samples_in_tick: MeanDelay,
    /// Of the last tick, on a link with heartbeats.
    mean_sample: Option<Duration>,
    window: [Duration; WINDOW_TICKS],
    sampled_tick_count: usize,
    delay: Option<Duration>,
    /// The third quartile of the window.
    frequent_delay: Duration,
}

impl RoundTrips {
    /// Returns the header field for a frame that is sent at `now`.
    pub fn build_probe(&mut self, now: MonotonicTime) -> LinkProbe {
        self.probe_sent_at.get_or_insert(now);
        let to_echo = |(id, received_at)| (id, now.duration_since(received_at).as_micros() as u64);
        LinkProbe {
            id: self.probe_id,
            echo: self.peer_probe.map(to_echo),
            is_lossy: self.packet_loss.is_lossy(),
        }
    }

    pub fn handle_probe(&mut self, now: MonotonicTime, probe: LinkProbe) {
        self.is_peer_lossy = probe.is_lossy;
        if self.peer_probe.is_none_or(|(id, _)| id != probe.id) {
            self.peer_probe = Some((probe.id, now));
        }
        if let Some((id, held_us)) = probe.echo
            && let Some(sent_at) = self.probe_sent_at.take_if(|_| id == self.probe_id)
        {
            self.probe_id = self.probe_id.wrapping_add(1);
            self.latest_sample = now.duration_since(sent_at + Duration::from_micros(held_us));
            self.max_in_tick = self.max_in_tick.max(Some(self.latest_sample));
            self.samples_in_tick.add_sample(self.latest_sample);
        }
    }

    /// Forgets the probes in flight, because they were lost or waited for a handshake.
    pub fn restart_probe(&mut self) {
        self.probe_id = self.probe_id.wrapping_add(1);
        (self.probe_sent_at, self.peer_probe) = (None, None);
    }

    /// `has_heartbeats` is whether the peer sends a frame in every tick, so that an echo is due.
    /// Returns whether the tick has a sample.
    pub fn tick(&mut self, now: MonotonicTime, has_heartbeats: bool) -> bool {
        let lower_bound = (self.probe_sent_at.filter(|_| has_heartbeats && self.delay.is_some()))
            .map(|sent_at| now.duration_since(sent_at + TICK).max(self.latest_sample));
        self.mean_sample =
            self.samples_in_tick.take_mean().filter(|_| has_heartbeats).or(lower_bound);
        let Some(sample) = self.max_in_tick.take().or(lower_bound) else { return false };
        let sample = if self.is_lossy() { sample.max(LOSSY_ROUND_TRIP) } else { sample };
        // A link without heartbeats has few samples, of which two are significant.
        for _ in 0..if has_heartbeats { 1 } else { SIGNIFICANT_TICKS - 1 } {
            self.window[self.sampled_tick_count % WINDOW_TICKS] = sample;
            self.sampled_tick_count += 1;
        }
        let mut window = self.window;
        let rank = SIGNIFICANT_TICKS.min(self.sampled_tick_count);
        window.sort_unstable();
        self.frequent_delay = window[WINDOW_TICKS * 3 / 4];
        self.delay = Some(window[WINDOW_TICKS / 2].max(window[WINDOW_TICKS - rank] / 2));
        true
    }

    pub fn is_lossy(&self) -> bool {
        self.is_peer_lossy || self.packet_loss.is_lossy()
    }

    pub fn get_mean_sample(&self) -> Option<Duration> {
        self.mean_sample
    }

    /// Returns the delay that a quarter of the recent ticks have reached.
    pub fn get_frequent_delay(&self) -> Duration {
        self.frequent_delay
    }

    pub fn get_delay(&self) -> Option<Duration> {
        self.delay
    }

    pub fn get_latest_sample(&self) -> Duration {
        self.window[(self.sampled_tick_count + WINDOW_TICKS - 1) % WINDOW_TICKS]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Exchanges one probe in each tick. The peer holds each for 30 ms.
    fn measure_delay_ms(round_trips_ms: impl Iterator<Item = u64>) -> u128 {
        let (mut own, mut peer) = (RoundTrips::default(), RoundTrips::default());
        let mut now = MonotonicTime(0);
        for round_trip_ms in round_trips_ms {
            peer.handle_probe(now, own.build_probe(now));
            now = now + Duration::from_millis(30);
            let reply = peer.build_probe(now);
            now = now + Duration::from_millis(round_trip_ms);
            own.handle_probe(now, reply);
            own.tick(now, true);
        }
        own.get_delay().unwrap().as_millis()
    }

    #[test]
    fn ignores_one_pause_and_follows_recurring_ones() {
        for (pause_interval, expected_ms) in [(50, 2), (5, 100)] {
            let samples = (0..60).map(|tick| if tick % pause_interval == 0 { 200 } else { 2 });
            assert_eq!(measure_delay_ms(samples), expected_ms);
        }
    }
}
