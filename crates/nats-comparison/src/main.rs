//! Runs NATS JetStream and then Tailfold under the same schedule, and prints both results.
//!
//! JetStream does only the output half of the job here. It stores no inputs, runs no guest and has
//! no TLS, and its latency ends at the publisher's acknowledgement instead of at a subscriber.

mod servers;
mod stream;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::ensure;
use async_nats::jetstream;
use clap::{Parser, value_parser};
use futures_util::future::try_join_all;
use serde::Serialize;
use tailfold_bench::{
    clock::{RunClock, to_us},
    load::{
        options::{BenchOptions, LoadOptions},
        profile::create_workloads,
        run_benchmark,
        schedule::RateProfile,
        statistics::{Latencies, Percentiles},
    },
};

use crate::{
    servers::{NatsCluster, REPLICA_COUNT, retry_during_startup},
    stream::StreamPublisher,
};

const SCOPE: &str = "JetStream does only the output half of the job: conditional appends of \
    precomputed outputs, without TLS, timed to their acknowledgement. Tailfold also stores the \
    inputs, runs the guest and delivers the outputs to a subscriber.";

/// Runs NATS JetStream and then Tailfold under the same load
#[derive(Parser)]
struct Arguments {
    /// The nats-server binary, version 2.10 or later
    #[arg(long, value_name = "PATH")]
    nats_server: PathBuf,
    /// The tailfold binary
    #[arg(long, value_name = "PATH", default_value = "target/release/tailfold")]
    tailfold: PathBuf,
    /// The number of JetStream streams
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    streams: u32,
    /// The most publishes in flight in each stream; fewer make larger batches
    #[arg(long, value_name = "N", default_value_t = 4096, value_parser = value_parser!(u32).range(1..=4096))]
    in_flight: u32,
    /// Run only JetStream, to tune its options
    #[arg(long)]
    skip_tailfold: bool,
    #[command(flatten)]
    bench: BenchOptions,
}

#[derive(Serialize)]
struct JetStreamReport {
    version: String,
    inputs_per_s: f64,
    latency_ms: Percentiles,
    cpu_s_per_million: f64,
    checked_input_count: u64,
}

/// Divides the workloads among new streams. Returns a publisher for each, and the server's version.
async fn create_streams(
    arguments: &Arguments,
    cluster: &NatsCluster,
    seed: u64,
) -> anyhow::Result<(Vec<StreamPublisher>, String)> {
    let workloads: Vec<_> = create_workloads(&arguments.bench.load, "merchant-", seed)
        .into_iter()
        .map(Arc::new)
        .collect();
    let (mut publishers, mut version) = (Vec::new(), String::new());
    let stream_count = arguments.streams as usize;
    for index in 0..stream_count {
        let address = &cluster.client_addresses[index % REPLICA_COUNT];
        let client = retry_during_startup(async || async_nats::connect(address).await).await?;
        version = client.server_info().version;
        let mut context = jetstream::new(client);
        let name = format!("outputs{index}");
        let config = jetstream::stream::Config {
            name: name.clone(),
            subjects: vec![format!("{name}.*")],
            num_replicas: REPLICA_COUNT,
            ..Default::default()
        };
        retry_during_startup(async || context.create_stream(config.clone()).await).await?;
        context.set_timeout(Duration::from_secs(120));
        let workloads = workloads.iter().skip(index).step_by(stream_count).cloned().collect();
        publishers.push(StreamPublisher::new(name, context, workloads));
    }
    Ok((publishers, version))
}

async fn run_jetstream(arguments: &Arguments, seed: u64) -> anyhow::Result<JetStreamReport> {
    let load @ &LoadOptions { warmup, duration, .. } = &arguments.bench.load;
    let (rate, workloads) = (load.get_rate(), load.get_workload_count());
    ensure!(arguments.streams <= workloads, "--streams must not exceed --workloads");
    let cluster = NatsCluster::start(&arguments.nats_server)?;
    let (publishers, version) = create_streams(arguments, &cluster, seed).await?;

    let clock = RunClock::start();
    let (start_us, end_us) = (to_us(warmup), to_us(warmup + duration));
    let profile = RateProfile {
        inputs_per_s: rate as f64,
        interval_us: 0..end_us,
        burst_us: 0..0,
        burst_factor: 1.0,
    };
    let max_in_flight = arguments.in_flight as usize;
    let tasks: Vec<_> = (0..)
        .zip(publishers)
        .map(|(index, mut publisher)| {
            let profile = profile.clone();
            tokio::spawn(async move {
                let result = publisher
                    .publish_outputs(clock, profile, start_us, max_in_flight, seed ^ index)
                    .await?;
                anyhow::Ok((result, publisher.check_outputs().await?))
            })
        })
        .collect();
    clock.sleep_until(start_us).await;
    let start_cpu_s = cluster.read_cpu_s();
    clock.sleep_until(end_us).await;
    let cpu_s = cluster.read_cpu_s() - start_cpu_s;

    let mut latencies = Latencies::default();
    let mut acknowledged_count = 0.0;
    let mut checked_input_count = 0;
    for result in try_join_all(tasks).await? {
        let (result, input_count) = result?;
        latencies.merge(&result.latencies);
        acknowledged_count += result.acknowledged_count as f64;
        checked_input_count += input_count;
    }
    Ok(JetStreamReport {
        version,
        inputs_per_s: acknowledged_count / duration.as_secs_f64(),
        latency_ms: latencies.summarize(),
        cpu_s_per_million: cpu_s / acknowledged_count * 1e6,
        checked_input_count,
    })
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let mut arguments = Arguments::parse();
    arguments.bench.load.validate()?;
    let seed = *arguments.bench.load.seed.get_or_insert_with(|| rand::random::<u32>().into());
    let jetstream = run_jetstream(&arguments, seed).await?;
    let tailfold = if arguments.skip_tailfold {
        None
    } else {
        Some(run_benchmark(&arguments.bench, &arguments.tailfold, &|_| {}).await?)
    };
    println!(
        "{}",
        serde_json::json!({"scope": SCOPE, "jetstream": jetstream, "tailfold": tailfold})
    );
    let violation_count = tailfold.map_or(0, |report| report.violations.count);
    ensure!(violation_count == 0, "Tailfold had {violation_count} violations");
    Ok(())
}
