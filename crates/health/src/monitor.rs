//! Judges the peers of one lane, and the lane itself, by their measured delays.
//!
//! A lane's *network delay* is the median delay of its links. Each link is compared with that, and each
//! peer's disk with the lane's own, so slowness that all nodes share is no evidence. Nor is a delay
//! that the other peers have recently had on the lanes that they lead, or that the lane's own pauses
//! would cause if it led: see [`PeerDelays`] and [`OwnPauses`]. A peer is *slow*
//! once one of its delays has been much longer than the reference for a while.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    MonotonicTime, NodeId,
    delay::{Degradation, DegradationKind, TimeoutPolicy, compute_slow_delay, is_much_slower},
    machine::SegmentCounts,
    replication::{LinkProbe, NodeHealth, NodeMask},
};

use crate::{
    PeerDelays,
    own_pauses::OwnPauses,
    round_trips::{RoundTrips, WINDOW_TICKS},
    silence::SilenceDetector,
};

/// A longer silence is an outage, and says nothing about the round trips that follow it.
const MIN_OUTAGE: Duration = Duration::from_secs(1);
/// The silence after which a link is closed in any case.
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The evidence against a peer rises by this much in a tick whose delay is just much longer than the
/// reference, and in proportion for a longer one. It falls by 1 in any other tick.
const MIN_EVIDENCE_PER_TICK: u32 = 3;
const MAX_EVIDENCE_PER_TICK: u32 = 8;
/// A peer is slow from this much evidence until it has none. A pause that is too short for the
/// silence timeout cannot reach it.
const SLOW_EVIDENCE: u32 = 8 * MAX_EVIDENCE_PER_TICK;
/// A large frame explains a delay unless the lane's peak receive rate is this many times its rate.
/// The margin allows for the connections that share a sender's bandwidth.
const SLOW_RATE_FACTOR: u64 = 10;
/// The peak receive rate loses one part in this many in each tick, which halves it in 9 s.
const PEAK_RATE_DECAY_DIVISOR: u64 = 256;

struct PeerMonitor {
    silence: SilenceDetector,
    round_trips: RoundTrips,
    is_watch_requested: bool,
    received_at: MonotonicTime,
    write_latency: Duration,
    degradation: Option<Degradation>,
    has_new_sample: bool,
    evidence: u32,
    /// The consecutive ticks with heartbeats and without a suspicion of silence.
    steady_tick_count: usize,
}

impl PeerMonitor {
    fn is_responding(&self, now: MonotonicTime) -> bool {
        now < self.received_at + MIN_OUTAGE
    }
}

