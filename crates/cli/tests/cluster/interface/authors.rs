//! The token that each input records, and the deployer's role.

use serde_json::{Value, json};
use tailfold_client::{Client, ClientConfig};
use tailfold_protocol::{Digest, access::Token, author::Author, records::AppendRecord};

use super::{
    access::create_token,
    fixture::{ECHO_MODULE, Fixture, WORKLOAD},
};

fn list_fields(inputs: &[Value], field: &str) -> Value {
    inputs.iter().map(|input| input[field].clone()).collect()
}

#[tokio::test]
async fn each_interface_records_its_token_and_a_reused_name_has_another_id() {
    let mut fixture = Fixture::start().await;
    let (admin, grant) = (fixture.token.clone(), json!({"name": "till", "role": "producer"}));
    fixture.token = create_token(&fixture, grant.clone()).await;
    let line = r#"{"key":"m1","text":"a"}"#;
    fixture.append("a").await;
    fixture.send("POST /v1/apps/echo/inputs", line).await.parse_lines();
    let opened = fixture.send("POST /v1/apps/echo/inputs?producer=new", line).await.parse_lines();
    let producer = opened[1]["producer"].as_str().unwrap();
    fixture
        .send(&format!("POST /v1/apps/echo/inputs?producer={producer}"), line)
        .await
        .parse_lines();
    fixture.run_command("append echo m1 --data a", "").await.get_text();

    let token = Some(Token(fixture.token.clone()));
    let config = ClientConfig { token, ..fixture.cluster.get_client_config() };
    let client = Client::connect(config).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let client = client.with_author(Author::new(&Digest([0; 32]), "admin"));
    for _ in 0..2 {
        client
            .append(&AppendRecord { app, key: "m1", idempotency_key: b"", data: b"a" })
            .await
            .unwrap();
    }

    fixture.token.clone_from(&admin);
    fixture.run_command("token revoke till", "").await.get_text();
    fixture.token = create_token(&fixture, grant).await;
    fixture.append("a").await;
    fixture.token = admin;
    fixture.send(&format!("POST {WORKLOAD}/inputs?wait=30s"), "a").await.parse_json();

    let inputs = fixture.run_command("read echo m1 --inputs --json", "").await.parse_lines();
    let expected = json!(["till", "till", "till", "till", "till", "till", "till", "admin"]);
    assert_eq!(list_fields(&inputs, "token"), expected);
    assert_eq!(fixture.get(&format!("{WORKLOAD}/inputs")).await.parse_lines(), inputs);
    let explanation = fixture.run_command("explain echo m1 --from 0 --json", "").await.parse_json();
    assert_eq!(list_fields(explanation["inputs"].as_array().unwrap(), "token"), expected);
    let admin_log = fixture.get("/v1/admin-log").await.text;
    assert!(admin_log.contains(inputs[6]["token_id"].as_str().unwrap()), "{admin_log}");

    fixture.run_command("export echo m1 m1.export", "").await.get_text();
    let report = fixture.run_command("verify --file m1.export --json", "").await.parse_json();
    let mut summaries = report["tokens"].as_array().unwrap().clone();
    summaries.sort_by_key(|summary| summary["first_offset"].as_u64());
    assert_eq!(list_fields(&summaries, "token"), json!(["till", "till", "admin"]));
    assert_eq!(list_fields(&summaries, "input_count"), json!([6, 1, 1]));
}

#[tokio::test]
async fn a_deployer_releases_its_application_and_changes_nothing_else() {
    let mut fixture = Fixture::start().await;
    fixture.append("a").await;
    fixture.write_file("second.wat", ECHO_MODULE);
    fixture.token =
        create_token(&fixture, json!({"name": "ci", "role": "deployer", "app": "echo"})).await;
    fixture.run_command("deploy echo second.wat --gas-per-input 7000000", "").await.get_text();
    fixture.run_command("rollback echo", "").await.get_text();
    fixture.send("PUT /v1/apps/echo?gas_per_input=8000000", ECHO_MODULE).await.parse_json();
    fixture.send("POST /v1/apps/echo/rollback", "").await.parse_json();
    for command in [
        "deploy other second.wat",
        "deploy echo second.wat --send-to other",
        "append echo m1 --data a",
        "pause echo",
        "token create x --role admin",
    ] {
        let reply = fixture.run_command(command, "").await;
        assert!(reply.status != 0 && reply.stderr.contains("permit"), "{command}: {reply:?}");
    }
    for target in ["PUT /v1/apps/other", "POST /v1/apps/echo/pause", "GET /v1/tokens"] {
        fixture.send(target, "").await.assert_error(403, "permission_denied", "ci");
    }
}
