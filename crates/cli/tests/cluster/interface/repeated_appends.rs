//! Second runs of `append --idempotency-prefix`. A record `xa` is the payload `a` for workload `x`.

use std::process::Stdio;

use serde_json::json;
use tokio::{io::AsyncWriteExt, net::unix::pipe};

use super::fixture::{Fixture, Reply};
use crate::support::wait_until;

const COMMAND: &str = "append echo --idempotency-prefix import --json";

fn format_lines(records: &str) -> String {
    let format_line =
        |record: &str| format!("{}\n", json!({"key": record[..1], "text": record[1..]}));
    records.split(' ').map(format_line).collect()
}

async fn append_content(fixture: &Fixture, content: &str) -> Reply {
    fixture.write_file("records.jsonl", content);
    fixture.run_command(&format!("{COMMAND} --file records.jsonl"), "").await
}

async fn append_file(fixture: &Fixture, records: &str) -> Reply {
    append_content(fixture, &format_lines(records)).await
}

/// Appends `payloads` to the workload `key` with consecutive keys from `import:first_number`.
async fn append_numbered(fixture: &Fixture, key: &str, first_number: u64, payloads: &str) {
    for (number, payload) in (first_number..).zip(payloads.chars()) {
        let arguments =
            format!("append echo {key} --data {payload} --idempotency-key import:{number}");
        fixture.run_command(&arguments, "").await.get_text();
    }
}

/// Returns the concatenated inputs of the workloads `x`, `y` and `z`.
async fn read_inputs(fixture: &Fixture) -> Vec<String> {
    let mut inputs = Vec::new();
    for key in ["x", "y", "z"] {
        let reply = fixture.run_command(&format!("read echo {key} --inputs"), "").await;
        inputs.push(reply.get_text().replace('\n', ""));
    }
    inputs
}

#[tokio::test]
async fn saves_only_new_records_and_keeps_identical_lines() {
    let mut fixture = Fixture::start().await;
    let producer =
        fixture.run_command("token create importer --role producer --app echo", "").await;
    let admin_token = std::mem::replace(&mut fixture.token, producer.get_text().trim().into());
    append_file(&fixture, "xa xa yb").await.get_text();
    let reformatted = format!("\u{feff}\r\n{}", format_lines("xa xa yb").replace('\n', "\r\n\r\n"));
    assert_eq!(append_content(&fixture, &reformatted).await.parse_json()["duplicate_count"], 3);
    assert_eq!(fixture.run_command(COMMAND, &reformatted).await.parse_json()["duplicate_count"], 3);
    assert_eq!(append_file(&fixture, "zc xa xa xa yb yd").await.parse_json()["duplicate_count"], 3);
    fixture.token = admin_token;
    assert_eq!(read_inputs(&fixture).await, ["aaa", "bd", "c"]);
}

#[tokio::test]
async fn saves_nothing_after_an_inserted_removed_or_changed_line() {
    let fixture = Fixture::start().await;
    append_file(&fixture, "xa xb xc").await.get_text();
    for records in ["yn xa xn xb xc", "yn xa xc", "yn xa xn xc xd", "yn xa xa xb xc"] {
        append_file(&fixture, records)
            .await
            .assert_command_failure("nothing is saved: line 3 differs");
        let reply = fixture.run_command(COMMAND, &format_lines(records)).await;
        reply.assert_command_failure("nothing from line 1 on is saved: line 3 differs");
    }
    // The changed line follows several batches of new records, and stdin is the file.
    let content = format_lines("yn").repeat(200_000) + &format_lines("xn xa xb xc");
    let file = std::fs::File::open(fixture.write_file("large.jsonl", content)).unwrap();
    let reply = fixture.run_configured_command(COMMAND, "", |command| command.stdin(file)).await;
    reply.assert_command_failure("nothing is saved: line 200001 differs");
    assert_eq!(read_inputs(&fixture).await, ["abc", "", ""]);
}

#[tokio::test]
async fn resumes_a_file_that_version_0_1_0_partly_appended() {
    let fixture = Fixture::start().await;
    let records = "xa xa xb xc yd ye zf";
    append_numbered(&fixture, "x", 5, "aa").await;
    append_numbered(&fixture, "y", 3, "de").await;
    for changed in
        ["xa xn xa xb xc zf", "xa xb xc zf", "xa xa zf", "xa xn xb xc zf", "xa xa xb xc xa zf"]
    {
        append_file(&fixture, changed).await.assert_command_failure("nothing is saved");
    }
    fixture.run_command(COMMAND, &format_lines(records)).await.assert_command_failure("0.1.0");
    assert_eq!(read_inputs(&fixture).await, ["aa", "de", ""]);
    for expected_duplicate_count in [4, 7] {
        assert_eq!(
            append_file(&fixture, records).await.parse_json()["duplicate_count"],
            expected_duplicate_count
        );
    }
    assert_eq!(read_inputs(&fixture).await, ["aabc", "de", "f"]);
}

