//! Answers `ListOffsets`. An offset is a shard's public output sequence.

use futures_util::future::join_all;
use kafka_protocol::{
    ResponseError,
    messages::{
        ListOffsetsRequest, ListOffsetsResponse,
        list_offsets_request::ListOffsetsPartition,
        list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse},
    },
};
use tailfold_protocol::{
    AppId, Error, GroupId, Timestamp,
    kafka::{KafkaQuery, KafkaResponse, OutputLocation, OutputTarget},
};

use crate::{
    access::Caller,
    broker::{Broker, describe_wrong_response},
    error::Refusal,
};

const LATEST_TIMESTAMP: i64 = -1;
const EARLIEST_TIMESTAMP: i64 = -2;

pub(super) async fn locate_outputs(
    broker: &Broker,
    (app, shard): (AppId, GroupId),
    target: OutputTarget,
) -> Result<OutputLocation, Error> {
    match broker.send_query(shard, KafkaQuery::LocateOutputs { app, target }).await? {
        KafkaResponse::Outputs(location) => Ok(location),
        other => Err(describe_wrong_response(other)),
    }
}

pub(crate) async fn list_offsets(
    caller: &Caller,
    request: ListOffsetsRequest,
) -> ListOffsetsResponse {
    let mut response = ListOffsetsResponse::default();
    for topic in request.topics {
        let mut partitions = Vec::new();
        for chunk in topic.partitions.chunks(caller.get_map().shards.len()) {
            partitions.extend(
                join_all(chunk.iter().map(|partition| find_offset(caller, &topic.name, partition)))
                    .await,
            );
        }
        response.topics.push(
            ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(partitions),
        );
    }
    response
}

async fn find_offset(
    caller: &Caller,
    topic: &str,
    request: &ListOffsetsPartition,
) -> ListOffsetsPartitionResponse {
    let target = match request.timestamp {
        LATEST_TIMESTAMP => OutputTarget::Latest,
        EARLIEST_TIMESTAMP => OutputTarget::Earliest,
        time_ms => OutputTarget::Time(Timestamp(time_ms.saturating_mul(1000))),
    };
    let locate = async {
        let partition = caller.resolve_output(topic, request.partition_index)?;
        (locate_outputs(&caller.broker, partition, target).await)
            .map_err(Refusal::map_transient(ResponseError::NotLeaderOrFollower))
    };
    let response =
        ListOffsetsPartitionResponse::default().with_partition_index(request.partition_index);
    match locate.await.map(|location| location.target) {
        Ok(Some(sequence)) => {
            response.with_offset(sequence.0 as i64).with_timestamp(request.timestamp.max(-1))
        }
        Ok(None) => response,
        Err(refusal) => response.with_error_code(refusal.report_code()),
    }
}
