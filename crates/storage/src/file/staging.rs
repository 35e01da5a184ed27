//! The files that checkpoint transfers have received and that no manifest references yet.
//!
//! A staged file is named by its hash, so a later transfer finds it after a timeout or a restart,
//! whichever peer it asks.
//!
//! # Invariants
//!
//! - Only the holder of a directory's [`Staging`] touches its staged files.
//! - A file is named [`StagedState::Verified`] only after it was synced and matched its hash.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};

use super::{Directory, FileKind};
use crate::{StorageError, fs::WriteMode};

#[derive(Clone, Copy)]
pub(crate) enum StagedState {
    /// A prefix, which a power loss can have damaged.
    Partial,
    Verified,
}

impl StagedState {
    fn get_extension(self) -> &'static str {
        match self {
            Self::Partial => ".partial",
            Self::Verified => ".verified",
        }
    }

    /// `copy_index` distinguishes the files of one manifest that have the same `hash`.
    pub fn format_name(self, hash: u128, copy_index: usize) -> String {
        format!("{hash:032x}-{copy_index}{}", self.get_extension())
    }
}

pub(crate) fn is_staged_name(name: &str) -> bool {
    [StagedState::Partial, StagedState::Verified]
        .iter()
        .any(|state| name.ends_with(state.get_extension()))
}

/// Exclusive access to the staged files of one directory. Every method but `try_lock` blocks.
pub(crate) struct Staging(Arc<Directory>);

impl Staging {
    pub fn try_lock(directory: &Arc<Directory>) -> Option<Self> {
        let was_locked = directory.is_staging_locked.swap(true, Ordering::Acquire);
        (!was_locked).then(|| Self(directory.clone()))
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path.join(name)
    }

    pub fn list_names(&self) -> Result<BTreeSet<String>, StorageError> {
        let names = self.0.storage.file_system.list_directory(&self.0.path);
        let names = names.map_err(StorageError::wrap_io("list", &self.0.path))?;
        Ok(names.into_iter().filter(|name| is_staged_name(name)).collect())
    }

    /// Returns `None` if the file cannot be opened.
    pub fn read_size_bytes(&self, name: &str) -> Option<u64> {
        let file = self.0.storage.file_system.open_file(&self.get_path(name), WriteMode::Direct);
        file.and_then(|file| file.get_size_bytes()).ok()
    }

    pub fn rename_file(&self, name: &str, path: PathBuf) -> Result<(), StorageError> {
        let rename = || self.0.storage.file_system.rename_file(&self.get_path(name), &path);
        self.0.change_entry("create", &path, rename)
    }

    /// Passes the file to the store's gradual removal, under a name that no transfer uses again.
    pub fn discard_file(&self, name: &str) -> Result<(), StorageError> {
        let unreferenced_file = self.0.allocate_file(FileKind::Segment);
        self.rename_file(name, unreferenced_file.get_path())
    }

    pub fn discard_all_files(&self) -> Result<(), StorageError> {
        self.list_names()?.iter().try_for_each(|name| self.discard_file(name))?;
        self.0.set_has_staged_files(false);
        Ok(())
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        self.0.is_staging_locked.store(false, Ordering::Release);
    }
}
