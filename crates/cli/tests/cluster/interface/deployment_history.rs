//! An application whose deployments do not fit in one frame.

use tailfold_client::Client;
use tailfold_protocol::{
    DeploymentId, Error, GroupId, Role,
    limits::{MAX_FRAME_BYTES, MAX_KEY_BYTES},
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
