//! Publishes the outputs of one stream's merchants, and reads them back.
//!
//! Each merchant has a subject and at most one publish in flight, which is conditional on the
//! subject's last sequence. Outputs that become due meanwhile form its next message.

use std::{collections::VecDeque, error::Error as _, sync::Arc, time::Duration};

use anyhow::{Context as _, ensure};
use async_nats::jetstream::{
    self, ErrorCode, consumer::pull::OrderedConfig, context::PublishError, message::PublishMessage,
    publish::PublishAck,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use tailfold_bench::{
    clock::RunClock,
    guests::ReferenceFold,
    load::{
        profile::WorkloadSpec,
        schedule::{RateProfile, Schedule},
        statistics::Latencies,
    },
};
use tailfold_protocol::{
    InputOffset, Timestamp,
    records::{InputRecord, OutputBody},
};

/// Below the server's default limit of 1 MiB.
const MAX_MESSAGE_BYTES: usize = 512 << 10;
const MAX_RETRY_COUNT: usize = 1000;

struct Merchant {
    workload: Arc<WorkloadSpec>,
    fold: Box<dyn ReferenceFold>,
    next_input_offset: u64,
    last_sequence: u64,
    /// The scheduled times of inputs whose outputs are not yet published.
    waiting_us: VecDeque<u64>,
    /// Whether the merchant is in the ready queue or has a publish in flight.
    is_active: bool,
}

impl Merchant {
    fn new(workload: Arc<WorkloadSpec>) -> Self {
        let fold = workload.traffic.guest.create_reference_fold();
        Self {
            workload,
            fold,
            next_input_offset: 0,
            last_sequence: 0,
            waiting_us: VecDeque::new(),
            is_active: false,
        }
    }

    /// Appends the outputs of the next input to `message`.
    fn fold_next_input(&mut self, record: &mut Vec<u8>, message: &mut Vec<u8>) {
        self.workload.traffic.generate_input(self.next_input_offset, record);
        let offset = InputOffset(self.next_input_offset);
        self.fold.apply(
            &InputRecord {
                offset,
                timestamp: Timestamp(0),
                data: record,
                cause: Default::default(),
            },
            &mut |body| {
                message.extend_from_slice(match body {
                    OutputBody::Data(data) => data,
                    OutputBody::Rejected { reason } => reason.as_bytes(),
                });
            },
        );
        self.next_input_offset += 1;
    }
}

/// Sends `message`, and returns a future of its acknowledgement.
///
/// The server can refuse a publish that closely follows the acknowledgement of the subject's last
/// one. The retry has the same condition, so it cannot hide a wrong sequence.
async fn start_publish(
    context: &jetstream::Context,
    subject: String,
    message: PublishMessage,
) -> Result<impl Future<Output = Result<PublishAck, PublishError>>, PublishError> {
    let is_transient = |error: &PublishError| {
        let cause = error.source().and_then(|cause| cause.downcast_ref::<jetstream::Error>());
        cause.is_some_and(|cause| {
            cause.error_code() == ErrorCode::STREAM_WRONG_LAST_SEQUENCE_CONSTANT
        })
    };
    let acknowledgement = context.send_publish(subject.clone(), message.clone()).await?;
    Ok(async move {
        let mut result = acknowledgement.await;
        for _ in 0..MAX_RETRY_COUNT {
            if !result.as_ref().is_err_and(is_transient) {
                break;
            }
            result = context.send_publish(subject.clone(), message.clone()).await?.await;
        }
        result
    })
}

#[derive(Default)]
pub struct StreamResult {
    /// Of inputs scheduled in the measured time.
    pub latencies: Latencies,
    /// Inputs acknowledged in the measured time.
    pub acknowledged_count: u64,
}

pub struct StreamPublisher {
    name: String,
    context: jetstream::Context,
    merchants: Vec<Merchant>,
}

impl StreamPublisher {
    pub fn new(
        name: String,
        context: jetstream::Context,
        workloads: Vec<Arc<WorkloadSpec>>,
    ) -> Self {
        Self { name, context, merchants: workloads.into_iter().map(Merchant::new).collect() }
    }

    /// Runs `profile`, whose time from `measured_from_us` is measured, and awaits every publish.
    pub async fn publish_outputs(
        &mut self,
        clock: RunClock,
        profile: RateProfile,
        measured_from_us: u64,
        max_in_flight: usize,
        seed: u64,
    ) -> anyhow::Result<StreamResult> {
        let measured_us = measured_from_us..profile.interval_us.end;
        let weights = self.merchants.iter().map(|merchant| merchant.workload.weight).collect();
        let mut schedule = Schedule::new(profile, weights, seed);
        let (mut ready, mut in_flight) = (VecDeque::new(), FuturesUnordered::new());
        let (mut result, mut record) = (StreamResult::default(), Vec::new());
        while schedule.get_next_time_us().is_some() || !ready.is_empty() || !in_flight.is_empty() {
            let now_us = clock.read_us();
            while let Some((scheduled_us, index)) = schedule.pop_due_input(now_us) {
                let merchant = &mut self.merchants[index];
                merchant.waiting_us.push_back(scheduled_us);
                if !std::mem::replace(&mut merchant.is_active, true) {
                    ready.push_back(index);
                }
            }
            while in_flight.len() < max_in_flight
                && let Some(index) = ready.pop_front()
            {
                let merchant = &mut self.merchants[index];
                let (mut payload, mut scheduled_us) = (Vec::new(), Vec::new());
                while payload.len() < MAX_MESSAGE_BYTES
                    && let Some(time_us) = merchant.waiting_us.pop_front()
                {
                    merchant.fold_next_input(&mut record, &mut payload);
                    scheduled_us.push(time_us);
                }
                let message = PublishMessage::build()
                    .payload(payload.into())
                    .expected_last_subject_sequence(merchant.last_sequence);
                let publish =
                    start_publish(&self.context, format!("{}.{index}", self.name), message).await?;
                in_flight.push(async move { (index, scheduled_us, publish.await) });
            }

            let next_time_us = schedule.get_next_time_us();
            let (index, scheduled_us, acknowledgement) = tokio::select! {
                Some(publish) = in_flight.next() => publish,
                () = clock.sleep_until(next_time_us.unwrap_or(0)), if next_time_us.is_some() => continue,
            };
            let merchant = &mut self.merchants[index];
            merchant.last_sequence =
                acknowledgement.context("a conditional publish failed")?.sequence;
            merchant.is_active = !merchant.waiting_us.is_empty();
            ready.extend(merchant.is_active.then_some(index));
            let now_us = clock.read_us();
            if measured_us.contains(&now_us) {
                result.acknowledged_count += scheduled_us.len() as u64;
            }
            for time_us in scheduled_us.into_iter().filter(|time_us| measured_us.contains(time_us))
            {
                result.latencies.record(now_us - time_us);
            }
        }
        Ok(result)
    }

    /// Reads the whole stream and compares it with a second fold. Returns the input count.
    pub async fn check_outputs(&self) -> anyhow::Result<u64> {
        let stream = self.context.get_stream(&self.name).await?;
        let mut messages =
            stream.create_consumer(OrderedConfig::default()).await?.messages().await?;
        let mut references: Vec<_> = self
            .merchants
            .iter()
            .map(|merchant| Merchant::new(merchant.workload.clone()))
            .collect();
        let (mut record, mut expected) = (Vec::new(), Vec::new());
        for _ in 0..stream.cached_info().state.messages {
            let message = tokio::time::timeout(Duration::from_secs(60), messages.next()).await?;
            let message = message.context("the consumer ended early")??;
            let index: usize = message.subject.rsplit('.').next().unwrap_or_default().parse()?;
            expected.clear();
            while expected.len() < message.payload.len() {
                references[index].fold_next_input(&mut record, &mut expected);
            }
            ensure!(message.payload == expected, "subject {} has a wrong output", message.subject);
        }
        for (reference, merchant) in references.iter().zip(&self.merchants) {
            let (stored, published) = (reference.next_input_offset, merchant.next_input_offset);
            ensure!(
                stored == published,
                "{} has outputs of {stored} of {published} inputs",
                merchant.workload.key
            );
        }
        Ok(references.iter().map(|reference| reference.next_input_offset).sum())
    }
}
