//! Ways to resume or end a subscription that must skip no output.

use std::{collections::BTreeSet, io::ErrorKind, process::Stdio, time::Duration};

use kafka_protocol::{
    ResponseError,
    messages::{
        ListOffsetsRequest, TopicName,
        list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic},
    },
    records::RecordBatchDecoder,
};
use serde_json::{Value, json};
use tailfold_bench::kafka_client::build_fetch_request;
use tailfold_client::Client;
use tailfold_protocol::{NodeId, Role};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    process::Command,
};

use super::{
    fixture::{Fixture, WORKLOAD},
    kafka::{consumers::fetch_records, support::Peer},
    rewinds::{
        OUTPUTS, kill_caught_up_nodes, list_log_nodes, read_outputs, recover_from_stopped_node,
    },
};
use crate::support::{BINARY, wait_until};

async fn start_single_shard() -> Fixture {
    Fixture::start_with(|options| options.settings.shard_count = 1).await
}

async fn call_workload(fixture: &Fixture, key: &str, data: &str) {
    let target = format!("POST /v1/apps/echo/workloads/{key}/inputs?wait=30s");
    assert!(fixture.send(&target, data.to_owned()).await.parse_json()["outputs"].is_array());
}

fn list_offsets(lines: &[Value]) -> impl Iterator<Item = u64> {
    lines.iter().filter_map(|line| line["offset"].as_u64())
}

/// The command blocks on its first output, which exceeds a pipe's buffer. It then finds the later
/// outputs and the refusal of its position together.
#[tokio::test(flavor = "multi_thread")]
async fn a_resume_cursor_follows_only_printed_outputs() {
    let mut fixture = start_single_shard().await;
    call_workload(&fixture, "m1", &"a".repeat(200_000)).await;
    let mut subscriber = Command::new(BINARY)
        .args(["subscribe", "echo", "--json", "--cluster"])
        .arg(fixture.cluster.get_directory().get_path())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut stdout = BufReader::new(subscriber.stdout.take().unwrap());
    stdout.read_line(&mut String::new()).await.unwrap();
    stdout.fill_buf().await.unwrap();
    call_workload(&fixture, "m1", "surviving").await;
    let nodes = list_log_nodes(&fixture);
    kill_caught_up_nodes(&mut fixture, &nodes[2..]).await;
    call_workload(&fixture, "m1", "removed").await;
    let mut stream = fixture.open_stream(&format!("{OUTPUTS}&follow=true&start=latest")).await;
    recover_from_stopped_node(&mut fixture).await;
    assert_eq!(stream.read_record().await.unwrap()["error"]["code"], "history_lost");
    call_workload(&fixture, "m1", "new").await;
    // The command is not observable while it blocks. An earlier read cannot fail the test.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;

    let mut text = String::new();
    stdout.read_to_string(&mut text).await.unwrap();
    let printed: Vec<Value> = text.lines().map(|line| line.parse().unwrap()).collect();
    let stderr = String::from_utf8(subscriber.wait_with_output().await.unwrap().stderr).unwrap();
    let cursor = stderr.split_once("from cursor ").unwrap().1.split_whitespace().next().unwrap();
    let resumed = fixture.get(&format!("{OUTPUTS}&cursor={cursor}")).await.parse_lines();
    let offsets: BTreeSet<_> = list_offsets(&printed).chain(list_offsets(&resumed)).collect();
    assert_eq!(offsets, [0, 1, 2].into());
}

async fn set_horizon(fixture: &Fixture, seconds: u64) {
    let body = json!({"audit_horizon": format!("{seconds}s"), "confirm_deletion": true});
    fixture.send("PUT /v1/retention", body.to_string()).await.parse_json();
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let shard = client.get_cluster_map().list_shards().next().unwrap();
    let is_applied = async || {
        let status = client.fetch_shard_status(shard).await;
        status.is_ok_and(|status| status.retention.audit_horizon.as_secs() == seconds)
    };
    wait_until("the shard has the horizon", is_applied).await.unwrap();
}

