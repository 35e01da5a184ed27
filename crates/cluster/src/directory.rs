//! A cluster directory: the certificate authority and one directory for each node.
//!
//! ```text
//! authority.json    the private keys that sign certificates; no node needs it
//! change.lock       held by the command that creates the cluster or adds a node
//! restore.json      in a restored cluster, the table `[restore]` for the log nodes that are added
//! nodes/NODE_ID/    everything that one node needs, to be copied to its machine
//! nodes/client-0/   the administrator's certificate and token
//! ```

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use tailfold_log::PreparedRestore;
use tailfold_protocol::{
    NodeId, Role,
    access::Grant,
    archive::ArchiveConfig,
    backup::RestoreConfig,
    cluster::{ClusterMap, NodeInfo, Retention},
    placement::assign_initial_placements,
    restore_pause::{DrainPolicy, RestorePhase},
    version::FormatVersion,
};
use tailfold_transport::{
    NodeConfig,
    config::{CLUSTER_MAP_FILE, TOKEN_FILE},
    files::{self, map_file_error},
};

use crate::{
    ClusterError,
    rotation::{AUTHORITY_FILE, Authorities},
};

const LOCK_FILE: &str = "change.lock";
const RESTORE_FILE: &str = "restore.json";
const NODES_DIRECTORY: &str = "nodes";
/// Becomes `NODES_DIRECTORY` when it is complete.
const PARTIAL_DIRECTORY: &str = "nodes.partial";
pub(crate) const ADMIN_CLIENT: NodeId = NodeId::new(Role::Client, 0);
const MAX_SHARD_COUNT: u32 = 4096;
const MAX_LANE_COUNT: u16 = 64;

/// The settings with which a cluster is created.
#[derive(Clone, Debug)]
pub struct ClusterSettings {
    pub shard_count: u32,
    pub lane_count: u16,
    /// A group has fewer replicas while there are fewer log nodes.
    pub replica_count: u8,
    pub retention: Retention,
    pub archive: Option<ArchiveConfig>,
    /// The backup to create the cluster from. It determines `shard_count`.
    pub restore: Option<PreparedRestore>,
    /// Whether a restored cluster processes inputs and timers without waiting for an operator.
    pub skips_restore_pause: bool,
    /// An older version lets nodes of an older release run the cluster.
    pub format_version: FormatVersion,
    /// Makes the nodes accept the variables and settings that inject faults.
    pub permits_fault_injection: bool,
    /// Sets `low_latency` in the configuration of every node and client.
    pub is_low_latency: bool,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        let (retention, archive, restore) = Default::default();
        Self {
            shard_count: 24,
            lane_count: 6,
            replica_count: 3,
            retention,
            archive,
            restore,
            skips_restore_pause: false,
            format_version: FormatVersion::LATEST,
            permits_fault_injection: false,
            is_low_latency: false,
        }
    }
}

/// The identity and the addresses of a node to create.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    pub id: NodeId,
    pub zone: String,
    pub listen_address: String,
    pub advertised_address: String,
    pub metrics_address: Option<std::net::SocketAddr>,
}

impl NodeSpec {
    pub(crate) fn build_config(&self, directory: &Path, cluster_id: &str) -> NodeConfig {
        let mut config =
            NodeConfig::new(directory, cluster_id, self.id, &self.zone, &self.advertised_address);
        config.listen_address.clone_from(&self.listen_address);
        config.metrics_address = self.metrics_address;
        config
    }

    /// Returns the specification of a client, which has no address or zone.
    pub fn new_client(id: NodeId) -> Self {
        let (zone, listen_address, advertised_address, metrics_address) = Default::default();
        Self { id, zone, listen_address, advertised_address, metrics_address }
    }
}

/// An existing cluster directory, with its certificate authorities loaded.
pub struct ClusterDirectory {
    path: PathBuf,
    pub(crate) authorities: Authorities,
}

impl ClusterDirectory {
    pub fn has_cluster(path: &Path) -> bool {
        path.join(NODES_DIRECTORY).is_dir()
    }

