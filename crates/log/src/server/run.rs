//! Runs a log node on real disks and sockets.

#![expect(
    clippy::disallowed_methods,
    reason = "it draws the state machines' seed, and gives jobs their clock"
)]

use std::{sync::Arc, time::Duration};

use tailfold_backup::{NodeArchives, Registration, list_backed_up_groups};
use tailfold_flow_control::Isolation;
use tailfold_protocol::{
    GroupId, MonotonicTime, Role, machine::StateMachine, memory::MemoryBudget,
};
use tailfold_storage::{
    JobClock, ObjectStores, Storage, StoreConfig,
    fs::{OsFileSystem, open_data_file_system},
    wal::WalConfig,
};
use tailfold_transport::{
    Clock, Endpoint, EventLoop, JobPools, LoopHandle, NodeConfig, TransportError,
    files::create_private_directory, read_private_memory_bytes, run_loop_group, stop_on_signal,
};

use super::{
    host::{OsHost, lock_node_directories, prepare_mark_directory},
    open::open_node,
};
use crate::{
    lane::Lane,
    node::{
        LogConfig, NodeError, ReplicationConfig, Resources, WAL_DIRECTORY, write_bootstrap_marker,
    },
};

/// The largest parts of the node's memory budget.
const CACHE_MEMORY_PERCENT: usize = 6;
const KEY_FILTER_MEMORY_PERCENT: usize = 25;
const CONNECTION_MEMORY_PERCENT: usize = 20;
/// Lets a trim start after another program has taken the last byte of the disk.
const TRIM_RESERVE_BYTES: u64 = 32 << 20;

/// A leader's thread needs about this long for a round at 250,000 inputs/s; see journal/data-path.md.
const LOW_LATENCY_PROPOSAL_INTERVAL: Duration = Duration::from_micros(512);

struct SystemJobClock;

impl JobClock for SystemJobClock {
    fn sleep_until(&self, time: MonotonicTime) -> MonotonicTime {
        std::thread::sleep(time.duration_since(Clock::read_monotonic_time()));
        Clock::read_monotonic_time()
    }
}

/// Prepares the data directory of one of a new cluster's initial log nodes.
pub fn prepare_data_directory(config: &NodeConfig) -> Result<(), NodeError> {
    create_private_directory(&config.data_dir)?;
    write_bootstrap_marker(&OsFileSystem, &config.data_dir)
}

/// Returns whether the archive of the log node of `config` holds a backup of its cluster. Blocks.
pub fn has_backup(config: &NodeConfig) -> Result<bool, NodeError> {
    let (storage, _) = create_storage(config, &config.create_memory_budget()?)?;
    Ok(!list_backed_up_groups(&storage, &[GroupId::METADATA])?.is_empty())
}

fn create_storage(
    config: &NodeConfig,
    memory: &MemoryBudget,
) -> Result<(Storage, Option<Arc<Registration>>), NodeError> {
    let mut store_config: StoreConfig = config.get_tuning("store")?;
    for (size_bytes, percent) in [
        (&mut store_config.cache_size_bytes, CACHE_MEMORY_PERCENT),
        (&mut store_config.key_filter_size_bytes, KEY_FILTER_MEMORY_PERCENT),
    ] {
        *size_bytes = u64::min(*size_bytes, memory.create_share(percent).get_limit_bytes() as u64);
    }
    let archives = NodeArchives {
        opener: Arc::new(ObjectStores),
        cluster_id: &config.cluster_id,
        data_directory: &config.data_dir,
        archive: config.archive.as_ref(),
        restore: config.restore.as_ref(),
    };
    let (storage, registration) = archives.create_storage(store_config, open_data_file_system())?;
    Ok((
        storage
            .with_job_clock(Arc::new(SystemJobClock))
            .with_space_reserve(config.data_dir.join("trim-reserve"), TRIM_RESERVE_BYTES),
        registration,
    ))
}

