//! Timers that are due while the inputs behind them wait, through the command line and HTTP.

use serde_json::{Value, json};
use tailfold_audit::{Auditor, ScannedState, StateSelection, verify_export};
use tailfold_client::Client;
use tailfold_protocol::text::parse_time;
use tailfold_runtime::{Runtime, RuntimeConfig};

use super::fixture::{Fixture, Reply};
use crate::support::wait_until;

const PATH: &str = "/v1/apps/shop/workloads/a";

fn build_module(is_broken: bool) -> String {
    include_str!("timers.wat").replace("IS_BROKEN", &u8::from(is_broken).to_string())
}

async fn call_workload(fixture: &Fixture, letter: char, query: &str) -> Value {
    let request = fixture.build_request(&format!("POST {PATH}/inputs?{query}"));
    let request = request.header("Idempotency-Key", letter.to_string());
    Reply::fetch(request.body(letter.to_string())).await.parse_json()
}

/// Saves `letters` before an agent sees the first, and returns their receipts.
async fn start_backlog(options: &str, letters: &str) -> (Fixture, Vec<Value>) {
    let (fixture, mut receipts) = (Fixture::start().await, Vec::new());
    fixture.send(&format!("PUT /v1/apps/shop?{options}"), build_module(true)).await.parse_json();
    fixture.run_checked("pause shop").await;
    for letter in letters.chars() {
        receipts.push(call_workload(&fixture, letter, "").await);
    }
    fixture.run_checked("resume shop").await;
    (fixture, receipts)
}

/// Returns the timer id and the text of each output, once all saved inputs are processed.
async fn read_outputs(fixture: &Fixture) -> Value {
    fixture.run_checked("state shop a").await;
    let outputs = fixture.get(&format!("{PATH}/outputs?encoding=text")).await.parse_lines();
    outputs.iter().map(|output| json!([output["timer_id"], output["text"]])).collect()
}

/// Returns the offset, the timer id and the kind of each open fault.
async fn list_faults(fixture: &Fixture) -> Value {
    let faults = fixture.get("/v1/apps/shop/rejections").await.parse_lines();
    let get_fields =
        |fault: &Value| json!([fault["input_offset"], fault["timer_id"], fault["kind"]]);
    faults.iter().map(get_fields).collect()
}

async fn wait_for_pause(fixture: &Fixture, reason_start: &str) {
    let is_paused = async || {
        let reason = &fixture.get(PATH).await.parse_json()["pause"]["reason"];
        reason.as_str().is_some_and(|reason| reason.starts_with(reason_start))
    };
    wait_until("the workload pauses", is_paused).await.unwrap();
}

/// Returns the state one microsecond after the input of `receipt`.
async fn fetch_state_after(fixture: &Fixture, receipt: &Value) -> Value {
    let time: jiff::Timestamp = receipt["timestamp"].as_str().unwrap().parse().unwrap();
    let time = time + jiff::SignedDuration::from_micros(1);
    fixture.get(&format!("{PATH}/state?time={time}")).await.parse_json()
}

async fn verify_history(fixture: &Fixture) {
    for command in ["verify shop", "export shop a a.export", "verify --file a.export"] {
        fixture.run_checked(command).await;
    }
}

#[tokio::test]
async fn a_scan_fires_due_timers_in_a_workload_that_is_upgraded_meanwhile() {
    let (fixture, receipts) = start_backlog("", "ac").await;
    read_outputs(&fixture).await;
    let expected = fetch_state_after(&fixture, &receipts[0]).await;
    assert_eq!(expected["fired_timer_count"], 1);
    let time = parse_time(expected["time"].as_str().unwrap(), None).unwrap();
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("shop").await.unwrap();
    let auditor = Auditor::new(Runtime::new(RuntimeConfig::default()).unwrap());
    let selection = StateSelection { app, key_prefix: "", time, query_argument: b"" };
    let mut scan = auditor.scan_states(&client, selection).await.unwrap();

    fixture.send("PUT /v1/apps/shop", build_module(false)).await.parse_json();
    call_workload(&fixture, 'x', "wait=30s").await;
    let Some(ScannedState::Found(state)) = scan.read_state().await.unwrap() else {
        panic!("the workload has a state at time={time}");
    };
    let actual = serde_json::to_value(&state).unwrap();
    for field in ["fired_timer_count", "state", "digest"] {
        assert_eq!(actual[field], expected[field], "{field}");
    }
}

