//! Short forms of the requests that several tests send.

use kafka_protocol::{
    ResponseError,
    messages::{
        GroupId, InitProducerIdRequest, OffsetCommitRequest, OffsetFetchRequest, TopicName,
        offset_commit_request::{OffsetCommitRequestPartition, OffsetCommitRequestTopic},
        produce_response::PartitionProduceResponse,
    },
    protocol::{Request, StrBytes},
};
use tailfold_bench::kafka_client::{KafkaConnection, build_produce_request};
use tailfold_kafka::records::{BatchWriter, IDEMPOTENCY_KEY_HEADER, ProducerSequence};

use crate::interface::fixture::Fixture;

/// Enough keys to reach each of the fixture's shards.
pub const KEY_COUNT: usize = 24;
pub const SHARD_COUNT: i32 = 4;

pub fn parse_code(error_code: i16) -> Result<(), ResponseError> {
    ResponseError::try_from_code(error_code).map_or(Ok(()), Err)
}

pub fn get_group_id() -> GroupId {
    GroupId("billing".into())
}

/// Returns a batch with one record for each of the keys `m0`, `m1` and so on.
pub fn build_batch(value: &str) -> BatchWriter {
    build_keyed_batch(value, None)
}

pub fn build_keyed_batch(value: &str, idempotency_key: Option<&str>) -> BatchWriter {
    let header = idempotency_key.map(|key| (IDEMPOTENCY_KEY_HEADER, key.as_bytes()));
    let mut batch = BatchWriter::new(0, 0);
    for index in 0..KEY_COUNT {
        batch.push_record(
            index as i64,
            format!("m{index}").as_bytes(),
            Some(value.as_bytes()),
            header.as_slice(),
        );
    }
    batch
}

/// Asserts that each key of [`build_batch`] has `expected` inputs.
pub async fn assert_input_count(fixture: &Fixture, expected: usize) {
    for index in 0..KEY_COUNT {
        let inputs = fixture.get(&format!("/v1/apps/echo/workloads/m{index}/inputs")).await;
        assert_eq!(inputs.parse_lines().len(), expected, "key m{index}");
    }
}

pub async fn create_token(fixture: &Fixture, arguments: &str) -> String {
    fixture.run_command(&format!("token create {arguments}"), "").await.get_text().trim().to_owned()
}

pub fn build_commit_request(
    (member_id, generation_id): (&StrBytes, i32),
    offset: i64,
) -> OffsetCommitRequest {
    let partition = OffsetCommitRequestPartition::default().with_committed_offset(offset);
    let topic = OffsetCommitRequestTopic::default()
        .with_name(TopicName("echo.outputs".into()))
        .with_partitions(vec![partition]);
    OffsetCommitRequest::default()
        .with_group_id(get_group_id())
        .with_member_id(member_id.clone())
        .with_generation_id_or_member_epoch(generation_id)
        .with_topics(vec![topic])
}

pub struct Peer(pub KafkaConnection);

impl Peer {
    pub async fn connect(fixture: &Fixture) -> Self {
        Self::connect_with_token(fixture, &fixture.token).await.unwrap()
    }

    pub async fn connect_with_token(fixture: &Fixture, token: &str) -> anyhow::Result<Self> {
        KafkaConnection::connect(&fixture.cluster.get_kafka_address())
            .await?
            .authenticate(token)
            .await
            .map(Self)
    }

    /// `arguments` are those of `tailfold token create`.
    pub async fn connect_as(fixture: &Fixture, arguments: &str) -> Self {
        Self::connect_with_token(fixture, &create_token(fixture, arguments).await).await.unwrap()
    }

    pub async fn send_request<R: Request>(&mut self, request: R) -> R::Response {
        self.0.exchange_request(&request).await.unwrap()
    }

    pub async fn send_batch(&mut self, topic: &str, batch: Vec<u8>) -> PartitionProduceResponse {
        let mut response = self.send_request(build_produce_request(topic, batch)).await;
        response.responses[0].partition_responses.remove(0)
    }

    pub async fn produce_batch(
        &mut self,
        topic: &str,
        batch: Vec<u8>,
    ) -> Result<(), ResponseError> {
        parse_code(self.send_batch(topic, batch).await.error_code)
    }

    /// Returns a function from an epoch and a batch's index to its sequence.
    pub async fn create_producer(
        &mut self,
    ) -> impl Fn(i16, usize) -> Option<ProducerSequence> + use<> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let producer_id = self.send_request(request).await.producer_id.0;
        move |epoch, index| {
            Some(ProducerSequence {
                producer_id,
                epoch,
                first_sequence: (index * KEY_COUNT) as i32,
            })
        }
    }

    pub async fn commit_offset(
        &mut self,
        member: (&StrBytes, i32),
        offset: i64,
    ) -> Result<(), ResponseError> {
        let request = build_commit_request(member, offset);
        parse_code(self.send_request(request).await.topics[0].partitions[0].error_code)
    }

    pub async fn fetch_committed_offset(&mut self) -> Result<Option<i64>, ResponseError> {
        let response = self
            .send_request(
                OffsetFetchRequest::default().with_group_id(get_group_id()).with_topics(None),
            )
            .await;
        parse_code(response.error_code)?;
        Ok(response.topics.first().map(|topic| topic.partitions[0].committed_offset))
    }
}
