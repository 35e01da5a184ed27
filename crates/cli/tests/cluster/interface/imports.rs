//! The import of a history with its original times.

use std::time::Duration;

use base64::prelude::*;
use serde_json::Value;
use tailfold_client::{Client, ImportSource, RecordSlice};
use tailfold_protocol::{Error, Timestamp, import::ImportRecord};
use tailfold_transfer_guest::payouts::{
    BANK_KEY, Payout, build_source, format_input, format_state,
};
use tailfold_transport::Clock;

use super::{
    fixture::{ECHO_MODULE, Fixture, Reply},
    kafka::{
        consumers::fetch_records,
        support::{Peer, SHARD_COUNT},
    },
};
use crate::support::wait_until;

const DAY_US: i64 = 86_400_000_000;
const FIELDS: &str = "--key-field key --time-field at";

fn get_past_time(day_count: i64) -> i64 {
    Clock::read_system_time().0 - day_count * DAY_US
}

fn format_lines(records: &[(&str, i64)]) -> String {
    records.iter().map(|(key, time_us)| format_input('p', 0, key, *time_us) + "\n").collect()
}

impl Fixture {
    async fn start_import(module: &str) -> Self {
        let fixture = Self::start().await;
        fixture.write_file("old.wat", module);
        fixture.run_command("deploy old old.wat --import", "").await.get_text();
        fixture
    }

    async fn import_lines(&self, lines: &str) -> Reply {
        self.run_command(&format!("import old --file - {FIELDS} --json"), lines).await
    }

    async fn fetch_import_report(&self) -> Value {
        self.get("/v1/status").await.parse_json()["applications"][1]["health"]["import"].take()
    }

    /// Returns the sorted payouts of a subscription, and whether each is marked as imported.
    async fn list_payouts(&self, options: &str) -> Vec<(Payout, bool)> {
        let lines = self
            .run_command(&format!("subscribe old --no-follow --json {options}"), "")
            .await
            .parse_lines();
        let decode = |line: &Value| {
            Some((
                Payout::decode(&BASE64_STANDARD.decode(line["data"].as_str()?).unwrap()),
                line["imported"] == true,
            ))
        };
        let mut payouts = Vec::from_iter(lines.iter().filter_map(decode));
        payouts.sort();
        payouts
    }
}

