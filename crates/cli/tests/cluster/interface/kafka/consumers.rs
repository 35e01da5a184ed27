//! Offsets, watermarks and the content of fetches.

use kafka_protocol::{
    ResponseError::{self, *},
    messages::{
        ListOffsetsRequest, TopicName,
        list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic},
    },
    records::{Record, RecordBatchDecoder},
};
use tailfold_bench::kafka_client::build_fetch_request;

use super::support::{KEY_COUNT, Peer, SHARD_COUNT, build_batch, parse_code};
use crate::interface::fixture::{ECHO_MODULE, Fixture};

pub const LATEST: i64 = -1;
const MAX_TIMESTAMP: i64 = -3;
const EARLIEST: i64 = -2;

pub async fn find_offset(
    peer: &mut Peer,
    topic: &'static str,
    partition: i32,
    time_ms: i64,
) -> i64 {
    query_offset(peer, topic, partition, time_ms).await.unwrap_or(-1)
}

pub async fn query_offset(
    peer: &mut Peer,
    topic: &'static str,
    partition: i32,
    time_ms: i64,
) -> Result<i64, ResponseError> {
    let partition =
        ListOffsetsPartition::default().with_partition_index(partition).with_timestamp(time_ms);
    let topic = ListOffsetsTopic::default()
        .with_name(TopicName(topic.into()))
        .with_partitions(vec![partition]);
    let response = peer.send_request(ListOffsetsRequest::default().with_topics(vec![topic])).await;
    let partition = &response.topics[0].partitions[0];
    parse_code(partition.error_code).map(|()| partition.offset)
}

pub async fn fetch_records(
    peer: &mut Peer,
    topic: &str,
    (partition, offset): (i32, i64),
) -> Result<Vec<Record>, ResponseError> {
    let request = build_fetch_request(topic, &[(partition, offset)].into()).with_max_bytes(1);
    let partition = peer.send_request(request).await.responses.remove(0).partitions.remove(0);
    parse_code(partition.error_code)?;
    let batches = RecordBatchDecoder::decode_all(&mut partition.records.unwrap()).unwrap();
    Ok(batches.into_iter().flat_map(|batch| batch.records).collect())
}

/// Reads each partition from `time_ms` until the position equals its latest offset.
async fn read_values(peer: &mut Peer, topic: &'static str, time_ms: i64) -> Vec<String> {
    let mut values = Vec::new();
    for partition in 0..SHARD_COUNT {
        let mut offset = find_offset(peer, topic, partition, time_ms).await;
        let end = find_offset(peer, topic, partition, LATEST).await;
        if offset == -1 {
            // The token has no output from `time_ms` on. Fetches must still reach the end.
            offset = find_offset(peer, topic, partition, EARLIEST).await;
        }
        for attempt in 0.. {
            assert!(attempt < 100, "the position stays at {offset}, expected {end}");
            if offset == end {
                break;
            }
            for record in fetch_records(peer, topic, (partition, offset)).await.unwrap() {
                offset = record.offset + 1;
                values.extend(
                    record
                        .value
                        .filter(|_| !record.control)
                        .map(|value| String::from_utf8(value.into()).unwrap()),
                );
            }
        }
    }
    values
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_reaches_the_end_of_what_it_may_read() {
    let fixture = Fixture::start().await;
    let peer = &mut Peer::connect(&fixture).await;
    // The second application has the name of the first one's output topic.
    fixture.send("PUT /v1/apps/echo.outputs", ECHO_MODULE).await.parse_json();
    for topic in ["echo", "echo.outputs", "echo", "echo.outputs"] {
        let sequence = peer.create_producer().await(0, 0);
        peer.produce_batch(topic, build_batch(topic).finish_batch(sequence)).await.unwrap();
        fixture.wait_until_processed().await;
    }
    assert_eq!(read_values(peer, "echo.outputs", 0).await, ["echo"; 2 * KEY_COUNT]);
    assert_eq!(read_values(peer, "echo.outputs.outputs", 0).await, ["echo.outputs"; 2 * KEY_COUNT]);
    let end = find_offset(peer, "echo.outputs", 0, LATEST).await;
    assert!(end < find_offset(peer, "echo.outputs.outputs", 0, LATEST).await);
    assert_eq!(fetch_records(peer, "echo.outputs", (0, end)).await, Ok(Vec::new()));
    assert_eq!(find_offset(peer, "echo.outputs", 0, i64::MAX).await, -1);
    assert_eq!(query_offset(peer, "echo.outputs", 0, MAX_TIMESTAMP).await, Err(UnsupportedVersion));

    let tenant =
        &mut Peer::connect_as(&fixture, "tenant --role consumer --app echo --key-prefix m7").await;
    assert_eq!(read_values(tenant, "echo.outputs", 0).await, ["echo"; 2]);

    for (topic, position, expected) in [
        ("echo.outputs", (0, 1000), OffsetOutOfRange),
        ("echo.outputs", (0, -5), OffsetOutOfRange),
        ("echo.outputs", (SHARD_COUNT, 0), UnknownTopicOrPartition),
        ("absent.outputs", (0, 0), UnknownTopicOrPartition),
        ("echo", (0, 0), TopicAuthorizationFailed),
    ] {
        assert_eq!(
            fetch_records(peer, topic, position).await,
            Err(expected),
            "{topic} {position:?}"
        );
    }
}
