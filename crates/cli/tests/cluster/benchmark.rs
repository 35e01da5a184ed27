//! The fleet profile of `tailfold bench`, at a small size.

use std::path::Path;

use tailfold_bench::load::{options::BenchOptions, run_benchmark, run_load};
use tailfold_protocol::Role;

use crate::support::{BINARY, acquire_cluster_permit, start_cluster};

const FLEET: &str = "--profile fleet --rate 300 --work-us 50 --workloads 60 --state-size 1KB \
    --large-state-size 1MB --constant-size 1KB --warmup 0s --duration 3s";

#[tokio::test(flavor = "multi_thread")]
async fn scorers_keep_their_states_through_all_events() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let options = "--shards 3 --lanes 1 --fault-duration 400ms --disturb-after 1s";
    let options = BenchOptions::parse_text(&format!("{FLEET} {options}"))?;
    let report = run_benchmark(&options, Path::new(BINARY), &|_| {}).await?;
    println!("{report}");
    assert_eq!(report.violations.count, 0);
    assert_eq!(report.checked_output_count, report.input_count);
    // On a slow machine, the last events are omitted because the load has ended.
    assert!(!report.disturbance.expect("the profile has events").events.is_empty());
    let resources = report.resources.expect("scorers are measured");
    let slow_agent = &resources.by_node[&"agent-0".parse()?];
    assert!(slow_agent.withheld_share > 0.1, "{slow_agent}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn polling_nodes_survive_the_loss_of_an_agent() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let load = "--rate 300 --workloads 60 --warmup 0s --duration 1s --disturb-after 500ms";
    let options = format!(
        "{load} --low-latency --fault kill-agent --agents 2 --log-nodes 1 --shards 4 --lanes 1"
    );
    let report =
        run_benchmark(&BenchOptions::parse_text(&options)?, Path::new(BINARY), &|_| {}).await?;
    assert!(report.is_complete && report.input_count > 0, "{report}");
    assert_eq!((report.violations.count, report.checked_output_count), (0, report.input_count));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overloaded_run_reports_at_its_end_timeout() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let load = "--guest scorer --work-us 100000 --workloads 1 --rate 300 --warmup 0s --duration 1s";
    let options = format!("{load} --end-timeout 100ms --agents 1 --log-nodes 1 --shards 1");
    let report =
        run_benchmark(&BenchOptions::parse_text(&options)?, Path::new(BINARY), &|_| {}).await?;
    assert!(!report.is_complete && report.on_time_share < 0.05, "{report}");
    assert_eq!(report.violations.count, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_run_against_one_cluster_and_refuse_a_used_seed() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 2").await?;
    let run_part = async |index: u32| {
        let options = format!("{FLEET} --fault none --seed 5 --part {index}/2");
        let options = BenchOptions::parse_text(&options)?;
        run_load(&options.load, &cluster.get_access(), None, &|_| {}).await
    };
    let (first, second) = tokio::try_join!(run_part(0), run_part(1))?;
    println!("{first}\n{second}");
    assert_eq!(first.violations.count + second.violations.count, 0);
    assert_eq!(first.settings.workloads + second.settings.workloads, 60);
    let seconds = first.timeline.iter().chain(&second.timeline);
    let scheduled_count: u64 = seconds.map(|second| second.scheduled_count).sum();
    assert!(scheduled_count.abs_diff(900) < 150, "{scheduled_count}");

    let resources = first.resources.expect("scorers are measured");
    assert!(resources.folds_per_input > Some(0.0));
    let (log_nodes, agents) = (&resources.by_role[&Role::Log], &resources.by_role[&Role::Agent]);
    assert!(log_nodes.written_bytes_per_input > Some(0.0));
    assert!(agents.busy_cores > 0.0 && agents.sent_bytes_per_input > Some(0.0));

    let error = run_part(0).await.expect_err("the seed was used");
    assert!(error.to_string().contains("give each run a new seed"), "{error}");
    Ok(())
}
