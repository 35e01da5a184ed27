//! Appends, reads and streams over HTTP.

use base64::prelude::*;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::fixture::{Fixture, Reply, WORKLOAD};

const MIB: usize = 1 << 20;

#[tokio::test]
async fn binary_records_round_trip() {
    let fixture = Fixture::start().await;
    let workload = fixture.get(WORKLOAD).await.parse_json();
    assert_eq!((&workload["input_tail"], &workload["owner"]), (&json!(0), &Value::Null));
    assert_eq!(fixture.get(&format!("{WORKLOAD}/outputs")).await.get_text(), "");

    let token_hash = fixture.cluster.get_token().compute_hash();
    let token_id = tailfold_protocol::author::TokenId::from_hash(&token_hash).to_string();
    let records = [(0..=255).collect(), Vec::new(), b"!".to_vec(), vec![7; MIB]];
    for (offset, record) in records.iter().enumerate() {
        let receipt = fixture.append(record.clone()).await;
        assert_eq!(receipt["offset"], offset);
        let timestamp = receipt["timestamp"].as_str().unwrap();
        assert!(timestamp.len() == "2027-01-07T10:31:00.000000Z".len() && timestamp.ends_with('Z'));
        let inputs =
            fixture.get(&format!("{WORKLOAD}/inputs?from={offset}&limit=1")).await.parse_lines();
        assert_eq!(
            inputs,
            [
                json!({"offset": offset, "timestamp": timestamp, "data": BASE64_STANDARD.encode(record), "token": "admin", "token_id": token_id})
            ]
        );
    }
    let mut outputs = fixture
        .open_stream(&format!("{WORKLOAD}/outputs?follow=true&limit=4&encoding=base64"))
        .await;
    for (offset, record) in records.iter().enumerate() {
        let output = outputs.read_line().await.unwrap();
        if record == b"!" {
            assert!(
                output["rejected"]["reason"].is_string() && output.get("data").is_none(),
                "{output}"
            );
        } else {
            assert_eq!(
                output,
                json!({"offset": offset, "input_offset": offset, "data": BASE64_STANDARD.encode(record)})
            );
        }
    }
    assert_eq!(outputs.read_line().await, None);
    for query in
        ["inputs?from=4", "outputs?from=4", "outputs?from=18446744073709551615", "inputs?limit=0"]
    {
        assert_eq!(fixture.get(&format!("{WORKLOAD}/{query}")).await.get_text(), "", "{query}");
    }

    let workload = fixture.get(WORKLOAD).await.parse_json();
    assert_eq!(
        ["input_tail", "next_input_offset", "output_tail"].map(|field| &workload[field]),
        [4, 4, 4]
    );
    assert!(workload["owner"].as_str().unwrap().starts_with("agent-"));
    let replicas = workload["log_replicas"].as_array().unwrap();
    assert!(replicas.len() == 3 && replicas.contains(&workload["log_leader"]));
}

#[tokio::test]
async fn idempotency_key_saves_a_retry_once() {
    let fixture = Fixture::start().await;
    let append = |key: &str, idempotency_key: &'static str, data: &'static str| {
        let request = fixture.build_request(&format!("POST /v1/apps/echo/workloads/{key}/inputs"));
        Reply::fetch(request.header("Idempotency-Key", idempotency_key).body(data))
    };
    let receipt = append("m1", "a", "first").await.parse_json();
    assert_eq!(append("m1", "a", "first").await.parse_json(), receipt);
    let error =
        append("m1", "a", "other").await.assert_error(409, "idempotency_conflict", "offset 0");
    assert_eq!(error["outcome"], "not_saved");
    append("m1", "", "first").await.assert_error(400, "invalid_request", "Idempotency-Key");
    assert_eq!(append("m2", "a", "other").await.parse_json()["offset"], 0);
    assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], 1);
}

#[tokio::test]
async fn bulk_append_keeps_order_and_answers_each_line() {
    let fixture = Fixture::start().await;
    let keys = ["m1", "a/b c+é%", "m3"];
    let create_line = |index: usize| json!({"key": keys[index % 3], "json": index, "idempotency_key": index.to_string()});
    let body: String = (0..30_000).map(|index| format!("{}\r\n", create_line(index))).collect();
    let receipts =
        fixture.send("POST /v1/apps/echo/inputs", format!("\u{feff}{body}\n")).await.parse_lines();
    assert_eq!(receipts.len(), 30_000);
    assert!(receipts.iter().enumerate().all(|(index, receipt)| receipt["offset"] == index / 3));
    let path = "/v1/apps/echo/workloads/a%2Fb%20c+%C3%A9%25/inputs?from=9999&encoding=text";
    assert_eq!(fixture.get(path).await.parse_lines()[0]["text"], "29998");

    let conflict = json!({"key": "m1", "text": "other", "idempotency_key": "0"});
    let body = format!("{}\n{conflict}\n{}", create_line(3), create_line(30_000));
    let results = fixture.send("POST /v1/apps/echo/inputs", body).await.parse_lines();
    assert_eq!(
        results[0],
        json!({"offset": 1, "timestamp": receipts[3]["timestamp"], "duplicate": true})
    );
    assert_eq!(results[1]["error"]["code"], "idempotency_conflict");
    assert_eq!(results[2]["offset"], 10_000);

    let reply = fixture
        .send("POST /v1/apps/echo/inputs", "{\"key\":\"m1\",\"text\":\"a\"}\n\n{\"key\":")
        .await;
    assert_eq!(reply.assert_error(400, "invalid_request", "line 3")["outcome"], "not_saved");
    assert_eq!(fixture.get(WORKLOAD).await.parse_json()["input_tail"], 10_001);
}

