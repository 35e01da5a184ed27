//! Backtests through the command line, HTTP and Rust.

use std::{collections::BTreeSet, path::Path};

use serde_json::{Value, json};
use tailfold_audit::{Auditor, BacktestOptions, Finding, Period};
use tailfold_client::Client;
use tailfold_deploy::LimitOverrides;
use tailfold_example_modules::{COUNTER, LEDGER};
use tailfold_runtime::{Runtime, RuntimeConfig};

use super::{
    fixture::{ECHO_MODULE, Fixture, Reply, WORKLOAD},
    horizon::set_horizon,
};
use crate::support::{BINARY, wait_until};

const MANUAL: &str = include_str!("../../../../../docs/backtest.md");

/// Returns the ledger with a fee of 190 instead of 290 basis points.
fn build_wrong_ledger() -> Vec<u8> {
    let (mut module, [correct, wrong]) = (LEDGER.to_vec(), [[0x42, 0xa2, 2], [0x42, 0xbe, 1]]);
    for index in (0..LEDGER.len()).filter(|index| LEDGER[*index..].starts_with(&correct)) {
        module[index..index + 3].copy_from_slice(&wrong);
    }
    module
}

/// Appends each text to its key, and waits until it is processed.
async fn append_texts(fixture: &Fixture, app: &str, records: &[(&str, String)]) {
    let lines =
        records.iter().map(|(key, text)| format!("{}\n", json!({"key": key, "text": text})));
    fixture.send(&format!("POST /v1/apps/{app}/inputs"), String::from_iter(lines)).await.get_text();
    fixture.wait_until_processed().await;
}

async fn capture_payments(fixture: &Fixture, keys: &[&str], ids: std::ops::Range<u64>) {
    let mut records = Vec::new();
    for (key, id) in keys.iter().flat_map(|key| ids.clone().map(move |id| (*key, id))) {
        records.extend(["authorize", "capture"].map(|kind| {
            (key, json!({"type": kind, "payment_id": id, "amount": 10_000}).to_string())
        }));
    }
    append_texts(fixture, "ledger", &records).await;
}

/// Returns a time that every shard has passed, and that follows every acknowledged input.
async fn fetch_time(fixture: &Fixture) -> String {
    let time = jiff::Timestamp::now().to_string();
    let is_past =
        async || fixture.get(&format!("/v1/apps/echo/states?time={time}")).await.status == 200;
    wait_until("the shards have passed the time", is_past).await.unwrap();
    time
}

/// Returns the fields at `pointers` of each line with the type `kind`.
fn select_fields(lines: &[Value], kind: &str, pointers: &[&str]) -> Value {
    let get_fields = |line: &Value| {
        Value::from_iter(pointers.iter().map(|pointer| line.pointer(pointer).cloned()))
    };
    lines.iter().filter(|line| line["type"] == kind).map(get_fields).collect()
}