#[tokio::test]
async fn saves_nothing_if_only_the_first_keys_have_expired() {
    let fixture = Fixture::start().await;
    // A record without a key is equivalent to one whose key has expired.
    fixture.run_command("append echo x --data a", "").await.get_text();
    append_numbered(&fixture, "x", 2, "bc").await;
    append_file(&fixture, "xa xb xc").await.assert_command_failure("expired");
    assert_eq!(read_inputs(&fixture).await, ["abc", "", ""]);
}

#[tokio::test]
async fn concurrent_runs_save_each_record_once() {
    let fixture = Fixture::start().await;
    fixture.write_file("records.jsonl", format_lines("xa yb").repeat(50_000));
    let arguments = format!("{COMMAND} --file records.jsonl");
    let delayed_run = async {
        let has_started =
            async || fixture.get("/v1/apps/echo/workloads/x").await.parse_json()["input_tail"] != 0;
        wait_until("a run has saved a record", has_started).await.unwrap();
        fixture.run_command(&arguments, "").await
    };
    let replies = tokio::join!(
        fixture.run_command(&arguments, ""),
        fixture.run_command(&arguments, ""),
        delayed_run
    );
    let replies = <[Reply; 3]>::from(replies);
    let duplicate_counts =
        replies.map(|reply| reply.parse_json()["duplicate_count"].as_u64().unwrap());
    assert_eq!(duplicate_counts.iter().sum::<u64>(), 200_000);
    assert!(read_inputs(&fixture).await == ["a".repeat(50_000), "b".repeat(50_000), String::new()]);
}

#[tokio::test]
async fn concurrent_runs_of_different_files_save_no_line_twice() {
    let fixture = Fixture::start().await;
    let lines: String = (0..20_000).map(|number| format!("{number}\n")).collect();
    let contents = [format!("inserted\n{lines}"), lines];
    fixture.write_file("0.txt", &contents[0]);
    fixture.write_file("1.txt", &contents[1]);
    for key in 0..8 {
        let run = async |index| {
            fixture.run_command(&format!("{COMMAND} {key} --file {index}.txt"), "").await.status
        };
        let (second_status, first_status) = tokio::join!(run(1), run(0));
        assert_eq!(first_status + second_status, 1);
        let saved = fixture.run_command(&format!("read echo {key} --inputs"), "").await;
        assert!(saved.get_text() == contents[usize::from(first_status)], "key={key}");
    }
}

/// Makes later commands use a producer's token for the keys that start with `eu-`.
async fn use_prefix_token(fixture: &mut Fixture) {
    let command = "token create importer --role producer --app echo --key-prefix eu-";
    fixture.token = fixture.run_checked(command).await.trim().into();
}

