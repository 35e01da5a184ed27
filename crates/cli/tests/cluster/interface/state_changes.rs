//! Migrations that would lose values, the ways out of their pauses, and the dry run's coverage.

use serde_json::{Value, json};
use tailfold_client::Client;

use super::fixture::Fixture;

/// The state is `template`, whose start each input and each import overwrites. `query` shows only
/// the first byte, and an input of `trap_length` bytes traps.
fn build_module(template: &str, trap_length: usize) -> String {
    let length = template.len();
    format!(
        r#"(module
        (import "tailfold" "read" (func $read (param i32)))
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1) (data (i32.const 0) {template:?})
        (func $emit_state (export "export_state") (call $emit (i32.const 0) (i32.const {length})))
        (func (export "apply") (param i32 i64 i64)
          (if (i32.eq (local.get 0) (i32.const {trap_length})) (then unreachable))
          (call $read (i32.const 0)) (call $emit_state))
        (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const 1)))
        (func (export "import_state") (param i32) (call $read (i32.const 0))))"#
    )
}

impl Fixture {
    /// Deploys `narrow.wat` as `bank`. `wide.wat` has a second field, whose initial value is `-`.
    async fn start_narrow_bank() -> Self {
        let fixture = Self::start().await;
        fixture.write_file("narrow.wat", build_module("0", 9));
        fixture.write_file("wide.wat", build_module("0-", 9));
        fixture.write_file("trapping.wat", build_module("0", 3));
        fixture.run_checked("deploy bank narrow.wat").await;
        fixture
    }

    /// Waits until every input of `key` is processed, and returns the last output.
    async fn fetch_last_output(&self, key: &str) -> String {
        self.run_checked(&format!("state bank {key}")).await;
        let outputs = self.run_checked(&format!("read bank {key}")).await;
        outputs.lines().last().unwrap().to_owned()
    }

    async fn append_and_wait(&self, key: &str, input: &str) -> String {
        self.append_amounts(key, input).await;
        self.fetch_last_output(key).await
    }
}

#[tokio::test]
async fn a_rollback_pauses_only_the_workloads_that_would_lose_a_value() {
    let fixture = Fixture::start_narrow_bank().await;
    fixture.append_and_wait("dormant", "1").await;
    fixture.run_checked("deploy bank wide.wat").await;
    for (key, input) in [("initial", "1"), ("kept", "1k"), ("dropped", "1d")] {
        fixture.append_and_wait(key, input).await;
    }
    let text = fixture.run_checked("rollback bank").await;
    assert!(text.contains("\n2 workloads will pause") && text.contains("\n  kept: "), "{text}");
    for key in ["dormant", "initial"] {
        assert_eq!(fixture.append_and_wait(key, "2").await, "2");
    }
    for key in ["kept", "dropped"] {
        fixture.append_amounts(key, "2").await;
        assert_eq!(fixture.wait_for_pause(key).await, json!([1, "state_change"]));
    }
    let reply = fixture.run_command("resume bank kept --skip-input", "").await;
    reply.assert_command_failure("needs another deployment");
    assert!(fixture.run_checked("status bank kept").await.contains("--allow-state-change"));

    // The canary's dry run covers only its key.
    let reply = fixture.run_command("deploy bank trapping.wat --canary-key kept", "").await;
    reply.assert_command_failure("compared 1 of 1 workloads: 1 states would lose");
    fixture.run_checked("deploy bank trapping.wat --canary-key initial").await;
    fixture.run_checked("deploy bank wide.wat --canary-key kept").await;
    assert_eq!(fixture.fetch_last_output("kept").await, "2k");
    fixture.run_checked("deploy bank narrow.wat --canary-key dropped --allow-state-change").await;
    assert_eq!(fixture.fetch_last_output("dropped").await, "2");

    let report = fixture.send("POST /v1/apps/bank/rollback", "").await.parse_json();
    assert_eq!(report["forecast"]["pausing_workload_count"], 1, "{report}");
    fixture.append_amounts("kept", "3").await;
    assert_eq!(fixture.wait_for_pause("kept").await, json!([2, "state_change"]));
    let text = fixture.run_checked("rollback bank --allow-state-change").await;
    assert!(text.contains("repeats the previous rollback"), "{text}");
    assert_eq!(fixture.fetch_last_output("kept").await, "3");
    fixture.wait_until_healthy().await;
    fixture.run_checked("verify bank").await;
}

