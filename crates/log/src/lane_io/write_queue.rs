//! One lane's WAL writes, and the messages that wait for them.
//!
//! All replicas of a lane share one batch per poll. A deferred message is released when the batch
//! of its poll and every earlier one are durable.

use std::{collections::VecDeque, time::Duration};

use tailfold_consensus::WriteReceipt;
use tailfold_health::MeanDelay;
use tailfold_protocol::{GroupId, MonotonicTime, NodeId, replication::GroupMessage};
use tailfold_storage::wal::{Record, Ticket, WalError, WalWriter};

const PEAK_DECAY_TICKS: u32 = 48;

#[derive(Default)]
pub struct Completion {
    pub writes: Vec<(GroupId, WriteReceipt)>,
    pub messages: Vec<(NodeId, GroupId, GroupMessage)>,
}

pub struct WriteQueue {
    writer: WalWriter,
    records: Vec<Record>,
    open: Completion,
    in_flight: VecDeque<(Ticket, MonotonicTime, Completion)>,
    write_sequence: u64,
    /// The batch that creates a new cluster's replicas, until it is durable.
    initial_ticket: Option<Ticket>,
    average_latency: Duration,
    peak_latency: Duration,
    tick_latency: MeanDelay,
    latency_histogram: metrics::Histogram,
}

impl WriteQueue {
    pub fn new(writer: WalWriter, first_write_sequence: u64) -> Self {
        Self {
            writer,
            records: Vec::new(),
            open: Completion::default(),
            in_flight: VecDeque::new(),
            write_sequence: first_write_sequence,
            initial_ticket: None,
            average_latency: Duration::ZERO,
            peak_latency: Duration::ZERO,
            tick_latency: MeanDelay::default(),
            latency_histogram: metrics::histogram!("tailfold_wal_sync_seconds"),
        }
    }

    /// Returns the sequence number of the open batch.
    pub fn get_write_sequence(&self) -> u64 {
        self.write_sequence
    }

    pub fn push_record(&mut self, record: Record) {
        self.records.push(record);
    }

    pub fn push_receipt(&mut self, group: GroupId, receipt: WriteReceipt) {
        self.open.writes.push((group, receipt));
    }

    /// Drops the receipts and the deferred messages of a deleted replica.
    pub fn cancel_completions(&mut self, group: GroupId) {
        let in_flight = self.in_flight.iter_mut().map(|(.., completion)| completion);
        for completion in in_flight.chain([&mut self.open]) {
            completion.writes.retain(|(other, _)| *other != group);
            completion.messages.retain(|(_, other, _)| *other != group);
        }
    }

    pub fn defer_message(&mut self, peer: NodeId, group: GroupId, message: GroupMessage) {
        self.open.messages.push((peer, group, message));
    }

    /// Submits the open batch. Returns its messages if they have no write to wait for.
    pub fn submit_batch(&mut self, now: MonotonicTime) -> Vec<(NodeId, GroupId, GroupMessage)> {
        if !self.records.is_empty() {
            let ticket = self.writer.submit(std::mem::take(&mut self.records));
            self.in_flight.push_back((ticket, now, std::mem::take(&mut self.open)));
            self.write_sequence += 1;
        } else if let Some((.., completion)) = self.in_flight.back_mut() {
            completion.messages.append(&mut self.open.messages);
        }
        std::mem::take(&mut self.open.messages)
    }

    /// Returns everything that became durable since the last call.
    pub fn take_completion(&mut self, now: MonotonicTime) -> Result<Completion, WalError> {
        let durable_ticket = self.writer.poll(now)?;
        self.initial_ticket.take_if(|ticket| *ticket <= durable_ticket);
        let mut result = Completion::default();
        while let Some((_, submitted_at, mut completion)) =
            self.in_flight.pop_front_if(|(ticket, ..)| *ticket <= durable_ticket)
        {
            let latency = now.duration_since(submitted_at);
            self.latency_histogram.record(latency);
            self.average_latency = (self.average_latency * 3 + latency) / 4;
            self.peak_latency = self.peak_latency.max(latency);
            self.tick_latency.add_sample(latency);
            result.writes.append(&mut completion.writes);
            result.messages.append(&mut completion.messages);
        }
        Ok(result)
    }

    pub fn submit_initial_records(&mut self, records: Vec<Record>) {
        self.initial_ticket = (!records.is_empty()).then(|| self.writer.submit(records));
    }

    pub fn are_initial_records_durable(&self) -> bool {
        self.initial_ticket.is_none()
    }

    /// Returns the recent write latency, or the age of the oldest pending write if that is longer.
    pub fn get_latency(&self, now: MonotonicTime) -> Duration {
        let oldest_age = self.in_flight.front().map(|(_, start, _)| now.duration_since(*start));
        self.average_latency.max(oldest_age.unwrap_or_default())
    }

    /// Returns the mean latency of the writes since the last call, or else the age of the oldest
    /// pending one.
    pub fn take_tick_latency(&mut self, now: MonotonicTime) -> Option<Duration> {
        let oldest_age = self.in_flight.front().map(|(_, start, _)| now.duration_since(*start));
        self.tick_latency.take_mean().or(oldest_age)
    }

    pub fn get_peak_latency(&self) -> Duration {
        self.peak_latency
    }

    /// Lets the average decay, so that one slow write does not describe an idle disk for long. A disk
    /// with a backlog of flushes is not idle: its leaders admit no inputs, and so measure no writes.
    pub fn tick(&mut self, has_flush_backlog: bool) {
        self.peak_latency -= self.peak_latency / PEAK_DECAY_TICKS;
        if self.in_flight.is_empty() && !has_flush_backlog {
            self.average_latency /= 2;
        }
    }
}
