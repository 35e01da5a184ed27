//! More load than the cluster sustains, and workloads that take more than their share.

use anyhow::Context;
use tailfold_bench::{
    guests::digest::{Operation, encode_input},
    load::{options::BenchOptions, report::BenchReport, run_load},
    violation::MAX_STALL,
};
use tailfold_client::SubscribeOptions;
use tailfold_protocol::records::AppendRecord;
use tokio::time::{Instant, timeout_at};

use crate::{
    scenario::{Scenario, run_scenario},
    support::{acquire_cluster_permit, start_cluster, wait_until},
};

/// Far above the sum of all queue limits of a cluster of this size.
const MAX_MEMORY_BYTES: u64 = 3 << 30;

async fn run_at_rate(rate: u64, duration: &str) -> anyhow::Result<BenchReport> {
    let cluster = start_cluster("--agents 1").await?;
    let load = "--guest digest --record-size 16 --workloads 1000 --warmup 1s";
    let options = BenchOptions::parse_text(&format!("{load} --rate {rate} --duration {duration}"))?;
    let report = cluster
        .supervise_nodes(run_load(&options.load, &cluster.get_access(), Some(&cluster), &|_| {}))
        .await?;
    println!("{report}");
    assert_eq!(report.violations.count, 0);
    assert_eq!(report.checked_output_count, report.input_count);
    Ok(report)
}

#[tokio::test(flavor = "multi_thread")]
async fn twice_the_sustainable_rate_meets_backpressure() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let saturated = run_at_rate(50_000_000, "2s").await?;
    assert!(saturated.unsent_input_count > 0);
    let overloaded = run_at_rate(2 * saturated.inputs_per_s as u64, "6s").await?;
    for report in [saturated, overloaded] {
        let last_second = report.timeline.last().expect("the run has a timeline");
        assert!(report.inputs_per_s > 0.0);
        assert!(
            last_second.private_memory_bytes.is_some_and(|bytes| bytes < MAX_MEMORY_BYTES),
            "{last_second:?}"
        );
    }
    Ok(())
}

/// Appends `input_count` inputs to a workload that the recorder does not use.
async fn flood_workload(
    scenario: &Scenario<'_>,
    operation: Operation,
    input_count: u64,
) -> anyhow::Result<()> {
    let (client, app) = (&scenario.recorder.client, scenario.recorder.get_app());
    let mut batch = client.create_batch();
    for id in 0..input_count {
        let data = &encode_input(operation, 1, id);
        batch.push(&AppendRecord { app, key: "neighbor", idempotency_key: b"", data })?;
    }
    Ok(client.append_batch(batch).await.into_iter().try_for_each(|result| result.map(drop))?)
}

#[tokio::test(flavor = "multi_thread")]
async fn poisoned_workload_does_not_starve_its_neighbors() -> anyhow::Result<()> {
    run_scenario("--agents 1", async |scenario| {
        // Each of these inputs uses the whole gas limit, so they take minutes in all.
        flood_workload(scenario, Operation::Spin, 200_000).await?;
        let deadline = Instant::now() + MAX_STALL;
        scenario.hold_fault().await?;
        let (client, app) = (&scenario.recorder.client, scenario.recorder.get_app());
        let has_started = async || {
            let info = client.describe_workload(app, "neighbor").await.unwrap();
            let info = info.expect("the workload has inputs");
            assert!(info.position.next_input_offset < info.input_tail, "{info:?}");
            info.position.next_input_offset.0 > 0
        };
        let wait_for_start = wait_until("the poisoned workload has a step", has_started);
        timeout_at(deadline, wait_for_start).await.context("the poisoned workload stalls")?
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_workload_does_not_starve_its_neighbors() -> anyhow::Result<()> {
    run_scenario("--agents 1", async |scenario| {
        let flood_forever = async {
            loop {
                flood_workload(scenario, Operation::Mix, 100_000).await?;
            }
        };
        tokio::select! {
            result = scenario.hold_fault() => result,
            result = flood_forever => result,
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_subscriber_delays_no_writer_and_misses_no_output() -> anyhow::Result<()> {
    const INPUT_COUNT: u64 = 200_000;
    run_scenario("", async |scenario| {
        let (client, app) = (&scenario.recorder.client, scenario.recorder.get_app());
        let options = SubscribeOptions {
            key_prefix: "neighbor".into(),
            window_bytes_per_shard: 64 << 10,
            ..Default::default()
        };
        let mut subscription = client.subscribe(app, options).await?;
        flood_workload(scenario, Operation::Mix, INPUT_COUNT).await?;
        wait_until("every output is committed", async || {
            let info = client.describe_workload(app, "neighbor").await.ok().flatten();
            info.is_some_and(|info| info.position.output_tail.0 == INPUT_COUNT)
        })
        .await?;
        scenario.wait_for_progress().await?;

        let mut expected_offset = 0;
        while expected_offset < INPUT_COUNT {
            let batch = tokio::time::timeout(MAX_STALL, subscription.next_batch()).await??;
            for output in batch.outputs.iter() {
                assert_eq!(output?.offset.0, expected_offset);
                expected_offset += 1;
            }
        }
        Ok(())
    })
    .await
}