async fn fetch_prefix_cursor(fixture: &Fixture) -> String {
    let mut lines = fixture.get(&format!("{OUTPUTS}&key_prefix=eu-")).await.parse_lines();
    lines.pop().unwrap()["cursor"].as_str().unwrap().to_owned()
}

/// Asserts that `cursor` and the Kafka offset `offset` resume at the output `second`, and that
/// `expired_cursor` and the previous offset are refused.
async fn assert_prefix_positions(
    fixture: &Fixture,
    [expired_cursor, cursor]: [String; 2],
    offset: i64,
) {
    let path = format!("{OUTPUTS}&key_prefix=eu-");
    let lines = fixture.get(&format!("{path}&cursor={cursor}")).await.parse_lines();
    assert!(lines.iter().filter_map(|line| line["text"].as_str()).eq(["second"]), "{lines:?}");
    let reply = fixture.get(&format!("{path}&cursor={expired_cursor}")).await;
    reply.assert_error(410, "before_horizon", "horizon");

    let peer =
        &mut Peer::connect_as(fixture, "eu --role consumer --app echo --key-prefix eu-").await;
    for (offset, expected) in
        [(offset, Ok("second".into())), (offset - 1, Err(ResponseError::OffsetOutOfRange))]
    {
        let mut result = Ok(Vec::new());
        let has_result = async || {
            result = fetch_records(peer, "echo.outputs", (0, offset)).await;
            result != Ok(Vec::new())
        };
        wait_until("a fetch returns a record or an error", has_result).await.unwrap();
        assert_eq!(result.map(|mut records| records.remove(0).value.unwrap()), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_prefix_resumes_after_other_keys_have_expired() {
    let fixture = start_single_shard().await;
    let expired_cursor = fetch_prefix_cursor(&fixture).await;
    call_workload(&fixture, "eu-1", "first").await;
    let cursor = fetch_prefix_cursor(&fixture).await;
    call_workload(&fixture, "m1", "other").await;
    set_horizon(&fixture, 1).await;
    let is_expired = async || fixture.get(&format!("{WORKLOAD}/outputs")).await.status == 410;
    wait_until("the outputs expire", is_expired).await.unwrap();
    set_horizon(&fixture, 86_400).await;
    call_workload(&fixture, "eu-2", "second").await;
    assert_prefix_positions(&fixture, [expired_cursor, cursor], 1).await;
}

/// The outputs of `eu-1` are one run, so only the stored outputs show which position is valid.
#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_resumes_in_a_short_idle_period_that_the_horizon_has_entered() {
    // The horizon must stop inside the idle period, so a slow machine needs a longer one.
    for idle_seconds in [3, 12, 48] {
        let fixture = start_single_shard().await;
        call_workload(&fixture, "eu-1", "start").await;
        let expired_cursor = fetch_prefix_cursor(&fixture).await;
        call_workload(&fixture, "eu-1", "first").await;
        let cursor = fetch_prefix_cursor(&fixture).await;
        call_workload(&fixture, "m1", "other").await;
        tokio::time::sleep(Duration::from_secs(idle_seconds)).await;
        call_workload(&fixture, "eu-1", "second").await;
        set_horizon(&fixture, idle_seconds).await;
        set_horizon(&fixture, 86_400).await;
        if fixture.get("/v1/apps/echo/workloads/eu-1/outputs?from=2").await.status == 200 {
            assert_eq!(fixture.get(&format!("{WORKLOAD}/outputs")).await.status, 410);
            return assert_prefix_positions(&fixture, [expired_cursor, cursor], 2).await;
        }
    }
    panic!("the horizon passed every idle period");
}

/// The shard's marks are 100 ms apart, and the horizon stops among outputs that are much closer.
#[tokio::test(flavor = "multi_thread")]
async fn expires_each_output_at_the_horizon() {
    let fixture = start_single_shard().await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let append_records = async {
        loop {
            call_workload(&fixture, "m1", "a").await;
        }
    };
    let mut all_outputs = client.subscribe(app, Default::default()).await.unwrap();
    let move_horizon = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        set_horizon(&fixture, 2).await;
        set_horizon(&fixture, 86_400).await;
    };
    // The subscription keeps up with the horizon.
    let mut times_ms = Vec::new();
    let mut read_batch = async || {
        let batch = all_outputs.next_batch().await.unwrap();
        times_ms.extend(batch.outputs.iter().map(|output| output.unwrap().commit_time_ms.unwrap()));
        times_ms.last().copied()
    };
    let read_outputs = async {
        loop {
            read_batch().await;
        }
    };
    tokio::select! { () = append_records => {}, () = read_outputs => {}, () = move_horizon => {} }
    let shard = client.get_cluster_map().list_shards().next().unwrap();
    let status = client.fetch_shard_status(shard).await.unwrap();
    let horizon_ms = status.horizon_start.get_unsigned_millis();
    call_workload(&fixture, "m1", "a").await;
    while read_batch().await < Some(horizon_ms) {}
    let first = times_ms.partition_point(|time_ms| *time_ms < horizon_ms);
    assert!(first > 0, "no output has expired");

    let read_status =
        async |offset| fixture.get(&format!("{WORKLOAD}/outputs?from={offset}")).await.status;
    wait_until("the last expired output is refused", async || read_status(first - 1).await == 410)
        .await
        .unwrap();
    assert_eq!(read_status(first).await, 200);
    let reply = fixture.run_command("subscribe echo --json --limit 1", "").await;
    let offset = reply.parse_lines().iter().find_map(|line| line["offset"].as_u64());
    assert_eq!(offset, Some(first as u64));
    let peer = &mut Peer::connect(&fixture).await;
    let partition = ListOffsetsPartition::default().with_timestamp(-2);
    let topic = ListOffsetsTopic::default().with_name(TopicName("echo.outputs".into()));
    let request =
        ListOffsetsRequest::default().with_topics(vec![topic.with_partitions(vec![partition])]);
    let earliest = peer.send_request(request).await.topics[0].partitions[0].offset;
    assert_eq!(earliest, first as i64);
    for (offset, expected) in
        [(earliest, Ok(earliest)), (earliest - 1, Err(ResponseError::OffsetOutOfRange))]
    {
        let mut result = Ok(Vec::new());
        let has_result = async || {
            result = fetch_records(peer, "echo.outputs", (0, offset)).await;
            result != Ok(Vec::new())
        };
        wait_until("a fetch returns a record or an error", has_result).await.unwrap();
        assert_eq!(result.map(|records| records[0].offset), expected);
    }
}

/// Node.js gives a child process a socket pair instead of a pipe.
#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_file_passes_only_confirmed_lines() {
    let fixture = start_single_shard().await;
    for data in ["a", "b", "c"] {
        call_workload(&fixture, "m1", data).await;
    }
    let command = "subscribe echo --no-follow --cursor-file cursor";
    let (socket, _reader) = std::os::unix::net::UnixStream::pair().unwrap();
    for stdout in [Stdio::piped(), std::os::fd::OwnedFd::from(socket).into()] {
        let reply = fixture.run_configured_command(command, "", |child| child.stdout(stdout)).await;
        reply.assert_command_failure("replace `| COMMAND` with `-- COMMAND`");
    }
    fixture.write_file("fails", "head -1; exit 3");
    fixture.write_file("dies", "cat >/dev/null; kill -9 $$");
    for (reader, cause) in [
        ("sh fails", "status: 3"),
        ("sh dies", "SIGKILL"),
        ("./absent", "start"),
        ("head -1", "before the end of its stdin"),
        ("head -2", "before the end of its stdin"),
        ("sleep 0.1", "before the end of its stdin"),
    ] {
        let reply = fixture.run_command(&format!("{command} -- {reader}"), "").await;
        reply.assert_command_failure(cause);
    }
    let reply = fixture.run_command(&format!("{command} --limit 2 -- cat"), "").await;
    assert_eq!(reply.get_text(), "m1\ta\nm1\tb\n");
    let path = fixture.write_file("outputs", "");
    for _ in 0..2 {
        let file = std::fs::File::options().append(true).open(&path).unwrap();
        fixture.run_configured_command(command, "", |child| child.stdout(file)).await.get_text();
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "m1\tc\n");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_removes_only_an_interrupted_line_from_its_file() {
    let fixture = start_single_shard().await;
    let path = fixture.write_file("outputs", "");
    let run_script = async |script: &str| {
        let functions = r#"subscribe() { $limit "$0" subscribe echo --no-follow --cursor-file "$1"; }
            limit_size() { limit="prlimit --core=0 --fsize=$(($(wc -c <outputs) + 10000))"; }"#;
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{functions}; {script}"), BINARY]);
        command.current_dir(path.parent().unwrap()).env("TAILFOLD_TOKEN", &fixture.token);
        command.env("TAILFOLD_CLUSTER", fixture.cluster.get_directory().get_path());
        assert!(command.status().await.unwrap().success(), "{script}");
    };
    // At the size limit, SIGXFSZ kills the writer. If that is ignored, the write fails as on a full disk.
    let interrupt = "(limit_size; ! subscribe cursor)";
    let mut expected = String::new();
    for (script, foreign_text) in [
        ("printf header >>outputs; subscribe cursor >>outputs".into(), "header\n"),
        ("printf note >>outputs; subscribe cursor >>outputs".into(), "note\n"),
        (format!("{interrupt} >>outputs && subscribe cursor >>outputs"), ""),
        // Both runs share one file offset, and do not append.
        (format!("({interrupt} && subscribe cursor) 1<>outputs"), ""),
        (
            format!(
                "trap '' XFSZ; {interrupt} >>outputs && printf note >>outputs && subscribe cursor >>outputs"
            ),
            "note\n",
        ),
        // Another subscriber follows the interrupted one.
        (format!("{interrupt} >>outputs && cp cursor other && subscribe other >>outputs"), ""),
    ] {
        let data = "a".repeat(20_000);
        call_workload(&fixture, "m1", &data).await;
        run_script(&script).await;
        expected += &format!("{foreign_text}m1\t{data}\n");
        assert!(std::fs::read_to_string(&path).unwrap() == expected, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_subscription_leaves_its_command_no_partial_line() {
    let fixture = start_single_shard().await;
    let data = "a".repeat(300_000);
    for _ in 0..6 {
        call_workload(&fixture, "m1", &data).await;
    }
    // The first byte shows that a write has begun.
    let script = fixture.write_file("kills", "dd bs=1 count=1 status=none; kill -9 $PPID; cat");
    let mut command = Command::new(crate::support::BINARY);
    command.args("subscribe echo --cursor-file cursor -- sh kills".split(' '));
    command.current_dir(script.parent().unwrap()).env("TAILFOLD_TOKEN", &fixture.token);
    command.env("TAILFOLD_CLUSTER", fixture.cluster.get_directory().get_path());
    let text = String::from_utf8(command.output().await.unwrap().stdout).unwrap();
    let line_sizes: BTreeSet<_> = text.split_inclusive('\n').map(str::len).collect();
    assert_eq!(line_sizes, BTreeSet::from([data.len() + "m1\t\n".len()]));
}

/// nginx uses HTTP/1.0 by default, and completes its own response after a regular close.
#[tokio::test(flavor = "multi_thread")]
async fn a_killed_gateway_resets_a_stream_that_has_no_framing() {
    let mut fixture = start_single_shard().await;
    call_workload(&fixture, "m1", &"a".repeat(500_000)).await;
    let open_stream = async |query: &str| {
        let mut socket = TcpStream::connect(fixture.cluster.get_kafka_address()).await.unwrap();
        let head = format!(
            "GET {OUTPUTS}{query} HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n",
            fixture.token
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_u8().await.unwrap();
        socket
    };
    let mut text = String::new();
    open_stream("").await.read_to_string(&mut text).await.unwrap();
    assert!(text.contains(&read_outputs(&fixture, "").await.0));

    let mut socket = open_stream("&follow=true").await;
    fixture.cluster.kill_node(NodeId::new(Role::Gateway, 0)).unwrap();
    let result = socket.read_to_end(&mut Vec::new()).await;
    assert_eq!(result.map_err(|error| error.kind()), Err(ErrorKind::ConnectionReset));
}

/// kafka-python 2.0.2 sends version 4. It returns every record from its position on, also that of a
/// control batch, and then continues after the batch's last offset.
#[tokio::test(flavor = "multi_thread")]
async fn a_marker_has_no_visible_record_in_fetch_version_4() {
    const VERSION: i16 = 4;
    const LAST_OFFSET_DELTA_RANGE: std::ops::Range<usize> = 23..27;
    let fixture = start_single_shard().await;
    for key in ["eu-1", "us-1", "us-1"] {
        call_workload(&fixture, key, "payment").await;
    }
    let Peer(mut connection) =
        Peer::connect_as(&fixture, "eu --role consumer --app echo --key-prefix eu-").await;
    let request = build_fetch_request("echo.outputs", &[(0, 1)].into());
    let mut batch = axum::body::Bytes::new();
    let has_batch = async || {
        let mut response = connection.exchange_request_in(VERSION, &request).await.unwrap();
        batch = response.responses.remove(0).partitions.remove(0).records.unwrap();
        !batch.is_empty()
    };
    wait_until("a fetch returns the marker", has_batch).await.unwrap();
    let last_offset_delta = i32::from_be_bytes(batch[LAST_OFFSET_DELTA_RANGE].try_into().unwrap());
    let records = RecordBatchDecoder::decode(&mut batch).unwrap().records;
    assert!(
        records.iter().map(|record| (record.offset, record.control)).eq([(0, true)]),
        "{records:?}"
    );
    assert_eq!(last_offset_delta, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_requires_the_timestamp_of_its_input() {
    let fixture = start_single_shard().await;
    let receipts = [fixture.append("a").await, fixture.append("b").await];
    let [first, second] = receipts.map(|receipt| receipt["timestamp"].as_str().unwrap().to_owned());
    let fetch_result = async |timestamp: &str| {
        fixture.get(&format!("{WORKLOAD}/result?offset=0&timestamp={timestamp}&wait=50s")).await
    };
    assert!(fetch_result(&first).await.parse_json()["outputs"].is_array());
    fetch_result(&second).await.assert_error(400, "invalid_request", "timestamp");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timestamp_that_is_truncated_into_an_outage_is_no_lost_input() {
    let mut fixture = start_single_shard().await;
    fixture.append("a").await;
    for node in fixture.cluster.list_nodes(Role::Log) {
        fixture.cluster.kill_node(node).unwrap();
    }
    // The shard returns early in a second, whose start is then in the gap between its leaders.
    let elapsed_ms = jiff::Timestamp::now().subsec_millisecond() as u64;
    tokio::time::sleep(Duration::from_millis(2000 - elapsed_ms)).await;
    fixture.cluster.start_nodes().unwrap();
    let receipt = fixture.append("b").await;
    let (seconds, _) = receipt["timestamp"].as_str().unwrap().split_once('.').unwrap();
    let reply =
        fixture.get(&format!("{WORKLOAD}/result?offset=1&timestamp={seconds}Z&wait=50s")).await;
    reply.assert_error(400, "invalid_request", "timestamp");
}
