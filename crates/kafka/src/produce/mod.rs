//! Appends the records of `Produce` requests. A batch is validated whole before any of it is sent.

mod idempotent;
mod validation;

use std::collections::HashMap;

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use kafka_protocol::{
    ResponseError,
    messages::{
        ProduceRequest, ProduceResponse, TopicName,
        produce_request::PartitionProduceData,
        produce_response::{PartitionProduceResponse, TopicProduceResponse},
    },
};
use tailfold_client::{AppendError, Producer, Receipt};
use tailfold_protocol::{AppId, Error};

pub(crate) use self::idempotent::allocate_producer_id;
use self::{
    idempotent::Streams,
    validation::{InputBatch, check_partition_count},
};
use crate::{
    access::Caller,
    error::{ConnectionError, Refusal},
    frames::{Envelope, MAX_FRAME_BYTES, Request},
};

type PendingAppend = BoxFuture<'static, Result<(), Refusal>>;
type PendingPartition = (i32, Result<PendingAppend, Refusal>);

/// The producers of one connection.
#[derive(Default)]
pub(crate) struct Appender {
    /// For batches without a producer id.
    producers: HashMap<AppId, Producer>,
    streams: Streams,
}

/// A request whose records are on their way to the shards.
pub(crate) struct PendingProduce {
    topics: Vec<(String, Vec<PendingPartition>)>,
    has_response: bool,
    pub size_bytes: usize,
}

impl Appender {
    pub async fn start_request(
        &mut self,
        caller: &Caller,
        request: &Request,
    ) -> Result<PendingProduce, ConnectionError> {
        check_partition_count(&request.body)?;
        let ProduceRequest { transactional_id, acks, topic_data, .. } = request.decode_body()?;
        let (mut topics, mut size_bytes) = (Vec::new(), 0);
        for topic in topic_data {
            let mut partitions = Vec::new();
            for partition in &topic.partition_data {
                let result = if transactional_id.as_ref().is_some_and(|id| !id.is_empty()) {
                    Err(Refusal::for_transaction())
                } else if !(-1..=1).contains(&acks) {
                    Err(Refusal::new(
                        ResponseError::InvalidRequiredAcks,
                        format!("acks={acks}, expected -1, 0 or 1"),
                    ))
                } else if size_bytes >= MAX_FRAME_BYTES {
                    let message =
                        format!("the request's earlier batches exceed {MAX_FRAME_BYTES} bytes");
                    Err(Refusal::new(ResponseError::RequestTimedOut, message))
                } else {
                    self.start_append(caller, &topic.name, partition, &mut size_bytes).await
                };
                partitions.push((partition.index, result));
            }
            // The name is a slice of the frame, which a copy releases.
            topics.push((topic.name.to_string(), partitions));
        }
        Ok(PendingProduce { topics, has_response: acks != 0, size_bytes })
    }

    async fn start_append(
        &mut self,
        caller: &Caller,
        topic: &str,
        partition: &PartitionProduceData,
        size_bytes: &mut usize,
    ) -> Result<PendingAppend, Refusal> {
        let app = caller.resolve_input(topic, partition.index)?;
        let mut charge = caller.memory.charge(0);
        let encoded = partition.records.as_deref().unwrap_or_default();
        let batch = InputBatch::decode(app, &caller.grant, encoded, &mut charge);
        // A refused batch counts too, which bounds the time that one request spends decompressing.
        *size_bytes += charge.get_size_bytes().max(encoded.len());
        let batch = batch?;
        if let Some(sequence) = batch.get_sequence() {
            return self.streams.start_append(caller, partition.index, sequence, &batch).await;
        }
        let client = &caller.broker.client;
        let mut records = client.create_batch();
        batch.visit_inputs(|record| records.push(record))?;
        let producer = self.producers.entry(app).or_insert_with(|| client.create_producer());
        if producer.has_failed() {
            *producer = client.create_producer();
        }
        let pending = producer.submit_batch(records).await;
        Ok(pending.wait_for_results().map(|results| combine_results(&results)).boxed())
    }
}

/// A retry repeats the saved records of a batch without a producer id. A partly saved batch
/// therefore gets a retriable error only if the cause can end without an operator.
fn combine_results(results: &[Result<Receipt, AppendError>]) -> Result<(), Refusal> {
    let Some(error) = results.iter().find_map(|result| result.as_ref().err()) else {
        return Ok(());
    };
    let is_unsaved = results.iter().all(|result| matches!(result, Err(AppendError::NotSaved(_))));
    let code = match error {
        AppendError::NotSaved(Error::QuotaExceeded(_)) if is_unsaved => {
            ResponseError::PolicyViolation
        }
        AppendError::NotSaved(Error::DiskFull { .. }) if is_unsaved => {
            ResponseError::KafkaStorageError
        }
        AppendError::NotSaved(Error::QuotaExceeded(_) | Error::DiskFull { .. }) => {
            ResponseError::UnknownServerError
        }
        _ => ResponseError::RequestTimedOut,
    };
    Err(Refusal::new(code, error))
}

impl PendingProduce {
    /// With `acks=0`, the only way to report a refusal is to close the connection.
    pub async fn encode_response(self, envelope: Envelope) -> Result<Bytes, ConnectionError> {
        let mut response = ProduceResponse::default();
        for (name, partitions) in self.topics {
            let mut topic = TopicProduceResponse::default().with_name(TopicName(name.into()));
            for (index, pending) in partitions {
                // Each workload has its own offsets, so the partition has none.
                let mut partition =
                    PartitionProduceResponse::default().with_index(index).with_base_offset(-1);
                match async { pending?.await }.await {
                    Ok(()) => {}
                    Err(refusal) if !self.has_response => return Err(refusal.into()),
                    Err(refusal) => {
                        partition.error_code = refusal.report_code();
                        partition.error_message = refusal.into_message();
                    }
                }
                topic.partition_responses.push(partition);
            }
            response.responses.push(topic);
        }
        if self.has_response { envelope.encode_response(&response) } else { Ok(Bytes::new()) }
    }
}
