//! Brings an object of the source of a restore into this cluster's archive, and proves the copy.

use tailfold_storage::{DurableCheckpoint, StorageError};

use crate::{
    chain::Chain,
    checkpoint::FileObject,
    object::skip_damage,
    reader::{ObjectReader, PartialHash, ReadAmount, SharedPacing},
};

/// A part that the store copies takes no memory here, so this many replace one read.
const COPIED_PARTS_PER_READ: usize = 2;

/// The arguments of one object's copy. Every method blocks.
pub(crate) struct InheritedCopy<'a> {
    pub chain: Chain<'a>,
    pub checkpoint: &'a DurableCheckpoint,
    pub pacing: &'a SharedPacing<'a>,
    /// The number of reads in flight.
    pub concurrency: usize,
}

impl InheritedCopy<'_> {
    /// Returns true once the archive has an intact copy, and false if the sources have lost the object.
    pub fn copy_object(&self, object: &FileObject) -> Result<bool, StorageError> {
        let (archive, storage, name) =
            (self.chain.archive, self.checkpoint.get_storage(), &object.name);
        // An earlier leader can have ended between its copy and its proof.
        if archive.has_object(name)? && self.is_intact(object)? {
            return Ok(true);
        }
        let request_count = COPIED_PARTS_PER_READ * self.concurrency;
        if storage.copy_within_store(archive, (name, object.size_bytes), request_count)?
            && self.is_intact(object)?
        {
            return Ok(true);
        }
        let cause = match object.upload_copy(
            archive,
            self.checkpoint,
            self.concurrency,
            Some(self.pacing),
        )? {
            true if self.is_intact(object)? => return Ok(true),
            true => "its copy differs from the uploaded content",
            false if storage.get_sources().is_some() => return Ok(false),
            false => {
                "only the source of the restore has it, and the leader's node.toml lacks the table \
                 [restore]; copy that from another log node, and restart the leader"
            }
        };
        Err(StorageError::new_unavailable(name, cause))
    }

    /// Reads the copy unless the store's checksums prove it.
    fn is_intact(&self, object: &FileObject) -> Result<bool, StorageError> {
        let Self { chain, checkpoint, pacing, concurrency } = *self;
        let storage = checkpoint.get_storage();
        if storage.has_matching_checksums(chain.archive, (&object.name, object.size_bytes))? {
            return Ok(true);
        }
        let (limit, total) = (ReadAmount::UNLIMITED, ReadAmount::default());
        let mut reader = ObjectReader { chain, pacing: Some(pacing), concurrency, limit, total };
        let result =
            reader.check_objects([object].into_iter(), &mut PartialHash::default(), |_, result| {
                result
            });
        Ok(skip_damage(result)?.is_some())
    }
}
