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

/// What this gateway knows about the changes of one group. It outlives the group's task.
#[derive(Default)]
pub(super) struct ChangeFence {
    /// The last revision that this gateway has loaded or sent.
    pub revision: u64,
    /// No other gateway has coordinated the group since then.
    takeover: Stamp,
    takeover_generation_id: i32,
    /// The member id and the connection of each partition's last commit.
    commits: BTreeMap<(AppId, GroupId), (String, Stamp)>,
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
        let mut commits = offsets.keys().filter_map(|partition| self.commits.get(partition));
        if (connection < self.takeover && generation_id <= self.takeover_generation_id)
            || commits.any(|(id, stamp)| id == member_id && connection < *stamp)
        {
            return Err(FENCED_CODE);
        }
        let commit = (member_id.to_owned(), connection);
        self.commits.extend(offsets.keys().map(|partition| (*partition, commit.clone())));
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
