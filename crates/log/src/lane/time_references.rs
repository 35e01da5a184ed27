//! Keeps each group's time reference beside the marks.
//!
//! The monotonic clock and the mark directory both last for one boot. A restarted process can
//! therefore tell which of two disagreeing clocks is right while the third replica is down.

use std::{collections::BTreeMap, path::Path};

use tailfold_protocol::{GroupId, LaneId};
use tailfold_storage::fs::FileSystem;

use super::{Lane, tmpfs_file::TmpfsFile};
use crate::{node::NodeError, replica::TimeReference};

pub type TimeReferenceFile = TmpfsFile<BTreeMap<GroupId, TimeReference>>;

pub fn open_time_references(
    file_system: &dyn FileSystem,
    directory: &Path,
    lane: LaneId,
) -> Result<TimeReferenceFile, NodeError> {
    let file = TmpfsFile::open(file_system, directory, &format!("times-{lane}"))?;
    // The next start would report an empty file as damaged.
    file.store_content().map(|()| file)
}

impl Lane {
    pub(super) fn update_time_references(&mut self) -> Result<(), NodeError> {
        let (references, mut is_changed) = (&mut self.time_references.content, false);
        for (group, replica) in &mut self.replicas {
            let stored = references.get(group).copied();
            if let Some(reference) =
                replica.update_time_reference(&self.state.info, &self.state.peers, stored)
                && Some(reference) != stored
            {
                references.insert(*group, reference);
                is_changed = true;
            }
        }
        if is_changed { self.time_references.store_content() } else { Ok(()) }
    }
}
