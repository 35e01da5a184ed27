//! Encodes one source's batches, submits them, and passes their acknowledgements to the verifier.

use std::{fmt::Write, mem, sync::Arc};

use anyhow::{Context, ensure};
use base64::prelude::*;
use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use tailfold_client::{Client, PendingAppend, PendingBatch, Producer, Receipt};
use tailfold_protocol::{
    AppId, GroupId, InputOffset, OutputOffset, Timestamp,
    records::{AppendBatch, AppendRecord, KeyedOutput, KeyedOutputBatch, OutputBody},
};
use tokio::{
    sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinHandle,
    time::Instant,
};

use super::{
    checker::Findings,
    kafka::KafkaDestination,
    profile::WorkloadSpec,
    readers::Application,
    verifier::{SentInput, Verifier},
};
use crate::{
    clock::RunClock,
    cluster::CLIENT_TIMEOUT,
    gateway_client::{
        Acknowledgement, AppendLine, AppendReply, GatewayClient, HttpError, RETRY_INTERVAL,
    },
    http_connection::HttpConnection,
};

const INITIAL_BATCH_RECORDS: usize = 8;
const FULL_BATCH_BYTES: usize = 256 << 10;
/// As in the Python client. A connection sends at most this much in each round trip.
const FULL_HTTP_BODY_BYTES: usize = 2 << 20;
/// More than the client's own buffer holds, so that the client applies the backpressure.
const MAX_NATIVE_BATCHES: usize = 1 << 20;
const CALL_QUERY: &str = "?wait=150s";

pub enum Destination {
    Shard {
        producer: Producer,
        app: AppId,
        shard: GroupId,
    },
    /// Submits batches that span shards and applications, and waits for space as its callers do.
    Producer {
        client: Client,
        producer: Arc<Mutex<Producer>>,
        apps: Arc<[Application]>,
    },
    Kafka(KafkaDestination),
    HttpLines(GatewayClient),
    HttpSingle {
        connection: Arc<Mutex<HttpConnection>>,
        app_name: Arc<str>,
        is_call: bool,
    },
}

#[derive(PartialEq, Eq)]
pub enum SubmitStatus {
    Submitted,
    /// The batch is kept, and can grow until the next attempt.
    Blocked,
}

enum Request {
    Submitted(PendingAppend),
    SubmittedBatch(PendingBatch),
    /// The producer waits for space in the client's buffer.
    BlockedBatch(JoinHandle<PendingBatch>),
    /// With the offset that each input must have, which its outputs then confirm.
    Kafka(BoxFuture<'static, anyhow::Result<()>>, Vec<InputOffset>),
    HttpLines(GatewayClient, Bytes),
    HttpSingle {
        connection: OwnedMutexGuard<HttpConnection>,
        app_name: Arc<str>,
        idempotency_key: String,
        data: Vec<u8>,
        is_call: bool,
    },
}

struct SentBatch {
    inputs: Vec<SentInput>,
    sent_us: u64,
    request: Request,
    permit: OwnedSemaphorePermit,
}

pub struct Appender {
    destination: Destination,
    inputs: Vec<SentInput>,
    body: AppendBatch,
    offsets: Vec<InputOffset>,
    idempotency_key: String,
    base64_data: String,
    sent_batches: mpsc::UnboundedSender<SentBatch>,
    /// One permit for each batch that may be unacknowledged.
    window: Arc<Semaphore>,
}

impl Appender {
    /// Also returns the task that awaits the acknowledgements. It ends after the appender drops.
    pub fn new(
        destination: Destination,
        verifier: Arc<Verifier>,
        clock: RunClock,
    ) -> (Self, impl Future<Output = anyhow::Result<()>>) {
        // HTTP requests are sent one at a time, which keeps each workload's order.
        let is_pipelined = matches!(
            destination,
            Destination::Shard { .. }
                | Destination::Producer { .. }
                | Destination::Kafka(KafkaDestination::Librdkafka(_))
        );
        let (sent_batches, receiver) = mpsc::unbounded_channel();
        let window = Arc::new(Semaphore::new(if is_pipelined { MAX_NATIVE_BATCHES } else { 1 }));
        let (inputs, body, offsets, idempotency_key, base64_data) = Default::default();
        let appender = Self {
            destination,
            inputs,
            body,
            offsets,
            idempotency_key,
            base64_data,
            sent_batches,
            window,
        };
        (appender, receive_acknowledgements(receiver, verifier, clock))
    }