#[tokio::test]
async fn promote_does_not_extend_one_workload_s_accepted_loss_to_the_others() {
    let fixture = Fixture::start_narrow_bank().await;
    fixture.run_checked("deploy bank wide.wat").await;
    for key in ["dropped", "kept"] {
        fixture.append_and_wait(key, "1k").await;
    }
    fixture.run_checked("rollback bank").await;
    fixture.run_checked("deploy bank narrow.wat --canary-key dropped --allow-state-change").await;
    assert_eq!(fixture.append_and_wait("dropped", "2").await, "2");
    let reply = fixture.run_command("promote bank", "").await;
    reply.assert_command_failure("1 states would lose");

    // The Rust method has no dry run.
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    client.promote_canary("bank", None).await.unwrap();
    fixture.append_amounts("kept", "2").await;
    assert_eq!(fixture.wait_for_pause("kept").await, json!([1, "state_change"]));
    for command in ["resume bank", "resume bank kept"] {
        let reply = fixture.run_command(command, "").await;
        assert!(reply.stderr.contains("1 workloads pause again"), "{reply:?}");
        assert_eq!(fixture.wait_for_pause("kept").await, json!([1, "state_change"]));
    }

    // A percentage of another module is the same change for every workload.
    fixture.run_checked("deploy bank trapping.wat --canary 0.0001% --allow-state-change").await;
    fixture.run_checked("promote bank").await;
    assert_eq!(fixture.fetch_last_output("kept").await, "2");
}

#[tokio::test]
async fn promote_does_not_extend_a_loss_that_was_accepted_during_a_canary() {
    let fixture = Fixture::start_narrow_bank().await;
    fixture.run_checked("deploy bank wide.wat").await;
    fixture.append_and_wait("kept", "1k").await;
    for options in [
        "--canary-key dropped --allow-state-change",
        "--canary 0.0002%",
        "--canary 0.0001% --allow-state-change",
        "--canary-key dropped --allow-state-change",
    ] {
        fixture.run_checked(&format!("deploy bank narrow.wat {options}")).await;
        fixture.run_command("promote bank", "").await.assert_command_failure("1 states would lose");
    }

    // The Rust method has no dry run.
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    assert!(!client.promote_canary("bank", None).await.unwrap().allows_state_change);
    fixture.append_amounts("kept", "2").await;
    assert_eq!(fixture.wait_for_pause("kept").await, json!([1, "state_change"]));
}

#[tokio::test]
async fn a_loss_that_the_dry_run_could_not_see_pauses_until_a_module_keeps_the_value() {
    let fixture = Fixture::start_narrow_bank().await;
    fixture.run_checked("deploy bank wide.wat").await;
    fixture.append_and_wait("a", "1").await;
    fixture.run_checked("pause bank").await;
    fixture.append_amounts("a", "1k").await;
    let reply = fixture.run_command("deploy bank narrow.wat", "").await;
    assert!(reply.status == 0 && reply.stderr.contains("1 not processed yet"), "{reply:?}");
    fixture.run_checked("deploy bank wide.wat --canary-key a").await;
    fixture.run_checked("resume bank").await;
    assert_eq!(fixture.fetch_last_output("a").await, "1k");

    let reply = fixture.run_command("deploy bank trapping.wat", "").await;
    reply.assert_command_failure("pass --allow-state-change (");
    fixture.run_checked("rollback bank").await;
    fixture.append_amounts("a", "2").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([2, "state_change"]));
    // The workload bypasses the deployment at which it paused.
    fixture.write_file("wider.wat", build_module("0--", 9));
    fixture.run_checked("deploy bank wider.wat").await;
    assert_eq!(fixture.fetch_last_output("a").await, "2k-");
    fixture.run_checked("verify bank").await;
}

