//! Reads a file several times, and fails before it returns a byte that differs from the first pass.

use std::{
    fs::File,
    io::{self, Cursor, Read, Seek, SeekFrom},
};

use tailfold_protocol::records::hash_payload;

const BLOCK_BYTES: u64 = 1 << 20;

pub struct RepeatableFile {
    file: File,
    /// Redirected stdin can start in the middle of its file.
    start_bytes: u64,
    /// The size and the hash of each block of the first pass.
    checksums: Vec<(u64, u64)>,
    /// The index of the next block, or `None` in the first pass.
    block_index: Option<usize>,
    block: Cursor<Vec<u8>>,
}

impl RepeatableFile {
    pub fn new(file: File, start_bytes: u64) -> Self {
        Self {
            file,
            start_bytes,
            checksums: Vec::new(),
            block_index: None,
            block: Cursor::default(),
        }
    }

    /// Starts another pass, which ends where the first one did.
    pub fn rewind_file(&mut self) -> io::Result<()> {
        (self.block_index, self.block) = (Some(0), Cursor::default());
        self.file.seek(SeekFrom::Start(self.start_bytes)).map(drop)
    }

    fn read_block(&mut self) -> io::Result<Vec<u8>> {
        let read_bytes = |limit_bytes| {
            let mut block = Vec::with_capacity(limit_bytes as usize);
            (&self.file).take(limit_bytes).read_to_end(&mut block).map(|_| block)
        };
        let compute_checksum = |block: &[u8]| (block.len() as u64, hash_payload(block));
        let Some(index) = &mut self.block_index else {
            let block = read_bytes(BLOCK_BYTES)?;
            self.checksums.extend((!block.is_empty()).then(|| compute_checksum(&block)));
            return Ok(block);
        };
        let Some(&expected) = self.checksums.get(*index) else { return Ok(Vec::new()) };
        let block = read_bytes(expected.0)?;
        if compute_checksum(&block) != expected {
            return Err(io::Error::other("the file was truncated or rewritten after its check"));
        }
        *index += 1;
        Ok(block)
    }
}

impl Read for RepeatableFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.block.position() == self.block.get_ref().len() as u64 {
            self.block = Cursor::new(self.read_block()?);
        }
        self.block.read(buffer)
    }
}