    pub fn get_inputs(&self) -> &[SentInput] {
        &self.inputs
    }

    pub fn is_batch_full(&self) -> bool {
        match self.destination {
            Destination::HttpSingle { .. } => !self.inputs.is_empty(),
            Destination::HttpLines(_) => self.body.get_size_bytes() >= FULL_HTTP_BODY_BYTES,
            Destination::Kafka(_) | Destination::Shard { .. } | Destination::Producer { .. } => {
                self.body.get_size_bytes() >= FULL_BATCH_BYTES
            }
        }
    }

    #[inline]
    pub fn add_input(
        &mut self,
        input: SentInput,
        workload: &WorkloadSpec,
        offset: u64,
        data: &[u8],
    ) {
        let WorkloadSpec { key, key_order, .. } = workload;
        if self.inputs.is_empty() {
            self.inputs.reserve(INITIAL_BATCH_RECORDS);
            self.body.0.reserve(
                FULL_BATCH_BYTES.min(INITIAL_BATCH_RECORDS * (data.len() + key.len() + 8)),
            );
        }
        self.inputs.push(input);
        let native_app = match &self.destination {
            Destination::Shard { app, .. } => Some(*app),
            Destination::Producer { apps, .. } => Some(apps[workload.app_index].id),
            _ => None,
        };
        if let Some(app) = native_app {
            let idempotency_key = key_order.map(|order| order.create_key(offset));
            let idempotency_key = idempotency_key.as_slice().as_flattened();
            return self.body.push(&AppendRecord { app, key, idempotency_key, data });
        }
        if let Destination::Kafka(_) = self.destination {
            self.offsets.push(InputOffset(offset));
            return self.body.push(&AppendRecord {
                app: AppId(0),
                key,
                idempotency_key: b"",
                data,
            });
        }
        self.idempotency_key.clear();
        write!(self.idempotency_key, "payment-request-{offset:020}")
            .expect("a String accepts every write");
        if let Destination::HttpSingle { .. } = self.destination {
            return self.body.0.extend_from_slice(data);
        }
        self.base64_data.clear();
        BASE64_STANDARD.encode_string(data, &mut self.base64_data);
        let line =
            AppendLine { key, idempotency_key: &self.idempotency_key, data: &self.base64_data };
        line.encode_into(&mut self.body.0);
    }

