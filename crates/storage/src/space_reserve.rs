//! A file that holds disk space for trims, which must write before they can delete anything.

use std::{io, path::PathBuf, sync::Arc};

use crate::{Storage, fs::WriteMode};

pub(crate) struct SpaceReserve {
    path: PathBuf,
    size_bytes: u64,
}

impl Storage {
    /// Makes a trim that lacks space delete the file `path`, which [`Self::allocate_space_reserve`] creates.
    pub fn with_space_reserve(self, path: PathBuf, size_bytes: u64) -> Self {
        Self { space_reserve: Some(Arc::new(SpaceReserve { path, size_bytes })), ..self }
    }

    /// Creates the reserve if it is missing and leaves `spare_bytes` of the disk free. Blocks.
    pub fn allocate_space_reserve(&self, spare_bytes: u64) -> io::Result<()> {
        let Some(SpaceReserve { path, size_bytes }) = self.space_reserve.as_deref() else {
            return Ok(());
        };
        let file = self.file_system.open_file(path, WriteMode::Buffered);
        if file.and_then(|file| file.get_size_bytes()).is_ok_and(|actual| actual >= *size_bytes) {
            return Ok(());
        }
        let directory = path.parent().expect("a file has a parent directory");
        if self.file_system.get_available_bytes(directory)? < size_bytes.saturating_add(spare_bytes)
        {
            return Ok(());
        }
        self.file_system.create_file(path, WriteMode::Buffered)?.allocate_space(*size_bytes)
    }

    /// Blocks.
    pub(crate) fn release_space_reserve(&self) {
        if let Some(SpaceReserve { path, .. }) = self.space_reserve.as_deref()
            && self.file_system.remove_file(path).is_ok()
        {
            tracing::warn!(?path, "a trim lacks space, and uses the reserve");
        }
    }
}
