//! Refuses a change of offsets that its client can have abandoned and replaced.
//!
//! A request can wait in a socket for any time, and names no state that it expects. Its connection
//! stands in for that: the request was sent after the connection's [`Stamp`] was taken. A client
//! abandons a request only by closing the connection, and retries on another gateway or on a later
//! connection.
//!
//! Clients without a member id cannot be told apart. So their change is refused if another connection
//! has made such a change since that stamp, even if its client still waits. That one retries.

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

/// A change without a member id.
#[derive(Clone, Copy, Default)]
struct AnonymousChange {
    connection: Stamp,
    admitted_at: Stamp,
}

impl AnonymousChange {
    /// Returns whether a request on `connection` can have been sent before this change of another one.
    fn overtakes_connection(self, connection: Stamp) -> bool {
        self.connection != connection && connection < self.admitted_at
    }
}

/// What is known about the age of a request.
#[derive(Clone, Copy)]
pub(super) struct RequestStamps {
    pub connection: Stamp,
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
    /// The member id and the connection of each partition's last commit by a member.
    member_commits: BTreeMap<(AppId, GroupId), (String, Stamp)>,
    anonymous_commits: BTreeMap<(AppId, GroupId), AnonymousChange>,
    deletion: AnonymousChange,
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

    /// An admin client, or a consumer that assigns its own partitions, has an empty `member_id` and no
    /// generation.
    pub fn admit_commit(
        &mut self,
        RequestStamps { connection, now }: RequestStamps,
        (member_id, generation_id): (&str, i32),
        offsets: &GroupOffsets,
    ) -> Result<(), ResponseError> {
        let is_overtaken = |partition| match member_id {
            "" => (self.anonymous_commits.get(partition).into_iter().chain([&self.deletion]))
                .any(|change| change.overtakes_connection(connection)),
            _ => (self.member_commits.get(partition))
                .is_some_and(|(last_id, last)| last_id == member_id && connection < *last),
        };
        if (connection < self.takeover && generation_id <= self.takeover_generation_id)
            || offsets.keys().any(is_overtaken)
        {
            return Err(FENCED_CODE);
        }
        let partitions = offsets.keys().copied();
        if member_id.is_empty() {
            let change = AnonymousChange { connection, admitted_at: now };
            self.anonymous_commits.extend(partitions.map(|partition| (partition, change)));
        } else {
            let commit = (member_id.to_owned(), connection);
            self.member_commits.extend(partitions.map(|partition| (partition, commit.clone())));
        }
        Ok(())
    }

    pub fn admit_deletion(
        &mut self,
        RequestStamps { connection, now }: RequestStamps,
    ) -> Result<(), ResponseError> {
        let changes = || self.anonymous_commits.values().chain([&self.deletion]);
        if connection < self.takeover
            || changes().any(|change| change.overtakes_connection(connection))
        {
            return Err(FENCED_CODE);
        }
        self.deletion = AnonymousChange { connection, admitted_at: now };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::kafka::CommittedOffset;

    use super::*;

    #[test]
    fn only_a_commit_without_a_member_id_fences_another_for_its_partition() {
        for (later_member_id, later_partition, expected) in
            [("", 0, Err(FENCED_CODE)), ("", 1, Ok(())), ("member", 0, Ok(()))]
        {
            let mut fence = ChangeFence::default();
            let mut commit_offset = |connection, now, member_id, partition| {
                let stamps = RequestStamps { connection: Stamp(connection), now: Stamp(now) };
                let offset = CommittedOffset { offset: 0, metadata: String::new() };
                let offsets = [((AppId(0), GroupId(partition)), offset)].into();
                fence.admit_commit(stamps, (member_id, -1), &offsets)
            };
            assert_eq!(commit_offset(1, 2, "", 0), Ok(()));
            assert_eq!(commit_offset(3, 4, later_member_id, later_partition), Ok(()));
            assert_eq!(commit_offset(1, 5, "", 0), expected);
            assert_eq!(commit_offset(6, 7, "", 0), Ok(()));
        }
    }
}