    /// Waits until no other command creates nodes in `path`. The result holds the lock.
    pub fn lock_changes(path: &Path) -> Result<File, ClusterError> {
        let path = path.join(LOCK_FILE);
        let file = File::options().create(true).append(true).mode(0o600).open(&path);
        Ok(file
            .and_then(|file| file.lock().map(|()| file))
            .map_err(map_file_error("lock", &path))?)
    }

    /// Creates a cluster of `nodes` and an administrator's client, completely or not at all.
    pub fn create(
        path: &Path,
        settings: &ClusterSettings,
        nodes: &[NodeSpec],
    ) -> Result<Self, ClusterError> {
        let mut map = build_cluster_map(settings, nodes)?;
        files::create_private_directory(path)?;
        let _lock = Self::lock_changes(path)?;
        // An authority can be in use although its node directories have been moved or deleted.
        let has_authority =
            path.join(AUTHORITY_FILE).exists() && !path.join(PARTIAL_DIRECTORY).exists();
        if Self::has_cluster(path) || has_authority {
            return Err(ClusterError::AlreadyExists(path.to_owned()));
        }
        let token = tailfold_client::generate_token();
        map.tokens.insert(
            token.compute_hash(),
            Grant::new_admin("admin").apply_defaults(map.active_version),
        );

        let path = std::path::absolute(path).map_err(map_file_error("create", path))?;
        let partial = path.join(PARTIAL_DIRECTORY);
        if partial.exists() {
            // The interrupted creation may not have written these files.
            let _ = fs::remove_file(path.join(RESTORE_FILE));
            let _ = fs::remove_file(path.join(AUTHORITY_FILE));
            fs::remove_dir_all(&partial).map_err(map_file_error("remove", &partial))?;
        }
        files::create_private_directory(&partial)?;
        let directory =
            Self { authorities: Authorities::generate(settings.permits_fault_injection)?, path };
        directory.authorities.save(&directory.path)?;

        let mut map_files = MapFiles::new(&map);
        let restore = settings.restore.as_ref().map(|restore| restore.config.clone());
        if let Some(restore) = &restore {
            files::write_json(&directory.path.join(RESTORE_FILE), restore)?;
        }
        let stores = ObjectStores { archive: settings.archive.clone(), restore };
        let shared = SharedConfig { stores, is_low_latency: settings.is_low_latency };
        for spec in nodes.iter().chain([&NodeSpec::new_client(ADMIN_CLIENT)]) {
            let config = directory.write_node(&partial, spec, &shared, &mut map_files)?;
            match spec.id.role {
                Role::Log => prepare_data_directory(&config)?,
                Role::Client => files::replace_file(&config.directory.join(TOKEN_FILE), &token.0)?,
                Role::Agent | Role::Gateway => {}
            }
        }
        let nodes_path = directory.path.join(NODES_DIRECTORY);
        fs::rename(&partial, &nodes_path).map_err(map_file_error("create", &nodes_path))?;
        Ok(directory)
    }

