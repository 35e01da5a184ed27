//! Opens the data directories in `tests/fixtures`, which earlier versions wrote, and replays them.
//!
//! ```text
//! cluster.tar.zst   `nodes/` of a cluster directory without certificates and keys, `archive/`,
//!                   and from format version 2 the backup catalog `clusters/`
//! period.tfx        an export
//! expected.json     requests, and the responses of the version that wrote the fixture
//! ```
//!
//! A failure means that this version cannot read a user's data. Never rewrite the fixture of a
//! released version: add a decoder for its format, and a new fixture for the new format.

mod pending_work;
mod version_2_faults;
mod writer;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tailfold_cluster::{LocalCluster, LocalOptions, PortAllocator};
use tailfold_ledger::Payment;
use tailfold_log::{RestoreRequest, prepare_restore};
use tailfold_protocol::{NodeId, Role, archive::ArchiveConfig, version::FormatVersion};
use tailfold_transport::{CLOCK_OFFSET_VARIABLE, files};

use crate::support::{
    BINARY, acquire_cluster_permit, create_directory_archive, run_json_command, wait_until,
};

const FIXTURES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const CLUSTER_FILE: &str = "cluster.tar.zst";
const CATALOG_DIRECTORY: &str = "clusters";
const EXPECTED_FILE: &str = "expected.json";
const EXPORT_FILE: &str = "period.tfx";
const APP_PATH: &str = "/v1/apps/ledger";
const LOG_NODE: NodeId = NodeId::new(Role::Log, 0);
const SHARD_COUNT: u32 = 2;
const YEAR_S: u64 = 365 * 24 * 60 * 60;
/// Exceeds the default audit horizon and key lifetime, and precedes the deadlines of the timers.
const CLOCK_OFFSET_S: i64 = 2 * YEAR_S as i64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Request {
    /// A method and a path, such as `GET /v1/retention`.
    target: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    idempotency_key: Option<String>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    body: String,
}

impl Request {
    fn new_read(path: &str) -> Self {
        Self { target: format!("GET {path}"), ..Self::default() }
    }