#[tokio::test]
async fn audits_go_by_the_original_times_once_the_import_is_finished() {
    let fixture = Fixture::start_import(&build_source("old", false)).await;
    let times = [500, 300, 200, 100].map(get_past_time);
    let due_us = times[3] + DAY_US;
    let lines = format_lines(&[("a", times[0]), ("a", times[1]), ("b", times[0]), ("a", times[2])])
        + &format_input('p', due_us, "a", times[3]);
    // The same records as a Windows program saves them.
    let saved = format!("\u{feff}{}\r\n\r\n", lines.replace('\n', "\r\n"));
    assert_eq!(fixture.import_lines(&lines).await.parse_json()["skipped_count"], 0);
    assert_eq!(fixture.import_lines(&saved).await.parse_json()["skipped_count"], 5);
    let reply = fixture.send("POST /v1/apps/old/import?key_field=key&time_field=at", saved).await;
    assert_eq!(reply.parse_json()["skipped_count"], 5);

    let [expired, first, second, _] = times.map(Timestamp);
    for command in [
        format!("state old a --time {second}"),
        format!("states old --time {second}"),
        "append old a".into(),
    ] {
        fixture
            .run_command(&command, "live\n")
            .await
            .assert_command_failure("until `tailfold import old --finish`");
    }
    let report = fixture.run_command("import old --finish --json", "").await.parse_json();
    assert_eq!(fixture.send("POST /v1/apps/old/import/finish", "").await.parse_json(), report);
    fixture.import_lines(&lines).await.assert_command_failure("is finished");
    fixture
        .run_command("deploy old old.wat --import", "")
        .await
        .assert_command_failure("already accepts live inputs");
    fixture
        .run_command("import echo --finish", "")
        .await
        .assert_command_failure("not deployed with --import");
    fixture.run_command("append old a --wait", &format_input('P', 0, "a", 0)).await.get_text();

    for (time, count) in [(Timestamp(second.0 - 1), 2), (second, 3)] {
        let state = fixture
            .run_command(&format!("state old a --time {time} --json"), "")
            .await
            .parse_json();
        assert_eq!(state["state"].to_string(), format_state(times[..count].iter().copied()));
    }
    assert_eq!(
        fixture.run_command(&format!("states old --time {first}"), "").await.parse_lines().len(),
        2
    );
    fixture
        .run_command(&format!("state old a --time {expired}"), "")
        .await
        .assert_command_failure("before the audit horizon");
    let period = format!("--from {first} --to {}", Timestamp(due_us));
    let explanation =
        fixture.run_command(&format!("explain old a {period} --json"), "").await.parse_json();
    let inputs = explanation["inputs"].as_array().unwrap();
    let timestamps =
        Vec::from_iter(inputs.iter().map(|input| input["timestamp"].as_str().unwrap()));
    assert_eq!(timestamps, [times[2], times[3], due_us].map(|time| Timestamp(time).to_string()));
    assert!(inputs.iter().all(|input| input["imported_at"].is_string()), "{explanation}");
    let tokens = Value::from_iter(inputs.iter().map(|input| input["token"].clone()));
    assert_eq!(tokens, serde_json::json!(["admin", "admin", null]), "the last input is a timer");
    for command in [
        format!("export old a {period} a.export"),
        "verify --file a.export".into(),
        "verify old".into(),
    ] {
        fixture.run_command(&command, "").await.get_text();
    }
    fixture.write_file(
        "other.wat",
        build_source("old", false)
            .replace("(i64.const 8)) (local.get $time))", "(i64.const 8)) (i64.const 1))"),
    );
    let differences =
        fixture.run_command(&format!("backtest old other.wat {period}"), "").await.parse_lines();
    let marks = Vec::from_iter(
        differences
            .iter()
            .map(|line| (line["is_closing_timer"] == true, line["is_imported"] == true)),
    );
    assert_eq!(marks, [(true, true)], "{differences:?}");
    let inputs = fixture.run_command("read old a --inputs --json", "").await.parse_lines();
    let marks = Vec::from_iter(
        inputs.iter().map(|input| (input["offset"].as_u64().unwrap(), input["imported"] == true)),
    );
    assert_eq!(marks, [(1, true), (2, true), (3, true), (4, true), (5, false)]);
}

#[tokio::test]
async fn no_consumer_receives_a_payout_of_the_old_system_unless_it_asks() {
    let fixture = Fixture::start_import(&build_source("old", true)).await;
    let (time_us, cutover_us) = (get_past_time(100), get_past_time(10));
    let mut inputs = vec![
        ('p', time_us),
        ('t', time_us + 1),
        ('f', time_us + 2),
        ('p', cutover_us),
        ('p', cutover_us + 1),
        ('t', cutover_us + 2),
    ];
    let lines: String = inputs
        .iter()
        .map(|(kind, due_us)| format_input(*kind, *due_us, "a", time_us) + "\n")
        .collect();
    fixture.import_lines(&lines).await.parse_json();
    let finish = async |time_us| {
        fixture
            .run_command(&format!("import old --finish --cutover-time {}", Timestamp(time_us)), "")
            .await
    };
    finish(time_us - 1).await.assert_command_failure("precedes the latest imported record");
    finish(get_past_time(-1)).await.assert_command_failure("in the future");
    finish(cutover_us).await.get_text();
    inputs.push(('P', time_us));
    fixture
        .run_command("append old a --wait", &format_input('P', time_us, "a", 0))
        .await
        .get_text();
    fixture.send("PUT /v1/apps/old", build_source("old", false)).await.parse_json();

    let expected =
        inputs.iter().flat_map(|(kind, due_us)| Payout::list_expected(*kind, *due_us, cutover_us));
    let mut expected =
        Vec::from_iter(expected.map(|payout| (payout, payout.is_imported(cutover_us))));
    expected.sort();
    let is_complete = async || {
        fixture.run_command("redrive old", "").await.get_text();
        fixture.list_payouts("--include-imported").await.len() >= expected.len()
    };
    wait_until("every payout is made", is_complete).await.unwrap();
    assert_eq!(fixture.list_payouts("--include-imported").await, expected);
    expected.retain(|(_, is_imported)| !is_imported);
    assert_eq!(fixture.list_payouts("").await, expected);

    let (mut peer, mut consumed) =
        (Peer::connect_as(&fixture, "consumer --role consumer").await, Vec::new());
    for partition in 0..SHARD_COUNT {
        let mut offset = 0;
        while let records =
            fetch_records(&mut peer, "old.outputs", (partition, offset)).await.unwrap()
            && let Some(last) = records.last()
        {
            offset = last.offset + 1;
            let values = records
                .iter()
                .filter_map(|record| record.value.as_ref().filter(|value| value.len() == 24));
            consumed.extend(values.map(|value| (Payout::decode(value), false)));
        }
    }
    consumed.sort();
    assert_eq!(consumed, expected);
    let outputs = fixture.get("/v1/apps/old/workloads/a/outputs").await.parse_lines();
    let first_live = outputs.iter().find(|output| output["imported"].is_null()).unwrap();
    assert_eq!(outputs[0]["imported"], true);
    assert_eq!(
        fixture.get("/v1/apps/old/workloads/a/outputs?follow=true&limit=1").await.parse_json(),
        *first_live
    );
    assert_eq!(
        fixture.run_command("read old a --follow --limit 1 --json", "").await.parse_json(),
        *first_live
    );
}