    pub fn open(path: &Path) -> Result<Self, ClusterError> {
        if !Self::has_cluster(path) {
            return Err(ClusterError::NotAClusterDirectory(path.to_owned()));
        }
        let path = std::path::absolute(path).map_err(map_file_error("read", path))?;
        Ok(Self { authorities: Authorities::load(&path)?, path })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_node_path(&self, node: NodeId) -> PathBuf {
        self.path.join(NODES_DIRECTORY).join(node.to_string())
    }

    /// Returns the ids of all node and client directories, in order.
    pub fn list_nodes(&self) -> Result<BTreeSet<NodeId>, ClusterError> {
        let path = self.path.join(NODES_DIRECTORY);
        let entries = fs::read_dir(&path).map_err(map_file_error("read", &path))?;
        Ok(entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect())
    }

    pub fn load_node(&self, node: NodeId) -> Result<NodeConfig, ClusterError> {
        Ok(NodeConfig::load(&self.get_node_path(node))?)
    }

    /// Returns an id of `role` that neither this directory nor `map` uses.
    pub fn allocate_id(&self, role: Role, map: &ClusterMap) -> Result<NodeId, ClusterError> {
        let nodes = self.list_nodes()?;
        let used = nodes
            .iter()
            .chain(map.nodes.keys())
            .chain(&map.removed_nodes)
            .filter(|node| node.role == role && !node.is_joined_agent());
        Ok(NodeId::new(role, used.map(|node| node.index + 1).max().unwrap_or(0)))
    }

    /// Writes the directory of a node that joins the running cluster whose map is `map`. A log node
    /// gets the archive of the other log nodes. It never creates a cluster.
    pub fn add_node(&self, spec: &NodeSpec, map: &ClusterMap) -> Result<NodeConfig, ClusterError> {
        let mut log_nodes = map.list_nodes(Role::Log);
        let stores = log_nodes.find_map(|(node, _)| {
            let NodeConfig { archive, restore, .. } = self.load_node(node).ok()?;
            (archive.is_some() || restore.is_some()).then_some(ObjectStores { archive, restore })
        });
        let restore_path = self.path.join(RESTORE_FILE);
        let stores = match stores {
            // The directories of the log nodes have been moved to their machines.
            None if restore_path.exists() => {
                ObjectStores { archive: None, restore: Some(files::read_json(&restore_path)?) }
            }
            stores => stores.unwrap_or_default(),
        };
        let is_low_latency = self.load_node(ADMIN_CLIENT).is_ok_and(|config| config.low_latency);
        let shared = SharedConfig { stores, is_low_latency };
        self.write_node(&self.path.join(NODES_DIRECTORY), spec, &shared, &mut MapFiles::new(map))
    }

    fn write_node(
        &self,
        parent: &Path,
        spec: &NodeSpec,
        SharedConfig { stores, is_low_latency }: &SharedConfig,
        map_files: &mut MapFiles<'_>,
    ) -> Result<NodeConfig, ClusterError> {
        let path = parent.join(spec.id.to_string());
        let mut config = spec.build_config(&path, self.authorities.get_cluster_id());
        config.low_latency = *is_low_latency;
        if spec.id.role == Role::Log {
            (config.archive, config.restore) = (stores.archive.clone(), stores.restore.clone());
        }
        files::create_private_directory(if spec.id.role == Role::Client {
            &path
        } else {
            &config.data_dir
        })?;
        self.authorities.write_trusted_authorities(&config)?;
        self.authorities.issue_identity(&config)?;
        map_files.write_map(&config)?;
        config.save()?;
        Ok(config)
    }
}

/// What a new node has in common with the others.
struct SharedConfig {
    stores: ObjectStores,
    is_low_latency: bool,
}

/// The tables that all log nodes share.
#[derive(Default)]
struct ObjectStores {
    archive: Option<ArchiveConfig>,
    restore: Option<RestoreConfig>,
}

fn prepare_data_directory(config: &NodeConfig) -> Result<(), ClusterError> {
    tailfold_log::prepare_data_directory(config)
        .map_err(|error| ClusterError::Bootstrap { node: config.id, cause: error.to_string() })
}

/// Writes each node's copy of a map.
struct MapFiles<'a> {
    map: &'a ClusterMap,
    /// The first agent's copy. Later agents get hard links, since the size of their copies grows with
    /// the square of their count. Other roles get none, because the Helm chart extracts one node's
    /// directory from an archive of several, which fails for a link to another's file.
    agent_copy: Option<PathBuf>,
}

impl<'a> MapFiles<'a> {
    fn new(map: &'a ClusterMap) -> Self {
        Self { map, agent_copy: None }
    }

    fn write_map(&mut self, config: &NodeConfig) -> Result<(), ClusterError> {
        let path = config.directory.join(CLUSTER_MAP_FILE);
        let role = config.id.role;
        if role != Role::Agent {
            files::write_json(&path, &self.map.clone_for_directory(role))?;
        } else if self.agent_copy.as_ref().is_none_or(|copy| fs::hard_link(copy, &path).is_err()) {
            files::write_json(&path, &self.map.clone_for_directory(role))?;
            self.agent_copy = Some(path);
        }
        Ok(())
    }
}