    /// Every tenth input is malformed, and so rejected.
    fn new_payment(key: &str, offset: u64) -> Self {
        let payment = serde_json::to_string(&Payment::generate(1, offset)).unwrap();
        Self {
            target: format!("POST {APP_PATH}/workloads/{key}/inputs"),
            idempotency_key: Some(format!("payment-{offset}")),
            body: if offset % 10 == 9 { "malformed".into() } else { payment },
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Exchange {
    request: Request,
    response: Vec<Value>,
}

#[derive(Serialize, Deserialize)]
struct Expected {
    /// Present from format version 2, whose fixtures have a backup and pending work.
    cluster_id: Option<String>,
    input_counts: BTreeMap<String, u64>,
    export_report: Value,
    exchanges: Vec<Exchange>,
}

impl Expected {
    /// Returns the environment that sets the nodes' clocks to `offset_s` after the fixture's last payment.
    fn build_clock_environment(&self, offset_s: i64) -> Result<Vec<(OsString, OsString)>> {
        let values = self.exchanges.iter().flat_map(|exchange| &exchange.response);
        let times = values.filter_map(|value| value["timestamp"].as_str()?.parse().ok());
        let written_at: jiff::Timestamp = times.max().context("no response has a timestamp")?;
        let offset_s = written_at.as_second() + offset_s - jiff::Timestamp::now().as_second();
        Ok(vec![(CLOCK_OFFSET_VARIABLE.into(), offset_s.to_string().into())])
    }
}

/// Returns the JSON values of a successful response.
async fn send_request(cluster: &LocalCluster, request: &Request) -> Result<Vec<Value>> {
    let (method, path) = request.target.split_once(' ').context("the target has no method")?;
    let client = reqwest::Client::builder().no_proxy().build()?;
    let mut builder = client.request(method.parse()?, cluster.get_url() + path);
    if let Some(key) = &request.idempotency_key {
        builder = builder.header("Idempotency-Key", key);
    }
    let builder = builder.bearer_auth(cluster.get_token().0).body(request.body.clone());
    let response = builder.send().await?;
    let (status, text) = (response.status(), response.text().await?);
    ensure!(status.is_success(), "{request:?} returned {status}: {text}");
    Ok(serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?)
}

/// Omits cursor lines, which change with each leader and epoch.
async fn fetch_stable_values(cluster: &LocalCluster, request: &Request) -> Result<Vec<Value>> {
    let mut values = send_request(cluster, request).await?;
    values.retain(|value| value.get("cursor").is_none());
    Ok(values)
}

async fn wait_until_processed(cluster: &LocalCluster, key: &str, input_count: u64) -> Result<()> {
    let request = Request::new_read(&format!("{APP_PATH}/workloads/{key}"));
    wait_until("every input is processed", async || {
        let response = send_request(cluster, &request).await;
        response.is_ok_and(|values| values[0]["next_input_offset"] == input_count)
    })
    .await
}

fn create_options() -> LocalOptions {
    LocalOptions { log_node_count: 1, agent_count: 1, ..LocalOptions::new(BINARY) }
}

fn create_archive_config(root: &Path, after_seconds: u64) -> Option<ArchiveConfig> {
    let (url, after_seconds) = (format!("file://{}", root.display()), Some(after_seconds));
    Some(ArchiveConfig { url, after_seconds, ..ArchiveConfig::default() })
}

fn unpack_files(cluster_file: &Path, directory: &Path) -> Result<()> {
    let decoder = zstd::Decoder::new(File::open(cluster_file)?)?;
    Ok(tar::Archive::new(decoder).unpack(directory)?)
}

/// Unpacks `cluster_file` in `directory`, with a new cluster id and new certificates.
fn unpack_cluster(cluster_file: &Path, directory: &Path) -> Result<()> {
    let cluster = LocalCluster::open(directory, create_options())?;
    let new_config = cluster.get_config(LOG_NODE)?;
    let nodes = cluster.get_directory().list_nodes()?;
    fs::remove_dir_all(&new_config.data_dir)?;
    unpack_files(cluster_file, directory)?;
    let archive_root = directory.join("archive-root");
    fs::create_dir(&archive_root)?;
    fs::rename(directory.join("archive"), archive_root.join(&new_config.cluster_id))?;
    for node in nodes {
        let mut config = cluster.get_directory().load_node(node)?;
        config.cluster_id.clone_from(&new_config.cluster_id);
        config.archive =
            create_archive_config(&archive_root, 1000 * YEAR_S).filter(|_| node == LOG_NODE);
        // A base port then replaces every address, also if it equals the fixture's.
        config.listen_address.clear();
        config.save()?;
    }
    Ok(())
}

/// Returns whether `actual` equals `expected`, apart from fields that later versions have added.
fn is_compatible(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => expected.iter().all(|(name, field)| {
            actual.get(name).is_some_and(|actual| is_compatible(actual, field))
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(actual, item)| is_compatible(actual, item))
        }
        _ => actual == expected,
    }
}

/// Reissues the certificates, because those of release 0.1 do not permit a clock offset.
fn permit_fault_injection(path: &Path) -> Result<()> {
    let authority_path = path.join("authority.json");
    let mut authorities: Value = files::read_json(&authority_path)?;
    authorities["signing"]["permits_fault_injection"] = true.into();
    files::write_json(&authority_path, &authorities)?;
    let directory = tailfold_cluster::ClusterDirectory::open(path)?;
    Ok(directory
        .list_nodes()?
        .into_iter()
        .try_for_each(|node| directory.renew_certificate(node, None))?)
}

/// Returns the cluster once it has activated the latest format version.
async fn start_unpacked_cluster(
    directory: &Path,
    environment: Vec<(OsString, OsString)>,
    ports: &mut PortAllocator,
) -> Result<LocalCluster> {
    let base_port = Some(ports.allocate_address()?.port());
    let cluster = LocalCluster::start(
        directory,
        LocalOptions { base_port, environment, ..create_options() },
    )?;
    let status = format!("status --cluster {}", directory.display());
    wait_until("the latest format version is active", async || {
        let report = run_json_command(&status).await;
        report.is_ok_and(|report| {
            report["format_version"]["active"] == u8::from(FormatVersion::LATEST)
        })
    })
    .await?;
    Ok(cluster)
}

async fn check_fixture(fixture: &Path, clock_offset_s: i64) -> Result<()> {
    let mut expected: Expected = files::read_json(&fixture.join(EXPECTED_FILE))?;
    let export_path = fixture.join(EXPORT_FILE);
    let report = run_json_command(&format!("verify --file {}", export_path.display())).await?;
    ensure!(is_compatible(&report, &expected.export_report), "the export's report is {report}");

    let (directory, mut ports) = (tempfile::tempdir()?, PortAllocator::new(None));
    unpack_cluster(&fixture.join(CLUSTER_FILE), directory.path())?;
    permit_fault_injection(directory.path())?;
    let data_directory = directory.path().join("nodes/log-0/data");
    run_json_command(&format!("inspect --verify {}", data_directory.display())).await?;
    let environment = expected.build_clock_environment(clock_offset_s)?;
    let cluster = start_unpacked_cluster(directory.path(), environment, &mut ports).await?;
    // A cursor names the cluster id, which `unpack_cluster` replaced. `check_backup` covers it.
    expected.exchanges.retain(|exchange| !exchange.request.target.contains("cursor="));
    check_cluster(&cluster, expected, clock_offset_s > CLOCK_OFFSET_S).await
}

async fn check_cluster(
    cluster: &LocalCluster,
    expected: Expected,
    are_timers_due: bool,
) -> Result<()> {
    let is_activation = |value: &mut Value| {
        value["description"].as_str().is_some_and(|text| text.starts_with("activated format"))
    };
    for Exchange { request, response } in expected.exchanges {
        let mut actual = fetch_stable_values(cluster, &request).await?;
        // The administration log of an older fixture has gained those records.
        while actual.pop_if(is_activation).is_some() {}
        let [actual, expected] = [actual, response].map(Value::from);
        ensure!(is_compatible(&actual, &expected), "{request:?}: {actual}, expected {expected}");
    }

    // The agent restores each workload from its stored snapshot and continues the chain.
    let verify = Request::new_read(&format!("{APP_PATH}/verify"));
    let before = send_request(cluster, &verify).await?.remove(0);
    for (key, &input_count) in &expected.input_counts {
        send_request(cluster, &Request::new_payment(key, input_count)).await?;
        wait_until_processed(cluster, key, input_count + 1).await?;
    }
    let after = send_request(cluster, &verify).await?.remove(0);
    let added_count = expected.input_counts.len() as u64;
    assert_eq!(after["input_count"], before["input_count"].as_u64().unwrap() + added_count);
    assert!(after["mismatches"] == Value::Array(Vec::new()) && after["snapshot_count"] != 0);
    if expected.cluster_id.is_some() {
        pending_work::finish_pending_work(cluster, are_timers_due).await?;
    }
    Ok(())
}

async fn check_backup(fixture: &Path) -> Result<()> {
    let mut expected: Expected = files::read_json(&fixture.join(EXPECTED_FILE))?;
    let Some(cluster_id) = &expected.cluster_id else { return Ok(()) };
    let (source, directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
    unpack_files(&fixture.join(CLUSTER_FILE), source.path())?;
    fs::rename(source.path().join("archive"), source.path().join(cluster_id))?;
    let archive = create_directory_archive(source.path());
    let request = RestoreRequest { archive, cluster_id: None, time: None };
    let environment = expected.build_clock_environment(CLOCK_OFFSET_S)?;
    let mut options = LocalOptions { environment, ..create_options() };
    // The archive's client has a runtime of its own, which cannot run inside the test's.
    let restore = std::thread::spawn(move || prepare_restore(&request)).join().unwrap()?;
    // `--restore-from` copies the retention too.
    options.settings.retention = restore.source_map.retention;
    (options.settings.restore, options.settings.shard_count) = (Some(restore), SHARD_COUNT);
    options.settings.skips_restore_pause = true;
    let cluster = LocalCluster::start(directory.path(), options)?;
    // A restore replaces the tokens and extends the administration log.
    expected.exchanges.retain(|exchange| exchange.request.target.contains(APP_PATH));
    check_cluster(&cluster, expected, false).await
}

/// The clocks are set relative to each fixture, so the date of the test run has no effect.
#[tokio::test]
async fn replays_every_committed_data_directory() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let entries = fs::read_dir(FIXTURES_DIRECTORY)?.collect::<Result<Vec<_>, _>>()?;
    ensure!(!entries.is_empty(), "{FIXTURES_DIRECTORY} is empty");
    for fixture in entries.iter().map(fs::DirEntry::path) {
        for offset_years in [2, -10, 100] {
            let result = check_fixture(&fixture, offset_years * YEAR_S as i64).await;
            result.with_context(|| format!("fixture={fixture:?}, offset_years={offset_years}"))?;
        }
        check_backup(&fixture).await.with_context(|| format!("the backup of {fixture:?}"))?;
    }
    Ok(())
}

/// Keeps the fixture if `TAILFOLD_NEW_FIXTURE` gives it a name.
#[tokio::test]
async fn replays_a_new_data_directory() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let fixture = match std::env::var_os("TAILFOLD_NEW_FIXTURE") {
        Some(name) => Path::new(FIXTURES_DIRECTORY).join(name),
        None => directory.path().join("fixture"),
    };
    writer::write_fixture(&fixture).await?;
    check_fixture(&fixture, CLOCK_OFFSET_S).await?;
    check_backup(&fixture).await
}
