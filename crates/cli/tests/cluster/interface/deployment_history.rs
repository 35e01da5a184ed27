//! An application whose deployments do not fit in one frame.

use tailfold_client::Client;
use tailfold_protocol::{
    DeploymentId, Error, GroupId, Role,
    limits::{MAX_FRAME_BYTES, MAX_KEY_BYTES},
    pause::Incident,
    release::{Canary, ReleaseOptions},
};

use super::fixture::Fixture;

#[tokio::test]
async fn large_canaries_stop_no_application_and_are_listed() {
    let mut fixture = Fixture::start_with(|options| options.settings.shard_count = 1).await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let (shard, app) = (GroupId(0), client.find_application("echo").await.unwrap());
    let first = client.list_deployments(shard, app).await.unwrap().remove(0);
    let module = client.read_module(shard, app, first.id).await.unwrap();
    let deploy_canary = async |index: usize, key_count| {
        let build_key = |key| format!("{:x<MAX_KEY_BYTES$}", format!("{index}-{key}"));
        let canary = Canary { parts_per_million: 0, keys: (0..key_count).map(build_key).collect() };
        let options = ReleaseOptions { canary: Some(canary), ..ReleaseOptions::default() };
        client
            .release_module("echo", module.clone(), first.source_hash, first.limits, options, None)
            .await
    };
    let canary_count = MAX_FRAME_BYTES.div_ceil(1000 * (MAX_KEY_BYTES + 2)) - 1;
    for index in 0..canary_count {
        deploy_canary(index, 1000).await.unwrap();
    }
    deploy_canary(canary_count, 10).await.unwrap();
    let result = deploy_canary(0, 1000).await;
    assert!(matches!(result, Err(Error::QuotaExceeded(_))), "{:?}", result.map(drop));

    for agent in fixture.cluster.list_nodes(Role::Agent) {
        fixture.cluster.kill_node(agent).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    fixture.append("payment").await;
    fixture.wait_until_processed().await;
    client.roll_back("echo", None).await.unwrap();
    let deployments = client.list_deployments(shard, app).await.unwrap();
    let ids = deployments.iter().map(|deployment| deployment.id);
    assert!(ids.eq((1..=canary_count as u32 + 3).map(DeploymentId)));
}

#[tokio::test]
async fn workloads_whose_failed_migrations_exceed_a_frame_are_listed() {
    const WORKLOAD_COUNT: usize = 512;
    const REASON_BYTES: usize = 1000;
    let build_module = |index: usize| {
        format!(
            r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
            (memory (export "memory") 1) (data (i32.const 0) "tailfold:abort:{index:x>REASON_BYTES$}")
            (func (export "apply") (param i32 i64 i64)) (func (export "export_state"))
            (func (export "import_state") (param i32)
              (call $emit (i32.const 0) (i32.const {})) unreachable))"#,
            REASON_BYTES + 15
        )
    };
    let fixture = Fixture::start_with(|options| options.settings.shard_count = 1).await;
    let append_inputs = async || {
        let lines =
            (0..WORKLOAD_COUNT).map(|index| format!("{{\"key\":\"k{index}\",\"text\":\"a\"}}\n"));
        let reply = fixture.send("POST /v1/apps/bank/inputs?wait=50s", lines.collect::<String>());
        assert_eq!(reply.await.parse_lines().len(), WORKLOAD_COUNT);
    };
    for index in 0..=MAX_FRAME_BYTES / (WORKLOAD_COUNT * REASON_BYTES) + 1 {
        let target = "PUT /v1/apps/bank?allow_state_change=true&allow_new_traps=true";
        fixture.send(target, build_module(index)).await.parse_json();
        if index == 0 {
            append_inputs().await;
        }
    }
    append_inputs().await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("bank").await.unwrap();
    let workloads = client.list_workloads(app, "").await.unwrap();
    let size_bytes: usize = workloads.iter().map(|info| info.estimate_size_bytes()).sum();
    assert!(size_bytes > MAX_FRAME_BYTES, "size_bytes={size_bytes}");
    assert_eq!(workloads.len(), WORKLOAD_COUNT);
    let failed = client.list_incidents(app, Incident::FailedMigration).await.unwrap();
    assert_eq!(failed.len(), WORKLOAD_COUNT);
}
