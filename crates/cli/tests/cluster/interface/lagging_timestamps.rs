//! Idempotency keys that are saved while the shard time is behind.

use tailfold_protocol::Role;
use tailfold_transport::CLOCK_OFFSET_VARIABLE;

use super::fixture::{Fixture, Reply, WORKLOAD};
use crate::support::wait_until;

/// Exceeds the lifetime of an idempotency key.
const SUSPENSION_S: &str = "90000";

/// Returns the offset and the timestamp.
async fn append_with_key(fixture: &Fixture, idempotency_key: &str) -> (u64, String) {
    let mut receipt = None;
    wait_until("the append is acknowledged", async || {
        let request = fixture.build_request(&format!("POST {WORKLOAD}/inputs"));
        let reply =
            Reply::fetch(request.header("Idempotency-Key", idempotency_key).body("a")).await;
        receipt = (reply.status == 200).then(|| reply.parse_json());
        receipt.is_some()
    })
    .await
    .unwrap();
    let receipt = receipt.unwrap();
    (receipt["offset"].as_u64().unwrap(), receipt["timestamp"].as_str().unwrap().to_owned())
}

#[tokio::test]
async fn a_key_outlives_the_correction_of_a_lagging_time() {
    let mut fixture = Fixture::start().await;
    append_with_key(&fixture, "before").await;
    let nodes = fixture.cluster.list_nodes(Role::Log);
    nodes.iter().for_each(|node| fixture.cluster.kill_node(*node).unwrap());
    fixture.cluster.start_node(nodes[0], &[(CLOCK_OFFSET_VARIABLE, SUSPENSION_S)]).unwrap();
    fixture.cluster.start_node(nodes[1], &[]).unwrap();
    let receipt = append_with_key(&fixture, "during").await;

    fixture.cluster.start_node(nodes[2], &[(CLOCK_OFFSET_VARIABLE, SUSPENSION_S)]).unwrap();
    wait_until("the key from before the suspension has expired", async || {
        append_with_key(&fixture, "before").await.0 > 0
    })
    .await
    .unwrap();
    assert_eq!(append_with_key(&fixture, "during").await, receipt);
}
