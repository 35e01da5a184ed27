//! Past states, upgrades and retention over HTTP.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;

use super::fixture::{ECHO_MODULE, Fixture, WORKLOAD};
use crate::support::wait_until;

#[tokio::test]
async fn answers_for_past_states_and_explains_them() {
    let fixture = Fixture::start().await;
    let get_state = async |query: &str| fixture.get(&format!("{WORKLOAD}/state?{query}")).await;
    let time = fixture.append("a").await["timestamp"].as_str().unwrap().to_owned();
    fixture.wait_until_processed().await;
    let first = get_state("").await.parse_json();
    assert_eq!((&first["offset"], &first["state"]), (&json!(1), &json!({"count": 1})));
    fixture.append("!").await;
    fixture.append("b").await;
    fixture.wait_until_processed().await;
    let initial = get_state("offset=0").await.parse_json();
    assert_eq!((&initial["offset"], &initial["state"]), (&json!(0), &json!({"count": 0})));
    assert_eq!(get_state("offset=1").await.parse_json(), first);
    let mut first_at_time = first.clone();
    first_at_time["time"] = json!(time);
    assert_eq!(get_state(&format!("time={time}")).await.parse_json(), first_at_time);
    assert_eq!(get_state("offset=2").await.parse_json()["digest"], first["digest"]);

    let refusal = fixture.get(&format!("{WORKLOAD}/explain?offset=3")).await;
    refusal.assert_error(416, "out_of_range", "input 3 has not been processed");
    get_state("offset=4").await.assert_error(416, "out_of_range", "0 to 3");
    get_state(&format!("time={}-01-01T00:00:00+01:00", crate::support::get_future_year()))
        .await
        .assert_error(416, "out_of_range", "valid range");
    get_state("time=2001-01-01T00:00:00Z").await.assert_error(410, "before_horizon", "valid range");
    get_state("time=2027-01-07%2010:31").await.assert_error(400, "invalid_request", "no time zone");
    get_state(&format!("offset=1&time={time}")).await.assert_error(
        400,
        "invalid_request",
        "not both",
    );

    let explanation = fixture.get(&format!("{WORKLOAD}/explain?from={time}")).await.parse_json();
    assert!(
        explanation["inputs"][0]["outputs"][0]["rejected"]["reason"].is_string(),
        "{explanation}"
    );
    assert_eq!(
        explanation["inputs"][1]["changes"],
        json!([{"path": "/count", "before": 1, "after": 2}])
    );
    for path in [WORKLOAD, "/v1/apps/echo"] {
        let verification = fixture.get(&format!("{path}/verify")).await.parse_json();
        assert_eq!(
            (&verification["input_count"], &verification["mismatches"]),
            (&json!(3), &json!([]))
        );
    }
    let export =
        fixture.build_request(&format!("GET {WORKLOAD}/export?from=1")).send().await.unwrap();
    let runtime = tailfold_runtime::Runtime::new(Default::default()).unwrap();
    let verified =
        tailfold_audit::verify_export(&runtime, &*export.bytes().await.unwrap()).unwrap();
    assert_eq!((verified.from_offset.0, verified.to_offset.0), (1, 3));
    fixture.get(&format!("{WORKLOAD}/export?to=9")).await.assert_error(
        416,
        "out_of_range",
        "0 to 3",
    );
}

#[tokio::test]
async fn state_at_a_time_before_the_first_input_never_changes() {
    let fixture = Fixture::start().await;
    let get_state = async |query: &str| fixture.get(&format!("{WORKLOAD}/state?{query}")).await;
    let mut queries = Vec::new();
    for deployment in 1..=2 {
        queries.push(format!("time={:.6}", jiff::Timestamp::now()));
        let module = ECHO_MODULE.replace("count\\\"", &format!("coun{deployment}\\\""));
        fixture.send("PUT /v1/apps/echo", module).await.parse_json();
    }
    queries.push("offset=0".into());
    for _ in 0..2 {
        fixture.append("a").await;
        for ((query, field), deployment) in queries.iter().zip(["count", "coun1", "coun2"]).zip(1..)
        {
            let report = get_state(query).await.parse_json();
            assert_eq!(
                [&report["offset"], &report["deployment"], &report["state"]],
                [&json!(0), &json!(deployment), &json!({field: 0})],
                "{query}"
            );
        }
    }
}

#[tokio::test]
async fn key_without_inputs_has_no_state() {
    let fixture = Fixture::start().await;
    let time = fixture.append("a").await["timestamp"].as_str().unwrap().to_owned();
    for resource in ["state", "state?offset=0", &format!("state?time={time}"), "explain", "export"]
    {
        let reply = fixture.get(&format!("/v1/apps/echo/workloads/m2/{resource}")).await;
        reply.assert_error(404, "not_found", "workload \"m2\"");
    }
    for command in ["state echo m2", "explain echo m2", "export echo m2 m2.tfx"] {
        let reply = fixture.run_command(command, "").await;
        reply.assert_command_failure("workload \"m2\"");
        assert_eq!(reply.text, "", "{command}");
    }
}