/// An input starts three installments at intervals of 40 days, each of which emits its time. An input of over 50 bytes
/// does nothing. With the defect, a shorter one of over 36 bytes traps, and so does each timer.
fn build_installment_source(has_defect: bool) -> String {
    let (has_defect, interval_us) = (u8::from(has_defect), 40 * DAY_US);
    format!(
        r#"(module
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
        (memory (export "memory") 1)
        (func $pay (param $id i64) (param $time i64)
          (i64.store (i32.const 0) (local.get $time))
          (i64.store (i32.const 8) (i64.const -1))
          (call $emit (i32.const 0) (i32.const 16))
          (if (i64.lt_u (local.get $id) (i64.const 3)) (then
            (call $set_timer (i64.add (local.get $id) (i64.const 1)) (i64.add (local.get $time) (i64.const {interval_us}))))))
        (func (export "apply") (param $length i32) (param i64) (param $time i64)
          (if (i32.gt_u (local.get $length) (i32.const 50)) (then (return)))
          (if (i32.and (i32.const {has_defect}) (i32.gt_u (local.get $length) (i32.const 36))) (then unreachable))
          (call $pay (i64.const 0) (local.get $time)))
        (func (export "handle_timer") (param $id i64) (param i64) (param $time i64)
          (if (i32.const {has_defect}) (then unreachable))
          (call $pay (local.get $id) (local.get $time)))
        (func (export "export_state"))
        (func (export "import_state") (param i32)))"#
    )
}

#[tokio::test]
async fn a_redrive_sets_the_timers_that_its_imported_original_would_have_set() {
    let fixture = Fixture::start_import(&build_installment_source(true)).await;
    let start_us = get_past_time(130);
    let get_time = |day_count: i64| start_us + day_count * DAY_US;
    let keys = ["a", "b", "input_a", "input_b"];
    for key in keys {
        let (first, last) = (get_time(0), get_time(90));
        let lines = format!(
            "{{\"key\":\"{key}\",\"at\":{first}}}\n{{\"key\":\"{key}\",\"at\":{last},\"type\":\"no_installments\"}}"
        );
        fixture.import_lines(&lines).await.parse_json();
    }
    let redrive_keys = async |suffix| {
        for key in keys.iter().filter(|key| key.ends_with(suffix)) {
            fixture.wait_until_processed().await;
            fixture.run_checked(&format!("redrive old {key}")).await;
        }
    };
    // The copies of this redrive fault again.
    redrive_keys('b').await;
    fixture.wait_until_processed().await;
    fixture.send("PUT /v1/apps/old", build_installment_source(false)).await.parse_json();
    redrive_keys('a').await;
    let cutover_time = Timestamp(get_time(100));
    fixture.run_checked(&format!("import old --finish --cutover-time {cutover_time}")).await;
    redrive_keys('b').await;

    let expected =
        [(0, true), (40, true), (80, true), (120, false)].map(|(day, mark)| (get_time(day), mark));
    for key in keys {
        let list_payouts = async || {
            let outputs = fixture.get(&format!("/v1/apps/old/workloads/{key}/outputs")).await;
            Vec::from_iter(outputs.parse_lines().iter().filter_map(|line| {
                let data = BASE64_STANDARD.decode(line["data"].as_str()?).unwrap();
                Some((i64::from_le_bytes(data[..8].try_into().unwrap()), line["imported"] == true))
            }))
        };
        let has_ended = async || {
            let payouts = list_payouts().await;
            payouts.len() >= expected.len()
                || (!payouts.is_empty() && !expected.starts_with(&payouts))
        };
        wait_until("the last installment is paid", has_ended).await.unwrap();
        assert_eq!(list_payouts().await, expected, "key {key}");
        fixture.run_checked(&format!("export old {key} {key}.export")).await;
        fixture.run_checked(&format!("verify --file {key}.export")).await;
    }
    fixture.run_checked("verify old").await;
}