fn build_cluster_map(
    settings: &ClusterSettings,
    nodes: &[NodeSpec],
) -> Result<ClusterMap, ClusterError> {
    let &ClusterSettings { shard_count, lane_count, replica_count, retention, .. } = settings;
    let refuse_options = |message: String| Err(ClusterError::InvalidOptions(message));
    if !(1..=MAX_SHARD_COUNT).contains(&shard_count) {
        return refuse_options(format!(
            "shard_count={shard_count}, expected 1 to {MAX_SHARD_COUNT}"
        ));
    } else if !(1..=MAX_LANE_COUNT).contains(&lane_count) {
        return refuse_options(format!("lane_count={lane_count}, expected 1 to {MAX_LANE_COUNT}"));
    } else if ![1, 3, 5].contains(&replica_count) {
        return refuse_options(format!("replica_count={replica_count}, expected 1, 3 or 5"));
    } else if retention.audit_horizon.as_secs() == 0 {
        return refuse_options("the audit horizon must be at least 1s".into());
    } else if !nodes.iter().any(|node| node.id.role == Role::Log) {
        return refuse_options("a cluster needs at least one log node".into());
    }
    let mut addresses = BTreeSet::new();
    if let Some(node) = nodes.iter().find(|node| !addresses.insert(&node.advertised_address)) {
        return refuse_options(format!("two nodes have the address {}", node.advertised_address));
    }
    let describe_node = |node: &NodeSpec| {
        let (address, zone) = (node.advertised_address.clone(), node.zone.clone());
        (node.id, NodeInfo { address, zone, is_draining: false })
    };
    let lane_count = u32::from(lane_count).min(shard_count) as u16;
    let mut map = ClusterMap::new(lane_count, replica_count, retention);
    map.active_version = settings.format_version;
    if let Some(PreparedRestore { source_map, config, timer_free_applications, .. }) =
        &settings.restore
    {
        if source_map.shards.len() != shard_count as usize {
            return refuse_options(format!(
                "shard_count={shard_count}, but the backup has {} shards",
                source_map.shards.len()
            ));
        }
        map = map.succeed_map(source_map);
        let phase = if settings.skips_restore_pause {
            RestorePhase::Draining
        } else {
            RestorePhase::Paused
        };
        // Every node is new, and the pause keeps the history only from version 4 on.
        map.active_version = tailfold_protocol::version::FormatVersion::LATEST;
        map.start_restore_pause(config.time, phase);
        map.legal_holds.needs_confirmation = true;
        // `resume --all` still waits for the backlog of an application that can have no message loop.
        let delays_appends = settings.skips_restore_pause;
        let exempt_deployments = (timer_free_applications.iter())
            .filter(|application| delays_appends || application.can_send)
            .map(|application| (application.app, application.latest_deployment))
            .collect();
        let timer_free = timer_free_applications.iter();
        let timer_free_deployments = Some(
            timer_free
                .map(|application| (application.app, application.latest_deployment))
                .collect(),
        );
        map.drain_policy =
            DrainPolicy { delays_appends, exempt_deployments, timer_free_deployments };
        map.origin_cluster_id.get_or_insert_with(|| config.sources[0].cluster_id.clone());
    }
    map.nodes = nodes.iter().map(describe_node).collect();
    assign_initial_placements(&mut map, shard_count);
    Ok(map)
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;

    #[test]
    fn one_of_several_concurrent_creations_succeeds_whole() {
        let (directory, barrier) = (tempfile::tempdir().unwrap(), Barrier::new(8));
        let create_cluster = || {
            let spec = NodeSpec::new_client(NodeId::new(Role::Log, 0));
            let address = "127.0.0.1:7401".to_owned();
            let spec =
                NodeSpec { listen_address: address.clone(), advertised_address: address, ..spec };
            barrier.wait();
            ClusterDirectory::create(directory.path(), &ClusterSettings::default(), &[spec])
        };
        let results = thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(create_cluster)).map(|thread| thread.join().unwrap())
        });
        let is_refused = |result: &&_| matches!(result, Err(ClusterError::AlreadyExists(_)));
        assert_eq!(results.iter().filter(is_refused).count(), 7);
        let created = results.into_iter().flatten().next().unwrap();
        for node in created.list_nodes().unwrap() {
            let cluster_id = created.load_node(node).unwrap().cluster_id;
            assert_eq!(cluster_id, created.authorities.get_cluster_id());
        }
    }
}
