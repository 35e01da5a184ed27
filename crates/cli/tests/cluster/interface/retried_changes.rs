//! Administrative requests that are repeated, or arrive after a later one.

use std::{
    future::poll_fn,
    pin::pin,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, future::LocalBoxFuture};
use serde_json::json;
use tailfold_audit::Auditor;
use tailfold_client::{Client, CopyOptions, RedriveSummary};
use tailfold_deploy::{DeployOptions, DeployReport, deploy_source};
use tailfold_protocol::{
    DeploymentId, GroupId,
    deployment::Deployment,
    metadata::{Change, ExpectedState, MetadataRequest, MetadataResponse},
    pause::{Directive, DirectiveAction, Incident},
    release::Canary,
};
use tailfold_runtime::{Runtime, RuntimeConfig};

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
        !is_applied(
            4,
            Change::Rollback {
                app: "bank".into(),
                allows_state_change: false,
                allowed_changes: Default::default()
            }
        )
        .await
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

/// Returns a variant of the echo module, whose `index` changes its hash.
fn build_echo_module(index: u32) -> String {
    let fields = ECHO_MODULE.trim_end().strip_suffix(')').unwrap();
    format!("{fields} (global i32 (i32.const {index})))")
}

pub async fn deploy_echo_module(
    client: &Client,
    index: u32,
    options: DeployOptions,
) -> Result<DeployReport, String> {
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default()).unwrap());
    let result =
        deploy_source(client, &auditor, "echo", build_echo_module(index).into(), options).await;
    result.map_err(|error| error.to_string())
}

/// Suspends a deployment after its start, runs `later_command`, and then continues the deployment.
async fn overtake_deployment(
    client: &Client,
    index: u32,
    options: DeployOptions,
    later_command: impl Future,
) -> Result<DeployReport, String> {
    client.fetch_cluster_map().await.unwrap();
    let mut deployment = pin!(deploy_echo_module(client, index, options));
    assert!(deployment.as_mut().now_or_never().is_none());
    // The leader answers the deployment's first read before this one.
    client.fetch_cluster_map().await.unwrap();
    later_command.await;
    deployment.await
}

/// Expects that `echo` has one deployment.
async fn check_overtaken_dry_runs(client: &Client) {
    let options = DeployOptions::default;
    deploy_echo_module(client, 2, options()).await.unwrap();
    let rollback = async { client.roll_back("echo", None).await.unwrap() };
    let error = overtake_deployment(client, 3, options(), rollback).await.unwrap_err();
    assert!(error.contains("no longer the latest"), "{error}");

    let duplicate = async { deploy_echo_module(client, 3, options()).await.unwrap() };
    let report = overtake_deployment(client, 3, options(), duplicate).await.unwrap();
    assert_eq!(report.deployment, DeploymentId(4));
}

#[tokio::test]
async fn a_dry_run_does_not_undo_a_later_rollback() {
    let fixture = Fixture::start().await;
    check_overtaken_dry_runs(&Client::connect(fixture.cluster.get_client_config()).await.unwrap())
        .await;
}

#[tokio::test]
async fn a_slow_deployment_undoes_no_later_one_of_its_module() {
    let fixture = Fixture::start().await;
    let client = &Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let deploy_module = async |index, configure: fn(&mut DeployOptions)| {
        let mut options = DeployOptions::default();
        configure(&mut options);
        deploy_echo_module(client, index, options).await.unwrap();
    };
    let expect_refusal = async |index, later_command: LocalBoxFuture<'_, ()>| {
        let result = overtake_deployment(client, index, DeployOptions::default(), later_command);
        let error = result.await.unwrap_err();
        assert!(error.contains("no longer the latest"), "{error}");
    };
    let select_canary = |options: &mut DeployOptions| {
        options.release.canary = Canary::parse(None, &["a".to_owned()]).unwrap();
    };
    deploy_module(2, select_canary).await;
    let restore_one_key = async {
        client.roll_back("echo", None).await.unwrap();
        deploy_module(2, select_canary).await;
    };
    expect_refusal(2, restore_one_key.boxed_local()).await;

    // The latest deployment equals the slow one, and an earlier one does not.
    let deploy_twice = async {
        deploy_module(3, |_| {}).await;
        deploy_module(4, |_| {}).await;
    };
    expect_refusal(4, deploy_twice.boxed_local()).await;

    // A release that has read its limits must not restore them.
    let mut context = client.begin_release(None).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let Deployment { id, source_hash, limits, .. } =
        client.list_deployments(GroupId(0), app).await.unwrap().pop().unwrap();
    context.require_read_deployment("echo", id);
    let module = client.read_module(GroupId(0), app, id).await.unwrap();
    deploy_module(4, |options| options.limits.gas_per_input = Some(1 << 30)).await;
    // This one starts later, and a lagging shard returns the same deployment to it.
    let mut later_context = client.begin_release(None).await.unwrap();
    later_context.require_read_deployment("echo", id);
    for context in [context, later_context] {
        let (module, options) = (module.clone(), Default::default());
        let release = client.finish_release("echo", module, source_hash, limits, options, context);
        let error = release.await.unwrap_err().to_string();
        assert!(error.contains("no longer the latest"), "{error}");
    }
}

