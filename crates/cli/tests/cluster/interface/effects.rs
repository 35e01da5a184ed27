//! Timers and messages through the command line and HTTP.

use serde_json::json;
use tailfold_bench::transfers::TransferClient;
use tailfold_client::Client;
use tailfold_example_modules::MARKETPLACE;
use tailfold_protocol::Timestamp;

use super::{backup::wait_for_backup, fixture::Fixture};
use crate::{
    support::{create_directory_archive, wait_until},
    transfers::{ACCOUNT_COUNT, start_transfers, verify_transfers},
};

const SALES: &str = include_str!("../../../../../examples/marketplace/inputs.jsonl");
/// Sends each input twice to its own key in `sink`.
pub const FORWARDER: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "read_key" (func $read_key (param i32) (result i32)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "sink")
  (func $forward (param $length i32)
    (call $send (i32.const 0) (i32.const 4) (i32.const 16) (call $read_key (i32.const 16))
      (i32.const 512) (local.get $length)))
  (func (export "apply") (param $length i32) (param i64 i64)
    (call $read (i32.const 512))
    (call $forward (local.get $length))
    (call $forward (local.get $length))))"#;
/// Emits each input's sender, and traps on its first input.
const SINK: &str = r#"(module
  (import "tailfold" "emit" (func $emit (param i32 i32)))
  (import "tailfold" "read_sender" (func $read_sender (param i32) (result i32)))
  (memory (export "memory") 1)
  (func (export "apply") (param i32) (param $offset i64) (param i64)
    (if (i64.eqz (local.get $offset)) (then unreachable))
    (call $emit (i32.const 0) (call $read_sender (i32.const 0)))))"#;

impl Fixture {
    pub async fn wait_for_offset(&self, app: &str, key: &str, input_count: usize) {
        let path = format!("/v1/apps/{app}/workloads/{key}");
        let is_processed =
            async || self.get(&path).await.parse_json()["next_input_offset"] == input_count;
        wait_until("the inputs are processed", is_processed).await.unwrap();
    }
}

