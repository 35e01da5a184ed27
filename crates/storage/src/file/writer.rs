//! Writes a file with direct I/O in bounded pieces.
//!
//! A buffered write with one final sync would flush megabytes at once and delay the WAL's syncs.

use std::{path::PathBuf, sync::Arc};

use serde::Serialize;
use tailfold_protocol::codec::encode_value;
use xxhash_rust::xxh3::Xxh3;

use super::{
    BlockHandle, Directory, FileKind, STORE_FORMAT_VERSION, StoredFile, block::compress_block,
};
use crate::{
    StorageError,
    fs::{AlignedBuffer, BLOCK_SIZE_BYTES, File, WriteMode},
};

const FILE_MAGIC: &[u8; 8] = b"TAILDATA";
const WRITE_SIZE_BYTES: usize = 512 << 10;

pub(crate) struct FileWriter {
    path: PathBuf,
    file: Arc<dyn File>,
    buffer: AlignedBuffer,
    written_bytes: u64,
    hasher: Box<Xxh3>,
    compression_level: i32,
    compressed: Vec<u8>,
}

impl FileWriter {
    /// Creates an empty file.
    pub fn create(directory: &Directory, path: PathBuf) -> Result<Self, StorageError> {
        let file_system = &directory.storage.file_system;
        let create_file = || file_system.create_file(&path, WriteMode::Direct);
        let file = directory.change_entry("create", &path, create_file)?;
        Ok(Self::new(directory, path, file))
    }

    /// Opens an incomplete file at its start. [`Self::skip_written_bytes`] keeps its content.
    pub fn reopen(directory: &Directory, path: PathBuf) -> Result<Self, StorageError> {
        let open_file = || directory.storage.file_system.open_file(&path, WriteMode::Direct);
        let file = directory.change_entry("open", &path, open_file)?;
        Ok(Self::new(directory, path, file))
    }

    fn new(directory: &Directory, path: PathBuf, file: Arc<dyn File>) -> Self {
        Self {
            file,
            path,
            buffer: AlignedBuffer::default(),
            written_bytes: 0,
            hasher: Box::default(),
            compression_level: directory.storage.config.compression_level,
            compressed: Vec::new(),
        }
    }

    /// Continues as if it had written the next `size_bytes` of the file, which it reads for the hash.
    pub fn skip_written_bytes(&mut self, size_bytes: usize) -> Result<(), StorageError> {
        assert!(self.buffer.is_empty(), "{} bytes are buffered", self.buffer.len());
        let mut content = AlignedBuffer::new_zeroed(size_bytes);
        let result = self.file.read_exact_at(&mut content, self.written_bytes);
        result.map_err(StorageError::wrap_io("read", &self.path))?;
        self.hasher.update(&content);
        self.written_bytes += size_bytes as u64;
        Ok(())
    }

    /// Creates a file with a header and the blocks that `write_blocks` writes, and syncs it.
    pub fn write_file<T>(
        directory: &Arc<Directory>,
        kind: FileKind,
        write_blocks: impl FnOnce(&mut Self) -> Result<T, StorageError>,
    ) -> Result<(Arc<StoredFile>, T), StorageError> {
        let mut file = directory.allocate_file(kind);
        let mut writer = Self::create(directory, file.get_path())?;
        writer.write_bytes(FILE_MAGIC)?;
        writer.write_bytes(&STORE_FORMAT_VERSION.to_le_bytes())?;
        let result = write_blocks(&mut writer)?;
        (file.size_bytes, file.hash) = writer.finish()?;
        Ok((Arc::new(file), result))
    }

    pub fn write_bytes(&mut self, mut bytes: &[u8]) -> Result<(), StorageError> {
        while !bytes.is_empty() {
            let (head, tail) =
                bytes.split_at(bytes.len().min(WRITE_SIZE_BYTES - self.buffer.len()));
            self.buffer.extend_from_slice(head);
            bytes = tail;
            if self.buffer.len() == WRITE_SIZE_BYTES {
                self.flush_buffer()?;
            }
        }
        Ok(())
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    /// Writes `stored` unchanged as the block that `handle` describes in another file.
    pub fn copy_block(
        &mut self,
        handle: &BlockHandle,
        stored: &[u8],
    ) -> Result<BlockHandle, StorageError> {
        let offset = self.get_size_bytes();
        self.write_bytes(stored)?;
        Ok(BlockHandle { offset, ..*handle })
    }

    pub fn write_block(&mut self, raw: &[u8]) -> Result<BlockHandle, StorageError> {
        let mut compressed = std::mem::take(&mut self.compressed);
        let stored = compress_block(raw, self.compression_level, &mut compressed);
        let result = self.write_stored_block(stored, raw.len());
        self.compressed = compressed;
        result
    }

    pub fn write_uncompressed_block(&mut self, raw: &[u8]) -> Result<BlockHandle, StorageError> {
        self.write_stored_block(raw, raw.len())
    }

    pub fn write_value<T: Serialize + ?Sized>(
        &mut self,
        value: &T,
    ) -> Result<BlockHandle, StorageError> {
        self.write_block(&encode_value(value))
    }

    /// Pads the file to a multiple of [`BLOCK_SIZE_BYTES`] and syncs it. Returns its size and hash.
    pub fn finish(mut self) -> Result<(u64, u128), StorageError> {
        if !self.buffer.is_empty() {
            self.buffer.resize(self.buffer.len().next_multiple_of(BLOCK_SIZE_BYTES));
            self.flush_buffer()?;
        }
        self.file.sync().map_err(StorageError::wrap_sync(&self.path))?;
        metrics::counter!("tailfold_segment_bytes_written_total").increment(self.written_bytes);
        Ok((self.written_bytes, self.hasher.digest128()))
    }

    fn write_stored_block(
        &mut self,
        stored: &[u8],
        raw_bytes: usize,
    ) -> Result<BlockHandle, StorageError> {
        self.copy_block(&BlockHandle::describe(stored, raw_bytes), stored)
    }

    fn flush_buffer(&mut self) -> Result<(), StorageError> {
        self.hasher.update(&self.buffer);
        let result = self.file.write_all_at(&self.buffer, self.written_bytes);
        result.map_err(StorageError::wrap_io("write", &self.path))?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.resize(0);
        Ok(())
    }
}