#[tokio::test]
async fn a_first_deployment_follows_no_other_without_a_dry_run() {
    let fixture = Fixture::start().await;
    let client = &Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let auditor = &Auditor::new(Runtime::new(RuntimeConfig::default()).unwrap());
    // Another deployment overtakes it at each of its suspensions, until it is too late for that.
    for poll_count in 1.. {
        let app = &format!("app-{poll_count}");
        let deploy_module = |index| {
            let source = build_echo_module(index).into();
            deploy_source(client, auditor, app, source, DeployOptions::default())
        };
        let (mut first, mut poll_indexes) = (pin!(deploy_module(1)), 0..poll_count);
        let poll_first = |context: &mut Context<'_>| match poll_indexes.next() {
            Some(_) => first.poll_unpin(context).map(Some),
            None => Poll::Ready(None),
        };
        let result = match poll_fn(poll_first).await {
            Some(result) => result,
            None => {
                // It can lose the race itself.
                drop(deploy_module(2).await);
                first.await
            }
        };
        match result {
            Ok(report) => return assert_eq!(report.deployment, DeploymentId(1), "{app}"),
            Err(error) => assert!(error.to_string().contains("no longer the latest"), "{error}"),
        }
    }
}

async fn check_delayed_requests(client: &Client) {
    let first = deploy_echo_module(client, 10, DeployOptions::default()).await.unwrap();
    // A gateway differs from other callers in its `actor`. The allowances omit the dry run.
    let options = || DeployOptions {
        actor: Some("admin".into()),
        allow_state_change: true,
        allow_new_traps: true,
        ..DeployOptions::default()
    };
    let exceed_delay = || tokio::time::sleep(Duration::from_millis(1100));
    let rollback = async {
        client.roll_back("echo", None).await.unwrap();
        exceed_delay().await;
    };
    let error = overtake_deployment(client, 11, options(), rollback).await.unwrap_err();
    assert!(error.contains("could have undone a later change"), "{error}");
    let report = overtake_deployment(client, 12, options(), async { exceed_delay().await }).await;
    assert_eq!(report.unwrap().deployment, first.deployment + 2);
}

#[tokio::test]
async fn a_gateway_refuses_a_delayed_request_that_was_overtaken() {
    let fixture = Fixture::start().await;
    check_delayed_requests(&Client::connect(fixture.cluster.get_client_config()).await.unwrap())
        .await;
}

#[tokio::test]
async fn a_delayed_request_with_a_revision_ends_no_later_pause() {
    let fixture = Fixture::start_bank("").await;
    let fetch_revision = async || {
        let reports = fixture.get("/v1/apps").await.parse_json();
        let report = reports.as_array().unwrap().iter().find(|report| report["name"] == "bank");
        report.unwrap()["revision"].as_str().unwrap().to_owned()
    };
    let send_resumption = async |revision: &str| {
        let request = fixture.build_request("POST /v1/apps/bank/resume");
        Reply::fetch(request.header("Expected-Revision", revision).body("{}")).await.status
    };
    let old_revision = fetch_revision().await;
    fixture.send("POST /v1/apps/bank/pause", "").await.get_text();
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("bank").await.unwrap();
    for (revision, expected_status) in
        [(old_revision, 503), ("1".into(), 400), (fetch_revision().await, 204)]
    {
        assert_eq!(send_resumption(&revision).await, expected_status, "revision={revision}");
        let status = client.describe_application(app).await.unwrap();
        assert_eq!(status.is_paused, expected_status != 204, "revision={revision}");
    }
}

/// A known issue: without `Expected-Revision`, nothing tells this request from one that its caller
/// sends after the pause.
#[tokio::test]
#[should_panic(expected = "the delayed request ended a later pause")]
async fn a_request_that_a_proxy_delays_ends_no_later_pause() {
    let fixture = Fixture::start_bank("").await;
    let request = fixture.build_request("POST /v1/apps/bank/resume");
    let delayed = request.header("Idempotency-Key", "k1").body("{}");
    fixture.run_checked("pause bank").await;
    Reply::fetch(delayed).await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("bank").await.unwrap();
    let status = client.describe_application(app).await.unwrap();
    assert!(status.is_paused, "the delayed request ended a later pause");
}

#[tokio::test]
async fn the_retry_of_an_unfinished_redrive_counts_both_attempts() {
    for is_dismissal in [false, true] {
        let fixture = Fixture::start().await;
        fixture.append("!").await;
        fixture.append("!").await;
        fixture.wait_until_processed().await;
        // The copies wait, so they are no new faults.
        fixture.run_checked("pause echo").await;
        let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
        let app = client.find_application("echo").await.unwrap();
        let (keyed_client, selection) = (client.with_idempotency_key(b"k1"), Default::default());
        let close_faults = async || match is_dismissal {
            true => keyed_client.dismiss_faults("echo", &selection, None).await.unwrap(),
            false => keyed_client.redrive_faults("echo", &selection, None).await.unwrap(),
        };
        // The attempt advances only while it is polled, so it is dropped before its completion.
        let mut attempt = Box::pin(close_faults());
        while !client.list_incidents(app, Incident::Faulted).await.unwrap().is_empty()
            && attempt.as_mut().now_or_never().is_none()
        {}
        drop(attempt);
        for _ in 0..2 {
            let expected =
                RedriveSummary { workload_count: 1, input_count: 2, ..Default::default() };
            assert_eq!(close_faults().await, expected, "is_dismissal={is_dismissal}");
        }
    }
}
