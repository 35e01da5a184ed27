//! Pauses, skips, faults and redrives.

use serde_json::{Value, json};
use tailfold_protocol::Role;

use super::fixture::Fixture;
use crate::support::wait_until;

/// Each module's name, and how it differs from `account.wat`.
const MODULES: [(&str, &str, &str); 5] = [
    ("account", "FACTOR", "1"),
    ("fixed", "TRAP_LETTER", "0"),
    ("doubling", "FACTOR", "2"),
    ("erasing", "AFTER_IMPORT", "(global.set $balance (i32.const 1000))"),
    ("unexportable", "AFTER_EXPORT", "unreachable"),
];

impl Fixture {
    /// Writes the modules, and deploys `account.wat` as the application `bank`.
    pub async fn start_bank(options: &str) -> Self {
        let fixture = Self::start().await;
        for (name, placeholder, text) in MODULES {
            let defaults = [
                ("FACTOR", "1"),
                ("TRAP_LETTER", "116"),
                ("AFTER_IMPORT", ""),
                ("AFTER_EXPORT", ""),
            ];
            let source = include_str!("account.wat").replace(placeholder, text);
            let source =
                defaults.iter().fold(source, |source, (from, to)| source.replace(from, to));
            fixture.write_file(&format!("{name}.wat"), source);
        }
        fixture.run_checked(&format!("deploy bank account.wat {options}")).await;
        fixture
    }

    pub async fn run_checked(&self, arguments: &str) -> String {
        self.run_command(arguments, "").await.get_text().to_owned()
    }

    pub async fn append_amounts(&self, key: &str, amounts: &str) {
        for amount in amounts.split(' ') {
            self.send(&format!("POST /v1/apps/bank/workloads/{key}/inputs"), amount.to_owned())
                .await
                .parse_json();
        }
    }

    /// Returns the balance after every acknowledged append.
    pub async fn fetch_balance(&self, key: &str) -> u64 {
        let report = self.get(&format!("/v1/apps/bank/workloads/{key}/state")).await.parse_json();
        report["state"].as_u64().unwrap() - 1000
    }

    /// Waits for a pause, and returns its offset and its cause.
    pub async fn wait_for_pause(&self, key: &str) -> Value {
        let path = format!("/v1/apps/bank/workloads/{key}");
        let fetch_pause = async || self.get(&path).await.parse_json()["pause"].take();
        wait_until("the workload pauses", async || !fetch_pause().await.is_null()).await.unwrap();
        let pause = fetch_pause().await;
        json!([pause["offset"], pause["cause"]])
    }

    pub async fn wait_until_healthy(&self) {
        let is_healthy = async || self.run_command("status --check", "").await.status == 0;
        wait_until("the check succeeds", is_healthy).await.unwrap();
    }

    /// Requires `status --check` to fail with `problem`, and the metrics to have `sample`.
    pub async fn assert_problem(&self, problem: &str, sample: &str) {
        // While a busy host delays the log nodes' answers, the check names only those nodes.
        let has_problem = async || {
            let reply = self.run_command("status --check", "").await;
            let has_problem = reply.text.contains(problem);
            let has_silent_node = reply.text.contains("does not answer");
            assert!(reply.status == 1 && (has_problem || has_silent_node), "{reply:?}");
            has_problem
        };
        wait_until(problem, has_problem).await.unwrap();
        let has_sample =
            async || self.get("/metrics").await.get_text().lines().any(|line| line == sample);
        wait_until(sample, has_sample).await.unwrap();
        let are_nodes_healthy =
            async || self.run_command("status --check --nodes-only", "").await.status == 0;
        wait_until("the nodes are healthy", are_nodes_healthy).await.unwrap();
    }
}

