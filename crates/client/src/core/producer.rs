//! Ordered, pipelined, exactly-once appends to one shard.
//!
//! Batches have contiguous sequences in a producer session. The shard refuses a gap and answers a
//! repeated sequence with the original result, so after any failure the producer resends from its
//! oldest unacknowledged batch.
//!
//! # Invariants
//!
//! - Results are reported in submission order.
//! - A batch keeps its session and sequence while any transmission of it may have been saved.
//! - `NotSaved` is reported only if every transmission of the batch, or of an earlier batch of the
//!   session, was refused. The session is then abandoned, so the gap is never filled.
//! - A success counts for any transmission in the session, since a commit can outlast each timeout.
//!   Only the refusal of the latest one causes a resend or a failure.
//! - An append whose `failure_flag` is set is not sent.
//! - An append's timeout fails no other append. If it may be saved, its batch is resent until every
//!   batch has expired, so that later ones get their results.

use std::{collections::VecDeque, time::Duration};

use tailfold_protocol::{
    Error, GroupId, MonotonicTime, ProducerId, RequestId,
    limits::{MAX_APPEND_BATCH_BYTES, MAX_UNACKNOWLEDGED_BATCHES},
    message::{Request, Response},
    shard::{ShardRequest, ShardResponse},
};

use super::{
    batch::{AppendQueue, Batch, QueuedAppend, ShardAppend},
    compute_backoff,
    context::{Context, Owner, build_request},
    is_transient,
    router::{Destination, ROUTE_RETRY_INTERVAL},
    send_interval::SendInterval,
};
use crate::{AppendError, error::describe_wrong_response};

/// No further batch is sent while this much is unanswered, by [`Batch::get_window_bytes`].
const MAX_SENT_BYTES: usize = 2 << 20;
/// A larger batch waits while its connection has this much queued, so that smaller ones pass it.
const LARGE_BATCH_BYTES: usize = 128 << 10;
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// After repeated refusals for overload, a batch is sent again after about 1 s for each MiB.
const BYTES_PER_BACKOFF_FACTOR: usize = 64 << 10;

#[derive(Clone, Copy)]
enum Session {
    Closed,
    Opening(RequestId),
    /// `first_sequence` belongs to the first element of `batches`.
    Open {
        producer: ProducerId,
        first_sequence: u64,
    },
}

pub(super) struct ShardProducer {
    shard: GroupId,
    stops_at_conflict: bool,
    session: Session,
    /// The unanswered requests for a session before the latest one. Empty while a session is open.
    earlier_opening_ids: Vec<RequestId>,
    queue: AppendQueue,
    batches: VecDeque<Batch>,
    /// The first `sent_count` batches were sent to `destination`.
    sent_count: usize,
    destination: Option<Destination>,
    /// The limit of `sent_count`. It restarts from 1 when the shard is overloaded.
    window: usize,
    /// The last response, or the last transmission while none was outstanding.
    progress_time: MonotonicTime,
    retry_time: MonotonicTime,
    failure_count: u32,
    last_error: Option<Error>,
}

