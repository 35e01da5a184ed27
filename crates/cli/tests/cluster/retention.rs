//! Trimming, the archive and `inspect` on a running cluster.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tailfold_audit::{AuditError, Auditor, ScannedState, StatePoint, StateSelection};
use tailfold_bench::{cluster::deploy_guest, guests::Guest};
use tailfold_client::Client;
use tailfold_cluster::{LocalCluster, LocalOptions};
use tailfold_guest::{Input, Outputs, Workload};
use tailfold_ledger::{Ledger, generate_record};
use tailfold_protocol::{
    AppId, Digest, InputOffset, OutputOffset, Role, Timestamp,
    archive::ArchiveConfig,
    records::{AppendRecord, OutputBody},
    shard::{ShardResponse, WorkloadQuery},
};
use tailfold_runtime::{Runtime, RuntimeConfig};
use tempfile::TempDir;
use tokio::task::{JoinSet, block_in_place};

use crate::{
    object_stores::start_mock,
    support::{BINARY, acquire_cluster_permit, is_trimmed, run_json_command, wait_until},
};

const GUEST: Guest = Guest::Ledger;

#[derive(Default)]
struct Merchant {
    ledger: Ledger,
    expected_outputs: Vec<Vec<u8>>,
    checked_count: usize,
}

/// A cluster that seals small segments often, and a native fold of what was appended to it.
struct Fixture {
    cluster: LocalCluster,
    client: Client,
    auditor: Auditor,
    app: AppId,
    merchants: BTreeMap<&'static str, Merchant>,
    _directory: TempDir,
}

impl Fixture {
    async fn start(horizon: Duration, archive: Option<ArchiveConfig>) -> Result<Self> {
        Self::start_with_environment(horizon, archive, &[]).await
    }

    async fn start_with_environment(
        horizon: Duration,
        archive: Option<ArchiveConfig>,
        environment: &[(&str, &str)],
    ) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let mut options = LocalOptions { agent_count: 2, ..LocalOptions::new(BINARY) };
        options.environment =
            environment.iter().map(|(name, value)| (name.into(), value.into())).collect();
        (options.settings.shard_count, options.settings.lane_count) = (2, 1);
        (options.settings.retention.audit_horizon, options.settings.archive) = (horizon, archive);
        let mut cluster = LocalCluster::open(&directory.path().join("cluster"), options)?;
        for node in cluster.list_nodes(Role::Log) {
            cluster.update_config(node, |config| {
                config.set_tuning("store", "seal_size_bytes", 64 << 10);
                config.set_tuning("store", "block_size_bytes", 2 << 10);
                config.set_tuning("store", "retry_delay", "100ms");
                config.set_tuning("replication", "seal_interval", "500ms");
            })?;
        }
        block_in_place(|| cluster.start_nodes().and_then(|()| cluster.wait_until_ready()))?;
        let client = Client::connect(cluster.get_client_config()).await?;
        let app = deploy_guest(&client, GUEST).await?;
        let auditor = Auditor::new(Runtime::new(RuntimeConfig::default())?);
        Ok(Self {
            cluster,
            client,
            auditor,
            app,
            merchants: BTreeMap::new(),
            _directory: directory,
        })
    }

    async fn append_payments(&mut self, key: &'static str, payment_count: usize) -> Result<()> {
        let merchant = self.merchants.entry(key).or_default();
        let mut batch = self.client.create_batch();
        for _ in 0..payment_count {
            let offset = merchant.expected_outputs.len() as u64;
            let mut outputs = Outputs::default();
            let data = generate_record(key.len() as u64, offset);
            merchant
                .ledger
                .apply(Input { data: &data, offset, timestamp_us: 0 }, &mut outputs)
                .expect("a valid payment");
            merchant.expected_outputs.extend(outputs.iter().map(<[u8]>::to_vec));
            batch.push(&AppendRecord { app: self.app, key, idempotency_key: &[], data: &data })?;
        }
        Ok(self
            .client
            .append_batch(batch)
            .await
            .into_iter()
            .try_for_each(|result| result.map(drop))?)
    }

    /// Waits for the outputs that were not checked yet, and compares them with the native fold.
    async fn check_new_outputs(&mut self, key: &'static str) -> Result<()> {
        let merchant = self.merchants.get_mut(key).context("no payment was appended")?;
        while merchant.checked_count < merchant.expected_outputs.len() {
            let from = OutputOffset(merchant.checked_count as u64);
            let wait = Duration::from_secs(20);
            let batch = self.client.read_outputs(self.app, key, from, u32::MAX, wait).await?;
            ensure!(!batch.is_empty(), "no output of {key} at offset {from}");
            for output in batch.iter() {
                let expected = merchant.expected_outputs.get(merchant.checked_count);
                ensure!(
                    Some(output?.body) == expected.map(|data| OutputBody::Data(data)),
                    "a wrong output of {key}"
                );
                merchant.checked_count += 1;
            }
        }
        Ok(())
    }

    async fn fetch_digest(&self, key: &str, point: StatePoint) -> Result<Digest, AuditError> {
        let state = self.auditor.fetch_state(&self.client, GUEST.get_app_name(), key, point, &[]);
        Ok(state.await?.digest)
    }

    async fn wait_until_trimmed(&self, key: &str) -> Result<()> {
        wait_until("the first input is trimmed", async || {
            is_trimmed(&self.client, self.app, key, InputOffset(0)).await
        })
        .await
    }

    fn kill_agents(&mut self) -> Result<()> {
        Ok(self
            .cluster
            .list_nodes(Role::Agent)
            .into_iter()
            .try_for_each(|node| self.cluster.kill_node(node))?)
    }

    fn list_data_directories(&self) -> Vec<PathBuf> {
        let nodes = self.cluster.describe_cluster().nodes.into_iter();
        nodes.filter(|node| node.role == Role::Log).map(|node| node.data_dir).collect()
    }

    /// Appends a history of `key`, and waits until every replica has archived its start. Returns
    /// the digest of each intermediate state.
    async fn archive_history(&mut self, key: &'static str) -> Result<Vec<(InputOffset, Digest)>> {
        let mut digests = Vec::new();
        for round in 1..=6 {
            self.append_payments(key, 2000).await?;
            self.check_new_outputs(key).await?;
            digests.push((
                InputOffset(round * 2000),
                self.fetch_digest(key, StatePoint::Latest).await?,
            ));
        }
        wait_until("every segment is archived", async || {
            // A query at the current time advances the time of an idle shard.
            let now = Timestamp(jiff::Timestamp::now().as_microsecond());
            drop(self.fetch_digest(key, StatePoint::Time(now)).await);
            let is_archived = |path: &PathBuf| {
                list_files(path, "segment").is_empty() && !list_files(path, "stub").is_empty()
            };
            self.list_data_directories().iter().all(is_archived)
        })
        .await?;
        Ok(digests)
    }

    async fn check_history(&self, key: &str, digests: &[(InputOffset, Digest)]) -> Result<()> {
        for &(offset, expected) in digests {
            assert_eq!(self.fetch_digest(key, StatePoint::Offset(offset)).await?, expected);
        }
        let verification = self
            .auditor
            .verify_history(&self.client, GUEST.get_app_name(), Some(key), |_| ())
            .await?;
        assert!(
            verification.mismatches.is_empty() && verification.input_count >= 12_000,
            "{verification:?}"
        );
        Ok(())
    }
}

