//! A service that sends random records through one producer at a time.

use std::{sync::Arc, time::Duration};

use kafka_protocol::{ResponseError, messages::InitProducerIdRequest};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    java::JavaProducer,
    ledger::{Ledger, Record, RecordId, RecordKind},
    librdkafka::LibrdkafkaProducer,
    rules::{ProducerRules, RETRY_BACKOFF, Report},
    transport::{Outcome, Transport, build_request},
};
use crate::{
    check::{Violation, fail},
    kafka::{
        ClientContext, DAY, GATEWAYS, MINUTE, PRODUCER_APPS, connection::REQUEST_TIMEOUT,
        runtime::POLL_INTERVAL,
    },
};

const COMMON_KEY_COUNT: usize = 6;
const MAX_PENDING_RECORD_COUNT: usize = 60;
/// These errors tell a reader that the transmission saved nothing.
const UNSAVED_MESSAGES: [&str; 2] = ["max_workloads_per_application", "an earlier batch"];
/// Identifies the only error that may stop a producer.
const REPETITION_MESSAGE: &str = "repeats a record that was saved in an earlier epoch";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Library {
    Java,
    Librdkafka,
    LibrdkafkaWithoutIdempotence,
}

/// Each probability is that of one record, or else of one batch.
#[derive(Debug)]
struct Options {
    library: Library,
    topic_count: usize,
    delivery_timeout: Duration,
    max_batch_gap: Duration,
    invalid_probability: f64,
    new_key_probability: f64,
    idempotency_key_probability: f64,
    leader_change_probability: f64,
    disconnect_probability: f64,
    restart_probability: f64,
    suspend_probability: f64,
}

impl Options {
    fn draw(context: &ClientContext) -> Self {
        use Library::*;
        let library = context.draw_item(&[
            [Java; 4],
            [Java; 4],
            [Librdkafka; 4],
            [Librdkafka, Librdkafka, Librdkafka, LibrdkafkaWithoutIdempotence],
        ]);
        Self {
            library: context.draw_item(&library),
            topic_count: context.draw_item(&[1, 1, 2]),
            delivery_timeout: Duration::from_secs(context.draw_item(&[2, 5, 15])),
            max_batch_gap: Duration::from_millis(context.draw_item(&[50, 200, 1_000])),
            invalid_probability: context.draw_item(&[0.0, 0.01, 0.05]),
            new_key_probability: context.draw_item(&[0.0, 0.0, 0.05]),
            idempotency_key_probability: context.draw_item(&[0.0, 0.0, 0.3]),
            leader_change_probability: context.draw_item(&[0.0, 0.05, 0.3]),
            disconnect_probability: context.draw_item(&[0.0, 0.02, 0.2]),
            restart_probability: context.draw_item(&[0.0, 0.0, 0.1]),
            suspend_probability: context.draw_item(&[0.0, 0.0, 0.05]),
        }
    }
}

pub struct Application {
    context: ClientContext,
    ledger: Arc<Mutex<Ledger>>,
    index: usize,
    options: Options,
    must_progress: bool,
    /// Whether a record must still be acknowledged after the last traffic.
    needs_probe: bool,
}

/// One instance of a library's producer.
struct Producer {
    instance: usize,
    rules: Box<dyn ProducerRules>,
    transport: Transport,
    /// The time for which it was suspended, which its timeouts exclude.
    suspended_time: Duration,
    pending_record_count: usize,
    last_error: String,
    has_failed: bool,
}

impl Producer {
    fn get_time(&self) -> Instant {
        Instant::now() - self.suspended_time
    }
}

impl Application {
    pub fn new(
        context: &ClientContext,
        ledger: &Arc<Mutex<Ledger>>,
        index: usize,
        can_fill_producer_table: bool,
    ) -> Self {
        let options = Options::draw(context);
        tracing::info!(index, ?options, "Kafka producer");
        let must_progress =
            !can_fill_producer_table && options.library != Library::LibrdkafkaWithoutIdempotence;
        let (context, ledger) = (context.clone(), ledger.clone());
        Self { context, ledger, index, options, must_progress, needs_probe: false }
    }