impl ShardProducer {
    pub(super) fn new(shard: GroupId, stops_at_conflict: bool) -> Self {
        Self {
            shard,
            stops_at_conflict,
            session: Session::Closed,
            earlier_opening_ids: Vec::new(),
            queue: VecDeque::new(),
            batches: VecDeque::new(),
            sent_count: 0,
            destination: None,
            window: MAX_UNACKNOWLEDGED_BATCHES,
            progress_time: MonotonicTime(0),
            retry_time: MonotonicTime(0),
            failure_count: 0,
            last_error: None,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.batches.is_empty()
    }

    pub(super) fn submit_append(&mut self, append: ShardAppend, deadline: MonotonicTime) {
        let size_bytes = append.records.get_size_bytes();
        match Error::check_size("the batch", size_bytes, MAX_APPEND_BATCH_BYTES) {
            Ok(()) => self.queue.push_back(QueuedAppend::new(append, deadline)),
            Err(error) => append.fail_append(AppendError::NotSaved(error)),
        }
    }

    pub(super) fn has_request(&self, id: RequestId) -> bool {
        matches!(self.session, Session::Opening(request_id) if request_id == id)
            || self.earlier_opening_ids.contains(&id)
            || self.batches.iter().any(|batch| batch.has_request(id))
    }

    pub(super) fn handle_response(
        &mut self,
        context: &mut Context<'_>,
        send_interval: &mut SendInterval,
        id: RequestId,
        result: Result<Response, Error>,
    ) {
        let is_earlier_opening = self.earlier_opening_ids.contains(&id);
        if is_earlier_opening && result.is_err() {
            return self.earlier_opening_ids.retain(|earlier_id| *earlier_id != id);
        }
        if is_earlier_opening
            || matches!(self.session, Session::Opening(request_id) if request_id == id)
        {
            self.session = Session::Closed;
            match result {
                Ok(Response::Shard(ShardResponse::Producer(producer))) => {
                    self.session = Session::Open { producer, first_sequence: 0 };
                    self.earlier_opening_ids.clear();
                }
                Ok(_) => self.handle_refusal(context, describe_wrong_response("Producer")),
                Err(error) => self.handle_refusal(context, error),
            }
            return;
        }
        let Some(batch) = self.batches.iter_mut().find(|batch| batch.has_request(id)) else {
            return;
        };
        let response = result.and_then(|response| batch.check_response(response));
        batch.may_be_saved |= matches!(response, Ok(_) | Err(Error::OutcomeUnknown(_)));
        if response.is_err() && batch.request_id != Some(id) {
            return batch.earlier_request_ids.retain(|earlier_id| *earlier_id != id);
        }
        (batch.request_id, batch.response) = (None, Some(response));
        self.progress_time = context.now;
        // Responses to transmissions from before the last refusal wait for the resend.
        while self.sent_count > 0
            && let Some(response) = self.batches[0].response.take()
        {
            match response {
                Ok(result) => {
                    let batch = self.pop_acknowledged_batch();
                    send_interval.record_round_trip(context.now.duration_since(batch.sent_at));
                    batch.complete_appends(result);
                }
                Err(error) => self.handle_refusal(context, error),
            }
        }
    }

    fn pop_acknowledged_batch(&mut self) -> Batch {
        if let Session::Open { first_sequence, .. } = &mut self.session {
            *first_sequence += 1;
        }
        self.sent_count -= 1;
        self.window = MAX_UNACKNOWLEDGED_BATCHES.min(self.window + 1);
        (self.failure_count, self.last_error) = (0, None);
        self.batches.pop_front().expect("sent_count was positive")
    }

    /// Handles the refusal of the oldest batch or of the session.
    fn handle_refusal(&mut self, context: &mut Context<'_>, error: Error) {
        if let Some(destination) = self.destination {
            context.router.report_failure(self.shard, destination, Some(&error));
        }
        let is_unknown = self.batches.front().is_some_and(Batch::is_outcome_unknown);
        let mut backoff = compute_backoff(self.failure_count);
        match error {
            Error::ProducerExpired if !is_unknown => self.close_session(),
            Error::ProducerRewound => self.close_session(),
            Error::Overloaded(_) => {
                let size_bytes = self.batches.front().map_or(0, |batch| batch.size_bytes);
                backoff *= (size_bytes / BYTES_PER_BACKOFF_FACTOR).max(1) as u32;
                self.window = 1;
            }
            Error::SequenceGap { .. } => {}
            // Only an accepted retry reveals whether an earlier transmission was saved.
            Error::DiskFull { .. } if is_unknown => {}
            Error::PermissionDenied(_) | Error::ClusterPaused
                if !is_unknown && !self.batches.is_empty() =>
            {
                return self.isolate_refused_appends(error);
            }
            _ if is_transient(&error, self.failure_count) => {}
            _ if matches!(self.session, Session::Open { .. }) => return self.fail_batches(error),
            _ => {
                self.fail_batches(error.clone());
                return self.fail_queue(MonotonicTime(u64::MAX), &error);
            }
        }
        self.sent_count = 0;
        self.retry_time = context.now + backoff;
        self.failure_count += 1;
        self.last_error = Some(error);
    }

    /// Abandons a session in which no remaining batch is saved.
    fn close_session(&mut self) {
        (self.session, self.sent_count) = (Session::Closed, 0);
        for batch in &mut self.batches {
            (batch.request_id, batch.response, batch.may_be_saved) = (None, None, false);
            batch.earlier_request_ids.clear();
        }
    }

    /// Abandons a session in which no remaining batch is saved, and queues their appends again.
    fn requeue_batches(&mut self) {
        self.batches.drain(..).rev().for_each(|batch| batch.requeue_appends(&mut self.queue));
        self.close_session();
    }

    /// Handles a final refusal of the oldest batch that one of its appends can have caused. Fails
    /// that append if it was alone, and otherwise sends each one again by itself.
    fn isolate_refused_appends(&mut self, error: Error) {
        let batch = &mut self.batches[0];
        if batch.appends.len() == 1 && !batch.has_expired_append() {
            let refused = batch.appends.pop_front().expect("it has one element");
            refused.append.fail_append(AppendError::NotSaved(error));
        }
        batch.appends.iter_mut().for_each(|queued| queued.is_isolated = true);
        self.requeue_batches();
        self.window = 1;
    }

    /// Fails the appends whose deadline is at most `now`.
    fn expire_appends(&mut self, now: MonotonicTime, error: &Error) {
        let is_expired = |queued: &QueuedAppend| queued.deadline <= now;
        match self.batches.back() {
            None => {}
            Some(last) if last.appends.back().is_none_or(is_expired) => {
                self.fail_batches(error.clone());
            }
            Some(_) if !self.batches[0].is_outcome_unknown() => self.requeue_batches(),
            Some(_) => {
                for Batch { appends, .. } in &mut self.batches {
                    while let Some(queued) = appends.pop_front_if(|queued| is_expired(queued)) {
                        queued.append.fail_append(AppendError::OutcomeUnknown(error.clone()));
                    }
                }
            }
        }
        self.fail_queue(now, error);
    }

    fn fail_batches(&mut self, error: Error) {
        // A batch can be saved only after all earlier ones.
        let mut is_unknown = true;
        for mut batch in self.batches.drain(..) {
            is_unknown &= batch.is_outcome_unknown();
            if let Some(Ok(result)) = batch.response.take() {
                batch.complete_appends(result);
                continue;
            }
            let classify =
                if is_unknown { AppendError::OutcomeUnknown } else { AppendError::NotSaved };
            for QueuedAppend { append, .. } in batch.appends {
                append.fail_append(classify(error.clone()));
            }
        }
        self.close_session();
    }

    /// Fails the queued appends whose deadline is at most `time`.
    fn fail_queue(&mut self, time: MonotonicTime, error: &Error) {
        while let Some(queued) = self.queue.pop_front_if(|queued| queued.deadline <= time) {
            queued.append.fail_append(AppendError::NotSaved(error.clone()));
        }
    }

    pub(super) fn describe_last_error(&self) -> Option<String> {
        match (&self.last_error, self.destination) {
            (Some(error), _) => Some(format!("shard {}: {error}", self.shard)),
            (None, None) => Some(format!("the client reaches no leader of shard {}", self.shard)),
            (None, Some(_)) => None,
        }
    }

    /// Returns the deadline of the oldest append.
    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        let sent = self.batches.iter().find_map(|batch| batch.appends.front());
        sent.or(self.queue.front()).map(|queued| queued.deadline)
    }

