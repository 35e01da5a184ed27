//! The search by key, and the states of all workloads.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::fixture::Fixture;

/// Appends one input to each key, waits for the outputs, and returns the time of the last input.
async fn append_to_keys(fixture: &Fixture, keys: &[impl AsRef<str>]) -> String {
    let lines: String =
        keys.iter().map(|key| format!("{}\n", json!({"key": key.as_ref(), "text": "a"}))).collect();
    let results = fixture.send("POST /v1/apps/echo/inputs?wait=50s", lines).await.parse_lines();
    results.iter().map(|result| result["timestamp"].as_str().unwrap()).max().unwrap().into()
}

fn index_by_key(lines: Vec<Value>) -> BTreeMap<String, Value> {
    let line_count = lines.len();
    let lines: BTreeMap<_, _> =
        lines.into_iter().map(|line| (line["key"].as_str().unwrap().to_owned(), line)).collect();
    assert_eq!(lines.len(), line_count, "a key is repeated");
    lines
}

async fn fetch_by_key(fixture: &Fixture, request: &str) -> BTreeMap<String, Value> {
    index_by_key(fixture.get(&format!("/v1/apps/echo/{request}")).await.parse_lines())
}

#[tokio::test]
async fn searches_keys_in_pages_within_the_scope_of_the_token() {
    let mut fixture = Fixture::start().await;
    let mut keys: Vec<_> = (0..2500).map(|number| format!("shop-{number}")).collect();
    keys.extend(["eu/Bäckerei".into(), "us/bäckerei".into()]);
    let time = append_to_keys(&fixture, &keys).await;

    let (mut path, mut lines, mut page_sizes) =
        (Some("/v1/apps/echo/workloads?search=OP-".to_owned()), Vec::new(), Vec::new());
    while let Some(page_path) = path {
        let response = fixture.build_request(&format!("GET {page_path}")).send().await.unwrap();
        path = response
            .headers()
            .get("link")
            .map(|link| link.to_str().unwrap().split(['<', '>']).nth(1).unwrap().into());
        let text = response.text().await.unwrap();
        page_sizes.push(text.lines().count());
        lines.extend(text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    }
    assert_eq!((page_sizes, index_by_key(lines).len()), (vec![1000, 1000, 500], 2500));
    assert_eq!(fetch_by_key(&fixture, &format!("states?time={time}")).await.len(), keys.len());
    assert!(fetch_by_key(&fixture, "workloads?search=BÄCK").await.keys().eq(&keys[2500..]));
    assert!(fetch_by_key(&fixture, "workloads?search=absent").await.is_empty());
    fixture.get("/v1/apps/echo/workloads?cursor=4-0").await.assert_error(
        400,
        "invalid_request",
        "cursor",
    );

    let grant = json!({"name": "eu", "role": "auditor", "app": "echo", "key_prefix": "eu/"});
    fixture.token = fixture.send("POST /v1/tokens", grant.to_string()).await.parse_json()["token"]
        .as_str()
        .unwrap()
        .into();
    for request in ["workloads?search=e", &format!("states?time={time}")] {
        assert!(fetch_by_key(&fixture, request).await.keys().eq(["eu/Bäckerei"]));
        let refusal = fixture.get(&format!("/v1/apps/echo/{request}&key_prefix=")).await;
        refusal.assert_error(403, "permission_denied", "key prefix");
    }
    let states =
        fixture.run_command(&format!("states echo --time {time} --key-prefix eu/"), "").await;
    assert!(index_by_key(states.parse_lines()).keys().eq(["eu/Bäckerei"]));
}

#[tokio::test]
async fn states_equal_those_of_single_requests() {
    let fixture = Fixture::start().await;
    let mut times = Vec::new();
    for keys in [&["dormant", "busy"][..], &["busy"; 9000], &["busy", "late"], &["busy"]] {
        times.push(append_to_keys(&fixture, keys).await);
    }
    for (time, expected_count) in times.iter().zip([2, 2, 3, 3]) {
        let states = fetch_by_key(&fixture, &format!("states?time={time}")).await;
        assert_eq!(states.len(), expected_count);
        for (key, state) in &states {
            let mut expected = fixture
                .get(&format!("/v1/apps/echo/workloads/{key}/state?time={time}"))
                .await
                .parse_json();
            expected["key"] = json!(key);
            assert_eq!(*state, expected);
        }
        let output = fixture.run_command(&format!("states echo --time {time}"), "").await;
        assert_eq!(index_by_key(output.parse_lines()), states);
    }
    let lines = fixture
        .get(&format!("/v1/apps/echo/states?time={}&progress=true", times[0]))
        .await
        .parse_lines();
    let progress =
        json!({"scanned_count": 3, "workload_count": 3, "time": times[0], "key_prefix": ""});
    assert_eq!(lines.last(), Some(&json!({"progress": progress})));
    let future_year = crate::support::get_future_year();
    fixture
        .get(&format!("/v1/apps/echo/states?time={future_year}-01-01T00:00Z"))
        .await
        .assert_error(416, "out_of_range", "future");
    fixture.get("/v1/apps/echo/states?time=1999-01-01T00:00Z").await.assert_error(
        410,
        "before_horizon",
        "horizon",
    );
}

#[tokio::test]
async fn states_name_a_paused_workload_and_include_the_others() {
    let fixture = Fixture::start().await;
    let earlier_time = append_to_keys(&fixture, &["m1", "m2"]).await;
    fixture.send("POST /v1/apps/echo/pause?key=m1", "").await.get_text();
    let receipt = fixture.append("a").await;
    let time = receipt["timestamp"].as_str().unwrap();
    assert_eq!(
        fetch_by_key(&fixture, &format!("states?time={earlier_time}")).await["m1"]["offset"],
        1
    );

    let mut lines = fixture.get(&format!("/v1/apps/echo/states?time={time}")).await.parse_lines();
    assert_eq!(lines.pop().unwrap()["error"]["code"], "incomplete");
    let states = index_by_key(lines);
    assert_eq!(
        (&states["m1"]["error"]["code"], &states["m2"]["offset"]),
        (&json!("workload_paused"), &json!(1))
    );
    let output = fixture.run_command(&format!("states echo --time {time}"), "").await;
    output.assert_command_failure("\"m1\" is missing");
    assert!(output.text.contains("m2"), "{output:?}");
}
