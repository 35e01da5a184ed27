//! What `deploy` refuses.

use serde_json::json;
use tailfold_example_modules::{COUNTER, FRAUD_SCORER, LEDGER};
use tailfold_protocol::{Digest, deployment::GuestLimits};

use super::fixture::Fixture;
use crate::support::wait_until;

/// Builds a module whose state is its last input, one digit. `query` emits `template` with the
/// digit in place of `#`, and `apply` and `import_state` end with the given instructions.
fn build_module(template: &str, apply: &str, import: &str) -> String {
    let (address, length) = (template.find('#').unwrap(), template.len());
    format!(
        r#"(module
        (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) {template:?})
        (func $is_seven (result i32) (i32.eq (i32.load8_u (i32.const {address})) (i32.const 55)))
        (func $clear_digit (i32.store8 (i32.const {address}) (i32.const 48)))
        (func (export "apply") (param i32 i64 i64) (call $read (i32.const {address})) {apply})
        (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const {length})))
        (func (export "export_state") (call $emit (i32.const {address}) (i32.const 1)))
        (func (export "import_state") (param i32) (call $read (i32.const {address})) {import}))"#
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_an_upgrade_that_harms_one_workload_of_many() {
    const STATE: &str = r#"{"balance":#}"#;
    let fixture = Fixture::start().await;
    let deploy_module = async |module| fixture.send("PUT /v1/apps/bank", module).await;
    deploy_module(build_module(STATE, "", "")).await.parse_json();
    let records =
        (0..600).map(|index| (format!("m{}", index % 300), "1")).chain([("rare".into(), "7")]);
    let lines: String =
        records.map(|(key, data)| format!("{}\n", json!({"key": key, "text": data}))).collect();
    fixture.send("POST /v1/apps/bank/inputs", lines).await.get_text();
    fixture.wait_until_processed().await;

    let (trap, loss) = (
        "(if (call $is_seven) (then unreachable))",
        "(if (call $is_seven) (then (call $clear_digit)))",
    );
    for (module, expected) in [
        (build_module(r#"{"funds":#}"#, "", "(call $clear_digit)"), "/balance: 1 -> (absent)"),
        (build_module(STATE, "", loss), "rare: query:/balance: 7 -> 0"),
        (build_module(STATE, "", loss).replace(r#"(export "query")"#, ""), "rare: : 7 -> 0"),
        (build_module(STATE, "", trap), "rare: the migration would fail"),
        (build_module(STATE, trap, ""), "rare: input 0 would fail: trap"),
    ] {
        deploy_module(module).await.assert_error(409, "state_change", expected);
    }
    let with_added_field = build_module(r#"{"fees":3,"balance":#}"#, "", "");
    assert_eq!(deploy_module(with_added_field).await.parse_json()["deployment"], 2);

    // Only the workload that has reached the added field can lose it.
    fixture.send("POST /v1/apps/bank/workloads/m5/inputs", "2").await.parse_json();
    fixture.write_file("first.wat", build_module(STATE, "", ""));
    let reply = fixture.run_command("deploy bank first.wat", "").await;
    reply.assert_command_failure(": 1 states would lose");
    reply.assert_command_failure("m5: query:/fees: 3 -> (absent)");
    let reply = fixture
        .send("PUT /v1/apps/bank?allow_state_change=true", build_module(STATE, "", ""))
        .await;
    assert_eq!(reply.parse_json()["deployment"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_the_module_of_another_application_and_an_uninstrumented_one() {
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/ledger", LEDGER).await.parse_json();
    let record = tailfold_ledger::generate_record(1, 0).to_vec();
    fixture.send("POST /v1/apps/ledger/workloads/m1/inputs", record).await.parse_json();
    let reply = fixture.send("PUT /v1/apps/ledger", FRAUD_SCORER).await;
    let error = reply.assert_error(409, "state_change", "missing field `payment_count`");
    assert_eq!(error["dry_run"]["failed_migrations"][0]["key"], "m1");

    let client =
        tailfold_client::Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let result = client.deploy_module(
        "ledger",
        COUNTER.into(),
        Digest::default(),
        GuestLimits::default(),
        None,
    );
    assert!(result.await.unwrap_err().to_string().contains("not instrumented"));
    assert_eq!(
        fixture.get("/v1/apps/ledger/deployments").await.parse_json().as_array().unwrap().len(),
        1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn upgrades_a_workload_that_is_paused_at_its_memory_limit() {
    const GUEST: &[u8] = include_bytes!("../../../../runtime/tests/fixtures/test-guest.wasm");
    const WORKLOAD: &str = "/v1/apps/totals/workloads/m1";
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/totals?memory_bytes=1048576", GUEST).await.parse_json();
    let line = format!("{}\n", json!({"key": "m1", "text": r#"{"add_totals":500}"#}));
    fixture.send("POST /v1/apps/totals/inputs", line.repeat(300)).await.get_text();
    let client =
        tailfold_client::Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("totals").await.unwrap();
    let describe_workload = async || client.describe_workload(app, "m1").await.unwrap().unwrap();
    wait_until("m1 is paused", async || describe_workload().await.pause.is_some()).await.unwrap();

    let mut upgraded = GUEST.to_vec();
    upgraded[GUEST.windows(10).position(|text| text == b"no message").unwrap()] = b'N';
    fixture.send("PUT /v1/apps/totals", upgraded.clone()).await.parse_json();
    fixture.send("PUT /v1/apps/totals?memory_bytes=8388608", upgraded).await.parse_json();
    let is_processed = async || describe_workload().await.position.next_input_offset.0 == 300;
    wait_until("every input is processed", is_processed).await.unwrap();
    let report = fixture.get(&format!("{WORKLOAD}/state")).await.parse_json();
    assert_eq!(report["state"]["totals"].as_object().unwrap().len(), 150_000);
    assert_eq!(report["deployment"], 3);
}
