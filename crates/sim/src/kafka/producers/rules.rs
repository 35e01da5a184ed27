//! The interface between a client library's rules and the connections that carry its batches.

use kafka_protocol::ResponseError;
use tailfold_kafka::records::ProducerSequence;
use tokio::time::Instant;

use super::ledger::RecordId;

/// The default `max.in.flight.requests.per.connection` of an idempotent producer.
pub const MAX_IN_FLIGHT_COUNT: usize = 5;
pub const RETRY_BACKOFF: std::time::Duration = std::time::Duration::from_millis(100);

/// One transmission of a batch, which is a request of its own.
#[derive(Clone, Debug)]
pub struct Attempt {
    /// The index of the application in `PRODUCER_APPS`.
    pub topic: usize,
    /// The first record identifies the batch.
    pub records: Vec<RecordId>,
    pub sequence: Option<ProducerSequence>,
}

/// What a library tells its application.
#[derive(Debug)]
pub enum Report {
    Acknowledged(Vec<RecordId>),
    Failed(Vec<RecordId>),
    /// librdkafka gave these records new sequences because another record timed out.
    RenumberedAfterTimeout(Vec<RecordId>),
    /// The same, because the batches that start with `causes` failed.
    RenumberedAfterError {
        records: Vec<RecordId>,
        causes: Vec<RecordId>,
    },
    /// The producer cannot continue.
    Fatal(String),
}

/// The retry, sequence and epoch rules of one library. Each topic has one partition.
pub trait ProducerRules: Send {
    /// Queues a batch that fails at `deadline`.
    fn push_batch(&mut self, topic: usize, records: Vec<RecordId>, deadline: Instant);

    /// Ends the batches whose delivery timeout has passed, and raises the epoch if that is due.
    fn poll(&mut self, now: Instant, reports: &mut Vec<Report>);

    fn take_attempt(&mut self, topic: usize, now: Instant) -> Option<Attempt>;

    /// A disconnection or a request timeout is `NetworkException`.
    fn handle_result(
        &mut self,
        attempt: &Attempt,
        result: Result<(), ResponseError>,
        now: Instant,
        reports: &mut Vec<Report>,
    );

    fn handle_leader_change(&mut self);
}
