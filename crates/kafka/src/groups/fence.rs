//! Refuses a change of offsets that its client can have abandoned and replaced.
//!
//! A request can wait in a socket for any time, and names no state that it expects. Its connection
//! stands in for that: the request was sent after the connection's [`Stamp`] was taken. A client
//! abandons a request only by closing the connection, and retries on another gateway or on a later
//! connection.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use kafka_protocol::ResponseError;
use parking_lot::Mutex;
use tailfold_protocol::{
    AppId, GroupId,
    kafka::{GroupOffsets, StoredGroup},
};

/// Clients find the coordinator again and retry.
pub(super) const FENCED_CODE: ResponseError = ResponseError::CoordinatorNotAvailable;

/// Orders the events of one gateway process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stamp(u64);

#[derive(Clone, Default)]
pub(super) struct StampCounter(Arc<AtomicU64>);

impl StampCounter {
    pub fn take_stamp(&self) -> Stamp {
        Stamp(self.0.fetch_add(1, Ordering::Relaxed))
    }
}

/// When a connection was opened or last found a coordinator. `None` once a change was refused.
pub(crate) struct ConnectionStamp(pub(super) Mutex<Option<Stamp>>);

impl ConnectionStamp {
    /// Returns whether the connection must close, so that its client retries on a later one.
    pub fn is_fenced(&self) -> bool {
        self.0.lock().is_none()
    }
}

/// The commits of one partition on the latest connection that has made any.
struct ConnectionCommits {
    connection: Stamp,
    member_id: String,
    first_offset: i64,
    last_offset: i64,
}

impl ConnectionCommits {
    /// Returns whether these have replaced a commit of `offset` on an earlier connection.
    ///
    /// Unrelated clients share the empty `member_id`, and admin clients do not retry a refusal. Only
    /// a retry identifies such a client: it is the first commit of the later connection.
    fn has_replaced_commit(&self, member_id: &str, offset: i64) -> bool {
        let is_replaced_retry = offset == self.first_offset && offset != self.last_offset;
        self.member_id == member_id && (!member_id.is_empty() || is_replaced_retry)
    }
}

/// What this gateway knows about the changes of one group. It outlives the group's task.
#[derive(Default)]
pub(super) struct ChangeFence {
    /// The last revision that this gateway has loaded or sent.
    pub revision: u64,
    /// No other gateway has coordinated the group since then.
    takeover: Stamp,
    takeover_generation_id: i32,
    commits: BTreeMap<(AppId, GroupId), ConnectionCommits>,
    deletion: Stamp,
}

impl ChangeFence {
    pub fn record_load(&mut self, stored: &StoredGroup, now: Stamp) {
        // A load adds 2, and the last write can have failed. Another gateway's load adds 2 more.
        if !(self.revision + 1..=self.revision + 2).contains(&stored.revision) {
            let takeover_generation_id = stored.generation.id;
            *self = Self { takeover: now, takeover_generation_id, ..Self::default() };
        }
        self.revision = stored.revision;
    }

    /// A consumer that assigns its own partitions has an empty `member_id` and no generation.
    pub fn admit_commit(
        &mut self,
        connection: Stamp,
        (member_id, generation_id): (&str, i32),
        offsets: &GroupOffsets,
    ) -> Result<(), ResponseError> {
        let is_replaced = offsets.iter().any(|(partition, committed)| {
            self.commits.get(partition).is_some_and(|commits| {
                connection < commits.connection
                    && commits.has_replaced_commit(member_id, committed.offset)
            })
        });
        if (connection < self.takeover && generation_id <= self.takeover_generation_id)
            || is_replaced
        {
            return Err(FENCED_CODE);
        }
        for (partition, committed) in offsets {
            let previous = self.commits.get(partition).filter(|other| other.member_id == member_id);
            let first_offset = match previous {
                Some(previous) if previous.connection > connection => continue,
                Some(previous) if previous.connection == connection => previous.first_offset,
                _ => committed.offset,
            };
            let (member_id, last_offset) = (member_id.to_owned(), committed.offset);
            let commits = ConnectionCommits { connection, member_id, first_offset, last_offset };
            self.commits.insert(*partition, commits);
        }
        Ok(())
    }

    pub fn admit_deletion(&mut self, connection: Stamp) -> Result<(), ResponseError> {
        if connection < self.takeover.max(self.deletion) {
            return Err(FENCED_CODE);
        }
        self.deletion = connection;
        Ok(())
    }
}
