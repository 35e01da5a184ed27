//! `tailfold top`, and the advice and the metrics that follow from the load.

use serde_json::Value;
use tailfold_bench::{
    cluster::{CLIENT_TIMEOUT, deploy_guest},
    guests::{Guest, scorer::ScorerTraffic},
};
use tailfold_protocol::{Role, records::AppendRecord};

use crate::support::{acquire_cluster_permit, run_json_command, start_cluster, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn names_the_key_that_needs_more_than_a_core() -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 3").await?;
    let client = cluster.get_access().connect_client(1, CLIENT_TIMEOUT).await?;
    deploy_guest(&client, Guest::Ledger).await?;
    let app = deploy_guest(&client, Guest::Scorer).await?;
    let mut batch = client.create_batch();
    // The backlog of `large` is ten minutes of work.
    for (key, work_us, input_count) in [("large", 50_000.0, 12_000), ("small", 500.0, 20)] {
        let (cost_shift, last_offset, mut data) = Default::default();
        let traffic = ScorerTraffic {
            work_us,
            cost_shift,
            word_count: 1 << 17,
            store_count: 1,
            constant_count: 0,
            last_offset,
        };
        traffic.encode_input(0, 0, &mut data);
        for _ in 0..input_count {
            batch.push(&AppendRecord { app, key, idempotency_key: b"", data: &data })?;
        }
    }
    client.append_batch(batch).await.into_iter().try_for_each(|result| result.map(drop))?;

    let path = cluster.get_path();
    let run = async |command: &str| {
        run_json_command(&format!("{command} --cluster {}", path.display())).await
    };
    let has_advice = |advice: &Value| advice.to_string().contains("the key must be split");
    let mut report = Value::Null;
    wait_until("the advice and the memory", async || {
        report = run("top").await.unwrap_or_default();
        has_advice(&report["advice"])
            && report["agents"][2].is_object()
            && report["applications"][0]["memory_bytes"].as_u64() > Some(1 << 20)
    })
    .await?;
    let (application, workload) = (&report["applications"][0], &report["workloads"][0]);
    assert_eq!([&application["name"], &workload["key"]], ["bench-scorer", "large"], "{report}");
    let get_us = |name: &str| workload[name].as_u64().expect("a time is an integer");
    assert!((10_000..500_000).contains(&get_us("folding_us")), "{workload}");
    assert!(get_us("waiting_us") > 0 && get_us("committing_us") > 0, "{workload}");
    assert!(report["headroom"]["zone_loss"]["utilization"].as_f64() > Some(0.0), "{report}");

    let ledger = run("top bench-ledger").await?;
    assert_eq!(
        (ledger["applications"][0]["cpu_cores"].as_f64(), ledger["workloads"].get(0)),
        (Some(0.0), None)
    );
    wait_until("the same advice from status", async || {
        let status = run("status").await.unwrap_or_default();
        let workload = run("status bench-scorer large").await.unwrap_or_default();
        (has_advice(&status["warnings"]) || has_advice(&status["problems"]))
            && has_advice(&workload["cost"])
    })
    .await?;
    assert!(!has_advice(&run("status bench-scorer small").await?));
    let metrics = cluster.fetch_metrics(cluster.list_nodes(Role::Gateway)[0]).await?;
    assert!(metrics.contains(r#"tailfold_app_cpu_cores{app="bench-scorer"}"#), "{metrics}");
    Ok(())
}
