//! Seeks to the times of earlier outputs.

use std::time::Duration;

use kafka_protocol::messages::{
    ListOffsetsRequest,
    list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic},
};
use tokio::time::sleep;

use super::{
    get_topic_name,
    recording::{get_coordinates, list_outputs, may_be_trimmed},
};
use crate::{
    check::{Violation, ensure},
    kafka::{ClientContext, GATEWAYS, connection::REQUEST_TIMEOUT},
};

pub fn build_list_request(partition: i32, time_ms: i64) -> ListOffsetsRequest {
    let target =
        ListOffsetsPartition::default().with_partition_index(partition).with_timestamp(time_ms);
    let topic =
        ListOffsetsTopic::default().with_name(get_topic_name()).with_partitions(vec![target]);
    ListOffsetsRequest::default().with_topics(vec![topic])
}

/// Requires `ListOffsets` to return exactly the first output at or after a time.
pub async fn seek_random_times(context: ClientContext) -> Result<(), Violation> {
    let audit_horizon = context.client.get_cluster_map().retention.audit_horizon;
    loop {
        sleep(context.draw_duration(Duration::from_millis(500), Duration::from_secs(5))).await;
        let outputs = Vec::from_iter(
            list_outputs(&context.lock_state().outputs).map(|(.., output)| output.clone()),
        );
        if outputs.is_empty() {
            continue;
        }
        let drawn = context.draw_item(&outputs);
        let time_ms = drawn.commit_time_ms - context.draw_item(&[0, 1, 50]);
        let later = outputs
            .iter()
            .filter(|output| output.shard == drawn.shard && output.commit_time_ms >= time_ms);
        let expected = later.min_by_key(|output| output.sequence).expect("`drawn` is among them");
        let (partition, offset) = get_coordinates(expected);
        let Ok(mut connection) = context.connect(context.draw_item(&GATEWAYS)).await else {
            continue;
        };
        let request = build_list_request(partition, time_ms);
        let Ok(response) = connection.exchange_request(3, &request, REQUEST_TIMEOUT).await else {
            continue;
        };
        let (actual, now) = (&response.topics[0].partitions[0], context.lock_state().true_time);
        if actual.error_code == 0 && !may_be_trimmed(expected, now, audit_horizon) {
            context.count_event("seeks to a time");
            ensure!(
                (actual.offset, actual.timestamp) == (offset, expected.commit_time_ms),
                Outputs,
                "a seek to time_ms={time_ms} returned {actual:?}, expected {expected:?}"
            );
        }
    }
}