#[tokio::test]
async fn a_timer_precedes_a_later_input_in_every_view_of_the_history() {
    let (fixture, receipts) = start_backlog("", "ac").await;
    let outputs = &call_workload(&fixture, 'c', "wait=30s&encoding=text").await["outputs"];
    assert_eq!(*outputs, json!([{"offset": 1, "input_offset": 1, "text": "declined"}]));
    assert_eq!(read_outputs(&fixture).await, json!([[1, "expired"], [null, "declined"]]));
    assert_eq!(fixture.get(&format!("{PATH}/query")).await.parse_json()["state"], 1);

    let time = receipts[0]["timestamp"].as_str().unwrap();
    assert_eq!(fixture.get(&format!("{PATH}/state?time={time}")).await.parse_json()["state"], 0);
    let state = fetch_state_after(&fixture, &receipts[0]).await;
    assert_eq!(
        json!([state["offset"], state["fired_timer_count"], state["state"]]),
        json!([1, 1, 1])
    );
    let time = state["time"].as_str().unwrap();
    let states = fixture.get(&format!("/v1/apps/shop/states?time={time}")).await.parse_lines();
    assert_eq!(states[0]["digest"], state["digest"]);

    let explained =
        &fixture.get(&format!("{PATH}/explain?offset=1")).await.parse_json()["inputs"][0];
    let timer = &explained["timers"][0];
    assert_eq!(timer["cause"], json!({"timer": {"timer_id": 1, "deadline": time, "set_by": 0}}));
    assert_eq!(
        json!([timer["handler_time"], timer["outputs"][0]["data"]]),
        json!([time, "expired"])
    );
    assert_eq!(
        json!([explained["outputs"][0]["data"], explained["changes"]]),
        json!(["declined", []])
    );
    assert!(fixture.run_checked("explain shop a").await.contains("timer before input 1"));
    verify_history(&fixture).await;
    fixture.write_file("fixed.wat", build_module(false));
    let report = fixture.run_checked("deploy shop fixed.wat --dry-run").await;
    assert!(report.contains("0 have other outputs"), "{report}");
}

