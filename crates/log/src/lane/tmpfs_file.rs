//! A value in the mark directory, which survives a crash of the process and not a reboot.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Serialize, de::DeserializeOwned};
use tailfold_protocol::version::FormatVersion;
use tailfold_storage::fs::{File, FileSystem, WriteMode};

use crate::node::{NodeError, encode_checksummed_into, read_checksummed};

pub struct TmpfsFile<T> {
    path: PathBuf,
    file: Arc<dyn File>,
    buffer: Vec<u8>,
    pub content: T,
}

impl<T: Default + Serialize + DeserializeOwned> TmpfsFile<T> {
    /// A missing or damaged file has the default content.
    pub fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
        name: &str,
    ) -> Result<Self, NodeError> {
        let path = directory.join(name);
        let content = read_checksummed(file_system, &path)?.unwrap_or_default();
        // Truncating an existing file would lose its content if the process crashed right here.
        let file = (file_system.open_file(&path, WriteMode::Buffered))
            .or_else(|_| {
                file_system.create_directory(directory)?;
                file_system.create_file(&path, WriteMode::Buffered)
            })
            .map_err(NodeError::map_io("create", &path))?;
        Ok(Self { path, file, buffer: Vec::new(), content })
    }

    pub fn store_content(&mut self) -> Result<(), NodeError> {
        // Marks are stored after each write, and version 1 lacks one of their fields.
        encode_checksummed_into(FormatVersion::V2, &self.content, &mut self.buffer);
        self.file.write_all_at(&self.buffer, 0).map_err(NodeError::map_io("write", &self.path))
    }
}
