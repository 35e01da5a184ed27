//! Uploads the node's blobs, of which the archive has one copy for all groups.

use tailfold_protocol::Digest;
use tailfold_storage::{Archive, OBJECT_PIECE_BYTES, Storage, StorageError, get_blob_object_name};

use crate::{
    NodeBackup,
    object::ObjectRequests,
    restore::{PROBING_THREAD_COUNT, map_in_parallel},
};

impl NodeBackup {
    /// Uploads those of `digests` that `archive` lacks, except any that no log node has. Blocks.
    pub(crate) fn store_blobs(
        &self,
        (archive, storage): (&dyn Archive, &Storage),
        digests: &[Digest],
    ) -> Result<(), StorageError> {
        let has_blob = |digest: &Digest| archive.has_object(&get_blob_object_name(*digest));
        let are_stored = map_in_parallel(archive, PROBING_THREAD_COUNT, digests, has_blob)?;
        for (digest, _) in std::iter::zip(digests, are_stored).filter(|(_, is_stored)| !is_stored) {
            let _guard = self.blob_upload_lock.lock().expect("no upload panics");
            if !has_blob(digest)?
                && !upload_blob(archive, storage, *digest)?
                && storage.get_blobs().find_blob(*digest).is_some_and(|blob| blob.is_pending())
            {
                let cause = "this node's copy is damaged, and awaits its repair";
                return Err(StorageError::new_unavailable(&get_blob_object_name(*digest), cause));
            }
        }
        Ok(())
    }
}

/// Returns false if the node has no intact copy. Blocks.
pub(crate) fn upload_blob(
    archive: &dyn Archive,
    storage: &Storage,
    digest: Digest,
) -> Result<bool, StorageError> {
    let content = match storage.read_blob(digest) {
        Ok(Some(content)) => content,
        Ok(None) | Err(StorageError::Corrupt { .. }) => return Ok(false),
        Err(error) => return Err(error),
    };
    let pieces =
        content.chunks(OBJECT_PIECE_BYTES as usize).map(|piece| Ok(content.slice_ref(piece)));
    archive.upload_object(&get_blob_object_name(digest), pieces).map(|()| true)
}
