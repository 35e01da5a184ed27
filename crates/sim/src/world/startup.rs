//! The start of a log node, whose lanes a real node opens on parallel threads.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tailfold_log::{Lane, LogConfig, NodeError, Resources, open_node};
use tailfold_storage::ManualExecutor;

/// Opens the lanes in a random order. The jobs that one starts can run before the next is open,
/// and the failure of one does not stop the others.
pub fn open_lanes(
    config: LogConfig,
    resources: Resources,
    executors: &[Arc<ManualExecutor>],
) -> Result<Vec<Lane>, NodeError> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(resources.seed);
    let mut openers: Vec<_> = open_node(config, resources)?.into_iter().enumerate().collect();
    openers.shuffle(&mut random);
    let mut lanes = Vec::new();
    for (index, open_lane) in openers {
        lanes.push((index, open_lane()));
        while let Some((_, job)) =
            random.random::<bool>().then(|| executors[index].take_job()).flatten()
        {
            job();
        }
    }
    lanes.sort_by_key(|(index, _)| *index);
    // Jobs and executors refer to each other.
    let drop_jobs = |_: &NodeError| {
        executors.iter().for_each(|executor| while executor.take_job().is_some() {});
    };
    lanes.into_iter().map(|(_, lane)| lane).collect::<Result<_, _>>().inspect_err(drop_jobs)
}
