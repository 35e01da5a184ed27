//! One lane's interface to the WAL. Nothing here blocks.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tailfold_protocol::{MonotonicTime, machine::Executor};

use super::{
    Record, Shared, Ticket, WalError, commit::spawn_commit_job, maintenance, pipeline::Batch,
};

/// The time between checks for maintenance, and between attempts to write to a full disk.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// One lane's handle for submitting batches to the shared WAL.
pub struct WalWriter {
    shared: Arc<Shared>,
    executor: Arc<dyn Executor>,
    writer_index: usize,
    next_maintenance_at: MonotonicTime,
    /// The last ticket of any writer at the previous maintenance check.
    observed_ticket: u64,
}

impl WalWriter {
    pub(super) fn new(shared: Arc<Shared>, executor: Arc<dyn Executor>) -> Self {
        let mut queue = shared.queue.lock();
        let writer_index = queue.wakers.len();
        queue.wakers.push(executor.get_waker());
        drop(queue);
        Self {
            shared,
            executor,
            writer_index,
            next_maintenance_at: MonotonicTime(0),
            observed_ticket: 0,
        }
    }

    /// Queues `records`, which become durable atomically and after all earlier batches. The lane is
    /// woken when they are.
    pub fn submit(&mut self, records: Vec<Record>) -> Ticket {
        for record in &records {
            if let Record::Entries { group, entries } = record {
                let is_contiguous =
                    entries.is_sorted_by(|left, right| left.index + 1 == right.index);
                assert!(is_contiguous, "the entries of group {group} are not contiguous");
            }
        }
        let size_bytes = records.iter().map(Record::estimate_size_bytes).sum();
        let mut queue = self.shared.queue.lock();
        queue.batches.push_back(Batch { records, size_bytes, writer_index: self.writer_index });
        queue.last_ticket += 1;
        let ticket = Ticket(queue.last_ticket);
        let should_start = !queue.is_waiting_for_space && queue.claim_job();
        drop(queue);
        if should_start {
            spawn_commit_job(&self.shared, &self.executor);
        }
        ticket
    }

    /// Returns the highest durable ticket and starts due maintenance. Call it in each lane poll.
    /// An error is permanent, and the node must stop.
    pub fn poll(&mut self, now: MonotonicTime) -> Result<Ticket, WalError> {
        if let Some(error) = self.shared.failure.get() {
            return Err(error.clone());
        }
        let is_due = now >= self.next_maintenance_at;
        if is_due {
            self.next_maintenance_at = now + MAINTENANCE_INTERVAL;
            self.start_idle_commit();
        }
        if is_due || self.shared.has_pool_work.load(Ordering::Relaxed) {
            maintenance::start_due_jobs(&self.shared, &*self.executor, now);
        }
        Ok(Ticket(self.shared.durable_ticket.load(Ordering::Acquire)))
    }

    /// Retries after a full disk, or writes an empty frame in an idle WAL. That frame retires
    /// files and makes later damage to its predecessor distinguishable from a torn write.
    fn start_idle_commit(&mut self) {
        let index = self.shared.index.lock();
        let can_roll =
            index.is_current_file_obsolete() && index.spares.list_ordinary_sizes().next().is_some();
        let has_file_work = can_roll || index.can_retire_files();
        drop(index);
        let mut queue = self.shared.queue.lock();
        let is_idle =
            std::mem::replace(&mut self.observed_ticket, queue.last_ticket) == queue.last_ticket;
        let needs_frame = is_idle && (has_file_work || queue.is_tail_unsealed);
        if (needs_frame || queue.is_waiting_for_space) && queue.job_count == 0 && queue.claim_job()
        {
            queue.needs_frame = needs_frame;
            drop(queue);
            spawn_commit_job(&self.shared, &self.executor);
        }
    }
}
