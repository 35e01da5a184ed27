//! Sends the batches of idempotent producers to the shards, by the rules of
//! [`tailfold_protocol::kafka::sequences`].

use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};

use futures_util::{
    FutureExt,
    future::{Shared, try_join_all},
};
use kafka_protocol::{
    ResponseError,
    messages::{InitProducerIdRequest, InitProducerIdResponse, ProducerId},
};
use parking_lot::Mutex;
use tailfold_protocol::{
    Error, GroupId,
    kafka::{
        KafkaCommand, KafkaProducerId, KafkaResponse, Part, StreamId,
        sequences::{BatchId, Pipeline, ResumeError},
    },
    records::AppendBatch,
};
use tokio::time::sleep;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{PendingAppend, validation::InputBatch};
use crate::{
    access::Caller,
    broker::{Broker, describe_wrong_response},
    error::Refusal,
    records::ProducerSequence,
};

/// A segment ends when one part has this size, so the part stays valid with the largest record.
/// All gateways must divide a batch alike, so the value never changes.
const FULL_PART_BYTES: usize = 512 << 10;
const MAX_STREAM_COUNT: usize = 1024;
/// A missing batch can be in flight through another gateway, so a gap is checked again after these.
const GAP_RETRY_DELAYS_MS: [u64; 3] = [10, 40, 200];

pub(crate) async fn allocate_producer_id(
    caller: &Caller,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    let allocate = async {
        if request.transactional_id.is_some_and(|id| !id.is_empty()) {
            return Err(Refusal::for_transaction());
        }
        let shard =
            GroupId(caller.broker.draw_random::<u32>() % caller.get_map().shards.len() as u32);
        let result = match caller
            .broker
            .send_command(shard, KafkaCommand::AllocateProducerId { shard })
            .await
        {
            Ok(KafkaResponse::ProducerId(id)) => Ok(id),
            other => Err(other.map_or_else(|error| error, describe_wrong_response)),
        };
        result.map_err(Refusal::map_transient(ResponseError::CoordinatorLoadInProgress))
    };
    let response = InitProducerIdResponse::default();
    match allocate.await {
        Ok(id) => response.with_producer_id(ProducerId(id.0)).with_producer_epoch(0),
        Err(refusal) => response.with_error_code(refusal.report_code()).with_producer_epoch(-1),
    }
}

/// Consecutive records of a batch, which the shards treat as a batch of their own.
struct Segment {
    /// By shard: its records and their count.
    parts: Vec<(AppendBatch, u32)>,
    record_count: u32,
    is_full: bool,
}

impl Segment {
    /// Excludes the timestamps, which kafkajs renews when it retries.
    fn compute_checksum(&self) -> u32 {
        self.parts.iter().fold(0, |hash, (records, _)| xxh3_64_with_seed(&records.0, hash)) as u32
    }
}

fn divide_batch(caller: &Caller, batch: &InputBatch<'_>) -> Result<Vec<Segment>, Refusal> {
    let map = caller.get_map();
    let expected_part_bytes = (batch.get_size_bytes() / map.shards.len()).min(FULL_PART_BYTES);
    let mut segments = Vec::<Segment>::new();
    batch.visit_inputs(|record| {
        record.check_limits()?;
        if segments.last().is_none_or(|segment| segment.is_full) {
            let parts = vec![Default::default(); map.shards.len()];
            segments.push(Segment { parts, record_count: 0, is_full: false });
        }
        let segment = segments.last_mut().expect("a segment was added");
        let (records, record_count) =
            &mut segment.parts[map.locate_shard(record.app, record.key).0 as usize];
        if *record_count == 0 {
            records.0.reserve(expected_part_bytes);
        }
        records.push(record);
        *record_count += 1;
        segment.record_count += 1;
        segment.is_full = records.get_size_bytes() >= FULL_PART_BYTES;
        Ok(())
    })?;
    Ok(segments)
}

struct Stream {
    id: StreamId,
    pipeline: Arc<Mutex<Pipeline>>,
    /// Succeeds once the last segment and all earlier ones are saved.
    completion: Shared<PendingAppend>,
}

