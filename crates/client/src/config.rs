//! The settings of a [`crate::Client`].

use std::{path::Path, time::Duration};

use tailfold_protocol::{Role, access::Token, cluster::ClusterMap, memory::MemoryBudget};
use tailfold_transport::{NodeConfig, TransportError};

/// The administrator's client directory, relative to a cluster directory.
pub const ADMIN_CLIENT_DIRECTORY: &str = "nodes/client-0";

/// The identity, the first addresses and the limits of a client.
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Names the certificates.
    pub node: NodeConfig,
    /// Names the first log nodes to contact. One of them must still be in the cluster.
    pub cluster_map: ClusterMap,
    /// Required with a client certificate. Nodes are authorized by their certificates.
    pub token: Option<Token>,
    /// How long an operation is retried before it fails.
    pub timeout: Duration,
    /// The size of the unacknowledged records at which an application's appends wait, divided among
    /// the shards. Each shard has at least 4 MiB.
    pub max_buffered_bytes: usize,
    /// Bounds the outputs that all subscriptions have received and not yet returned.
    pub subscription_memory: MemoryBudget,
    /// Event-loop threads. More than the cluster's `lane_count` are not used.
    pub thread_count: usize,
    /// The longest time for which appends under load are held to form larger batches.
    pub max_flush_interval: Duration,
    /// After a key conflict, the shard saves no later record of this client's producer session. For
    /// a client with one input whose idempotency keys are line numbers.
    pub stops_at_key_conflict: bool,
    /// Whether `timeout` omits the time for which this process is frozen. It is off for servers, which
    /// would otherwise send a request after its remote caller has given up; see
    /// journal/ambiguous-requests.md. The command line sets it.
    pub omits_freezes: bool,
}

impl ClientConfig {
    /// Loads a client directory, its `node.toml`, or the administrator's client of a directory
    /// that `init` or `dev` created.
    pub fn load(path: &Path) -> Result<Self, TransportError> {
        let admin_directory = path.join(ADMIN_CLIENT_DIRECTORY);
        let path = if admin_directory.is_dir() { &admin_directory } else { path };
        Self::from_node(&NodeConfig::load(path)?)
    }

    /// Uses the identity of `node`, and its token file if it has one.
    pub fn from_node(node: &NodeConfig) -> Result<Self, TransportError> {
        let has_token = node.id.role == Role::Client
            && node.directory.join(tailfold_transport::config::TOKEN_FILE).exists();
        Ok(Self {
            node: node.clone(),
            cluster_map: node.load_cluster_map()?,
            token: has_token.then(|| node.load_token()).transpose()?,
            timeout: crate::core::DEFAULT_TIMEOUT,
            max_buffered_bytes: 128 << 20,
            subscription_memory: MemoryBudget::new(256 << 20),
            thread_count: 1,
            max_flush_interval: crate::core::DEFAULT_MAX_FLUSH_INTERVAL,
            stops_at_key_conflict: false,
            omits_freezes: false,
        })
    }
}
