//! Verifies a blob's file one block at a time, so that no reader holds the whole blob in memory.

use std::{ops::Range, path::Path};

use bytes::Bytes;
use tailfold_protocol::{Digest, blob::BlobHasher};

use crate::{
    StorageError,
    fs::{FileSystem, WriteMode},
};

const BLOCK_BYTES: u64 = 64 << 10;

/// The digest of each block of a blob whose own digest was verified.
pub(super) struct BlockDigests {
    pub size_bytes: u64,
    digests: Vec<Digest>,
}

impl BlockDigests {
    /// Reads the whole file. Fails with `Corrupt` unless its content has `digest`.
    pub fn scan_file(
        file_system: &dyn FileSystem,
        path: &Path,
        digest: Digest,
    ) -> Result<Self, StorageError> {
        let mut hasher = BlobHasher::new();
        let mut read_blocks = || {
            let file = file_system.open_file(path, WriteMode::Buffered)?;
            let (size_bytes, mut block, mut digests) = (file.get_size_bytes()?, vec![], vec![]);
            for offset in (0..size_bytes).step_by(BLOCK_BYTES as usize) {
                block.resize(BLOCK_BYTES.min(size_bytes - offset) as usize, 0);
                file.read_exact_at(&mut block, offset)?;
                hasher.update(&block);
                digests.push(Digest::from_content(&block));
            }
            Ok(Self { size_bytes, digests })
        };
        let blocks = read_blocks().map_err(StorageError::wrap_read(path))?;
        if Digest(hasher.finalize().into()) != digest {
            return Err(StorageError::new_corrupt(path, "the content has another digest"));
        }
        Ok(blocks)
    }

    /// Reads the blocks that overlap `range`, which must end within the blob, and returns `range`.
    /// Fails with `Corrupt` if one of them has changed.
    pub fn read_range(
        &self,
        file_system: &dyn FileSystem,
        path: &Path,
        range: Range<u64>,
    ) -> Result<Bytes, StorageError> {
        let first_index = range.start / BLOCK_BYTES;
        let start = first_index * BLOCK_BYTES;
        let end = range.end.next_multiple_of(BLOCK_BYTES).min(self.size_bytes);
        let mut content = vec![0; (end - start) as usize];
        (file_system.open_file(path, WriteMode::Buffered))
            .and_then(|file| file.read_exact_at(&mut content, start))
            .map_err(StorageError::wrap_read(path))?;
        for (index, block) in (first_index as usize..).zip(content.chunks(BLOCK_BYTES as usize)) {
            if Digest::from_content(block) != self.digests[index] {
                let cause = format!("block {index} has another digest");
                return Err(StorageError::new_corrupt(path, cause));
            }
        }
        Ok(Bytes::from(content).slice((range.start - start) as usize..(range.end - start) as usize))
    }
}
