//! Orders the batches of one connection's idempotent producers, and decides when one of them can
//! receive a definitive error.
//!
//! After a definitive error, the Java client and librdkafka raise their epoch and renumber every
//! batch that has no result, librdkafka in all topics. A saved part of such a batch would be saved
//! again. The error is therefore replaced by a retriable one, unless this connection has
//! acknowledged every earlier batch that the producer still held.
//!
//! Both clients retry from their oldest pending batch. So that batch is known once the connection
//! receives sequence 0, or a sequence that it has already passed.
//! aiokafka keeps its epoch instead, and continues after the refused batch's sequences. That gap is
//! accepted once a retry shows that the producer does not renumber. A shard stores it for the
//! producer's other connections.
//! A renumbering that this does not prevent is left to [`super::renumbering`].
//! journal/kafka-producer-errors.md has the clients' rules.

use std::{collections::BTreeMap, future::ready};

use futures_util::{FutureExt, future::Shared};
use kafka_protocol::{
    ResponseError,
    messages::{InitProducerIdRequest, InitProducerIdResponse, ProducerId},
};
use tailfold_protocol::{
    AppId,
    kafka::{
        KafkaProducerId, StreamId,
        sequences::{BatchId, FirstBatch, WIRE_SEQUENCE_MODULUS},
    },
};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    PendingAppend,
    key_conflicts::build_late_conflict_error,
    parts::{PartSender, PendingParts, allocate_id, store_refusal},
    renumbering::EpochResults,
    retries::Attempt,
    segments::divide_batch,
    validation::InputBatch,
};
use crate::{
    access::Caller,
    error::Refusal,
    records::{BatchHeader, ProducerSequence},
};

const MAX_RUN_COUNT: usize = 1024;

/// Returns whether every client retries `code` without renumbering its batches.
pub(super) fn is_retriable(code: ResponseError) -> bool {
    matches!(code, ResponseError::RequestTimedOut | ResponseError::UnknownTopicOrPartition)
}

/// Returns whether `code` refuses a batch for its records, and not for its sequences.
fn is_content_error(code: ResponseError) -> bool {
    use ResponseError::{InvalidRecord, MessageTooLarge, TopicAuthorizationFailed};
    matches!(code, InvalidRecord | MessageTooLarge | TopicAuthorizationFailed)
}

fn build_predecessor_error() -> Refusal {
    Refusal::new(ResponseError::RequestTimedOut, "an earlier batch of the producer has failed")
}

fn identify_stream(caller: &Caller, app: AppId, partition: i32, producer_id: i64) -> StreamId {
    let scope_hash = xxh3_64(caller.grant.key_prefix.as_bytes());
    StreamId { app, scope_hash, producer: KafkaProducerId(producer_id), partition }
}

/// The producer id, the topic and the partition.
type RunKey = (i64, String, i32);

/// A sent batch with idempotency keys, whose result depends on its run's `key_verdict`.
struct UnverifiedBatch {
    run_key: RunKey,
    sequence: ProducerSequence,
    attempt: Option<Attempt>,
    result_sender: oneshot::Sender<Result<(), Refusal>>,
}

/// Batches of one producer and partition that arrived with consecutive sequences.
struct BatchRun {
    epoch: i16,
    first_sequence: u64,
    next_sequence: u64,
    /// Whether the producer held no earlier batch when it sent the first one.
    has_oldest_batch: bool,
    /// The sequence of the producer's oldest pending batch if that is refused, so that none of the
    /// later is saved. It is the batch's end if the batch is saved and has received its error.
    refused_sequence: Option<u64>,
    /// From the connection's earlier runs of the partition.
    results: EpochResults,
    /// `None` until the shards have accepted the start of the run.
    sender: Option<PartSender>,
    /// Succeeds once all batches are saved.
    completion: Shared<PendingAppend>,
    /// Of the last batch, while that is an [`UnverifiedBatch`].
    key_verdict: Option<Shared<PendingParts>>,
}

impl BatchRun {
    fn new(sequence: ProducerSequence, is_retry: bool, results: EpochResults) -> Self {
        Self {
            epoch: sequence.epoch,
            first_sequence: sequence.first_sequence as u64,
            next_sequence: sequence.first_sequence as u64,
            has_oldest_batch: is_retry || sequence.first_sequence == 0,
            refused_sequence: None,
            results,
            sender: None,
            completion: ready(Ok(())).boxed().shared(),
            key_verdict: None,
        }
    }

    /// Returns how many sequences `sequence` is behind the next one, or `None` if it is ahead of it
    /// or in another epoch.
    fn measure_rewind(&self, sequence: ProducerSequence) -> Option<u64> {
        let distance = self.next_sequence.wrapping_sub(sequence.first_sequence as u64);
        Some(distance % WIRE_SEQUENCE_MODULUS).filter(|distance| {
            sequence.epoch == self.epoch && *distance < WIRE_SEQUENCE_MODULUS / 2
        })
    }