#[tokio::test]
async fn saves_nothing_after_a_changed_workload_key() {
    let mut fixture = Fixture::start().await;
    use_prefix_token(&mut fixture).await;
    let format_keyed_lines = |records| format_lines(records).replace(r#""key":""#, r#""key":"eu-"#);
    append_content(&fixture, &format_keyed_lines("xa yb xc")).await.get_text();
    for (records, removed_key) in [("xa zb xc", "eu-y"), ("xa yb zc", "eu-x")] {
        let reply = append_content(&fixture, &format_keyed_lines(records)).await;
        reply.assert_command_failure("nothing is saved: the input lacks");
        reply.assert_command_failure(removed_key);
    }
    assert_eq!(fixture.get("/v1/apps/echo/workloads/eu-x").await.parse_json()["input_tail"], 2);
    let reply = append_content(&fixture, &format_keyed_lines("xa yb xc zd")).await;
    assert_eq!(reply.parse_json()["offset"], 0);
    let reply = fixture.run_command(COMMAND, &format_keyed_lines("xa wb xc zd")).await;
    reply.assert_command_failure("nothing from line 1 on is saved: the input lacks");
    reply.assert_command_failure("eu-y");
    assert_eq!(fixture.get("/v1/apps/echo/workloads/eu-w").await.parse_json()["input_tail"], 0);
}

/// A known issue: the second file equals an unrelated one with the same prefix.
#[tokio::test]
#[should_panic(expected = "the line is saved in two workloads")]
async fn saves_nothing_after_every_workload_key_has_changed() {
    let fixture = Fixture::start().await;
    append_file(&fixture, "xa").await.get_text();
    append_file(&fixture, "ya").await;
    assert!(read_inputs(&fixture).await != ["a", "a", ""], "the line is saved in two workloads");
}

#[tokio::test]
async fn a_pipe_saves_its_new_records_once_it_has_repeated_the_saved_ones() {
    let fixture = Fixture::start().await;
    append_file(&fixture, "xa yb").await.get_text();
    // These are several batches.
    let content = format_lines("xa") + &format_lines("zc").repeat(100_000) + &format_lines("yb yd");
    assert_eq!(fixture.run_command(COMMAND, &content).await.parse_json()["duplicate_count"], 2);
    assert!(read_inputs(&fixture).await == ["a".into(), "bd".into(), "c".repeat(100_000)]);
}

#[tokio::test]
async fn continues_an_unchanged_file_whose_prefix_another_has_used() {
    let fixture = Fixture::start().await;
    let command = format!("{COMMAND} --file records.jsonl");
    append_file(&fixture, "yc").await.get_text();
    // The first wait fails, which stops the run within a few batches.
    fixture.run_checked("pause echo").await;
    let record = format!("x{}", "a".repeat(100_000));
    fixture.write_file("records.jsonl", format_lines(&record).repeat(400));
    assert_eq!(fixture.run_command(&format!("{command} --wait=1ms"), "").await.status, 1);
    let summary = fixture.run_command(&command, "").await.parse_json();
    assert!((1..400).contains(&summary["duplicate_count"].as_u64().unwrap()), "{summary}");
    assert_eq!(fixture.get("/v1/apps/echo/workloads/x").await.parse_json()["input_tail"], 400);
}

/// A known issue: the record of `y` looks like a line whose workload key was changed.
#[tokio::test]
#[should_panic(expected = "the input lacks the record")]
async fn continues_a_longer_file_whose_prefix_another_has_used() {
    let fixture = Fixture::start().await;
    for records in ["yc", "xa", "xa xb"] {
        append_file(&fixture, records).await.get_text();
    }
}

#[tokio::test]
async fn saves_nothing_of_a_file_with_a_forbidden_key() {
    let mut fixture = Fixture::start().await;
    use_prefix_token(&mut fixture).await;
    for forbidden_key in ["asia-1", "eu", "us-1"] {
        let keys = ["eu-1", "eu-2", forbidden_key, "eu-3"];
        let lines = keys.map(|key| json!({"key": key, "text": "a"}).to_string());
        fixture.write_file("records.jsonl", lines.join("\n"));
        let reply = fixture.run_command("append echo --file records.jsonl", "").await;
        reply.assert_command_failure("nothing is saved: line 3: permission denied");
    }
}

#[tokio::test]
async fn a_repeated_bulk_call_marks_its_duplicates() {
    let fixture = Fixture::start().await;
    let line = r#"{"key":"x","text":"a","idempotency_key":"p1"}"#;
    for expected in [json!(null), json!(true)] {
        let result = fixture.send("POST /v1/apps/echo/inputs?wait=30s", line).await.parse_json();
        assert_eq!(result["duplicate"], expected);
    }
    let reply = fixture.run_command("append echo --wait --json", line).await;
    assert_eq!(reply.parse_json()["duplicate"], true);
}

#[tokio::test]
async fn a_request_without_a_length_leaves_its_idempotency_key_unused() {
    let fixture = Fixture::start().await;
    let build_request = || {
        let request = fixture.build_request("POST /v1/apps/echo/workloads/x/inputs");
        request.header("Idempotency-Key", "p1")
    };
    let error = Reply::fetch(build_request()).await.assert_error(411, "invalid_request", "Length");
    assert_eq!(error["outcome"], "not_saved");
    assert_eq!(Reply::fetch(build_request().body("a")).await.parse_json()["offset"], 0);
}

/// Returns when the idempotency keys of the workload `key` have expired. It gets the inputs `pp`.
async fn expire_keys(fixture: &Fixture, key: &str) {
    let retention = r#"{"idempotency_key_lifetime":"1s","confirm_deletion":true}"#;
    fixture.send("PUT /v1/retention", retention).await.get_text();
    let request = || fixture.build_request(&format!("POST /v1/apps/echo/workloads/{key}/inputs"));
    // The key of this record expires no earlier than those of the earlier records.
    let append_probe = async || {
        Reply::fetch(request().header("Idempotency-Key", "probe").body("p")).await.parse_json()
    };
    let first_receipt = append_probe().await;
    wait_until("the keys have expired", async || append_probe().await != first_receipt)
        .await
        .unwrap();
}

#[tokio::test]
async fn saves_nothing_after_all_keys_have_expired() {
    let fixture = Fixture::start().await;
    append_file(&fixture, "xa").await.get_text();
    expire_keys(&fixture, "x").await;
    append_file(&fixture, "xa xb").await.assert_command_failure("its keys have expired");
    let reply = fixture.run_command(COMMAND, &format_lines("xa")).await;
    reply.assert_command_failure("its keys have expired");
    assert!(read_inputs(&fixture).await[0] == "app", "the second run saved the file again");
}

#[tokio::test]
async fn refuses_an_empty_prefix() {
    let fixture = Fixture::start().await;
    let reply = fixture.run_command("append echo m1 --idempotency-prefix=", "a\n").await;
    assert_eq!(reply.status, 2);
    assert!(reply.stderr.contains("--idempotency-prefix"), "{}", reply.stderr);
}

#[tokio::test]
async fn saves_nothing_after_the_keys_expire_during_a_pipe() {
    let fixture = Fixture::start().await;
    append_file(&fixture, "xa yb").await.get_text();
    let (mut writer, reader) = pipe::pipe().unwrap();
    let stdin = Stdio::from(reader.into_blocking_fd().unwrap());
    let output_path = fixture.write_file("outputs.jsonl", "");
    let stdout = std::fs::File::create(&output_path).unwrap();
    let write_records = async {
        writer.write_all(format_lines("xa").as_bytes()).await.unwrap();
        wait_until("the first record is repeated", async || {
            std::fs::metadata(&output_path).unwrap().len() > 0
        })
        .await
        .unwrap();
        expire_keys(&fixture, "y").await;
        writer.write_all(format_lines("yb").as_bytes()).await.unwrap();
        drop(writer);
    };
    let arguments = format!("{COMMAND} --wait");
    let run = fixture
        .run_configured_command(&arguments, "", |command| command.stdin(stdin).stdout(stdout));
    let (reply, ()) = tokio::join!(run, write_records);
    assert_eq!(read_inputs(&fixture).await, ["a", "bpp", ""]);
    assert_eq!(reply.status, 1);
    assert!(reply.stderr.contains("its keys have expired"), "{}", reply.stderr);
}

#[tokio::test]
async fn continues_a_pipe_whose_saved_records_are_further_apart_than_it_can_hold() {
    let fixture = Fixture::start().await;
    append_file(&fixture, "xa yb").await.get_text();
    let large_lines = format_lines(&format!("z{}", "c".repeat(1_000_000))).repeat(140);
    let content = format_lines("xa") + &large_lines + &format_lines("yb");
    assert_eq!(fixture.run_command(COMMAND, &content).await.parse_json()["duplicate_count"], 2);
    assert_eq!(fixture.get("/v1/apps/echo/workloads/z").await.parse_json()["input_tail"], 140);
    let content = format_lines("xa xd") + &large_lines;
    let reply = fixture.run_command(COMMAND, &content).await;
    assert_eq!(reply.status, 1);
    assert!(reply.stderr.contains("on is saved: the input lacks"), "{}", reply.stderr);
}

#[tokio::test]
async fn saves_no_changed_workload_key_of_a_pipe_that_exceeds_its_memory() {
    let fixture = Fixture::start().await;
    append_file(&fixture, "xa yb").await.get_text();
    let large_lines = format_lines(&format!("w{}", "c".repeat(1_000_000))).repeat(140);
    let reply = fixture.run_command(COMMAND, &(format_lines("xa zb") + &large_lines)).await;
    assert_eq!(read_inputs(&fixture).await, ["a", "b", ""]);
    assert_eq!(reply.status, 1);
    assert!(reply.stderr.contains("on is saved: the input lacks"), "{}", reply.stderr);
}

#[tokio::test]
async fn saves_nothing_twice_if_the_keys_expire_after_their_lookup() {
    const RECORD_COUNT: usize = 40;
    let fixture = Fixture::start().await;
    let large_lines = format_lines(&format!("w{}", "c".repeat(600_000))).repeat(RECORD_COUNT);
    append_content(&fixture, &large_lines).await.get_text();
    // The run waits for the outputs of its first record, and meanwhile sends only a few batches.
    fixture.run_checked("pause echo x").await;
    fixture.write_file("records.jsonl", format_lines("xa") + &large_lines);
    let expire_and_resume = async {
        wait_until("the run has passed its check", async || read_inputs(&fixture).await[0] == "a")
            .await
            .unwrap();
        expire_keys(&fixture, "w").await;
        fixture.run_checked("resume echo x").await;
    };
    let arguments = format!("{COMMAND} --file records.jsonl --wait=5m");
    let (reply, ()) = tokio::join!(fixture.run_command(&arguments, ""), expire_and_resume);
    let inputs = fixture.run_command("read echo w --inputs", "").await;
    assert_eq!(inputs.get_text().lines().filter(|line| line.len() > 1).count(), RECORD_COUNT);
    assert!(reply.stderr.contains("its keys have expired"), "{}", reply.stderr);
}
