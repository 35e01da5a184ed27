//! A value in the mark directory, which survives a crash of the process and not a reboot.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Serialize, de::DeserializeOwned};
use tailfold_storage::fs::{File, FileSystem, WriteMode};

use crate::node::{NodeError, encode_checksummed, read_checksummed};

pub struct TmpfsFile<T> {
    path: PathBuf,
    file: Arc<dyn File>,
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
        Ok(Self { path, file, content })
    }

    pub fn store_content(&self) -> Result<(), NodeError> {
        let bytes = encode_checksummed(&self.content);
        self.file.write_all_at(&bytes, 0).map_err(NodeError::map_io("write", &self.path))
    }
}
