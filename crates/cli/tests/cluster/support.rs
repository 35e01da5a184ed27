//! Helpers for every test module.

use std::{
    path::{Path, PathBuf},
    sync::LazyLock,
    time::Duration,
};

use anyhow::{Context, ensure};
use tailfold_bench::{
    cluster::{FaultRequirements, ManagedCluster},
    load::options::BenchOptions,
};
use tailfold_client::Client;
use tailfold_protocol::{AppId, Error, InputOffset, archive::ArchiveConfig, shard::WorkloadQuery};
use tailfold_transport::NodeConfig;
use tokio::{
    process::Command,
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tailfold");
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// For a request that is refused until it times out. Its error names the cause only if one refusal
/// has arrived by then, which can take seconds on a busy host.
pub const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);

/// Limits the number of clusters that run at once. Hold the permit while the cluster runs.
pub async fn acquire_cluster_permit() -> SemaphorePermit<'static> {
    static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Semaphore::new((core_count / 5).max(2))
    });
    PERMITS.acquire().await.expect("the semaphore is never closed")
}

/// Starts a cluster of six shards with proxies and disk faults. `options` are `tailfold bench`'s.
pub async fn start_cluster(options: &str) -> anyhow::Result<ManagedCluster> {
    let options = BenchOptions::parse_text(&format!("--shards 6 --lanes 2 {options}"))?;
    let requirements = FaultRequirements { has_proxies: true, has_disk_faults: true };
    ManagedCluster::start(Path::new(BINARY), &options.cluster, requirements).await
}

/// Runs `tailfold` with `arguments` and `--json`, and returns the object that it prints.
pub async fn run_json_command(arguments: &str) -> anyhow::Result<serde_json::Value> {
    let mut command = Command::new(BINARY);
    let output = command
        .args(arguments.split_whitespace())
        .arg("--json")
        .kill_on_drop(true)
        .output()
        .await?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`tailfold {arguments}` failed with {}: {stderr}",
        output.status
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

pub fn create_directory_archive(directory: &Path) -> ArchiveConfig {
    ArchiveConfig { url: format!("file://{}", directory.display()), ..ArchiveConfig::default() }
}

/// Returns an archive of its own for each `name`, on the server of scripts/with-minio.
pub fn create_s3_archive(name: &str) -> ArchiveConfig {
    let [url, endpoint] = ["TAILFOLD_TEST_S3_URL", "TAILFOLD_TEST_S3_ENDPOINT"]
        .map(|variable| std::env::var(variable).expect(variable));
    ArchiveConfig {
        url: format!("{url}/{name}"),
        endpoint: Some(endpoint),
        ..ArchiveConfig::default()
    }
}

/// Polls `condition` for up to a minute.
pub async fn wait_until(
    description: &str,
    mut condition: impl AsyncFnMut() -> bool,
) -> anyhow::Result<()> {
    let poll_condition = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(WAIT_TIMEOUT, poll_condition)
        .await
        .with_context(|| format!("timed out waiting until {description}"))
}

/// Deletes the marks of a stopped log node, as a reboot of its host does.
pub fn delete_marks(config: &NodeConfig) -> anyhow::Result<()> {
    Ok(std::fs::remove_dir_all(find_mark_directory(config)?)?)
}

pub fn find_mark_directory(config: &NodeConfig) -> anyhow::Result<PathBuf> {
    let user_id = std::os::unix::fs::MetadataExt::uid(&config.directory.metadata()?);
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let name = format!("{}-{}-{}", config.cluster_id, config.id, boot_id.trim());
    Ok(format!("/dev/shm/tailfold-{user_id}/{name}").into())
}

/// Returns whether the input at `from` is deleted, and not only before the horizon.
pub async fn is_trimmed(client: &Client, app: AppId, key: &str, from: InputOffset) -> bool {
    let result = client.read_workload(app, key, WorkloadQuery::Inputs { from, limit: 1 }).await;
    matches!(result, Err(Error::Trimmed { .. }))
}

/// Returns a year that is in the future whenever the test runs.
pub fn get_future_year() -> i16 {
    jiff::Timestamp::now().to_zoned_datetime(jiff::tz::TimeZone::UTC).year() + 100
}
