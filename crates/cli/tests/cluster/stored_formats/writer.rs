//! Writes a fixture that has every kind of stored file: a base segment after a trim, archived and
//! local segments, idempotency keys, modules, a backup, and a WAL with entries after the last checkpoint.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tailfold_client::Client;
use tailfold_cluster::LocalCluster;
use tailfold_example_modules::{COUNTER, LEDGER};
use tailfold_protocol::{
    NodeId, Role,
    access::{Grant, Token},
    metadata::Change,
};
use tailfold_transport::{
    config::{CLUSTER_MAP_FILE, CONFIG_FILE, TOKEN_FILE},
    files,
};

use super::{
    APP_PATH, CATALOG_DIRECTORY, CLUSTER_FILE, EXPECTED_FILE, EXPORT_FILE, Exchange, Expected,
    LOG_NODE, Request, SHARD_COUNT, YEAR_S, create_archive_config, create_options,
    fetch_stable_values,
    pending_work::{CHECKPOINTED_KEY, LOGGED_KEY, create_pending_work},
    send_request, wait_until_processed,
};
use crate::{
    audit::build_upgraded_ledger,
    retention::list_files,
    support::{run_json_command, wait_until},
};

/// Valid only in copies of a fixture.
const PUBLIC_TOKEN: &str = "public-fixture-token";
const AGENT: NodeId = NodeId::new(Role::Agent, 0);
const ACTIVE_KEYS: [&str; 2] = ["4711", "4712"];
/// The shard of `ACTIVE_KEYS`. The other shard has `DORMANT_KEY`.
const ACTIVE_SHARD_DIRECTORY: &str = "groups/0";
const DORMANT_KEY: &str = "dormant";

struct FixtureWriter {
    cluster: LocalCluster,
    input_counts: BTreeMap<String, u64>,
    /// The requests whose responses the fixture records.
    requests: Vec<Request>,
}

impl FixtureWriter {
    fn restart_cluster(&mut self, seal_interval: &str, archive_after_seconds: u64) -> Result<()> {
        self.cluster.stop_nodes();
        let archive_root = self.cluster.get_directory().get_path().join("archive");
        fs::create_dir_all(&archive_root)?;
        self.cluster.update_config(LOG_NODE, |config| {
            config.set_tuning("replication", "seal_interval", seal_interval);
            config.archive = create_archive_config(&archive_root, archive_after_seconds);
        })?;
        self.cluster.start_nodes()?;
        Ok(self.cluster.wait_until_ready()?)
    }

    async fn run_command(&self, arguments: &str) -> Result<Value> {
        let path = self.cluster.get_directory().get_path();
        run_json_command(&format!("{arguments} --cluster {}", path.display())).await
    }

    async fn deploy_module(&self, module: &[u8]) -> Result<Value> {
        let path = self.cluster.get_directory().get_path().join("module.wasm");
        fs::write(&path, module)?;
        self.run_command(&format!("deploy ledger {} --allow-state-change", path.display())).await
    }

    /// Records a retry of the last payment of each key, and a query of the state at its time.
    async fn append_payments(&mut self, keys: &[&str], payment_count: u64) -> Result<()> {
        for &key in keys {
            let input_count = self.input_counts.entry(key.into()).or_default();
            let offsets = *input_count..*input_count + payment_count;
            *input_count = offsets.end;
            let mut receipt = Value::Null;
            for offset in offsets.clone() {
                let request = Request::new_payment(key, offset);
                receipt = send_request(&self.cluster, &request).await?.remove(0);
            }
            wait_until_processed(&self.cluster, key, offsets.end).await?;
            let time = receipt["timestamp"].as_str().context("the receipt has no timestamp")?;
            self.requests.extend([
                Request::new_payment(key, offsets.end - 1),
                Request::new_read(&format!("{APP_PATH}/workloads/{key}/state?time={time}")),
            ]);
        }
        Ok(())
    }

    /// Records a subscription from the present cursor.
    async fn record_subscription(&mut self) -> Result<()> {
        let request = Request::new_read(&format!("{APP_PATH}/outputs?start=latest"));
        let line = send_request(&self.cluster, &request).await?.remove(0);
        let cursor = line["cursor"].as_str().context("the first line has no cursor")?;
        self.requests.push(Request::new_read(&format!("{APP_PATH}/outputs?cursor={cursor}")));
        Ok(())
    }

    async fn wait_for_file(&self, extension: &str) -> Result<()> {
        let directory = self.cluster.get_config(LOG_NODE)?.data_dir.join(ACTIVE_SHARD_DIRECTORY);
        wait_until(&format!("the shard has a {extension} file"), async || {
            // A verification advances the time of an idle shard.
            self.run_command("verify ledger").await.is_ok()
                && !list_files(&directory, extension).is_empty()
        })
        .await
    }

