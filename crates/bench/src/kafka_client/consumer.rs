//! A consumer that keeps its own offsets.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use kafka_protocol::messages::{
    FetchRequest, TopicName,
    fetch_request::{FetchPartition, FetchTopic},
};
use tailfold_client::{Client, Subscription};
use tailfold_kafka::{
    OUTPUT_TOPIC_SUFFIX,
    records::{Batch, INPUT_OFFSET_HEADER, OUTPUT_OFFSET_HEADER, REJECTED_HEADER},
};
use tailfold_protocol::{
    InputOffset, OutputOffset, OutputSequence,
    records::{KeyedOutput, KeyedOutputBatch, OutputBody},
};

use super::connection::{KafkaGateways, check_error_code};

/// Returns the offset of the next output in each partition of `subscription`.
pub fn list_partition_offsets(client: &Client, subscription: &Subscription) -> BTreeMap<i32, i64> {
    let cursor = subscription.get_cursor();
    (client.get_cluster_map().list_shards())
        .filter_map(|shard| Some((shard.0 as i32, cursor.get_position(shard)?.sequence.0 as i64)))
        .collect()
}

/// Has the default limits of Kafka's consumers. `offsets` is by partition.
pub fn build_fetch_request(topic: &str, offsets: &BTreeMap<i32, i64>) -> FetchRequest {
    let partitions = offsets.iter().map(|(partition, offset)| {
        FetchPartition::default()
            .with_partition(*partition)
            .with_fetch_offset(*offset)
            .with_partition_max_bytes(1 << 20)
    });
    let topic = FetchTopic::default()
        .with_topic(TopicName(topic.to_owned().into()))
        .with_partitions(partitions.collect());
    FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_topics(vec![topic])
}

/// Returns the output that a Kafka record represents.
#[inline]
pub(crate) fn convert_record<'a>(
    (offset, key, value): (i64, Option<&'a [u8]>, Option<&'a [u8]>),
    find_header: impl Fn(&str) -> Option<&'a [u8]>,
) -> anyhow::Result<KeyedOutput<'a>> {
    let read_header = |name| {
        anyhow::Ok(str::from_utf8(
            find_header(name).with_context(|| format!("a record has no header {name}"))?,
        )?)
    };
    Ok(KeyedOutput {
        is_imported: false,
        timer_id: None,
        sequence: OutputSequence(offset as u64),
        commit_time_ms: None,
        key: str::from_utf8(key.unwrap_or_default())?,
        offset: OutputOffset(read_header(OUTPUT_OFFSET_HEADER)?.parse()?),
        input_offset: InputOffset(read_header(INPUT_OFFSET_HEADER)?.parse()?),
        body: match find_header(REJECTED_HEADER) {
            Some(reason) => OutputBody::Rejected { reason: str::from_utf8(reason)? },
            None => OutputBody::Data(value.context("a record has a null value")?),
        },
    })
}

/// Reads some partitions of an application's outputs.
pub struct KafkaConsumer {
    gateways: KafkaGateways,
    topic: String,
    /// The next offset of each partition.
    pub offsets: BTreeMap<i32, i64>,
}

impl KafkaConsumer {
    pub fn new(gateways: KafkaGateways, app_name: &str, offsets: BTreeMap<i32, i64>) -> Self {
        Self { gateways, topic: format!("{app_name}{OUTPUT_TOPIC_SUFFIX}"), offsets }
    }

    /// Makes one fetch. An error changes no offset.
    pub async fn fetch_outputs(&mut self) -> anyhow::Result<KeyedOutputBatch> {
        let request = build_fetch_request(&self.topic, &self.offsets);
        let response = self.gateways.exchange_requests(&[request]).await?.remove(0);
        let (mut outputs, mut offsets) = (KeyedOutputBatch::default(), self.offsets.clone());
        for partition in &response.responses[0].partitions {
            if let Err(error) = check_error_code(partition.error_code) {
                self.gateways.select_next_gateway().await;
                return Err(error);
            }
            let next_offset = offsets.entry(partition.partition_index).or_default();
            let mut encoded = partition.records.as_deref().unwrap_or_default();
            while !encoded.is_empty() {
                let batch = Batch::decode(&mut encoded, &mut |_| false)?;
                batch.visit_records(|_, record| {
                    let offset = batch.base_offset + record.offset_delta;
                    if offset >= *next_offset && !batch.is_transactional() {
                        outputs
                            .push(&convert_record((offset, record.key, record.value), |name| {
                                record.find_header(name)
                            })?);
                    }
                    anyhow::Ok(())
                })?;
                *next_offset = batch.base_offset + i64::from(batch.last_offset_delta) + 1;
                ensure!(
                    *next_offset <= partition.high_watermark,
                    "a batch ends after the high watermark"
                );
            }
        }
        self.offsets = offsets;
        Ok(outputs)
    }
}
