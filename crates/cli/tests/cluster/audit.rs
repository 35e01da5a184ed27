//! Audits of a real cluster, compared with one uninterrupted local fold of the same inputs.

use std::{sync::LazyLock, time::Duration};

use anyhow::Result;
use tailfold_audit::{AuditError, Auditor, DryRunOptions, Period, StatePoint};
use tailfold_bench::cluster::ManagedCluster;
use tailfold_client::Client;
use tailfold_cluster::Signal;
use tailfold_example_modules::{COUNTER, LEDGER};
use tailfold_ledger::Payment;
use tailfold_protocol::{
    AppId, Digest, Error, InputOffset, OutputOffset, Timestamp,
    deployment::GuestLimits,
    metadata::Change,
    records::{AppendRecord, InputRecord},
    release::ReleaseOptions,
    shard::{WorkloadInfo, WorkloadQuery},
};
use tailfold_runtime::{Program, Runtime, RuntimeConfig, Workload};

use crate::support::{
    acquire_cluster_permit, is_trimmed, run_json_command, start_cluster, wait_until,
};

const APP: &str = "ledger";
const KEY: &str = "4711";

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Runtime::new(RuntimeConfig::default()).unwrap());

/// Returns the ledger with one field of its JSON outputs renamed.
pub fn build_upgraded_ledger() -> Vec<u8> {
    rename_output_field(b'P')
}

fn rename_output_field(first_letter: u8) -> Vec<u8> {
    let mut module = LEDGER.to_vec();
    let index = module.windows(8).position(|text| text == b"postings").unwrap();
    module[index] = first_letter;
    module
}

/// A merchant in a cluster, and the local fold that its history must equal.
struct Merchant {
    cluster: ManagedCluster,
    client: Client,
    auditor: Auditor,
    app: AppId,
    reference: Workload,
    /// Deployments that the reference passes before its next input.
    pending_programs: Vec<Program>,
    /// The state digest and the chain hash at each offset.
    states: Vec<(Digest, Digest)>,
    timestamps: Vec<Timestamp>,
}

async fn deploy_source(
    client: &Client,
    source: &[u8],
    options: ReleaseOptions,
) -> Result<(AppId, Program)> {
    let module = RUNTIME.prepare_module(source, &GuestLimits::default())?;
    let (app, _) = client
        .release_module(
            APP,
            module.bytes.clone(),
            module.source_hash,
            GuestLimits::default(),
            options,
            None,
        )
        .await?;
    let deployments = client.list_deployments(client.locate_shard(app, KEY), app).await?;
    Ok((app, RUNTIME.load_program(deployments.last().unwrap(), &module.bytes)?))
}

impl Merchant {
    async fn start(options: &str) -> Result<Self> {
        Self::start_with_source(LEDGER, options).await
    }

    async fn start_with_source(source: &[u8], options: &str) -> Result<Self> {
        let cluster = start_cluster(&format!(
            "--agents 3 --tuning agent.max_snapshot_interval_inputs=16 {options}"
        ))
        .await?;
        let client = cluster.get_access().connect_client(1, Duration::from_secs(60)).await?;
        let (app, program) = deploy_source(&client, source, ReleaseOptions::default()).await?;
        let mut reference = Workload::new(&program)?;
        let states = vec![(reference.compute_state_digest(), reference.get_position().chain_hash)];
        let auditor = Auditor::new(RUNTIME.clone());
        let pending_programs = Vec::new();
        let timestamps = Vec::new();
        Ok(Self { cluster, client, auditor, app, reference, pending_programs, states, timestamps })
    }

    async fn upgrade(&mut self, source: &[u8]) -> Result<()> {
        self.upgrade_with(source, ReleaseOptions::default()).await
    }

    async fn upgrade_with(&mut self, source: &[u8], options: ReleaseOptions) -> Result<()> {
        self.pending_programs.push(deploy_source(&self.client, source, options).await?.1);
        Ok(())
    }

