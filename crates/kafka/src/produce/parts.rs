//! Sends the batches of one idempotent producer to the shards, by the rules of
//! [`tailfold_protocol::kafka::sequences`].

use std::{collections::BTreeSet, sync::Arc};

use futures_util::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use tailfold_protocol::{
    Error, GroupId,
    kafka::{
        KafkaCommand, KafkaProducerId, KafkaQuery, KafkaResponse, Part, StreamId,
        history::PartEvidence,
        sequences::{BatchId, FirstBatch, Pipeline, ResumeError, StreamReport},
    },
};

use super::{
    PendingAppend,
    key_conflicts::check_idempotency_keys,
    renumbering::{EpochResults, RepetitionGuard},
    segments::{Segment, compute_batch_checksum},
    validation::InputBatch,
};
use crate::{
    access::Caller,
    broker::{Broker, describe_wrong_response},
    error::Refusal,
};

/// Resolves to whether a record was not saved because of its idempotency key.
pub(super) type PendingParts = BoxFuture<'static, Result<bool, Refusal>>;

/// Sends consecutive batches of one stream.
pub(super) struct PartSender {
    stream: StreamId,
    pipeline_id: u64,
    /// The shards without which the pipeline has started.
    skipped_shards: Vec<GroupId>,
    guard: RepetitionGuard,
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

fn convert_resume_error(error: ResumeError) -> Refusal {
    let code = match error {
        ResumeError::StaleEpoch { .. } => ResponseError::InvalidProducerEpoch,
        ResumeError::StateRemoved => ResponseError::PolicyViolation,
        ResumeError::Gap { .. } | ResumeError::SequenceReused => {
            ResponseError::OutOfOrderSequenceNumber
        }
        ResumeError::PartlySaved { .. } | ResumeError::HistoryFull => {
            ResponseError::RequestTimedOut
        }
    };
    Refusal::new(code, error)
}

/// Asks a random shard, if possible one without an outage.
async fn send_to_any_shard(
    broker: &Broker,
    build_command: impl FnOnce(GroupId) -> KafkaCommand,
) -> Result<KafkaResponse, Error> {
    let mut shards = Vec::from_iter(broker.client.get_cluster_map().list_shards());
    let index = broker.draw_random::<u32>() as usize % shards.len();
    shards.rotate_left(index);
    let is_available =
        |shard: &&GroupId| broker.presence.get_view().measure_outage(**shard).is_none();
    let available = shards.iter().find(is_available).copied();
    let shard = available.unwrap_or(shards[0]);
    let response = broker.send_command(shard, build_command(shard));
    match available {
        Some(_) => broker.presence.complete_unless_unavailable(shard, response).await,
        None => response.await,
    }
}

/// Lets the producer's other connections continue at the wire sequence `end`. A resumption reads
/// every shard, so one record suffices.
pub(super) async fn store_refusal(broker: &Broker, stream: StreamId, (epoch, end): (i16, u64)) {
    let build_command = |_| KafkaCommand::RecordRefusal { stream, epoch, end };
    if let Err(error) = send_to_any_shard(broker, build_command).await {
        tracing::warn!(?stream, %error, "cannot store the refusal of a producer's batch");
    }
}

pub(super) async fn allocate_id(broker: &Broker) -> Result<KafkaProducerId, Error> {
    match send_to_any_shard(broker, |shard| KafkaCommand::AllocateProducerId { shard }).await? {
        KafkaResponse::ProducerId(id) => Ok(id),
        other => Err(describe_wrong_response(other)),
    }
}

fn has_records(segments: &[Segment], shard: GroupId) -> bool {
    segments.iter().any(|segment| segment.find_records(shard).is_some())
}

/// Returns shards that `segments` do not need, and that hold no other records under the sequences
/// that the producer sends. That is any shard if its sequences are stable. Otherwise a shard must have
/// been unavailable since before the producer received its id.
async fn list_skippable_shards(
    caller: &Caller,
    batch: &FirstBatch,
    segments: &[Segment],
) -> Result<Vec<GroupId>, Refusal> {
    let broker = &caller.broker;
    if caller.has_stable_sequences {
        let shards = caller.get_map().list_shards();
        return Ok(shards.filter(|shard| !has_records(segments, *shard)).collect());
    }
    let outages = broker
        .client
        .get_cluster_map()
        .list_shards()
        .filter_map(|shard| Some((shard, broker.presence.get_view().measure_outage(shard)?)));
    let outages = Vec::from_iter(outages);
    if outages.is_empty() || outages.iter().any(|(shard, _)| has_records(segments, *shard)) {
        return Ok(Vec::new());
    }
    // Ids have the shards' time, which a gateway does not otherwise know.
    let now = allocate_id(broker).await.map_err(convert_shard_error)?.get_allocation_time();
    let age = now.duration_since(batch.allocated_at);
    Ok(outages.into_iter().filter_map(|(shard, outage)| (age <= outage).then_some(shard)).collect())
}

/// Also returns those of `skippable_shards` that are unavailable, whose reports are the default.
async fn collect_reports(
    broker: &Broker,
    command: &KafkaCommand,
    skippable_shards: &[GroupId],
) -> Result<(Vec<StreamReport>, Vec<GroupId>), Refusal> {
    let shards = broker.client.get_cluster_map().list_shards();
    let reports = shards.map(|shard| async move {
        let response = async { broker.send_command(shard, command.clone()).await };
        let response = match skippable_shards.contains(&shard) {
            true => match broker.presence.complete_unless_unavailable(shard, response).await {
                Err(Error::Unavailable(_)) => return Ok(None),
                response => response?,
            },
            false => response.await?,
        };
        match response {
            KafkaResponse::Stream(report) => Ok(Some(report)),
            other => Err(describe_wrong_response(other)),
        }
    });
    let reports = try_join_all(reports).await.map_err(convert_shard_error)?;
    let skipped = (0..).map(GroupId).zip(&reports).filter(|(_, report)| report.is_none());
    let skipped_shards = skipped.map(|(shard, _)| shard).collect();
    Ok((reports.into_iter().map(Option::unwrap_or_default).collect(), skipped_shards))
}

impl PartSender {
    pub async fn resume(
        caller: &Caller,
        stream: StreamId,
        (batch, segments): (&FirstBatch, &[Segment]),
        results: &EpochResults,
    ) -> Result<Self, Refusal> {
        let (broker, epoch) = (&caller.broker, batch.epoch);
        let pipeline_id = broker.draw_random();
        let resume = KafkaCommand::ResumeStream { stream, epoch, pipeline_id: Some(pipeline_id) };
        let skippable_shards = list_skippable_shards(caller, batch, segments).await?;
        let (mut reports, mut skipped_shards) =
            collect_reports(broker, &resume, &skippable_shards).await?;
        if !skipped_shards.is_empty() && !Pipeline::can_resume_without_shards(batch, &reports) {
            (reports, skipped_shards) = collect_reports(broker, &resume, &[]).await?;
        }
        let follows_refusal = batch.follows_refusal
            || reports.iter().any(|report| report.state.has_refusal_before(batch));
        let batch = &FirstBatch { follows_refusal, ..*batch };
        let error = match Pipeline::resume(batch, &reports) {
            Ok(pipeline) => {
                let shards = (0..).map(GroupId).zip(&reports);
                let shards_at_quota =
                    shards.filter_map(|(shard, report)| report.is_at_quota.then_some(shard));
                let progress = Progress { pipeline, shards_at_quota: shards_at_quota.collect() };
                let guard = RepetitionGuard::new(epoch, &reports, results);
                return Ok(Self {
                    stream,
                    pipeline_id,
                    skipped_shards,
                    guard,
                    progress: Arc::new(progress.into()),
                });
            }
            // The producer has abandoned the missing records, and will renumber `batch`. A part of
            // it that is still in flight through another connection must not be saved afterward.
            Err(ResumeError::Gap { .. }) if batch.is_oldest_pending => {
                let seal = KafkaCommand::SealStream { stream, epoch };
                let (reports, _) = collect_reports(broker, &seal, &[]).await?;
                Pipeline::resume(batch, &reports).expect_err("a sealed epoch has no pipeline")
            }
            Err(error) => error,
        };
        Err(convert_resume_error(error))
    }

