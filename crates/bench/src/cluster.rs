//! A local cluster with the means to inject faults, and the addresses of any cluster.
//!
//! Methods that wait for a process block their thread, so they need a multi-threaded runtime.

use std::{
    collections::BTreeSet,
    fmt::Write,
    fs,
    net::SocketAddr,
    os::fd::AsFd,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, PidfdFlags, WaitId, WaitIdOptions, pidfd_open, waitid};
use tailfold_client::{Client, ClientConfig};
use tailfold_cluster::{LocalCluster, LocalOptions, Signal};
use tailfold_protocol::{
    AppId, NodeId, Role, access::Token, archive::ArchiveConfig, cluster::NodeInfo,
    deployment::GuestLimits, fault::FaultAction, release::ReleaseOptions, version::FormatVersion,
};
use tailfold_runtime::{Runtime, RuntimeConfig};
use tempfile::TempDir;
use tokio::task::block_in_place;

use crate::{
    cores::CoreList,
    faults::{proxy::ProxyNetwork, throttle::Throttle},
    gateway_client::GatewayClient,
    guests::Guest,
    http_connection::HttpConnection,
    load::options::ClusterOptions,
};

/// How long the load retries a request. It outlasts any outage that a run should survive.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(300);
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
const LOG_TAIL_LINES: usize = 15;

/// What a client needs to reach a cluster.
#[derive(Clone)]
pub struct ClusterAccess {
    pub client_config: ClientConfig,
    pub gateway_urls: Vec<String>,
    /// The path from which `client_config` was loaded.
    pub directory: PathBuf,
}

impl ClusterAccess {
    pub async fn connect_client(
        &self,
        thread_count: usize,
        timeout: Duration,
    ) -> anyhow::Result<Client> {
        let config = ClientConfig { thread_count, timeout, ..self.client_config.clone() };
        Client::connect(config).await.context("cannot connect to the cluster")
    }

    pub fn connect_gateway(
        &self,
        index: usize,
        app_name: &str,
        timeout: Duration,
    ) -> anyhow::Result<GatewayClient> {
        let (url, token) = self.get_gateway(index)?;
        Ok(GatewayClient::new(url, token.clone(), app_name, timeout)?)
    }

    /// The connection, which is to the first gateway, opens with its first request.
    pub fn create_http_connection(&self) -> anyhow::Result<HttpConnection> {
        let (url, token) = self.get_gateway(0)?;
        let parsed =
            reqwest::Url::parse(url).ok().filter(|url| (url.scheme(), url.path()) == ("http", "/"));
        let address = parsed
            .and_then(|url| Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?)));
        let address =
            address.with_context(|| format!("--gateway must be http://HOST:PORT, not {url}"))?;
        Ok(HttpConnection::new(&address, token, CLIENT_TIMEOUT))
    }

    fn get_gateway(&self, index: usize) -> anyhow::Result<(&str, &Token)> {
        let url = self.gateway_urls.get(index).context("HTTP requests need --gateway")?;
        Ok((url, self.client_config.token.as_ref().context("HTTP requests need a token")?))
    }
}

/// Has no effect if the guest is already deployed.
pub async fn deploy_guest(client: &Client, guest: Guest) -> anyhow::Result<AppId> {
    deploy_module(client, guest.get_app_name(), &guest.build_module(0, 0), guest.get_limits()).await
}

/// Has no effect if `source` is the application's latest module. Some loads exceed a limit on
/// purpose, so such an input is rejected and pauses nothing.
pub async fn deploy_module(
    client: &Client,
    app_name: &str,
    source: &[u8],
    limits: GuestLimits,
) -> anyhow::Result<AppId> {
    release_module(client, app_name, source, limits, ReleaseOptions::default()).await
}

/// Like [`deploy_module`], with `options`.
pub(crate) async fn release_module(
    client: &Client,
    app_name: &str,
    source: &[u8],
    limits: GuestLimits,
    mut options: ReleaseOptions,
) -> anyhow::Result<AppId> {
    let module = block_in_place(|| {
        anyhow::Ok(Runtime::new(RuntimeConfig::default())?.prepare_module(source, &limits)?)
    })?;
    options.fault_policy.on_limit = Some(FaultAction::Reject);
    let deployment =
        client.release_module(app_name, module.bytes, module.source_hash, limits, options, None);
    Ok(deployment.await.context("cannot deploy the guest")?.0)
}

/// Fault support that has a cost, so a benchmark enables it only when it needs it.
#[derive(Clone, Copy, Default)]
pub struct FaultRequirements {
    pub has_proxies: bool,
    pub has_disk_faults: bool,
}