/// Omits the files of the metadata group.
pub fn list_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths =
        walkdir::WalkDir::new(directory).into_iter().flatten().map(|entry| entry.into_path());
    let paths =
        paths.filter(|path| !path.parent().is_some_and(|parent| parent.ends_with("metadata")));
    paths.filter(|path| path.extension().is_some_and(|actual| actual == extension)).collect()
}

fn create_archive_config(url: String, endpoint: Option<String>) -> Option<ArchiveConfig> {
    Some(ArchiveConfig { url, endpoint, after_seconds: Some(1), ..ArchiveConfig::default() })
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_dormant_states_and_unprocessed_inputs_past_the_horizon() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut fixture = Fixture::start(Duration::from_secs(5), None).await?;
    for (key, payment_count) in [("dormant", 7), ("busy", 3000)] {
        fixture.append_payments(key, payment_count).await?;
        fixture.check_new_outputs(key).await?;
    }
    let dormant_digest = fixture.fetch_digest("dormant", StatePoint::Latest).await?;
    fixture.wait_until_trimmed("dormant").await?;
    assert_eq!(fixture.fetch_digest("dormant", StatePoint::Earliest).await?, dormant_digest);
    let refusal = fixture.fetch_digest("dormant", StatePoint::Offset(InputOffset(6))).await;
    assert!(matches!(refusal, Err(AuditError::OffsetBeforeHorizon { .. })), "{refusal:?}");

    // These inputs wait until a trim has passed them, and the takeover follows that trim.
    fixture.kill_agents()?;
    for key in ["busy", "new"] {
        fixture.append_payments(key, 500).await?;
    }
    let data_directory = fixture.list_data_directories()[0].display().to_string();
    wait_until("only base segments remain", async || {
        let Ok(report) = run_json_command(&format!("inspect {data_directory}")).await else {
            return false;
        };
        let groups = report["groups"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(|group| group["group"] != "metadata");
        let files = groups.flat_map(|group| group["files"].as_array().into_iter().flatten());
        let bases = files.filter(|file| {
            file["description"].as_str().is_some_and(|text| text.starts_with("base"))
        });
        bases.filter_map(|file| file["input_count"].as_u64()).sum::<u64>() >= 1000
    })
    .await?;
    fixture.cluster.start_nodes()?;
    fixture.append_payments("dormant", 5).await?;
    let inputs = fixture.client.read_inputs(fixture.app, "dormant", InputOffset(7), 1).await?;
    let time = Timestamp(inputs.iter().next().expect("input 7 is saved")?.timestamp.0 - 1);
    let selection =
        StateSelection { app: fixture.app, key_prefix: "dormant", time, query_argument: b"" };
    let scanned =
        fixture.auditor.scan_states(&fixture.client, selection).await?.read_state().await?;
    assert!(
        matches!(&scanned, Some(ScannedState::Found(state)) if state.report.digest == dormant_digest),
        "{scanned:?}"
    );
    for key in ["busy", "new", "dormant"] {
        fixture.check_new_outputs(key).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn continues_with_takeovers_while_the_archive_is_down() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let [mounted, unmounted] = ["mounted", "unmounted"].map(|name| directory.path().join(name));
    fs::create_dir(&mounted)?;
    let archive = create_archive_config(format!("file://{}", mounted.display()), None);
    let mut fixture = Fixture::start(Duration::from_secs(86_400), archive).await?;
    let digests = fixture.archive_history("merchant").await?;
    for path in fixture.list_data_directories() {
        assert_eq!(list_files(&path, "stub").len(), list_files(&mounted, "segment").len());
    }

    fs::rename(&mounted, &unmounted)?;
    fixture.cluster.kill_nodes();
    block_in_place(|| {
        fixture.cluster.start_nodes().and_then(|()| fixture.cluster.wait_until_ready())
    })?;
    fixture.append_payments("merchant", 1000).await?;
    fixture.check_new_outputs("merchant").await?;
    let client = fixture.client.with_timeout(Duration::from_secs(3));
    let result =
        client.read_outputs(fixture.app, "merchant", OutputOffset(0), 1, Duration::ZERO).await;
    assert!(
        result.as_ref().is_err_and(|error| error.to_string().contains("archive")),
        "{result:?}"
    );

    fs::rename(&unmounted, &mounted)?;
    fixture.check_history("merchant", &digests).await?;

    block_in_place(|| fixture.cluster.stop_nodes());
    let data_directory = &fixture.list_data_directories()[0];
    let command = format!("inspect --verify {}", data_directory.display());
    assert_eq!(run_json_command(&command).await?["errors"], serde_json::json!([]));
    let path = &fs::read_dir(data_directory.join("blobs"))?.next().unwrap()?.path();
    let mut content = fs::read(path)?;
    content[100] ^= 1;
    fs::write(path, content)?;
    assert!(
        run_json_command(&command).await.is_err_and(|error| error.to_string().contains("damaged"))
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn continues_with_takeovers_while_archive_reads_hang() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let archive = create_archive_config(format!("file://{}", directory.path().display()), None);
    let mut fixture = Fixture::start(Duration::from_secs(86_400), archive).await?;
    fixture.archive_history("merchant").await?;
    // Opening a FIFO without a writer blocks.
    for path in list_files(directory.path(), "segment") {
        fs::remove_file(&path)?;
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RUSR)?;
    }

    // The reads outnumber the queries that a shard runs at once, and the new owner reads a backlog.
    fixture.kill_agents()?;
    let query = WorkloadQuery::OutputsOfInputs { from: InputOffset(0), limit: 1 };
    let client = fixture.client.with_timeout(Duration::from_secs(12));
    let start_read = |_| client.read_workload(fixture.app, "merchant", query.clone());
    let reads: Vec<_> = (0..100).map(start_read).collect();
    for _ in 0..6 {
        fixture.append_payments("merchant", 2000).await?;
    }
    fixture.cluster.start_nodes()?;
    fixture.check_new_outputs("merchant").await?;
    for read in reads {
        let error = read.await.expect_err("the object is unreadable").to_string();
        assert!(error.contains("the archive is unavailable"), "{error}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_outlast_their_timeout_while_a_slow_archive_answers() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (mock, endpoint) = start_mock().await?;
    mock.lock().unwrap().reports_missing_objects = true;
    let archive = create_archive_config("s3://bucket/prefix".into(), Some(endpoint));
    let environment =
        [("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", "s"), ("NO_PROXY", "127.0.0.1")];
    let mut fixture =
        Fixture::start_with_environment(Duration::from_secs(86_400), archive, &environment).await?;
    fixture.archive_history("merchant").await?;
    fixture.cluster.kill_nodes();
    for node in fixture.cluster.list_nodes(Role::Log) {
        (fixture.cluster)
            .update_config(node, |config| config.set_tuning("store", "cache_size_bytes", 0))?;
    }
    block_in_place(|| {
        fixture.cluster.start_nodes().and_then(|()| fixture.cluster.wait_until_ready())
    })?;
    fixture.client.describe_workload(fixture.app, "merchant").await?;

    // A shard runs 16 of these reads at once, so the last ones wait for at least 8 s.
    mock.lock().unwrap().segment_delay = Duration::from_millis(400);
    let client = fixture.client.with_timeout(Duration::from_secs(5));
    let query = WorkloadQuery::Inputs { from: InputOffset(0), limit: 1 };
    let start_read = |_| client.read_workload(fixture.app, "merchant", query.clone());
    for read in Vec::from_iter((0..20 * 16).map(start_read)) {
        let ShardResponse::Inputs(inputs) = read.await? else { panic!("{query:?}") };
        let data = inputs.iter().next().context("the batch is empty")??.data;
        assert_eq!(data, generate_record("merchant".len() as u64, 0));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_for_recent_states_while_queries_wait_for_the_archive() -> Result<()> {
    /// The number of a gateway's queries that can wait for the archive.
    const WAITING_QUERY_COUNT: usize = 32;
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir()?;
    let [mounted, unmounted] = ["mounted", "unmounted"].map(|name| directory.path().join(name));
    fs::create_dir(&mounted)?;
    let archive = create_archive_config(format!("file://{}", mounted.display()), None);
    let mut fixture = Fixture::start(Duration::from_secs(86_400), archive).await?;
    let digests = fixture.archive_history("merchant").await?;
    fs::rename(&mounted, &unmounted)?;
    // A restart empties the block caches.
    fixture.cluster.kill_nodes();
    block_in_place(|| {
        fixture.cluster.start_nodes().and_then(|()| fixture.cluster.wait_until_ready())
    })?;
    fixture.append_payments("merchant", 10).await?;
    fixture.check_new_outputs("merchant").await?;
    let recent_digest = fixture.fetch_digest("merchant", StatePoint::Latest).await?.to_string();
    let recent_time = jiff::Timestamp::now();
    wait_until("the time is past", async || {
        fixture
            .fetch_digest("merchant", StatePoint::Time(Timestamp(recent_time.as_microsecond())))
            .await
            .is_ok()
    })
    .await?;
    fixture.append_payments("merchant", 10).await?;
    fixture.check_new_outputs("merchant").await?;

    let http = reqwest::Client::builder().no_proxy().build()?;
    let url = format!(
        "{}/v1/apps/{}/workloads/merchant/state",
        fixture.cluster.get_url(),
        GUEST.get_app_name()
    );
    let fetch_state = |query: &str| {
        let request = http.get(format!("{url}?{query}")).bearer_auth(fixture.cluster.get_token().0);
        async {
            let response = request.send().await?;
            anyhow::Ok((response.status().as_u16(), response.text().await?))
        }
    };
    let (old_offset, old_digest) = digests[0];
    let mut old_queries: JoinSet<_> =
        (0..50).map(|_| fetch_state(&format!("offset={old_offset}"))).collect();
    while old_queries.len() > WAITING_QUERY_COUNT {
        let (status, body) = old_queries.join_next().await.expect("the set is not empty")??;
        assert!(status == 503 && body.contains("the archive is unavailable"), "{body}");
    }
    for query in ["", "offset=12010", &format!("time={recent_time:.6}")] {
        let (_, body) = fetch_state(query).await?;
        assert!(
            body.contains(if query.is_empty() { "\"offset\":12020" } else { &recent_digest }),
            "{query}: {body}"
        );
    }
    fs::rename(&unmounted, &mounted)?;
    for result in old_queries.join_all().await {
        let (_, body) = result?;
        assert!(body.contains(&old_digest.to_string()), "{body}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs an S3 server; run it through scripts/with-minio"]
async fn answers_audits_from_s3() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let [url, endpoint] = ["TAILFOLD_TEST_S3_URL", "TAILFOLD_TEST_S3_ENDPOINT"].map(std::env::var);
    let archive = create_archive_config(url?, Some(endpoint?));
    let mut fixture = Fixture::start(Duration::from_secs(86_400), archive).await?;
    let digests = fixture.archive_history("merchant").await?;
    fixture.check_history("merchant", &digests).await
}