#[tokio::test]
async fn a_limit_pauses_until_higher_limits_resume_with_nothing_rejected() {
    let mut fixture = Fixture::start_bank("--gas-per-input 100000").await;
    fixture.append_amounts("a", "1 2l 3").await;
    fixture.append_amounts("b", "9r 5").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([1, "limit"]));
    assert_eq!(fixture.fetch_balance("b").await, 5);
    for resource in ["state", "query"] {
        let reply = fixture.get(&format!("/v1/apps/bank/workloads/a/{resource}")).await;
        reply.assert_error(409, "workload_paused", "offset 1: gas limit exceeded: limit=100000");
    }
    assert_eq!(
        fixture.get("/v1/apps/bank/workloads/a/state?offset=1").await.parse_json()["state"],
        1001
    );
    fixture
        .assert_problem(
            "bank has 1 paused workloads",
            r#"tailfold_app_paused_inputs{app="bank"} 2"#,
        )
        .await;
    assert_eq!(
        fixture.run_command("status --json", "").await.parse_json()["lagging_workloads"],
        json!([])
    );

    for node in [Role::Log, Role::Agent].map(|role| fixture.cluster.list_nodes(role)).concat() {
        fixture.cluster.kill_node(node).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    fixture.cluster.wait_until_serving().unwrap();
    fixture.append_amounts("a", "4").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([1, "limit"]));
    fixture.run_checked("deploy bank account.wat --gas-per-input 100000000").await;
    assert_eq!(fixture.fetch_balance("a").await, 10);
    assert_eq!(fixture.run_checked("read bank a").await, "1001\n1003\n1006\n1010\n");
    fixture.wait_until_healthy().await;
    fixture.run_checked("verify bank").await;
}

#[tokio::test]
async fn a_skipped_input_is_rejected_in_every_replay() {
    let mut fixture = Fixture::start_bank("--on-trap pause").await;
    fixture.append_amounts("a", "1 2t 3").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([1, "trap"]));
    fixture.run_checked("resume bank a --skip-input").await;
    assert_eq!(fixture.fetch_balance("a").await, 4);
    fixture
        .run_command("resume bank a --skip-input", "")
        .await
        .assert_command_failure("it is not paused");
    fixture.send("POST /v1/apps/bank/pause?key=a", "").await.get_text();
    assert_eq!(fixture.get("/v1/apps/bank/workloads/a/query").await.parse_json()["state"], 1004);
    fixture.append_amounts("a", "4 5").await;
    fixture.send("POST /v1/apps/bank/resume?key=a&skip_input=true", "").await.get_text();
    assert_eq!(fixture.fetch_balance("a").await, 9);

    for agent in fixture.cluster.list_nodes(Role::Agent) {
        fixture.cluster.kill_node(agent).unwrap();
    }
    fixture.cluster.start_nodes().unwrap();
    fixture.append_amounts("a", "6t").await;
    assert_eq!(fixture.wait_for_pause("a").await, json!([5, "trap"]));
    fixture.run_checked("deploy bank fixed.wat").await;
    assert_eq!(fixture.fetch_balance("a").await, 15);
    let expected = "1001\nrejected input 1: skipped by an operator: trap: unreachable executed\n\
                    1004\nrejected input 3: skipped by an operator\n1009\n1015\n";
    assert_eq!(fixture.run_checked("read bank a").await, expected);
    for command in
        ["verify bank", "explain bank a --from 0", "export bank a a.tfx", "verify --file a.tfx"]
    {
        fixture.run_checked(command).await;
    }
    assert!(
        fixture
            .run_checked("admin-log")
            .await
            .contains(r#"workload "a" of bank and skipped input 3"#)
    );
}

