//! Uploads a checkpoint: a manifest, and each of its files that no earlier checkpoint uploaded.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Weak,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{GroupId, Timestamp};

use super::{
    batch::CheckpointRef,
    chain::{Chain, count_objects},
    object::{encode_frame, skip_damage},
};
use crate::{
    Storage, StorageError,
    file::{FileVerifier, StoredFile},
    manifest::Manifest,
    segment::Stage,
};

/// The content of a checkpoint's object.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredCheckpoint {
    /// The result of [`Manifest::encode`].
    pub manifest: Bytes,
    /// One for each archived segment and then one for each file, oldest first within each kind.
    pub objects: Vec<FileObject>,
}

/// The object that holds a file or an archived segment.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FileObject {
    pub name: String,
    pub size_bytes: u64,
    pub hash: u128,
    /// Whether only the source of a restore is known to have it.
    pub is_inherited: bool,
}

impl FileObject {
    /// Returns false for a segment under its name in the archive, which the store deletes.
    pub fn is_owned_by_backup(&self) -> bool {
        self.name.starts_with("backup/")
    }
}

/// The arguments of one upload.
pub(super) struct CheckpointUpload<'a> {
    pub storage: &'a Storage,
    pub chain: Chain<'a>,
    pub manifest: &'a Manifest,
    /// The latest checkpoint that a batch names.
    pub published: Option<CheckpointRef>,
    /// Checkpoints with a lower number have expired.
    pub first_retained_number: u64,
    /// The inherited objects that have been copied since the previous checkpoint.
    pub copied_names: &'a BTreeSet<String>,
    /// The upload is cancelled when this has no strong reference.
    pub guard: &'a Weak<()>,
}

impl Chain<'_> {
    pub(super) fn read_checkpoint(&self, number: u64) -> Result<StoredCheckpoint, StorageError> {
        self.archive.fetch_value(&self.get_checkpoint_name(number))
    }

    /// Returns no objects for a checkpoint that is missing or damaged.
    pub(super) fn list_objects(&self, number: u64) -> Result<Vec<FileObject>, StorageError> {
        Ok(skip_damage(self.read_checkpoint(number))?.unwrap_or_default().objects)
    }
}

impl CheckpointUpload<'_> {
    /// Returns the checkpoint's number and its objects. Blocks.
    pub fn upload_checkpoint(&self) -> Result<(u64, Vec<FileObject>), StorageError> {
        let Self { chain, manifest, .. } = *self;
        let published_count = self.published.map_or(0, |checkpoint| checkpoint.number + 1);
        let has_checkpoint = |number| chain.archive.has_object(&chain.get_checkpoint_name(number));
        let encoded = Bytes::from(Manifest { remote_files: None, ..manifest.clone() }.encode());
        let mut min_number = published_count;
        let (number, previous, stored) = loop {
            let number = count_objects(min_number, has_checkpoint)?;
            let previous = if number == 0 { Vec::new() } else { chain.list_objects(number - 1)? };
            let objects = self.name_objects(number, &previous);
            let stored = StoredCheckpoint { manifest: encoded.clone(), objects };
            let name = chain.get_checkpoint_name(number);
            if chain.archive.insert_object(&name, encode_frame(&stored))? {
                break (number, previous, stored);
            }
            min_number = number + 1;
        };
        chain.pin_expired_segments(manifest, number, self.first_retained_number)?;
        let published = match self.published {
            Some(_) if number == published_count => &previous,
            Some(checkpoint) => &chain.list_objects(checkpoint.number)?,
            None => &Vec::new(),
        };
        self.upload_files(&stored.objects, &list_names(published), &list_names(&previous))?;
        Ok((number, stored.objects))
    }

    /// The objects of `attempted_names` belong to an upload that can have been interrupted.
    fn upload_files(
        &self,
        objects: &[FileObject],
        uploaded_names: &BTreeSet<&str>,
        attempted_names: &BTreeSet<&str>,
    ) -> Result<(), StorageError> {
        let archive = self.chain.archive;
        let mut files: BTreeMap<_, _> =
            self.manifest.list_files().map(|file| (file.hash, file)).collect();
        for FileObject { name, hash, .. } in objects.iter().filter(|object| !object.is_inherited) {
            self.guard.upgrade().ok_or(StorageError::Cancelled)?;
            if !uploaded_names.contains(name.as_str())
                && let Some(file) = files.remove(hash)
                && !(attempted_names.contains(name.as_str()) && archive.has_object(name)?)
            {
                archive.upload_object(name, FileVerifier::read_pieces(file))?;
            }
        }
        Ok(())
    }

    fn name_objects(&self, number: u64, previous: &[FileObject]) -> Vec<FileObject> {
        let Self { storage, manifest, .. } = *self;
        let previous: BTreeMap<_, _> =
            previous.iter().map(|object| (object.hash, object)).collect();
        let Timestamp(time) = manifest.times.shard_time;
        let horizon = manifest.times.shard_time.duration_since(manifest.times.horizon_start);
        let archives_segments =
            horizon > storage.config.archive_after && self.chain.group != GroupId::METADATA;
        let (mut objects, mut final_segments) = (Vec::new(), BTreeMap::new());
        for segment in &manifest.segments {
            match segment.stage {
                Stage::Archived(archived) => {
                    let (name, hash) = (segment.get_object_name(), archived.hash);
                    let is_inherited = (previous.get(&hash).filter(|object| object.name == name))
                        .map_or(segment.is_inherited(), |object| object.is_inherited);
                    let size_bytes = archived.size_bytes;
                    objects.push(FileObject { name, size_bytes, hash, is_inherited });
                }
                // Every replica then finds the object when it archives the segment.
                Stage::Final if archives_segments => {
                    final_segments.insert(segment.file.hash, segment);
                }
                _ => {}
            }
        }
        let create_object = |file: &StoredFile| {
            let (size_bytes, hash) = (file.size_bytes, file.hash);
            let remote_name = manifest.find_remote_name(file).filter(|_| number == 0);
            let name = match (remote_name, final_segments.get(&hash)) {
                (Some(name), _) => name.to_owned(),
                (None, Some(segment)) => segment.get_object_name(),
                (None, None) => {
                    self.chain.get_name(format_args!("files/{time}-{number}-{hash:032x}"))
                }
            };
            FileObject { name, size_bytes, hash, is_inherited: remote_name.is_some() }
        };
        objects.extend(manifest.list_files().map(|file| {
            previous.get(&file.hash).map_or_else(|| create_object(file), |&object| object.clone())
        }));
        for object in &mut objects {
            object.is_inherited &= !self.copied_names.contains(&object.name);
        }
        objects
    }
}

pub(super) fn list_names(objects: &[FileObject]) -> BTreeSet<&str> {
    objects.iter().map(|object| object.name.as_str()).collect()
}
