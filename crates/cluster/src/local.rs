//! A cluster with one process for each node on this machine. All methods block.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{File, TryLockError},
    path::{Path, PathBuf},
    process::ExitStatus,
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tailfold_client::{Client, ClientConfig, block_on};
use tailfold_protocol::{NodeId, Role, access::Token};
use tailfold_transport::{
    NodeConfig,
    files::{self, map_file_error},
};

use crate::{
    ClusterDirectory, ClusterError, LocalOptions, PortAllocator,
    layout::{assign_metrics_ports, move_nodes, override_gateway_addresses},
    process::NodeProcess,
    readiness::{PROBE_TIMEOUT, probe_groups, probe_node},
};

const CLUSTER_FILE: &str = "cluster.json";
const LOG_TAIL_LINES: usize = 12;
const READY_TIMEOUT: Duration = Duration::from_secs(120);
/// A node that has not exited this long after SIGTERM is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The content of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    /// The first gateway. Empty if there is none.
    pub url: String,
    /// `HOST:PORT` of the first gateway, which serves Kafka clients on its HTTP port.
    #[serde(default)]
    pub kafka_address: String,
    pub token: Token,
    pub nodes: Vec<NodeEntry>,
}

/// One node in `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: NodeId,
    pub role: Role,
    pub pid: u32,
    pub data_dir: PathBuf,
    /// Restarts the node.
    pub argv: Vec<String>,
    pub address: String,
    pub zone: String,
    pub metrics_address: Option<std::net::SocketAddr>,
    pub log_file: PathBuf,
}

/// Dropping it kills the nodes. It never restarts a node by itself.
pub struct LocalCluster {
    directory: ClusterDirectory,
    options: LocalOptions,
    client_config: ClientConfig,
    nodes: BTreeMap<NodeId, NodeProcess>,
    ports: PortAllocator,
    directory_lock: File,
}

