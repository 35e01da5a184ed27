//! Delay, loss and bandwidth limits for the proxies.
//!
//! A proxy carries a byte stream, so it cannot drop a packet. It treats each read as one, and holds a
//! lost one, with everything behind it, for as long as TCP would take to retransmit it.

use std::{collections::BTreeMap, fmt, time::Duration};

use parking_lot::{Mutex, RwLock};
use tailfold_protocol::NodeId;
use tokio::time::{Instant, sleep_until};

const FAST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(10);
/// The minimum on Linux.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// One in this many losses is repaired only after the retransmission timeout.
const LOSSES_PER_TIMEOUT: u32 = 10;

/// A fault of one node's network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    /// Of the packets that the node sends.
    Delay(Duration),
    /// Of the packets that the node sends.
    Loss { percent: u32 },
    /// In each direction, for all connections together.
    Throttle { megabits_per_s: u32 },
}

impl fmt::Display for Impairment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Delay(delay) => write!(formatter, "a packet delay of {delay:?}"),
            Self::Loss { percent } => write!(formatter, "a packet loss of {percent}%"),
            Self::Throttle { megabits_per_s } => {
                write!(formatter, "a limit of {megabits_per_s} Mbit/s")
            }
        }
    }
}

struct ImpairedNode {
    impairment: Impairment,
    /// When the outbound and the inbound direction have transmitted what is queued.
    idle_at: [Mutex<Instant>; 2],
}

/// The impairments of a cluster's nodes.
#[derive(Default)]
pub struct Shaper {
    nodes: RwLock<BTreeMap<NodeId, ImpairedNode>>,
}

impl Shaper {
    pub fn set_impairment(&self, node: NodeId, impairment: Option<Impairment>) {
        let idle_at = [Instant::now(); 2].map(Mutex::new);
        match impairment {
            Some(impairment) => {
                self.nodes.write().insert(node, ImpairedNode { impairment, idle_at })
            }
            None => self.nodes.write().remove(&node),
        };
    }

    /// Waits until the bandwidth limits of the sender and the receiver in `path` admit `size_bytes`.
    pub(super) async fn wait_for_bandwidth(&self, path: [NodeId; 2], size_bytes: usize) {
        let reserve_time = |direction: usize| {
            let nodes = self.nodes.read();
            let node = nodes.get(&path[direction])?;
            let Impairment::Throttle { megabits_per_s } = node.impairment else { return None };
            let mut idle_at = node.idle_at[direction].lock();
            let duration = Duration::from_micros(8 * size_bytes as u64) / megabits_per_s;
            *idle_at = Instant::now().max(*idle_at) + duration;
            Some(*idle_at)
        };
        if let Some(time) = (0..2).filter_map(reserve_time).max() {
            sleep_until(time).await;
        }
    }

    /// Returns the delay of the next packet of `sender`.
    pub(super) fn draw_delay(&self, sender: NodeId) -> Option<Duration> {
        match self.nodes.read().get(&sender)?.impairment {
            Impairment::Delay(delay) => Some(delay),
            Impairment::Loss { percent } if rand::random_ratio(percent, 100) => {
                let is_timeout = rand::random_ratio(1, LOSSES_PER_TIMEOUT);
                Some(if is_timeout { RETRANSMISSION_TIMEOUT } else { FAST_RETRANSMISSION_DELAY })
            }
            _ => None,
        }
    }
}
