//! Replaces damaged files, with those of a peer or with the workload table in memory.
//!
//! A peer's checkpoint need only reach the end of a damaged file, so a replica that waits for this
//! one's checkpoint can supply the repair.

use std::{ops::RangeInclusive, sync::Arc};

use tailfold_protocol::LogIndex;

use super::{CheckpointImport, GroupStore};
use crate::{
    file::StoredFile,
    keys::KeyRun,
    manifest::Manifest,
    segment::{Segment, Stage},
    workloads::WorkloadRun,
};

/// An entry of the manifest whose file covers a range of log indexes.
pub(super) trait RangeFile {
    fn get_file(&self) -> &Arc<StoredFile>;
    fn get_indexes(&self) -> RangeInclusive<LogIndex>;

    /// Returns whether the content of the previous file depends on this one.
    fn is_bound_to_previous(&self) -> bool {
        false
    }
}

impl RangeFile for Segment {
    fn get_file(&self) -> &Arc<StoredFile> {
        &self.file
    }

    fn get_indexes(&self) -> RangeInclusive<LogIndex> {
        self.extent.first_index..=self.extent.last_index
    }

    fn is_bound_to_previous(&self) -> bool {
        self.stage == Stage::Base
    }
}

impl RangeFile for KeyRun {
    fn get_file(&self) -> &Arc<StoredFile> {
        &self.file
    }

    fn get_indexes(&self) -> RangeInclusive<LogIndex> {
        self.extent.first_index..=self.extent.last_index
    }
}

impl RangeFile for WorkloadRun {
    fn get_file(&self) -> &Arc<StoredFile> {
        &self.file
    }

    fn get_indexes(&self) -> RangeInclusive<LogIndex> {
        self.first_index..=self.last_index
    }
}

impl GroupStore {
    /// Returns the lowest index of a peer's checkpoint that can replace a damaged file.
    pub fn get_repair_index(&self) -> Option<LogIndex> {
        self.corruption.as_ref()?;
        let manifest = &self.manifest;
        let has_damaged_blob = manifest.blobs.iter().any(|blob| blob.file.get_damage().is_some());
        let indexes = [
            find_history_damage_end(manifest),
            find_damage_end(&manifest.key_runs),
            find_damage_end(&manifest.workload_runs),
            has_damaged_blob.then_some(LogIndex(0)),
        ];
        indexes.into_iter().flatten().min()
    }

    /// Replaces the damaged files that a complete import covers, and leaves the applied index
    /// unchanged. Returns false if it covers none, if its checkpoint is not flushed here, or if it
    /// also references a missing object; retry with another peer.
    pub fn repair_files(&mut self, import: CheckpointImport) -> bool {
        let peer = import.into_manifest(&self.manifest);
        let index = peer.get_index();
        if index > self.manifest.get_index() {
            return false;
        }
        // The files are replaced even then, so that the next trim finds an object that has returned.
        let has_missing_object = self.manifest.list_segments().any(|local| {
            local.file.is_object_missing()
                && (peer.list_segments())
                    .any(|segment| segment.is_archived() && segment.get_hash() == local.get_hash())
        });
        let mut manifest = Arc::unwrap_or_clone(self.manifest.clone());
        let mut is_changed = replace_history(&mut manifest, &peer);
        is_changed |= replace_prefix(&mut manifest.key_runs, &peer.key_runs, index);
        is_changed |= replace_prefix(&mut manifest.workload_runs, &peer.workload_runs, index);
        for blob in manifest.blobs.iter_mut().filter(|blob| blob.file.get_damage().is_some()) {
            if let Some(intact) = peer.find_blob(&blob.digest) {
                (*blob, is_changed) = (intact.clone(), true);
            }
        }
        if is_changed {
            self.edit_manifest(|current| *current = manifest);
            self.scheduler.wake_lane();
        }
        is_changed && !has_missing_object
    }

    /// Returns whether a workload run is damaged, and no sealed checkpoint will replace it.
    pub fn needs_workload_rewrite(&self) -> bool {
        find_damage_end(&self.manifest.workload_runs).is_some()
            && !self.sealed.iter().any(|sealed| sealed.has_all_rows)
    }

    /// Returns [`Self::needs_workload_rewrite`]. If true, the caller must put every workload and
    /// every auxiliary row before the next seal, whose run replaces all earlier ones.
    pub fn begin_workload_rewrite(&mut self) -> bool {
        self.is_rewriting_workloads = self.needs_workload_rewrite();
        self.is_rewriting_workloads
    }

    /// Returns the result of [`Self::begin_workload_rewrite`], until the next seal.
    pub fn is_rewriting_workloads(&self) -> bool {
        self.is_rewriting_workloads
    }
}

/// Returns the last log index of the first damaged file.
fn find_damage_end(files: &[impl RangeFile]) -> Option<LogIndex> {
    let damaged = files.iter().find(|file| file.get_file().get_damage().is_some())?;
    Some(*damaged.get_indexes().end())
}

/// The held segments belong to the bases, so their damage counts as that of the first base.
fn find_history_damage_end(manifest: &Manifest) -> Option<LogIndex> {
    match find_damage_end(&manifest.held_segments) {
        Some(_) => manifest.segments.first().map(|base| base.extent.last_index),
        None => find_damage_end(&manifest.segments),
    }
}

/// Like [`replace_prefix`] for the segments. The prefix includes the bases of both, so what the trims of
/// `peer` have left replaces what those of `local` have.
pub(super) fn replace_history(local: &mut Manifest, peer: &Manifest) -> bool {
    let damage_end = find_history_damage_end(local);
    let is_replaced =
        replace_through(&mut local.segments, &peer.segments, damage_end, peer.get_index());
    if is_replaced {
        local.held_segments.clone_from(&peer.held_segments);
        // The peer's segments can reference objects that this replica had trimmed.
        local.expired_objects.clone_from(&peer.expired_objects);
    }
    is_replaced
}

/// Replaces the files of `local` with those of `peer`, up to their last common boundary at or before
/// `peer_index`. Returns false, and changes nothing, unless that replaces a damaged file.
pub(super) fn replace_prefix<T: RangeFile + Clone>(
    local: &mut Vec<T>,
    peer: &[T],
    peer_index: LogIndex,
) -> bool {
    replace_through(local, peer, find_damage_end(local), peer_index)
}

fn replace_through<T: RangeFile + Clone>(
    local: &mut Vec<T>,
    peer: &[T],
    damage_end: Option<LogIndex>,
    peer_index: LogIndex,
) -> bool {
    let Some(damage_end) = damage_end else { return false };
    let list_ranges = || local.iter().chain(peer).map(T::get_indexes);
    let count_files =
        |files: &[T], end| files.partition_point(|file| *file.get_indexes().end() <= end);
    let is_boundary = |files: &[T], end| {
        files
            .get(count_files(files, end))
            .is_none_or(|next| *next.get_indexes().start() > end && !next.is_bound_to_previous())
    };
    let ends = list_ranges().map(|range| *range.end()).filter(|&end| {
        (damage_end..=peer_index).contains(&end)
            && is_boundary(local, end)
            && is_boundary(peer, end)
    });
    let Some(end) = ends.max() else { return false };
    let (local_count, prefix) = (count_files(local, end), &peer[..count_files(peer, end)]);
    // An import reuses any local file with equal content, and a manifest must not name one twice.
    let is_reused = |kept: &T| prefix.iter().any(|file| file.get_file().id == kept.get_file().id);
    if local[local_count..].iter().any(is_reused) {
        return false;
    }
    local.splice(..local_count, prefix.iter().cloned());
    true
}
