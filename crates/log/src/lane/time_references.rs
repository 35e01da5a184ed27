//! Keeps each group's time reference beside the marks, and shares the node's time floor and clock samples.
//!
//! The monotonic clock and the mark directory both last for one boot. A restarted process can
//! therefore tell which of two disagreeing clocks is right while the third replica is down.

use std::{collections::BTreeMap, path::Path};

use tailfold_protocol::{GroupId, LaneId, Timestamp};
use tailfold_storage::fs::FileSystem;

use super::{Lane, tmpfs_file::TmpfsFile};
use crate::{
    node::NodeError,
    replica::{Replica, TimeReference},
};

pub struct TimeReferences {
    file: TmpfsFile<BTreeMap<GroupId, TimeReference>>,
    /// The latest committed time or peer's floor at the previous tick. The lane can have been frozen
    /// since it read that tick's clock, so only the next reading is certain to be later.
    observed_time: Timestamp,
}

pub fn open_time_references(
    file_system: &dyn FileSystem,
    directory: &Path,
    lane: LaneId,
) -> Result<TimeReferences, NodeError> {
    let file = TmpfsFile::open(file_system, directory, &format!("times-{lane}"))?;
    // The next start would report an empty file as damaged.
    file.store_content().map(|()| TimeReferences { file, observed_time: Timestamp::default() })
}

impl Lane {
    pub(super) fn update_time_references(&mut self) -> Result<(), NodeError> {
        let TimeReferences { file, observed_time } = &mut self.time_references;
        self.state.info.node.time_floor.record_time(self.state.info.now.monotonic, *observed_time);
        self.state.peers.exchange_clock_samples(&self.state.info.node.clock_samples);
        let committed_times = self.replicas.values().map(Replica::get_committed_time);
        *observed_time =
            committed_times.chain(self.state.peers.find_time_floor()).max().unwrap_or_default();
        let (references, mut is_changed) = (&mut file.content, false);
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
        if is_changed { file.store_content() } else { Ok(()) }
    }
}
