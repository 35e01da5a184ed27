//! An idempotent producer.

use anyhow::Context;
use kafka_protocol::messages::{
    InitProducerIdRequest, ProduceRequest, TopicName,
    produce_request::{PartitionProduceData, TopicProduceData},
};
use tailfold_kafka::records::{BatchWriter, ProducerSequence};

use super::connection::{KafkaGateways, check_error_code};

pub fn build_produce_request(topic: &str, batch: Vec<u8>) -> ProduceRequest {
    let partition = PartitionProduceData::default().with_records(Some(batch.into()));
    let topic = TopicProduceData::default()
        .with_name(TopicName(topic.to_owned().into()))
        .with_partition_data(vec![partition]);
    ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic])
}

/// Sends batches to one application. It never changes its epoch.
pub struct KafkaProducer {
    gateways: KafkaGateways,
    app_name: String,
    next: Option<ProducerSequence>,
    unsent: Vec<BatchWriter>,
    unacknowledged: Vec<ProduceRequest>,
}

impl KafkaProducer {
    pub fn new(gateways: KafkaGateways, app_name: &str) -> Self {
        let (next, unsent, unacknowledged) = Default::default();
        Self { gateways, app_name: app_name.to_owned(), next, unsent, unacknowledged }
    }

    pub fn queue_batch<'a>(&mut self, records: impl Iterator<Item = (&'a str, &'a [u8])>) {
        let mut batch = BatchWriter::new(0, 0);
        for (index, (key, data)) in (0..).zip(records) {
            batch.push_record(index, key.as_bytes(), Some(data), &[]);
        }
        self.unsent.push(batch);
    }

    /// Makes one attempt to save all queued batches. After an error, their outcome is unknown until
    /// a later attempt succeeds.
    ///
    /// As in librdkafka, the acknowledgement of a batch covers the earlier ones. A retry starts at a
    /// random batch, which checks that a gateway never lets a batch pass a missing one.
    pub async fn flush_batches(&mut self) -> anyhow::Result<()> {
        let first_index = rand::random_range(0..self.unacknowledged.len().max(1));
        let mut next = match self.next {
            Some(next) => next,
            None => self.allocate_producer_id().await?,
        };
        for batch in self.unsent.drain(..) {
            let end = next.first_sequence.wrapping_add(batch.get_record_count()) & i32::MAX;
            self.unacknowledged
                .push(build_produce_request(&self.app_name, batch.finish_batch(Some(next))));
            next.first_sequence = end;
        }
        self.next = Some(next);
        let responses =
            self.gateways.exchange_requests(&self.unacknowledged[first_index..]).await?;
        let response = responses.last().context("no batch is queued")?;
        let result = check_error_code(response.responses[0].partition_responses[0].error_code);
        match result {
            Ok(()) => self.unacknowledged.clear(),
            Err(_) => self.gateways.select_next_gateway().await,
        }
        result
    }

    async fn allocate_producer_id(&mut self) -> anyhow::Result<ProducerSequence> {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let response = self.gateways.exchange_requests(&[request]).await?.remove(0);
        check_error_code(response.error_code)?;
        Ok(ProducerSequence { producer_id: response.producer_id.0, epoch: 0, first_sequence: 0 })
    }
}