fn parse_all_lines(reply: &Reply) -> Vec<Value> {
    reply.text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn the_manuals_commands_repair_a_wrong_fee() {
    let fixture = Fixture::start().await;
    let directory = fixture.write_file("ledger.wasm", LEDGER).parent().unwrap().to_owned();
    fixture.write_file("wrong.wasm", build_wrong_ledger());
    fixture.run_checked("deploy ledger ledger.wasm").await;
    capture_payments(&fixture, &["old", "quiet", "busy"], 1..3).await;
    let from = fetch_time(&fixture).await;
    fixture.run_checked("deploy ledger wrong.wasm").await;
    capture_payments(&fixture, &["old", "new"], 3..5).await;
    capture_payments(&fixture, &["busy"], 3..5003).await;

    let section =
        MANUAL.split("\n## ").find(|text| text.starts_with("Repair a wrong fee")).unwrap();
    let blocks = section.split("```sh\n").skip(1).map(|text| text.split("```").next().unwrap());
    let blocks = Vec::from_iter(blocks);
    let run_block = async |block: &str, to: &str| {
        let binaries = Path::new(BINARY).parent().unwrap().display();
        let mut shell = tokio::process::Command::new("sh");
        shell.args(["-ec", block]).current_dir(&directory).envs([("FROM", &*from), ("TO", to)]);
        shell.env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()));
        let output = shell.output().await.unwrap();
        assert!(output.status.success(), "{block}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    run_block(blocks[0], "").await;
    capture_payments(&fixture, &["old"], 5..6).await;
    let to = fetch_time(&fixture).await;
    capture_payments(&fixture, &["old", "quiet"], 6..7).await;
    let notes = run_block(blocks[1], &to).await;
    let expected = "compared 10010 inputs of 3 workloads: 10007 inputs and 3 final states differ";
    assert!(notes.contains(expected) && notes.contains("1 workloads without an input"), "{notes}");
    for block in blocks[2..].iter().chain(blocks.last()) {
        run_block(block, &to).await;
    }
    for (key, payment_count) in [("old", 6), ("quiet", 3), ("new", 2), ("busy", 5002)] {
        let report =
            fixture.get(&format!("/v1/apps/ledger/workloads/{key}/state")).await.parse_json();
        assert_eq!(report["state"]["balances"]["fees"], 320 * payment_count, "{key}");
    }
    for (module, period) in [("ledger", format!("--from {to}")), ("ledger", format!("--to {from}"))]
    {
        assert_eq!(
            fixture.run_checked(&format!("backtest ledger {module}.wasm {period}")).await,
            ""
        );
    }
}

#[tokio::test]
async fn every_interface_lists_each_difference_of_a_long_history_once() {
    let mut fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/ledger", LEDGER).await.parse_json();
    fixture.write_file("wrong.wasm", build_wrong_ledger());
    let keys = Vec::from_iter((0..300).map(|index| format!("m{index}")));
    capture_payments(&fixture, &Vec::from_iter(keys.iter().map(String::as_str)), 1..2).await;
    // A snapshot after the first span lets the backtest compare stored outputs instead of replayed ones.
    let mut payment_count = 1;
    let describe_workload = async || fixture.get("/v1/apps/ledger/workloads/m0").await.parse_json();
    while describe_workload().await["snapshot_offset"].as_u64().unwrap() < 10_000 {
        capture_payments(&fixture, &["m0"], payment_count + 1..payment_count + 5001).await;
        payment_count += 5000;
    }
    let run_backtest = async |options: &str| {
        fixture
            .run_command(&format!("backtest ledger wrong.wasm {options}"), "")
            .await
            .parse_lines()
    };
    let lines = run_backtest("--key m0").await;
    let offsets = Value::from_iter((1..2 * payment_count).map(|offset| json!([offset])));
    assert!(select_fields(&lines, "output", &["/offset"]) == offsets);
    let fees =
        select_fields(&lines, "state", &["/committed/balances/fees", "/candidate/balances/fees"]);
    assert_eq!(fees, json!([[320 * payment_count, 220 * payment_count]]));

    let mut listed_keys = Vec::new();
    for partition in ["0/3", "1/3", "2/3"] {
        let mut lines = run_backtest(&format!("--partition {partition}")).await;
        lines.retain(|line| line["type"] == "state");
        assert!(lines.len() > 50);
        listed_keys.extend(lines.iter().map(|line| line["key"].as_str().unwrap().to_owned()));
    }
    assert_eq!(
        (listed_keys.len(), BTreeSet::from_iter(listed_keys)),
        (300, keys.into_iter().collect())
    );

    let reply =
        fixture.send("POST /v1/apps/ledger/backtest?key=m1&key=m2", build_wrong_ledger()).await;
    let mut http_lines = reply.parse_lines();
    assert_eq!(http_lines.pop().unwrap()["differing_input_count"], 2);
    http_lines.retain(|line| line["key"] == "m1");
    assert_eq!(http_lines, run_backtest("--key m1").await);

    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default()).unwrap());
    let limits = LimitOverrides::default().resolve_limits(&client, "ledger").await.unwrap();
    let options = BacktestOptions::new(Period::HORIZON, limits);
    let backtest = auditor.start_backtest(&client, "ledger", build_wrong_ledger().into(), &options);
    let (mut backtest, mut finding_count) = (backtest.await.unwrap(), 0);
    while let Some::<Vec<Finding>>(findings) = backtest.read_batch().await.unwrap() {
        assert!(findings.len() < 2000, "a batch holds a whole span");
        finding_count += findings.len() as u64;
    }
    assert_eq!(finding_count, 2 * payment_count - 1 + 299 + 300);

    for (options, message) in [
        ("--key absent", "absent"),
        ("--from 5", "needs a key"),
        ("--partition 3/3", "from 0 to N - 1"),
        ("--from 2001-01-01T00:00Z", "horizon"),
        ("--to 2999-01-01T00:00Z", "future"),
    ] {
        let reply = fixture.run_command(&format!("backtest ledger wrong.wasm {options}"), "").await;
        reply.assert_command_failure(message);
    }
    let grant = json!({"name": "analyst", "role": "auditor", "app": "ledger", "key_prefix": "m29"});
    let created = fixture.send("POST /v1/tokens", grant.to_string()).await.parse_json();
    let time = fetch_time(&fixture).await;
    fixture.token = created["token"].as_str().unwrap().into();
    for (options, line_count) in
        [("--key-prefix m29", Some(22)), ("--key m29", Some(2)), ("--key m1", None), ("", None)]
    {
        let command = format!("backtest ledger wrong.wasm --to {time} {options}");
        let reply = fixture.run_command(&command, "").await;
        match line_count {
            Some(count) => assert_eq!(reply.parse_lines().len(), count),
            None => reply.assert_command_failure("does not permit"),
        }
    }
}

