//! Reads and verifies local files. Every detected damage marks the file for repair.
//!
//! A reader opens its file on first use and closes it when dropped, so the number of open files
//! depends on the running jobs and not on the retained history.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tailfold_protocol::codec::decode_value;
use xxhash_rust::xxh3::Xxh3;

use super::{BlockHandle, Directory, StoredFile, block::MAX_BLOCK_SIZE_BYTES, decode_block};
use crate::{
    StorageError,
    archive::SearchOrder,
    fs::{AlignedBuffer, BLOCK_SIZE_BYTES, File, WriteMode},
};

/// The unit of transfers and scrubbing, and the limit of readahead.
pub(crate) const PIECE_SIZE_BYTES: u64 = 1 << 20;

/// The most recently read range of a file.
#[derive(Default)]
struct ReadWindow {
    offset: u64,
    bytes: AlignedBuffer,
}

impl ReadWindow {
    /// Returns `range`. On a miss, `read` fills a buffer with `fetched_range`, which contains it.
    fn get_or_read(
        &mut self,
        range: Range<u64>,
        fetched_range: Range<u64>,
        read: impl FnOnce(&mut [u8], u64) -> Result<(), StorageError>,
    ) -> Result<&[u8], StorageError> {
        if range.start < self.offset || range.end > self.offset + self.bytes.len() as u64 {
            self.offset = fetched_range.start;
            self.bytes.resize((fetched_range.end - fetched_range.start) as usize);
            read(&mut self.bytes, self.offset).inspect_err(|_| self.bytes.resize(0))?;
        }
        Ok(&self.bytes[(range.start - self.offset) as usize..(range.end - self.offset) as usize])
    }
}

pub(crate) struct FileReader<'a> {
    file: &'a StoredFile,
    /// `Direct` for one pass over a file, which should not evict the page cache.
    mode: WriteMode,
    open_file: Option<Arc<dyn File>>,
    window: ReadWindow,
}

impl<'a> FileReader<'a> {
    pub fn new(file: &'a StoredFile, mode: WriteMode) -> Self {
        Self { file, mode, open_file: None, window: ReadWindow::default() }
    }

    /// Returns `range` unverified. A miss also reads up to `readahead_end`.
    pub fn read_range(
        &mut self,
        range: Range<u64>,
        readahead_end: u64,
    ) -> Result<&[u8], StorageError> {
        let Self { file, mode, open_file, window } = self;
        if range.end > file.size_bytes {
            return Err(file.report_damage(format!("the range {range:?} is outside the file")));
        } else if range.end - range.start > MAX_BLOCK_SIZE_BYTES.into() {
            return Err(
                file.report_damage(format!("the range {range:?} exceeds the block size limit"))
            );
        }
        let alignment = if *mode == WriteMode::Buffered { 1 } else { BLOCK_SIZE_BYTES as u64 };
        let end =
            readahead_end.min(range.start + PIECE_SIZE_BYTES).clamp(range.end, file.size_bytes);
        let fetched_range = range.start - range.start % alignment..end.next_multiple_of(alignment);
        window.get_or_read(range, fetched_range, |buffer, offset| {
            if let Some(name) = file.get_remote_name() {
                return read_remote_range(file, name, buffer, offset);
            }
            let mut read = || {
                if open_file.is_none() {
                    let file_system = &file.get_directory().storage.file_system;
                    *open_file = Some(file_system.open_file(&file.get_path(), *mode)?);
                }
                open_file.as_ref().expect("opened above").read_exact_at(buffer, offset)
            };
            read().map_err(|error| file.convert_read_error(error))
        })
    }

    /// Returns the piece that starts at `offset`, unverified.
    pub fn read_piece(&mut self, offset: u64) -> Result<&[u8], StorageError> {
        self.read_range(offset..self.file.size_bytes.min(offset + PIECE_SIZE_BYTES), 0)
    }

    pub fn read_block(
        &mut self,
        handle: &BlockHandle,
        readahead_end: u64,
    ) -> Result<Vec<u8>, StorageError> {
        let file = self.file;
        let stored = self.read_range(handle.offset..handle.get_end(), readahead_end)?;
        decode_block(handle, stored).map_err(|reason| file.report_damage(reason))
    }

    pub fn read_value<T: DeserializeOwned>(
        &mut self,
        handle: &BlockHandle,
    ) -> Result<T, StorageError> {
        decode_value(&self.read_block(handle, 0)?).map_err(|error| self.file.report_damage(error))
    }
}

/// Marks the file for repair if its object is lost.
fn read_remote_range(
    file: &StoredFile,
    name: &str,
    buffer: &mut [u8],
    offset: u64,
) -> Result<(), StorageError> {
    let range = offset..offset + buffer.len() as u64;
    let Directory { storage, group, .. } = &**file.get_directory();
    (storage.read_inherited_range(*group, name, range, SearchOrder::SourcesFirst))
        .map(|bytes| buffer.copy_from_slice(&bytes))
        .map_err(|error| match StorageError::from_object_read(name, error) {
            error @ StorageError::DamagedObject { .. } => file.report_damage(error),
            unavailable => unavailable,
        })
}

/// Compares a file with its hash, piece by piece, bypassing the page cache.
#[derive(Default)]
pub(crate) struct FileVerifier {
    offset: u64,
    hasher: Box<Xxh3>,
}

impl FileVerifier {
    pub fn is_complete(&self, file: &StoredFile) -> bool {
        self.offset >= file.size_bytes
    }

    /// Passes the next piece to `consume`. The last piece is passed only if the file is intact.
    pub fn verify_piece<T>(
        &mut self,
        file: &StoredFile,
        consume: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, StorageError> {
        let mut reader = FileReader::new(file, WriteMode::Direct);
        let piece = reader.read_piece(self.offset)?;
        self.hasher.update(piece);
        self.offset += piece.len() as u64;
        let (expected, actual) = (file.hash, self.hasher.digest128());
        if self.is_complete(file) && actual != expected {
            let reason =
                format!("file hash mismatch: expected={expected:032x}, actual={actual:032x}");
            return Err(file.report_damage(reason));
        }
        Ok(consume(piece))
    }

    /// Returns the pieces of `file`. The last one is an error unless the file is intact.
    pub fn read_pieces(file: &StoredFile) -> impl Iterator<Item = Result<Bytes, StorageError>> {
        let mut verifier = Self::default();
        std::iter::from_fn(move || {
            (!verifier.is_complete(file))
                .then(|| verifier.verify_piece(file, Bytes::copy_from_slice))
        })
    }

    pub fn verify_file(file: &StoredFile) -> Result<(), StorageError> {
        let mut verifier = Self::default();
        while !verifier.is_complete(file) {
            verifier.verify_piece(file, |_| ())?;
        }
        Ok(())
    }
}
