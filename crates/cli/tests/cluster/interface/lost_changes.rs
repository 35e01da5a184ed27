//! Releases and pauses after the metadata group has lost changes that shards still have.

use serde_json::json;
use tailfold_client::Client;
use tailfold_cluster::LocalCluster;
use tailfold_protocol::{
    Error, GroupId, NodeId, Role,
    shard::{ShardRequest, ShardResponse},
};

use super::{
    fixture::{ECHO_MODULE, Fixture},
    rewinds::{kill_caught_up_nodes, list_log_nodes},
};
use crate::support::{REFUSAL_TIMEOUT, wait_until};

/// Kills log-0 and log-1, and continues the metadata group and `shards` from the stopped log-2.
/// Returns log-1, whose start gives the other shards a current majority.
async fn rewind_groups(cluster: &mut LocalCluster, shards: &[GroupId]) -> (Client, NodeId) {
    let [lost, current, lagging] = [0, 1, 2].map(|index| NodeId::new(Role::Log, index));
    [lost, current].into_iter().for_each(|node| cluster.kill_node(node).unwrap());
    cluster.start_node(lagging, &[]).unwrap();
    let client = Client::start(cluster.get_client_config()).unwrap();
    for &group in shards.iter().chain(&[GroupId::METADATA]) {
        let is_overridden = async || client.force_sole_voter(lagging, group).await.is_ok();
        wait_until("the override is accepted", is_overridden).await.unwrap();
    }
    let is_recovered =
        async || client.get_cluster_map().recoveries.contains_key(&GroupId::METADATA);
    wait_until("the metadata group has recovered", is_recovered).await.unwrap();
    (client, current)
}

async fn stop_last_log_node(fixture: &mut Fixture) {
    let nodes = list_log_nodes(fixture);
    kill_caught_up_nodes(fixture, &nodes[2..]).await;
}

#[tokio::test]
async fn a_release_waits_for_the_shards_that_have_a_lost_deployment() {
    let mut fixture = Fixture::start().await;
    let deploy = async |fixture: &Fixture, field: &str| {
        let module = ECHO_MODULE.replace(r#"\"count"#, &format!(r#"\"{field}"#));
        fixture.send("PUT /v1/apps/echo", module).await.parse_json()["deployment"].take()
    };
    assert_eq!(deploy(&fixture, "other").await, 2);
    stop_last_log_node(&mut fixture).await;
    assert_eq!(deploy(&fixture, "third").await, 3);

    let (client, current) = rewind_groups(&mut fixture.cluster, &[GroupId(0)]).await;
    let result = client.with_timeout(REFUSAL_TIMEOUT).roll_back("echo", None).await;
    match result {
        Err(Error::Unavailable(_)) => {}
        // The timeout can end while a retry of the refused request is unanswered.
        Err(Error::OutcomeUnknown(cause)) if cause.contains("has not yet returned") => {}
        other => panic!("{other:?}"),
    }
    fixture.cluster.start_node(current, &[]).unwrap();
    let app = client.find_application("echo").await.unwrap();
    let is_restored =
        async || client.get_cluster_map().applications[app.0 as usize].latest_deployment.0 == 3;
    wait_until("a shard has returned the deployment", is_restored).await.unwrap();
    assert_eq!(deploy(&fixture, "later").await, 4);
    let list_modules = async |shard| {
        let deployments = client.list_deployments(shard, app).await.unwrap();
        Vec::from_iter(deployments.iter().map(|deployment| deployment.module_hash))
    };
    let expected = list_modules(GroupId(0)).await;
    for shard in client.get_cluster_map().list_shards() {
        assert_eq!(list_modules(shard).await, expected);
    }
    fixture.append("a").await;
    let reply = fixture.get("/v1/apps/echo/workloads/m1/state").await;
    assert_eq!(reply.parse_json()["state"], json!({"later": 1}));
}

#[tokio::test]
async fn a_lost_pause_and_a_lost_resumption_reach_the_rewound_shards() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/resumed", ECHO_MODULE).await.parse_json();
    fixture.run_command("pause resumed", "").await.get_text();
    stop_last_log_node(&mut fixture).await;
    fixture.run_command("pause echo", "").await.get_text();
    fixture.run_command("resume resumed", "").await.get_text();

    let (client, current) = rewind_groups(&mut fixture.cluster, &[GroupId(0), GroupId(1)]).await;
    fixture.cluster.start_node(current, &[]).unwrap();
    for (name, is_paused) in [("echo", true), ("resumed", false)] {
        let app = client.find_application(name).await.unwrap();
        for shard in client.get_cluster_map().list_shards() {
            let is_expected = async || {
                let request = ShardRequest::DescribeApplication { app };
                matches!(client.request_shard(shard, request).await,
                    Ok(ShardResponse::Application(status)) if status.is_paused == is_paused)
            };
            let description = format!("{name} has is_paused={is_paused} in shard {shard}");
            wait_until(&description, is_expected).await.unwrap();
        }
    }
}
