//! Segments: the records of a contiguous range of log indexes, sorted by workload and key.
//!
//! ```text
//! manifest -> root -> table -> block index -> data blocks
//!                  -> tail pages
//! ```
//!
//! A segment has at most one table for each stream, except that its outputs are divided into
//! tables of contiguous sequences, so that a subscription decodes one table at a time. The tail
//! pages let a binary search over the segments find any offset or time without an index in memory.

mod block_runs;
mod block_stream;
mod clustered_layout;
mod held;
mod indexed_block;
mod merge;
mod open_faults;
mod query_ranges;
mod range_cache;
mod read_guard;
mod reader;
mod retention;
mod sorted_table;
mod table_builder;
mod table_merger;
mod tails;
mod thinning;
mod trim_rules;
mod workload_blocks;
mod writer;

use std::sync::Arc;

pub(crate) use held::{HeldScope, copy_held_records, remove_released_workloads};
pub(crate) use merge::{compact_base, merge_segments, trim_segments};
pub(crate) use open_faults::OpenFaults;
pub(crate) use query_ranges::QueryRanges;
pub(crate) use range_cache::RangeCache;
pub use read_guard::ReadGuard;
pub(crate) use reader::{Access, ScanEnd, SegmentReader};
pub(crate) use retention::{Selection, SnapshotReferences};
use serde::{Deserialize, Serialize};
use tailfold_protocol::{LogIndex, Timestamp};
pub(crate) use tails::{
    SegmentTails, apply_tail_changes, list_tail_blocks, read_all_tails, read_tails,
};
pub(crate) use trim_rules::TrimRules;
pub use trim_rules::{RetentionDecoder, WorkloadRetention};
pub(crate) use workload_blocks::Scan;
pub(crate) use writer::{SegmentWriter, write_memtable};

use crate::{
    file::{BlockHandle, StoredFile},
    manifest::ExpiredObject,
    record::{RecordId, Stream},
};

/// A segment's entry in the manifest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Segment {
    /// The segment, or its stub if it is archived.
    pub file: Arc<StoredFile>,
    pub root: BlockHandle,
    pub raw_bytes: u64,
    pub extent: Extent,
    pub stage: Stage,
    /// The index of the tail pages, if they list only the workloads that changed.
    #[serde(default, with = "tailfold_protocol::version::since_v2")]
    pub changed_tails: Option<BlockHandle>,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    pub held: Option<HeldScope>,
}

/// The part of the shard's history that a segment covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub first_index: LogIndex,
    pub last_index: LogIndex,
    pub first_sequence: u64,
    pub sequence_end: u64,
    /// The shard time at `last_index`.
    pub sealed_at: Timestamp,
    /// The size of all memtables with records up to `last_index`, including trimmed ones.
    pub history_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// Will be merged with neighbours that have the same `window_end`.
    Mergeable {
        level: u8,
        window_end: Timestamp,
        /// Whether the final merge writes the layout of [`clustered_layout`], and thins deltas.
        #[serde(default, with = "tailfold_protocol::version::since_v5")]
        is_clustered_when_final: bool,
    },
    Final,
    Archived(ArchivedObject),
    /// The first segment after a trim: what replays and redrives need from before the horizon.
    /// Always local.
    /// A trim without space leaves several, which can also hold trimmed records that no read returns.
    Base,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArchivedObject {
    pub hash: u128,
    pub size_bytes: u64,
    /// A [`StubMap`] in the stub.
    pub stub_map: BlockHandle,
}

/// For each block that a stub holds, its offset in the segment and in the stub. Sorted.
pub(crate) type StubMap = Vec<(u64, u64)>;

impl Segment {
    /// Returns the hash of the complete segment, wherever it is stored.
    pub fn get_hash(&self) -> u128 {
        match self.stage {
            Stage::Archived(object) => object.hash,
            _ => self.file.hash,
        }
    }

    /// Returns this local segment as a base with the same file.
    pub fn convert_to_base(&self) -> Self {
        let extent = Extent { first_sequence: self.extent.sequence_end, ..self.extent };
        Self { extent, stage: Stage::Base, ..self.clone() }
    }

    pub fn is_archived(&self) -> bool {
        matches!(self.stage, Stage::Archived(_))
    }

    /// Returns whether the segment precedes a restore, so that only the source may have its object.
    pub fn is_inherited(&self) -> bool {
        let restore_time = self.file.get_directory().storage.get_restore_time();
        self.held.map_or(Some(self.extent.sealed_at) <= restore_time, |scope| scope.is_inherited)
    }

    pub fn expire_object(&self, delete_at: Timestamp) -> ExpiredObject {
        ExpiredObject { name: self.get_object_name(), delete_at }
    }

    /// Returns the segment's name in the archive, which is equal on all replicas.
    pub fn get_object_name(&self) -> String {
        let group = self.file.get_directory().group;
        let (first, last) = (self.extent.first_index.0, self.extent.last_index.0);
        // A held segment can equal the trimmed one, whose object is deleted.
        let kind = if self.held.is_some() { "held-" } else { "" };
        format!("shard-{group}/{kind}{first:016}-{last:016}-{:032x}.segment", self.get_hash())
    }
}

/// Returns the number of base segments at the start of `segments`.
pub(crate) fn count_bases(segments: &[Segment]) -> usize {
    segments.iter().take_while(|segment| segment.stage == Stage::Base).count()
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Root {
    /// The output tables are in sequence order.
    pub tables: Vec<Table>,
    /// Each is a `Vec<Tails>` of consecutive workloads. Empty with [`Segment::changed_tails`].
    pub tail_pages: Vec<BlockHandle>,
}

impl Root {
    pub fn list_tables(&self, stream: Stream) -> impl Iterator<Item = &Table> {
        self.tables.iter().filter(move |table| table.stream == stream)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Table {
    pub stream: Stream,
    pub record_count: u64,
    pub raw_bytes: u64,
    /// A `Vec<BlockEntry>`.
    pub block_index: BlockHandle,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BlockEntry {
    pub first: RecordId,
    pub last: RecordId,
    pub record_count: u32,
    pub handle: BlockHandle,
}

impl BlockEntry {
    pub fn has_single_workload(&self) -> bool {
        self.first.workload == self.last.workload
    }

    /// Returns the two records that the index names.
    pub fn list_ids(&self) -> impl Iterator<Item = &RecordId> {
        [&self.first, &self.last].into_iter()
    }
}

#[cfg(test)]
mod fuzz;