fn find_lower_median(mut delays: Vec<Duration>) -> Duration {
    delays.sort_unstable();
    delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

pub struct Monitor {
    policy: TimeoutPolicy,
    peers: BTreeMap<NodeId, PeerMonitor>,
    /// The median delay of the links, and at least the queueing delay.
    link_delay: Duration,
    own_pauses: OwnPauses,
    /// `link_delay`, and at least the lane's own frequent pause.
    network_delay: Duration,
    /// The median of the peers' recent delays on all lanes.
    shared_delay: Duration,
    slow_peers: NodeMask,
    /// The highest recent receive rate of any link.
    peak_bytes_per_second: u64,
}

impl Monitor {
    pub fn new(policy: TimeoutPolicy) -> Self {
        let (peers, link_delay, own_pauses, network_delay, shared_delay, slow_peers) =
            Default::default();
        Self {
            policy,
            peers,
            link_delay,
            own_pauses,
            network_delay,
            shared_delay,
            slow_peers,
            peak_bytes_per_second: 0,
        }
    }

    /// `probe` is `None` for a frame that waited for a handshake.
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        health: &NodeHealth,
        probe: Option<LinkProbe>,
    ) {
        let peer = self.peers.entry(node).or_insert_with(|| PeerMonitor {
            silence: SilenceDetector::new(self.policy, now),
            round_trips: RoundTrips::default(),
            is_watch_requested: false,
            received_at: now,
            write_latency: Duration::ZERO,
            degradation: None,
            has_new_sample: false,
            evidence: 0,
            steady_tick_count: 0,
        });
        if !peer.is_responding(now) {
            peer.round_trips = RoundTrips::default();
        }
        peer.silence.record_frame(now);
        (peer.received_at, peer.write_latency) = (now, health.write_latency);
        match probe {
            Some(probe) => peer.round_trips.handle_probe(now, probe),
            None => peer.round_trips.restart_probe(),
        }
    }

    /// Records the rate at which a link has received in the last tick.
    pub fn record_receive_rate(&mut self, bytes_per_second: u64) {
        self.peak_bytes_per_second = self.peak_bytes_per_second.max(bytes_per_second);
    }

    /// Records that a frame of `node` is arriving. A round trip that waits for a large one is measured
    /// only if `bytes_per_second` is far below the peak receive rate.
    pub fn record_partial_frame(
        &mut self,
        now: MonotonicTime,
        node: NodeId,
        is_large: bool,
        bytes_per_second: u64,
    ) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.silence.record_frame(now);
            if bytes_per_second < self.peak_bytes_per_second / SLOW_RATE_FACTOR {
                // The wait for the frame's end is no outage, which would discard the evidence.
                peer.received_at = now;
            } else if is_large {
                peer.round_trips.restart_probe();
            }
        }
    }

    pub fn build_probe(&mut self, now: MonotonicTime, node: NodeId) -> Option<LinkProbe> {
        Some(self.peers.get_mut(&node)?.round_trips.build_probe(now))
    }

    pub fn record_segment_counts(&mut self, node: NodeId, counts: SegmentCounts) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.round_trips.packet_loss.tick(counts);
        }
    }

    pub fn record_disconnection(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.round_trips.restart_probe();
        }
    }

    /// Records that another node has started an election against `node`.
    pub fn record_corroboration(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.silence.record_corroboration();
        }
    }

    /// Expects heartbeats or their responses from `node` until the tick after the next.
    pub fn watch_peer(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.is_watch_requested = true;
        }
    }

    /// Advances the timeouts, and returns the time of the next call.
    pub fn detect_silence(&mut self, now: MonotonicTime) -> Option<MonotonicTime> {
        self.peers.values_mut().filter_map(|peer| peer.silence.poll(now)).min()
    }

    /// `queueing_delay` is the least network delay. A successor would have the same load, so a leader
    /// that is only busy must not count as slow.
    pub fn tick(
        &mut self,
        now: MonotonicTime,
        own_write_latency: Duration,
        queueing_delay: Duration,
    ) {
        self.peak_bytes_per_second -= self.peak_bytes_per_second / PEAK_RATE_DECAY_DIVISOR;
        let mut delays = Vec::new();
        for peer in self.peers.values_mut() {
            peer.silence.set_watched(now, std::mem::take(&mut peer.is_watch_requested));
            peer.has_new_sample = peer.round_trips.tick(now, peer.silence.is_watched());
            let is_steady = peer.silence.is_watched() && !peer.silence.is_suspected();
            peer.steady_tick_count = if is_steady { peer.steady_tick_count + 1 } else { 0 };
            let delay = peer.round_trips.get_delay().filter(|_| peer.is_responding(now));
            // The reference must not rise later than the delays that are compared with it.
            delays.extend(delay.map(|delay| delay.max(peer.round_trips.get_latest_sample())));
        }
        self.link_delay = queueing_delay.max(find_lower_median(delays));
        self.network_delay = self.link_delay.max(self.own_pauses.tick(now));
        let (reference, policy) = (self.get_reference_delay(), self.get_timeout_policy());
        self.slow_peers = NodeMask::default();
        for (&node, peer) in &mut self.peers {
            peer.silence.set_policy(policy);
            let link_kind = match peer.round_trips.is_lossy() {
                true => DegradationKind::Retransmissions,
                false => DegradationKind::RoundTrips,
            };
            let measurements = [
                (link_kind, peer.round_trips.get_latest_sample(), reference),
                (DegradationKind::Writes, peer.write_latency, own_write_latency),
            ];
            let finding = (measurements.into_iter())
                .map(|(kind, delay, reference)| Degradation { node, kind, delay, reference })
                .find(|slow| is_much_slower(slow.delay, slow.reference));
            peer.evidence = match finding {
                _ if !peer.is_responding(now) => 0,
                // An idle link repeats one sample for many ticks.
                Some(_) if !peer.has_new_sample => peer.evidence,
                Some(slow) => {
                    let evidence = (slow.delay * MIN_EVIDENCE_PER_TICK)
                        .div_duration_f32(compute_slow_delay(slow.reference));
                    SLOW_EVIDENCE.min(peer.evidence + MAX_EVIDENCE_PER_TICK.min(evidence as u32))
                }
                None => peer.evidence.saturating_sub(1),
            };
            match peer.evidence {
                0 => peer.degradation = None,
                SLOW_EVIDENCE => peer.degradation = finding,
                _ => {}
            }
            if peer.degradation.is_some() {
                self.slow_peers.insert(node);
            }
        }
    }

    /// Returns the delay that a successor would have.
    fn get_reference_delay(&self) -> Duration {
        self.network_delay.max(self.shared_delay)
    }

    /// A link's timeout may follow its gaps up to a delay that would make its peer slow. An election
    /// for a shorter silence only adds to an overload that all nodes share.
    pub(crate) fn get_timeout_policy(&self) -> TimeoutPolicy {
        let slow_delay = compute_slow_delay(self.get_reference_delay());
        self.policy.raise_limit(slow_delay.min(MAX_SILENCE_TIMEOUT))
    }

    /// Shares this lane's delays with the node's other lanes. Call after [`Self::tick`].
    pub fn exchange_delays(&mut self, now: MonotonicTime, shared: &PeerDelays) {
        let peers = self.peers.iter().filter(|(_, peer)| peer.is_responding(now));
        let delays = peers.map(|(node, peer)| {
            // A peer's outage says nothing about its delays afterward.
            let is_steady = peer.steady_tick_count >= WINDOW_TICKS;
            (*node, if is_steady { peer.round_trips.get_frequent_delay() } else { Duration::ZERO })
        });
        self.shared_delay = find_lower_median(shared.exchange_delays(now, delays));
    }

    /// Returns whether a link is slow, so that the others need current samples for the comparison.
    pub fn needs_samples(&self, now: MonotonicTime) -> bool {
        self.peers.values().any(|peer| {
            peer.is_responding(now)
                && is_much_slower(peer.round_trips.get_latest_sample(), self.network_delay)
        })
    }

    /// Returns the mean round trip of the last tick, for each link that carries heartbeats.
    pub fn list_round_trips(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        let peers = self.peers.iter().filter(|(_, peer)| !peer.silence.is_suspected());
        peers.filter_map(|(node, peer)| Some((*node, peer.round_trips.get_mean_sample()?)))
    }

    pub(crate) fn get_link_delay(&self) -> Duration {
        self.link_delay
    }

    pub fn get_network_delay(&self) -> Duration {
        self.network_delay
    }

    pub fn get_slow_peers(&self) -> NodeMask {
        self.slow_peers
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.silence.is_suspected())
    }

    pub fn get_silence_timeout(&self, node: NodeId) -> Duration {
        self.peers.get(&node).map_or(self.policy.initial, |peer| peer.silence.get_timeout())
    }

    pub fn list_degradations(&self) -> Vec<Degradation> {
        self.peers.values().filter_map(|peer| peer.degradation).collect()
    }
}