    fn is_awaiting_response(&self) -> bool {
        self.sent_count > 0 || matches!(self.session, Session::Opening(_))
    }

    /// Sends what is due. New batches are formed from `flush_time`.
    pub(super) fn poll(
        &mut self,
        context: &mut Context<'_>,
        flush_time: MonotonicTime,
        send_interval: &mut SendInterval,
    ) -> Option<MonotonicTime> {
        let now = context.now;
        if now >= self.get_deadline()? {
            let error = context.router.describe_timeout(self.shard, self.last_error.clone());
            self.expire_appends(now, &error);
        }
        let deadline = self.get_deadline()?;
        let Some(destination) = self.update_destination(context) else {
            return Some(deadline.min(now + ROUTE_RETRY_INTERVAL));
        };
        if now < self.retry_time {
            return Some(deadline.min(self.retry_time));
        }
        if !self.is_awaiting_response() {
            self.progress_time = now;
        }
        let timeout = context.router.get_attempt_timeout(self.shard, destination);
        let mut next_poll = deadline.min(self.progress_time + timeout);
        if let Session::Closed = self.session {
            let mut message = build_request(self.shard, Request::Shard(ShardRequest::OpenProducer));
            let id = context.send_request(destination, Owner::Producer(self.shard), &mut message);
            self.session = Session::Opening(id);
        }
        let Session::Open { producer, first_sequence } = self.session else {
            return Some(next_poll);
        };
        let mut sent_bytes: usize =
            self.batches.range(..self.sent_count).map(Batch::get_window_bytes).sum();
        while self.sent_count < self.window && sent_bytes < MAX_SENT_BYTES {
            if self.sent_count == self.batches.len() {
                // New batches would prolong the resends of an expired append without a bound.
                if self.batches.front().is_some_and(Batch::has_expired_append) {
                    break;
                }
                if now < flush_time && !self.queue.is_empty() {
                    next_poll = next_poll.min(flush_time);
                    break;
                }
                let Some(batch) = Batch::from_queue(self.shard, &mut self.queue) else { break };
                self.batches.push_back(batch);
                send_interval.record_flush(now);
            }
            let batch = &mut self.batches[self.sent_count];
            if batch.size_bytes > LARGE_BATCH_BYTES
                && context.network.get_queued_bytes(destination.connection) > LARGE_BATCH_BYTES
            {
                return Some(next_poll.min(now + CONNECTION_CHECK_INTERVAL));
            }
            sent_bytes += batch.get_window_bytes();
            let append = batch.get_append();
            (append.producer, append.stops_at_conflict) = (producer, self.stops_at_conflict);
            append.sequence = first_sequence + self.sent_count as u64;
            append.first_unacknowledged_sequence = first_sequence;
            batch.earlier_request_ids.extend(batch.request_id);
            let id =
                context.send_request(destination, Owner::Producer(self.shard), &mut batch.message);
            (batch.request_id, batch.response, batch.sent_at) = (Some(id), None, now);
            self.sent_count += 1;
        }
        Some(next_poll)
    }

    /// Restarts the transmissions if the leader has changed or does not answer.
    fn update_destination(&mut self, context: &mut Context<'_>) -> Option<Destination> {
        if self.is_awaiting_response()
            && let Some(destination) = self.destination.take_if(|destination| {
                let timeout = context.router.get_attempt_timeout(self.shard, *destination);
                context.now >= self.progress_time + timeout
            })
        {
            context.router.report_failure(self.shard, destination, None);
            self.restart_transmissions();
        }
        let destination = context.router.find_leader(context.now, self.shard);
        let previous = std::mem::replace(&mut self.destination, destination);
        if previous != destination {
            self.restart_transmissions();
            if destination.map(Destination::get_term) > previous.map(Destination::get_term) {
                self.retry_time = context.now;
            }
        }
        destination
    }

    fn restart_transmissions(&mut self) {
        self.sent_count = 0;
        if let Session::Opening(id) = self.session {
            self.earlier_opening_ids.push(id);
            self.session = Session::Closed;
        }
    }
}