impl Stream {
    async fn resume(
        broker: &Broker,
        id: StreamId,
        epoch: i16,
        batch: BatchId,
    ) -> Result<Self, Refusal> {
        let mut delays_ms = GAP_RETRY_DELAYS_MS.into_iter();
        loop {
            let reports = broker.client.get_cluster_map().list_shards().map(|shard| async move {
                match broker
                    .send_command(shard, KafkaCommand::ResumeStream { stream: id, epoch })
                    .await?
                {
                    KafkaResponse::Stream(report) => Ok(report),
                    other => Err(describe_wrong_response(other)),
                }
            });
            let reports = try_join_all(reports).await.map_err(convert_shard_error)?;
            let error =
                match Pipeline::resume(epoch, batch, id.producer.get_allocation_time(), &reports) {
                    Ok(pipeline) => {
                        let completion = ready(Ok(())).boxed().shared();
                        return Ok(Self { id, pipeline: Arc::new(pipeline.into()), completion });
                    }
                    Err(error) => error,
                };
            let code = match (error, delays_ms.next()) {
                (ResumeError::Gap { .. } | ResumeError::PartlySaved { .. }, Some(delay_ms)) => {
                    sleep(Duration::from_millis(delay_ms)).await;
                    continue;
                }
                (ResumeError::StaleEpoch { .. }, _) => ResponseError::InvalidProducerEpoch,
                (ResumeError::Gap { .. } | ResumeError::SequenceReused, _) => {
                    ResponseError::OutOfOrderSequenceNumber
                }
                (ResumeError::PartlySaved { .. }, _) => ResponseError::RequestTimedOut,
            };
            return Err(Refusal::new(code, error));
        }
    }

    fn can_continue(&self, epoch: i16, first_sequence: u64) -> bool {
        self.pipeline.lock().is_next_batch(epoch, first_sequence)
            && !matches!(self.completion.peek(), Some(Err(_)))
    }

    fn send_segment(&mut self, broker: &Broker, segment: Segment) {
        let mut pipeline = self.pipeline.lock();
        let batch = pipeline.begin_batch(segment.record_count, segment.compute_checksum());
        let parts = (0..).map(GroupId).zip(segment.parts).filter(|(_, (_, count))| *count > 0);
        let responses = parts.map(|(shard, (records, record_count))| {
            let header = pipeline.add_part(batch, shard, record_count);
            broker.send_command(
                shard,
                KafkaCommand::AppendPart(Part { stream: self.id, header, records }),
            )
        });
        let responses: Vec<_> = responses.collect();
        let (previous, pipeline) = (self.completion.clone(), self.pipeline.clone());
        let completion = async move {
            previous.await?;
            for response in responses {
                response.await.map_err(convert_shard_error)?;
            }
            pipeline.lock().record_completion(batch.end);
            Ok(())
        };
        self.completion = completion.boxed().shared();
    }
}

/// Other shards can have saved their parts, so the producer must retry under the same sequence,
/// unless it has itself left the epoch.
fn convert_shard_error(error: Error) -> Refusal {
    match error {
        Error::ProducerExpired => {
            Refusal::new(ResponseError::InvalidProducerEpoch, "the producer has a later epoch")
        }
        error => Refusal::new(ResponseError::RequestTimedOut, error),
    }
}

/// The streams of one connection.
#[derive(Default)]
pub(super) struct Streams(BTreeMap<StreamId, Stream>);

impl Streams {
    pub async fn start_append(
        &mut self,
        caller: &Caller,
        partition: i32,
        ProducerSequence { producer_id, epoch, first_sequence }: ProducerSequence,
        batch: &InputBatch<'_>,
    ) -> Result<PendingAppend, Refusal> {
        let segments = divide_batch(caller, batch)?;
        let scope_hash = xxh3_64(caller.grant.key_prefix.as_bytes());
        let id = StreamId {
            app: batch.app,
            scope_hash,
            producer: KafkaProducerId(producer_id),
            partition,
        };
        let first = first_sequence as u64;
        let mut stream = match self.0.remove(&id) {
            Some(stream) if stream.can_continue(epoch, first) => stream,
            previous => {
                if let Some(previous) = previous {
                    // Its batches would look like a gap. Their own responses report a failure.
                    let _ = previous.completion.await;
                }
                let end = first + u64::from(segments[0].record_count);
                let batch = BatchId { first, end, checksum: segments[0].compute_checksum() };
                Stream::resume(&caller.broker, id, epoch, batch).await?
            }
        };
        segments.into_iter().for_each(|segment| stream.send_segment(&caller.broker, segment));
        let completion = stream.completion.clone().boxed();
        if self.0.len() >= MAX_STREAM_COUNT {
            self.0.pop_first();
        }
        self.0.insert(id, stream);
        Ok(completion)
    }
}