/// The content of a node's `TAILFOLD_DISK_FAULT_FILE`.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct DiskFault {
    pub write_delay_ms: u64,
    pub stall: Option<PeriodicStall>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub available_bytes: Option<u64>,
    pub fail_sync: bool,
}

/// A stall starts whenever the Unix time plus `phase_ms` is a multiple of `period_ms`.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct PeriodicStall {
    pub length_ms: u64,
    pub period_ms: u64,
    pub phase_ms: u64,
}

impl PeriodicStall {
    pub fn with_random_phase(self) -> Self {
        Self { phase_ms: rand::random_range(..self.period_ms), ..self }
    }
}

/// Dropping it kills the nodes and deletes a temporary directory.
pub struct ManagedCluster {
    pub network: ProxyNetwork,
    pub throttle: Throttle,
    /// The cores of `--agent-cores`, or 0.
    pub agent_core_count: usize,
    local: Mutex<LocalCluster>,
    client_config: ClientConfig,
    requirements: FaultRequirements,
    expected_exits: Mutex<BTreeSet<NodeId>>,
    _temporary_directory: Option<TempDir>,
}

impl ManagedCluster {
    pub async fn start(
        binary: &Path,
        options: &ClusterOptions,
        requirements: FaultRequirements,
    ) -> anyhow::Result<Self> {
        let (path, temporary_directory) = match &options.data_dir {
            Some(path) => (path.clone(), None),
            None => {
                let directory = tempfile::Builder::new().prefix("tailfold-bench-").tempdir()?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        let is_used = fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!is_used, "--data-dir {} is not empty", path.display());
        let agent_cores = options.agent_cores.as_ref().map_or(&[][..], CoreList::as_slice);
        ensure!(
            agent_cores.is_empty() || options.get_agent_count() as usize <= agent_cores.len(),
            "--agents {} exceeds the {} cores of --agent-cores",
            options.get_agent_count(),
            agent_cores.len()
        );
        options.agent_cores.iter().try_for_each(CoreList::reserve_cores)?;
        let mut local_options =
            LocalOptions { agent_cores: agent_cores.to_vec(), ..options.to_local_options(binary) };
        if options.has_all_metrics {
            local_options.metrics_nodes_per_role = u32::MAX;
        }
        let mut local = LocalCluster::open(&path, local_options)?;
        let mut client_config = local.get_client_config();
        let nodes =
            [Role::Log, Role::Agent, Role::Gateway].map(|role| local.list_nodes(role)).concat();

        let mut network = ProxyNetwork::default();
        let mut add_proxies = |client: NodeId| {
            let servers = client_config.cluster_map.nodes.iter().filter(|(server, _)| {
                let is_dialed = server.role == Role::Log
                    || (server.role, client.role) == (Role::Agent, Role::Log);
                requirements.has_proxies && is_dialed && **server != client
            });
            let add_proxy = |(server, info): (&NodeId, &NodeInfo)| {
                Ok((*server, network.add_proxy(client, *server, info.address.clone())?.to_string()))
            };
            servers.map(add_proxy).collect::<anyhow::Result<_>>()
        };
        for &node in &nodes {
            let address_overrides = add_proxies(node)?;
            local.set_binary(node, options.upgrade_from.clone())?;
            local.update_config(node, |config| {
                config.address_overrides = address_overrides;
                for tuning in &options.tuning {
                    config.set_tuning(&tuning.section, &tuning.name, tuning.value.clone());
                }
            })?;
        }
        client_config.node.address_overrides = add_proxies(client_config.node.id)?;

        let local = Mutex::new(local);
        let cluster = Self {
            network,
            throttle: Throttle::default(),
            agent_core_count: agent_cores.len(),
            local,
            client_config,
            requirements,
            expected_exits: Mutex::default(),
            _temporary_directory: temporary_directory,
        };
        cluster.start_nodes(&nodes)?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    pub fn get_access(&self) -> ClusterAccess {
        let nodes = self.local.lock().describe_cluster().nodes;
        let gateways = nodes.iter().filter(|node| node.role == Role::Gateway);
        let gateway_urls = gateways.map(|node| format!("http://{}", node.address)).collect();
        ClusterAccess {
            client_config: self.client_config.clone(),
            gateway_urls,
            directory: self.get_path(),
        }
    }

    pub fn get_path(&self) -> PathBuf {
        self.local.lock().get_directory().get_path().to_owned()
    }

    /// Creates, registers and starts a node. Its connections use no proxy.
    pub fn add_node(&self, role: Role) -> anyhow::Result<NodeId> {
        let node = block_in_place(|| self.local.lock().add_node(role))?;
        self.attach_throttle(node)?;
        Ok(node)
    }

    pub fn list_nodes(&self, role: Role) -> Vec<NodeId> {
        self.local.lock().list_nodes(role)
    }

    /// Returns each running node with its pid.
    pub fn list_pids(&self) -> Vec<(NodeId, u32)> {
        self.local.lock().list_pids()
    }

    /// Returns the role and the pid of each running node.
    pub fn list_processes(&self) -> Vec<(Role, u32)> {
        self.list_pids().into_iter().map(|(node, pid)| (node.role, pid)).collect()
    }

    pub fn get_data_directory(&self, node: NodeId) -> anyhow::Result<PathBuf> {
        Ok(self.local.lock().get_config(node)?.data_dir.clone())
    }

    pub fn get_metrics_address(&self, node: NodeId) -> Option<SocketAddr> {
        self.local.lock().get_config(node).ok()?.metrics_address
    }

    /// Returns the Prometheus metrics of `node`.
    pub async fn fetch_metrics(&self, node: NodeId) -> anyhow::Result<String> {
        let Some(address) = self.get_metrics_address(node) else {
            bail!("{node} has no metrics_address");
        };
        let url = format!("http://{address}/metrics");
        let request = reqwest::Client::builder().no_proxy().build()?.get(url);
        Ok(request.send().await?.error_for_status()?.text().await?)
    }

    pub fn measure_disk_bytes(&self) -> u64 {
        let directories =
            self.list_nodes(Role::Log).into_iter().flat_map(|node| self.get_data_directory(node));
        let files = directories
            .flat_map(walkdir::WalkDir::new)
            .flatten()
            .flat_map(|entry| entry.metadata());
        files.filter(fs::Metadata::is_file).map(|metadata| metadata.len()).sum()
    }

    pub fn start_nodes(&self, nodes: &[NodeId]) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| self.start_node_with_clock_offset(*node, 0))
    }