    /// Waits for the run's batches, which would look like a gap to the next run. Their own
    /// responses report a failure.
    async fn finish_run(mut self) -> EpochResults {
        let saved_end = self.completion.await.ok().map(|()| self.next_sequence);
        if let Some(end) = saved_end.or(self.refused_sequence) {
            let first = (!self.has_oldest_batch).then_some(self.first_sequence);
            self.results.record_acknowledgement(self.epoch, first, end);
        }
        self.results
    }

    async fn send_batch(
        &mut self,
        caller: &Caller,
        partition: i32,
        sequence: ProducerSequence,
        batch: InputBatch<'_>,
    ) -> Result<PendingAppend, Refusal> {
        let segments = divide_batch(&caller.get_map(), &batch)?;
        if self.sender.take_if(|sender| sender.is_outdated(&segments)).is_some() {
            self.completion.clone().await?;
        }
        let sender = match &mut self.sender {
            Some(sender) => sender,
            None => {
                let stream = identify_stream(caller, batch.app, partition, sequence.producer_id);
                let first = sequence.first_sequence as u64;
                let end = first + u64::from(segments[0].record_count);
                let first_batch = FirstBatch {
                    epoch: self.epoch,
                    id: BatchId { first, end, checksum: segments[0].compute_checksum() },
                    is_oldest_pending: self.has_oldest_batch,
                    follows_refusal: self.results.refused_end == Some((self.epoch, first)),
                    created_at: batch.get_max_timestamp(),
                    allocated_at: stream.producer.get_allocation_time(),
                };
                self.sender.insert(
                    PartSender::resume(caller, stream, (&first_batch, &segments), &self.results)
                        .await?,
                )
            }
        };
        let has_idempotency_keys = segments.iter().any(|segment| segment.has_idempotency_keys);
        let previous = self.completion.clone().boxed();
        let parts = sender.send_batch(caller, (&batch, segments), &mut self.results, previous);
        let parts = parts.await?.shared();
        self.completion = parts.clone().map(|result| result.map(drop)).boxed().shared();
        self.key_verdict = has_idempotency_keys.then_some(parts);
        Ok(self.completion.clone().boxed())
    }
}

/// The idempotent producers of one connection.
#[derive(Default)]
pub(crate) struct IdempotentProducers {
    /// The latest run of each key.
    runs: BTreeMap<RunKey, BatchRun>,
    /// Those of the current request, each with its run in `runs`.
    unverified_batches: Vec<UnverifiedBatch>,
    /// The producer id and the epoch of the last definitive error. librdkafka will renumber the
    /// batches that follow it, so none is saved until a retry shows that the producer does not.
    refused_epoch: Option<(i64, i16)>,
    /// A producer that holds no batch from an earlier connection for a partition without a run. It
    /// received its id here, or has retried here, before which it resends those of all partitions.
    caught_up_producer: Option<i64>,
}

impl IdempotentProducers {
    pub async fn allocate_producer_id(
        &mut self,
        caller: &Caller,
        request: InitProducerIdRequest,
    ) -> InitProducerIdResponse {
        let allocate = async {
            if request.transactional_id.is_some_and(|id| !id.is_empty()) {
                return Err(Refusal::for_transaction());
            }
            (allocate_id(&caller.broker).await)
                .map_err(Refusal::map_transient(ResponseError::CoordinatorLoadInProgress))
        };
        let response = InitProducerIdResponse::default();
        match allocate.await {
            Ok(id) => {
                self.caught_up_producer = Some(id.0);
                response.with_producer_id(ProducerId(id.0)).with_producer_epoch(0)
            }
            Err(refusal) => response.with_error_code(refusal.report_code()).with_producer_epoch(-1),
        }
    }