    async fn write_history(&mut self) -> Result<()> {
        self.restart_cluster("500ms", 1000 * YEAR_S)?;
        self.deploy_module(LEDGER).await?;
        self.append_payments(&[DORMANT_KEY], 5).await?;
        let inputs = Request::new_read(&format!("{APP_PATH}/workloads/{DORMANT_KEY}/inputs"));
        wait_until("the first input is trimmed", async || {
            let result = send_request(&self.cluster, &inputs).await;
            result.is_err_and(|error| error.to_string().contains("before_horizon"))
        })
        .await?;
        // That state is now before the horizon. With the next retention, nothing else expires.
        self.requests.pop();
        self.run_command("retention --audit-horizon 365000d --idempotency-key-lifetime 365000d")
            .await?;

        self.restart_cluster("500ms", 1)?;
        self.append_payments(&ACTIVE_KEYS, 11).await?;
        self.wait_for_file("stub").await?;

        self.restart_cluster("500ms", 1000 * YEAR_S)?;
        create_pending_work(&self.cluster, CHECKPOINTED_KEY).await?;
        self.deploy_module(&build_upgraded_ledger()).await?;
        self.append_payments(&ACTIVE_KEYS, 6).await?;
        self.wait_for_file("segment").await?;

        // These entries stay in the WAL. The counter cannot import the ledger's state.
        self.restart_cluster("1d", 1000 * YEAR_S)?;
        self.deploy_module(COUNTER).await?;
        self.append_payments(&ACTIVE_KEYS, 5).await?;
        self.record_subscription().await?;
        self.append_payments(&ACTIVE_KEYS, 1).await?;
        create_pending_work(&self.cluster, LOGGED_KEY).await?;
        let (token_hash, grant) =
            (Token(PUBLIC_TOKEN.into()).compute_hash(), Grant::new_admin("fixture"));
        let client = Client::connect(self.cluster.get_client_config()).await?;
        client.apply_change(Change::CreateToken { token_hash, grant }, None).await?;
        Ok(())
    }

    async fn record_exchanges(&self) -> Result<Vec<Exchange>> {
        let mut paths = ["/v1/retention", "/v1/tokens", "/v1/admin-log"].map(String::from).to_vec();
        paths.push(format!("{APP_PATH}/deployments?key=4711"));
        // An archived record, a rejected one, one in a local segment and one in the WAL.
        for offset in [0, 9, 12, 20] {
            paths.extend(["inputs", "outputs"].map(|log| {
                format!("{APP_PATH}/workloads/4711/{log}?from={offset}&limit=1&encoding=text")
            }));
        }
        paths.extend(
            self.input_counts.keys().map(|key| format!("{APP_PATH}/workloads/{key}/state")),
        );
        let reads = paths.iter().map(|path| Request::new_read(path));
        let mut exchanges = Vec::new();
        for request in self.requests.iter().cloned().chain(reads) {
            let response = fetch_stable_values(&self.cluster, &request).await?;
            exchanges.push(Exchange { request, response });
        }
        Ok(exchanges)
    }
}

/// Replaces the token, and omits keys, certificates and `identity`, which holds the cluster id.
fn pack_cluster(cluster: &LocalCluster, output_path: &Path) -> Result<()> {
    const COMPRESSION_LEVEL: i32 = 12;
    let directory = cluster.get_directory().get_path();
    fs::write(directory.join("nodes/client-0").join(TOKEN_FILE), PUBLIC_TOKEN)?;
    let encoder = zstd::Encoder::new(File::create(output_path)?, COMPRESSION_LEVEL)?;
    let mut builder = tar::Builder::new(encoder);
    for entry in walkdir::WalkDir::new(directory.join("nodes")).sort_by_file_name() {
        let path = entry?.into_path();
        let name = path.strip_prefix(directory)?;
        if [CONFIG_FILE, CLUSTER_MAP_FILE, TOKEN_FILE].iter().any(|file| name.ends_with(file))
            || (name.starts_with("nodes/log-0/data") && !name.ends_with("identity"))
        {
            builder.append_path_with_name(&path, name)?;
        }
    }
    let cluster_id = &cluster.get_config(LOG_NODE)?.cluster_id;
    builder.append_dir_all("archive", directory.join("archive").join(cluster_id))?;
    builder.append_dir_all(CATALOG_DIRECTORY, directory.join("archive").join(CATALOG_DIRECTORY))?;
    builder.into_inner()?.finish()?;
    Ok(())
}

pub async fn write_fixture(fixture: &Path) -> Result<()> {
    ensure!(!fixture.exists(), "{} already exists", fixture.display());
    let (directory, mut options) = (tempfile::tempdir()?, create_options());
    (options.settings.shard_count, options.settings.lane_count) = (SHARD_COUNT, 1);
    options.settings.retention.audit_horizon = Duration::from_secs(2);
    let mut cluster = LocalCluster::open(directory.path(), options)?;
    cluster.update_config(AGENT, |config| {
        config.set_tuning("agent", "min_snapshot_interval_inputs", 4);
        config.set_tuning("agent", "max_snapshot_interval_inputs", 4);
    })?;
    let mut writer = FixtureWriter { cluster, input_counts: BTreeMap::new(), requests: Vec::new() };
    writer.write_history().await?;

    fs::create_dir_all(fixture)?;
    let export_command =
        format!("export ledger 4711 {} --from 3", fixture.join(EXPORT_FILE).display());
    let export_report = writer.run_command(&export_command).await?;
    let exchanges = writer.record_exchanges().await?;
    writer.run_command("backup wait").await?;
    let FixtureWriter { mut cluster, input_counts, .. } = writer;
    let cluster_id = Some(cluster.get_config(LOG_NODE)?.cluster_id.clone());
    let expected = Expected { cluster_id, input_counts, export_report, exchanges };
    files::write_json(&fixture.join(EXPECTED_FILE), &expected)?;

    cluster.kill_nodes();
    for node in [LOG_NODE, AGENT] {
        cluster
            .update_config(node, |config| (config.tuning, config.archive) = Default::default())?;
    }
    pack_cluster(&cluster, &fixture.join(CLUSTER_FILE))
}