    async fn append_data(&mut self, data: &[u8]) -> Result<()> {
        let receipt = self
            .client
            .append(&AppendRecord { app: self.app, key: KEY, idempotency_key: b"", data })
            .await?;
        for program in self.pending_programs.drain(..) {
            self.reference.migrate_to(&program)?;
        }
        let token_hash =
            self.cluster.get_access().client_config.token.as_ref().unwrap().compute_hash();
        let (author, mut cause) =
            (tailfold_protocol::author::Author::new(&token_hash, "admin"), Vec::new());
        let input = InputRecord {
            offset: receipt.offset,
            timestamp: receipt.timestamp,
            data,
            cause: tailfold_protocol::author::encode_author(Some(&author), &mut cause),
        };
        self.reference.apply_input(&input, 0, &mut Vec::new())?;
        self.states.push((
            self.reference.compute_state_digest(),
            self.reference.get_position().chain_hash,
        ));
        self.timestamps.push(receipt.timestamp);
        Ok(())
    }

    /// Every tenth input is malformed, and so rejected.
    async fn append_payments(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            let offset = self.timestamps.len() as u64;
            let data = serde_json::to_vec(&Payment::generate(1, offset))?;
            self.append_data(if offset % 10 == 9 { b"malformed" } else { &data }).await?;
        }
        Ok(())
    }

    /// Waits until every input is processed, and compares the committed position.
    async fn wait_for_processing(&self) -> Result<WorkloadInfo> {
        let describe =
            async || self.client.describe_workload(self.app, KEY).await.unwrap().unwrap();
        let expected = self.reference.get_position();
        wait_until("every input is processed", async || {
            describe().await.position.next_input_offset == expected.next_input_offset
        })
        .await?;
        let info = describe().await;
        assert_eq!(info.position, expected);
        Ok(info)
    }

    /// Compares the state at `point` with the reference, and returns its offset.
    async fn check_state(&self, point: StatePoint) -> Result<usize, AuditError> {
        let report = self.auditor.fetch_state(&self.client, APP, KEY, point, b"").await?;
        assert_eq!(
            (report.digest, report.chain_hash),
            self.states[report.offset.0 as usize],
            "{point:?}"
        );
        Ok(report.offset.0 as usize)
    }

    async fn check_every_state(&self) -> Result<()> {
        for offset in 0..self.states.len() {
            assert_eq!(
                self.check_state(StatePoint::Offset(InputOffset(offset as u64))).await?,
                offset
            );
        }
        for &time in self.timestamps.iter().step_by(7) {
            for time in [time, Timestamp(time.0 - 1)] {
                let expected = self.timestamps.partition_point(|stamped| *stamped <= time);
                assert_eq!(self.check_state(StatePoint::Time(time)).await?, expected);
            }
        }
        // Snapshots carry the digests of the agents' live instances.
        let verification = self.auditor.verify_history(&self.client, APP, None, |_| {}).await?;
        assert!(
            verification.mismatches.is_empty() && verification.snapshot_count > 0,
            "{verification:?}"
        );
        assert_eq!(verification.input_count as usize, self.timestamps.len());
        Ok(())
    }

    async fn run_command(&self, arguments: &str) -> Result<serde_json::Value> {
        run_json_command(&format!("{arguments} --cluster {}", self.cluster.get_path().display()))
            .await
    }
}

/// Each input takes a few milliseconds, and stores and emits a hash at an address that depends on it.
const SCORER: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 16)
  (func (export "apply") (param i32 i64) (param $hash i64) (local $count i32) (local $address i32)
    (call $read (i32.const 8))
    (loop $work
      (local.set $hash (i64.add (i64.mul (local.get $hash) (i64.const 6364136223846793005)) (i64.load (i32.const 0))))
      (br_if $work (i32.ne (local.tee $count (i32.add (local.get $count) (i32.const 1))) (i32.const 1000000))))
    (local.set $address (i32.wrap_i64 (i64.shr_u (local.get $hash) (i64.const 45))))
    (i64.store (local.get $address) (local.get $hash))
    (i64.store (i32.const 0) (local.get $hash))
    (call $emit (i32.const 0) (i32.const 8))))"#;

