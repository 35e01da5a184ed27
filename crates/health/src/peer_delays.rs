//! The delays that a node's lanes have recently measured to each peer.
//!
//! One lane compares a busy link, that of its leader, with idle ones. A busy link samples every pause
//! of its peer, and includes the queueing that a leadership causes. The other nodes' delays on the
//! lanes that they lead show what a successor would have.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use tailfold_protocol::{MonotonicTime, NodeId};

/// Carries a delay from one lane's tick to those of the others. A longer memory would let a past fault
/// of another link protect a degraded leader.
const HALF_LIFE: Duration = Duration::from_millis(100);

/// Each peer's longest recent delay, and its time.
#[derive(Default)]
pub struct PeerDelays(Mutex<BTreeMap<NodeId, (Duration, MonotonicTime)>>);

impl PeerDelays {
    /// Records one lane's `delays`, and returns the recent peak of each of their peers.
    pub(crate) fn exchange_delays(
        &self,
        now: MonotonicTime,
        delays: impl Iterator<Item = (NodeId, Duration)>,
    ) -> Vec<Duration> {
        let mut peaks = self.0.lock().expect("no holder of the lock panics");
        let update_peak = |(node, delay): (NodeId, Duration)| {
            let (peak, measured_at) = peaks.entry(node).or_default();
            let half_life_count = now.duration_since(*measured_at).div_duration_f64(HALF_LIFE);
            (*peak, *measured_at) = (delay.max(peak.mul_f64(0.5_f64.powf(half_life_count))), now);
            *peak
        };
        delays.map(update_peak).collect()
    }
}
