//! `append`, `read`, `subscribe` and `deploy`.

use std::{
    net::Shutdown,
    os::{fd::OwnedFd, unix::net::UnixStream},
    time::Duration,
};

use serde_json::json;
use tailfold_cluster::Signal;
use tailfold_protocol::Role;

use super::fixture::{ECHO_MODULE, Fixture, WORKLOAD};

#[tokio::test]
async fn appends_and_reads_a_file_of_many_batches() {
    let fixture = Fixture::start().await;
    let lines: String = (0..100_000).map(|index| format!("record {index:040}\n")).collect();
    fixture.write_file("records.txt", format!("\u{feff}{}\r\n", lines.replace('\n', "\r\n")));
    for expected_duplicate_count in [0, 100_000] {
        let arguments = "append echo m1 --file records.txt --idempotency-prefix import --json";
        let summary = fixture.run_command(arguments, "").await.parse_json();
        assert_eq!(
            ["saved_count", "duplicate_count", "offset"].map(|field| &summary[field]),
            [100_000, expected_duplicate_count, 99_999]
        );
    }
    assert!(fixture.run_command("read echo m1 --inputs", "").await.get_text() == lines);
    assert!(
        fixture.run_command("read echo m1 --follow --limit 100000", "").await.get_text() == lines
    );
    let printed =
        fixture.run_command("read echo m1 --from 7 --limit 2 --json", "").await.parse_lines();
    assert_eq!(
        printed,
        fixture.get(&format!("{WORKLOAD}/outputs?from=7&limit=2")).await.parse_lines()
    );

    let receipt = fixture.run_command("append echo m1 --data last --json", "").await.parse_json();
    fixture.wait_until_processed().await;
    let arguments = format!("read echo m1 --from {}", receipt["timestamp"].as_str().unwrap());
    assert_eq!(fixture.run_command(&arguments, "").await.get_text(), "last\n");
}

#[tokio::test]
async fn following_from_a_time_omits_the_outputs_of_earlier_waiting_inputs() {
    let mut fixture = Fixture::start().await;
    let agents = fixture.cluster.list_nodes(Role::Agent);
    fixture.cluster.kill_node(agents[1]).unwrap();
    fixture.cluster.signal_node(agents[0], Signal::STOP).unwrap();
    fixture.append("earlier").await;
    let time = fixture.append("later").await["timestamp"].as_str().unwrap().to_owned();
    let arguments = format!("read echo m1 --follow --limit 1 --from {time}");
    let resume_agent = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fixture.cluster.signal_node(agents[0], Signal::CONT).unwrap();
    };
    let (reply, ()) = tokio::join!(fixture.run_command(&arguments, ""), resume_agent);
    assert_eq!(reply.get_text(), "later\n");
}

#[tokio::test]
async fn reads_records_whose_size_changes_between_pages() {
    let fixture = Fixture::start().await;
    let lines: String = (0..400)
        .map(|index| format!("{index}{}\n", "x".repeat(if index % 100 < 80 { 0 } else { 100_000 })))
        .collect();
    fixture.run_command("append echo m1", &lines).await.get_text();
    assert!(fixture.run_command("read echo m1 --inputs", "").await.get_text() == lines);
}

