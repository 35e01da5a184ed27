//! The requests that commit and read a group's offsets.

use anyhow::Context;
use kafka_protocol::{
    ResponseError,
    messages::{
        GroupId, OffsetCommitRequest, OffsetCommitResponse, OffsetFetchRequest,
        OffsetFetchResponse, TopicName,
        offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic},
        offset_commit_response::{OffsetCommitResponsePartition, OffsetCommitResponseTopic},
        offset_fetch_request::OffsetFetchRequestTopic,
        offset_fetch_response::{OffsetFetchResponsePartition, OffsetFetchResponseTopic},
    },
    protocol::StrBytes,
};
use tailfold_protocol::{
    Error,
    kafka::{CommittedOffset, GroupOffsets},
};

use super::api::{GroupApi, report_result};
use crate::{
    OUTPUT_TOPIC_SUFFIX,
    error::{ConnectionError, Refusal},
    frames::Request,
    records::FieldReader,
};

const MAX_METADATA_BYTES: usize = 256;

/// `kafka-protocol` lacks version 1, which older releases of sarama send without negotiation. Its
/// response is that of version 2.
pub(crate) fn decode_commit(request: &Request) -> Result<OffsetCommitRequest, ConnectionError> {
    if request.envelope.version > 1 {
        return request.decode_body();
    }
    Ok(decode_commit_v1(&mut FieldReader(&request.body)).context("the request is truncated")?)
}

fn decode_commit_v1(fields: &mut FieldReader<'_>) -> Option<OffsetCommitRequest> {
    let read_text =
        |fields: &mut FieldReader<'_>| Some(StrBytes::from(fields.read_string()?.to_owned()));
    let mut request = OffsetCommitRequest::default()
        .with_group_id(GroupId(read_text(fields)?))
        .with_generation_id_or_member_epoch(fields.read_i32()?)
        .with_member_id(read_text(fields)?);
    for _ in 0..fields.read_i32()? {
        let mut topic =
            OffsetCommitRequestTopic::default().with_name(TopicName(read_text(fields)?));
        for _ in 0..fields.read_i32()? {
            let (index, offset, _timestamp) =
                (fields.read_i32()?, fields.read_i64()?, fields.read_i64()?);
            let partition = OffsetCommitRequestPartition::default()
                .with_partition_index(index)
                .with_committed_offset(offset)
                .with_committed_metadata(Some(read_text(fields)?));
            topic.partitions.push(partition);
        }
        request.topics.push(topic);
    }
    Some(request)
}

fn parse_offset(partition: &OffsetCommitRequestPartition) -> Result<CommittedOffset, Refusal> {
    let metadata = partition.committed_metadata.as_deref().unwrap_or_default();
    Error::check_size("the offset's metadata", metadata.len(), MAX_METADATA_BYTES)
        .map_err(|error| Refusal::new(ResponseError::OffsetMetadataTooLarge, error))?;
    Ok(CommittedOffset { offset: partition.committed_offset, metadata: metadata.to_owned() })
}

impl GroupApi<'_> {
    pub async fn commit_offsets(self, request: OffsetCommitRequest) -> OffsetCommitResponse {
        let OffsetCommitRequest {
            group_id,
            generation_id_or_member_epoch: generation_id,
            member_id,
            topics,
            ..
        } = request;
        let (mut offsets, mut response) = (GroupOffsets::new(), OffsetCommitResponse::default());
        for topic in topics {
            let partitions = topic.partitions.iter().map(|partition| {
                let index = partition.partition_index;
                let result = (self.caller.resolve_output(&topic.name, index))
                    .and_then(|key| Ok(offsets.insert(key, parse_offset(partition)?)));
                OffsetCommitResponsePartition::default()
                    .with_partition_index(index)
                    .with_error_code(report_result(&result))
            });
            let partitions = partitions.collect();
            response.topics.push(
                OffsetCommitResponseTopic::default()
                    .with_name(topic.name)
                    .with_partitions(partitions),
            );
        }
        let try_commit = |confirmed_at| {
            let (member_id, offsets) = (member_id.clone(), offsets.clone());
            self.run_change(&group_id, confirmed_at, move |group, now, stamps| {
                group.membership.authorize_commit(now, &member_id, generation_id)?;
                let is_admitted = group.fence.lock().admit_commit(
                    stamps,
                    (&member_id, generation_id),
                    &offsets,
                )?;
                Ok(is_admitted.then(|| group.commit_offsets(offsets)))
            })
        };
        let mut result = try_commit(None).await;
        if let Ok(None) = result {
            result = try_commit(Some(self.confirm_client().await)).await;
        }
        let error_code = report_result(&result);
        let partitions = response.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
        for partition in partitions.filter(|partition| partition.error_code == 0) {
            partition.error_code = error_code;
        }
        response
    }

    pub async fn fetch_offsets(self, request: OffsetFetchRequest) -> OffsetFetchResponse {
        let offsets =
            self.run_operation(&request.group_id, |group, _| Ok(group.read_offsets())).await;
        let describe_partition = |topic: &str, index| {
            let result = (offsets.as_ref().map_err(Refusal::clone))
                .and_then(|offsets| Ok(offsets.get(&self.caller.resolve_output(topic, index)?)));
            let response = OffsetFetchResponsePartition::default().with_partition_index(index);
            match result {
                Ok(Some(committed)) => response
                    .with_committed_offset(committed.offset)
                    .with_metadata(Some(committed.metadata.clone().into())),
                result => {
                    response.with_committed_offset(-1).with_error_code(report_result(&result))
                }
            }
        };
        let topics =
            request.topics.or_else(|| Some(self.list_committed_topics(offsets.as_ref().ok()?)));
        let topics = topics.into_iter().flatten().map(|topic| {
            let partitions =
                topic.partition_indexes.iter().map(|index| describe_partition(&topic.name, *index));
            OffsetFetchResponseTopic::default()
                .with_partitions(partitions.collect())
                .with_name(topic.name)
        });
        OffsetFetchResponse::default()
            .with_topics(topics.collect())
            .with_error_code(report_result(&offsets))
    }

    fn list_committed_topics(self, offsets: &GroupOffsets) -> Vec<OffsetFetchRequestTopic> {
        let (map, partitions) = (self.caller.get_map(), Vec::from_iter(offsets.keys()));
        let topics =
            partitions.chunk_by(|left, right| left.0 == right.0).filter_map(|partitions| {
                let app = &map.applications.get(partitions[0].0.0 as usize)?.name;
                let topic = OffsetFetchRequestTopic::default()
                    .with_name(TopicName(format!("{app}{OUTPUT_TOPIC_SUFFIX}").into()))
                    .with_partition_indexes(
                        partitions.iter().map(|(_, shard)| shard.0 as i32).collect(),
                    );
                Some(topic)
            });
        topics.collect()
    }
}
