//! The start of a log node, whose lanes a real node opens on parallel threads.

use std::sync::Arc;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};
use tailfold_log::{Lane, LogConfig, NodeError, Resources, list_named_blobs, open_node};
use tailfold_storage::{BLOB_DIRECTORY, ManualExecutor, fs::FileSystem, wal::inspect_wal};

/// Opens the lanes in a random order. The jobs that one starts can run before the next is open,
/// and the failure of one does not stop the others.
pub fn open_lanes(
    config: LogConfig,
    resources: Resources,
    executors: &[Arc<ManualExecutor>],
) -> Result<Vec<Lane>, NodeError> {
    assert_named_blobs_exist(&config, &*resources.file_system);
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

/// No crash and no collection may leave a WAL or a checkpoint without a blob that it names. Injected
/// damage changes only the content of a file.
fn assert_named_blobs_exist(config: &LogConfig, disk: &dyn FileSystem) {
    let LogConfig { node, data_directory, wal, .. } = config;
    let Some(recovery) = inspect_wal(&wal.directory, disk).ok().and_then(|wal| wal.recovery.ok())
    else {
        return;
    };
    let names = disk.list_directory(&data_directory.join(BLOB_DIRECTORY)).unwrap_or_default();
    for digest in list_named_blobs(disk, data_directory, &recovery).expect("the hard states decode")
    {
        assert!(names.contains(&digest.to_string()), "{node} names blob {digest}, and lacks it");
    }
}
