//! Sends chunks and long histories to agents within one window of unacknowledged bytes for the whole node.
//!
//! After a zone is lost, hundreds of agents restore at once. Their answers wait here, where the most
//! urgent state can go first, and not in the network, where they would delay the node's commits and heartbeats.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailfold_protocol::{
    ConnectionId, MonotonicTime,
    message::Message,
    shortest_first::{ShortestFirstQueue, rank_restore},
};
use tailfold_service::Context;
use tailfold_shard_state::Workload;
use tailfold_storage::GroupStore;

/// It queues for 10 ms at 200 MB/s, and carries 1 GB/s at a round trip of 2 ms.
const NODE_WINDOW_BYTES: usize = 2 << 20;
/// A smaller answer is sent at once.
const MIN_QUEUED_BYTES: usize = 16 << 10;
/// Bounds the time for which encoding and encrypting answers delays the lane's commits.
const MAX_BYTES_PER_POLL: usize = 512 << 10;
/// An acknowledgement causes no event, so a full window is measured at this interval.
const MEASUREMENT_INTERVAL: Duration = Duration::from_micros(250);
/// The bytes of an agent that is frozen or cut off stop counting this long after its last answer.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(100);

struct Answer {
    connection: ConnectionId,
    message: Message,
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct RestoreSender {
    queue: ShortestFirstQueue<Answer>,
    /// The answers in `queue` that are chunks.
    chunk_count: usize,
    /// The connections that may have unacknowledged answers, with the time of the last one.
    send_times: BTreeMap<ConnectionId, MonotonicTime>,
    /// Those of the last measurement, and all that were sent since.
    unacknowledged_bytes: usize,
    next_measurement_at: MonotonicTime,
    /// Held while answers wait or may be unacknowledged.
    window_share: Option<Arc<()>>,
}

/// Returns the rank of the answers for a restore that inputs wait for.
pub(crate) fn rank_workload(workload: &Workload) -> u64 {
    rank_restore(workload.snapshots.latest_size_bytes, workload.count_runnable_inputs())
}

fn count_chunk(message: &Message) -> usize {
    matches!(message, Message::Response { .. }).into()
}

impl RestoreSender {
    pub fn count_queued_answers(&self) -> usize {
        self.queue.len()
    }

    pub fn count_queued_chunks(&self) -> usize {
        self.chunk_count
    }

    /// `message` has about `size_bytes`. Those with the least `rank` are sent first.
    pub fn push_answer(
        &mut self,
        context: &mut Context<'_>,
        (connection, rank): (ConnectionId, u64),
        message: Message,
        size_bytes: usize,
    ) {
        if size_bytes < MIN_QUEUED_BYTES {
            return context.network.send(connection, &message);
        }
        self.chunk_count += count_chunk(&message);
        self.queue.push(rank, Answer { connection, message, size_bytes });
    }

    pub fn cancel_answers(&mut self, connection: ConnectionId) {
        for (_, answer) in self.queue.extract_items(|answer| answer.connection == connection) {
            self.chunk_count -= count_chunk(&answer.message);
        }
    }

    /// Returns the time of the next call.
    pub fn send_answers(
        &mut self,
        context: &mut Context<'_>,
        store: &GroupStore,
    ) -> Option<MonotonicTime> {
        let now = context.now.monotonic;
        self.send_times.retain(|_, sent_at| now < *sent_at + ACKNOWLEDGEMENT_TIMEOUT);
        if self.queue.is_empty() {
            if self.send_times.is_empty() {
                (self.window_share, self.unacknowledged_bytes) = (None, 0);
            }
            return self
                .send_times
                .values()
                .max()
                .map(|sent_at| *sent_at + ACKNOWLEDGEMENT_TIMEOUT);
        }
        let senders = &store.get_storage().get_bulk_budget().restore_senders;
        let share = self.window_share.get_or_insert_with(|| senders.clone());
        // The budget's own reference takes no share.
        let window_bytes = NODE_WINDOW_BYTES / (Arc::strong_count(share) - 1);
        if self.unacknowledged_bytes >= window_bytes && self.next_measurement_at <= now {
            (self.unacknowledged_bytes, self.next_measurement_at) = (0, now + MEASUREMENT_INTERVAL);
            self.send_times.retain(|connection, _| {
                let size_bytes = context.network.read_unacknowledged_bytes(*connection);
                self.unacknowledged_bytes += size_bytes;
                size_bytes > 0
            });
        }
        let limit_bytes = window_bytes.min(self.unacknowledged_bytes + MAX_BYTES_PER_POLL);
        while self.unacknowledged_bytes < limit_bytes
            && let Some(Answer { connection, message, size_bytes }) = self.queue.pop()
        {
            context.network.send(connection, &message);
            self.send_times.insert(connection, now);
            self.unacknowledged_bytes += size_bytes;
            self.chunk_count -= count_chunk(&message);
        }
        Some(if self.unacknowledged_bytes < window_bytes {
            now
        } else {
            now.max(self.next_measurement_at)
        })
    }
}