#[tokio::test]
async fn audits_cover_a_marketplace_split() {
    let fixture = Fixture::start().await;
    fixture.write_file("marketplace.wasm", MARKETPLACE);
    fixture.write_file("sink.wat", SINK);
    fixture.write_file("sales.jsonl", SALES);
    fixture.run_checked("deploy marketplace marketplace.wasm").await;
    fixture.run_command("append marketplace --key-field account", SALES).await.get_text();
    fixture.wait_for_offset("marketplace", "potter", 1).await;
    let inputs = fixture.get("/v1/apps/marketplace/workloads/potter/inputs").await.parse_lines();
    assert_eq!(
        inputs[0]["cause"],
        json!({"message": {"app": "marketplace", "key": "shop", "sent_by": 2}})
    );

    let explanation = fixture.run_checked("explain marketplace shop").await;
    assert!(
        explanation.contains("1 cancelled")
            && explanation.contains("to marketplace/potter, where it is input 0"),
        "{explanation}"
    );
    let explanation =
        fixture.get("/v1/apps/marketplace/workloads/shop/explain?offset=2").await.parse_json();
    assert_eq!(explanation["inputs"][0]["effects"][2]["send"]["received_as"], 0);
    assert!(
        fixture
            .run_checked("explain marketplace potter")
            .await
            .contains("a message from input 2 of marketplace/shop")
    );
    fixture.run_checked("verify marketplace").await;
    for key in ["shop", "potter"] {
        fixture.run_checked(&format!("export marketplace {key} {key}.export")).await;
        fixture.run_checked(&format!("verify --file {key}.export")).await;
    }
    assert!(
        fixture
            .run_checked("deploy marketplace marketplace.wasm --dry-run")
            .await
            .contains("0 have other outputs")
    );
    fixture
        .run_command("deploy marketplace sink.wat", "")
        .await
        .assert_command_failure("does not export `import_state`");
    let importer = r#"(func (export "import_state") (param i32)) (memory"#;
    fixture.write_file("importing_sink.wat", SINK.replace("(memory", importer));
    fixture
        .run_command("deploy marketplace importing_sink.wat", "")
        .await
        .assert_command_failure("timers are pending");

    fixture.run_command("verify shop.export", "").await.assert_command_failure("--file");
    fixture
        .run_command("run marketplace.wasm --key-field account", r#"{"account":"shop "}"#)
        .await
        .assert_command_failure("ends with whitespace");
    let local = fixture
        .run_checked("run marketplace.wasm sales.jsonl --key-field account --advance 7d")
        .await;
    let expected = [
        r#"courier {"event":"paid_out","account":"courier","amount":1500}"#,
        r#"potter {"event":"paid_out","account":"potter","amount":6000}"#,
        r#"shop {"event":"paid_out","account":"shop","amount":2500}"#,
        r#"shop {"event":"expired","id":2,"amount":2500}"#,
    ];
    assert!(local.replace('\t', " ").lines().skip(5).eq(expected), "{local}");
}

#[tokio::test]
async fn a_message_needs_permission_and_waits_visibly_for_its_application() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/source", FORWARDER).await.parse_json();
    fixture.send("POST /v1/apps/source/workloads/a/inputs?wait=30s", "data").await.parse_json();
    assert!(fixture.run_checked("rejections source").await.contains("--send-to"));
    let report = fixture
        .send("PUT /v1/apps/source?send_to=sink&on_trap=reject&send_to=echo", FORWARDER)
        .await
        .parse_json();
    assert_eq!(report["send_to"], json!(["echo", "sink"]));
    assert_eq!(fixture.send("PUT /v1/apps/source", FORWARDER).await.parse_json(), report);
    fixture.run_checked("redrive source").await;
    fixture.wait_for_offset("source", "a", 2).await;
    fixture
        .assert_problem(
            "2 messages from source to sink are undelivered: unknown application",
            r#"tailfold_app_undelivered_messages{app="source"} 2"#,
        )
        .await;
    assert_eq!(fixture.send("PUT /v1/apps/source?send_to=", FORWARDER).await.status, 409);

    fixture.send("PUT /v1/apps/sink", SINK).await.parse_json();
    fixture.wait_for_offset("sink", "a", 2).await;
    fixture.run_checked("redrive sink").await;
    fixture.send("POST /v1/apps/sink/workloads/a/inputs?wait=30s", "source/a").await.parse_json();
    let outputs =
        fixture.get("/v1/apps/sink/workloads/a/outputs?from=1&encoding=text").await.parse_lines();
    assert!(
        outputs.iter().map(|output| &output["text"]).eq(&["source/a", "source/a", ""]),
        "{outputs:?}"
    );
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn a_token_for_one_application_cannot_permit_messages_to_another() {
    let mut fixture = Fixture::start().await;
    fixture.write_file("forwarder.wat", FORWARDER);
    fixture.token =
        fixture.run_checked("token create team --role admin --app source").await.trim().into();
    assert_eq!(fixture.send("PUT /v1/apps/source?send_to=echo", FORWARDER).await.status, 403);
    fixture.send("PUT /v1/apps/source", FORWARDER).await.parse_json();
    fixture
        .run_command("deploy source forwarder.wat --send-to echo", "")
        .await
        .assert_command_failure("permission denied");
}

#[tokio::test]
async fn an_exponential_loop_does_not_stop_other_applications_and_can_be_paused() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/sink", FORWARDER).await.parse_json();
    fixture.send("POST /v1/apps/sink/workloads/a/inputs", "data").await.parse_json();
    let has_grown = async || {
        fixture.get("/v1/status").await.parse_json()["totals"]["input_count"].as_u64()
            > Some(100_000)
    };
    wait_until("the loop has sent 100,000 messages", has_grown).await.unwrap();
    for key in 0..20 {
        assert_eq!(
            fixture
                .send(&format!("POST /v1/apps/echo/workloads/{key}/inputs?wait=30s"), "data")
                .await
                .status,
            200
        );
    }
    fixture.run_checked("pause sink").await;
    let is_drained = async || {
        fixture.get("/v1/status").await.parse_json()["applications"][1]["health"]["pending_message_count"]
            == 0
    };
    wait_until("the outbox is empty", is_drained).await.unwrap();
    fixture.write_file("sink.wat", FORWARDER);
    fixture.run_command("run sink.wat", "data").await.assert_command_failure("endless loop");
}

