//! An application's shared tables, as log nodes see them. They never parse a table.
//!
//! A version of a table is a tree of *blocks*, which their digests name. A small block is *inline*: it
//! travels in the logs. A large one is a [blob](crate::blob). A [`TableSet`] names one version of each
//! table, and each input carries the id of its set in [`crate::effect::InputMarks::table_version`].

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Timestamp,
    codec::{DecodeError, decode_stored},
    records::InputBatch,
};

/// A larger block is a blob. Every shard replicates an inline block, and every checkpoint lists a blob.
pub const MAX_INLINE_BLOCK_BYTES: usize = 256 << 10;
/// The limit on the inline blocks of one table's version. Further small blocks are blobs too.
pub const MAX_INLINE_TABLE_BYTES: usize = 512 << 10;
/// The most tables of one application.
pub const MAX_TABLE_COUNT: usize = 32;
/// The most blocks of one table's version.
pub const MAX_BLOCK_COUNT: usize = 4096;

/// The time at which the metadata group created a [`TableSet`], in microseconds, so that no rewind
/// reuses an id. 0 stands for no set.
pub type TableSetId = u64;

/// What the publisher states about a version's content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSummary {
    pub is_raw: bool,
    pub size_bytes: u64,
    /// Without the effect of the `change_count` changes that are not yet merged.
    pub row_count: u64,
    pub change_count: u64,
}

/// One version of one table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableVersion {
    /// Counts the table's changes from 1.
    pub number: u64,
    /// Of the root block.
    pub digest: Digest,
    pub created_at: Timestamp,
    pub summary: TableSummary,
}

/// One version of each table of an application.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSet {
    pub id: TableSetId,
    pub tables: BTreeMap<String, TableVersion>,
    /// The content of each is in a shard's first [`TableRecord`] at or after the given id.
    pub inline_blocks: BTreeMap<Digest, TableSetId>,
}

impl TableSet {
    /// Returns the id from which a reader of this set, or of a later one, needs a shard's records.
    pub fn find_oldest_id(&self) -> TableSetId {
        self.inline_blocks.values().copied().fold(self.id, TableSetId::min)
    }
}

/// A set in a shard's *table log*. A shard that lags omits the sets before the latest one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableRecord {
    pub set: TableSet,
    /// Of the shard's previous record.
    pub previous_id: TableSetId,
    /// The inline blocks that the set locates after `previous_id`, parents first.
    pub contents: Vec<Bytes>,
}

impl TableRecord {
    /// Decodes the response to [`TableQuery::Records`].
    pub fn decode_batch(batch: &InputBatch) -> Result<Vec<Self>, DecodeError> {
        batch.iter().map(|input| decode_stored(input?.data)).collect()
    }
}

/// What a shard needs to advance to an application's latest set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableUpdate {
    pub record: TableRecord,
    /// The set's blobs and the id of the first set with exactly those, if that follows `previous_id`.
    pub blobs: Option<(TableSetId, BTreeSet<Digest>)>,
}

/// The tables of an application in one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledTables {
    /// That of new inputs.
    pub set: TableSet,
    /// For each name, the shard's first set with that table. An earlier input reads the table of that
    /// set. Its lookup could otherwise only pause the workload, so no committed result changes.
    pub first_set_ids: BTreeMap<String, TableSetId>,
}

/// Why a table has a new version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableAction {
    Publish,
    /// Has no effect unless `base` is the current version's digest.
    Update {
        base: Digest,
        change_count: u64,
    },
    Revert {
        number: u64,
    },
}

/// Makes a version of a table current.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableChange {
    pub name: String,
    pub action: TableAction,
    pub summary: TableSummary,
    /// Every block of the version, the root first and parents before their children.
    pub blocks: Vec<Digest>,
    /// The inline blocks that the base of an update lacks, or all of them. The application must have
    /// uploaded the other blocks, or have them in a retained version.
    pub contents: Vec<Bytes>,
}

/// A read of an application's tables from a shard. Each variant names its `ShardResponse`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TableQuery {
    /// Returns `Tables`.
    Installed,
    /// Returns `Inputs` for [`TableRecord::decode_batch`], from the first retained record at or after `from`.
    Records { from: TableSetId, limit: u32 },
    /// Returns `Offset`: the id of the first set that the shard installed after `time`, or else a value
    /// above the last id.
    NextId { time: Timestamp },
    /// Returns `ModuleRange`, for the offset and the length `range` of a blob of the set `set_id`.
    Blob { set_id: TableSetId, digest: Digest, range: (u64, u32) },
}

/// The blobs of an application's retained sets, each with the id of the first set that no longer has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableBlobs(BTreeMap<Digest, Option<TableSetId>>);

impl TableBlobs {
    pub fn has_blob(&self, digest: &Digest) -> bool {
        self.0.contains_key(digest)
    }

    /// Lists the blobs of the latest set.
    pub fn list_current(&self) -> impl Iterator<Item = Digest> {
        self.0.iter().filter(|(_, end)| end.is_none()).map(|(digest, _)| *digest)
    }

    /// Records that the sets from `id` on have the blobs `digests`.
    pub fn replace_current(&mut self, id: TableSetId, digests: &BTreeSet<Digest>) {
        self.0.values_mut().for_each(|end| *end = end.or(Some(id)));
        self.0.extend(digests.iter().map(|digest| (*digest, None)));
    }

    /// Removes the blobs that only sets before `floor` have.
    pub fn release_before(&mut self, floor: TableSetId) {
        self.0.retain(|_, end| end.is_none_or(|end| end > floor));
    }
}
