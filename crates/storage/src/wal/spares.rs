//! The files that hold no retained frame: new ones, and retired ones that wait for their reuse.
//!
//! Two of them are the *reserve*, which a frame starts only if the disk has no space for it
//! otherwise. The sizes of the files alone decide which two, so a restart finds the same reserve.

use std::{ops::Range, path::Path, time::Duration};

use tailfold_protocol::MonotonicTime;

use super::file::{BULK_CHUNK_BYTES, WalFile};

/// With two files, the live entries of a full one can be rewritten into the other.
const RESERVE_FILE_COUNT: usize = 2;

struct Spare {
    file: WalFile,
    /// The frames of the file's last use end here. A reuse probably overwrites them, so they stay
    /// until `erase_at`. Whatever follows them is older, and is erased at once.
    kept_bytes: u64,
    /// Set by the first check after the retirement.
    erase_at: Option<MonotonicTime>,
    /// Whether zeros are being written, which must not overwrite a new frame.
    is_being_erased: bool,
}

#[derive(Default)]
pub(super) struct SparePool {
    /// In increasing size.
    spares: Vec<Spare>,
    reserve_file_size_bytes: u64,
}

impl SparePool {
    pub fn set_reserve_file_size(&mut self, size_bytes: u64) {
        self.reserve_file_size_bytes = size_bytes;
    }

    /// The first `kept_bytes` of `file` stay for one erasure period.
    pub fn add_file(&mut self, file: WalFile, kept_bytes: u64) {
        let index = self.spares.partition_point(|spare| spare.file.size_bytes <= file.size_bytes);
        let spare = Spare { file, kept_bytes, erase_at: None, is_being_erased: false };
        self.spares.insert(index, spare);
    }

    /// Returns the indexes of the smallest spares that are large enough for the reserve.
    fn get_reserve_range(&self) -> Range<usize> {
        let min_bytes = self.reserve_file_size_bytes;
        let start = self.spares.partition_point(|spare| spare.file.size_bytes < min_bytes);
        let count = if min_bytes == 0 { 0 } else { RESERVE_FILE_COUNT };
        start..self.spares.len().min(start + count)
    }

    pub fn is_reserve_short(&self) -> bool {
        self.reserve_file_size_bytes > 0 && self.get_reserve_range().len() < RESERVE_FILE_COUNT
    }

    fn list_ordinary_indexes(&self) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let reserve = self.get_reserve_range();
        (0..reserve.start).chain(reserve.end..self.spares.len())
    }

    /// Returns the sizes of the spares outside the reserve, in increasing order.
    pub fn list_ordinary_sizes(&self) -> impl Iterator<Item = u64> {
        self.list_ordinary_indexes().map(|index| self.spares[index].file.size_bytes)
    }

    pub fn list_files(&self) -> impl DoubleEndedIterator<Item = &WalFile> {
        self.spares.iter().map(|spare| &spare.file)
    }

    pub fn take_largest_ordinary_file(&mut self) -> Option<WalFile> {
        self.take_first_file(self.list_ordinary_indexes().rev())
    }

    pub fn take_smallest_ordinary_file(&mut self) -> Option<WalFile> {
        self.take_first_file(self.list_ordinary_indexes().take(1))
    }

    pub fn take_reserve_file(&mut self) -> Option<WalFile> {
        self.take_first_file(self.get_reserve_range().rev())
    }

    fn take_first_file(&mut self, mut indexes: impl Iterator<Item = usize>) -> Option<WalFile> {
        let index = indexes.find(|index| !self.spares[*index].is_being_erased)?;
        Some(self.spares.remove(index).file)
    }

    /// Returns the next chunk that needs zeros, and withholds its file until [`Self::end_erasure`].
    /// Large files come first, because they are used first.
    pub fn begin_erasure(
        &mut self,
        now: MonotonicTime,
        erasure_period: Duration,
    ) -> Option<(WalFile, Range<u64>)> {
        let latest = now + erasure_period;
        for spare in &mut self.spares {
            let erase_at = spare.erase_at.map_or(latest, |time| time.min(latest));
            spare.erase_at = Some(erase_at);
            if now >= erase_at {
                spare.kept_bytes = 0;
            }
        }
        if self.spares.iter().any(|spare| spare.is_being_erased) {
            return None;
        }
        let spare =
            self.spares.iter_mut().rfind(|spare| spare.file.dirty_end > spare.kept_bytes)?;
        spare.is_being_erased = true;
        let end = spare.file.dirty_end;
        Some((spare.file.clone(), spare.kept_bytes.max(end.saturating_sub(BULK_CHUNK_BYTES))..end))
    }

    pub fn end_erasure(&mut self, path: &Path, dirty_end: u64) {
        let spare = self.spares.iter_mut().find(|spare| spare.file.path == path);
        let spare = spare.expect("a file stays in the pool during its erasure");
        (spare.is_being_erased, spare.file.dirty_end) = (false, dirty_end);
    }
}