#[tokio::test]
async fn a_message_loop_is_paused_until_a_deployment_ends_it() {
    const KEY_COUNT: usize = 64;
    let fixture = Fixture::start().await;
    let state_functions =
        r#"(func (export "export_state")) (func (export "import_state") (param i32))"#;
    let looping = FORWARDER.replace("(func $forward", &format!("{state_functions} (func $forward"));
    fixture.send("PUT /v1/apps/sink", looping.clone()).await.parse_json();
    fixture.run_checked("pause sink").await;
    for key in 0..KEY_COUNT {
        fixture
            .send(&format!("POST /v1/apps/sink/workloads/{key}/inputs"), "data")
            .await
            .parse_json();
    }
    fixture.run_checked("resume sink").await;
    let is_paused = async || {
        fixture.get("/v1/apps/sink/workloads/0").await.parse_json()["pause"]["cause"]
            == "message_loop"
    };
    wait_until("the loop is paused", is_paused).await.unwrap();
    let reply = fixture.run_command("status sink 0 --check", "").await;
    assert!(reply.status == 1 && reply.text.contains("a module that ends the loop"), "{reply:?}");
    let reply = fixture.run_command("status --check", "").await;
    assert!(reply.status == 1 && reply.text.contains("paused workloads"), "{reply:?}");

    // `shop` also doubles messages, but none can return to it, so it is not paused.
    fixture.send("PUT /v1/apps/shop?send_to=sink", FORWARDER).await.parse_json();
    let orders = FORWARDER.replace(r#""sink""#, r#""shop""#);
    fixture.send("PUT /v1/apps/orders?send_to=shop", orders).await.parse_json();
    for order_count in 1..=10 {
        fixture.send("POST /v1/apps/orders/workloads/0/inputs", "data").await.parse_json();
        let is_processed = async || {
            let reply = fixture.get("/v1/apps/shop/workloads/0").await;
            assert!(!reply.text.contains("message_loop"), "{reply:?}");
            reply.status == 200 && reply.parse_json()["next_input_offset"] == 2 * order_count
        };
        wait_until("the order's messages are processed", is_processed).await.unwrap();
    }

    fixture.write_file("fixed.wat", looping.replace("(call $forward (local.get $length))", ""));
    fixture.run_checked("deploy sink fixed.wat").await;
    let is_drained = async || {
        let status = fixture.get("/v1/status").await.parse_json();
        status["totals"]["waiting_input_count"] == 0 && status["is_healthy"] == true
    };
    wait_until("the messages are processed", is_drained).await.unwrap();
}

#[tokio::test]
async fn a_full_outbox_delays_only_its_application_until_the_receiver_exists() {
    let fixture = Fixture::start().await;
    fixture
        .send(
            "PUT /v1/apps/source?send_to=sink",
            FORWARDER.replace(r#""memory") 1"#, r#""memory") 9"#),
        )
        .await
        .parse_json();
    for input_count in 0..80 {
        // The outbox has room for the messages of 68 inputs.
        let (wait, expected_status) = if input_count < 68 { ("30s", 200) } else { ("50ms", 202) };
        let reply = fixture
            .send(&format!("POST /v1/apps/source/workloads/a/inputs?wait={wait}"), vec![0; 500_000])
            .await;
        assert_eq!(reply.status, expected_status, "input {input_count}");
        assert_eq!(
            fixture
                .send(
                    &format!("POST /v1/apps/echo/workloads/{input_count}/inputs?wait=30s"),
                    "data"
                )
                .await
                .status,
            200
        );
    }
    let is_outbox_named = async || {
        let reply = fixture.run_command("status --check", "").await;
        reply.status == 1 && reply.text.contains("for the delivery of the application's messages")
    };
    wait_until("status names the full outbox", is_outbox_named).await.unwrap();
    let reply = fixture.run_command("status source a --check", "").await;
    assert!(reply.status == 1 && reply.text.contains("fill the outbox"), "{reply:?}");
    let passes = async |command| fixture.run_command(command, "").await.status == 0;
    wait_until("the nodes are healthy", async || passes("status --check --nodes-only").await)
        .await
        .unwrap();

    fixture.send("PUT /v1/apps/sink", SINK).await.parse_json();
    fixture.wait_for_offset("sink", "a", 160).await;
    let has_no_wait = async || !fixture.run_command("status", "").await.text.contains("has waited");
    wait_until("no work waits", has_no_wait).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_to_a_time_with_transfers_in_flight_conserves_money() -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let archive = Some(create_directory_archive(directory.path()));
    let mut fixture = Fixture::start_with(|options| options.settings.archive = archive).await;
    let deploy_guest = async |fixture: &Fixture| {
        TransferClient::deploy_guest(
            Client::connect(fixture.cluster.get_client_config()).await?,
            ACCOUNT_COUNT,
            0,
        )
        .await
    };
    let transfers = deploy_guest(&fixture).await?;
    // No restore can stop before the first checkpoint of every group.
    wait_for_backup(&fixture).await;
    start_transfers(&transfers).await?;
    let time = Timestamp(jiff::Timestamp::now().as_microsecond());
    start_transfers(&transfers).await?;
    let lost_totals = transfers.wait_until_settled().await?;
    wait_for_backup(&fixture).await;

    fixture.restore_cluster(Some(time), None).await;
    let transfers = deploy_guest(&fixture).await?;
    verify_transfers(&fixture.cluster, &transfers).await?;
    assert!(transfers.fetch_totals().await?.deposited < lost_totals.deposited);
    Ok(())
}
