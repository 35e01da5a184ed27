//! The state that the lanes and jobs of one node share. A poll reads only atomics from it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    task::Waker,
    time::Duration,
};

use parking_lot::Mutex;
use tailfold_protocol::{
    Digest, GroupId, MonotonicTime, Role, cluster::ClusterMap, replication::GroupReport,
    version::FormatVersion,
};
use tailfold_storage::{Storage, fs::FileSystem, wal::Wal};

use super::{
    HostMonitor, LogConfig, NodeError, Resources, clock_samples::SharedClockSamples,
    data_directory::DataDirectory, time_floor::TimeFloor,
};

/// How long one sign of lag counts. Leaders send one at least every tick.
const LAG_MEMORY: Duration = Duration::from_millis(200);
/// The part of the memory budget in which leaders keep entries for followers that lag.
const LOG_TAIL_MEMORY_PERCENT: u64 = 25;

pub struct NodeState {
    pub config: LogConfig,
    pub directory: DataDirectory,
    pub mark_file_system: Arc<dyn FileSystem>,
    pub host: Arc<dyn HostMonitor>,
    pub storage: Storage,
    pub registration: Option<Arc<tailfold_backup::Registration>>,
    pub backup: Arc<tailfold_backup::NodeBackup>,
    pub isolation: Arc<tailfold_flow_control::Isolation>,
    pub wal: Wal,
    pub time_floor: TimeFloor,
    pub clock_samples: SharedClockSamples,
    pub input_rate: tailfold_health::NodeInputRate,
    /// The size of the entries before their checkpoints that all replicas keep in memory.
    pub log_tail_bytes: AtomicU64,
    pub peer_delays: tailfold_health::PeerDelays,
    pub led_shards: tailfold_health::LedShards,
    /// Each lane locks it once in a tick.
    pub bulk_controller: Mutex<tailfold_health::BulkController>,
    /// Whether the node could not restore its replicas, and has no sign yet that their groups have run.
    /// It then creates no replica and answers for none, so its next start can still restore them.
    is_awaiting_cluster: AtomicBool,
    map: Mutex<Arc<ClusterMap>>,
    map_version: AtomicU64,
    /// The tokens that a map of a lost history has revoked.
    revived_tokens: Mutex<BTreeSet<Digest>>,
    stored_application_count: AtomicUsize,
    lane_wakers: Vec<Waker>,
    reports: Mutex<BTreeMap<GroupId, GroupReport>>,
    available_bytes: AtomicU64,
    is_disk_full: AtomicBool,
    is_wal_out_of_space: AtomicBool,
    /// A monotonic time.
    catching_up_until: AtomicU64,
}

impl NodeState {
    pub fn new(
        config: LogConfig,
        resources: &Resources,
        directory: DataDirectory,
        wal: Wal,
    ) -> Self {
        Self {
            directory,
            mark_file_system: resources.mark_file_system.clone(),
            host: resources.host.clone(),
            storage: resources.storage.clone(),
            registration: resources.registration.clone(),
            backup: tailfold_backup::NodeBackup::new(&resources.isolation.memory).into(),
            isolation: resources.isolation.clone(),
            wal,
            time_floor: TimeFloor::default(),
            clock_samples: SharedClockSamples::default(),
            input_rate: Default::default(),
            log_tail_bytes: AtomicU64::new(0),
            peer_delays: Default::default(),
            led_shards: Default::default(),
            bulk_controller: Mutex::default(),
            is_awaiting_cluster: AtomicBool::new(false),
            map: Mutex::new(config.initial_map.clone()),
            map_version: AtomicU64::new(config.initial_map.version),
            revived_tokens: Mutex::default(),
            stored_application_count: AtomicUsize::new(0),
            lane_wakers: resources.executors.iter().map(|executor| executor.get_waker()).collect(),
            reports: Mutex::default(),
            available_bytes: AtomicU64::new(0),
            is_disk_full: AtomicBool::new(false),
            is_wal_out_of_space: AtomicBool::new(false),
            catching_up_until: AtomicU64::new(0),
            config,
        }
    }

    pub fn is_awaiting_cluster(&self) -> bool {
        self.is_awaiting_cluster.load(Ordering::Relaxed)
    }

    pub fn set_awaiting_cluster(&self, is_awaiting: bool) {
        self.is_awaiting_cluster.store(is_awaiting, Ordering::Relaxed);
    }

    /// Returns the newest map unless it has `version`. Its version can be lower if its rank is higher.
    pub fn get_map_after(&self, version: u64) -> Option<Arc<ClusterMap>> {
        (self.map_version.load(Ordering::Acquire) != version).then(|| self.map.lock().clone())
    }

    /// Passes `map` to every lane, unless the node knows a map of at least its rank.
    pub fn publish_map(&self, map: &Arc<ClusterMap>) {
        if map.version == self.map_version.load(Ordering::Acquire) {
            return;
        }
        let mut current = self.map.lock();
        if map.get_rank() > current.get_rank() {
            self.record_revived_tokens(map, &current);
            *current = map.clone();
            self.map_version.store(map.version, Ordering::Release);
            self.lane_wakers.iter().for_each(Waker::wake_by_ref);
        } else {
            self.record_revived_tokens(&current, map);
        }
    }

