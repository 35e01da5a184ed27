//! Refuses a change of offsets that its client can have abandoned and replaced.
//!
//! A request can wait in a socket for any time, and names no state that it expects. Its connection
//! stands in for that: the request was sent after the connection's [`Stamp`] was taken. A client
//! abandons a request only by closing the connection, and retries on another gateway or on a later
//! connection.
//!
//! Clients without a member id cannot be told apart, and admin clients do not retry a refusal. So if
//! another connection's change has overtaken theirs, a [`crate::peer_probe`] decides.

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

/// The last commit of one partition, or the last deletion.
#[derive(Default)]
struct Change {
    connection: Stamp,
    member_id: String,
    admitted_at: Stamp,
    /// The latest connection that has made this or an earlier such change.
    latest_connection: Stamp,
}

impl Change {
    fn record(&mut self, stamps: RequestStamps, member_id: &str) {
        let RequestStamps { connection, now: admitted_at, .. } = stamps;
        let latest_connection = self.latest_connection.max(connection);
        *self = Self { connection, member_id: member_id.into(), admitted_at, latest_connection };
    }
}

/// What is known about the age of a request.
#[derive(Clone, Copy)]
pub(super) struct RequestStamps {
    pub connection: Stamp,
    /// The client still had the connection open after this.
    pub confirmed_at: Option<Stamp>,
    pub now: Stamp,
}

/// What this gateway knows about the changes of one group. It outlives the group's task.
#[derive(Default)]
pub(super) struct ChangeFence {
    /// The last revision that this gateway has loaded or sent.
    pub revision: u64,
    /// No other gateway has coordinated the group since then.
    takeover: Stamp,
    takeover_generation_id: i32,
    commits: BTreeMap<(AppId, GroupId), Change>,
    deletion: Change,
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

    /// Returns false if the decision needs `stamps.confirmed_at`. A consumer that assigns its own
    /// partitions has an empty `member_id` and no generation.
    pub fn admit_commit(
        &mut self,
        stamps: RequestStamps,
        (member_id, generation_id): (&str, i32),
        offsets: &GroupOffsets,
    ) -> Result<bool, ResponseError> {
        let connection = stamps.connection;
        let mut commits = offsets.keys().filter_map(|partition| self.commits.get(partition));
        if connection < self.takeover && generation_id <= self.takeover_generation_id {
            return Err(FENCED_CODE);
        } else if !member_id.is_empty() {
            if commits.any(|last| last.member_id == member_id && connection < last.connection) {
                return Err(FENCED_CODE);
            }
        } else if stamps.confirmed_at.is_none() {
            // A commit of this connection has passed the deletions before it.
            let is_overtaken = |partition| {
                let changes = self.commits.get(partition).into_iter().chain([&self.deletion]);
                (changes.max_by_key(|change| change.admitted_at)).is_some_and(|last| {
                    last.connection != connection && connection < last.admitted_at
                })
            };
            if offsets.keys().any(is_overtaken) {
                return Ok(false);
            }
        }
        self.check_confirmation(stamps, offsets.keys().filter_map(|key| self.commits.get(key)))?;
        for partition in offsets.keys() {
            self.commits.entry(*partition).or_default().record(stamps, member_id);
        }
        Ok(true)
    }

    /// Expects `stamps.confirmed_at`.
    pub fn admit_deletion(&mut self, stamps: RequestStamps) -> Result<(), ResponseError> {
        if stamps.connection < self.takeover {
            return Err(FENCED_CODE);
        }
        self.check_confirmation(stamps, self.commits.values())?;
        self.deletion.record(stamps, "");
        Ok(())
    }

    /// The client can have abandoned the request since its confirmation, reconnected, and made a
    /// deletion or one of `commits`, which the request would replace.
    fn check_confirmation<'a>(
        &'a self,
        stamps: RequestStamps,
        commits: impl Iterator<Item = &'a Change>,
    ) -> Result<(), ResponseError> {
        let is_later = |change: &Change| {
            stamps.confirmed_at.is_some_and(|stamp| stamp < change.latest_connection)
        };
        if commits.chain([&self.deletion]).any(is_later) { Err(FENCED_CODE) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::kafka::CommittedOffset;

    use super::*;

    #[test]
    fn a_commit_during_a_probe_fences_only_its_own_partition() {
        for (later_partition, expected) in [(0, Err(FENCED_CODE)), (1, Ok(true))] {
            let mut fence = ChangeFence::default();
            let mut commit_offset = |connection, confirmed_at: Option<u64>, now, partition| {
                let (connection, confirmed_at) = (Stamp(connection), confirmed_at.map(Stamp));
                let stamps = RequestStamps { connection, confirmed_at, now: Stamp(now) };
                let offset = CommittedOffset { offset: 0, metadata: String::new() };
                let offsets = [((AppId(0), GroupId(partition)), offset)].into();
                fence.admit_commit(stamps, ("", -1), &offsets)
            };
            assert_eq!(commit_offset(2, None, 3, 0), Ok(true));
            assert_eq!(commit_offset(1, None, 4, 0), Ok(false));
            assert_eq!(commit_offset(6, None, 7, later_partition), Ok(true));
            assert_eq!(commit_offset(1, Some(5), 8, 0), expected);
        }
    }
}
