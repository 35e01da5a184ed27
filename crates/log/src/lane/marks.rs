//! High-water marks: what each replica has vouched for, kept outside the data directory.
//!
//! The file is on a tmpfs, so a write costs about a microsecond, survives a crash of the process
//! and does not survive a reboot. A missing or damaged file only forces a comparison with peers.
//!
//! # Invariants
//!
//! - A confirmed replica's mark is stored after each fsync, and before any message that relies on it.
//! - Each process uses write sequences above those of every earlier one, so an image that holds an
//!   earlier process's unmarked write is older than any later mark.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    GroupId, LaneId,
    replication::{LogPosition, ReplicaId},
};
use tailfold_storage::fs::{File, FileSystem, WriteMode};

use crate::server::{NodeError, encode_checksummed, read_checksummed};

/// The write sequences that one process can use.
const SEQUENCES_PER_PROCESS: u64 = 1 << 42;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub replica: ReplicaId,
    pub generation: u64,
    pub write_sequence: u64,
    pub last_position: LogPosition,
}

#[derive(Default, Serialize, Deserialize)]
struct Content {
    first_write_sequence: u64,
    marks: BTreeMap<GroupId, Mark>,
}

pub struct MarkFile {
    path: PathBuf,
    file: Arc<dyn File>,
    content: Content,
    is_dirty: bool,
}

impl MarkFile {
    /// `last_write_sequence` is the highest one in the lane's WAL records.
    pub fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
        lane: LaneId,
        last_write_sequence: u64,
    ) -> Result<Self, NodeError> {
        let path = directory.join(format!("lane-{lane}"));
        let mut content: Content = read_checksummed(file_system, &path)?.unwrap_or_default();
        let previous = content.first_write_sequence.max(last_write_sequence);
        content.first_write_sequence = (previous + 1).next_multiple_of(SEQUENCES_PER_PROCESS);
        // Truncating an existing file would lose its marks if the process crashed right here.
        let file = (file_system.open_file(&path, WriteMode::Buffered))
            .or_else(|_| {
                file_system.create_directory(directory)?;
                file_system.create_file(&path, WriteMode::Buffered)
            })
            .map_err(NodeError::map_io("create", &path))?;
        Ok(Self { path, file, content, is_dirty: true })
    }

    pub fn get_first_write_sequence(&self) -> u64 {
        self.content.first_write_sequence
    }

    pub fn get_mark(&self, group: GroupId) -> Option<Mark> {
        self.content.marks.get(&group).copied()
    }

    pub fn set_mark(&mut self, group: GroupId, mark: Mark) {
        self.is_dirty |= self.content.marks.insert(group, mark) != Some(mark);
    }

    pub fn store_marks(&mut self) -> Result<(), NodeError> {
        if std::mem::take(&mut self.is_dirty) {
            let bytes = encode_checksummed(&self.content);
            self.file.write_all_at(&bytes, 0).map_err(NodeError::map_io("write", &self.path))?;
        }
        Ok(())
    }
}