#[tokio::test]
async fn a_parameter_in_the_body_is_refused_instead_of_ignored() {
    let fixture = Fixture::start().await;
    for target in [
        "POST /v1/apps/echo/pause",
        "POST /v1/apps/echo/resume",
        "POST /v1/apps/echo/promote",
        "POST /v1/apps/echo/rollback",
        "POST /v1/apps/echo/redrive",
        "DELETE /v1/apps/echo/rejections",
        "POST /v1/resume",
        "DELETE /v1/tokens/other",
    ] {
        for body in ["key=a", r#"{"key":"a"}"#] {
            fixture.send(target, body).await.assert_error(400, "invalid_request", "takes no body");
        }
    }
    assert!(!fixture.run_checked("admin-log").await.contains("every workload"));
    fixture.send("POST /v1/apps/echo/pause", "{}").await.get_text();
}

#[tokio::test]
async fn pausing_an_application_holds_present_and_future_keys() {
    let fixture = Fixture::start_bank("").await;
    fixture.append_amounts("a", "1").await;
    assert_eq!(fixture.fetch_balance("a").await, 1);
    fixture.run_checked("pause bank").await;
    for key in ["a", "new"] {
        fixture.append_amounts(key, "2 3").await;
    }
    assert_eq!(fixture.wait_for_pause("a").await, json!([1, "operator"]));
    assert_eq!(fixture.wait_for_pause("new").await, json!([0, "operator"]));
    fixture
        .assert_problem("paused bank, and 4 inputs wait", r#"tailfold_app_paused{app="bank"} 1"#)
        .await;
    fixture.run_checked("resume bank").await;
    assert_eq!([fixture.fetch_balance("a").await, fixture.fetch_balance("new").await], [6, 5]);
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn concurrent_redrives_append_each_faulted_input_once() {
    let fixture = Fixture::start_bank("--on-limit reject --gas-per-input 100000").await;
    fixture.append_amounts("a", "1 2t 9r 3l 4").await;
    fixture.append_amounts("b", "5t").await;
    assert_eq!([fixture.fetch_balance("a").await, fixture.fetch_balance("b").await], [5, 0]);
    let faults = fixture.run_command("rejections bank --json", "").await.parse_lines();
    let summaries =
        faults.iter().map(|fault| json!([fault["key"], fault["input_offset"], fault["kind"]]));
    assert_eq!(
        Value::from_iter(summaries),
        json!([["a", 1, "trap"], ["a", 3, "limit"], ["b", 0, "trap"]])
    );
    assert_eq!(fixture.get("/v1/apps/bank/rejections").await.parse_lines(), faults);
    fixture
        .assert_problem(
            "3 inputs of bank",
            r#"tailfold_app_faults_total{app="bank",kind="trap"} 2"#,
        )
        .await;

    assert_eq!(
        fixture.run_checked("rejections bank b --dismiss").await,
        "Dismissed 1 inputs of 1 workloads.\n"
    );
    let reply =
        fixture.run_command("deploy bank fixed.wat --gas-per-input 100000000 --json", "").await;
    assert_eq!(reply.parse_json()["on_limit"], "reject");
    let redrive_over_http =
        async || fixture.send("POST /v1/apps/bank/redrive?all=true", "").await.parse_json();
    tokio::join!(fixture.run_checked("redrive bank"), redrive_over_http(), redrive_over_http());
    assert_eq!(redrive_over_http().await["input_count"], 0);
    assert_eq!([fixture.fetch_balance("a").await, fixture.fetch_balance("b").await], [10, 0]);
    let inputs = fixture.get("/v1/apps/bank/workloads/a/inputs?from=4").await.parse_lines();
    let originals =
        inputs.iter().map(|input| input["origin"]["redrive"]["original_offset"].clone());
    assert_eq!(Value::from_iter(originals), json!([null, 1, 3]));
    let tokens = inputs.iter().map(|input| json!([input["token"], input["redriven_by"]]));
    assert_eq!(
        Value::from_iter(tokens),
        json!([["admin", null], ["admin", "admin"], ["admin", "admin"]])
    );
    assert!(fixture.run_checked("explain bank a --from 6").await.contains("a redrive of input 3"));
    assert_eq!(fixture.run_checked("rejections bank").await, "");
    fixture.wait_until_healthy().await;
}
