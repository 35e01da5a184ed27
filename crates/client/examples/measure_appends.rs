//! Measures the producer alone: its rate, its CPU time and the latency of acknowledgements.
//!
//! Usage: `measure_appends CLUSTER_DIRECTORY APP RECORDS_PER_S MAX_FLUSH_INTERVAL_US`
//!
//! It appends 128-byte records to 40,000 workloads on a fixed schedule for four seconds, and checks
//! that each workload's offsets are consecutive.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::{
    error::Error,
    sync::mpsc,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tailfold_client::{Client, ClientConfig, PendingBatch, block_on};
use tailfold_protocol::records::AppendRecord;

const DURATION: Duration = Duration::from_secs(4);
const WORKLOAD_COUNT: usize = 40_000;
const MAX_BATCH_RECORDS: usize = 8192;

/// Returns the latency of each batch, from the scheduled time of its first record.
fn check_receipts(batches: mpsc::Receiver<(Instant, PendingBatch)>) -> Vec<Duration> {
    let mut next_offsets = vec![None; WORKLOAD_COUNT];
    let mut workloads = (0..WORKLOAD_COUNT).cycle();
    let check_batch = |(scheduled_at, batch): (Instant, PendingBatch)| {
        for (result, workload) in block_on(batch.wait_for_results()).into_iter().zip(&mut workloads)
        {
            let offset = result.expect("the append failed").offset;
            assert_eq!(next_offsets[workload].replace(offset + 1).unwrap_or(offset), offset);
        }
        scheduled_at.elapsed()
    };
    batches.into_iter().map(check_batch).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [cluster, app, records_per_s, interval_us] = &arguments[..] else {
        return Err(
            "usage: measure_appends CLUSTER_DIRECTORY APP RECORDS_PER_S MAX_FLUSH_INTERVAL_US"
                .into(),
        );
    };
    let records_per_s: f64 = records_per_s.parse()?;
    let mut config = ClientConfig::load(cluster.as_ref())?;
    config.max_flush_interval = Duration::from_micros(interval_us.parse()?);
    let client = block_on(Client::connect(config))?;
    let app = block_on(client.find_application(app))?;
    block_on(client.fetch_cluster_status());
    let keys: Vec<_> = (0..WORKLOAD_COUNT).map(|index| format!("merchant-{index}")).collect();

    let (sender, batches) = mpsc::channel();
    let checker = std::thread::spawn(|| check_receipts(batches));
    let (mut producer, start, mut sent_count) = (client.create_producer(), Instant::now(), 0);
    while start.elapsed() < DURATION {
        let scheduled_at = start + Duration::from_secs_f64(sent_count as f64 / records_per_s);
        std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
        let due_count = (start.elapsed().as_secs_f64() * records_per_s) as usize + 1;
        let mut batch = client.create_batch();
        for index in sent_count..due_count.min(sent_count + MAX_BATCH_RECORDS) {
            let key = &keys[index % WORKLOAD_COUNT];
            batch.push(&AppendRecord { app, key, idempotency_key: b"", data: &[1; 128] })?;
        }
        sent_count += batch.len();
        sender.send((scheduled_at, block_on(producer.submit_batch(batch))))?;
    }
    drop(sender);
    let mut latencies = checker.join().map_err(|_| "the check failed")?;
    latencies.sort_unstable();
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    println!(
        "records_per_s={:.0} client_cpu_us_per_record={:.2} p50={:.2?} p99={:.2?}",
        sent_count as f64 / start.elapsed().as_secs_f64(),
        cpu_time.as_secs_f64() * 1e6 / sent_count as f64,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
    );
    Ok(())
}
