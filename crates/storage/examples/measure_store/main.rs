//! Measures one replica of one shard on a real disk, without consensus or agents.
//!
//! Appends ledger inputs, outputs and snapshots, runs each job on the calling thread, restarts the
//! store, and then times reads. Every input that is read is compared with the generator's.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

mod ingest;
mod reads;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use tailfold_protocol::{GroupId, archive::ArchiveConfig};
use tailfold_storage::{
    GroupStore, ManualExecutor, ObjectStores, Storage, StoreConfig, fs::OsFileSystem,
};

/// The defaults are one of 24 shards at 250,000 inputs/s over 40,000 workloads.
#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure; the store is created inside it and removed afterward
    directory: PathBuf,
    #[arg(long, default_value_t = 4_000_000)]
    inputs: u64,
    #[arg(long, default_value_t = 1700)]
    workloads: u32,
    /// The share of the inputs that workload 0 receives in addition to its own
    #[arg(long, default_value_t = 0.0)]
    hot_share: f64,
    /// Use a uniform distribution instead of Zipf(1.0)
    #[arg(long)]
    uniform: bool,
    /// Look up and insert an idempotency key for each input
    #[arg(long)]
    keys: bool,
    /// The mean number of inputs between two snapshots of a workload
    #[arg(long, default_value_t = 400)]
    snapshot_interval: u32,
    #[arg(long, default_value_t = 2500)]
    snapshot_bytes: usize,
    #[arg(long, allow_negative_numbers = true, default_value_t = StoreConfig::default().compression_level)]
    compression_level: i32,
    #[arg(long, default_value_t = StoreConfig::default().block_size_bytes)]
    block_size_bytes: usize,
    #[arg(long, default_value_t = StoreConfig::default().seal_size_bytes)]
    seal_size_bytes: usize,
    #[arg(long, default_value_t = StoreConfig::default().merge_fan_in)]
    merge_fan_in: usize,
    #[arg(long, default_value_t = StoreConfig::default().final_segment_size_bytes)]
    final_segment_size_bytes: u64,
    #[arg(long, default_value_t = StoreConfig::default().key_filter_size_bytes)]
    key_filter_size_bytes: u64,
    /// Move segments to this archive after two minutes of shard time
    #[arg(long, env = "TAILFOLD_TEST_S3_URL")]
    archive_url: Option<String>,
    #[arg(long, env = "TAILFOLD_TEST_S3_ENDPOINT")]
    archive_endpoint: Option<String>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The allocator of the `tailfold` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

impl Arguments {
    fn create_storage(&self) -> anyhow::Result<Storage> {
        let config = StoreConfig {
            compression_level: self.compression_level,
            block_size_bytes: self.block_size_bytes,
            seal_size_bytes: self.seal_size_bytes,
            merge_fan_in: self.merge_fan_in,
            final_segment_size_bytes: self.final_segment_size_bytes,
            key_filter_size_bytes: self.key_filter_size_bytes,
            scrub_interval: Duration::from_secs(24 * 60 * 60),
            ..StoreConfig::default()
        };
        let file_system = Arc::new(OsFileSystem);
        let Some(url) = self.archive_url.clone() else {
            return Ok(Storage::new(config, file_system));
        };
        let archive = ArchiveConfig {
            url,
            endpoint: self.archive_endpoint.clone(),
            after_seconds: Some(120),
            ..ArchiveConfig::default()
        };
        let storage = Storage::new(config, file_system).open_archive(
            &ObjectStores,
            &archive,
            "measurement",
            &self.directory,
        )?;
        std::fs::create_dir_all(&self.directory)?;
        storage.initialize_archive()?;
        Ok(storage)
    }
}

/// Adds the calling thread's CPU time for `action` to `total`.
fn measure_cpu<T>(total: &mut Duration, action: impl FnOnce() -> T) -> T {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = read_clock();
    let result = action();
    *total += read_clock() - start;
    result
}

/// Returns the number after `label` in a file of `/proc/self`.
fn read_process_counter(file_name: &str, label: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}")).unwrap_or_default();
    let parse_line = |line: &str| line.strip_prefix(label)?.split_whitespace().next()?.parse().ok();
    text.lines().find_map(parse_line).unwrap_or(0)
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    ensure!(
        arguments.inputs > 0 && arguments.workloads > 0,
        "--inputs and --workloads must be positive"
    );
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let executor = ManualExecutor::new();
    let open_store = |storage| {
        GroupStore::open(
            &storage,
            directory.path(),
            GroupId(0),
            executor.clone(),
            arguments.seed,
            &mut |_, _| Ok(()),
        )
    };

    let (store, _) = open_store(arguments.create_storage()?)?;
    let history = ingest::append_history(store, &executor, &arguments)?;
    let sizes = std::fs::read_dir(directory.path())?.map(|entry| Ok(entry?.metadata()?.len()));
    let sizes = sizes.collect::<std::io::Result<Vec<_>>>()?;
    println!(
        "bytes per input: written {:.1}, stored {:.1} in {} files; peak memory {} MiB",
        read_process_counter("io", "write_bytes:") as f64 / arguments.inputs as f64,
        sizes.iter().sum::<u64>() as f64 / arguments.inputs as f64,
        sizes.len(),
        read_process_counter("status", "VmHWM:") >> 10,
    );

    let storage = arguments.create_storage()?;
    let start = Instant::now();
    let (store, _) = open_store(storage)?;
    println!("open: {:.2?}", start.elapsed());
    reads::measure_reads(&store, &history, arguments.seed)?;
    println!("peak memory with reads: {} MiB", read_process_counter("status", "VmHWM:") >> 10);
    Ok(())
}
