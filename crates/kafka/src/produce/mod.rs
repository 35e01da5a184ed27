//! Appends the records of `Produce` requests. A batch is validated whole before any of it is sent.

mod idempotent;
mod key_conflicts;
mod non_idempotent;
mod parts;
mod renumbering;
mod retries;
mod segments;
mod validation;

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use kafka_protocol::{
    ResponseError,
    messages::{
        ProduceRequest, ProduceResponse, TopicName,
        produce_request::PartitionProduceData,
        produce_response::{
            BatchIndexAndErrorMessage, PartitionProduceResponse, TopicProduceResponse,
        },
    },
};
use tailfold_fair_limit::FairPermit;

pub(crate) use self::{idempotent::IdempotentProducers, retries::FailedBatches};
use self::{
    non_idempotent::NonIdempotentProducers,
    retries::Attempt,
    validation::{InputBatch, check_partition_count},
};
use crate::{
    access::Caller,
    error::{ConnectionError, Refusal},
    frames::{Envelope, MAX_FRAME_BYTES, Request},
    records::BatchHeader,
};

type PendingAppend = BoxFuture<'static, Result<(), Refusal>>;
type PendingPartition = (i32, Result<PendingAppend, Refusal>);

/// The producers of one connection.
#[derive(Default)]
pub(crate) struct Appender {
    pub idempotent: IdempotentProducers,
    non_idempotent: NonIdempotentProducers,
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
        charge: &mut FairPermit,
    ) -> Result<PendingProduce, ConnectionError> {
        check_partition_count(&request.body)?;
        let ProduceRequest { transactional_id, acks, topic_data, .. } = request.decode_body()?;
        if topic_data.is_empty() {
            return Err(ConnectionError::EmptyProduce);
        }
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
                    let charge = (&mut *charge, request.body.len());
                    self.start_append(caller, &topic.name, partition, charge, &mut size_bytes).await
                };
                partitions.push((partition.index, result));
            }
            // The name is a slice of the frame, which a copy releases.
            topics.push((topic.name.to_string(), partitions));
        }
        self.idempotent.await_key_verdicts().await;
        Ok(PendingProduce { topics, has_response: acks != 0, size_bytes })
    }

    async fn start_append(
        &mut self,
        caller: &Caller,
        topic: &str,
        partition: &PartitionProduceData,
        (charge, frame_bytes): (&mut FairPermit, usize),
        size_bytes: &mut usize,
    ) -> Result<PendingAppend, Refusal> {
        let encoded = partition.records.as_deref().unwrap_or_default();
        let (batch, decompressed_bytes) = match caller.resolve_input(topic, partition.index) {
            Ok(app) => {
                let charge = (charge, frame_bytes + *size_bytes);
                InputBatch::decode_with_charge(caller, (app, encoded), charge).await
            }
            Err(refusal) => (Err(refusal), 0),
        };
        // A refused batch counts too, which bounds the time that one request spends decompressing.
        *size_bytes += decompressed_bytes.max(encoded.len());
        // The sequence of an invalid batch decides when its producer can receive the error.
        match BatchHeader::peek(encoded) {
            Some(header @ BatchHeader { sequence: Some(sequence), .. }) => {
                let (partition, app) =
                    ((topic, partition.index), batch.as_ref().map(|batch| batch.app).ok());
                let attempt = app.map(|app| Attempt::start(caller.broker.clone(), app, sequence));
                let start = self.idempotent.start_append(
                    caller,
                    partition,
                    (header, sequence),
                    batch,
                    attempt.clone(),
                );
                let Some(attempt) = attempt else { return Ok(start.await) };
                let pending = attempt.await_step(start).await;
                Ok(attempt.finish_append(pending).boxed())
            }
            _ => self.non_idempotent.start_append(caller, batch?).await,
        }
    }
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
                        let record_index = refusal.record_index;
                        partition.error_message = refusal.into_message();
                        partition.record_errors = Vec::from_iter(record_index.map(|index| {
                            BatchIndexAndErrorMessage::default()
                                .with_batch_index(index as i32)
                                .with_batch_index_error_message(partition.error_message.clone())
                        }));
                    }
                }
                topic.partition_responses.push(partition);
            }
            response.responses.push(topic);
        }
        if self.has_response { envelope.encode_response(&response) } else { Ok(Bytes::new()) }
    }
}
