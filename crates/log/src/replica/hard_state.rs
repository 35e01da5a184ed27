//! What the WAL stores for a group besides its entries.

use serde::{Deserialize, Serialize};
use tailfold_consensus::{HardState, Write};
use tailfold_protocol::{
    GroupId, LogIndex, Term,
    replication::{LogPosition, Membership},
};
use tailfold_storage::wal::{Entry, Record};

use crate::{
    lane_io::WriteQueue,
    node::{NodeError, decode_versioned, encode_versioned},
};

/// The log of an initial replica starts after this position. The log of a replica that joins later
/// starts before it, so that replica receives a checkpoint, and with it a membership, first.
pub const INITIAL_POSITION: LogPosition = LogPosition { term: Term(1), index: LogIndex(1) };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredGroup {
    Active(HardState),
    /// The replica was deleted. The membership that excludes it leads a peer with an old disk to
    /// the group's current replicas.
    Removed(Membership),
}

impl StoredGroup {
    pub fn build_record(&self, group: GroupId) -> Record {
        Record::HardState { group, state: encode_versioned(self).into() }
    }

    pub fn decode(group: GroupId, bytes: &[u8]) -> Result<Self, NodeError> {
        decode_versioned(bytes, || format!("the hard state of group {group}"))
    }
}

pub fn queue_write(writes: &mut WriteQueue, group: GroupId, write: Write) {
    if write.discards_entries {
        writes.push_record(Record::DiscardEntries { group });
    }
    if !write.entries.is_empty() {
        let entries = write.entries.into_iter().zip(write.first_index.0..);
        let entries = entries.map(|(entry, index)| Entry {
            index: LogIndex(index),
            term: entry.term,
            kind: entry.kind as u8,
            data: entry.data,
        });
        writes.push_record(Record::Entries { group, entries: entries.collect() });
    }
    writes.push_record(StoredGroup::Active(write.state).build_record(group));
    writes.push_receipt(group, write.receipt);
}
