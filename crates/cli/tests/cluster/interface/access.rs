//! Tokens and their refusals.

use serde_json::{Value, json};
use tailfold_client::{Client, ClientConfig};
use tailfold_protocol::{Role, access::Token};

use super::fixture::{ECHO_MODULE, Fixture, WORKLOAD};

pub async fn create_token(fixture: &Fixture, grant: Value) -> String {
    let created = fixture.send("POST /v1/tokens", grant.to_string()).await.parse_json();
    created["token"].as_str().unwrap().to_owned()
}

/// The roles other than admin that may call each operation of the OpenAPI description.
fn list_permitted_roles(method: &str, path: &str) -> &'static [&'static str] {
    match (method, path.rsplit('/').next().unwrap()) {
        ("post", "inputs") => &["producer"],
        ("get", "outputs" | "result") => &["consumer", "auditor"],
        (
            "get",
            "inputs" | "query" | "state" | "explain" | "verify" | "export" | "rejections"
            | "search" | "states" | "admin-log" | "access-log" | "legal-holds" | "versions"
            | "rows",
        ) => &["auditor"],
        (
            "get",
            "apps" | "deployments" | "{key}" | "workloads" | "status" | "load" | "metrics"
            | "retention" | "tables",
        ) => &["producer", "consumer", "auditor"],
        _ => &[],
    }
}

#[tokio::test]
async fn every_operation_checks_the_token_and_its_role() {
    let mut fixture = Fixture::start().await;
    let time = fixture.append("a").await["timestamp"].as_str().unwrap().to_owned();
    fixture.send("PUT /v1/apps/echo/tables/rates?key_field=code", "code\nEUR").await.parse_json();
    let states_suffix = format!("/states?time={time}");
    let result_suffix = format!("/result?offset=0&timestamp={time}&wait=50s");
    let mut tokens = vec![("unknown", "tf_unknown".to_owned())];
    for role in ["producer", "consumer", "auditor"] {
        tokens.push((role, create_token(&fixture, json!({"name": role, "role": role})).await));
    }
    let description = fixture.get("/openapi.json").await.parse_json();
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/apps/{app}/workloads/{key}/state"));
    for (path, operations) in
        paths.iter().filter(|(path, _)| !["/healthz", "/readyz"].contains(&path.as_str()))
    {
        let url_path = path
            .replace("{app}", "echo")
            .replace("{key}", "m1")
            .replace("{name}", "auditor")
            .replace("{table}/restore", "rates/restore?version=1")
            .replace("{table}/rows", "rates/rows?key=EUR")
            .replace("{table}", "rates")
            .replace("/search", "/search?text=a")
            .replace("/result", &result_suffix)
            .replace("echo/legal-holds", "echo/legal-holds?reason=a")
            .replace("/states", &states_suffix);
        for method in operations.as_object().unwrap().keys() {
            let query = match (method.as_str(), path.rsplit('/').next().unwrap()) {
                ("put", "{table}") => "?format=raw",
                ("post", "import") => "?key_field=a&time_field=b",
                ("post", "abandon") => "?file_id=0",
                _ => "",
            };
            let target = format!("{} {url_path}{query}", method.to_uppercase());
            let (http, request) = fixture.build_request(&target).build_split();
            let mut request = request.unwrap();
            request.headers_mut().clear();
            assert_eq!(
                http.execute(request).await.unwrap().status(),
                401,
                "{target} without a token"
            );
            for (role, token) in &tokens {
                fixture.token = token.clone();
                let expected_status = match *role {
                    "unknown" => 401,
                    role if list_permitted_roles(method, path).contains(&role) => 200,
                    _ => 403,
                };
                let reply = fixture.send(&target, "").await;
                assert_eq!(reply.status, expected_status, "{target} as {role}: {reply:?}");
            }
        }
    }
}