#[tokio::test(flavor = "multi_thread")]
async fn every_state_from_deltas_matches_across_takeovers() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut merchant = Merchant::start_with_source(SCORER.as_bytes(), "").await?;
    for _ in 0..2 {
        merchant.append_payments(25).await?;
        let info = merchant.wait_for_processing().await?;
        assert_eq!(info.snapshot_offset.max(info.delta_offset), info.input_tail, "{info:?}");
        let nodes: Vec<_> = info.owner.into_iter().chain([info.log_leader]).collect();
        merchant.cluster.kill_nodes(&nodes)?;
        merchant.append_payments(5).await?;
        merchant.cluster.start_nodes(&nodes)?;
    }
    assert!(merchant.wait_for_processing().await?.delta_offset > InputOffset(50));
    merchant.check_every_state().await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_state_matches_across_takeovers_and_upgrades() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut merchant = Merchant::start("").await?;
    // The counter cannot import the ledger's state, so the migration to it fails.
    for source in [&build_upgraded_ledger()[..], COUNTER, LEDGER] {
        merchant.append_payments(40).await?;
        let info = merchant.wait_for_processing().await?;
        let nodes: Vec<_> = info.owner.into_iter().chain([info.log_leader]).collect();
        merchant.cluster.kill_nodes(&nodes)?;
        merchant.append_payments(5).await?;
        merchant.upgrade(source).await?;
        merchant.cluster.start_nodes(&nodes)?;
    }
    merchant.append_payments(20).await?;
    merchant.wait_for_processing().await?;
    merchant.check_every_state().await?;

    let deployments = merchant.auditor.list_deployments(&merchant.client, APP, Some(KEY)).await?;
    let effects: Vec<_> = deployments
        .iter()
        .map(|report| (report.input_offset.unwrap().0, report.migration_failure.is_some()))
        .collect();
    assert_eq!(effects, [(0, false), (45, false), (90, true), (135, false)]);
    let explanation = merchant.run_command("explain ledger 4711 --from 89 --to 91").await?;
    assert_eq!(
        explanation["inputs"][0]["outputs"][0]["rejected"]["reason"],
        "expected value at line 1 column 1"
    );
    assert_eq!(explanation["inputs"][0]["changes"], serde_json::json!([]));
    assert_eq!(explanation["inputs"][1]["migrations"][0]["deployment"], 3);
    assert_eq!(explanation["inputs"][1]["deployment"], 2);

    let directory = tempfile::tempdir()?;
    let path = directory.path().join("period.tfx");
    let exported = merchant
        .run_command(&format!("export ledger 4711 {} --from 45 --to 140", path.display()))
        .await?;
    assert_eq!(exported["state_digest"], merchant.states[140].0.to_string());
    drop(merchant);
    let verify_command = format!("verify --file {}", path.display());
    assert_eq!(run_json_command(&verify_command).await?, exported);
    let mut bytes = std::fs::read(&path)?;
    *bytes.iter_mut().nth_back(200).unwrap() ^= 1;
    std::fs::write(&path, bytes)?;
    assert!(run_json_command(&verify_command).await.unwrap_err().to_string().contains("altered"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn upgrade_races_a_frozen_owner() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut merchant = Merchant::start("").await?;
    merchant.append_payments(40).await?;
    // A return to `LEDGER` would be a withdrawal, whose offset depends on the owner's progress.
    for source in [&build_upgraded_ledger(), &rename_output_field(b'Q')] {
        let owner = merchant.wait_for_processing().await?.owner.unwrap();
        // The owner resumes with the old module, and with inputs that its successor has committed.
        merchant.cluster.signal_nodes(&[owner], Signal::STOP)?;
        merchant.append_payments(10).await?;
        merchant.upgrade(source).await?;
        merchant.append_payments(10).await?;
        merchant.wait_for_processing().await?;
        merchant.cluster.signal_nodes(&[owner], Signal::CONT)?;
        merchant.append_payments(30).await?;
    }
    merchant.wait_for_processing().await?;
    merchant.check_every_state().await
}

#[tokio::test(flavor = "multi_thread")]
async fn states_inside_the_horizon_match_while_history_is_trimmed() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let tuning = "--tuning store.seal_size_bytes=4096 --tuning store.final_segment_size_bytes=8192";
    let mut merchant = Merchant::start(&format!("--audit-horizon 3s {tuning}")).await?;
    merchant.append_payments(40).await?;
    merchant.upgrade(&build_upgraded_ledger()).await?;
    wait_until("the inputs around the upgrade are trimmed", async || {
        merchant.append_payments(10).await.unwrap();
        let first = merchant.check_state(StatePoint::Earliest).await.unwrap();
        let last = merchant.check_state(StatePoint::Latest).await.unwrap();
        match merchant.check_state(StatePoint::Offset(InputOffset((first + last) as u64 / 2))).await
        {
            Ok(_) | Err(AuditError::OffsetBeforeHorizon { .. }) => {}
            Err(error) => panic!("{error}"),
        }
        is_trimmed(&merchant.client, merchant.app, KEY, InputOffset(60)).await
    })
    .await?;
    merchant.wait_for_processing().await?;
    let verification =
        merchant.auditor.verify_history(&merchant.client, APP, Some(KEY), |_| {}).await?;
    assert!(verification.mismatches.is_empty(), "{verification:?}");

    let future = merchant.timestamps[0].saturating_add(Duration::from_secs(86_400));
    for (point, expected) in [
        (StatePoint::Offset(InputOffset(3)), "is before the audit horizon; the valid range is"),
        (
            StatePoint::Time(merchant.timestamps[0]),
            "is before the audit horizon; the valid range is",
        ),
        (
            StatePoint::Offset(InputOffset(u64::MAX)),
            "is past the last processed input; the valid range is",
        ),
        (StatePoint::Time(future), "is in the future; the valid range is"),
    ] {
        let refusal = merchant.check_state(point).await.unwrap_err().to_string();
        assert!(refusal.contains(expected), "{refusal}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_run_reports_differences_and_deploys_nothing() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut merchant = Merchant::start("").await?;
    merchant.append_payments(50).await?;
    merchant.wait_for_processing().await?;
    let options = DryRunOptions { input_limit: 20, ..DryRunOptions::default() };
    for (source, expected) in [
        (LEDGER.to_vec(), (20, 0, 0)),
        (build_upgraded_ledger(), (20, 18, 0)),
        (COUNTER.to_vec(), (0, 0, 1)),
    ] {
        let report = merchant
            .auditor
            .run_candidate(&merchant.client, APP, source.into(), options.clone())
            .await?;
        assert_eq!(
            (report.input_count, report.differing_input_count, report.failed_migrations.len()),
            expected
        );
    }
    assert_eq!(merchant.auditor.list_deployments(&merchant.client, APP, None).await?.len(), 1);

    let state = merchant.run_command("state ledger 4711 --offset 1").await?;
    assert_eq!(state["state"]["balances"]["holds"], Payment::generate(1, 0).amount);
    assert!(
        merchant
            .run_command("verify ledger unused")
            .await
            .unwrap_err()
            .to_string()
            .contains("not found")
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_dry_run_folds_every_input_since_the_snapshot() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let tuning = "--tuning agent.min_snapshot_interval_inputs=100000";
    let mut merchant = Merchant::start(tuning).await?;
    merchant.append_payments(1050).await?;
    merchant.wait_for_processing().await?;
    let (source, options) = (build_upgraded_ledger().into(), DryRunOptions::default());
    let report = merchant.auditor.run_candidate(&merchant.client, APP, source, options).await?;
    assert_eq!((report.input_count, report.omitted_inputs.unselected_count), (1050, 0));
    Ok(())
}

/// Large inputs shorten the reads of inputs, and large outputs shorten the reads of outputs.
#[tokio::test(flavor = "multi_thread")]
async fn replays_large_records_and_inputs_without_outputs() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut merchant = Merchant::start("--tuning agent.max_snapshot_interval_inputs=1000").await?;
    let source = br#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 8) (func (export "import_state") (param i32))
        (func (export "apply") (param $length i32) (param i64 i64)
            (if (i32.eq (local.get $length) (i32.const 1)) (then
                (call $emit (i32.const 0) (i32.const 400000)) (call $emit (i32.const 0) (i32.const 400000))))))"#;
    merchant.append_payments(1).await?;
    let options = ReleaseOptions { allows_state_change: true, ..ReleaseOptions::default() };
    merchant.upgrade_with(source, options).await?;
    for length in [[1; 8], [0; 8], [500_000; 8], [1, 0, 1 << 20, 0, 1, 0, 0, 0]].concat() {
        merchant.append_data(&vec![7; length]).await?;
    }
    merchant.wait_for_processing().await?;
    let report = merchant
        .auditor
        .export_period(&merchant.client, APP, KEY, Period::HORIZON, std::io::sink())
        .await?;
    assert_eq!(
        (report.to_offset.0, report.output_count, report.state_digest),
        (33, 21, merchant.states[33].0)
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn trimming_keeps_the_inputs_of_a_paused_workload() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let tuning = "--tuning store.seal_size_bytes=4096 --tuning store.final_segment_size_bytes=8192";
    let mut merchant = Merchant::start(&format!("--audit-horizon 2s {tuning}")).await?;
    merchant.append_payments(20).await?;
    merchant.client.pause_workloads(APP, Some(KEY), None).await?;
    merchant.append_payments(100).await?;
    let (client, app) = (merchant.client.clone(), merchant.app);
    let is_neighbor = |key: &String| client.locate_shard(app, key) == client.locate_shard(app, KEY);
    let key = &(0..).map(|index| format!("neighbor-{index}")).find(is_neighbor).unwrap();
    wait_until("later inputs of the shard are trimmed", async || {
        client
            .append(&AppendRecord {
                app,
                key,
                idempotency_key: b"",
                data: &rand::random::<[u8; 1024]>(),
            })
            .await
            .unwrap();
        is_trimmed(&client, app, key, InputOffset(20)).await
    })
    .await?;
    merchant.append_payments(50).await?;
    client.resume_workloads(APP, Some(KEY), None).await?;
    merchant.wait_for_processing().await?;
    assert_eq!(merchant.check_state(StatePoint::Latest).await?, 170);
    Ok(())
}

/// Blocks its first write until the sender of `resumption` is dropped.
struct BlockedWriter {
    start: Option<tokio::sync::oneshot::Sender<()>>,
    resumption: std::sync::mpsc::Receiver<()>,
}

impl std::io::Write for BlockedWriter {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.start.take();
        self.resumption.recv().unwrap_err();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_a_trim_overtakes_reports_the_horizon() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let tuning = "--tuning store.seal_size_bytes=4096 --tuning store.final_segment_size_bytes=8192";
    let mut merchant = Merchant::start(tuning).await?;
    // The input precedes the first snapshot, so a trim keeps it without its output.
    merchant.append_payments(1).await?;
    merchant.wait_for_processing().await?;
    let (client, app) = (&merchant.client, merchant.app);
    let mut keys = (0..).map(|index| format!("neighbor-{index}"));
    let is_neighbor = |key: &String| client.locate_shard(app, key) == client.locate_shard(app, KEY);
    let neighbor = keys.find(is_neighbor).unwrap();
    let ((start, started), (resume, resumption)) =
        (tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
    let writer = BlockedWriter { start: Some(start), resumption };
    let trim_output = async {
        started.await.unwrap_err();
        let mut retention = client.get_cluster_map().retention;
        retention.audit_horizon = Duration::from_secs(1);
        client
            .apply_change(Change::SetRetention { retention, confirm_deletion: true }, None)
            .await?;
        wait_until("the output is trimmed", async || {
            let record =
                AppendRecord { app, key: &neighbor, idempotency_key: b"", data: &[0; 4096] };
            client.append(&record).await.unwrap();
            let query =
                WorkloadQuery::Outputs { from: OutputOffset(0), limit: 1, wait: Duration::ZERO };
            matches!(client.read_workload(app, KEY, query).await, Err(Error::Trimmed { .. }))
        })
        .await?;
        drop(resume);
        anyhow::Ok(())
    };
    let export = merchant.auditor.export_period(client, APP, KEY, Period::HORIZON, writer);
    let (export, trim) = tokio::join!(export, trim_output);
    trim?;
    let error = export.unwrap_err().to_string();
    // If an agent took a snapshot after all, the trim also removes the input, whose read then fails.
    let causes = ["offset 0 is before the audit horizon", "offset 0 is past the audit horizon"];
    assert!(causes.iter().any(|cause| error.contains(cause)), "{error}");
    Ok(())
}