#[tokio::test]
async fn appends_to_many_workloads_and_resumes_a_subscription() {
    let fixture = Fixture::start().await;
    let records = "{\"merchant\":4711,\"id\":\"a\"}\n{\"merchant\":\"4711\",\"id\":\"a2\"}\n";
    for _ in 0..2 {
        fixture
            .run_command("append echo --key-field merchant --idempotency-field id", records)
            .await
            .get_text();
    }
    let envelopes = format!(
        "{}\n{}",
        json!({"key": "m\u{1b}", "text": "\u{1b}[2J\nx"}),
        json!({"key": "m2", "data": "/wA="})
    );
    fixture.run_command("append echo", &envelopes).await.get_text();
    fixture.wait_until_processed().await;

    let first =
        fixture.run_command("subscribe echo --cursor-file cursor --limit 1 -- cat", "").await;
    let rest =
        fixture.run_command("subscribe echo --cursor-file cursor --no-follow -- cat", "").await;
    let mut lines: Vec<_> = first.get_text().lines().chain(rest.get_text().lines()).collect();
    lines.sort_by_key(|line| line.split_once('\t').unwrap().0);
    let expected_lines = [
        "4711\t{\"merchant\":4711,\"id\":\"a\"}",
        "4711\t{\"merchant\":\"4711\",\"id\":\"a2\"}",
        "m2\tbase64:/wA=",
        "m\\u{1b}\t\\u{1b}[2J\\nx",
    ];
    assert_eq!(lines, expected_lines);
    assert_eq!(
        fixture
            .run_command("subscribe echo --cursor-file cursor --no-follow -- cat", "")
            .await
            .get_text(),
        ""
    );
}

#[tokio::test]
async fn saves_the_cursor_in_the_target_of_a_symbolic_link() {
    let fixture = Fixture::start().await;
    let target = fixture.write_file("target", "");
    std::fs::remove_file(&target).unwrap();
    std::os::unix::fs::symlink("target", target.with_file_name("link")).unwrap();
    for (data, path) in [("a", "link"), ("b", "target"), ("c", "link"), ("d", "target")] {
        fixture.append(data).await;
        fixture.wait_until_processed().await;
        let command = format!("subscribe echo --no-follow --cursor-file {path} -- cat");
        assert_eq!(fixture.run_command(&command, "").await.get_text(), format!("m1\t{data}\n"));
    }
}

#[tokio::test]
async fn saves_the_cursor_in_the_current_target_of_a_linked_directory() {
    let fixture = Fixture::start().await;
    let link = fixture.write_file("file", "").with_file_name("current");
    let switch_link = |name: &str| {
        std::fs::create_dir(link.with_file_name(name)).unwrap();
        std::os::unix::fs::symlink(name, link.with_file_name("next")).unwrap();
        std::fs::rename(link.with_file_name("next"), &link).unwrap();
    };
    switch_link("release-1");
    fixture.run_checked("subscribe echo --no-follow --cursor-file current/cursor -- cat").await;
    let cursor_file = link.join("cursor");
    let first_cursor = std::fs::read(&cursor_file).unwrap();
    let switch_during_run = async {
        fixture.append("a").await;
        crate::support::wait_until("the subscriber has saved a cursor", async || {
            std::fs::read(&cursor_file).unwrap() != first_cursor
        })
        .await?;
        switch_link("release-2");
        fixture.append("b").await;
        crate::support::wait_until("release-2 has a cursor", async || cursor_file.exists()).await
    };
    tokio::select! {
        reply = fixture.run_command("subscribe echo --cursor-file current/cursor -- cat", "") => {
            panic!("the subscriber has exited: {}", reply.stderr)
        }
        result = switch_during_run => result.unwrap(),
    }
}

#[tokio::test]
async fn refuses_a_cursor_of_another_key_prefix() {
    let fixture = Fixture::start().await;
    fixture.append("outside the prefix").await;
    fixture.wait_until_processed().await;
    let arguments = "subscribe echo --cursor-file cursor --no-follow";
    let reply = fixture.run_command(&format!("{arguments} --key-prefix eu- -- cat"), "").await;
    assert_eq!(reply.get_text(), "");
    fixture
        .run_command(&format!("{arguments} -- cat"), "")
        .await
        .assert_command_failure("key prefix");
}