    /// Returns whether the pipeline started before the activation of format version 4, or without a
    /// shard that `segments` need.
    pub fn is_outdated(&self, segments: &[Segment]) -> bool {
        self.skipped_shards.iter().any(|shard| has_records(segments, *shard))
    }

    /// Sends the `segments` of `batch`, or refuses it before any is sent. The result succeeds once
    /// `previous` has and all are saved.
    pub async fn send_batch(
        &mut self,
        caller: &Caller,
        (batch, segments): (&InputBatch<'_>, Vec<Segment>),
        results: &mut EpochResults,
        previous: PendingAppend,
    ) -> Result<PendingParts, Refusal> {
        let broker = &caller.broker;
        let record_count = segments.iter().map(|segment| segment.record_count).sum();
        let checksum = compute_batch_checksum(&segments);
        let (whole_batch, is_started) = {
            let pipeline = &self.progress.lock().pipeline;
            (pipeline.identify_batch(record_count, checksum), pipeline.is_next_batch_started())
        };
        let whole_batch = whole_batch.map_err(convert_resume_error)?;
        // A started batch has passed these checks, and must be completed.
        if !is_started {
            self.guard.check_batch(&segments, results)?;
            if segments.iter().any(|segment| segment.has_idempotency_keys) {
                check_idempotency_keys(broker, batch).await?;
            }
            self.check_quota(broker, &segments).await?;
        }
        self.guard.record_batch(&segments);
        let start = previous.map(|result| result.map(|()| false)).boxed();
        Ok(segments.into_iter().fold(start, |previous, segment| {
            self.send_segment(caller, segment, whole_batch, previous)
        }))
    }

    /// Refuses the next batch before any of it is sent, if it needs a workload above the quota.
    /// Shards do not refuse a part for that, which would leave its batch partly saved.
    async fn check_quota(&self, broker: &Broker, segments: &[Segment]) -> Result<(), Refusal> {
        let shards = self.progress.lock().shards_at_quota.clone();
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
    fn send_segment(
        &self,
        Caller { broker, author, .. }: &Caller,
        segment: Segment,
        whole_batch: Option<BatchId>,
        previous: PendingParts,
    ) -> PendingParts {
        let pipeline = &mut self.progress.lock().pipeline;
        let batch = pipeline.begin_batch(segment.record_count, segment.compute_checksum());
        let responses = segment.into_parts().map(|(shard, part)| {
            let mut header = pipeline.add_part(batch, shard, part.record_count);
            let fingerprints = part.fingerprints.first().zip(part.fingerprints.last());
            let fingerprints = fingerprints.map(|(first, last)| [*first, *last]);
            header.evidence = whole_batch.map(|whole_batch| PartEvidence {
                pipeline_id: self.pipeline_id,
                whole_batch,
                fingerprints,
            });
            let part = Part {
                stream: self.stream,
                header,
                records: part.records,
                author: Some(author.clone()),
            };
            (shard, broker.send_command(shard, KafkaCommand::AppendPart(part)))
        });
        let (responses, progress) = (Vec::from_iter(responses), self.progress.clone());
        let completion = async move {
            let mut has_key_conflict = previous.await?;
            for (shard, response) in responses {
                match response.await.map_err(convert_shard_error)? {
                    KafkaResponse::KeyConflict => has_key_conflict = true,
                    KafkaResponse::DoneAtQuota => _ = progress.lock().shards_at_quota.insert(shard),
                    _ => _ = progress.lock().shards_at_quota.remove(&shard),
                }
            }
            progress.lock().pipeline.record_completion(batch.end);
            Ok(has_key_conflict)
        };
        completion.boxed()
    }
}