/// Runs a log node until SIGINT or SIGTERM, or until a lane fails.
pub fn run_node(config: NodeConfig) -> Result<(), NodeError> {
    if config.id.role != Role::Log {
        return Err(NodeError::WrongRole(config.id));
    }
    let wal_directory =
        config.wal_dir.clone().unwrap_or_else(|| config.data_dir.join(WAL_DIRECTORY));
    lock_node_directories(&config.data_dir, &wal_directory)?;
    let mut replication: ReplicationConfig = config.get_tuning("replication")?;
    if config.low_latency {
        replication.max_proposal_interval =
            replication.max_proposal_interval.min(LOW_LATENCY_PROPOSAL_INTERVAL);
    }
    let host = OsHost::new(&config.directory.join(&replication.vmclock_path));
    let log_config = LogConfig {
        node: config.id,
        cluster_id: config.cluster_id.clone(),
        data_directory: config.data_dir.clone(),
        mark_directory: prepare_mark_directory(&config, &host)?,
        initial_map: Arc::new(config.load_cluster_map()?),
        wal: WalConfig { starts_prewritten: config.low_latency, ..WalConfig::new(wal_directory) },
        replication,
        dispatch: config.get_tuning("dispatch")?,
    };
    let loop_count = usize::from(log_config.initial_map.lane_count) + 1;
    let mut event_loops = Endpoint::open(&config)?.listen(&config.listen_address, loop_count)?;
    let handles: Vec<_> = event_loops.iter().map(EventLoop::get_handle).collect();
    stop_on_signal(handles.clone())?;
    let memory = config.create_memory_budget()?;
    let sampled_memory = memory.clone();
    (std::thread::Builder::new().name("memory".into()))
        .spawn(move || charge_untracked_memory(&sampled_memory))
        .map_err(TransportError::map_system("starting the memory thread"))?;
    let connection_memory = memory.create_share(CONNECTION_MEMORY_PERCENT);
    event_loops
        .iter_mut()
        .for_each(|event_loop| event_loop.set_memory_budget(connection_memory.clone()));
    let pools = JobPools::new();
    if config.low_latency {
        pools.enable_commit_polling();
    }
    let (storage, registration) = create_storage(&config, &memory)?;
    let reserve_storage = storage.clone();
    let spare_bytes = log_config.replication.min_available_bytes;
    let resources = Resources {
        file_system: open_data_file_system(),
        mark_file_system: Arc::new(OsFileSystem),
        host: Arc::new(host),
        storage,
        registration,
        executors: event_loops
            .iter()
            .map(|event_loop| pools.create_executor(event_loop.get_waker()))
            .collect(),
        isolation: Arc::new(Isolation::new(config.get_tuning("isolation")?, memory)),
        seed: rand::random(),
    };
    let threads: Vec<_> =
        open_node(log_config, resources)?.into_iter().map(std::thread::spawn).collect();
    let results = threads.into_iter().map(|thread| thread.join().expect("recovery does not panic"));
    let lanes = results.collect::<Result<Vec<_>, _>>()?;
    (std::thread::Builder::new().name("reserve".into()))
        .spawn(move || maintain_trim_reserve(&reserve_storage, spare_bytes))
        .map_err(TransportError::map_system("starting the reserve thread"))?;
    tracing::info!(node = %config.id, address = config.listen_address, "log node started");
    run_lanes(event_loops, lanes, &handles, config.low_latency)
}

/// Allocates the reserve again once a trim has used it and freed space.
fn maintain_trim_reserve(storage: &Storage, spare_bytes: u64) {
    const CHECK_INTERVAL: Duration = Duration::from_secs(5);
    loop {
        if let Err(error) = storage.allocate_space_reserve(spare_bytes) {
            tracing::debug!(%error, "cannot reserve disk space for trims");
        }
        std::thread::sleep(CHECK_INTERVAL);
    }
}

/// Charges the resident memory that nothing else does, such as that of jobs and of the allocator.
fn charge_untracked_memory(memory: &MemoryBudget) {
    const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
    let mut charge = memory.charge(0);
    while let Some(resident_bytes) = read_private_memory_bytes(std::process::id()) {
        let tracked_bytes = memory.get_used_bytes() - charge.get_size_bytes();
        charge.resize((resident_bytes as usize).saturating_sub(tracked_bytes));
        std::thread::sleep(SAMPLE_INTERVAL);
    }
}

/// Runs the lanes until one ends for any reason and the others have stopped.
fn run_lanes(
    event_loops: Vec<EventLoop>,
    mut lanes: Vec<Lane>,
    handles: &[LoopHandle],
    is_low_latency: bool,
) -> Result<(), NodeError> {
    let machines = lanes.iter_mut().map(|lane| lane as &mut (dyn StateMachine + Send));
    let mut shard_loops: Vec<_> = event_loops.into_iter().zip(machines).collect();
    // The metadata lane shares no thread, because a large map or module takes it milliseconds.
    let metadata_loop = shard_loops.split_off(shard_loops.len() - 1);
    let result = std::thread::scope(|scope| {
        let metadata = scope.spawn(|| run_loop_group("metadata", metadata_loop, handles, false));
        let result = run_loop_group("lanes", shard_loops, handles, is_low_latency);
        result.and(metadata.join().expect("a lane's panic aborts"))
    });
    lanes.iter_mut().find_map(Lane::take_failure).map_or(Ok(result?), Err)
}