impl LocalCluster {
    /// Opens the cluster, starts all nodes and waits until it serves requests.
    pub fn start(path: &Path, options: LocalOptions) -> Result<Self, ClusterError> {
        let mut cluster = Self::open(path, options)?;
        cluster.start_nodes()?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// Creates the cluster in `path`, or opens the one there, without starting it. An existing
    /// cluster keeps its nodes, its settings other than `is_low_latency`, and its ports unless
    /// `options.base_port` differs.
    pub fn open(path: &Path, options: LocalOptions) -> Result<Self, ClusterError> {
        tailfold_transport::raise_file_limit();
        files::create_private_directory(path)?;
        let lock = File::open(path).map_err(map_file_error("open", path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ClusterError::AlreadyRunning(path.to_owned()),
            TryLockError::Error(error) => map_file_error("lock", path)(error).into(),
        })?;
        // Its pids are out of date, and its presence means that the cluster is ready.
        let _ = std::fs::remove_file(path.join(CLUSTER_FILE));
        let mut ports = PortAllocator::new(options.base_port);
        let is_new = !ClusterDirectory::has_cluster(path);
        let directory = if is_new {
            let settings = crate::ClusterSettings {
                permits_fault_injection: true,
                ..options.settings.clone()
            };
            ClusterDirectory::create(path, &settings, &options.plan_nodes(&mut ports)?)?
        } else {
            ClusterDirectory::open(path)?
        };
        let configs = directory.list_nodes()?.into_iter().map(|node| directory.load_node(node));
        let mut configs = configs.collect::<Result<Vec<_>, _>>()?;
        // Local copies of these nodes would have the identities of the running ones.
        let mut log_nodes = configs.iter().filter(|config| config.id.role == Role::Log);
        if !log_nodes.any(has_loopback_address) {
            return Err(ClusterError::NotLocal(path.to_owned()));
        }
        if let Some(port) = options.base_port.filter(|_| !is_new) {
            let first =
                configs.iter().min_by_key(|config| (config.id.role != Role::Gateway, config.id));
            if first.is_some_and(|config| config.listen_address != format!("127.0.0.1:{port}")) {
                move_nodes(&mut configs, &mut ports)?;
            }
        }
        let is_low_latency = options.settings.is_low_latency;
        for config in configs.iter_mut().filter(|config| config.low_latency != is_low_latency) {
            config.low_latency = is_low_latency;
            config.save()?;
        }
        configs.iter().for_each(|config| ports.exclude_address(&config.listen_address));
        override_gateway_addresses(&mut configs)?;
        assign_metrics_ports(&mut configs, options.metrics_nodes_per_role, &mut ports)?;
        let nodes = configs.into_iter().filter(|config| config.id.role != Role::Client);
        Ok(Self {
            nodes: nodes.map(|config| (config.id, NodeProcess::new(config))).collect(),
            client_config: ClientConfig::load(directory.get_path())?,
            directory,
            options,
            ports,
            directory_lock: lock,
        })
    }

    /// Fails if `path` holds a local cluster whose log nodes have never run there, unless its archive
    /// shows that the cluster is new. Reads the archive with this process's credentials. Blocks.
    pub fn refuse_installed_cluster(path: &Path) -> Result<(), ClusterError> {
        if !ClusterDirectory::has_cluster(path) {
            return Ok(());
        }
        let directory = ClusterDirectory::open(path)?;
        let nodes = directory.list_nodes()?.into_iter().filter(|node| node.role == Role::Log);
        let configs = nodes.map(|node| directory.load_node(node)).collect::<Result<Vec<_>, _>>()?;
        let has_run = |config: &NodeConfig| {
            let default_directory = config.data_dir.join(tailfold_log::WAL_DIRECTORY);
            config.wal_dir.as_ref().unwrap_or(&default_directory).exists()
        };
        if configs.iter().any(has_run) || !configs.iter().any(has_loopback_address) {
            return Ok(());
        }
        match configs.iter().find(|config| config.archive.is_some()).map(tailfold_log::has_backup) {
            None | Some(Ok(false)) => Ok(()),
            Some(Ok(true)) => Err(ClusterError::InstalledElsewhere(path.to_owned())),
            Some(Err(error)) => Err(ClusterError::UnreadableArchive {
                directory: path.to_owned(),
                cause: error.to_string(),
            }),
        }
    }

    pub fn get_directory(&self) -> &ClusterDirectory {
        &self.directory
    }

    /// Returns the configuration of a client with the administrator's token.
    pub fn get_client_config(&self) -> ClientConfig {
        let mut config = self.client_config.clone();
        // Clients update the file when the log nodes change.
        config.cluster_map = config.node.load_cluster_map().unwrap_or(config.cluster_map);
        config
    }

    pub fn get_token(&self) -> Token {
        self.client_config.token.clone().unwrap_or(Token(String::new()))
    }

    /// Returns the URL of the first gateway, or an empty string if there is none.
    pub fn get_url(&self) -> String {
        let gateway = self.nodes.values().find(|node| node.config.id.role == Role::Gateway);
        gateway.map(|node| format!("http://{}", node.config.listen_address)).unwrap_or_default()
    }

    pub fn get_kafka_address(&self) -> String {
        self.get_url().trim_start_matches("http://").to_owned()
    }

    pub fn list_nodes(&self, role: Role) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|node| node.role == role).collect()
    }

    /// Returns the nodes whose exit has not been observed, with their pids.
    pub fn list_pids(&self) -> Vec<(NodeId, u32)> {
        self.nodes.iter().filter_map(|(id, node)| Some((*id, node.get_pid()?))).collect()
    }

    pub fn get_config(&self, node: NodeId) -> Result<&NodeConfig, ClusterError> {
        Ok(&self.get_node(node)?.config)
    }

    /// Returns the file that receives the node's stderr.
    pub fn get_log_path(&self, node: NodeId) -> Result<PathBuf, ClusterError> {
        Ok(self.get_node(node)?.get_log_path())
    }

    /// Returns the last `line_count` lines that `node` wrote to stderr.
    pub fn read_log_tail(&self, node: NodeId, line_count: usize) -> Result<String, ClusterError> {
        Ok(self.get_node(node)?.read_log_tail(line_count))
    }

    /// Changes a node's configuration file. The change takes effect when the node starts.
    pub fn update_config(
        &mut self,
        node: NodeId,
        update: impl FnOnce(&mut NodeConfig),
    ) -> Result<(), ClusterError> {
        let config = &mut self.get_node_mut(node)?.config;
        update(config);
        Ok(config.save()?)
    }

    /// Sets the executable of the node's next start. `None` selects the cluster's.
    pub fn set_binary(
        &mut self,
        node: NodeId,
        binary: Option<PathBuf>,
    ) -> Result<(), ClusterError> {
        self.get_node_mut(node).map(|process| process.binary = binary)
    }

    fn get_node(&self, node: NodeId) -> Result<&NodeProcess, ClusterError> {
        self.nodes.get(&node).ok_or(ClusterError::UnknownNode(node))
    }

    fn get_node_mut(&mut self, node: NodeId) -> Result<&mut NodeProcess, ClusterError> {
        self.nodes.get_mut(&node).ok_or(ClusterError::UnknownNode(node))
    }

    /// Starts every node that is not running.
    pub fn start_nodes(&mut self) -> Result<(), ClusterError> {
        let stopped = self.nodes.values().filter(|node| node.get_pid().is_none());
        let stopped: Vec<_> = stopped.map(|node| node.config.id).collect();
        stopped.into_iter().try_for_each(|node| self.start_node(node, &[]))
    }

    /// Starts `node` with additional `environment` variables. Kills it first if it is running.
    pub fn start_node(
        &mut self,
        node: NodeId,
        environment: &[(&str, &str)],
    ) -> Result<(), ClusterError> {
        // The gateways share a quarter of the default budget, and each other role half of it.
        let role_divisor = if node.role == Role::Gateway { 4 } else { 2 };
        let divisor = (role_divisor * self.list_nodes(node.role).len()).to_string();
        let divisor = (tailfold_transport::RESOURCE_DIVISOR_VARIABLE, divisor.as_str());
        let added = environment
            .iter()
            .chain([&divisor])
            .map(|(name, value)| (OsString::from(name), value.into()));
        let environment = self.options.environment.iter().cloned().chain(added);
        let process = self.nodes.get_mut(&node).ok_or(ClusterError::UnknownNode(node))?;
        let core = self.options.agent_cores.get(node.index as usize);
        let core = core.copied().filter(|_| node.role == Role::Agent);
        process.start_process(&self.options.binary, environment, core)
    }

    /// Creates a node, registers it in the running cluster and starts it.
    pub fn add_node(&mut self, role: Role) -> Result<NodeId, ClusterError> {
        let client = Client::start(self.get_client_config())?;
        let id = self.directory.allocate_id(role, &*block_on(client.fetch_cluster_map())?)?;
        let spec = self.options.plan_node(id, &mut self.ports)?;
        let map = block_on(client.register_node(id, &spec.advertised_address, &spec.zone))?;
        let mut config = self.directory.add_node(&spec, &map)?;
        config.address_overrides.clone_from(&self.client_config.node.address_overrides);
        // Only log nodes dial agents, so the client has no address of a moved one.
        for NodeProcess { config: peer, .. } in self.nodes.values() {
            if (role, peer.id.role) == (Role::Log, Role::Agent)
                && peer.listen_address != peer.advertised_address
            {
                config.address_overrides.insert(peer.id, peer.listen_address.clone());
            }
        }
        config.save()?;
        let nodes_per_role = self.options.metrics_nodes_per_role;
        assign_metrics_ports(std::slice::from_mut(&mut config), nodes_per_role, &mut self.ports)?;
        self.nodes.insert(id, NodeProcess::new(config));
        self.start_node(id, &[])?;
        Ok(id)
    }

    pub fn signal_node(&self, node: NodeId, signal: Signal) -> Result<(), ClusterError> {
        self.get_node(node)?.send_signal(signal)
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_node(&mut self, node: NodeId) -> Result<(), ClusterError> {
        self.get_node_mut(node).map(NodeProcess::kill_process)
    }

    /// Sends SIGKILL to all nodes at once and waits for their exits.
    pub fn kill_nodes(&mut self) {
        self.nodes.values().for_each(|node| drop(node.send_signal(Signal::KILL)));
        self.nodes.values_mut().for_each(NodeProcess::kill_process);
    }

    /// Stops `node` gracefully and waits for its exit.
    pub fn stop_node(&mut self, node: NodeId) -> Result<(), ClusterError> {
        self.get_node_mut(node).map(|process| stop_processes(vec![process]))
    }

    /// Stops all nodes gracefully, the log nodes last, and waits for their exits.
    pub fn stop_nodes(&mut self) {
        let _ = std::fs::remove_file(self.directory.get_path().join(CLUSTER_FILE));
        let (log_nodes, other_nodes) =
            self.nodes.values_mut().partition(|node| node.config.id.role == Role::Log);
        stop_processes(other_nodes);
        stop_processes(log_nodes);
    }

    /// Returns the nodes that have exited since the last call, other than through this type.
    pub fn reap_exited_nodes(&mut self) -> Vec<(NodeId, ExitStatus)> {
        self.nodes.iter_mut().filter_map(|(id, node)| Some((*id, node.reap_process()?))).collect()
    }

    /// Waits until every running node listens and every group has a leader, then writes
    /// `cluster.json`. Fails as soon as a node exits.
    pub fn wait_until_ready(&mut self) -> Result<(), ClusterError> {
        self.wait_until_serving()?;
        self.write_cluster_file()
    }

    /// Like [`Self::wait_until_ready`], but does not write `cluster.json`.
    pub fn wait_until_serving(&mut self) -> Result<(), ClusterError> {
        let deadline = Instant::now() + READY_TIMEOUT;
        let client = Client::start(self.get_client_config())?.with_timeout(PROBE_TIMEOUT);
        let mut unready_nodes: Vec<_> = self.list_pids().into_iter().map(|(id, _)| id).collect();
        loop {
            if let Some((node, status)) = self.reap_exited_nodes().pop() {
                let log_tail = self.nodes[&node].read_log_tail(LOG_TAIL_LINES);
                return Err(ClusterError::NodeExited { node, status, log_tail });
            }
            // The probe also refreshes the map; one that a log node has stored can be out of date.
            let mut cause = probe_groups(&client).err().map(|error| error.to_string());
            // The log nodes refuse a removed gateway.
            for node in client
                .get_cluster_map()
                .removed_nodes
                .iter()
                .filter(|node| node.role == Role::Gateway)
            {
                self.nodes.remove(node).iter_mut().for_each(NodeProcess::kill_process);
            }
            unready_nodes.retain(|node| {
                let result =
                    self.nodes.get(node).map_or(Ok(()), |process| probe_node(&process.config));
                result
                    .inspect_err(|error| _ = cause.get_or_insert(format!("{node}: {error}")))
                    .is_err()
            });
            match cause {
                None => return Ok(()),
                Some(cause) if Instant::now() >= deadline => {
                    let directory = self.directory.get_path().to_owned();
                    return Err(ClusterError::NotReady { directory, cause });
                }
                Some(_) => sleep(POLL_INTERVAL),
            }
        }
    }

    /// Describes the nodes that were started at least once.
    pub fn describe_cluster(&self) -> ClusterFile {
        let describe_node = |node: &NodeProcess| NodeEntry {
            id: node.config.id,
            role: node.config.id.role,
            pid: node.last_pid,
            data_dir: node.config.data_dir.clone(),
            argv: node
                .build_argv(&self.options.binary)
                .map(|text| text.display().to_string())
                .into(),
            address: node.config.listen_address.clone(),
            zone: node.config.zone.clone(),
            metrics_address: node.config.metrics_address,
            log_file: node.get_log_path(),
        };
        let nodes = self.nodes.values().filter(|node| node.last_pid != 0).map(describe_node);
        ClusterFile {
            url: self.get_url(),
            kafka_address: self.get_kafka_address(),
            token: self.get_token(),
            nodes: nodes.collect(),
        }
    }

    /// Writes `cluster.json`, whose presence means that the cluster is ready.
    pub fn write_cluster_file(&self) -> Result<(), ClusterError> {
        let path = self.directory.get_path().join(CLUSTER_FILE);
        Ok(files::write_json(&path, &self.describe_cluster())?)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_nodes();
        // Closing the file would not release the lock while a child that another thread has forked
        // still holds a copy of the descriptor.
        let _ = self.directory_lock.unlock();
    }
}

