//! The main job: the demo, the benchmark, fencing without leases and a crash of every process.

use serde_json::Value;
use tailfold_protocol::Role;

use crate::{
    scenario::run_scenario,
    support::{acquire_cluster_permit, run_json_command, start_cluster},
};

const SMALL_LOAD: &str = "--workloads 200 --rate 2000 --warmup 500ms --duration 2s";

async fn run_bench(options: &str) -> anyhow::Result<Value> {
    let _permit = acquire_cluster_permit().await;
    let report =
        run_json_command(&format!("bench --shards 6 --lanes 2 {SMALL_LOAD} {options}")).await?;
    assert_all_checked(&report);
    Ok(report)
}

fn assert_all_checked(report: &Value) {
    assert_eq!(report["violation_count"], 0, "{report}");
    assert!(report["input_count"].as_u64() > Some(1000), "{report}");
    assert_eq!(report["checked_output_count"], report["input_count"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn demo_verifies_outputs_and_answers_audit_query() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let report = run_json_command("demo").await?;
    assert_all_checked(&report);
    assert!(report["disturbance"]["affected_workload_count"].as_u64() > Some(0));
    assert!(report["audit_state"]["state"]["balances"].is_object(), "{report}");
    assert_eq!(report["audit_explanation"]["to_offset"], report["audit_state"]["offset"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bench_reports_public_fields_and_reads_everything_again() -> anyhow::Result<()> {
    let report = run_bench("--seed 7 --read-back --catch-up --audit-rate 20").await?;
    for pointer in [
        "/inputs_per_s",
        "/latency_ms/p50",
        "/latency_ms/p99",
        "/latency_ms/p999",
        "/latency_ms/max",
        "/max_stall_ms",
        "/cpu_s_per_million",
        "/catch_up_outputs_per_s",
        "/audit_latency_ms/max",
    ] {
        assert!(
            report.pointer(pointer).and_then(Value::as_f64) > Some(0.0),
            "{pointer} in {report}"
        );
    }
    assert_eq!(report["read_back_input_count"], report["input_count"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn sandbox_matches_native_fraud_scorer_over_json_lines() -> anyhow::Result<()> {
    run_bench("--guest fraud --protocol http-lines --connections 4").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn mixed_profile_survives_loss_of_log_leader() -> anyhow::Result<()> {
    let fault = "--fault kill-log-leader --disturb-after 1s";
    let report =
        run_bench(&format!("--profile mixed --read-back --query-rate 100 {fault}")).await?;
    assert_eq!(report["read_back_input_count"], report["input_count"]);
    assert!(report["audit_latency_ms"]["max"].as_f64() > Some(0.0), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn mixed_profile_shares_one_producer() -> anyhow::Result<()> {
    run_bench("--profile mixed --shared-producer --read-back").await.map(drop)
}

/// Together, these seeds have every interface, kind of producer and delay, and timers, messages and
/// deployments.
#[tokio::test(flavor = "multi_thread")]
async fn random_profile_has_exact_outputs() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut effect_count = 0;
    for seed in 1..=4 {
        let load = format!("--profile random --seed {seed} --rate 5000 --duration 2s --read-back");
        let report = run_json_command(&format!("bench --shards 6 --lanes 2 {load}")).await?;
        assert_eq!(report["violation_count"], 0, "{report}");
        assert_eq!(report["memory"]["is_within_budgets"], true, "{report}");
        assert_eq!(report["read_back_input_count"], report["input_count"]);
        let [input_count, output_count] = ["input_count", "checked_output_count"]
            .map(|name| report[name].as_u64().expect("a count is an integer"));
        assert!((100..=output_count).contains(&input_count), "{report}");
        effect_count += output_count - input_count;
    }
    assert!(effect_count > 100, "effect_count={effect_count}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn large_state_survives_loss_of_owner_and_standby() -> anyhow::Result<()> {
    let fault = "--fault kill-owner-and-standby --disturb-after 1s";
    run_bench(&format!("--guest digest --state-size 8MB {fault}")).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_benchmarks_share_running_cluster() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("").await?;
    let directory = cluster.get_access().client_config.node.directory;
    let command = format!("bench --cluster {} --seed 1 {SMALL_LOAD}", directory.display());
    let reports = tokio::try_join!(run_json_command(&command), run_json_command(&command))?;
    for report in [reports.0, reports.1] {
        assert_all_checked(&report);
        assert_eq!(report["read_back_input_count"], report["input_count"]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn check_promises_records_running_cluster() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("").await?;
    let access = cluster.get_access();
    let directory = &access.client_config.node.directory;
    let history_path = directory.join("history.jsonl");
    let report = run_json_command(&format!(
        "check-promises --duration 3s --cluster {} --gateway {} --history-file {}",
        directory.display(),
        access.gateway_urls[0],
        history_path.display()
    ))
    .await?;
    assert_eq!(report["violation_count"], 0);
    let history = std::fs::read_to_string(history_path)?;
    let events = history.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    let deliveries = events.iter().filter(|event| event["operation"] == "delivery");
    assert_eq!(report["delivery_count"], deliveries.count());
    Ok(())
}

/// The conditional append alone provides correctness.
#[tokio::test(flavor = "multi_thread")]
async fn two_owners_without_leases_yield_one_run() -> anyhow::Result<()> {
    let options = "--agents 2 --tuning dispatch.takeover_policy=two_owners_for_tests";
    run_scenario(options, async |scenario| {
        scenario.hold_fault().await?;
        // Each agent alone serves every workload at once, and then races the other again.
        for agent in scenario.cluster.list_nodes(Role::Agent) {
            scenario.freeze_nodes(&[agent]).await?;
        }
        for status in scenario.recorder.client.fetch_cluster_status().await.shards {
            let status = status?;
            assert!(status.workload_count == 0 || status.refused_step_count > 0, "{status:?}");
            assert_eq!(status.divergence_count, 0);
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_inputs_survive_sigkill_of_every_process() -> anyhow::Result<()> {
    run_scenario("", async |scenario| {
        let nodes = [Role::Log, Role::Agent, Role::Gateway]
            .map(|role| scenario.cluster.list_nodes(role))
            .concat();
        for _ in 0..3 {
            scenario
                .run_outage(async || {
                    scenario.cluster.kill_nodes(&nodes)?;
                    scenario.cluster.start_nodes(&nodes)
                })
                .await?;
            scenario.wait_for_progress().await?;
        }
        Ok(())
    })
    .await
}
