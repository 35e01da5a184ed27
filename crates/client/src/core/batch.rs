//! Submitted appends, and the batches into which a producer merges them.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
};

use tailfold_protocol::{
    AppId, Error, GroupId, MonotonicTime, ProducerId, RequestId,
    author::{Author, BatchAuthors},
    message::{Message, Request, Response},
    records::{AppendBatch, AppendOutcome},
    shard::{Append, AppendResult, ShardRequest, ShardResponse},
};

use super::context::build_request;
use crate::AppendError;

/// Appends are merged into one batch up to this size.
const TARGET_BATCH_BYTES: usize = 256 << 10;
/// A shard applies a batch without interruption, so small records need a limit too.
pub const TARGET_BATCH_RECORDS: usize = 512;
const SMALL_RECORD_BYTES: usize = 512;
const SMALL_RECORD_WINDOW_FACTOR: usize = 4;

/// Receives the result of one [`ShardAppend`].
pub type AppendCallback = Box<dyn FnOnce(Result<AppendResult, AppendError>) + Send>;

/// Shared by appends that must not overtake each other. The first failure sets it.
#[derive(Clone, Debug, Default)]
pub struct FailureFlag(Arc<OnceLock<String>>);

impl FailureFlag {
    pub fn is_set(&self) -> bool {
        self.0.get().is_some()
    }

    pub(crate) fn set_flag(&self, cause: &dyn ToString) {
        self.0.get_or_init(|| cause.to_string());
    }
}

/// Records of one shard that are saved together.
pub struct ShardAppend {
    /// Selects the session. Appends keep their order only within one session.
    pub app: AppId,
    /// See [`crate::Client::with_author`].
    pub author: Option<Author>,
    pub records: AppendBatch,
    /// The number of records in `records`.
    pub record_count: usize,
    /// `None` if later appends do not depend on this one.
    pub failure_flag: Option<FailureFlag>,
    pub callback: AppendCallback,
}

impl ShardAppend {
    pub(super) fn fail_append(self, error: AppendError) {
        if let (Some(flag), AppendError::NotSaved(cause) | AppendError::OutcomeUnknown(cause)) =
            (&self.failure_flag, &error)
        {
            flag.set_flag(cause);
        }
        (self.callback)(Err(error));
    }
}

/// A submitted append that has no result yet.
pub(super) struct QueuedAppend {
    pub(super) append: ShardAppend,
    pub(super) deadline: MonotonicTime,
    /// The size of its records, also while a batch holds them.
    size_bytes: usize,
    /// It is merged with no other append, because it may have caused the refusal of a batch.
    pub(super) is_isolated: bool,
}

impl QueuedAppend {
    pub(super) fn new(append: ShardAppend, deadline: MonotonicTime) -> Self {
        Self { size_bytes: append.records.get_size_bytes(), append, deadline, is_isolated: false }
    }
}

/// In submission order, and so in order of their deadlines.
pub(super) type AppendQueue = VecDeque<QueuedAppend>;

/// One or more appends under one sequence.
pub(super) struct Batch {
    pub(super) message: Message,
    /// Their records have moved to `message`, where they follow those of the expired appends.
    pub(super) appends: AppendQueue,
    pub(super) size_bytes: usize,
    record_count: usize,
    pub(super) sent_at: MonotonicTime,
    /// The latest transmission, until it is answered.
    pub(super) request_id: Option<RequestId>,
    /// The earlier transmissions in this session that were unanswered when the batch was resent.
    pub(super) earlier_request_ids: Vec<RequestId>,
    /// The answer to the latest transmission, until all earlier batches are answered.
    pub(super) response: Option<Result<AppendResult, Error>>,
    /// A transmission was answered with a success or an unknown outcome.
    pub(super) may_be_saved: bool,
}

impl Batch {
    /// Returns the batch's part of its producer's window. Small records count less, because a hot
    /// shard needs tens of thousands of them in flight.
    pub(super) fn get_window_bytes(&self) -> usize {
        let has_small_records = self.size_bytes <= self.record_count * SMALL_RECORD_BYTES;
        self.size_bytes / if has_small_records { SMALL_RECORD_WINDOW_FACTOR } else { 1 }
    }