    pub fn start_node_with_clock_offset(&self, node: NodeId, offset_s: i64) -> anyhow::Result<()> {
        let offset_s = offset_s.to_string();
        let fault_path = self.get_disk_fault_path(node)?;
        let mut environment = Vec::new();
        if offset_s != "0" {
            environment.push(("TAILFOLD_CLOCK_OFFSET_S", offset_s.as_str()));
        }
        if self.requirements.has_disk_faults {
            environment.push((
                "TAILFOLD_DISK_FAULT_FILE",
                fault_path.to_str().context("the path is not UTF-8")?,
            ));
        }
        block_in_place(|| self.local.lock().start_node(node, &environment))?;
        self.attach_throttle(node)
    }

    fn attach_throttle(&self, node: NodeId) -> anyhow::Result<()> {
        // The lock keeps the process from being reaped.
        let local = self.local.lock();
        let process = local.list_pids().into_iter().find(|(other, _)| *other == node);
        Ok(process.map_or(Ok(()), |(_, pid)| self.throttle.attach_process(node, pid))?)
    }

    /// Waits until every running node listens and every group has a leader.
    pub fn wait_until_ready(&self) -> anyhow::Result<()> {
        Ok(block_in_place(|| self.local.lock().wait_until_ready())?)
    }

    pub fn signal_nodes(&self, nodes: &[NodeId], signal: Signal) -> anyhow::Result<()> {
        nodes.iter().for_each(|node| self.throttle.set_frozen(*node, signal == Signal::STOP));
        let local = self.local.lock();
        Ok(nodes.iter().try_for_each(|node| local.signal_node(*node, signal))?)
    }

    pub async fn freeze_nodes(&self, nodes: &[NodeId], duration: Duration) -> anyhow::Result<()> {
        self.signal_nodes(nodes, Signal::STOP)?;
        tokio::time::sleep(duration).await;
        self.signal_nodes(nodes, Signal::CONT)
    }

    /// Sends SIGKILL to all of `nodes` at once and waits for their exits.
    pub fn kill_nodes(&self, nodes: &[NodeId]) -> anyhow::Result<()> {
        self.signal_nodes(nodes, Signal::KILL)?;
        Ok(block_in_place(|| nodes.iter().try_for_each(|node| self.local.lock().kill_node(*node)))?)
    }