    pub async fn run_producers(mut self) -> Result<(), Violation> {
        loop {
            self.context.wait_for_activity(true).await;
            let producer = self.create_producer().await;
            self.run_producer(producer).await?;
            self.context.count_event("producer restarts");
        }
    }

    async fn allocate_producer_id(&self) -> i64 {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        loop {
            if let Ok(mut connection) =
                self.context.connect(self.context.draw_item(&GATEWAYS)).await
                && let Ok(response) =
                    connection.exchange_request(1, &request, REQUEST_TIMEOUT).await
                && response.error_code == 0
            {
                return response.producer_id.0;
            }
            sleep(RETRY_BACKOFF).await;
        }
    }

    async fn create_producer(&self) -> Producer {
        let producer_id = self.allocate_producer_id().await;
        let rules: Box<dyn ProducerRules> = match self.options.library {
            Library::Java => Box::new(JavaProducer::new(producer_id)),
            Library::Librdkafka => Box::new(LibrdkafkaProducer::new(Some(producer_id))),
            Library::LibrdkafkaWithoutIdempotence => Box::new(LibrdkafkaProducer::new(None)),
        };
        let mut ledger = self.ledger.lock();
        ledger.instance_count += 1;
        Producer {
            instance: ledger.instance_count,
            rules,
            transport: Transport::new(&self.context),
            suspended_time: Duration::ZERO,
            pending_record_count: 0,
            last_error: String::new(),
            has_failed: false,
        }
    }

