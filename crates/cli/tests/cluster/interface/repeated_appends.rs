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
    assert_eq!(append_file(&fixture, "xa xa yb zc xa yd").await.parse_json()["duplicate_count"], 3);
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
    for records in ["xa zb xc", "xa yb zc", "za yb wc", "xa zb"] {
        let reply = append_content(&fixture, &format_keyed_lines(records)).await;
        reply.assert_command_failure("nothing is saved: the input does not start with");
    }
    assert_eq!(fixture.get("/v1/apps/echo/workloads/eu-x").await.parse_json()["input_tail"], 2);
    let reply = append_content(&fixture, &format_keyed_lines("xa yb xc zd")).await;
    assert_eq!(reply.parse_json()["offset"], 0);
    let reply = fixture.run_command(COMMAND, &format_keyed_lines("xa wb xc zd")).await;
    reply.assert_command_failure("nothing from line 1 on is saved: the input does not start with");
    assert_eq!(fixture.get("/v1/apps/echo/workloads/eu-w").await.parse_json()["input_tail"], 0);
}

#[tokio::test]
async fn saves_nothing_after_every_workload_key_has_changed() {
    let fixture = Fixture::start().await;
    // A pipe and a file each record their content.
    fixture.run_command(COMMAND, &format_lines("xa")).await.get_text();
    let message = "the input does not start with the 1 records";
    append_file(&fixture, "ya").await.assert_command_failure(message);
    fixture.run_command(COMMAND, &format_lines("ya zb")).await.assert_command_failure(message);
    assert_eq!(read_inputs(&fixture).await, ["a", "", ""]);
    assert_eq!(append_file(&fixture, "xa xb").await.parse_json()["duplicate_count"], 1);
    assert_eq!(read_inputs(&fixture).await, ["ab", "", ""]);
}

/// Release 0.4 stored no hash for a pipe.
#[tokio::test]
async fn continues_a_run_without_a_stored_hash_only_with_all_of_its_records() {
    let mut fixture = Fixture::start().await;
    append_numbered(&fixture, "x", 1, "ac").await;
    append_numbered(&fixture, "y", 1, "b").await;
    let token = fixture.run_checked("token create importer --role producer --app echo").await;
    let admin_token = std::mem::replace(&mut fixture.token, token.trim().into());
    for (records, workload) in [("xa zb xc", "y"), ("xa yb zc", "x")] {
        let message = format!("--idempotency-prefix saved in workload {workload:?}");
        append_file(&fixture, records).await.assert_command_failure(&message);
        fixture.run_command(COMMAND, &format_lines(records)).await.assert_command_failure(&message);
    }
    // The blank lines end the pipe's first batch between the new record and the last saved one.
    let lines = format_lines("xa zd yb") + &"\n".repeat(2 << 20) + &format_lines("xc");
    assert_eq!(fixture.run_command(COMMAND, &lines).await.parse_json()["duplicate_count"], 3);
    fixture.token = admin_token;
    assert_eq!(read_inputs(&fixture).await, ["ac", "b", "d"]);
}

