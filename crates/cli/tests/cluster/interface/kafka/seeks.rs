//! Seeks to a time while outputs expire.

use serde_json::json;

use super::{consumers::query_offset, support::Peer};
use crate::interface::fixture::Fixture;

/// Each is an expiry that can overtake a seek.
const OFFSET_CHANGE_COUNT: usize = 30;

#[tokio::test(flavor = "multi_thread")]
async fn a_seek_to_a_time_before_the_horizon_succeeds_while_outputs_expire() {
    let fixture = Fixture::start_with(|options| options.settings.shard_count = 1).await;
    let body = json!({"audit_horizon": "2s", "confirm_deletion": true});
    fixture.send("PUT /v1/retention", body.to_string()).await.parse_json();
    let mut peer = Peer::connect(&fixture).await;
    let append_inputs = async {
        loop {
            fixture.append("a").await;
        }
    };
    let seek_repeatedly = async {
        let mut offsets = std::collections::BTreeSet::new();
        while offsets.len() < OFFSET_CHANGE_COUNT {
            offsets.insert(query_offset(&mut peer, "echo.outputs", 0, 0).await.unwrap());
        }
    };
    tokio::select! {
        () = append_inputs => {}
        () = seek_repeatedly => {}
    }
}
