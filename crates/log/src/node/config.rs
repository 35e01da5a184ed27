//! The parameters of a log node.

use std::{path::PathBuf, sync::Arc, time::Duration};

use serde::Deserialize;
use tailfold_dispatch::DispatchConfig;
use tailfold_flow_control::Isolation;
use tailfold_protocol::{
    NodeId, cluster::ClusterMap, delay::TimeoutPolicy, machine::Executor,
    text::deserialize_duration,
};
use tailfold_storage::{Storage, fs::FileSystem, wal::WalConfig};

/// What [`crate::open_lanes`] needs to know about a node.
#[derive(Clone, Debug)]
pub struct LogConfig {
    pub node: NodeId,
    pub cluster_id: String,
    pub data_directory: PathBuf,
    /// On [`Resources::mark_file_system`], and not shared with another node.
    pub mark_directory: PathBuf,
    /// The map from when the node was created. It defines the first membership of an initial node.
    pub initial_map: Arc<ClusterMap>,
    pub wal: WalConfig,
    pub replication: ReplicationConfig,
    pub dispatch: DispatchConfig,
}

/// The table `[tuning.replication]` of a node's configuration file.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicationConfig {
    /// The entries before its checkpoint that each replica keeps in memory, for followers that it
    /// may lead later.
    pub min_log_tail_bytes: u64,
    /// The entries before its checkpoint that a leader keeps for a lagging follower. A follower
    /// that is further behind fetches the checkpoint. By default the leaders share a quarter of the
    /// memory budget. The entries after a checkpoint that a follower fetches can exceed this limit,
    /// within that quarter.
    pub max_log_tail_bytes: Option<u64>,
    /// A leader accepts no proposal while this much is unapplied.
    pub max_unapplied_bytes: u64,
    /// An upper limit on the rate at which one lane fetches checkpoints. By default only the node's
    /// bulk budget limits it, which takes all spare bandwidth. Set it for a link that others share.
    pub transfer_bytes_per_second: Option<u64>,
    /// The disk counts as full below this much free space, which remains for steps and checkpoints.
    pub min_available_bytes: u64,
    /// The longest time between two checkpoints of a group that has new entries.
    #[serde(deserialize_with = "deserialize_duration")]
    pub seal_interval: Duration,
    /// The time for which even an idle lane collects commands. Zero, because an interval adds half of
    /// its length to the median latency. Raise it to save CPU; see journal/shared-commits.md.
    #[serde(deserialize_with = "deserialize_duration")]
    pub min_proposal_interval: Duration,
    /// The longest time for which a loaded lane collects commands before it proposes them.
    #[serde(deserialize_with = "deserialize_duration")]
    pub max_proposal_interval: Duration,
    /// The inputs per second of a lane above which its replicas divide the leaderships of its shards.
    pub max_single_leader_input_rate: u64,
    /// The silence after which a log node's replicas move to other nodes.
    #[serde(deserialize_with = "deserialize_duration")]
    pub dead_node_timeout: Duration,
    /// A fixed silence after which followers replace a leader. With 0, the timeout follows each link's
    /// delays. A fixed one suits only hosts with long pauses; see journal/adaptive-timeouts.md.
    pub election_timeout_ms: u64,
    /// The VMClock device that holds the VM generation counter, if the host has one.
    pub vmclock_path: PathBuf,
}

impl Default for ReplicationConfig {
    fn default() -> Self {
        Self {
            min_log_tail_bytes: 2 << 20,
            max_log_tail_bytes: None,
            max_unapplied_bytes: 16 << 20,
            transfer_bytes_per_second: None,
            min_available_bytes: 256 << 20,
            seal_interval: Duration::from_secs(60),
            min_proposal_interval: Duration::ZERO,
            max_proposal_interval: Duration::from_micros(8192),
            max_single_leader_input_rate: 150_000,
            dead_node_timeout: Duration::from_secs(60),
            election_timeout_ms: 0,
            vmclock_path: "/dev/vmclock0".into(),
        }
    }
}

impl ReplicationConfig {
    pub(crate) fn get_election_policy(&self) -> TimeoutPolicy {
        match self.election_timeout_ms {
            0 => TimeoutPolicy {
                // The first stage, at three quarters, must outlast the interval of the heartbeats.
                min: Duration::from_millis(76),
                initial: Duration::from_millis(300),
                max: Duration::from_millis(400),
                min_outage: Duration::from_millis(600),
                factor: 3,
            },
            timeout_ms => TimeoutPolicy::from_fixed_timeout(Duration::from_millis(timeout_ms)),
        }
    }
}

/// Reports the events of a host that affect a node's marks.
pub trait HostMonitor: Send + Sync {
    /// Returns at a graceful stop whether the marks end with the process, because its container or
    /// its host stops too.
    fn will_lose_marks(&self) -> bool {
        false
    }

    /// Returns whether the process has resumed from a snapshot of its memory.
    fn was_restored(&self) -> bool {
        false
    }
}

/// Everything through which a node reaches the outside, apart from the network and the clocks.
pub struct Resources {
    pub file_system: Arc<dyn FileSystem>,
    /// Must survive a crash of the process, and must never return to an earlier content.
    pub mark_file_system: Arc<dyn FileSystem>,
    pub host: Arc<dyn HostMonitor>,
    pub storage: Storage,
    /// `None` without an archive.
    pub registration: Option<Arc<tailfold_backup::Registration>>,
    /// One for each lane, the metadata lane last.
    pub executors: Vec<Arc<dyn Executor>>,
    pub isolation: Arc<Isolation>,
    /// Must differ at each start, because replica ids and nonces are drawn from it.
    pub seed: u64,
}
