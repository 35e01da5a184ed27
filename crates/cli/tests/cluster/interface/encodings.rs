//! Requests whose keys and bodies HTTP can spell in several ways.

use std::io::Read;

use flate2::{Compression, read::GzEncoder};
use tailfold_client::Client;
use tailfold_protocol::{
    records::{AppendBatch, AppendRecord},
    version::FormatVersion,
};

use super::fixture::{ECHO_MODULE, Fixture, Reply, WORKLOAD};
use crate::support::wait_until;

fn compress_body(body: &[u8]) -> Vec<u8> {
    let mut compressed = Vec::new();
    GzEncoder::new(body, Compression::fast()).read_to_end(&mut compressed).unwrap();
    compressed
}

#[tokio::test]
async fn saves_a_compressed_body_decompressed_or_not_at_all() {
    let fixture = Fixture::start().await;
    let send = |target: &str, encoding: &str, body: Vec<u8>| {
        Reply::fetch(fixture.build_request(target).header("Content-Encoding", encoding).body(body))
    };
    let single = format!("POST {WORKLOAD}/inputs");
    send(&single, "GZIP", compress_body(b"a")).await.parse_json();
    send(&single, "identity", b"b".into()).await.parse_json();
    let lines = compress_body(br#"{"key":"m1","text":"c"}"#);
    send("POST /v1/apps/echo/inputs", "gzip", lines).await.parse_json();
    send("PUT /v1/apps/other", "gzip", compress_body(ECHO_MODULE.as_bytes())).await.parse_json();
    for (encoding, body, status, code) in [
        ("gzip", b"plain text".into(), 400, "invalid_request"),
        ("gzip", compress_body(&vec![0; 32 << 20]), 413, "too_large"),
        ("br", b"d".into(), 415, "unsupported_encoding"),
        ("gzip, gzip", compress_body(&compress_body(b"d")), 415, "unsupported_encoding"),
    ] {
        send(&single, encoding, body).await.assert_error(status, code, "not saved");
    }
    assert_eq!(fixture.run_command("read echo m1 --inputs", "").await.get_text(), "a\nb\nc\n");
}

#[tokio::test]
async fn refuses_dot_segments_as_names_and_reads_a_stored_one() {
    let fixture = Fixture::start().await;
    for name in [".", ".."] {
        let line = format!(r#"{{"key":"{name}","text":"a"}}"#);
        let reply = fixture.send("POST /v1/apps/echo/inputs", line).await;
        reply.assert_error(400, "invalid_request", "reserved");
        let reply = fixture.run_command(&format!("append echo {name} --data a"), "").await;
        reply.assert_command_failure("reserved");
        let reply = fixture.run_command(&format!("token create {name} --role admin"), "").await;
        reply.assert_command_failure("invalid token name");
        fixture.write_file("echo.wat", ECHO_MODULE);
        let reply = fixture.run_command(&format!("deploy {name} echo.wat"), "").await;
        reply.assert_command_failure("invalid application name");
    }
    let receipt = fixture.send("POST /v1/apps/echo/workloads/.../inputs", "a").await.parse_json();
    assert_eq!(receipt["offset"], 0);

    // A 0.1.0 client sends the key unchecked.
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let (app, mut records) =
        (client.find_application("echo").await.unwrap(), AppendBatch::default());
    records.push(&AppendRecord { app, key: "..", idempotency_key: b"", data: b"stored" });
    let shard = client.locate_shard(app, "..");
    client.create_producer().try_submit_to_shard(shard, records, 1).unwrap().await.unwrap();
    assert_eq!(fixture.run_command("state echo .. --json", "").await.parse_json()["offset"], 1);
    assert_eq!(fixture.run_command("read echo ..", "").await.get_text(), "stored\n");
}

async fn append_with_key(fixture: &Fixture, idempotency_key: &str, data: &'static str) -> Reply {
    let request = fixture.build_request(&format!("POST {WORKLOAD}/inputs"));
    Reply::fetch(request.header("Idempotency-Key", idempotency_key).body(data)).await
}

#[tokio::test]
async fn quoted_and_unquoted_idempotency_keys_are_equal() {
    let fixture = Fixture::start().await;
    for key in ["\"p1\"", "p1"] {
        assert_eq!(append_with_key(&fixture, key, "a").await.parse_json()["offset"], 0);
        append_with_key(&fixture, key, "b").await.assert_error(409, "idempotency_conflict", "");
    }
    let line = r#"{"key":"m1","text":"a","idempotency_key":"p1"}"#;
    assert_eq!(
        fixture.send("POST /v1/apps/echo/inputs", line).await.parse_json()["duplicate"],
        true
    );
    append_with_key(&fixture, "\"\"", "a").await.assert_error(400, "invalid_request", "empty");
}

#[tokio::test]
async fn both_spellings_match_a_key_that_version_0_1_0_stored() {
    let fixture =
        Fixture::start_with(|options| options.settings.format_version = FormatVersion::V1).await;
    // A line's key is stored as it is, as 0.1.0 stored a header's.
    for (key, text) in [("\"p0\"", "a"), ("p1", "a"), ("p2", "a"), ("\"p2\"", "b")] {
        let line = serde_json::json!({"key": "m1", "text": text, "idempotency_key": key});
        fixture.send("POST /v1/apps/echo/inputs", line.to_string()).await.parse_json();
    }
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let is_upgraded = async || client.get_cluster_map().active_version >= FormatVersion::V2;
    wait_until("version 2 is active", is_upgraded).await.unwrap();
    for (key, data, expected_offset) in [
        ("p0", "a", 0),
        ("\"p0\"", "a", 0),
        ("p1", "a", 1),
        ("\"p1\"", "a", 1),
        ("p2", "a", 2),
        ("\"p2\"", "b", 3),
        ("\"new\"", "a", 4),
        ("new", "a", 4),
    ] {
        let receipt = append_with_key(&fixture, key, data).await.parse_json();
        assert_eq!(receipt["offset"], expected_offset, "{key}");
    }
}
