//! Uploads a checkpoint: a manifest, and each of its files that no earlier checkpoint uploaded.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Weak,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::Timestamp;
use tailfold_storage::{Archive, CheckpointFile, DurableCheckpoint, StorageError};

use crate::{
    batch::CheckpointRef,
    chain::{Chain, ChainEnd, count_objects},
    object::{ObjectRequests, encode_frame, skip_damage},
    reader::SharedPacing,
    restore::{PROBING_THREAD_COUNT, map_in_parallel},
};

/// The content of a checkpoint's object.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredCheckpoint {
    /// The result of [`DurableCheckpoint::encode_manifest`].
    pub manifest: Bytes,
    /// The inherited objects that only earlier checkpoints need, then one for each archived segment,
    /// and then one for each file. Oldest first within each kind.
    pub objects: Vec<FileObject>,
}

/// The object that holds a file or an archived segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileObject {
    pub name: String,
    pub size_bytes: u64,
    pub hash: u128,
    /// Whether only the source of a restore is known to have it.
    pub is_inherited: bool,
}

/// Returns false for a segment under its name in the archive, which the store deletes.
pub(crate) fn is_owned_by_backup(name: &str) -> bool {
    name.starts_with("backup/")
}

impl FileObject {
    /// Uploads the object to `archive` from a file of `checkpoint`, or else from the source of a
    /// restore with `request_count` reads at once. Returns false if neither has an intact copy. Blocks.
    pub fn upload_copy(
        &self,
        archive: &dyn Archive,
        checkpoint: &DurableCheckpoint,
        request_count: usize,
        pacing: Option<&SharedPacing<'_>>,
    ) -> Result<bool, StorageError> {
        let Self { ref name, size_bytes, hash, .. } = *self;
        let pace_piece = |piece: &Result<Bytes, StorageError>| {
            if let (Some(pacing), Ok(piece)) = (pacing, piece) {
                pacing.wait_for_network(piece.len() as u64);
            }
        };
        let is_copy = |file: &CheckpointFile<'_>| file.hash == hash && file.is_intact_on_disk();
        if let Some(file) = checkpoint.list_files().find(is_copy) {
            match archive.upload_object(name, file.read_pieces().inspect(pace_piece)) {
                Err(StorageError::Corrupt { .. }) => {}
                result => return result.map(|()| true),
            }
        }
        let (storage, group) = (checkpoint.get_storage(), checkpoint.get_group());
        if storage.get_sources().is_none() {
            return Ok(false);
        }
        let pieces = storage.read_inherited_object(group, name, (size_bytes, hash), request_count);
        Ok(skip_damage(archive.upload_object(name, pieces.inspect(pace_piece)))?.is_some())
    }
}

/// The arguments of one upload.
pub(crate) struct CheckpointUpload<'a> {
    pub chain: Chain<'a>,
    pub checkpoint: &'a DurableCheckpoint,
    /// The latest checkpoint that a batch names.
    pub published: Option<CheckpointRef>,
    /// Whether this leader has seen to the files of `published`. A copy of an archive can lack some.
    pub has_checked_files: bool,
    /// The inherited objects that have been copied since the previous checkpoint.
    pub copied_names: &'a BTreeSet<String>,
    /// The upload is cancelled when this has no strong reference.
    pub guard: &'a Weak<()>,
}

impl Chain<'_> {
    pub(crate) fn read_checkpoint(&self, number: u64) -> Result<StoredCheckpoint, StorageError> {
        self.archive.fetch_value(&self.get_checkpoint_name(number))
    }

    /// Returns no objects for a checkpoint that is missing or damaged.
    pub(crate) fn list_objects(&self, number: u64) -> Result<Vec<FileObject>, StorageError> {
        Ok(skip_damage(self.read_checkpoint(number))?.unwrap_or_default().objects)
    }

    /// Returns the size of the inherited objects of the latest checkpoint, if that is intact.
    pub(crate) fn measure_inherited_bytes(
        &self,
        end: ChainEnd,
    ) -> Result<Option<u64>, StorageError> {
        let Some(latest) = end.header.and_then(|batch| batch.checkpoint) else { return Ok(None) };
        let stored = skip_damage(self.read_checkpoint(latest.number))?;
        Ok(stored.map(|stored| sum_inherited_bytes(&stored.objects)))
    }
}