#[tokio::test]
async fn scope_limits_applications_and_keys() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/other", ECHO_MODULE).await.parse_json();
    fixture.append("hidden").await;
    fixture.send("POST /v1/apps/echo/workloads/eu-1/inputs", "visible").await.parse_json();
    fixture.wait_until_processed().await;
    fixture.token = create_token(
        &fixture,
        json!({"name": "eu", "role": "admin", "app": "echo", "key_prefix": "eu-"}),
    )
    .await;
    for target in [
        "POST /v1/apps/echo/workloads/m1/inputs",
        "POST /v1/apps/other/workloads/eu-1/inputs",
        "POST /v1/apps/missing/workloads/eu-1/inputs",
        "GET /v1/apps/echo/workloads/m1",
        "GET /v1/apps/echo/workloads/m1/state",
        "GET /v1/apps/echo/outputs?key_prefix=e",
        "GET /v1/apps/echo/deployments?key=m1",
        "GET /v1/apps/echo/verify",
        "POST /v1/apps/echo/dry-run",
        "PUT /v1/apps/echo",
        "GET /v1/status",
        "GET /v1/load?app=echo",
        "POST /v1/tokens",
    ] {
        fixture.send(target, "").await.assert_error(403, "permission_denied", "\"eu\"");
    }
    let body = "{\"key\":\"eu-1\",\"text\":\"a\"}\n{\"key\":\"m1\",\"text\":\"a\"}";
    fixture.send("POST /v1/apps/echo/inputs", body).await.assert_error(
        403,
        "permission_denied",
        "line 2",
    );
    let lines = fixture.get("/v1/apps/echo/outputs?encoding=text").await.parse_lines();
    assert_eq!(lines.iter().filter_map(|line| line.get("text")).collect::<Vec<_>>(), ["visible"]);
    assert_eq!(
        fixture.get("/v1/apps").await.parse_json(),
        json!([{"name": "echo", "deployment": 1, "revision": "1.0"}])
    );

    assert_eq!(fixture.run_command("read echo eu-1", "").await.get_text(), "visible\n");
    for arguments in
        ["read echo m1", "append echo m1 --data a", "subscribe echo --no-follow", "token revoke eu"]
    {
        fixture.run_command(arguments, "").await.assert_command_failure("permission denied");
    }
}

#[tokio::test]
async fn revocation_ends_streams_and_is_logged_without_the_secret() {
    let mut fixture = Fixture::start().await;
    let admin_token = fixture.token.clone();
    let token = fixture
        .run_command("token create reader --role consumer", "")
        .await
        .get_text()
        .trim()
        .to_owned();
    fixture.token = token.clone();
    let streams = [
        fixture.open_stream(&format!("{WORKLOAD}/outputs?follow=true")).await,
        fixture.open_stream("/v1/apps/echo/outputs?follow=true").await,
    ];
    fixture.token = admin_token.clone();
    assert!(fixture.run_command("token list", "").await.get_text().contains("reader"));
    fixture.send("DELETE /v1/tokens/reader", "").await.get_text();
    fixture.append("after the revocation").await;
    for mut stream in streams {
        assert_eq!(stream.read_record().await.unwrap()["error"]["code"], "unauthenticated");
        assert_eq!(stream.read_line().await, None);
    }
    let entries = fixture.get("/v1/admin-log").await.parse_lines();
    assert_eq!(entries, fixture.run_command("admin-log --json", "").await.parse_lines());
    let revocation =
        entries.iter().find(|entry| entry["description"] == "revoked token reader").unwrap();
    assert!(revocation["actor"].as_str().unwrap().contains("admin"), "{revocation}");

    fixture.token = token.clone();
    fixture.get(&format!("{WORKLOAD}/outputs")).await.assert_error(
        401,
        "unauthenticated",
        "revoked",
    );
    fixture.run_command("read echo m1", "").await.assert_command_failure("revoked");
    for node in fixture.cluster.describe_cluster().nodes {
        let text = std::fs::read_to_string(node.log_file).unwrap() + &node.argv.concat();
        assert!(!text.contains(&token) && !text.contains(&admin_token), "{}", node.id);
    }
}

