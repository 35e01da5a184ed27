//! Answers `ListOffsets`. An offset is a shard's public output sequence.

use std::ops::Range;

use futures_util::future::join_all;
use kafka_protocol::{
    ResponseError,
    messages::{
        ListOffsetsRequest, ListOffsetsResponse,
        list_offsets_request::ListOffsetsPartition,
        list_offsets_response::{ListOffsetsPartitionResponse, ListOffsetsTopicResponse},
    },
};
use tailfold_client::{Cursor, Start, SubscribeOptions, Subscription};
use tailfold_protocol::{
    Error, OutputSequence, Timestamp,
    kafka::{KafkaQuery, KafkaResponse, OutputLocation, OutputTarget},
};

use super::Partition;
use crate::{
    access::Caller,
    broker::{Broker, describe_wrong_response},
    error::Refusal,
};

const LATEST_TIMESTAMP: i64 = -1;
const EARLIEST_TIMESTAMP: i64 = -2;

pub(super) async fn locate_outputs(
    broker: &Broker,
    (app, shard): Partition,
    target: OutputTarget,
) -> Result<OutputLocation, Error> {
    match broker.send_query(shard, KafkaQuery::LocateOutputs { app, target }).await? {
        KafkaResponse::Outputs(location) => Ok(location),
        other => Err(describe_wrong_response(other)),
    }
}

/// Ignores the start and the shards of `options`.
pub(super) async fn subscribe_partition(
    broker: &Broker,
    (app, shard): Partition,
    start: OutputSequence,
    options: SubscribeOptions,
) -> Result<Subscription, Error> {
    let mut cursor = Cursor::new(&broker.cluster_id, app, &options.key_prefix);
    cursor.set_position(shard, start.into());
    let (start, shards) = (Start::Cursor(cursor), Some(vec![shard]));
    broker.client.subscribe(app, SubscribeOptions { start, shards, ..options }).await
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
    let locate = async {
        let partition = caller.resolve_leader(topic, request.partition_index)?;
        if request.timestamp < EARLIEST_TIMESTAMP {
            let message = format!("timestamp={}, expected -2, -1 or a time", request.timestamp);
            return Err(Refusal::new(ResponseError::UnsupportedVersion, message));
        }
        let search = locate_time(caller, partition, request.timestamp);
        (caller.broker.presence.complete_unless_unavailable(partition.1, search).await)
            .map_err(Refusal::map_transient(ResponseError::NotLeaderOrFollower))
    };
    let response =
        ListOffsetsPartitionResponse::default().with_partition_index(request.partition_index);
    match locate.await {
        Ok(Some((sequence, time_ms))) => {
            response.with_offset(sequence.0 as i64).with_timestamp(time_ms)
        }
        Ok(None) => response,
        Err(refusal) => response.with_error_code(refusal.report_code()),
    }
}

/// Returns the sequence and the timestamp of the token's first output that was committed at or after
/// `time_ms`. The shard knows only a lower bound, from which this function searches by bisection.
async fn locate_time(
    caller: &Caller,
    partition: Partition,
    time_ms: i64,
) -> Result<Option<(OutputSequence, i64)>, Error> {
    let target = match time_ms {
        LATEST_TIMESTAMP => OutputTarget::Latest,
        EARLIEST_TIMESTAMP => OutputTarget::Earliest,
        _ => OutputTarget::Time(Timestamp(time_ms.saturating_mul(1000))),
    };
    let location = locate_outputs(&caller.broker, partition, target).await?;
    let (Some(mut low), OutputTarget::Time(_)) = (location.target, target) else {
        return Ok(location.target.map(|sequence| (sequence, -1)));
    };
    // A log node of release 0.2 sends no times.
    let convert_time =
        |(sequence, time): (_, Option<u64>)| (sequence, time.map_or(time_ms, u64::cast_signed));
    // The outputs before `low` are earlier than `time_ms`, and `found` is the first from `high` on.
    let (mut high, mut found) = (location.high_watermark, None);
    while low < high {
        let middle = OutputSequence(low.0.midpoint(high.0));
        let output =
            read_first_retained_output(&caller.broker, partition, "", middle..high).await?;
        match output.map(convert_time) {
            Some((sequence, commit_time_ms)) if commit_time_ms < time_ms => low = sequence + 1,
            output => (high, found) = (middle, output.or(found)),
        }
    }
    // A scan for a rare prefix can pass many outputs, so the bisection uses none.
    let key_prefix = &caller.grant.key_prefix;
    let Some((first, _)) = found.filter(|_| !key_prefix.is_empty()) else { return Ok(found) };
    let sequences = first..location.high_watermark;
    let output =
        read_first_retained_output(&caller.broker, partition, key_prefix, sequences).await?;
    Ok(output.map(convert_time))
}

/// Like [`read_first_output`], but skips the outputs that have expired since the search began.
async fn read_first_retained_output(
    broker: &Broker,
    partition: Partition,
    key_prefix: &str,
    mut sequences: Range<OutputSequence>,
) -> Result<Option<(OutputSequence, Option<u64>)>, Error> {
    while !sequences.is_empty() {
        match read_first_output(broker, partition, key_prefix, sequences.clone()).await {
            Err(Error::Trimmed { first, .. }) if first > sequences.start.0 => {
                sequences.start = OutputSequence(first);
            }
            result => return result,
        }
    }
    Ok(None)
}

/// Returns the sequence and the commit time of the first output in `sequences` with `key_prefix`.
async fn read_first_output(
    broker: &Broker,
    partition: Partition,
    key_prefix: &str,
    sequences: Range<OutputSequence>,
) -> Result<Option<(OutputSequence, Option<u64>)>, Error> {
    let key_prefix = key_prefix.to_owned();
    let location =
        locate_outputs(broker, partition, OutputTarget::Sequence(sequences.start)).await?;
    let (requested, first) = (sequences.start.0, location.first.0);
    let start = location.target.ok_or(Error::Trimmed { requested, first })?;
    let options = SubscribeOptions { key_prefix, window_bytes_per_shard: 1, ..Default::default() };
    let mut subscription = subscribe_partition(broker, partition, start, options).await?;
    loop {
        let chunk = subscription.next_batch().await?;
        let output = chunk.outputs.iter().next().transpose()?;
        if output.is_some() || chunk.next_sequence >= sequences.end {
            let output = output.filter(|output| output.sequence < sequences.end);
            return Ok(output.map(|output| (output.sequence, output.commit_time_ms)));
        }
    }
}