#[tokio::test]
async fn subscription_resumes_from_its_cursor() {
    let fixture = Fixture::start().await;
    fixture.append("before").await;
    fixture.wait_until_processed().await;
    let lines = fixture.get("/v1/apps/echo/outputs?encoding=text").await.parse_lines();
    let outputs: Vec<_> = lines.iter().filter(|line| line.get("cursor").is_none()).collect();
    assert_eq!(outputs, [&json!({"key": "m1", "offset": 0, "input_offset": 0, "text": "before"})]);

    let cursor = lines.last().unwrap()["cursor"].as_str().unwrap();
    fixture.append("between").await;
    let mut stream = fixture
        .open_stream(&format!("/v1/apps/echo/outputs?follow=true&encoding=text&cursor={cursor}"))
        .await;
    assert_eq!(stream.read_record().await.unwrap()["text"], "between");
    fixture.append("after").await;
    assert_eq!(stream.read_record().await.unwrap()["text"], "after");
    fixture.get("/v1/apps/echo/outputs?cursor=nonsense").await.assert_error(
        400,
        "invalid_request",
        "cursor",
    );
}

#[tokio::test]
async fn bad_requests_name_their_cause_and_stop_no_node() {
    let mut fixture = Fixture::start().await;
    let forbidden_import = r#"(module (import "wasi_snapshot_preview1" "clock_time_get" (func)) (memory (export "memory") 1)
        (func (export "apply") (param i32 i64 i64)))"#;
    let long_key = format!("POST /v1/apps/echo/workloads/{}/inputs", "k".repeat(257));
    for (target, body, status, code, cause) in [
        ("PUT /v1/apps/bad", forbidden_import, 400, "invalid_module", "clock_time_get"),
        ("PUT /v1/apps/bad", "\0asm\x01\0\0\0\x7f", 400, "invalid_module", ""),
        (
            "PUT /v1/apps/bad",
            "(module (memory (export \"memory\") 1))",
            400,
            "invalid_module",
            "apply",
        ),
        (
            "PUT /v1/apps/a%20b",
            super::fixture::ECHO_MODULE,
            400,
            "invalid_request",
            "application name",
        ),
        ("POST /v1/apps/bad/workloads/m1/inputs", "a", 404, "unknown_application", "\"bad\""),
        ("POST /v1/apps/echo/workloads/%FF/inputs", "a", 400, "invalid_request", "UTF-8"),
        (&long_key, "a", 413, "too_large", "workload key"),
        ("GET /v1/apps/echo/workloads/m1/inputs?from=-1", "", 400, "invalid_request", "from"),
        (
            "GET /v1/apps/echo/workloads/m1/inputs?encoding=hex",
            "",
            400,
            "invalid_request",
            "base64",
        ),
        ("GET /v1/apps/echo/workloads/m1/state?ofset=1", "", 400, "invalid_request", "ofset"),
        ("POST /v1/apps/echo/workloads/m1/outputs", "a", 405, "method_not_allowed", "POST"),
        ("GET /v1/nothing", "", 404, "not_found", "/v1/nothing"),
        ("POST /v1/tokens", "{", 400, "invalid_request", "request body"),
    ] {
        fixture.send(target, body.to_owned()).await.assert_error(status, code, cause);
    }
    for size_bytes in [MIB + 1, 32 * MIB] {
        let reply = fixture.send(&format!("POST {WORKLOAD}/inputs"), vec![0; size_bytes]).await;
        assert_eq!(
            reply.assert_error(413, "too_large", "limit_bytes=1048576")["outcome"],
            "not_saved"
        );
    }
    let head =
        format!("POST {WORKLOAD}/inputs HTTP/1.1\r\nAuthorization: Bearer {}\r\n", fixture.token);
    for (request, expected_status) in [
        // The refusal must not wait for a body that never arrives.
        (format!("{head}Content-Length: 99999999999\r\n\r\n"), "413"),
        (
            format!(
                "{head}Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n",
                MIB + 1,
                "a".repeat(MIB + 1)
            ),
            "413",
        ),
        ("\x01\x02 not HTTP\r\n\r\n".to_owned(), "400"),
    ] {
        let mut socket =
            TcpStream::connect(fixture.cluster.get_url().trim_start_matches("http://"))
                .await
                .unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert_eq!(response.split(' ').nth(1), Some(expected_status), "{response}");
    }
    assert_eq!(fixture.append("still serving").await["offset"], 0);
    assert_eq!(fixture.cluster.reap_exited_nodes(), []);
}

#[tokio::test]
async fn endpoints_without_parameters_refuse_a_query_string() {
    let fixture = Fixture::start().await;
    for (path, body) in [(WORKLOAD, "a"), ("/v1/apps/echo", r#"{"key":"m1","text":"a"}"#)] {
        let reply = fixture.send(&format!("POST {path}/inputs?idempotency_key=1"), body).await;
        let error = reply.assert_error(400, "invalid_request", "idempotency_key");
        assert_eq!(error["outcome"], "not_saved");
    }
    assert_eq!(fixture.get(&format!("{WORKLOAD}?")).await.parse_json()["input_tail"], 0);
    for target in [
        &format!("GET {WORKLOAD}"),
        &format!("GET {WORKLOAD}/verify"),
        "GET /v1/apps/echo/verify",
        "GET /v1/apps",
        "GET /v1/status",
        "GET /v1/load",
        "GET /v1/tokens",
        "POST /v1/tokens",
        "DELETE /v1/tokens/missing",
        "GET /v1/retention",
        "PUT /v1/retention",
    ] {
        let reply = fixture.send(&format!("{target}?offset=1"), "").await;
        reply.assert_error(400, "invalid_request", "unknown field `offset`");
    }
}
