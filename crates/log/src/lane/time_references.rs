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

type ReferenceFile = TmpfsFile<BTreeMap<GroupId, TimeReference>>;

pub struct TimeReferences {
    file: ReferenceFile,
    /// The references of the clocks' last agreement. The earlier releases read only `file`.
    agreed_file: ReferenceFile,
    /// The latest committed time or peer's floor at the previous tick. The lane can have been frozen
    /// since it read that tick's clock, so only the next reading is certain to be later.
    observed_time: Timestamp,
}

pub fn open_time_references(
    file_system: &dyn FileSystem,
    directory: &Path,
    lane: LaneId,
) -> Result<TimeReferences, NodeError> {
    let open_file = |prefix: &str| {
        let mut file = ReferenceFile::open(file_system, directory, &format!("{prefix}-{lane}"))?;
        // The next start would report an empty file as damaged.
        file.store_content().map(|()| file)
    };
    let (file, agreed_file) = (open_file("times")?, open_file("agreed-times")?);
    Ok(TimeReferences { file, agreed_file, observed_time: Timestamp::default() })
}

/// Stores the reference that `update` derives from each replica's stored one.
fn update_file(
    file: &mut ReferenceFile,
    replicas: &mut BTreeMap<GroupId, Replica>,
    update: impl Fn(&mut Replica, Option<TimeReference>) -> Option<TimeReference>,
) -> Result<(), NodeError> {
    let mut is_changed = false;
    for (group, replica) in replicas {
        if let Some(reference) = update(replica, file.content.get(group).copied()) {
            is_changed |= file.content.insert(*group, reference) != Some(reference);
        }
    }
    if is_changed { file.store_content() } else { Ok(()) }
}

impl Lane {
    pub(super) fn update_time_references(&mut self) -> Result<(), NodeError> {
        let TimeReferences { file, agreed_file, observed_time } = &mut self.time_references;
        self.state.info.node.time_floor.record_time(self.state.info.now.monotonic, *observed_time);
        self.state.peers.exchange_clock_samples(&self.state.info.node.clock_samples);
        let committed_times = self.replicas.values().map(Replica::get_committed_time);
        *observed_time =
            committed_times.chain(self.state.peers.find_time_floor()).max().unwrap_or_default();
        update_file(file, &mut self.replicas, |replica, stored| {
            replica.update_time_reference(&self.state.info, &self.state.peers, stored)
        })?;
        update_file(agreed_file, &mut self.replicas, Replica::merge_agreed_reference)
    }
}
