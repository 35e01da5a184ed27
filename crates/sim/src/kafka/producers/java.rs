//! The rules of Apache Kafka's Java producer: `Sender`, `RecordAccumulator` and
//! `TransactionManager`. The model omits transactions and the splitting of oversized batches.

use std::collections::VecDeque;

use kafka_protocol::ResponseError;
use tailfold_kafka::records::ProducerSequence;
use tokio::time::Instant;

use super::{
    ledger::RecordId,
    rules::{Attempt, ProducerRules, RETRY_BACKOFF, Report},
};

struct Batch {
    records: Vec<RecordId>,
    deadline: Instant,
    /// Assigned at the first transmission.
    sequence: Option<i32>,
    /// Whether it was renumbered since its last transmission.
    is_renumbered: bool,
    is_in_flight: bool,
    retry_at: Option<Instant>,
}

#[derive(Default)]
struct Partition {
    /// The incomplete batches, oldest first. Those with a sequence precede the others.
    batches: VecDeque<Batch>,
    epoch: i16,
    next_sequence: i32,
    /// The sequence after the last acknowledged record.
    acknowledged_end: i32,
    /// The sequence after the last batch that expired without a result.
    unresolved_end: Option<i32>,
    needs_epoch_bump: bool,
}

impl Partition {
    fn has_sequenced_batches(&self) -> bool {
        self.batches.front().is_some_and(|batch| batch.sequence.is_some())
    }

    /// Renumbers every batch that has a sequence, also one that is in flight.
    fn restart_sequences(&mut self, epoch: i16) {
        (self.epoch, self.next_sequence, self.acknowledged_end) = (epoch, 0, 0);
        (self.unresolved_end, self.needs_epoch_bump) = (None, false);
        for batch in self.batches.iter_mut().filter(|batch| batch.sequence.is_some()) {
            (batch.sequence, batch.is_renumbered) = (Some(self.next_sequence), true);
            self.next_sequence += batch.records.len() as i32;
        }
    }

    fn expire_batches(&mut self, now: Instant, reports: &mut Vec<Report>) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.deadline <= now) {
            let end = batch.sequence.map(|sequence| sequence + batch.records.len() as i32);
            self.unresolved_end = self.unresolved_end.max(end);
            reports.push(Report::Failed(batch.records));
        }
        if !self.has_sequenced_batches() && self.unresolved_end.take().is_some() {
            self.needs_epoch_bump |= self.acknowledged_end != self.next_sequence;
        }
    }
}

pub struct JavaProducer {
    producer_id: i64,
    epoch: i16,
    partitions: [Partition; 2],
}

impl JavaProducer {
    pub fn new(producer_id: i64) -> Self {
        Self { producer_id, epoch: 0, partitions: Default::default() }
    }
}

impl ProducerRules for JavaProducer {
    fn push_batch(&mut self, topic: usize, records: Vec<RecordId>, deadline: Instant) {
        let (sequence, is_renumbered, is_in_flight, retry_at) = Default::default();
        let batch = Batch { records, deadline, sequence, is_renumbered, is_in_flight, retry_at };
        self.partitions[topic].batches.push_back(batch);
    }

    fn poll(&mut self, now: Instant, reports: &mut Vec<Report>) {
        self.partitions.iter_mut().for_each(|partition| partition.expire_batches(now, reports));
        self.epoch += i16::from(self.partitions.iter().any(|partition| partition.needs_epoch_bump));
        for partition in &mut self.partitions {
            // Other partitions finish their batches in the old epoch.
            let can_follow = partition.epoch < self.epoch && !partition.has_sequenced_batches();
            if partition.needs_epoch_bump || can_follow {
                partition.restart_sequences(self.epoch);
            }
        }
    }

    fn take_attempt(&mut self, topic: usize, now: Instant) -> Option<Attempt> {
        let partition = &mut self.partitions[topic];
        let index = partition.batches.iter().position(|batch| !batch.is_in_flight)?;
        let batch = &mut partition.batches[index];
        let can_send = match batch.sequence {
            Some(_) => index == 0 && batch.retry_at <= Some(now),
            None => partition.epoch == self.epoch && partition.unresolved_end.is_none(),
        };
        can_send.then_some(())?;
        let first_sequence = *batch.sequence.get_or_insert_with(|| {
            partition.next_sequence += batch.records.len() as i32;
            partition.next_sequence - batch.records.len() as i32
        });
        (batch.is_in_flight, batch.is_renumbered) = (true, false);
        let (producer_id, epoch) = (self.producer_id, partition.epoch);
        let sequence = Some(ProducerSequence { producer_id, epoch, first_sequence });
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
        let is_batch = |batch: &Batch| batch.records == attempt.records;
        let Some(index) = partition.batches.iter().position(is_batch) else {
            // The batch has expired.
            if let (Ok(()), Some(sequence)) = (result, attempt.sequence)
                && sequence.epoch == partition.epoch
            {
                let end = sequence.first_sequence + attempt.records.len() as i32;
                partition.acknowledged_end = partition.acknowledged_end.max(end);
            }
            return;
        };
        let batch = &mut partition.batches[index];
        let sequence = batch.sequence.expect("the batch was sent");
        (batch.is_in_flight, batch.retry_at) = (false, Some(now + RETRY_BACKOFF));
        let report = match result {
            Ok(()) | Err(ResponseError::DuplicateSequenceNumber) => {
                let end = sequence + batch.records.len() as i32;
                partition.acknowledged_end = partition.acknowledged_end.max(end);
                Report::Acknowledged
            }
            Err(ResponseError::OutOfOrderSequenceNumber) => {
                partition.needs_epoch_bump |= match partition.unresolved_end {
                    None => !batch.is_renumbered && sequence == partition.acknowledged_end,
                    Some(end) => sequence == end,
                };
                return;
            }
            Err(ResponseError::ProducerFenced) => {
                return reports.push(Report::Fatal(format!("{attempt:?} is fenced")));
            }
            Err(error) if error.is_retriable() => return,
            Err(_) => {
                partition.needs_epoch_bump = true;
                Report::Failed
            }
        };
        reports.push(report(partition.batches.remove(index).expect("it was found").records));
    }

    /// The next batches go to the new leader while earlier ones are in flight to the old one.
    fn handle_leader_change(&mut self) {}
}