#[tokio::test]
async fn the_dry_run_crosses_deployments_and_a_state_change_allows_no_trap() {
    let fixture = Fixture::start_narrow_bank().await;
    fixture.append_and_wait("a", "111 111 111").await;
    fixture.append_and_wait("b", "1").await;
    fixture.write_file("harmless.wat", build_module("0", 8));
    fixture.run_checked("deploy bank harmless.wat").await;
    fixture.append_and_wait("a", "2").await;

    let reply = fixture.run_command("deploy bank trapping.wat --dry-run --json", "").await;
    let report: Value = serde_json::from_str(&reply.text).unwrap();
    assert_eq!((reply.status, &report["input_count"]), (1, &json!(5)));
    assert_eq!(report["new_faults"].as_array().unwrap().len(), 3);
    let reply = fixture.run_command("deploy bank trapping.wat --dry-run --inputs 1", "").await;
    assert!(reply.status == 0 && reply.stderr.contains("omitted 3 of 5 inputs"), "{reply:?}");

    let reply = fixture.run_command("deploy bank trapping.wat --allow-state-change", "").await;
    reply.assert_command_failure("pass --allow-new-traps");
    fixture.run_checked("deploy bank trapping.wat --canary-key b").await;
    let reply = fixture.send("POST /v1/apps/bank/promote", "").await;
    reply.assert_error(409, "state_change", "a: input 0 would fail");
    let report = fixture.send("POST /v1/apps/bank/promote?allow_new_traps=true", "").await;
    assert_eq!(report.parse_json()["allows_state_change"], false);
}

#[tokio::test]
async fn the_forecast_includes_the_timers_that_fired_before_a_pause() {
    // Timer 1 writes the second field, and timer 2 traps.
    let items = r#"(import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
        (func (export "handle_timer") (param i64 i64 i64)
          (if (i64.eq (local.get 0) (i64.const 2)) (then unreachable))
          (i32.store8 (i32.const 1) (i32.const 116)))
        (memory"#;
    let set_timers = "(call $set_timer (i64.const 1) (local.get 2))
        (call $set_timer (i64.const 2) (local.get 2)) (call $emit_state))";
    let module = build_module("0-", 9).replace("(memory", items);
    let fixture = Fixture::start_narrow_bank().await;
    fixture.write_file("timers.wat", module.replace("(call $emit_state))", set_timers));
    fixture.run_checked("deploy bank timers.wat --on-trap pause").await;
    fixture.append_amounts("a", "1").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([1, "trap"]));

    let report = fixture.send("POST /v1/apps/bank/rollback", "").await.parse_json();
    let findings = report["forecast"]["findings"].to_string();
    assert!(findings.contains("1t") && findings.contains("1 timers are pending"), "{report}");
    assert_eq!(fixture.wait_for_pause("a").await, json!([1, "state_change"]));
    fixture.run_checked("deploy bank timers.wat --canary-key a --on-trap reject").await;
    fixture.run_checked("state bank a").await;
    fixture.run_checked("verify bank").await;
}