    /// Sends SIGTERM to `node` and waits for its exit.
    pub fn stop_node(&self, node: NodeId) -> anyhow::Result<()> {
        Ok(block_in_place(|| self.local.lock().stop_node(node))?)
    }

    /// Stops `node` with SIGTERM and starts it again.
    pub fn restart_node(&self, node: NodeId) -> anyhow::Result<()> {
        self.stop_node(node)?;
        self.start_nodes(&[node])
    }

    /// Like [`Self::restart_node`], but lets the caller's other futures run while the node stops.
    pub async fn restart_node_concurrently(&self, node: NodeId) -> anyhow::Result<()> {
        let process = self.list_pids().into_iter().find(|(other, _)| *other == node);
        let pid = process.and_then(|(_, pid)| Pid::from_raw(pid as i32));
        let descriptor = pidfd_open(pid.context("the node is not running")?, PidfdFlags::empty())?;
        self.expect_exit(node);
        self.signal_nodes(&[node], Signal::TERM)?;
        // A node that has not exited by then is killed by its next start.
        let deadline = Instant::now() + STOP_TIMEOUT;
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        while matches!(waitid(WaitId::PidFd(descriptor.as_fd()), options), Ok(None))
            && Instant::now() < deadline
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        self.expected_exits.lock().remove(&node);
        self.start_nodes(&[node])
    }

    /// Restarts `node` with `binary`, or with the cluster's own executable if that is `None`.
    pub fn replace_binary(&self, node: NodeId, binary: Option<&Path>) -> anyhow::Result<()> {
        self.local.lock().set_binary(node, binary.map(Path::to_owned))?;
        self.restart_node(node)
    }

    pub fn set_disk_fault(&self, node: NodeId, fault: DiskFault) -> anyhow::Result<()> {
        ensure!(self.requirements.has_disk_faults, "the cluster was started without disk faults");
        Ok(tailfold_transport::files::write_json(&self.get_disk_fault_path(node)?, &fault)?)
    }

    fn get_disk_fault_path(&self, node: NodeId) -> anyhow::Result<PathBuf> {
        Ok(self.local.lock().get_config(node)?.directory.join("disk-fault.json"))
    }

    /// Returns the last lines that `node` wrote to stderr.
    pub fn read_log_tail(&self, node: NodeId, line_count: usize) -> String {
        self.local.lock().read_log_tail(node, line_count).unwrap_or_default()
    }

    /// Makes [`Self::supervise_nodes`] accept the next exit of `node`.
    pub fn expect_exit(&self, node: NodeId) {
        self.expected_exits.lock().insert(node);
    }

    /// Returns false once the node was killed or [`Self::supervise_nodes`] has seen its exit.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.local.lock().list_pids().iter().any(|(running, _)| *running == node)
    }

    /// Waits until a node exits unexpectedly, and returns a description.
    async fn wait_for_exit(&self) -> String {
        loop {
            let mut exits = self.local.lock().reap_exited_nodes();
            exits.retain(|(node, _)| !self.expected_exits.lock().remove(node));
            let mut description = String::new();
            for (node, status) in &exits {
                let log_tail = self.read_log_tail(*node, LOG_TAIL_LINES);
                writeln!(description, "{node} exited with {status}:\n{log_tail}")
                    .expect("a String accepts every write");
            }
            if !exits.is_empty() {
                return description;
            }
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    /// Runs `work`, and fails as soon as a node exits by itself.
    pub async fn supervise_nodes<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            result = work => result,
            description = self.wait_for_exit() => bail!(description),
        }
    }
}

impl ClusterOptions {
    fn to_local_options(&self, binary: &Path) -> LocalOptions {
        let mut local = LocalOptions::new(binary);
        (local.log_node_count, local.agent_count, local.gateway_count) =
            (self.log_nodes, self.get_agent_count(), self.gateways);
        let settings = &mut local.settings;
        settings.replica_count = self.replicas.unwrap_or(settings.replica_count);
        settings.shard_count = self.shards.unwrap_or(settings.shard_count);
        settings.lane_count = self.lanes.unwrap_or(settings.lane_count);
        settings.is_low_latency = self.low_latency;
        settings.retention.audit_horizon =
            self.audit_horizon.unwrap_or(settings.retention.audit_horizon);
        if self.upgrade_from.is_some() {
            settings.format_version = FormatVersion::V4;
        }
        settings.archive = self.archive_url.clone().map(|url| ArchiveConfig {
            url,
            endpoint: self.archive_endpoint.clone(),
            after_seconds: Some(60),
            ..ArchiveConfig::default()
        });
        local
    }
}