#[tokio::test]
async fn a_redriven_input_counts_once_and_each_gap_is_named() {
    let fixture = Fixture::start_bank("").await;
    let account = |trap_letter: &str| {
        let source = include_str!("account.wat").replace("TRAP_LETTER", trap_letter);
        source.replace("FACTOR", "1").replace("AFTER_IMPORT", "").replace("AFTER_EXPORT", "")
    };
    fixture.write_file("repaired.wat", account("1"));
    fixture.write_file("counter.wasm", COUNTER);
    fixture.append_amounts("a", "1 2t 3l 1").await;
    fixture.fetch_balance("a").await;
    assert_eq!(fixture.run_checked("backtest bank account.wat").await, "");
    fixture.run_checked("deploy bank repaired.wat").await;
    fixture.run_checked("redrive bank").await;
    assert_eq!(fixture.fetch_balance("a").await, 7);
    let lines = fixture.run_command("backtest bank repaired.wat", "").await.parse_lines();
    let reason = "a redrive of input 1, which the candidate has accepted";
    assert_eq!(
        select_fields(
            &lines,
            "output",
            &["/offset", "/candidate/0/data", "/candidate/0/rejected/reason"]
        ),
        json!([[1, "1003", null], [2, "1006", null], [3, "1007", null], [4, null, reason]])
    );
    assert_eq!(lines.len(), 4, "the final states are equal");
    assert_eq!(fixture.run_checked("backtest bank repaired.wat --key a --from 2").await, "");

    let reply = fixture.run_command("backtest bank repaired.wat --gas-per-input 1000", "").await;
    reply
        .assert_command_failure("2 inputs from offset 3 of workload \"a\": the candidate exceeded");
    assert_eq!(parse_all_lines(&reply).last().unwrap()["new_fault"]["kind"], "limit");
    fixture.write_file("closed.wat", account("1").replace("\"import_state\"", "\"unused\""));
    let reply = fixture.run_command("backtest bank closed.wat --key a --from 1", "").await;
    reply.assert_command_failure("4 inputs from offset 1 of workload \"a\": the state before them");

    fixture.run_checked("pause bank a").await;
    fixture.append_amounts("a", "1 1").await;
    let lines = fixture.send("POST /v1/apps/bank/backtest", account("1")).await.parse_lines();
    assert_eq!(
        select_fields(&lines, "gap", &["/key", "/offset", "/input_count"]),
        json!([["a", 5, 2]])
    );
    assert_eq!(select_fields(&lines, "totals", &["/input_count"]), json!([[5]]));
    assert_eq!(lines.last().unwrap()["error"]["code"], "incomplete");
}

#[tokio::test]
async fn a_period_starts_and_ends_among_timers() {
    let fixture = Fixture::start().await;
    let module = include_str!("timers.wat").replace("IS_BROKEN", "0");
    fixture.write_file("same.wat", &module);
    fixture.write_file("renamed.wat", module.replace("expired", "EXPIRED"));
    let delay = "(i64.add (local.get $time) (i64.const 1))";
    fixture.write_file("later.wat", module.replace(delay, &delay.replace('1', "2")));
    fixture.run_checked("deploy shop same.wat").await;
    let receipt = fixture.send("POST /v1/apps/shop/workloads/a/inputs", "a").await.parse_json();
    fixture.send("POST /v1/apps/shop/workloads/a/inputs?wait=30s", "c").await.parse_json();
    let start: jiff::Timestamp = receipt["timestamp"].as_str().unwrap().parse().unwrap();
    let due = start + jiff::SignedDuration::from_micros(1);
    let list_outputs = async |module: &str, period: String| {
        let reply = fixture.run_command(&format!("backtest shop {module}.wat {period}"), "").await;
        let pointers = ["/is_closing_timer", "/committed/0/data", "/candidate/0/data"];
        select_fields(&reply.parse_lines(), "output", &pointers)
    };
    let closing = json!([[true, "expired", "EXPIRED"]]);
    assert_eq!(list_outputs("renamed", format!("--to {start}")).await, json!([]));
    assert_eq!(list_outputs("renamed", format!("--to {due}")).await, closing);
    assert_eq!(list_outputs("renamed", format!("--from {start} --to {due}")).await, closing);
    assert_eq!(list_outputs("renamed", format!("--from {due}")).await, json!([]));
    assert_eq!(list_outputs("same", format!("--from {start}")).await, json!([]));
    let expected = json!([[null, null, null], [true, "expired", null]]);
    assert_eq!(list_outputs("later", format!("--to {due}")).await, expected);
}