    /// `batch` is the result of decoding the batch that has `header` and `sequence`. If it has
    /// idempotency keys, the returned future is pending until [`Self::await_key_verdicts`].
    pub(super) async fn start_append(
        &mut self,
        caller: &Caller,
        (topic, partition): (&str, i32),
        (header, sequence): (BatchHeader, ProducerSequence),
        batch: Result<InputBatch<'_>, Refusal>,
        attempt: Option<Attempt>,
    ) -> PendingAppend {
        let producer_epoch = (sequence.producer_id, sequence.epoch);
        let key = (sequence.producer_id, topic.to_owned(), partition);
        // A run with an unverified batch must be neither continued nor evicted.
        if self.runs.len() >= MAX_RUN_COUNT
            || self.runs.get(&key).is_some_and(|run| run.key_verdict.is_some())
        {
            self.await_key_verdicts().await;
        }
        let previous = self.runs.remove(&key);
        let rewind = previous.as_ref().and_then(|run| run.measure_rewind(sequence));
        let mut run = match previous {
            Some(run) if rewind == Some(0) => run,
            previous => {
                let results = match previous {
                    Some(previous) => previous.finish_run().await,
                    None => EpochResults::default(),
                };
                if rewind.is_some() {
                    self.refused_epoch.take_if(|epoch| *epoch == producer_epoch);
                    self.caught_up_producer = Some(sequence.producer_id);
                }
                BatchRun::new(sequence, rewind.is_some(), results)
            }
        };
        run.next_sequence = run.next_sequence.wrapping_add(header.record_count.into());
        let has_failed = matches!(run.completion.clone().now_or_never(), Some(Err(_)));
        let result = match batch {
            _ if has_failed || self.refused_epoch == Some(producer_epoch) => {
                Err(build_predecessor_error())
            }
            Ok(batch) => run.send_batch(caller, partition, sequence, batch).await,
            Err(refusal) => Err(refusal),
        };
        let pending = match result {
            Ok(_) if run.key_verdict.is_some() => {
                let (result_sender, result) = oneshot::channel();
                let batch =
                    UnverifiedBatch { run_key: key.clone(), sequence, attempt, result_sender };
                self.unverified_batches.push(batch);
                result
                    .map(|result| result.unwrap_or_else(|_| Err(build_predecessor_error())))
                    .boxed()
            }
            Ok(pending) => pending,
            Err(refusal) => {
                let refusal = self.fail_run(sequence, &mut run, refusal).await;
                if is_content_error(refusal.code)
                    && let Some(refused_end) = run.results.refused_end
                    && let Ok(app) = caller.resolve_input(topic, partition)
                {
                    let stream = identify_stream(caller, app, partition, sequence.producer_id);
                    store_refusal(&caller.broker, stream, refused_end).await;
                }
                ready(Err(refusal)).boxed()
            }
        };
        if self.runs.len() >= MAX_RUN_COUNT {
            self.runs.pop_first();
        }
        self.runs.insert(key, run);
        pending
    }

    /// Must complete before the next request starts: a key conflict is a definitive error, after
    /// which the producer renumbers its later batches.
    pub(super) async fn await_key_verdicts(&mut self) {
        for batch in std::mem::take(&mut self.unverified_batches) {
            let mut run = self.runs.remove(&batch.run_key).expect("an unverified batch has a run");
            let verdict = run.key_verdict.take().expect("an unverified batch has a key_verdict");
            let verify = async {
                let refusal = match verdict.await {
                    Ok(false) => return Ok(()),
                    Ok(true) => build_late_conflict_error(),
                    Err(refusal) => refusal,
                };
                Err(self.fail_run(batch.sequence, &mut run, refusal).await)
            };
            let result = match batch.attempt {
                Some(attempt) => attempt.await_step(verify).await,
                None => verify.await,
            };
            self.runs.insert(batch.run_key, run);
            let _ = batch.result_sender.send(result);
        }
    }

    /// Returns the error that the producer can receive for the last batch of `run`.
    async fn fail_run(
        &mut self,
        sequence: ProducerSequence,
        run: &mut BatchRun,
        refusal: Refusal,
    ) -> Refusal {
        let failure = ready(Err(build_predecessor_error())).boxed().shared();
        let are_earlier_saved = std::mem::replace(&mut run.completion, failure).await.is_ok();
        if is_retriable(refusal.code) {
            return refusal;
        }
        let producer_epoch = (sequence.producer_id, sequence.epoch);
        let is_refused = run.has_oldest_batch && are_earlier_saved;
        run.refused_sequence = is_refused.then_some(sequence.first_sequence as u64);
        if is_refused && self.are_other_runs_settled(producer_epoch).await {
            self.refused_epoch = Some(producer_epoch);
            if refusal.code == build_late_conflict_error().code {
                run.refused_sequence = Some(run.next_sequence);
            }
            run.results.refused_end = is_content_error(refusal.code)
                .then_some((run.epoch, run.next_sequence % WIRE_SEQUENCE_MODULUS));
            return refusal;
        }
        let message = format!("earlier batches may lack an acknowledgement; then {refusal}");
        Refusal::new(ResponseError::RequestTimedOut, message)
    }

    /// Returns whether no batch of the producer's other partitions is saved and unacknowledged.
    async fn are_other_runs_settled(&self, producer_epoch: (i64, i16)) -> bool {
        for ((producer_id, ..), run) in &self.runs {
            if (*producer_id, run.epoch) != producer_epoch {
                continue;
            }
            if run.refused_sequence.is_none() && run.completion.clone().await.is_err() {
                return false;
            }
            // `fail_run` will replace this conflict with a retriable error.
            if !run.has_oldest_batch
                && let Some(verdict) = run.key_verdict.clone()
                && matches!(verdict.await, Ok(true))
            {
                return false;
            }
        }
        self.caught_up_producer == Some(producer_epoch.0)
    }
}
