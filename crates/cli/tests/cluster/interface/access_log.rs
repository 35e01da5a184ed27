//! The access log.

use serde_json::{Value, json};

use super::{
    access::create_token,
    fixture::{Fixture, WORKLOAD},
    horizon::set_horizon,
};
use crate::support::wait_until;

/// Returns the token, outcome, operation, application and key of each entry.
async fn list_accesses(fixture: &Fixture) -> Vec<Value> {
    let entries = fixture.run_command("access-log --json", "").await.parse_lines();
    let fields = ["token", "outcome", "operation", "app", "key"];
    entries.iter().map(|entry| fields.iter().map(|field| entry[field].clone()).collect()).collect()
}

#[tokio::test]
async fn an_answered_read_survives_the_crash_of_every_node() {
    let mut fixture = Fixture::start().await;
    let time = fixture.append("a").await["timestamp"].as_str().unwrap().to_owned();
    let admin = fixture.token.clone();
    let native = create_token(&fixture, json!({"name": "native", "role": "auditor"})).await;
    fixture.token = create_token(&fixture, json!({"name": "http", "role": "auditor"})).await;
    for resource in ["state", "explain", "verify", "export", "inputs"] {
        assert_eq!(fixture.get(&format!("{WORKLOAD}/{resource}")).await.status, 200, "{resource}");
    }
    fixture.get(&format!("/v1/apps/echo/states?time={time}")).await.get_text();
    fixture.token = native;
    let states = format!("states echo --time {time}");
    for command in
        ["state echo m1", "explain echo m1", "verify echo m1", "export echo m1 a", &states]
    {
        fixture.run_command(command, "").await.get_text();
    }
    fixture.run_command("read echo m2 --inputs", "").await.get_text();
    fixture.cluster.kill_nodes();
    fixture.cluster.start_nodes().unwrap();
    fixture.cluster.wait_until_ready().unwrap();

    fixture.token = admin;
    let accesses = list_accesses(&fixture).await;
    for token in ["http", "native"] {
        for operation in ["state", "explain", "verify", "export", "inputs", "states"] {
            let key = (operation != "states").then_some("m1");
            let expected = json!([token, "allowed", operation, "echo", key]);
            assert!(accesses.contains(&expected), "{expected} is not in {accesses:?}");
        }
    }
    assert_eq!(fixture.get("/v1/access-log").await.parse_lines().len(), accesses.len());
    assert_eq!(fixture.get(&format!("/v1/access-log?to={time}")).await.get_text(), "");
}

#[tokio::test]
async fn refusals_are_aggregated_and_expire_with_the_horizon() {
    let mut fixture = Fixture::start().await;
    let admin = fixture.token.clone();
    let grant = json!({"name": "till", "role": "producer", "key_prefix": "eu-"});
    fixture.token = create_token(&fixture, grant).await;
    fixture.send("POST /v1/apps/echo/workloads/us%2F1/inputs", "a").await.assert_error(
        403,
        "permission_denied",
        "till",
    );
    for command in ["read echo eu-1 --inputs", "token revoke admin", "access-log"] {
        fixture.run_command(command, "").await.assert_command_failure("does not permit");
    }
    for index in 0..300 {
        assert_eq!(
            fixture.get(&format!("/v1/apps/echo/workloads/k{index}/state")).await.status,
            403
        );
    }
    fixture.token = "unknown".into();
    assert_eq!(fixture.get(&format!("{WORKLOAD}/inputs")).await.status, 401);

    fixture.token = admin;
    let expected = [
        json!(["till", "refused", "append", "echo", "us/1"]),
        json!(["till", "refused", "inputs", "echo", "eu-1"]),
        json!(["till", "refused", "tokens", null, null]),
        json!(["till", "refused", "access-log", null, null]),
        json!([null, "refused", "authenticate", null, null]),
    ];
    let is_complete = async || {
        let accesses = list_accesses(&fixture).await;
        let entries = fixture.get("/v1/access-log").await.parse_lines();
        let flood = Vec::from_iter(entries.iter().filter(|entry| entry["operation"] == "state"));
        assert!(flood.len() <= 65, "{flood:?}");
        flood.iter().filter_map(|entry| entry["request_count"].as_u64()).sum::<u64>() == 300
            && expected.iter().all(|access| accesses.contains(access))
    };
    wait_until("the log has every refusal", is_complete).await.unwrap();
    set_horizon(&fixture, "2s").await;
    wait_until("the entries have expired", async || list_accesses(&fixture).await.is_empty())
        .await
        .unwrap();
}