    /// Merges the first appends of `queue`. Returns `None` if none is left to send.
    pub(super) fn from_queue(shard: GroupId, queue: &mut AppendQueue) -> Option<Self> {
        let mut records = AppendBatch::default();
        let mut appends = AppendQueue::new();
        let mut record_count = 0;
        let mut authors = BatchAuthors::None;
        while let Some(mut queued) = queue.pop_front_if(|queued| {
            appends.front().is_none_or(|first| {
                !(first.is_isolated || queued.is_isolated)
                    && records.get_size_bytes() + queued.size_bytes <= TARGET_BATCH_BYTES
                    && record_count + queued.append.record_count <= TARGET_BATCH_RECORDS
            })
        }) {
            let append = &mut queued.append;
            if let Some(cause) = append.failure_flag.as_ref().and_then(|flag| flag.0.get()) {
                let cause = format!("an earlier append of the same producer failed: {cause}");
                queued.append.fail_append(AppendError::NotSaved(Error::Unavailable(cause)));
                continue;
            }
            let bytes = std::mem::take(&mut append.records.0);
            if appends.is_empty() {
                records.0 = bytes;
            } else {
                records.0.extend_from_slice(&bytes);
            }
            authors.push_run(record_count as u32, append.author.as_ref());
            record_count += append.record_count;
            appends.push_back(queued);
        }
        if appends.is_empty() {
            return None;
        }
        let append = Append {
            producer: ProducerId(0),
            sequence: 0,
            first_unacknowledged_sequence: 0,
            records,
            stops_at_conflict: false,
            secret: 0,
            authors,
        };
        Some(Self {
            size_bytes: append.records.get_size_bytes(),
            message: build_request(shard, Request::Shard(ShardRequest::Append(append))),
            appends,
            record_count,
            sent_at: MonotonicTime(0),
            request_id: None,
            earlier_request_ids: Vec::new(),
            response: None,
            may_be_saved: false,
        })
    }

    /// Moves the appends back to the front of `queue`, with their records.
    pub(super) fn requeue_appends(mut self, queue: &mut AppendQueue) {
        let mut bytes = std::mem::take(&mut self.get_append().records.0);
        for mut queued in self.appends.into_iter().rev() {
            queued.append.records.0 = bytes.split_off(bytes.len() - queued.size_bytes);
            queue.push_front(queued);
        }
    }

    pub(super) fn has_expired_append(&self) -> bool {
        self.count_awaited_records() < self.record_count
    }

    fn count_awaited_records(&self) -> usize {
        self.appends.iter().map(|queued| queued.append.record_count).sum()
    }

    pub(super) fn has_request(&self, id: RequestId) -> bool {
        self.request_id == Some(id) || self.earlier_request_ids.contains(&id)
    }

    pub(super) fn is_outcome_unknown(&self) -> bool {
        self.may_be_saved || self.request_id.is_some() || !self.earlier_request_ids.is_empty()
    }

    pub(super) fn get_append(&mut self) -> &mut Append {
        match &mut self.message {
            Message::Request { request: Request::Shard(ShardRequest::Append(append)), .. } => {
                append
            }
            _ => unreachable!("from_queue builds an append request"),
        }
    }

    pub(super) fn check_response(&self, response: Response) -> Result<AppendResult, Error> {
        let record_count = self.record_count;
        match response {
            Response::Shard(ShardResponse::Appended(result))
                if result.outcomes.len() == record_count =>
            {
                Ok(result)
            }
            _ => Err(Error::OutcomeUnknown(format!("expected {record_count} append outcomes"))),
        }
    }

    pub(super) fn complete_appends(self, result: AppendResult) {
        let expired_count = self.record_count - self.count_awaited_records();
        let mut outcomes = result.outcomes.into_iter().skip(expired_count);
        for QueuedAppend { append, .. } in self.appends {
            let outcomes: Vec<_> = outcomes.by_ref().take(append.record_count).collect();
            for outcome in &outcomes {
                if let (AppendOutcome::Refused(refusal), Some(flag)) =
                    (outcome, &append.failure_flag)
                {
                    flag.set_flag(&Error::from(*refusal));
                }
            }
            (append.callback)(Ok(AppendResult { timestamp: result.timestamp, outcomes }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_records_take_a_quarter_of_their_size_from_the_window() {
        for (record_count, expected_bytes) in [(512, 16 << 10), (1, 64 << 10)] {
            let (records, callback) = (AppendBatch(vec![0; 64 << 10]), Box::new(drop));
            let append = ShardAppend {
                app: AppId(0),
                author: None,
                records,
                record_count,
                failure_flag: None,
                callback,
            };
            let mut queue = AppendQueue::from([QueuedAppend::new(append, MonotonicTime(0))]);
            let batch = Batch::from_queue(GroupId(0), &mut queue).unwrap();
            assert_eq!(batch.get_window_bytes(), expected_bytes);
        }
    }
}