#[tokio::test]
async fn refuses_an_ambiguous_date_and_names_each_resolved_time() {
    let fixture = Fixture::start().await;
    let time = fixture.append("a").await["timestamp"].as_str().unwrap().to_owned();
    let (date, refusal) = (&time[..10], "no time of day");
    for path in [
        "workloads/m1/state?time",
        "states?time",
        "workloads/m1/explain?to",
        "workloads/m1/export?to",
    ] {
        let reply = fixture.get(&format!("/v1/apps/echo/{path}={date}&timezone=UTC")).await;
        reply.assert_error(400, "invalid_request", refusal);
    }
    for command in [
        "state echo m1 --time",
        "states echo --time",
        "explain echo m1 --to",
        "export echo m1 m1.tfx --to",
    ] {
        let reply = fixture.run_command(&format!("{command} {date} --timezone UTC"), "").await;
        reply.assert_command_failure(refusal);
        let local_time = time.trim_end_matches('Z');
        let reply =
            fixture.run_command(&format!("{command} {local_time} --timezone UTC"), "").await;
        assert!(format!("{}{}", reply.get_text(), reply.stderr).contains(&time), "{reply:?}");
    }

    let path = format!("{WORKLOAD}/explain?from={date}&to={time}&timezone=UTC");
    let explanation = fixture.get(&path).await.parse_json();
    assert!(explanation["from_time"].as_str().unwrap().ends_with("T23:59:59.999999Z"));
    assert_eq!((&explanation["to_time"], &explanation["next_offset"]), (&json!(time), &json!(1)));
    let states = fixture.get(&format!("/v1/apps/echo/states?time={time}&key_prefix=m")).await;
    let [state] = &states.parse_lines()[..] else { panic!("{states:?}") };
    assert_eq!((&state["time"], &state["key_prefix"]), (&json!(time), &json!("m")));
}

#[tokio::test]
async fn upgrade_keeps_limits_and_reports_a_failed_migration() {
    let fixture = Fixture::start().await;
    let deployed =
        fixture.send("PUT /v1/apps/echo?gas_per_input=123456", ECHO_MODULE).await.parse_json();
    assert_eq!(deployed["deployment"], 2);
    fixture.append("a").await;
    fixture.wait_until_processed().await;

    // The module has no `export_state`, so no upgrade can migrate its state.
    let candidate = ECHO_MODULE.replace("(i32.const 33)", "(i32.const 97)");
    let report = fixture.send("POST /v1/apps/echo/dry-run", candidate.clone()).await.parse_json();
    assert_eq!(report["failed_migrations"][0]["key"], "m1", "{report}");
    fixture.write_file("candidate.wat", candidate);
    let reply = fixture.run_command("deploy echo candidate.wat --dry-run --json", "").await;
    reply.assert_command_failure("1 migrations would fail");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&reply.text).unwrap(), report);
    fixture.write_file("echo.wat", ECHO_MODULE);
    fixture.run_command("deploy echo echo.wat --dry-run", "").await.get_text();

    let deployed = fixture
        .run_command("deploy echo candidate.wat --allow-state-change --json", "")
        .await
        .parse_json();
    assert_eq!(
        (&deployed["deployment"], &deployed["limits"]["gas_per_input"]),
        (&json!(3), &json!(123456))
    );
    fixture.append("a").await;
    fixture.wait_until_processed().await;
    let deployments = fixture.get("/v1/apps/echo/deployments?key=m1").await.parse_json();
    assert!(deployments[2]["migration_failure"].is_string(), "{deployments}");
    assert!(
        fixture
            .run_command("deployments echo m1", "")
            .await
            .get_text()
            .contains("migration failed at input 1")
    );
    assert!(
        fixture
            .run_command("status echo m1", "")
            .await
            .get_text()
            .contains("migration to deployment 3 failed")
    );
}

