//! Finds the blobs that a stopped node must have.

use std::{collections::BTreeSet, path::Path};

use tailfold_protocol::{Digest, replication::EntryKind};
use tailfold_storage::{fs::FileSystem, read_stored_checkpoint, wal::Recovery};

use crate::{NodeError, get_group_directory, list_wal_replicas, replica::list_checkpoint_blobs};

/// Returns the blobs that each replica's checkpoint and later entries in `recovery` name. Skips a
/// replica whose manifest is unreadable, because it is fetched again.
pub fn list_named_blobs(
    file_system: &dyn FileSystem,
    data_directory: &Path,
    recovery: &Recovery,
) -> Result<BTreeSet<Digest>, NodeError> {
    let mut digests = BTreeSet::new();
    for (group, _) in list_wal_replicas(recovery)?.into_iter().filter(|(_, is_removed)| !is_removed)
    {
        let path = get_group_directory(data_directory, group);
        let Ok(checkpoint) = read_stored_checkpoint(file_system, &path) else { continue };
        digests.extend(checkpoint.iter().flat_map(list_checkpoint_blobs));
        let index = checkpoint.map(|checkpoint| checkpoint.index);
        let entries = recovery.groups[&group].entries.iter();
        let entries = entries
            .filter(|entry| Some(entry.index) > index && entry.kind == EntryKind::Blob as u8);
        digests.extend(entries.filter_map(|entry| entry.data[..].try_into().ok().map(Digest)));
    }
    Ok(digests)
}