    fn record_revived_tokens(&self, map: &ClusterMap, earlier: &ClusterMap) {
        // Any other map can lack a token that it never had.
        if earlier.override_count + 1 == map.override_count
            && earlier.is_replicated()
            && !earlier.tokens.is_empty()
        {
            let names = map.list_revived_tokens(earlier);
            let revived = map.tokens.iter().filter(|(_, grant)| names.contains(&grant.name));
            self.revived_tokens.lock().extend(revived.map(|(hash, _)| *hash));
        }
    }

    /// Returns the tokens that are valid only because a recovery did not receive a map that this node has seen.
    pub fn list_revived_tokens(&self) -> Vec<Digest> {
        let map = self.map.lock();
        let mut hashes = self.revived_tokens.lock();
        hashes.retain(|hash| map.tokens.contains_key(hash));
        hashes.iter().copied().collect()
    }

    /// Reports that a restart would recover `map`.
    pub fn record_stored_map(&self, map: &ClusterMap) {
        // An earlier release cannot decode this map, so it never opens the WAL again.
        if map.active_version >= FormatVersion::V5 {
            self.wal.allow_concurrent_writes();
        }
        self.stored_application_count.store(map.applications.len(), Ordering::Relaxed);
        self.lane_wakers.iter().for_each(Waker::wake_by_ref);
    }

    pub fn get_stored_application_count(&self) -> usize {
        self.stored_application_count.load(Ordering::Relaxed)
    }

    pub fn publish_report(&self, group: GroupId, report: GroupReport) {
        self.reports.lock().insert(group, report);
    }

    pub fn take_reports(&self) -> BTreeMap<GroupId, GroupReport> {
        std::mem::take(&mut self.reports.lock())
    }

    /// Updates the free space and whether the disk is full. Blocks.
    pub fn measure_disk_space(&self) -> Result<(), NodeError> {
        let (data_available_bytes, wal_available_bytes) = self.directory.get_available_bytes()?;
        let available_bytes = data_available_bytes.min(wal_available_bytes);
        self.available_bytes.store(available_bytes, Ordering::Relaxed);
        metrics::gauge!("tailfold_disk_available_bytes").set(data_available_bytes as f64);
        metrics::gauge!("tailfold_wal_disk_available_bytes").set(wal_available_bytes as f64);
        let min_available_bytes = self.config.replication.min_available_bytes;
        let is_wal_out_of_space = self.wal.is_out_of_space();
        self.is_wal_out_of_space.store(is_wal_out_of_space, Ordering::Relaxed);
        let is_full = available_bytes < min_available_bytes || is_wal_out_of_space;
        match (self.is_disk_full.swap(is_full, Ordering::Relaxed), is_full) {
            (false, true) => {
                tracing::error!(
                    data_available_bytes,
                    wal_available_bytes,
                    min_available_bytes,
                    "the disk is full"
                )
            }
            (true, false) => tracing::info!(available_bytes, "the disk is no longer full"),
            _ => {}
        }
        Ok(())
    }

    /// Records that a replica is far behind its leader. All lanes share the network and the disk that its
    /// catch-up uses, so none of them should take a leadership.
    pub fn record_lag(&self, now: MonotonicTime) {
        self.catching_up_until.fetch_max((now + LAG_MEMORY).0, Ordering::Relaxed);
    }

    pub fn is_catching_up(&self, now: MonotonicTime) -> bool {
        now.0 < self.catching_up_until.load(Ordering::Relaxed)
    }

    /// Returns the size of the entries before its checkpoint that one leader may keep for a follower.
    pub fn compute_max_log_tail_bytes(&self, map: &ClusterMap) -> u64 {
        self.config.replication.max_log_tail_bytes.unwrap_or_else(|| {
            let led_count = map.shards.len().div_ceil(map.list_nodes(Role::Log).count().max(1));
            self.get_log_tail_budget_bytes() / led_count.max(1) as u64
        })
    }

    /// Like [`Self::compute_max_log_tail_bytes`], for a follower that may lead after an election.
    pub fn compute_follower_log_tail_bytes(&self, map: &ClusterMap) -> u64 {
        self.compute_max_log_tail_bytes(map) / u64::from(map.replica_count.max(1))
    }

    /// Returns what the other replicas leave to one that keeps `retained_bytes`.
    pub fn compute_spare_log_tail_bytes(&self, retained_bytes: u64) -> u64 {
        let other_bytes = self.log_tail_bytes.load(Ordering::Relaxed) - retained_bytes;
        self.get_log_tail_budget_bytes().saturating_sub(other_bytes)
    }

    fn get_log_tail_budget_bytes(&self) -> u64 {
        self.isolation.memory.get_limit_bytes() as u64 / 100 * LOG_TAIL_MEMORY_PERCENT
    }

    pub fn get_available_bytes(&self) -> u64 {
        self.available_bytes.load(Ordering::Relaxed)
    }

    pub fn is_wal_out_of_space(&self) -> bool {
        self.is_wal_out_of_space.load(Ordering::Relaxed) || self.wal.is_reserve_short()
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Ordering::Relaxed) || self.wal.is_reserve_short()
    }
}
