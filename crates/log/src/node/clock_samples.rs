//! The clocks of other log nodes. A shard's lane has links only to the nodes of its groups, so it
//! reads the other clocks from the metadata lane's samples.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tailfold_protocol::{MonotonicTime, NodeId, Timestamp};

#[derive(Clone, Copy)]
pub struct ClockSample {
    pub wall_time: Timestamp,
    pub received_at: MonotonicTime,
}

pub type ClockSamples = BTreeMap<NodeId, ClockSample>;

/// The latest sample that any lane has of each node.
#[derive(Default)]
pub struct SharedClockSamples(Mutex<ClockSamples>);

impl SharedClockSamples {
    /// Adds a lane's `samples`, and copies those of all lanes to `output`.
    pub fn exchange_samples(
        &self,
        samples: impl Iterator<Item = (NodeId, ClockSample)>,
        output: &mut ClockSamples,
    ) {
        let mut shared = self.0.lock();
        for (node, sample) in samples {
            let latest = shared.entry(node).or_insert(sample);
            if sample.received_at > latest.received_at {
                *latest = sample;
            }
        }
        output.extend(shared.iter().map(|(node, sample)| (*node, *sample)));
    }
}