fn has_loopback_address(config: &NodeConfig) -> bool {
    [&config.listen_address, &config.advertised_address].into_iter().any(|address| {
        address.parse::<std::net::SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    })
}

fn stop_processes(mut processes: Vec<&mut NodeProcess>) {
    // SIGCONT lets a frozen node handle the SIGTERM.
    processes.retain(|process| {
        [Signal::TERM, Signal::CONT].iter().all(|signal| process.send_signal(*signal).is_ok())
    });
    let deadline = Instant::now() + STOP_TIMEOUT;
    while !processes.is_empty() && Instant::now() < deadline {
        sleep(POLL_INTERVAL);
        processes.retain_mut(|process| process.reap_process().is_none());
    }
    processes.into_iter().for_each(NodeProcess::kill_process);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_cluster_reopens_while_a_copy_of_its_lock_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let open_cluster = || LocalCluster::open(directory.path(), LocalOptions::new("tailfold"));
        let cluster = open_cluster().unwrap();
        assert!(matches!(open_cluster(), Err(ClusterError::AlreadyRunning(_))));
        // A forked child holds such a copy until its exec.
        let _descriptor_copy = cluster.directory_lock.try_clone().unwrap();
        drop(cluster);
        open_cluster().unwrap();
    }

    #[test]
    fn low_latency_reaches_every_node_until_the_cluster_reopens_without_it() {
        let directory = tempfile::tempdir().unwrap();
        for (index, is_low_latency) in [(100, true), (101, false), (102, true)] {
            let mut options = LocalOptions::new("tailfold");
            options.settings.is_low_latency = is_low_latency;
            let cluster = LocalCluster::open(directory.path(), options).unwrap();
            let spec = crate::NodeSpec::new_client(NodeId::new(Role::Client, index));
            cluster.directory.add_node(&spec, &cluster.client_config.cluster_map).unwrap();
            for node in cluster.directory.list_nodes().unwrap() {
                let config = cluster.directory.load_node(node).unwrap();
                assert_eq!(config.low_latency, is_low_latency, "node={node}");
            }
            let join_file = crate::JoinFile::create(&cluster.directory).unwrap();
            let spec = crate::NodeSpec::new_client(crate::JoinFile::compute_agent_id("host:1"));
            let joined = join_file.write_node(tempfile::tempdir().unwrap().path(), &spec).unwrap();
            assert_eq!(joined.low_latency, is_low_latency);
        }
    }
}