#[tokio::test]
async fn each_named_workload_and_each_key_prefix_has_its_own_import() {
    let mut fixture = Fixture::start().await;
    for key in ["x", "y"] {
        fixture.run_command(&format!("{COMMAND} {key}"), key).await.get_text();
    }
    append_file(&fixture, "zz").await.get_text();
    assert_eq!(read_inputs(&fixture).await, ["x", "y", "z"]);
    use_prefix_token(&mut fixture).await;
    let reply = append_content(&fixture, r#"{"key":"eu-1","text":"a"}"#).await;
    assert_eq!(reply.parse_json()["saved_count"], 1);
}

#[tokio::test]
async fn concurrent_pipes_save_each_record_once() {
    let fixture = Fixture::start().await;
    let content = format_lines("xa yb").repeat(30_000);
    let run = || fixture.run_command(COMMAND, &content);
    let replies = <[Reply; 3]>::from(tokio::join!(run(), run(), run()));
    assert_eq!(replies.map(|reply| reply.parse_json()["saved_count"].clone()), [60_000; 3]);
    assert!(read_inputs(&fixture).await == ["a".repeat(30_000), "b".repeat(30_000), String::new()]);
}

#[tokio::test]
async fn continues_a_pipe_after_its_invalid_line_is_corrected() {
    let fixture = Fixture::start().await;
    let oversized = format!("xa y{} xc", "b".repeat(2 << 20));
    assert_eq!(fixture.run_command(COMMAND, &format_lines(&oversized)).await.status, 1);
    let summary = fixture.run_command(COMMAND, &format_lines("xa yb xc")).await.parse_json();
    assert_eq!(summary["duplicate_count"], 1);
    assert_eq!(read_inputs(&fixture).await, ["ac", "b", ""]);
}

/// Runs an import of `xa`, 140 records of 1 MB for `z`, and `yb`, which stops within a few batches.
/// Returns its content.
async fn interrupt_large_import(fixture: &Fixture) -> String {
    let large_lines = format_lines(&format!("z{}", "c".repeat(1_000_000))).repeat(140);
    let content = format_lines("xa") + &large_lines + &format_lines("yb");
    fixture.write_file("records.jsonl", &content);
    fixture.run_checked("pause echo").await;
    let command = format!("{COMMAND} --file records.jsonl --wait=1ms");
    assert_eq!(fixture.run_command(&command, "").await.status, 1);
    content
}

async fn fetch_input_tails(fixture: &Fixture) -> Vec<u64> {
    let mut tails = Vec::new();
    for key in ["w", "x", "y", "z"] {
        let workload = fixture.get(&format!("/v1/apps/echo/workloads/{key}")).await.parse_json();
        tails.push(workload["input_tail"].as_u64().unwrap());
    }
    tails
}

#[tokio::test]
async fn continues_a_longer_file_after_another_has_tried_its_prefix() {
    let fixture = Fixture::start().await;
    let content = interrupt_large_import(&fixture).await;
    append_file(&fixture, "wc").await.assert_command_failure("does not start with the 142 records");
    let summary = append_content(&fixture, &(content + &format_lines("xd"))).await.parse_json();
    assert!((1..100).contains(&summary["duplicate_count"].as_u64().unwrap()), "{summary}");
    assert_eq!(fetch_input_tails(&fixture).await, [0, 2, 1, 140]);
}

#[tokio::test]
async fn a_pipe_that_exceeds_its_memory_saves_new_records_only_after_it_has_repeated_the_earlier_run()
 {
    let fixture = Fixture::start().await;
    let content = interrupt_large_import(&fixture).await;
    let (tails, start) =
        (fetch_input_tails(&fixture).await, content.strip_suffix(&format_lines("yb")).unwrap());
    for changed in [start.to_owned(), start.to_owned() + &format_lines("wb")] {
        let reply = fixture.run_command(COMMAND, &changed).await;
        assert_eq!((reply.status, &fetch_input_tails(&fixture).await), (1, &tails));
        assert!(reply.stderr.contains("on is saved: the input does not start"), "{}", reply.stderr);
    }
    fixture.run_command(COMMAND, &(content + &format_lines("yd"))).await.get_text();
    assert_eq!(fetch_input_tails(&fixture).await, [0, 1, 2, 140]);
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
    append_file(&fixture, "xn xa").await.assert_command_failure("its keys have expired");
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
async fn saves_nothing_twice_if_the_keys_expire_after_their_lookup() {
    const RECORD_COUNT: usize = 40;
    let fixture = Fixture::start().await;
    let large_lines = format_lines(&format!("w{}", "c".repeat(600_000))).repeat(RECORD_COUNT);
    // The second run waits for the outputs of `x`, and meanwhile reads only a few batches.
    fixture.run_checked("pause echo x").await;
    let padding = format_lines(&format!("y{}", "a".repeat(600_000))).repeat(2);
    append_content(&fixture, &(padding + &format_lines("xa") + &large_lines)).await.get_text();
    let output_path = fixture.write_file("outputs.jsonl", "");
    let stdout = std::fs::File::create(&output_path).unwrap();
    let expire_and_resume = async {
        let has_output = async || std::fs::metadata(&output_path).unwrap().len() > 0;
        wait_until("the run has passed its check", has_output).await.unwrap();
        expire_keys(&fixture, "w").await;
        fixture.run_checked("resume echo x").await;
    };
    let arguments = format!("{COMMAND} --file records.jsonl --wait=5m");
    let run = fixture.run_configured_command(&arguments, "", |command| command.stdout(stdout));
    let (reply, ()) = tokio::join!(run, expire_and_resume);
    let inputs = fixture.run_command("read echo w --inputs", "").await;
    assert_eq!(inputs.get_text().lines().filter(|line| line.len() > 1).count(), RECORD_COUNT);
    assert!(reply.stderr.contains("its keys have expired"), "{}", reply.stderr);
}
