//! The rules of librdkafka's producer: `rd_kafka_handle_Produce_error` and the functions around it.
//! The model omits transactions and `enable.gapless.guarantee`.

use std::{collections::VecDeque, time::Duration};

use kafka_protocol::ResponseError;
use tailfold_kafka::records::ProducerSequence;
use tokio::time::Instant;

use super::{
    ledger::RecordId,
    rules::{Attempt, ProducerRules, RETRY_BACKOFF, Report},
};

/// The default `retry.backoff.max.ms`.
const MAX_RETRY_BACKOFF: Duration = Duration::from_secs(1);

struct Batch {
    records: Vec<RecordId>,
    deadline: Instant,
    /// Assigned at the first transmission in an epoch.
    sequence: Option<i32>,
    is_in_flight: bool,
    /// The delay after its next failure.
    backoff: Duration,
}

#[derive(Default)]
struct Partition {
    /// The batches without a delivery report, oldest first.
    batches: VecDeque<Batch>,
    next_sequence: i32,
    acknowledged_end: i32,
    /// Nothing is sent before this time, nor before all requests in flight have ended.
    drained_at: Option<Instant>,
}

impl Partition {
    fn has_requests(&self) -> bool {
        self.batches.iter().any(|batch| batch.is_in_flight)
    }
}

/// Why the producer raises its epoch.
#[derive(Default)]
struct Bump {
    has_message_timeout: bool,
    /// The first record of each batch that received a definitive error.
    failed_batches: Vec<RecordId>,
}

pub struct LibrdkafkaProducer {
    /// `None` with the default `enable.idempotence=false`.
    producer_id: Option<i64>,
    epoch: i16,
    /// While it is set, all partitions drain.
    pending_bump: Option<Bump>,
    partitions: [Partition; 2],
}

impl LibrdkafkaProducer {
    pub fn new(producer_id: Option<i64>) -> Self {
        Self { producer_id, epoch: 0, pending_bump: None, partitions: Default::default() }
    }

    fn request_bump(&mut self, record_cause: impl FnOnce(&mut Bump)) {
        if self.producer_id.is_some() {
            record_cause(self.pending_bump.get_or_insert_default());
        }
    }
}

impl ProducerRules for LibrdkafkaProducer {
    fn push_batch(&mut self, topic: usize, records: Vec<RecordId>, deadline: Instant) {
        let batch = Batch {
            records,
            deadline,
            sequence: None,
            is_in_flight: false,
            backoff: RETRY_BACKOFF,
        };
        self.partitions[topic].batches.push_back(batch);
    }

    fn poll(&mut self, now: Instant, reports: &mut Vec<Report>) {
        for topic in 0..self.partitions.len() {
            let is_expired = |batch: &mut Batch| batch.deadline <= now && !batch.is_in_flight;
            while let Some(batch) = self.partitions[topic].batches.pop_front_if(is_expired) {
                reports.push(Report::Failed(batch.records));
                self.request_bump(|bump| bump.has_message_timeout = true);
            }
        }
        if !self.partitions.iter().any(Partition::has_requests)
            && let Some(bump) = self.pending_bump.take()
        {
            self.epoch += 1;
            for partition in &mut self.partitions {
                (partition.next_sequence, partition.acknowledged_end) = (0, 0);
                for batch in partition.batches.iter_mut().filter(|batch| batch.sequence.is_some()) {
                    batch.sequence = None;
                    let (records, causes) = (batch.records.clone(), bump.failed_batches.clone());
                    reports.push(match bump.has_message_timeout {
                        true => Report::RenumberedAfterTimeout(records),
                        false => Report::RenumberedAfterError { records, causes },
                    });
                }
            }
        }
    }

    fn take_attempt(&mut self, topic: usize, now: Instant) -> Option<Attempt> {
        let partition = &mut self.partitions[topic];
        let has_requests = partition.has_requests();
        partition.drained_at.take_if(|time| *time <= now && !has_requests);
        (partition.drained_at.is_none() && self.pending_bump.is_none()).then_some(())?;
        let batch = partition.batches.iter_mut().find(|batch| !batch.is_in_flight)?;
        let first_sequence = *batch.sequence.get_or_insert(partition.next_sequence);
        let end = first_sequence + batch.records.len() as i32;
        (partition.next_sequence, batch.is_in_flight) = (partition.next_sequence.max(end), true);
        let sequence = (self.producer_id).map(|producer_id| ProducerSequence {
            producer_id,
            epoch: self.epoch,
            first_sequence,
        });
        Some(Attempt { topic, records: batch.records.clone(), sequence })
    }

    fn handle_result(
        &mut self,
        attempt: &Attempt,
        result: Result<(), ResponseError>,
        now: Instant,
        reports: &mut Vec<Report>,
    ) {
        let partition = &mut self.partitions[attempt.topic];
        let index = partition.batches.iter().position(|batch| batch.records == attempt.records);
        let index = index.expect("a batch in flight has no delivery report");
        let batch = &mut partition.batches[index];
        let sequence = batch.sequence.expect("the batch was sent");
        batch.is_in_flight = false;
        match result {
            Ok(()) | Err(ResponseError::DuplicateSequenceNumber) => {
                partition.acknowledged_end = sequence + batch.records.len() as i32;
                // The acknowledgement covers the earlier batches, which wait for a retry.
                let first_index = if self.producer_id.is_some() { 0 } else { index };
                let batches = partition.batches.drain(first_index..=index);
                reports.extend(batches.map(|batch| Report::Acknowledged(batch.records)));
            }
            Err(ResponseError::OutOfOrderSequenceNumber) => {
                if sequence <= partition.acknowledged_end {
                    reports.push(Report::Fatal(format!("{attempt:?} is out of order")));
                }
                self.request_bump(|bump| bump.failed_batches.push(attempt.records[0]));
            }
            Err(
                ResponseError::NetworkException
                | ResponseError::RequestTimedOut
                | ResponseError::UnknownTopicOrPartition
                | ResponseError::KafkaStorageError,
            ) => {
                partition.drained_at = partition.drained_at.max(Some(now + batch.backoff));
                batch.backoff = (2 * batch.backoff).min(MAX_RETRY_BACKOFF);
            }
            Err(_) => {
                let batch = partition.batches.remove(index).expect("it was found");
                reports.push(Report::Failed(batch.records));
                self.request_bump(|bump| bump.failed_batches.push(attempt.records[0]));
            }
        }
    }

    fn handle_leader_change(&mut self) {
        for partition in &mut self.partitions {
            partition.drained_at.get_or_insert_with(Instant::now);
        }
    }
}