#[tokio::test]
async fn timers_with_more_outputs_than_one_step_precede_one_input() {
    let (fixture, _) = start_backlog("", "rc").await;
    let outputs = &call_workload(&fixture, 'c', "wait=30s&encoding=text").await["outputs"];
    assert_eq!(*outputs, json!([{"offset": 30_000, "input_offset": 1, "text": "captured"}]));
    let last = fixture.get(&format!("{PATH}/outputs?from=29999&limit=1")).await.parse_json();
    assert_eq!(last["timer_id"], u64::MAX);
    let explained =
        &fixture.get(&format!("{PATH}/explain?offset=1")).await.parse_json()["inputs"][0];
    let omitted_count = explained["omitted_timer_count"].as_u64().unwrap_or(0) as usize;
    assert_eq!(explained["timers"].as_array().unwrap().len() + omitted_count, 30_000);
    assert_eq!(explained["outputs"][0]["data"], "captured");
    verify_history(&fixture).await;
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn a_timer_and_the_input_behind_it_are_skipped_and_redriven_separately() {
    let (fixture, receipts) = start_backlog("on_trap=pause", "txc").await;
    wait_for_pause(&fixture, "timer 2, which precedes the input, faulted").await;
    let state = fetch_state_after(&fixture, &receipts[0]).await;
    assert_eq!(state["unfired_timer_count"], 1);
    assert!(fixture.run_checked("status shop a").await.contains("To reject the timer instead"));
    fixture.run_checked("resume shop a --skip-input").await;
    wait_for_pause(&fixture, "trap").await;
    for command in ["redrive shop", "rejections shop --dismiss"] {
        let reply = fixture.run_command(command, "").await;
        assert!(reply.stderr.contains("1 faults of timers stay open"), "{reply:?}");
    }
    assert_eq!(list_faults(&fixture).await, json!([[1, 2, "skip"]]));
    fixture.run_checked("verify shop").await;
    fixture.run_checked("resume shop a --skip-input").await;
    assert_eq!(read_outputs(&fixture).await, json!([[2, null], [null, null], [null, "captured"]]));
    assert_eq!(list_faults(&fixture).await, json!([[1, 2, "skip"], [1, null, "skip"]]));

    fixture.send("PUT /v1/apps/shop", build_module(false)).await.parse_json();
    tokio::join!(fixture.run_checked("redrive shop"), fixture.run_checked("redrive shop"));
    let outputs = read_outputs(&fixture).await;
    assert_eq!(outputs.as_array().unwrap()[3..], [json!([2, "repaired"]), json!([null, "x"])]);
    let outputs = &call_workload(&fixture, 'x', "wait=30s&encoding=text").await["outputs"];
    assert_eq!(outputs[0]["text"], "x");
    verify_history(&fixture).await;
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn a_skip_after_an_operator_s_pause_rejects_the_timer_that_the_next_input_stands_for() {
    let (fixture, _) = start_backlog("", "t").await;
    wait_until("the timer faults", async || list_faults(&fixture).await != json!([]))
        .await
        .unwrap();
    fixture.send("PUT /v1/apps/shop", build_module(false)).await.parse_json();
    for command in ["state shop a", "pause shop a", "redrive shop", "resume shop a --skip-input"] {
        fixture.run_checked(command).await;
    }
    assert_eq!(read_outputs(&fixture).await, json!([[2, null], [2, null]]));
    assert_eq!(list_faults(&fixture).await, json!([[2, 2, "skip"]]));
    fixture.run_checked("redrive shop").await;
    assert_eq!(read_outputs(&fixture).await, json!([[2, null], [2, null], [2, "repaired"]]));
    verify_history(&fixture).await;
    fixture.wait_until_healthy().await;
}

#[tokio::test]
async fn the_dry_run_compares_the_faults_of_each_timer_and_input_separately() {
    let (fixture, _) = start_backlog("", "ec").await;
    assert_eq!(read_outputs(&fixture).await, json!([[3, null], [null, "captured"]]));
    let cancellation = "(call $cancel_timer (i64.const 1))";
    let error = "(call $emit (i32.const 47) (i32.const 17))";
    let cases = [
        // As many rejections as before: the timer succeeds, and the input traps.
        (build_module(false).replace(cancellation, "unreachable"), Some("a: input 1 would fail")),
        // The timer's error becomes a trap.
        (build_module(true).replace(error, "nop"), Some("a: timer 3 before input 1 would fail")),
        // The timer fails as before, and the input is rejected deliberately.
        (build_module(true).replace(cancellation, &format!("{error} unreachable")), None),
    ];
    for (module, finding) in cases {
        fixture.write_file("candidate.wat", module);
        let reply = fixture.run_command("deploy shop candidate.wat --dry-run", "").await;
        match finding {
            Some(finding) => reply.assert_command_failure(finding),
            None => assert_eq!(reply.status, 0, "{reply:?}"),
        }
    }
}

#[tokio::test]
async fn a_deployment_ends_a_timer_s_pause_after_the_timers_that_had_fired() {
    let (fixture, _) = start_backlog("on_trap=pause", "").await;
    fixture.run_checked("pause shop").await;
    // One request gives both inputs one timestamp, so both timers precede the third input.
    fixture.run_command("append shop a", "a\nt\n").await.get_text();
    call_workload(&fixture, 'c', "").await;
    fixture.run_checked("resume shop").await;
    wait_for_pause(&fixture, "timer 2").await;
    fixture.send("PUT /v1/apps/shop", build_module(false)).await.parse_json();
    assert_eq!(
        read_outputs(&fixture).await,
        json!([[1, "expired"], [2, "repaired"], [null, "declined"]])
    );
    verify_history(&fixture).await;
}

#[tokio::test]
async fn a_handler_s_error_is_a_fault_whose_redrive_or_dismissal_leaves_the_input_alone() {
    let (fixture, _) = start_backlog("", "ec").await;
    assert_eq!(read_outputs(&fixture).await, json!([[3, null], [null, "captured"]]));
    assert_eq!(list_faults(&fixture).await, json!([[1, 3, "timer"]]));
    let listing = fixture.run_checked("rejections shop").await;
    assert!(
        listing.contains("timer 3 before input 1: the timer's handler failed: no"),
        "{listing}"
    );

    fixture.run_checked("redrive shop").await;
    assert_eq!(read_outputs(&fixture).await, json!([[3, null], [null, "captured"], [3, null]]));
    let outputs = &call_workload(&fixture, 'c', "wait=30s&encoding=text").await["outputs"];
    assert_eq!(*outputs, json!([{"offset": 1, "input_offset": 1, "text": "captured"}]));
    assert!(fixture.run_checked("rejections shop --dismiss").await.contains("Dismissed 1"));
    assert!(fixture.run_checked("redrive shop --all").await.contains("Redrove 0"));
    assert_eq!(read_outputs(&fixture).await.as_array().unwrap().len(), 3);
    let inputs = fixture.get(&format!("{PATH}/inputs")).await.parse_lines();
    assert!(inputs.iter().any(|input| input["cause"]["dismiss_timers"].is_object()), "{inputs:?}");
    verify_history(&fixture).await;
    fixture.wait_until_healthy().await;
}

/// Lists the position and the output of each input and timer that `explain` has for a period, page by page.
async fn list_transactions(fixture: &Fixture, from: &str, to: &str) -> Vec<Value> {
    let (mut from, mut transactions) = (from.to_owned(), Vec::new());
    loop {
        let page =
            fixture.get(&format!("{PATH}/explain?from={from}&to={to}&limit=1")).await.parse_json();
        for input in page["inputs"].as_array().unwrap() {
            for entry in input["timers"].as_array().into_iter().flatten().chain([input]) {
                let fields =
                    ["offset", "cause", "output_offset", "outputs", "changes", "migrations"];
                transactions.push(fields.map(|field| entry[field].clone()).into());
            }
        }
        if page["next_offset"] == page["to_offset"] {
            return transactions;
        }
        from = page["next_offset"].to_string();
    }
}

#[tokio::test]
async fn a_period_between_two_times_leads_from_one_state_to_the_other() {
    // Each input sets timers for 1, 2 and 3 microseconds later, and the second traps until the upgrade.
    let build_chain_module = |is_broken| {
        let set_timer = |id, delay| {
            format!(
                "(call $set_timer (i64.const {id}) (i64.add (local.get $time) (i64.const {delay})))"
            )
        };
        let original =
            "(call $set_timer (local.get $timer_id) (i64.add (local.get $time) (i64.const 1)))";
        build_module(is_broken)
            .replace(original, &[set_timer(1, 1), set_timer(2, 2), set_timer(4, 3)].concat())
    };
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/shop?on_trap=pause", build_chain_module(true)).await.parse_json();
    fixture.run_checked("pause shop").await;
    let first = call_workload(&fixture, 'a', "").await;
    fixture.send(&format!("POST {PATH}/inputs"), "c").await.parse_json();
    fixture.run_checked("resume shop").await;
    wait_for_pause(&fixture, "timer 2").await;
    let list_times = |receipt: &Value| {
        let time: jiff::Timestamp = receipt["timestamp"].as_str().unwrap().parse().unwrap();
        (-1..4).map(move |delay| format!("{:.6}", time + jiff::SignedDuration::from_micros(delay)))
    };
    let mut times = Vec::from_iter(list_times(&first));
    let text = fixture.run_checked(&format!("export shop a paused.tfx --to {}", times[4])).await;
    assert!(text.contains("includes 1 that") && text.contains("excludes 2 that"), "{text}");
    let text = fixture.run_checked(&format!("explain shop a --to {}", times[4])).await;
    assert!(text.contains("timer before input 1") && text.contains("lacks 2 timers"), "{text}");
    let reply = fixture.run_command(&format!("states shop --time {}", times[4]), "").await;
    assert!(reply.status == 1 && reply.stderr.contains("lacks 2 timers"), "{reply:?}");
    assert!(reply.text.contains(r#""unfired_timer_count":2"#), "{reply:?}");

    // The upgrade takes effect between the skipped timer and the next one.
    fixture.run_checked("resume shop a --skip-input").await;
    wait_for_pause(&fixture, "timer 4").await;
    fixture.send("PUT /v1/apps/shop", build_chain_module(false)).await.parse_json();
    // These timers precede an input that only advances the time.
    times.extend(list_times(&call_workload(&fixture, 'b', "wait=30s").await).skip(2));
    let is_idle = async || fixture.get(PATH).await.parse_json()["output_tail"] == 7;
    wait_until("all timers fire", is_idle).await.unwrap();

    let (first_time, last_time) = (&times[0], times.last().unwrap());
    let all = list_transactions(&fixture, first_time, last_time).await;
    assert_eq!(all.iter().filter(|entry| entry[3] != json!([])).count(), 7, "{all:?}");
    let runtime = Runtime::new(RuntimeConfig::default()).unwrap();
    for (index, to) in times.iter().enumerate() {
        let parts = [
            list_transactions(&fixture, first_time, to).await,
            list_transactions(&fixture, to, last_time).await,
        ];
        assert_eq!(parts.concat(), all, "to={to}");
        let state = fixture.get(&format!("{PATH}/state?time={to}")).await.parse_json();
        for from in &times[..=index] {
            let request = fixture.build_request(&format!("GET {PATH}/export?from={from}&to={to}"));
            let file =
                request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
            let report = json!(verify_export(&runtime, &file[..]).unwrap());
            assert_eq!(
                ["state_digest", "chain_hash", "fired_timer_count", "to_time"]
                    .map(|field| &report[field]),
                ["digest", "chain_hash", "fired_timer_count", "time"].map(|field| &state[field]),
                "from={from}, to={to}"
            );
            let transactions = list_transactions(&fixture, from, to).await;
            let output_count: usize =
                transactions.iter().map(|entry| entry[3].as_array().unwrap().len()).sum();
            assert_eq!(report["output_count"], output_count, "from={from}, to={to}");
        }
    }
    let reply = fixture
        .run_command(&format!("explain shop a --from {} --to {}", times[3], times[2]), "")
        .await;
    reply.assert_command_failure("ends before it starts");
}

#[tokio::test]
async fn redriven_timers_fire_in_the_order_of_their_original_deadlines() {
    // Timer 3 is due before timer 2, and both fault before one input.
    let original =
        "(call $set_timer (local.get $timer_id) (i64.add (local.get $time) (i64.const 1)))";
    let timers = format!(
        "{original} (call $set_timer (i64.const 2) (i64.add (local.get $time) (i64.const 2)))"
    );
    let [broken, fixed] =
        [true, false].map(|is_broken| build_module(is_broken).replace(original, &timers));
    let fixture = Fixture::start().await;
    fixture.send("PUT /v1/apps/shop", broken).await.parse_json();
    call_workload(&fixture, 'e', "wait=30s").await;
    call_workload(&fixture, 'c', "wait=30s").await;
    fixture.send("PUT /v1/apps/shop", fixed).await.parse_json();
    fixture.run_checked("redrive shop").await;
    let expected =
        json!([[3, null], [2, null], [null, "captured"], [3, "repaired"], [2, "repaired"]]);
    assert_eq!(read_outputs(&fixture).await, expected);
}
