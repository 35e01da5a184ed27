//! A store's durable checkpoint, as a backup reads it.

use std::sync::Arc;

use bytes::Bytes;
use tailfold_protocol::{GroupId, Timestamp, version::FormatVersion};

use super::GroupStore;
use crate::{
    Storage, StorageError,
    file::{Directory, FileVerifier, StoredFile},
    manifest::Manifest,
    segment::{Segment, Stage},
};

/// Its files are not deleted while it exists.
pub struct DurableCheckpoint {
    directory: Arc<Directory>,
    manifest: Arc<Manifest>,
}

/// A file of a [`DurableCheckpoint`].
#[derive(Clone, Copy)]
pub struct CheckpointFile<'a> {
    pub size_bytes: u64,
    /// XXH3-128 of the whole file.
    pub hash: u128,
    /// The object from which a restore took the file, until the store has copied all its files.
    pub inherited_name: Option<&'a str>,
    file: &'a StoredFile,
}

/// A segment that is in the archive, or that will move there unchanged.
pub struct SegmentObject {
    pub name: String,
    pub size_bytes: u64,
    pub hash: u128,
    /// Whether the checkpoint has only a stub of it.
    pub is_archived: bool,
    /// Whether it precedes a restore, so that only the source may have the object.
    pub is_inherited: bool,
    /// Whether it precedes the audit horizon or the end of a hold, so that another replica can have
    /// dropped it.
    pub is_expired: bool,
}

impl GroupStore {
    pub fn get_durable_checkpoint(&self) -> DurableCheckpoint {
        let (directory, manifest) = (self.directory.clone(), self.durable_manifest.clone());
        DurableCheckpoint { directory, manifest }
    }
}

impl DurableCheckpoint {
    pub fn get_storage(&self) -> &Storage {
        &self.directory.storage
    }

    pub fn get_group(&self) -> GroupId {
        self.directory.group
    }

    /// Returns the format version that was active at the checkpoint.
    pub fn get_version(&self) -> FormatVersion {
        self.manifest.version
    }

    pub fn get_time(&self) -> Timestamp {
        self.manifest.times.shard_time
    }

    /// Returns the argument of [`GroupStore::open_backup`].
    pub fn encode_manifest(&self) -> Bytes {
        Manifest {
            remote_files: None,
            received_damage: Default::default(),
            ..Manifest::clone(&self.manifest)
        }
        .encode()
        .into()
    }

    /// Oldest first within each kind of file.
    pub fn list_files(&self) -> impl Iterator<Item = CheckpointFile<'_>> {
        self.manifest.list_files().map(|file| CheckpointFile {
            size_bytes: file.size_bytes,
            hash: file.hash,
            inherited_name: self.manifest.find_remote_name(file),
            file,
        })
    }

    /// Oldest first.
    pub fn list_segment_objects(&self) -> impl Iterator<Item = SegmentObject> {
        self.manifest.list_segments().filter_map(|segment: &Segment| {
            let size_bytes = match segment.stage {
                Stage::Archived(object) => object.size_bytes,
                Stage::Final => segment.file.size_bytes,
                Stage::Mergeable { .. } | Stage::Base => return None,
            };
            Some(SegmentObject {
                name: segment.get_object_name(),
                size_bytes,
                hash: segment.get_hash(),
                is_archived: segment.is_archived(),
                is_inherited: segment.is_inherited(),
                is_expired: match segment.held {
                    Some(_) => segment.precedes_release(self.manifest.holds.released_at),
                    None => {
                        segment.extent.sealed_at < self.manifest.times.horizon_start
                            && self.manifest.times.are_outputs_expired(segment)
                    }
                },
            })
        })
    }

    /// Returns whether the store archives its final segments before it trims them.
    pub fn archives_segments(&self) -> bool {
        let horizon = self.get_time().duration_since(self.manifest.times.horizon_start);
        horizon > self.get_storage().config.archive_after && self.get_group() != GroupId::METADATA
    }

    /// Like [`Storage::verify_archive`], and also requires this checkpoint's archived segments.
    pub fn verify_archive(&self) -> Result<(), StorageError> {
        self.get_storage().verify_archive_of(&self.manifest)
    }
}

impl<'a> CheckpointFile<'a> {
    /// Returns whether the file is on this node's disk, and no read has found damage in it.
    pub fn is_intact_on_disk(self) -> bool {
        !self.file.is_remote() && self.file.get_damage().is_none()
    }

    /// The last piece is an error unless the file is intact.
    pub fn read_pieces(self) -> impl Iterator<Item = Result<Bytes, StorageError>> + 'a {
        FileVerifier::read_pieces(self.file)
    }
}
