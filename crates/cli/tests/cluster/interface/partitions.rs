//! Subscriptions that share an application.

use serde_json::json;

use super::fixture::Fixture;

#[tokio::test]
async fn partitions_deliver_each_output_once_across_changes_of_their_count() {
    let fixture = Fixture::start().await;
    let mut cursors = Vec::<String>::new();
    // The cluster has four shards.
    for (offset, partition_count) in [1, 3, 2, 6, 1, 2].into_iter().enumerate() {
        let lines: String = (0..40)
            .map(|key| format!("{}\n", json!({"key": key.to_string(), "text": "a"})))
            .collect();
        let results = fixture.send("POST /v1/apps/echo/inputs?wait=30s", lines).await.parse_lines();
        assert!(
            results.iter().all(|result| result["outputs"][0]["offset"] == offset),
            "{results:?}"
        );

        let (cursor, mut keys) = (std::mem::take(&mut cursors).join(","), Vec::<u32>::new());
        for partition in 0..partition_count {
            let query =
                format!("partition={partition}&partition_count={partition_count}&cursor={cursor}");
            let lines = fixture.get(&format!("/v1/apps/echo/outputs?{query}")).await.parse_lines();
            cursors.push(lines.last().unwrap()["cursor"].as_str().unwrap().into());
            let outputs: Vec<_> = lines.iter().filter(|line| line.get("key").is_some()).collect();
            assert_eq!(outputs.is_empty(), partition >= 4);
            assert!(outputs.iter().all(|output| output["offset"] == offset));
            keys.extend(
                outputs
                    .iter()
                    .map(|output| output["key"].as_str().unwrap().parse::<u32>().unwrap()),
            );
        }
        keys.sort();
        assert_eq!(keys, Vec::from_iter(0..40), "partition_count={partition_count}");
    }
    for (query, expected_message) in [
        (&*format!("partition=1&partition_count=3&cursor={}", cursors[0]), "all former partitions"),
        ("partition=2&partition_count=2", "must be below"),
        ("partition=0", "both"),
    ] {
        fixture.get(&format!("/v1/apps/echo/outputs?{query}")).await.assert_error(
            400,
            "invalid_request",
            expected_message,
        );
    }
}

#[tokio::test]
async fn streams_turn_off_the_buffering_of_a_proxy() {
    let fixture = Fixture::start().await;
    for path in ["outputs", "workloads/m1/outputs"] {
        let request = fixture.build_request(&format!("GET /v1/apps/echo/{path}?follow=true"));
        assert_eq!(request.send().await.unwrap().headers()["x-accel-buffering"], "no");
    }
}
