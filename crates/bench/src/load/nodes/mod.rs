//! Where each node's time goes: its CPU time, the time of its cores, its bytes and its folds.
//!
//! The counters come from each node's `/metrics`. The CPU time of a local node comes from the kernel
//! instead, which also answers while the node is frozen, and for nodes of release 0.4.

mod history;
pub mod report;

use std::{net::SocketAddr, ops::Range, path::Path, time::Duration};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use tailfold_cluster::ClusterDirectory;
use tailfold_metrics::CpuTimes;
use tailfold_protocol::{NodeId, Role, cluster::ClusterMap};

use self::history::Counter;
pub use self::history::History;
use crate::{
    clock::{RunClock, SECOND_US},
    cluster::ManagedCluster,
};

/// A frozen node must not delay the next sample.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(900);
/// The first packet to a machine can take seconds.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const MEASURED_ROLES: [Role; 2] = [Role::Log, Role::Agent];
/// The load's own process, as a node.
const LOAD_NODE: NodeId = NodeId::new(Role::Client, 0);

enum Nodes<'a> {
    Local(&'a ManagedCluster),
    /// With the `host:port` of the metrics.
    Remote(Vec<(NodeId, String)>),
}

pub struct NodeMonitor<'a> {
    nodes: Nodes<'a>,
    http_client: reqwest::Client,
}

impl<'a> NodeMonitor<'a> {
    fn new(nodes: Nodes<'a>) -> anyhow::Result<Self> {
        Ok(Self { nodes, http_client: reqwest::Client::builder().no_proxy().build()? })
    }

    /// Measures only this process.
    pub fn without_nodes() -> anyhow::Result<Self> {
        Self::new(Nodes::Remote(Vec::new()))
    }

    pub fn from_local_cluster(cluster: &'a ManagedCluster) -> anyhow::Result<Self> {
        Self::new(Nodes::Local(cluster))
    }

    /// Reads each node's `metrics_address` from the cluster directory at `path`. Fails unless most
    /// nodes of each role answer, so that a mistake shows before the states are created.
    pub async fn connect(path: &Path, map: &ClusterMap) -> anyhow::Result<Self> {
        let directory = ClusterDirectory::open(path).context(
            "--profile fleet and --utilization need the whole cluster directory as --cluster, for the addresses of the nodes' metrics",
        )?;
        let mut nodes = Vec::new();
        for (node, info) in MEASURED_ROLES.into_iter().flat_map(|role| map.list_nodes(role)) {
            let config = directory.load_node(node)?;
            let address = config.metrics_address.with_context(|| {
                format!("{} has no metrics_address", config.get_path().display())
            })?;
            nodes.push((node, locate_metrics(node, &info.address, address)?));
        }
        let monitor = Self::new(Nodes::Remote(nodes.clone()))?;
        let requests =
            nodes.iter().map(|(_, address)| monitor.fetch_metrics(address, FIRST_REQUEST_TIMEOUT));
        let results = join_all(requests).await;
        for role in MEASURED_ROLES {
            let results = nodes.iter().zip(&results).filter(|((node, _), _)| node.role == role);
            let failures: Vec<_> = (results.clone())
                .filter_map(|((node, _), result)| Some((node, result.as_ref().err()?)))
                .collect();
            if let Some((node, error)) = failures.first() {
                ensure!(
                    2 * failures.len() < results.count(),
                    "cannot read the metrics of {} nodes, such as {node}: {error:#}",
                    failures.len()
                );
            }
        }
        Ok(monitor)
    }

    async fn fetch_metrics(&self, address: &str, timeout: Duration) -> anyhow::Result<String> {
        let request = self.http_client.get(format!("http://{address}/metrics")).timeout(timeout);
        Ok(request.send().await?.error_for_status()?.text().await?)
    }

    fn get_stopped_time(&self, node: NodeId) -> Duration {
        match self.nodes {
            Nodes::Local(cluster) => cluster.throttle.get_stopped_time(node),
            Nodes::Remote(_) => Duration::ZERO,
        }
    }

    /// Samples all nodes at each full second of `interval_us` and at its end.
    pub async fn record_history(&self, clock: RunClock, interval_us: Range<u64>) -> History {
        let mut history = History::default();
        for time_us in interval_us.clone().step_by(SECOND_US as usize).chain([interval_us.end]) {
            clock.sleep_until(time_us).await;
            let mut processes = vec![(LOAD_NODE, std::process::id())];
            let mut addresses = Vec::new();
            match &self.nodes {
                Nodes::Remote(nodes) => addresses.clone_from(nodes),
                Nodes::Local(cluster) => {
                    let is_measured = |node: &NodeId| MEASURED_ROLES.contains(&node.role);
                    for (node, pid) in
                        cluster.list_pids().into_iter().filter(|(node, _)| is_measured(node))
                    {
                        processes.push((node, pid));
                        let address = cluster.get_metrics_address(node);
                        addresses.extend(address.map(|address| (node, address.to_string())));
                    }
                }
            }
            for (node, pid) in processes {
                let Some(times) = CpuTimes::read(pid) else { continue };
                let stopped_s =
                    self.get_stopped_time(node).as_secs_f64() * f64::from(times.core_count);
                history.add_samples(node, clock.read_us(), Counter::list_cpu_times(times));
                history.add_samples(node, clock.read_us(), [(Counter::StoppedS, stopped_s)]);
            }
            let requests = addresses.iter().map(async |(node, address)| {
                let text = self.fetch_metrics(address, SAMPLE_TIMEOUT).await.ok()?;
                Some((*node, clock.read_us(), Counter::parse_metrics(&text)))
            });
            let is_local = matches!(self.nodes, Nodes::Local(_));
            for (node, time_us, mut samples) in join_all(requests).await.into_iter().flatten() {
                samples.retain(|counter, _| !(is_local && counter.is_cpu_time()));
                history.add_samples(node, time_us, samples);
            }
        }
        history
    }
}

/// Returns the `host:port` at which other machines reach a listener on `metrics_address`.
fn locate_metrics(
    node: NodeId,
    node_address: &str,
    metrics_address: SocketAddr,
) -> anyhow::Result<String> {
    let host = node_address.rsplit_once(':').map_or(node_address, |(host, _)| host);
    if metrics_address.ip().is_unspecified() {
        return Ok(format!("{host}:{}", metrics_address.port()));
    }
    let is_on_loopback =
        node_address.parse().is_ok_and(|other: SocketAddr| other.ip().is_loopback());
    ensure!(
        !metrics_address.ip().is_loopback() || is_on_loopback,
        "{node} on {host} serves its metrics only on {metrics_address}; set the host of its metrics_address to 0.0.0.0"
    );
    Ok(metrics_address.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn locates_metrics_on_the_host_of_the_node() {
        let locate = |node_address, metrics_address: &str| {
            let node = NodeId::new(Role::Agent, 0);
            locate_metrics(node, node_address, metrics_address.parse().unwrap()).ok()
        };
        assert_eq!(locate("worker1:7402", "0.0.0.0:9402").unwrap(), "worker1:9402");
        assert_eq!(locate("127.0.0.1:7402", "127.0.0.1:9402").unwrap(), "127.0.0.1:9402");
        assert_eq!(locate("worker1:7402", "127.0.0.1:9402"), None);
    }
}
