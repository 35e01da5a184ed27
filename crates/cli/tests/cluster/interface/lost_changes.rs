//! Releases and pauses after the metadata group has lost changes that shards still have.

use std::time::Duration;

use serde_json::json;
use tailfold_client::Client;
use tailfold_cluster::LocalCluster;
use tailfold_protocol::{
    Error, GroupId, NodeId, Role,
    metadata::{Change, ExpectedState, MetadataRequest, MetadataResponse},
    shard::{ShardRequest, ShardResponse},
    version::FormatVersion,
};

use super::{
    fixture::{ECHO_MODULE, Fixture},
    retried_changes::{deploy_echo_module, start_version_3_cluster},
    rewinds::{kill_caught_up_nodes, list_log_nodes},
};
use crate::support::{acquire_cluster_permit, wait_until};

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
    let result = client.with_timeout(Duration::from_secs(2)).roll_back("echo", None).await;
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

async fn stop_last_version_3_node(cluster: &mut LocalCluster, client: &Client) {
    let get_applied_index = async |index| {
        let status = client.fetch_log_node_status(NodeId::new(Role::Log, index)).await.ok()?;
        Some(status.lanes.last()?.replicas.first()?.applied_index)
    };
    let is_caught_up = async || {
        let indexes = [0, 1, 2].map(&get_applied_index);
        let indexes = futures_util::future::join_all(indexes).await;
        indexes[2].is_some() && indexes.iter().all(|index| *index <= indexes[2])
    };
    wait_until("log-2 has the changes", is_caught_up).await.unwrap();
    cluster.kill_node(NodeId::new(Role::Log, 2)).unwrap();
}

#[tokio::test]
async fn a_release_reuses_no_lost_id_before_version_4() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, client) = start_version_3_cluster(directory.path()).await.unwrap();
    deploy_echo_module(&client, 2, Default::default()).await.unwrap();
    stop_last_version_3_node(&mut cluster, &client).await;
    deploy_echo_module(&client, 3, Default::default()).await.unwrap();

    let (client, current) = rewind_groups(&mut cluster, &[]).await;
    let change = Change::Rollback {
        app: "echo".into(),
        allows_state_change: false,
        allowed_changes: Default::default(),
    };
    let result =
        client.with_timeout(Duration::from_secs(2)).apply_change(change.clone(), None).await;
    let id = result.map(|map| map.applications[0].latest_deployment.0);
    assert!(
        matches!(id, Err(Error::Unavailable(_))),
        "the rollback reused the id of a lost deployment: {id:?}"
    );

    // This request was checked before the recovery.
    let state = ExpectedState::from_map(&client.get_cluster_map(), &change);
    let expected = state.map(|state| ExpectedState { recovered_at: None, ..state });
    let request =
        MetadataRequest::Change { change_id: 1, actor: None, change: change.into(), expected };
    assert!(matches!(client.request_metadata(request).await, Ok(MetadataResponse::ClusterMap(_))));

    cluster.start_node(current, &[]).unwrap();
    assert_eq!(client.roll_back("echo", None).await.unwrap().id.0, 4);
    assert_eq!(client.fetch_cluster_map().await.unwrap().active_version, FormatVersion::V3);
}

#[tokio::test]
async fn only_the_first_release_after_a_recovery_needs_every_shard_before_version_4() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, client) = start_version_3_cluster(directory.path()).await.unwrap();
    for index in [2, 3] {
        deploy_echo_module(&client, index, Default::default()).await.unwrap();
    }
    stop_last_version_3_node(&mut cluster, &client).await;
    let (client, _) = rewind_groups(&mut cluster, &[]).await;

    // No shard has a leader. This request stands for a release that has passed the client's check.
    let change = Change::Rollback {
        app: "echo".into(),
        allows_state_change: false,
        allowed_changes: Default::default(),
    };
    let expected = ExpectedState::from_map(&client.get_cluster_map(), &change);
    let request = MetadataRequest::Change {
        change_id: 1,
        actor: None,
        change: change.clone().into(),
        expected,
    };
    assert!(matches!(client.request_metadata(request).await, Ok(MetadataResponse::Changed(_))));
    client.fetch_cluster_map().await.unwrap();
    let map = client.apply_change(change, None).await.unwrap();
    assert_eq!(map.applications[0].latest_deployment.0, 5);
}

/// A known issue: version 3 has no report with which a shard returns a pause.
#[tokio::test]
#[should_panic(expected = "the shards disagree on the pause")]
async fn a_lost_pause_reaches_the_rewound_shards_before_version_4() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, client) = start_version_3_cluster(directory.path()).await.unwrap();
    stop_last_version_3_node(&mut cluster, &client).await;
    client.pause_workloads("echo", None, None).await.unwrap();

    let (client, current) = rewind_groups(&mut cluster, &[GroupId(0)]).await;
    cluster.start_node(current, &[]).unwrap();
    // Each shard installs the deployment after the directives that precede it.
    deploy_echo_module(&client, 2, Default::default()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let is_paused = async |shard| match client
        .request_shard(GroupId(shard), ShardRequest::DescribeApplication { app })
        .await
    {
        Ok(ShardResponse::Application(status)) => status.is_paused,
        other => panic!("{other:?}"),
    };
    assert_eq!(is_paused(0).await, is_paused(1).await, "the shards disagree on the pause");
}
