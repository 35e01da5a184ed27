//! Holds a blocking job within the node's bulk budget.

use std::sync::Arc;

use tailfold_protocol::{
    MonotonicTime,
    bulk::{BULK_CHUNK_BYTES, BulkLimiter, BulkTicket, FLOOR_PERCENT},
};

use crate::Storage;

/// The monotonic clock of the node's lanes, for threads that may sleep.
pub trait JobClock: Send + Sync {
    /// Returns the current time, once that has reached `time`.
    fn sleep_until(&self, time: MonotonicTime) -> MonotonicTime;
}

/// One pass of a job over a file or an object. It has the floor of a repair, because archiving must
/// keep up with the node's writes.
pub struct JobPacing<'a> {
    storage: &'a Storage,
    network_ticket: BulkTicket,
    disk_ticket: BulkTicket,
}

impl<'a> JobPacing<'a> {
    pub fn new(storage: &'a Storage) -> Self {
        Self { storage, network_ticket: BulkTicket::default(), disk_ticket: BulkTicket::default() }
    }

    pub fn wait_for_network(&mut self, size_bytes: u64) {
        let limiter = &self.storage.bulk_budget.network;
        wait_for_grants(self.storage, limiter, &mut self.network_ticket, size_bytes);
    }

    pub fn wait_for_disk(&mut self, size_bytes: u64) {
        let limiter = &self.storage.bulk_budget.disk;
        wait_for_grants(self.storage, limiter, &mut self.disk_ticket, size_bytes);
    }
}

/// Asks for one chunk at a time, so that the limiter's other users keep their turns.
fn wait_for_grants(
    storage: &Storage,
    limiter: &BulkLimiter,
    ticket: &mut BulkTicket,
    size_bytes: u64,
) {
    let Some(clock) = &storage.job_clock else { return };
    let min_rate = storage.bulk_budget.get_write_rate() * FLOOR_PERCENT / 100;
    let mut now = clock.sleep_until(MonotonicTime::default());
    for _ in 0..size_bytes.div_ceil(BULK_CHUNK_BYTES) {
        while let Err(retry_at) =
            ticket.poll_grant_with_floor(limiter, now, BULK_CHUNK_BYTES, min_rate)
        {
            now = clock.sleep_until(retry_at);
        }
    }
}

impl Storage {
    /// Makes the jobs that archive segments wait for the bulk budget. The simulator has no such
    /// clock, because its jobs cannot wait.
    pub fn with_job_clock(self, clock: Arc<dyn JobClock>) -> Self {
        Self { job_clock: Some(clock), ..self }
    }
}