#[tokio::test]
async fn commands_show_a_scoped_token_no_more_than_the_gateway_does() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/other", ECHO_MODULE).await.parse_json();
    fixture.append("a").await;
    let unscoped = create_token(&fixture, json!({"name": "all", "role": "producer"})).await;
    let grant = json!({"name": "echo", "role": "admin", "app": "echo"});
    fixture.token = create_token(&fixture, grant).await;
    for command in ["status", "node list", "status other", "status other m1", "status missing"] {
        let reply = fixture.run_command(command, "").await;
        reply.assert_command_failure("permission denied");
        assert_eq!(reply.text, "");
    }
    assert_eq!(
        fixture.run_command("status echo m1 --json", "").await.parse_json()["input_tail"],
        1
    );

    let token = Some(Token(fixture.token.clone()));
    let config = ClientConfig { token, ..fixture.cluster.get_client_config() };
    let map = Client::connect(config).await.unwrap().get_cluster_map();
    assert!(map.nodes.keys().all(|node| node.role == Role::Log), "{map:?}");
    assert!(map.applications.iter().map(|app| &app.name).eq(["echo", ""]), "{map:?}");

    fixture.token = unscoped;
    assert!(fixture.run_command("node list", "").await.get_text().contains("agent-0"));
}

#[tokio::test]
async fn a_token_has_exactly_its_permissions() {
    let mut fixture = Fixture::start().await;
    let admin_token = fixture.token.clone();
    for (permissions, expected_statuses) in [
        ("append", [200, 403, 403, 403, 403]),
        ("append,outputs", [200, 200, 200, 403, 403]),
        ("query", [403, 403, 403, 200, 403]),
    ] {
        fixture.token = admin_token.clone();
        let name = permissions.replace(',', "-");
        let command = format!("token create {name} --permissions {permissions}");
        fixture.token = fixture.run_command(&command, "").await.get_text().trim().into();
        let operations = [
            ("POST", "inputs", "append echo m1 --data a"),
            ("POST", "inputs?wait=30s", "append echo m1 --data a --wait"),
            ("GET", "outputs", "read echo m1"),
            ("GET", "query", "query echo m1"),
            ("GET", "state", "state echo m1"),
        ];
        for ((method, resource, command), expected_status) in
            operations.into_iter().zip(expected_statuses)
        {
            let reply = fixture.send(&format!("{method} {WORKLOAD}/{resource}"), "").await;
            assert_eq!(reply.status, expected_status, "{resource} with {permissions}");
            let reply = fixture.run_command(command, "").await;
            assert_eq!(
                reply.status == 0,
                expected_status == 200,
                "{command} with {permissions}: {reply:?}"
            );
        }
    }
    assert_eq!(
        fixture.get(WORKLOAD).await.parse_json()["input_tail"],
        6,
        "a refused call saves nothing"
    );
}

#[tokio::test]
async fn an_expiry_ends_a_token_and_its_streams() {
    let mut fixture = Fixture::start().await;
    let admin_token = fixture.token.clone();
    let past = json!({"name": "past", "role": "admin", "expires_at": "2020-01-01T00:00:00Z"});
    fixture.send("POST /v1/tokens", past.to_string()).await.assert_error(
        400,
        "invalid_request",
        "past",
    );
    create_token(&fixture, json!({"name": "daily", "role": "admin", "expires_in": "1d"})).await;
    fixture.send("DELETE /v1/tokens/admin", "").await.assert_error(400, "invalid_request", "last");

    let grant = json!({"name": "brief", "permissions": ["outputs"], "expires_in": "8s"});
    fixture.token = create_token(&fixture, grant).await;
    let mut stream = fixture.open_stream("/v1/apps/echo/outputs?follow=true").await;
    fixture.run_command("subscribe echo", "").await.assert_command_failure("expired");
    assert_eq!(stream.read_record().await.unwrap()["error"]["code"], "unauthenticated");
    fixture.get(WORKLOAD).await.assert_error(401, "unauthenticated", "expired");
    fixture.token = admin_token;
    assert!(
        fixture.get("/v1/admin-log").await.get_text().contains("removed expired tokens brief\"")
    );
}