#[tokio::test]
async fn shortening_the_horizon_needs_confirmation() {
    let fixture = Fixture::start().await;
    fixture.append("a").await;
    fixture.append("b").await;
    fixture.send("PUT /v1/retention", r#"{"audit_horizon":"1s"}"#).await.assert_error(
        400,
        "invalid_request",
        "confirm_deletion",
    );
    fixture.send("PUT /v1/retention", r#"{"idempotency_key_lifetime":"1s"}"#).await.assert_error(
        400,
        "invalid_request",
        "confirm_deletion",
    );
    fixture
        .run_command("retention --audit-horizon 1s", "")
        .await
        .assert_command_failure("--confirm-deletion");
    assert_eq!(fixture.get("/v1/retention").await.parse_json()["audit_horizon"], "400d");
    assert_eq!(
        fixture.run_command("retention --audit-horizon 500d --json", "").await.parse_json()["audit_horizon"],
        "500d"
    );

    fixture
        .send("PUT /v1/retention", r#"{"audit_horizon":"1s","confirm_deletion":true}"#)
        .await
        .parse_json();
    let is_refused =
        async || fixture.get(&format!("{WORKLOAD}/state?offset=1")).await.status == 410;
    wait_until("the old state is outside the horizon", is_refused).await.unwrap();
    fixture.wait_until_processed().await;
    assert_eq!(
        fixture.get(&format!("{WORKLOAD}/state")).await.parse_json()["state"],
        json!({"count": 2})
    );
}

#[tokio::test]
async fn explains_changes_of_numbers_that_a_double_cannot_hold() {
    // The state is the last input.
    let module = r#"(module
      (import "tailfold" "read" (func $read (param i32)))
      (import "tailfold" "emit" (func $emit (param i32 i32)))
      (memory (export "memory") 1)
      (global $length (mut i32) (i32.const 0))
      (func (export "apply") (param i32 i64 i64)
        (global.set $length (local.get 0))
        (call $read (i32.const 0)))
      (func (export "query") (param i32) (call $emit (i32.const 0) (global.get $length))))"#;
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/echo", module).await.parse_json();
    fixture.append(r#"{"balance": 20000000000000000000, "holds": []}"#).await;
    fixture
        .append(r#"{"balance": 20000000000000000500, "holds": [{"usd": 1234567890123456.78}]}"#)
        .await;
    fixture.wait_until_processed().await;
    let reply = fixture.get(&format!("{WORKLOAD}/explain?offset=1")).await;
    let expected_changes = concat!(
        r#"[{"path":"/balance","before":20000000000000000000,"after":20000000000000000500},"#,
        r#"{"path":"/holds/0","after":{"usd":1234567890123456.78}}]"#
    );
    assert!(reply.get_text().contains(expected_changes), "{reply:?}");
    let reply = fixture.run_command("explain echo m1 --offset 1", "").await;
    let expected_line = "/balance: 20000000000000000000 -> 20000000000000000500";
    assert!(reply.get_text().contains(expected_line), "{reply:?}");
}

#[tokio::test]
async fn latest_state_reflects_each_acknowledged_append_or_reports_the_lag() {
    let mut fixture = Fixture::start().await;
    let path = format!("{WORKLOAD}/state");
    for input_count in 1..=100 {
        fixture.append("a").await;
        assert_eq!(fixture.get(&path).await.parse_json()["state"]["count"], input_count);
    }
    for agent in fixture.cluster.list_nodes(tailfold_protocol::Role::Agent) {
        fixture.cluster.kill_node(agent).unwrap();
    }
    fixture.append("a").await;
    let (response, command) =
        tokio::join!(fixture.get(&path), fixture.run_command("state echo m1", ""));
    response.assert_error(503, "unavailable", "the workload is behind");
    command.assert_command_failure("needs 101 processed inputs, and only 100");
    assert_eq!(fixture.get(&format!("{path}?offset=100")).await.parse_json()["offset"], 100);
}

#[tokio::test]
async fn skips_the_inputs_that_pass_the_horizon_during_a_search() {
    let fixture = Fixture::start().await;
    let body = json!({"audit_horizon": "2s", "confirm_deletion": true});
    fixture.send("PUT /v1/retention", body.to_string()).await.parse_json();
    let is_done = AtomicBool::new(false);
    let append_inputs = async || {
        while !is_done.load(Ordering::Relaxed) {
            fixture.append("payment").await;
        }
    };
    let search_inputs = async {
        let is_expired = async || fixture.get(&format!("{WORKLOAD}/inputs")).await.status == 410;
        wait_until("the first input expires", is_expired).await.unwrap();
        for _ in 0..100 {
            let reply = fixture.get(&format!("{WORKLOAD}/search?text=absent&related=true")).await;
            assert_eq!(reply.get_text(), "");
        }
        is_done.store(true, Ordering::Relaxed);
    };
    tokio::join!(futures_util::future::join_all((0..8).map(|_| append_inputs())), search_inputs);
}

#[tokio::test]
async fn finds_a_redriven_input_by_its_cause() {
    let fixture = Fixture::start().await;
    fixture.append("!").await;
    fixture.wait_until_processed().await;
    fixture.send("POST /v1/apps/echo/redrive", "").await.parse_json();
    let reply =
        fixture.get(&format!("{WORKLOAD}/search?text=Redrive+of+input+0&related=true")).await;
    assert!(reply.parse_lines().iter().map(|line| &line["offset"]).eq([&json!(1)]), "{reply:?}");
}
