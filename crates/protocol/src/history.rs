//! Positions that identify the history that they belong to.
//!
//! An operator's override or a restored copy of the disks can rewind a shard, which then commits
//! other outputs than those that it lost. A sequence alone cannot tell the two histories apart.

use serde::{Deserialize, Serialize};

use crate::{OutputSequence, Timestamp, version::FormatVersion};

const NONCE_BITS: u32 = 20;

/// Identifies a branch: the outputs that a shard committed in one leadership. It is the start time
/// in milliseconds followed by random bits. The default is the branch of format version 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BranchId(#[serde(with = "postcard::fixint::le")] u64);

impl BranchId {
    /// Returns a greater id for a branch that starts at `time`.
    pub fn create_successor(self, time: Timestamp, nonce: u32) -> Self {
        let time_ms = (time.get_unsigned_micros() / 1000).max((self.0 >> NONCE_BITS) + 1);
        Self(time_ms << NONCE_BITS | u64::from(nonce >> (u32::BITS - NONCE_BITS)))
    }
}

/// How a group's history began in this cluster. Nodes that are installed again from the directories
/// of `init` have the same cluster id, so only this tells the backup their history from the earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryOrigin {
    /// It began before format version 4.
    #[default]
    Unknown,
    /// It begins with the next stamped entry.
    Pending,
    FirstEntry(Timestamp),
}

impl HistoryOrigin {
    /// For a group that is created or restored in `active_version`.
    pub fn new(active_version: FormatVersion) -> Self {
        if active_version >= FormatVersion::V4 { Self::Pending } else { Self::Unknown }
    }

    pub fn record_entry(&mut self, time: Timestamp) {
        if *self == Self::Pending {
            *self = Self::FirstEntry(time);
        }
    }

    /// Returns the time of the first entry, which serves as the id.
    pub fn get_history_id(self) -> Option<Timestamp> {
        match self {
            Self::FirstEntry(time) => Some(time),
            Self::Unknown | Self::Pending => None,
        }
    }
}

/// Starts where a known rewind has left an earlier history. Every history starts in the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub started_at: Timestamp,
    /// A dense sequence.
    pub first_sequence: OutputSequence,
}

/// The position of a subscriber in one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputPosition {
    /// The subscriber has passed every output with a lower sequence.
    pub sequence: OutputSequence,
    /// The branch of the last output before `sequence`, or a later one. `None` in a position from
    /// release 0.1, which a shard can check only against the rewinds that it knows of.
    pub history: Option<BranchId>,
    /// The last few epochs, through that of `sequence` or a later one. They locate the fork for a
    /// history that lacks some. Empty before the first rewind.
    #[serde(default, with = "crate::version::since_v4")]
    pub epochs: Vec<Epoch>,
}

impl From<OutputSequence> for OutputPosition {
    fn from(sequence: OutputSequence) -> Self {
        Self { sequence, history: None, epochs: Vec::new() }
    }
}
