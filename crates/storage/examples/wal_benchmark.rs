//! Times WAL commits on a real disk.
//!
//! `cargo run --release -p tailfold-storage --example wal_benchmark -- DIRECTORY`

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    task::Waker,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tailfold_protocol::{
    GroupId, LogIndex, MonotonicTime, Term,
    machine::{Executor, Job, JobClass},
};
use tailfold_storage::{
    fs::OsFileSystem,
    wal::{Entry, Record, Wal, WalConfig},
};

const WARM_UP: Duration = Duration::from_millis(500);
const MEASUREMENT: Duration = Duration::from_secs(1);

/// Runs commits on the caller's thread, so that no hand-off is timed.
struct InlineExecutor;

impl Executor for InlineExecutor {
    fn spawn(&self, class: JobClass, job: Job) {
        if class == JobClass::Commit { job() } else { drop(std::thread::spawn(job)) }
    }

    fn get_waker(&self) -> Waker {
        Waker::noop().clone()
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn measure_commits(parent: &Path, entry_bytes: usize) -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir_in(parent)?;
    let config = WalConfig { max_retained_bytes: 128 << 20, ..WalConfig::new(directory.path()) };
    let (wal, _) = Wal::open(config, Arc::new(OsFileSystem), 1)?;
    let mut writer = wal.create_writer(Arc::new(InlineExecutor));
    let data: Bytes = std::iter::repeat_with(rand::random::<u8>).take(entry_bytes).collect();
    let (started_at, mut latencies, mut cpu_time) = (Instant::now(), Vec::new(), Duration::ZERO);
    for index in (1..).take_while(|_| started_at.elapsed() < WARM_UP + MEASUREMENT) {
        let entries =
            vec![Entry { index: LogIndex(index), term: Term(1), kind: 0, data: data.clone() }];
        let (cpu_start, submitted_at) = (read_thread_cpu_time(), Instant::now());
        let ticket = writer.submit(vec![Record::Entries { group: GroupId(0), entries }]);
        assert_eq!(writer.poll(MonotonicTime(started_at.elapsed().as_micros() as u64))?, ticket);
        if started_at.elapsed() >= WARM_UP {
            latencies.push(submitted_at.elapsed());
            cpu_time += read_thread_cpu_time() - cpu_start;
        }
        wal.release(GroupId(0), LogIndex(index.saturating_sub(32)));
    }
    latencies.sort();
    let count = latencies.len();
    println!(
        "entry_bytes={entry_bytes:<7} p50={:<9.1?} p99={:<9.1?} cpu_per_commit={:<9.1?} MB/s={:.0}",
        latencies[count / 2],
        latencies[count * 99 / 100],
        cpu_time / count as u32,
        (count * entry_bytes) as f64 / 1e6 / MEASUREMENT.as_secs_f64(),
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let parent = std::env::args_os().nth(1).map_or_else(std::env::temp_dir, PathBuf::from);
    for entry_bytes in [300, 60_000, 1_000_000] {
        for _ in 0..3 {
            measure_commits(&parent, entry_bytes)?;
        }
    }
    Ok(())
}