impl CheckpointUpload<'_> {
    /// Returns the checkpoint's number and its objects. Blocks.
    pub fn upload_checkpoint(&self) -> Result<(u64, Vec<FileObject>), StorageError> {
        let Self { chain, checkpoint, .. } = *self;
        let published_count = self.published.map_or(0, |checkpoint| checkpoint.number + 1);
        let has_checkpoint = |number| chain.archive.has_object(&chain.get_checkpoint_name(number));
        let encoded = checkpoint.encode_manifest();
        // No restore uses an expired number, and the batches that name the later ones can be lost.
        let index = skip_damage(chain.read_index())?.flatten().unwrap_or_default();
        let expired_count = index.oldest_checkpoint.map_or(0, |oldest| oldest.number + 1);
        let mut min_number = published_count.max(expired_count);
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
        tracing::debug!(number, time = %checkpoint.get_time(), objects = ?stored.objects, "uploading a checkpoint");
        chain.pin_expired_segments(
            checkpoint,
            &stored.objects,
            number,
            index.get_first_checkpoint(),
        )?;
        let published = match self.published {
            Some(_) if number == published_count => &previous,
            Some(checkpoint) => &chain.list_objects(checkpoint.number)?,
            None => &Vec::new(),
        };
        let mut uploaded_names = list_names(published);
        self.check_expired_segments(&uploaded_names)?;
        if !self.has_checked_files {
            uploaded_names = self.list_existing_files(&stored.objects, &uploaded_names)?;
        }
        let result = self.upload_files(&stored.objects, &uploaded_names, &list_names(&previous));
        result.and(chain.delete_late_checkpoint(number, &stored.objects))?;
        Ok((number, stored.objects))
    }

    /// Fails if the replica still names an object that its peers deleted while it was down. Its next
    /// trim finds that, and repairs the replica. Must follow the pins, which prevent a later deletion.
    fn check_expired_segments(&self, published_names: &BTreeSet<&str>) -> Result<(), StorageError> {
        for segment in self.checkpoint.list_segment_objects() {
            if segment.is_expired
                && segment.is_archived
                && !segment.is_inherited
                && !published_names.contains(segment.name.as_str())
                && !self.chain.archive.has_object(&segment.name)?
            {
                let cause =
                    std::io::Error::other("it has expired, and the replica awaits its repair");
                return Err(StorageError::new_unavailable(&segment.name, cause));
            }
        }
        Ok(())
    }

    /// Returns those of `names` that hold a file among `objects` and exist in the archive.
    fn list_existing_files<'a>(
        &self,
        objects: &'a [FileObject],
        names: &BTreeSet<&str>,
    ) -> Result<BTreeSet<&'a str>, StorageError> {
        let archive = self.chain.archive;
        let hashes: BTreeSet<_> = self.checkpoint.list_files().map(|file| file.hash).collect();
        let files: Vec<_> = (objects.iter())
            .filter(|object| hashes.contains(&object.hash) && names.contains(object.name.as_str()))
            .collect();
        let existing = map_in_parallel(archive, PROBING_THREAD_COUNT, &files, |&object| {
            archive.has_object(&object.name).map(|exists| exists.then_some(object.name.as_str()))
        })?;
        Ok(existing.into_iter().flatten().collect())
    }

    /// The objects of `attempted_names` belong to an upload that can have been interrupted.
    fn upload_files(
        &self,
        objects: &[FileObject],
        uploaded_names: &BTreeSet<&str>,
        attempted_names: &BTreeSet<&str>,
    ) -> Result<(), StorageError> {
        let archive = self.chain.archive;
        let files: BTreeMap<_, _> =
            self.checkpoint.list_files().map(|file| (file.hash, file)).collect();
        for FileObject { name, hash, .. } in objects.iter().filter(|object| !object.is_inherited) {
            self.guard.upgrade().ok_or(StorageError::Cancelled)?;
            if !uploaded_names.contains(name.as_str())
                && let Some(file) = files.get(hash)
                && !(attempted_names.contains(name.as_str()) && archive.has_object(name)?)
            {
                // The next checkpoint has new files, so one failed request must not discard this one.
                let upload_file = || archive.upload_object(name, file.read_pieces());
                upload_file().or_else(|_| upload_file())?;
            }
        }
        Ok(())
    }

    fn name_objects(&self, number: u64, previous_objects: &[FileObject]) -> Vec<FileObject> {
        let checkpoint = self.checkpoint;
        let previous: BTreeMap<_, _> =
            previous_objects.iter().map(|object| (object.hash, object)).collect();
        let (mut objects, mut final_names) = (Vec::new(), BTreeMap::new());
        let mut segment_names = BTreeSet::new();
        for segment in checkpoint.list_segment_objects() {
            segment_names.insert(segment.name.clone());
            let (name, size_bytes, hash) = (segment.name, segment.size_bytes, segment.hash);
            if segment.is_archived {
                let is_inherited = (previous.get(&hash).filter(|object| object.name == name))
                    .map_or(segment.is_inherited, |object| object.is_inherited);
                objects.push(FileObject { name, size_bytes, hash, is_inherited });
            } else if checkpoint.archives_segments() {
                // Every replica then finds the object when it archives the segment.
                final_names.insert(hash, name);
            }
        }
        // A trim can write a base that equals the trimmed segment, whose object the store deletes.
        let is_retained = |name: &str| is_owned_by_backup(name) || segment_names.contains(name);
        let Timestamp(time) = checkpoint.get_time();
        let create_object = |CheckpointFile { size_bytes, hash, inherited_name, .. }| {
            let inherited_name = inherited_name.filter(|name| number == 0 && is_retained(name));
            let name = match (inherited_name, final_names.get(&hash)) {
                (Some(name), _) => name.to_owned(),
                (None, Some(name)) => name.clone(),
                (None, None) => {
                    self.chain.get_name(format_args!("files/{time}-{number}-{hash:032x}"))
                }
            };
            FileObject { name, size_bytes, hash, is_inherited: inherited_name.is_some() }
        };
        objects.extend(checkpoint.list_files().map(|file| {
            let reused = previous.get(&file.hash).filter(|object| is_retained(&object.name));
            reused.map_or_else(|| create_object(file), |&object| object.clone())
        }));
        // A merge or a trim has replaced these, and a restore to an earlier time still needs them.
        let names = list_names(&objects);
        let is_pending = |object: &&FileObject| {
            object.is_inherited
                && !names.contains(object.name.as_str())
                && !self.copied_names.contains(&object.name)
        };
        let pending: Vec<_> = previous_objects.iter().filter(is_pending).cloned().collect();
        for object in &mut objects {
            object.is_inherited &= !self.copied_names.contains(&object.name);
        }
        [pending, objects].concat()
    }
}

pub(crate) fn sum_inherited_bytes(objects: &[FileObject]) -> u64 {
    objects.iter().filter(|object| object.is_inherited).map(|object| object.size_bytes).sum()
}

/// Returns the size that a leader reports until a checkpoint in its own backup shows what is copied.
/// It is positive in a restored cluster, because 0 permits the deletion of the source.
pub(crate) fn bound_inherited_bytes(checkpoint: &DurableCheckpoint) -> u64 {
    let segments = checkpoint.list_segment_objects();
    let segments = segments.filter(|segment| segment.is_archived && segment.is_inherited);
    let segment_bytes = segments.map(|segment| segment.size_bytes).sum();
    if checkpoint.get_storage().get_sources().is_none() {
        return segment_bytes;
    }
    let file_bytes: u64 = checkpoint.list_files().map(|file| file.size_bytes).sum();
    (segment_bytes + file_bytes).max(1)
}

pub(crate) fn list_names(objects: &[FileObject]) -> BTreeSet<&str> {
    objects.iter().map(|object| object.name.as_str()).collect()
}