#[tokio::test]
async fn names_the_line_of_an_invalid_record_and_saves_nothing_of_its_file() {
    let fixture = Fixture::start_import(ECHO_MODULE).await;
    let time_us = get_past_time(100);
    let first_file = format_lines(&[("a", time_us)]);
    fixture.import_lines(&first_file).await.parse_json();
    for (last_line, expected) in [
        (format_lines(&[("b", time_us - 1)]), "which line 1 has for key"),
        (format_lines(&[("a", time_us - 1)]), "which an earlier file has stored"),
        (format_lines(&[("a", time_us)]), "the same record"),
        (format_lines(&[("c", get_past_time(-1))]), "is in the future"),
        (r#"{"key":"c","at":"2026-03-01 10:31"}"#.into(), "no time zone"),
        (r#"{"key":"c"}"#.into(), "no field"),
        (r#"{"key":"c","#.into(), "JSON"),
    ] {
        let lines = format_lines(&[("b", time_us)]) + "\n" + &last_line;
        let reply = fixture.import_lines(&lines).await;
        reply.assert_command_failure("line 3: ");
        reply.assert_command_failure(expected);
        let reply =
            fixture.send("POST /v1/apps/old/import?key_field=key&time_field=at", lines).await;
        reply.assert_error(400, "invalid_request", "line 3: ");
    }
    let reply = fixture
        .run_command("import old --file - --key-field kind --time-field at", &first_file)
        .await;
    reply.assert_command_failure("with other keys or times");

    let token = super::kafka::support::create_token(&fixture, "producer --role producer").await;
    fixture.write_file("token", &token);
    for action in [&format!("--file - {FIELDS}"), "--finish", "--abandon 1"] {
        let reply = fixture
            .run_command(&format!("import old {action} --token-file token"), &first_file)
            .await;
        reply.assert_command_failure("permission denied");
    }
    for path in ["?key_field=key&time_field=at", "/finish", "/abandon?file_id=1"] {
        let request =
            fixture.build_request(&format!("POST /v1/apps/old/import{path}")).build().unwrap();
        let request = reqwest::Client::builder()
            .no_proxy()
            .build()
            .unwrap()
            .post(request.url().clone())
            .bearer_auth(&token);
        Reply::fetch(request).await.assert_error(403, "permission_denied", "Administer");
    }
    let report = fixture.fetch_import_report().await;
    assert_eq!(
        (&report["record_count"], &report["incomplete_files"]),
        (&1.into(), &Value::Array(Vec::new()))
    );
}

#[tokio::test]
async fn refuses_a_file_that_repeats_any_record_at_the_latest_time() {
    let fixture = Fixture::start_import(ECHO_MODULE).await;
    let time_us = get_past_time(100);
    let import_ids = async |ids: &[i64]| {
        let lines = ids.iter().map(|id| format_input('p', *id, "a", time_us) + "\n");
        fixture.import_lines(&String::from_iter(lines)).await
    };
    import_ids(&[1, 2, 2, 3]).await.parse_json();
    import_ids(&[4, 5, 5]).await.parse_json();
    for (ids, line_number) in [([3, 6], 1), ([6, 2], 2), ([5, 6], 1)] {
        let expected = format!("line {line_number}: an earlier file has stored the same record");
        import_ids(&ids).await.assert_command_failure(&expected);
    }
    assert_eq!(fixture.fetch_import_report().await["record_count"], 7);

    // The shard finds an overlap that follows the records of the first pass.
    let reply = import_ids(&Vec::from_iter((6..300).chain([4]))).await;
    reply.assert_command_failure("line 295: an earlier file has stored the same record");
    let report = fixture.fetch_import_report().await;
    let file_id = report["incomplete_files"][0]["file_id"].as_str().unwrap();
    fixture.run_checked(&format!("import old --abandon {file_id}")).await;
    import_ids(&[299]).await.assert_command_failure("an overlap with them cannot be excluded");
    fixture.import_lines(&format_lines(&[("a", time_us + 1)])).await.parse_json();
    assert_eq!(fixture.fetch_import_report().await["record_count"], 7 + 294 + 1);
}

#[tokio::test]
#[should_panic(expected = "a part of the refused file is saved")]
async fn saves_nothing_of_a_file_that_overlaps_after_16_lines_at_one_time() {
    let fixture = Fixture::start_import(ECHO_MODULE).await;
    let time_us = get_past_time(100);
    let format_line = |id| format_input('p', id, "a", time_us) + "\n";
    fixture.import_lines(&format_line(0)).await.parse_json();
    let reply =
        fixture.import_lines(&String::from_iter((1..=16).chain([0]).map(format_line))).await;
    reply.assert_command_failure("line 17: an earlier file has stored the same record");
    let report = fixture.fetch_import_report().await;
    assert_eq!(report["record_count"], 1, "a part of the refused file is saved");
}

#[tokio::test]
async fn a_backtest_names_a_due_timer_that_has_not_fired_and_marks_imported_ones() {
    let module = build_source("old", false);
    let fixture = Fixture::start_import(&module).await;
    fixture.write_file(
        "other.wat",
        module.replace("(i64.const 8)) (local.get $time))", "(i64.const 8)) (i64.const 1))"),
    );
    let time_us = get_past_time(100);
    let import_key = async |key| {
        fixture.import_lines(&format_input('p', time_us + DAY_US, key, time_us)).await.parse_json()
    };
    import_key("processed").await;
    fixture.wait_until_processed().await;
    fixture.run_checked("pause old").await;
    import_key("waiting").await;
    fixture.run_checked("import old --finish").await;
    let [from, to] = [time_us, time_us + DAY_US].map(Timestamp);
    let reply =
        fixture.run_command(&format!("backtest old old.wat --from {from} --to {to}"), "").await;
    reply.assert_command_failure("\"processed\": 1 timers were due by the end");
    reply.assert_command_failure("\"waiting\": the workload is paused");

    fixture.run_checked("resume old").await;
    // The second input fires the timer of the first.
    for due_us in [time_us, 0] {
        let input = format_input('P', due_us, "waiting", 0);
        fixture.run_command("append old waiting --wait", &input).await.get_text();
    }
    let lines = fixture.run_command("backtest old other.wat --key waiting", "").await.parse_lines();
    let outputs = Vec::from_iter(lines.iter().filter(|line| line["type"] == "output"));
    let (live, imported) = outputs.split_last().unwrap();
    assert!(live["is_imported"].is_null(), "{live}");
    assert!(!imported.is_empty() && imported.iter().all(|line| line["is_imported"] == true));
}

#[tokio::test]
async fn a_backtest_stops_a_candidate_whose_timer_repeats_too_often() {
    let module = r#"(module
        (import "tailfold" "emit" (func $emit (param i32 i32)))
        (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
        (memory (export "memory") 1)
        (func $handle_timer (export "handle_timer") (param i64 i64) (param $time i64)
          (call $emit (i32.const 0) (i32.const 10000))
          (call $set_timer (i64.const 1) (i64.add (local.get $time) (i64.const INTERVAL))))
        (func (export "apply") (param i32 i64 i64) (call $handle_timer (i64.const 0) (i64.const 0) (local.get 2))))"#;
    let fixture = Fixture::start_import(&module.replace("INTERVAL", &DAY_US.to_string())).await;
    fixture.write_file("new.wat", module.replace("INTERVAL", &(DAY_US / 1000).to_string()));
    let records = [9, 5].map(|day_count| ("a", get_past_time(day_count)));
    fixture.import_lines(&format_lines(&records)).await.parse_json();
    fixture.run_checked("import old --finish").await;
    for option in [String::new(), format!("--to {}", Timestamp(get_past_time(6)))] {
        let reply = fixture.run_command(&format!("backtest old new.wat {option}"), "").await;
        reply.assert_command_failure("the candidate's timers before input 1 have over");
    }
}

#[tokio::test]
async fn a_message_waits_until_the_import_of_its_receiver_is_finished() {
    let module = build_source("old", false);
    let fixture = Fixture::start_import(&module).await;
    fixture.send("PUT /v1/apps/sender?send_to=old", module).await.parse_json();
    fixture.run_command("append sender a --wait", &format_input('P', 0, "a", 0)).await.get_text();
    let is_reported =
        async || fixture.get("/v1/status").await.text.contains("is importing its history");
    wait_until("the status names the waiting message", is_reported).await.unwrap();
    fixture.import_lines(&format_lines(&[(BANK_KEY, get_past_time(100))])).await.parse_json();
    fixture.run_command("import old --finish", "").await.get_text();
    let expected =
        [(Payout { kind: 'P', deadline_us: 0, is_timer: false, is_at_bank: true }, false)];
    wait_until("the message arrives", async || fixture.list_payouts("").await == expected)
        .await
        .unwrap();
}

/// Fails after `remaining_count` reads.
struct FailingSource<'a> {
    records: RecordSlice<'a>,
    remaining_count: usize,
}

impl ImportSource for FailingSource<'_> {
    fn read_record(&mut self) -> Result<Option<(ImportRecord<'_>, u64)>, Error> {
        self.remaining_count = self
            .remaining_count
            .checked_sub(1)
            .ok_or(Error::Unavailable("the read failed".into()))?;
        self.records.read_record()
    }

    fn rewind_records(&mut self) -> Result<(), Error> {
        self.records.rewind_records()
    }
}

#[tokio::test]
async fn an_interrupted_file_holds_its_keys_and_the_finish_until_it_is_completed_or_abandoned() {
    let fixture = Fixture::start_import(ECHO_MODULE).await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let (app, time_us) = (client.find_application("old").await.unwrap(), get_past_time(100));
    let payloads = Vec::from_iter((0..1000).map(|index| format!("{index:01000}")));
    for key in ["completed", "abandoned"] {
        let records = Vec::from_iter(payloads.iter().map(|data| ImportRecord {
            key,
            original_time: Timestamp(time_us),
            data: data.as_bytes(),
        }));
        let mut source =
            FailingSource { records: RecordSlice::new(&records), remaining_count: 1500 };
        client.import_file(app, "first", &mut source).await.unwrap_err();
        let later_lines = format_lines(&[(key, time_us + 1)]);
        fixture.import_lines(&later_lines).await.assert_command_failure("which is incomplete");
        fixture
            .run_command("import old --finish", "")
            .await
            .assert_command_failure("is not completely imported");
        if key == "completed" {
            let report =
                client.import_file(app, "renamed", &mut RecordSlice::new(&records)).await.unwrap();
            assert!((1..500).contains(&report.skipped_count), "{report:?}");
        } else {
            let id = fixture.fetch_import_report().await["incomplete_files"][0]["file_id"].take();
            // A batch that is still in flight would make the file incomplete again.
            let has_all_batches = async || {
                client.describe_workload(app, key).await.unwrap().unwrap().input_tail.0 > 470
            };
            wait_until("the sent batches are saved", has_all_batches).await.unwrap();
            fixture
                .run_command(&format!("import old --abandon {}", id.as_str().unwrap()), "")
                .await
                .get_text();
        }
        fixture.import_lines(&later_lines).await.parse_json();
    }
    client.with_timeout(Duration::from_secs(30)).finish_import("old", None, None).await.unwrap();
    let inputs = fixture.run_command("read old completed --inputs --limit 1000", "").await;
    assert_eq!(Vec::from_iter(inputs.get_text().lines()), payloads);
    assert_eq!(
        client.describe_workload(app, "completed").await.unwrap().unwrap().input_tail.0,
        1001
    );
}