    /// Returns when the application replaces its producer.
    async fn run_producer(&mut self, mut producer: Producer) -> Result<(), Violation> {
        let mut next_batch_at = Instant::now();
        loop {
            let (is_active, is_idle) =
                (self.context.is_active(), producer.pending_record_count == 0);
            self.needs_probe |= is_active && self.must_progress;
            let is_due = is_active && Instant::now() >= next_batch_at;
            if is_due && is_idle && self.context.draw_bool(self.options.restart_probability) {
                return Ok(());
            } else if is_due && producer.pending_record_count < MAX_PENDING_RECORD_COUNT {
                next_batch_at = Instant::now()
                    + self.context.draw_duration(POLL_INTERVAL, self.options.max_batch_gap);
                for _ in 0..self.context.draw_item(&[1, 1, 2, 4]) {
                    let record_count = self.context.draw_item(&[1, 2, 3, 6]);
                    self.push_batch(&mut producer, record_count, false);
                }
            } else if !is_active && is_idle && self.needs_probe {
                self.push_batch(&mut producer, 1, true);
            }
            self.exchange_batches(&mut producer)?;
            if producer.has_failed {
                self.context.count_event("stopped producers");
                self.ledger.lock().pending_work.remove(&self.index);
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
            if is_due {
                self.inject_faults(&mut producer).await?;
            }
        }
    }

    async fn inject_faults(&mut self, producer: &mut Producer) -> Result<(), Violation> {
        if self.context.draw_bool(self.options.leader_change_probability) {
            producer.transport.leader ^= 1;
            producer.rules.handle_leader_change();
        }
        let is_suspended = self.context.draw_bool(self.options.suspend_probability);
        if is_suspended || self.context.draw_bool(self.options.disconnect_probability) {
            let outcomes = [0, 1].map(|index| producer.transport.close_link(index));
            self.handle_outcomes(producer, outcomes.concat())?;
        }
        if is_suspended {
            self.context.count_event("producer suspensions");
            self.ledger.lock().pending_work.remove(&self.index);
            let start = Instant::now();
            self.context.wait_for_activity(false).await;
            self.context.wait_for_activity(true).await;
            producer.suspended_time += start.elapsed();
        }
        Ok(())
    }

    /// Returns an acknowledged record whose idempotency key is certain not to have expired.
    fn draw_keyed_record(&self, ledger: &Ledger, record: &Record) -> Option<RecordId> {
        let ids = Vec::from_iter((0..ledger.records.len()).filter(|id| {
            let other = &ledger.records[*id];
            (other.kind, other.topic) == (RecordKind::WithIdempotencyKey, record.topic)
                && other.is_acknowledged
                && record.skipped_time - other.skipped_time < DAY / 2
        }));
        (!ids.is_empty() && self.options.suspend_probability == 0.0)
            .then(|| self.context.draw_item(&ids))
    }

    fn vary_record(&self, ledger: &Ledger, record: &mut Record) {
        let (context, options) = (&self.context, &self.options);
        if context.draw_bool(options.new_key_probability) {
            record.key = format!("new-{}", ledger.records.len());
        }
        if context.draw_bool(options.invalid_probability) {
            record.kind = RecordKind::Invalid;
        } else if context.draw_bool(options.idempotency_key_probability) {
            record.kind = RecordKind::WithIdempotencyKey;
            if let Some(id) =
                self.draw_keyed_record(ledger, record).filter(|_| context.draw_bool(0.3))
            {
                record.kind =
                    context.draw_item(&[RecordKind::Resend(id), RecordKind::Conflict(id)]);
                record.key.clone_from(&ledger.records[id].key);
            }
        }
    }

    /// A probe has a valid record for a workload that exists, if any does.
    fn push_batch(&self, producer: &mut Producer, record_count: usize, is_probe: bool) {
        let topic = self.context.draw_item(&[0, 1][..self.options.topic_count]);
        let state = self.context.lock_state();
        let mut workloads = state.outputs.workloads.keys();
        let existing_key = workloads.find(|(app, _)| is_probe && *app == PRODUCER_APPS[topic].0);
        let existing_key = existing_key.map(|(_, key)| key.clone());
        let (created_at, skipped_time) = (state.true_time, state.skipped_time);
        drop(state);
        let ledger = &mut *self.ledger.lock();
        let first_id = ledger.records.len();
        for _ in 0..record_count {
            let key_index = self.context.draw_item(&Vec::from_iter(0..COMMON_KEY_COUNT));
            let mut record = Record {
                instance: producer.instance,
                topic,
                key: existing_key.clone().unwrap_or_else(|| format!("merchant-{key_index}")),
                kind: RecordKind::Plain,
                created_at,
                skipped_time,
                is_acknowledged: false,
                gateway_mask: 0,
                has_lost_connection: false,
                may_stop_producer: false,
                had_unknown_outcome: false,
                may_repeat: false,
            };
            if !is_probe {
                self.vary_record(ledger, &mut record);
            }
            ledger.records.push(record);
        }
        producer.pending_record_count += record_count;
        let deadline = producer.get_time() + self.options.delivery_timeout;
        producer.rules.push_batch(topic, (first_id..ledger.records.len()).collect(), deadline);
    }

    fn exchange_batches(&mut self, producer: &mut Producer) -> Result<(), Violation> {
        let previous_leader = producer.transport.leader;
        self.handle_outcomes(producer, Vec::new())?;
        for index in 0..GATEWAYS.len() {
            while let outcomes = producer.transport.poll_link(index)
                && !outcomes.is_empty()
            {
                self.handle_outcomes(producer, outcomes)?;
            }
        }
        if producer.transport.leader != previous_leader {
            producer.rules.handle_leader_change();
        }
        let now = producer.get_time();
        for topic in 0..self.options.topic_count {
            while producer.pending_record_count > 0
                && producer.transport.prepare_send()
                && let Some(attempt) = producer.rules.take_attempt(topic, now)
            {
                self.record_transmission(&attempt.records, producer.transport.leader);
                let request = build_request(&self.ledger.lock(), &attempt);
                producer.transport.send_attempt(attempt, request);
            }
        }
        let Producer { pending_record_count, last_error, .. } = producer;
        let pending_work = &mut self.ledger.lock().pending_work;
        if *pending_record_count == 0 && !self.needs_probe {
            pending_work.remove(&self.index);
        } else {
            let work =
                format!("Kafka producer {} has no acknowledgement: {last_error}", self.index);
            pending_work.insert(self.index, work);
        }
        Ok(())
    }

    fn record_transmission(&self, ids: &[RecordId], gateway_index: usize) {
        let skipped_time = self.context.lock_state().skipped_time;
        let lifetime = self.context.client.get_cluster_map().retention.audit_horizon.max(DAY);
        for id in ids {
            let record = &mut self.ledger.lock().records[*id];
            let age = skipped_time - record.skipped_time + 10 * MINUTE;
            record.gateway_mask |= 1 << gateway_index;
            record.may_repeat |= record.had_unknown_outcome && age >= lifetime;
        }
    }

    fn handle_outcomes(
        &mut self,
        producer: &mut Producer,
        outcomes: Vec<Outcome>,
    ) -> Result<(), Violation> {
        let (now, mut reports) = (producer.get_time(), Vec::new());
        for (attempt, result, message) in outcomes {
            tracing::debug!(self.index, ?attempt, ?result, message, "Kafka produce result");
            if let Err(error) = result {
                self.context.count_event(&format!("produce errors {error:?}"));
                let is_unknown = matches!(
                    error,
                    ResponseError::NetworkException | ResponseError::RequestTimedOut
                ) && !UNSAVED_MESSAGES.iter().any(|text| message.contains(text));
                for id in &attempt.records {
                    let record = &mut self.ledger.lock().records[*id];
                    record.had_unknown_outcome |= is_unknown;
                    record.has_lost_connection |= error == ResponseError::NetworkException;
                }
                producer.last_error = format!("{error:?} {message}");
            }
            let first_index = reports.len();
            producer.rules.handle_result(&attempt, result, now, &mut reports);
            let may_stop = self.options.library == Library::Librdkafka
                && result == Err(ResponseError::OutOfOrderSequenceNumber)
                && message.contains(REPETITION_MESSAGE)
                && (attempt.records.iter())
                    .any(|id| self.ledger.lock().records[*id].may_stop_producer);
            let is_expected = |report: &mut Report| may_stop && matches!(report, Report::Fatal(_));
            producer.has_failed |= reports.extract_if(first_index.., is_expected).count() > 0;
        }
        producer.rules.poll(now, &mut reports);
        reports.into_iter().try_for_each(|report| self.handle_report(producer, report))
    }

    fn handle_report(&mut self, producer: &mut Producer, report: Report) -> Result<(), Violation> {
        tracing::debug!(self.index, ?report, "Kafka delivery report");
        let records = &mut self.ledger.lock().records;
        let can_expire_keys = self.options.suspend_probability > 0.0;
        let record_renumbering = |record: &mut Record| match record.kind {
            RecordKind::Plain => record.may_stop_producer |= record.had_unknown_outcome,
            _ => record.may_repeat |= record.had_unknown_outcome && can_expire_keys,
        };
        match report {
            Report::Acknowledged(ids) => {
                self.context.count_event("acknowledged batches");
                self.needs_probe &= self.context.is_active();
                producer.pending_record_count -= ids.len();
                ids.into_iter().for_each(|id| records[id].is_acknowledged = true);
            }
            Report::Failed(ids) => {
                self.context.count_event("failed batches");
                producer.pending_record_count -= ids.len();
            }
            Report::RenumberedAfterTimeout(ids) => {
                ids.into_iter().for_each(|id| record_renumbering(&mut records[id]));
            }
            Report::RenumberedAfterError { records: ids, causes } => {
                let Record { topic, gateway_mask, has_lost_connection, .. } = records[ids[0]];
                // A connection that received every transmission of both must have withheld the error.
                let is_unrecognizable = |cause: &Record| {
                    let has_two_gateways = (cause.gateway_mask | gateway_mask).count_ones() > 1;
                    cause.topic != topic && (has_two_gateways || has_lost_connection)
                };
                if causes.iter().any(|id| is_unrecognizable(&records[*id])) {
                    ids.into_iter().for_each(|id| record_renumbering(&mut records[id]));
                }
            }
            // The library has stopped, so the responses to its later batches have no effect.
            Report::Fatal(_) if producer.has_failed => {}
            Report::Fatal(cause) => {
                fail!(Liveness, "Kafka producer {} failed: {cause}", self.index)
            }
        }
        Ok(())
    }
}
