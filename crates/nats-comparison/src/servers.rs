//! A JetStream cluster of three processes on loopback that syncs every write.

use std::{fs, net::TcpListener, path::Path, process::Stdio, time::Duration};

use anyhow::Context;
use tempfile::TempDir;
use tokio::process::{Child, Command};

pub const REPLICA_COUNT: usize = 3;

/// Dropping it kills the servers and then deletes their files.
pub struct NatsCluster {
    pub client_addresses: Vec<String>,
    servers: Vec<Child>,
    _directory: TempDir,
}

impl NatsCluster {
    pub fn start(nats_server: &Path) -> anyhow::Result<Self> {
        let directory = tempfile::Builder::new().prefix("tailfold-nats-").tempdir()?;
        let listeners = (0..2 * REPLICA_COUNT).map(|_| TcpListener::bind("127.0.0.1:0"));
        let mut client_addresses = (listeners.collect::<Result<Vec<_>, _>>()?.iter())
            .map(|listener| Ok(listener.local_addr()?.to_string()))
            .collect::<anyhow::Result<Vec<_>>>()?;
        let route_addresses = client_addresses.split_off(REPLICA_COUNT);
        let routes: Vec<_> =
            route_addresses.iter().map(|address| format!("nats://{address}")).collect();

        let mut servers = Vec::new();
        for index in 0..REPLICA_COUNT {
            let config = serde_json::json!({
                "server_name": format!("nats-{index}"),
                "listen": client_addresses[index],
                "jetstream": {
                    "store_dir": directory.path().join(index.to_string()),
                    "sync_interval": "always",
                },
                "cluster": {"name": "comparison", "listen": route_addresses[index], "routes": routes},
            });
            let config_path = directory.path().join(format!("{index}.conf"));
            fs::write(&config_path, serde_json::to_vec_pretty(&config)?)?;
            let mut command = Command::new(nats_server);
            command.arg("--config").arg(config_path).stderr(Stdio::null()).kill_on_drop(true);
            servers.push(
                command
                    .spawn()
                    .with_context(|| format!("cannot start {}", nats_server.display()))?,
            );
        }
        Ok(Self { client_addresses, servers, _directory: directory })
    }

    pub fn read_cpu_s(&self) -> f64 {
        let pids = self.servers.iter().filter_map(Child::id);
        pids.filter_map(tailfold_bench::load::resources::read_usage).map(|usage| usage.cpu_s).sum()
    }
}

/// Repeats `attempt` for up to a minute, while the servers start and elect their leaders.
pub async fn retry_during_startup<T, E: std::error::Error + Send + Sync + 'static>(
    mut attempt: impl AsyncFnMut() -> Result<T, E>,
) -> anyhow::Result<T> {
    let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
    loop {
        match attempt().await {
            Err(_) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            result => {
                return result.context("JetStream did not start; it needs version 2.10 or later");
            }
        }
    }
}