#[tokio::test]
async fn closed_stdout_changes_the_exit_status_only_for_a_lost_token() {
    let mut fixture = Fixture::start().await;
    fixture.append("a").await;
    fixture.wait_until_processed().await;
    fixture.write_file("candidate.wat", ECHO_MODULE.replace("(i32.const 33)", "(i32.const 97)"));
    fixture.cluster.kill_node(fixture.cluster.list_nodes(Role::Log)[0]).unwrap();
    for (arguments, expected_error) in [
        ("append echo m1 --data b", None),
        ("read echo m1 --follow", None),
        ("subscribe echo", None),
        ("subscribe echo --cursor-file cursor -- cat", Some("has not confirmed its batch")),
        ("state echo m1", None),
        ("explain echo m1", None),
        ("completions bash", None),
        ("status", None),
        ("status --check", Some("problems")),
        ("deploy echo candidate.wat --dry-run", Some("1 migrations would fail")),
        ("token create lost --role producer", Some("tailfold token revoke lost")),
    ] {
        // Unlike a dropped pipe end, a shutdown also holds while another test's fork has a copy.
        let (socket, _) = UnixStream::pair().unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        let writer = OwnedFd::from(socket);
        let reply =
            fixture.run_configured_command(arguments, "", |command| command.stdout(writer)).await;
        match expected_error {
            Some(message) => reply.assert_command_failure(message),
            None => assert_eq!((reply.status, &*reply.stderr), (0, ""), "{arguments}"),
        }
    }
    let reply =
        fixture.run_command("subscribe echo --cursor-file cursor --limit 2 -- cat", "").await;
    assert_eq!(reply.get_text(), "m1\ta\nm1\tb\n");
}

#[tokio::test]
async fn reading_an_unknown_key_prints_a_note() {
    let fixture = Fixture::start().await;
    fixture.append("a").await;
    fixture.wait_until_processed().await;
    for command in ["read", "query"] {
        let reply = fixture.run_command(&format!("{command} echo m2"), "").await;
        assert!(reply.status == 0 && reply.stderr.contains("\"m2\" has no"), "{reply:?}");
        let reply = fixture.run_command(&format!("{command} echo m1"), "").await;
        assert!(reply.status == 0 && !reply.stderr.contains("note:"), "{reply:?}");
    }
}

#[tokio::test]
async fn bad_input_names_its_cause_and_what_is_saved() {
    let fixture = Fixture::start().await;
    let oversized = format!("a\n{}\n", "b".repeat((1 << 20) + 1));
    fixture.write_file("wrong.token", "wrong");
    fixture.write_file("oversized.txt", &oversized);
    fixture.write_file(
        "imports.wat",
        r#"(module (import "env" "random" (func)) (memory (export "memory") 1))"#,
    );
    for (arguments, stdin, cause) in [
        (
            "append echo m1 --file oversized.txt",
            "",
            "nothing is saved: oversized.txt, line 2: the record is too large",
        ),
        ("append echo m1 --file missing.txt", "", "cannot open missing.txt"),
        ("append echo m1 --idempotency-key a", "a\nb\n", "--idempotency-prefix"),
        (
            "append echo --key-field merchant",
            "{\"merchant\":1.0}",
            "line 1: field \"merchant\" is 1.0",
        ),
        ("append echo", "{\"type\":\"fee\"}", "without KEY or --key-field"),
        ("append echo --key-field merchant", "{\"merchant\":\"m1 \"}", "with whitespace"),
        ("append missing m1 --data a", "", "unknown application \"missing\""),
        ("deploy echo imports.wat", "", "random"),
        ("deploy echo oversized.txt", "", "cannot deploy oversized.txt"),
        ("read echo m1 --from 2027-01-07T10:31", "", "no time zone"),
        ("retention --audit-horizon 400", "", "a number and a unit"),
        ("status --token-file wrong.token", "", "hint: set TAILFOLD_TOKEN"),
        ("status --cluster missing", "", "tailfold dev"),
    ] {
        fixture.run_command(arguments, stdin).await.assert_command_failure(cause);
    }
    assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], 0);

    // A pipe cannot be checked in advance.
    let reply = fixture.run_command("append echo m1", &oversized).await;
    reply.assert_command_failure("this line and all later ones are not saved");
    assert!(reply.text.starts_with("Saved at offset 0"), "{reply:?}");
    fixture.run_command("append echo m1 --data a --idempotency-key k", "").await.get_text();
    fixture
        .run_command("append echo m1 --data b --idempotency-key k", "")
        .await
        .assert_command_failure("another payload");
}