#[tokio::test]
async fn the_dry_run_reports_a_memory_limit_that_only_the_new_module_exceeds() {
    // Both modules start with 10 of 16 pages, and the new one grows at each input.
    let build_growing_module = |page_count: u32| {
        let growth = format!("(drop (memory.grow (i32.const {page_count}))) (call $emit_state))");
        let module = build_module("0", 9).replace(r#""memory") 1)"#, r#""memory") 10)"#);
        module.replace("(call $emit_state))", &growth)
    };
    let fixture = Fixture::start().await;
    fixture.write_file("old.wat", build_growing_module(0));
    fixture.write_file("new.wat", build_growing_module(100));
    fixture.run_checked("deploy bank old.wat --memory-bytes 1048576").await;
    fixture.append_and_wait("a", "1").await;
    let reply = fixture.run_command("deploy bank new.wat", "").await;
    reply.assert_command_failure("memory limit exceeded");
}

/// The state is `{"it's":{"k":{"a":A,"b":B}}}`, which each input replaces. An import sets the digits at `offsets` to 0.
fn build_json_module(offsets: &[u32]) -> String {
    let resets =
        offsets.iter().map(|offset| format!("(i32.store8 (i32.const {offset}) (i32.const 48))"));
    let module = build_module(&format!("{:28}", r#"{"it's":{}}"#), 99);
    // `query` shows the whole state.
    let module = module.replace("(i32.const 0) (i32.const 1))", "(i32.const 0) (i32.const 28))");
    module.replace(
        "(param i32) (call $read (i32.const 0))",
        &format!("(param i32) (call $read (i32.const 0)) {}", String::from_iter(resets)),
    )
}

#[tokio::test]
async fn a_declared_path_passes_from_a_canary_to_its_promotion_and_not_to_a_rollback() {
    let build_state = |a, b| format!(r#"{{"it's":{{"k":{{"a":{a},"b":{b}}}}}}}"#);
    let (path_a, path_b) = ("/it's/*/a", "/it's/*/b");
    let fixture = Fixture::start().await;
    fixture.write_file("old.wat", build_json_module(&[24]));
    fixture.write_file("new.wat", build_json_module(&[18]));
    fixture.run_checked("deploy bank old.wat").await;
    for key in ["first", "dormant"] {
        fixture.append_and_wait(key, &build_state(1, 2)).await;
    }
    for options in ["", "--dry-run", "--allow-change /it's/*/b --allow-change query:/it's"] {
        let reply = fixture.run_command(format!("deploy bank new.wat {options}").trim(), "").await;
        reply.assert_command_failure(r#"--allow-change "/it's/*/a" (in an API: allow_change)"#);
    }
    let reply = fixture.run_command("deploy bank new.wat --allow-change a", "").await;
    reply.assert_command_failure("expected a JSON Pointer");
    let target = "POST /v1/apps/bank/dry-run?allow_change=/other";
    let report = fixture.send(target, build_json_module(&[18])).await.parse_json();
    assert_eq!(report["required_paths"], json!([path_a]));

    fixture
        .run_checked(&format!("deploy bank new.wat --canary-key first --allow-change {path_a}"))
        .await;
    fixture.run_command("promote bank", "").await.assert_command_failure("--allow-change");
    let target = format!("PUT /v1/apps/bank?canary=1&allow_change={path_a}&allow_change=/other");
    fixture.send(&target, build_json_module(&[18])).await.parse_json();
    let report =
        fixture.send("POST /v1/apps/bank/promote?allow_change=/third", "").await.parse_json();
    assert_eq!(report["allowed_changes"], json!([path_a, "/third"]));
    // The input overwrites the first byte with itself.
    assert_eq!(fixture.append_and_wait("first", "{").await, build_state(0, 2));

    let text = fixture.run_checked("rollback bank").await;
    assert!(text.contains("\n1 workloads will pause"), "{text}");
    assert!(text.contains(r#"`tailfold rollback bank --allow-change "/it's/*/b"`"#), "{text}");
    fixture.append_amounts("first", "{").await;
    assert_eq!(fixture.wait_for_pause("first").await, json!([2, "state_change"]));
    let text = fixture.run_checked("rollback bank --allow-change /other").await;
    assert!(
        text.contains("repeats the previous rollback") && text.contains("\n1 workloads will"),
        "{text}"
    );
    let report =
        fixture.send(&format!("POST /v1/apps/bank/rollback?allow_change={path_b}"), "").await;
    assert_eq!(report.parse_json()["allowed_changes"], json!([path_b, "/other"]));
    assert_eq!(fixture.fetch_last_output("first").await, build_state(0, 0));
    assert_eq!(fixture.append_and_wait("dormant", "{").await, build_state(1, 2));
    assert!(fixture.run_checked("deployments bank").await.contains("allow-change /it's/*/b"));
    fixture.run_checked("verify bank").await;
}
