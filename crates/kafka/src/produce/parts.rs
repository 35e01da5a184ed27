//! Sends the batches of one idempotent producer to the shards, by the rules of
//! [`tailfold_protocol::kafka::sequences`].

use std::{collections::BTreeSet, sync::Arc};

use futures_util::{FutureExt, future::try_join_all};
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use tailfold_protocol::{
    Error, GroupId,
    kafka::{
        KafkaCommand, KafkaQuery, KafkaResponse, Part, StreamId,
        sequences::{FirstBatch, Pipeline, ResumeError, StreamReport},
    },
};

use super::{PendingAppend, segments::Segment};
use crate::{
    broker::{Broker, describe_wrong_response},
    error::Refusal,
};

/// Sends consecutive batches of one stream.
pub(super) struct PartSender {
    stream: StreamId,
    progress: Arc<Mutex<Progress>>,
}

/// What the shards' responses update.
struct Progress {
    pipeline: Pipeline,
    shards_at_quota: BTreeSet<GroupId>,
}

/// Other shards can have saved their parts, so the producer must retry under the same sequence.
fn convert_shard_error(error: Error) -> Refusal {
    Refusal::new(ResponseError::RequestTimedOut, error)
}

async fn collect_reports(
    broker: &Broker,
    command: KafkaCommand,
) -> Result<Vec<StreamReport>, Refusal> {
    let command = &command;
    let reports = broker.client.get_cluster_map().list_shards().map(|shard| async move {
        match broker.send_command(shard, command.clone()).await? {
            KafkaResponse::Stream(report) => Ok(report),
            other => Err(describe_wrong_response(other)),
        }
    });
    try_join_all(reports).await.map_err(convert_shard_error)
}

impl PartSender {
    pub async fn resume(
        broker: &Broker,
        stream: StreamId,
        batch: &FirstBatch,
    ) -> Result<Self, Refusal> {
        let epoch = batch.epoch;
        let reports = collect_reports(broker, KafkaCommand::ResumeStream { stream, epoch }).await?;
        let error = match Pipeline::resume(batch, &reports) {
            Ok(pipeline) => {
                let shards = (0..).map(GroupId).zip(&reports);
                let shards_at_quota =
                    shards.filter_map(|(shard, report)| report.is_at_quota.then_some(shard));
                let progress = Progress { pipeline, shards_at_quota: shards_at_quota.collect() };
                return Ok(Self { stream, progress: Arc::new(progress.into()) });
            }
            // The producer has abandoned the missing records, and will renumber `batch`. A part of
            // it that is still in flight through another connection must not be saved afterward.
            Err(ResumeError::Gap { .. }) if batch.is_oldest_pending => {
                let seal = KafkaCommand::SealStream { stream, epoch };
                let result = Pipeline::resume(batch, &collect_reports(broker, seal).await?);
                result.expect_err("a sealed epoch has no pipeline")
            }
            Err(error) => error,
        };
        let code = match error {
            ResumeError::StaleEpoch { .. } => ResponseError::InvalidProducerEpoch,
            ResumeError::StateRemoved => ResponseError::PolicyViolation,
            ResumeError::Gap { .. } | ResumeError::SequenceReused => {
                ResponseError::OutOfOrderSequenceNumber
            }
            ResumeError::PartlySaved { .. } => ResponseError::RequestTimedOut,
        };
        Err(Refusal::new(code, error))
    }

    /// Refuses the next batch before any of it is sent, if it needs a workload above the quota.
    /// Shards do not refuse a part for that, which would leave its batch partly saved.
    pub async fn check_quota(&self, broker: &Broker, segments: &[Segment]) -> Result<(), Refusal> {
        let shards = match &*self.progress.lock() {
            Progress { pipeline, .. } if pipeline.is_next_batch_started() => return Ok(()),
            Progress { shards_at_quota, .. } => shards_at_quota.clone(),
        };
        let checks = shards.into_iter().flat_map(|shard| {
            let parts = segments.iter().filter_map(move |segment| segment.find_records(shard));
            parts.map(move |records| async move {
                let query =
                    KafkaQuery::CheckQuota { app: self.stream.app, records: records.clone() };
                match broker.send_query(shard, query).await? {
                    KafkaResponse::Done => Ok(()),
                    KafkaResponse::Refused(refusal) => Err(refusal.into()),
                    other => Err(describe_wrong_response(other)),
                }
            })
        });
        let checks: Vec<_> = checks.collect();
        try_join_all(checks).await.map(drop).map_err(convert_shard_error)
    }

    /// Sends `segment` at once. The result succeeds once `previous` has and `segment` is saved.
    pub fn send_segment(
        &self,
        broker: &Broker,
        segment: Segment,
        previous: PendingAppend,
    ) -> PendingAppend {
        let pipeline = &mut self.progress.lock().pipeline;
        let batch = pipeline.begin_batch(segment.record_count, segment.compute_checksum());
        let responses = segment.into_parts().map(|(shard, records, record_count)| {
            let header = pipeline.add_part(batch, shard, record_count);
            let part = Part { stream: self.stream, header, records };
            (shard, broker.send_command(shard, KafkaCommand::AppendPart(part)))
        });
        let (responses, progress) = (Vec::from_iter(responses), self.progress.clone());
        let completion = async move {
            previous.await?;
            for (shard, response) in responses {
                match response.await.map_err(convert_shard_error)? {
                    KafkaResponse::DoneAtQuota => progress.lock().shards_at_quota.insert(shard),
                    _ => progress.lock().shards_at_quota.remove(&shard),
                };
            }
            progress.lock().pipeline.record_completion(batch.end);
            Ok(())
        };
        completion.boxed()
    }
}
