//! High-water marks: what each replica has vouched for, kept outside the data directory.
//!
//! The file is on a tmpfs, so a write costs about a microsecond, survives a crash of the process
//! and does not survive a reboot. A missing or damaged file only costs the replicas their ids.
//!
//! # Invariants
//!
//! - A replica's mark is stored after each fsync, and before any message that relies on it.
//! - Each process uses write sequences above those of every earlier one, so an image that holds an
//!   earlier process's unmarked write is older than any later mark.

use std::{collections::BTreeMap, path::Path};

use serde::{Deserialize, Serialize};
use tailfold_consensus::Mark;
use tailfold_protocol::{GroupId, LaneId};
use tailfold_storage::fs::FileSystem;

use super::tmpfs_file::TmpfsFile;
use crate::node::NodeError;

/// The write sequences that one process can use.
const SEQUENCES_PER_PROCESS: u64 = 1 << 42;

#[derive(Default, Serialize, Deserialize)]
struct Content {
    first_write_sequence: u64,
    marks: BTreeMap<GroupId, Mark>,
}

pub struct MarkFile {
    file: TmpfsFile<Content>,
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
        let mut file = TmpfsFile::<Content>::open(file_system, directory, &format!("lane-{lane}"))?;
        let previous = file.content.first_write_sequence.max(last_write_sequence);
        file.content.first_write_sequence = (previous + 1).next_multiple_of(SEQUENCES_PER_PROCESS);
        Ok(Self { file, is_dirty: true })
    }

    pub fn get_first_write_sequence(&self) -> u64 {
        self.file.content.first_write_sequence
    }

    pub fn get_mark(&self, group: GroupId) -> Option<Mark> {
        self.file.content.marks.get(&group).copied()
    }

    pub fn set_mark(&mut self, group: GroupId, mark: Mark) {
        self.is_dirty |= self.file.content.marks.insert(group, mark) != Some(mark);
    }

    pub fn remove_mark(&mut self, group: GroupId) {
        self.is_dirty |= self.file.content.marks.remove(&group).is_some();
    }

    pub fn store_marks(&mut self) -> Result<(), NodeError> {
        if std::mem::take(&mut self.is_dirty) {
            self.file.store_content()?;
        }
        Ok(())
    }
}