#[tokio::test]
async fn the_order_of_a_list_differs_and_that_of_a_set_does_not() {
    let fixture = Fixture::start().await;
    // Each input assigns ELEMENTS. The import of a set drops a repeated element.
    let module = r#"(module
        (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) "[0,1]   ELEMENTS   ")
        (func (export "apply") (param i32 i64 i64) (i64.store (i32.const 0) (i64.load (i32.const 8))))
        (func $export (export "export_state") (call $emit (i32.const 0) (i32.const 5)))
        (func (export "query") (param i32) (call $export))
        (func (export "import_state") (param i32)
          (call $read (i32.const 0))
          (if (i32.and (i32.const IS_SET) (i32.eq (i32.load8_u (i32.const 1)) (i32.load8_u (i32.const 3))))
            (then (i32.store16 (i32.const 2) (i32.const 0x2020))))))"#;
    for (app, is_set, expected) in
        [("list", "0", json!([["query", [1, 2], [2, 1]]])), ("set", "1", json!([]))]
    {
        let build_module =
            |elements| module.replace("ELEMENTS", elements).replace("IS_SET", is_set);
        fixture.send(&format!("PUT /v1/apps/{app}"), build_module("[1,2]")).await.parse_json();
        append_texts(&fixture, app, &[("a", "x".into())]).await;
        let reply =
            fixture.send(&format!("POST /v1/apps/{app}/backtest"), build_module("[2,1]")).await;
        let states =
            select_fields(&reply.parse_lines(), "state", &["/view", "/committed", "/candidate"]);
        assert_eq!(states, expected);
    }
}

#[tokio::test]
async fn a_candidate_reads_a_table_from_a_file() {
    let fixture = Fixture::start().await;
    fixture.append("eur").await;
    fixture.wait_until_processed().await;
    fixture.write_file("rates.csv", "currency,rate\neur,2\nusd,1\n");
    let module = r#"(module
        (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (import "tailfold" "lookup" (func $lookup (param i32 i32 i32 i32 i32 i32) (result i32)))
        (memory (export "memory") 1) (data (i32.const 0) "rates")
        (func (export "apply") (param $length i32) (param i64 i64)
          (call $read (i32.const 8))
          (call $emit (i32.const 64) (call $lookup
            (i32.const 0) (i32.const 5) (i32.const 8) (local.get $length) (i32.const 64) (i32.const 64)))))"#;
    fixture.write_file("rates.wat", module);
    let reply = fixture.run_command("backtest echo rates.wat --table rates=rates.csv", "").await;
    let outputs = select_fields(&reply.parse_lines(), "output", &["/candidate/0/data"]);
    assert_eq!(outputs, json!([[r#"{"currency":"eur","rate":2}"#]]));
    let reply = fixture.run_command("backtest echo rates.wat --table other=rates.csv", "").await;
    reply.assert_command_failure("lacked a table");
}

#[tokio::test]
#[should_panic(expected = "the expired input is neither compared nor omitted")]
async fn reports_an_input_that_expires_before_its_replay_starts() {
    let fixture = Fixture::start().await;
    fixture.append("old").await;
    fixture.wait_until_processed().await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default()).unwrap());
    let limits = LimitOverrides::default().resolve_limits(&client, "echo").await.unwrap();
    let options = BacktestOptions::new(Period::HORIZON, limits);
    let backtest =
        auditor.start_backtest::<Vec<Finding>>(&client, "echo", ECHO_MODULE.into(), &options);
    let mut backtest = backtest.await.unwrap();

    // No replay starts before the first read.
    set_horizon(&fixture, "1s").await;
    let is_expired = async || fixture.get(&format!("{WORKLOAD}/inputs?from=0")).await.status == 410;
    wait_until("the input expires", is_expired).await.unwrap();
    while backtest.read_batch().await.unwrap().is_some() {}
    let totals = backtest.get_totals();
    let reported_count = totals.input_count + totals.omitted_input_count;
    assert_eq!(reported_count, 1, "the expired input is neither compared nor omitted");
}