#[cfg(test)]
mod tests {

    use tailfold_protocol::Role;

    use super::*;
    use crate::{ProposalInterval, TICK, TICKS_PER_SECOND};

    /// The link to the other follower has a round trip of 1 ms.
    fn is_leader_slow(inputs_per_second: u64, round_trip_ms: u64) -> bool {
        is_leader_slow_beside(inputs_per_second, round_trip_ms, [Duration::ZERO; 2])
    }

    /// On the lane that it leads, that follower has `other_lane_delay`. Every fourth tick of the observer
    /// is late by `own_pause`.
    fn is_leader_slow_beside(
        inputs_per_second: u64,
        round_trip_ms: u64,
        [other_lane_delay, own_pause]: [Duration; 2],
    ) -> bool {
        let shared = PeerDelays::default();
        let [follower, leader] = [0, 1].map(|index| NodeId::new(Role::Log, index));
        let mut monitor = Monitor::new(TimeoutPolicy::from_fixed_timeout(MIN_OUTAGE));
        let (mut load, mut now) = (ProposalInterval::default(), MonotonicTime(0));
        for index in 0..200 {
            now = now + own_pause * u32::from(index % 4 == 0);
            for (node, delay_ms) in [(follower, 1), (leader, round_trip_ms)] {
                let probe = monitor.build_probe(now, node);
                let reply = probe.map(|probe| LinkProbe { echo: Some((probe.id, 0)), ..probe });
                let received_at = now + Duration::from_millis(delay_ms);
                monitor.record_frame(received_at, node, &NodeHealth::default(), reply);
            }
            for _ in 0..round_trip_ms.div_ceil(TICK.as_millis() as u64) {
                now = now + TICK;
                load.record_applied_inputs(inputs_per_second / TICKS_PER_SECOND);
                load.tick(Duration::ZERO..=Duration::MAX);
                monitor.watch_peer(leader);
                monitor.tick(now, Duration::ZERO, load.estimate_queueing_delay());
                shared.exchange_delays(now, [(follower, other_lane_delay)].into_iter());
                monitor.exchange_delays(now, &shared);
            }
        }
        monitor.get_slow_peers().contains(leader)
    }

    #[test]
    fn a_leader_is_slow_only_if_its_load_does_not_explain_its_delay() {
        assert!(is_leader_slow(60_000, 40));
        assert!(!is_leader_slow(300_000, 40));
        assert!(is_leader_slow(300_000, 120));
    }

    #[test]
    fn a_leader_is_not_slow_if_its_successor_is_about_as_slow_where_it_leads() {
        assert!(!is_leader_slow_beside(0, 40, [15, 0].map(Duration::from_millis)));
        assert!(is_leader_slow_beside(0, 40, [2, 0].map(Duration::from_millis)));
    }

    #[test]
    fn a_leader_is_not_slow_if_the_observers_own_pauses_are_about_as_long() {
        assert!(!is_leader_slow_beside(0, 45, [0, 15].map(Duration::from_millis)));
        assert!(is_leader_slow_beside(0, 45, [0, 4].map(Duration::from_millis)));
    }
}
