//! Administrative requests that are repeated, or arrive after a later one.

use serde_json::json;
use tailfold_client::{Client, CopyOptions};
use tailfold_protocol::{
    DeploymentId,
    metadata::{Change, ExpectedState, MetadataRequest, MetadataResponse},
    pause::{Directive, DirectiveAction},
};

use super::fixture::{ECHO_MODULE, Fixture, Reply};

impl Fixture {
    /// Sends every request with the same idempotency key.
    async fn send_with_key(&self, target: &str, body: &'static str) -> Reply {
        Reply::fetch(self.build_request(target).header("Idempotency-Key", "k1").body(body)).await
    }

    async fn count_admin_records(&self) -> usize {
        let records = self.get("/v1/admin-log").await.parse_lines();
        records.iter().filter(|record| record["actor"] == "admin").count()
    }
}

#[tokio::test]
async fn a_repeated_idempotency_key_has_no_further_effect() {
    let fixture = Fixture::start_bank("--on-trap pause").await;
    fixture.append_amounts("a", "1t 2t 3").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([0, "trap"]));
    let skip = "POST /v1/apps/bank/resume?key=a&skip_input=true";
    for _ in 0..2 {
        fixture.send_with_key(skip, "").await.get_text();
        assert_eq!(fixture.wait_for_pause("a").await, json!([1, "trap"]));
    }
    for _ in 0..2 {
        fixture.run_checked("resume bank a --skip-input --idempotency-key k2").await;
        assert_eq!(fixture.fetch_balance("a").await, 3);
    }

    let requests = [
        ("PUT /v1/apps/echo?gas_per_input=1000001", ECHO_MODULE, Some(2)),
        ("PUT /v1/apps/echo?gas_per_input=1000002", ECHO_MODULE, Some(3)),
        ("PUT /v1/apps/echo?gas_per_input=1000003&canary=1", ECHO_MODULE, Some(4)),
        ("POST /v1/apps/echo/promote", "", Some(5)),
        ("POST /v1/apps/echo/rollback?idempotent=true", "", Some(6)),
        ("POST /v1/apps/echo/pause", "", None),
        ("POST /v1/apps/echo/resume", "", None),
        ("PUT /v1/retention", r#"{"audit_horizon":"9d","confirm_deletion":true}"#, None),
        ("PUT /v1/retention", r#"{"audit_horizon":"10d"}"#, None),
    ];
    let expected_count = fixture.count_admin_records().await + requests.len();
    for _ in 0..2 {
        for (target, body, expected_id) in requests {
            let reply = fixture.send_with_key(target, body).await;
            reply.get_text();
            if let Some(id) = expected_id {
                assert_eq!(reply.parse_json()["deployment"], id, "{target}");
            }
        }
        assert_eq!(fixture.count_admin_records().await, expected_count);
    }
    for _ in 0..2 {
        let reply = fixture.run_command("rollback echo --json --idempotency-key k2", "").await;
        assert_eq!(reply.parse_json()["deployment"], 7);
    }
    let reply = fixture.send("POST /v1/apps/echo/rollback?idempotent=true", "").await;
    reply.assert_error(400, "invalid_request", "Idempotency-Key");
}

#[tokio::test]
async fn a_late_transmission_does_not_undo_a_later_change() {
    let fixture = Fixture::start_bank("").await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let old_map = client.fetch_cluster_map().await.unwrap();
    let is_applied = async |change_id, change| {
        let expected = ExpectedState::from_map(&old_map, &change);
        let request =
            MetadataRequest::Change { change_id, actor: None, change: Box::new(change), expected };
        matches!(client.request_metadata(request).await.unwrap(), MetadataResponse::Changed(_))
    };
    let build_resumption = |key: Option<&str>| Change::IssueDirective {
        app: "bank".into(),
        directive: Directive { key: key.map(String::from), action: DirectiveAction::Resume },
    };
    fixture.run_checked("pause bank a").await;
    assert!(!is_applied(1, build_resumption(Some("a"))).await);
    assert!(!is_applied(2, build_resumption(None)).await);
    assert!(is_applied(3, build_resumption(Some("b"))).await);
    fixture.append_amounts("a", "1").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([0, "operator"]));

    fixture.run_checked("deploy bank doubling.wat").await;
    assert!(
        !is_applied(4, Change::Rollback { app: "bank".into(), allows_state_change: false }).await
    );
    assert_eq!(fixture.get("/v1/apps/bank/deployments").await.parse_json()[2], json!(null));

    // A call that is still running follows the changes that its map lacked.
    let mut config = fixture.cluster.get_client_config();
    config.cluster_map = (*old_map).clone();
    Client::start(config).unwrap().resume_workloads("bank", None, None).await.unwrap();
    assert_eq!(fixture.fetch_balance("a").await, 2);
}

#[tokio::test]
async fn a_promotion_releases_only_the_canary_that_was_checked() {
    let fixture = Fixture::start_bank("").await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    fixture.run_checked("deploy bank fixed.wat --canary 10%").await;
    fixture.run_checked("deploy bank doubling.wat --canary-key test").await;
    let promote_deployment = async |id| {
        client.promote_deployment("bank", DeploymentId(id), CopyOptions::default()).await
    };
    let error = promote_deployment(2).await.unwrap_err();
    assert!(error.to_string().contains("no longer the latest"), "{error}");
    assert_eq!(promote_deployment(3).await.unwrap().id, DeploymentId(4));
}