    /// Calls `on_accept` before any acknowledgement of the batch can reach the verifier.
    pub fn submit_batch(
        &mut self,
        sent_us: u64,
        on_accept: impl FnOnce(&[SentInput]),
    ) -> SubmitStatus {
        let Ok(permit) = self.window.clone().try_acquire_owned() else {
            return SubmitStatus::Blocked;
        };
        let body = mem::take(&mut self.body);
        let request = match &mut self.destination {
            Destination::Shard { producer, shard, .. } => {
                match producer.try_submit_to_shard(*shard, body, self.inputs.len()) {
                    Ok(pending) => Request::Submitted(pending),
                    Err(body) => {
                        self.body = body;
                        return SubmitStatus::Blocked;
                    }
                }
            }
            Destination::Producer { client, producer, .. } => {
                let Ok(producer) = producer.clone().try_lock_owned() else {
                    self.body = body;
                    return SubmitStatus::Blocked;
                };
                submit_to_producer(client, producer, &body)
            }
            Destination::Kafka(producer) => {
                Request::Kafka(producer.submit_records(&body), mem::take(&mut self.offsets))
            }
            Destination::HttpLines(gateway) => Request::HttpLines(gateway.clone(), body.0.into()),
            Destination::HttpSingle { connection, app_name, is_call } => Request::HttpSingle {
                app_name: app_name.clone(),
                is_call: *is_call,
                connection: connection.clone().try_lock_owned().expect("one request is in flight"),
                idempotency_key: self.idempotency_key.clone(),
                data: body.0,
            },
        };
        on_accept(&self.inputs);
        let batch = SentBatch { inputs: mem::take(&mut self.inputs), sent_us, request, permit };
        // The receiver ends early only with an error, which ends the run.
        let _ = self.sent_batches.send(batch);
        SubmitStatus::Submitted
    }
}

/// Holds `producer` until it has accepted all of `records`.
fn submit_to_producer(
    client: &Client,
    mut producer: OwnedMutexGuard<Producer>,
    records: &AppendBatch,
) -> Request {
    let mut batch = client.create_batch();
    for record in records.iter().flatten() {
        batch.push(&record).expect("generated records are within the limits");
    }
    let mut submission = Box::pin(async move { producer.submit_batch(batch).await });
    match (&mut submission).now_or_never() {
        Some(pending) => Request::SubmittedBatch(pending),
        None => Request::BlockedBatch(tokio::spawn(submission)),
    }
}

async fn collect_receipts(
    pending: PendingBatch,
    receipts: &mut Vec<(InputOffset, Timestamp)>,
) -> anyhow::Result<()> {
    for result in pending.wait_for_results().await {
        let Receipt { offset, timestamp, .. } = result?;
        receipts.push((offset, timestamp));
    }
    Ok(())
}

async fn receive_acknowledgements(
    mut batches: mpsc::UnboundedReceiver<SentBatch>,
    verifier: Arc<Verifier>,
    clock: RunClock,
) -> anyhow::Result<()> {
    let (mut findings, mut record, mut receipts) = (Findings::default(), Vec::new(), Vec::new());
    while let Some(SentBatch { inputs, sent_us, request, permit }) = batches.recv().await {
        let first_workload = &verifier.workloads[inputs[0].rank as usize];
        let outputs = complete_request(request, first_workload, &mut receipts)
            .await
            .context("an append failed")?;
        drop(permit);
        let (receipt_count, input_count) = (receipts.len(), inputs.len());
        ensure!(
            receipt_count == input_count,
            "an append of {input_count} records has {receipt_count} results"
        );
        for (input, receipt) in inputs.into_iter().zip(receipts.drain(..)) {
            verifier.record_acknowledgement(input, sent_us, receipt, &mut record, &mut findings);
        }
        verifier.record_outputs(&outputs, clock.read_us(), &mut findings)?;
    }
    Ok(())
}

/// Returns the outputs of a call.
async fn complete_request(
    request: Request,
    first_workload: &WorkloadSpec,
    receipts: &mut Vec<(InputOffset, Timestamp)>,
) -> anyhow::Result<KeyedOutputBatch> {
    let mut outputs = KeyedOutputBatch::default();
    let convert = |saved: Acknowledgement| (InputOffset(saved.offset), saved.timestamp);
    match request {
        Request::Submitted(pending) => {
            let result = pending.await?;
            for outcome in result.outcomes {
                let Receipt { offset, timestamp, .. } =
                    Receipt::from_outcome(outcome, result.timestamp)?;
                receipts.push((offset, timestamp));
            }
        }
        Request::SubmittedBatch(pending) => collect_receipts(pending, receipts).await?,
        Request::BlockedBatch(task) => collect_receipts(task.await?, receipts).await?,
        Request::Kafka(acknowledgement, offsets) => {
            acknowledgement.await?;
            receipts.extend(offsets.into_iter().map(|offset| (offset, Timestamp(0))));
        }
        Request::HttpLines(gateway, lines) => {
            let append =
                || async { gateway.append_lines(lines.clone()).await?.into_iter().collect() };
            let saved: Vec<_> = retry_request(append).await?;
            receipts.extend(saved.into_iter().map(convert));
        }
        Request::HttpSingle { mut connection, app_name, idempotency_key, data, is_call } => {
            let workload = (&*app_name, &*first_workload.key);
            let query = if is_call { CALL_QUERY } else { "" };
            let reply: AppendReply =
                connection.append_record(workload, query, &idempotency_key, &data).await?;
            ensure!(reply.outputs.is_some() == is_call, "a call was not processed in time");
            receipts.push(convert(reply.saved));
            for line in reply.outputs.iter().flatten() {
                let data = line.data.as_ref().map(|data| OutputBody::Data(&data.0));
                outputs.push(&KeyedOutput {
                    is_imported: false,
                    timer_id: None,
                    sequence: Default::default(),
                    commit_time_ms: None,
                    key: &first_workload.key,
                    offset: OutputOffset(line.offset),
                    input_offset: InputOffset(line.input_offset),
                    body: data.unwrap_or(OutputBody::Rejected { reason: "" }),
                });
            }
        }
    }
    Ok(outputs)
}

pub async fn retry_request<T, F>(send_request: impl Fn() -> F) -> Result<T, HttpError>
where
    F: Future<Output = Result<T, HttpError>>,
{
    let deadline = Instant::now() + CLIENT_TIMEOUT;
    loop {
        match send_request().await {
            Err(error) if error.is_transient() && Instant::now() < deadline => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}
