//! Pairs a data directory with the directory of its WAL, and moves the WAL.
//!
//! The data directory's identity records the WAL's location. A directory other than `wal/` has a
//! file with the same random pair id, so an unmounted volume is not mistaken for a lost disk.
//!
//! # Invariants
//!
//! - The recorded location holds the whole WAL. One write of the identity commits a move.
//! - A partial or superseded copy is recorded as obsolete for as long as it exists.
//! - Only an obsolete copy is deleted, and only after the WAL has been found.

use std::{
    io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tailfold_storage::{
    fs::{AlignedBuffer, BLOCK_SIZE_BYTES, FileSystem, WriteMode},
    wal::Wal,
};

use super::{
    NodeError,
    data_directory::{IDENTITY_FILE, WAL_DIRECTORY, replace_file, sync_directory},
    read_checksummed,
};

const WAL_IDENTITY_FILE: &str = "wal-identity";
const COPY_BUFFER_BYTES: usize = 4 << 20;

/// The content of a data directory's identity file. With a version 3 field set, release 0.2 cannot
/// decode it, and therefore does not start without the WAL.
#[derive(Clone, Serialize, Deserialize)]
struct Identity {
    owner: String,
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    wal: Location,
    #[serde(default, with = "tailfold_protocol::version::since_v3")]
    obsolete_copy: Option<Location>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
enum Location {
    /// `wal/` in the data directory.
    #[default]
    Internal,
    External {
        path: String,
        pair_id: u64,
    },
}

#[derive(PartialEq, Serialize, Deserialize)]
struct WalIdentity {
    owner: String,
    pair_id: u64,
}

/// A data directory, and the directory that is configured for its WAL.
pub struct DirectoryPair<'a> {
    pub file_system: &'a dyn FileSystem,
    pub data_directory: &'a Path,
    pub wal_directory: &'a Path,
}

impl DirectoryPair<'_> {
    /// Returns the directory that holds the WAL now, and changes nothing.
    pub fn find_wal(&self) -> Result<PathBuf, NodeError> {
        let Some(identity) = self.read_identity()? else { return Ok(self.wal_directory.into()) };
        Ok(self.get_path(&self.locate_wal(&identity)?))
    }

    /// Checks that both directories belong to `owner` and to each other, and moves the WAL to
    /// `wal_directory` if it is elsewhere. `new_pair_id` must be random. Blocks.
    pub(crate) fn prepare_wal(&self, owner: String, new_pair_id: u64) -> Result<(), NodeError> {
        let stored = self.read_identity()?;
        let is_stored = stored.is_some();
        let mut identity = stored.map_or_else(|| self.rebuild_identity(&owner), Ok)?;
        if identity.owner != owner {
            let (path, actual) = (self.data_directory.into(), identity.owner);
            return Err(NodeError::ForeignDirectory { path, expected: owner, actual });
        }
        let location = self.locate_wal(&identity)?;
        if !is_stored || location != identity.wal {
            identity.wal = location;
            match self.write_identity(&identity) {
                // The next start derives the same identity.
                Err(NodeError::Io { cause, .. }) if cause.kind() == io::ErrorKind::StorageFull => {
                    tracing::warn!(%cause, "the identity file is written at a later start");
                }
                result => result?,
            }
        }
        if let Location::External { pair_id, .. } = identity.wal
            && self.read_wal_identity(&self.get_path(&identity.wal))?.is_none()
        {
            self.write_wal_identity(&self.get_path(&identity.wal), &owner, pair_id)?;
        }
        self.delete_obsolete_copy(&mut identity)?;
        if self.get_path(&identity.wal) != self.wal_directory {
            self.move_wal(&mut identity, self.build_configured_location(new_pair_id))?;
        }
        Ok(())
    }

    /// Returns the identity of a data directory whose identity file is missing or damaged.
    fn rebuild_identity(&self, owner: &str) -> Result<Identity, NodeError> {
        let is_damaged = self.has_file(self.data_directory, IDENTITY_FILE)?;
        let wal = match self.read_wal_identity(self.wal_directory)? {
            None => Location::Internal,
            Some(found)
                if is_damaged
                    && found.owner == owner
                    && self.list_wal_files(&self.get_path(&Location::Internal))?.is_empty() =>
            {
                self.build_configured_location(found.pair_id)
            }
            Some(_) => return Err(self.build_foreign_wal_error()),
        };
        Ok(Identity { owner: owner.into(), wal, obsolete_copy: None })
    }

    /// Returns the recorded location, or the configured one if the WAL's volume is mounted there.
    fn locate_wal(&self, identity: &Identity) -> Result<Location, NodeError> {
        let Location::External { pair_id, .. } = identity.wal else {
            return Ok(Location::Internal);
        };
        let expected = WalIdentity { owner: identity.owner.clone(), pair_id };
        if self.read_wal_identity(self.wal_directory)?.as_ref() == Some(&expected) {
            let path = self.wal_directory.to_string_lossy().into_owned();
            return Ok(Location::External { path, pair_id });
        }
        let (data_directory, wal_directory) =
            (self.data_directory.into(), self.get_path(&identity.wal));
        match self.read_wal_identity(&wal_directory)? {
            Some(found) if found == expected => Ok(identity.wal.clone()),
            Some(_) => Err(NodeError::ForeignWal { data_directory, wal_directory }),
            // A damaged file shows that the volume is mounted.
            None if self.has_file(&wal_directory, WAL_IDENTITY_FILE)? => Ok(identity.wal.clone()),
            None => Err(NodeError::MissingWal { data_directory, wal_directory }),
        }
    }

    fn move_wal(&self, identity: &mut Identity, target: Location) -> Result<(), NodeError> {
        let (from, to) = (self.get_path(&identity.wal), self.wal_directory);
        if self.has_file(to, WAL_IDENTITY_FILE)? || !self.list_wal_files(to)?.is_empty() {
            return Err(self.build_foreign_wal_error());
        }
        tracing::info!(from = %from.display(), to = %to.display(), "moving the WAL");
        self.file_system.create_directory(to).map_err(NodeError::map_io("create", to))?;
        identity.obsolete_copy = Some(target.clone());
        self.write_identity(identity)?;
        if let Location::External { pair_id, .. } = target {
            self.write_wal_identity(to, &identity.owner, pair_id)?;
        }
        for source in self.list_wal_files(&from)? {
            self.copy_file(&source, &to.join(source.file_name().expect("a file has a name")))?;
        }
        sync_directory(self.file_system, to)?;
        identity.obsolete_copy = Some(std::mem::replace(&mut identity.wal, target));
        self.write_identity(identity)?;
        self.delete_obsolete_copy(identity)
    }

    /// Copies the whole blocks of `source`. The WAL ignores a partial one.
    fn copy_file(&self, source: &Path, target: &Path) -> Result<(), NodeError> {
        let map_read_error = || NodeError::map_io("read", source);
        let map_write_error = || NodeError::map_io("write", target);
        let reader =
            self.file_system.open_file(source, WriteMode::Direct).map_err(map_read_error())?;
        let writer =
            self.file_system.create_file(target, WriteMode::Direct).map_err(map_write_error())?;
        let size_bytes = reader.get_size_bytes().map_err(map_read_error())?;
        let size_bytes = size_bytes - size_bytes % BLOCK_SIZE_BYTES as u64;
        let mut buffer = AlignedBuffer::default();
        for offset in (0..size_bytes).step_by(COPY_BUFFER_BYTES) {
            buffer.resize((size_bytes - offset).min(COPY_BUFFER_BYTES as u64) as usize);
            reader.read_exact_at(&mut buffer, offset).map_err(map_read_error())?;
            writer.write_all_at(&buffer, offset).map_err(map_write_error())?;
        }
        writer.sync().map_err(map_write_error())
    }

    fn delete_obsolete_copy(&self, identity: &mut Identity) -> Result<(), NodeError> {
        let Some(location) = identity.obsolete_copy.take() else { return Ok(()) };
        // An earlier process can have crashed before the commit of its move was durable.
        sync_directory(self.file_system, self.data_directory)?;
        let path = self.get_path(&location);
        if !self.list_directory(&path)?.is_empty() {
            match location {
                Location::Internal => Wal::discard(&path, self.file_system)?,
                Location::External { pair_id, .. } => self.delete_external_copy(&path, pair_id)?,
            }
        }
        match self.file_system.sync_directory(&path) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                Err(NodeError::SyncFailed { path, cause })
            }
            _ => self.write_identity(identity),
        }
    }

    /// Leaves `directory` unchanged if it has since been given to another WAL.
    fn delete_external_copy(&self, directory: &Path, pair_id: u64) -> Result<(), NodeError> {
        if self.read_wal_identity(directory)?.is_some_and(|found| found.pair_id == pair_id) {
            Wal::discard(directory, self.file_system)?;
            let path = directory.join(WAL_IDENTITY_FILE);
            self.file_system.remove_file(&path).map_err(NodeError::map_io("remove", &path))?;
        }
        Ok(())
    }

    fn get_path(&self, location: &Location) -> PathBuf {
        match location {
            Location::Internal => self.data_directory.join(WAL_DIRECTORY),
            Location::External { path, .. } => path.into(),
        }
    }

    fn build_configured_location(&self, pair_id: u64) -> Location {
        if self.wal_directory == self.get_path(&Location::Internal) {
            return Location::Internal;
        }
        Location::External { path: self.wal_directory.to_string_lossy().into_owned(), pair_id }
    }

    fn build_foreign_wal_error(&self) -> NodeError {
        NodeError::ForeignWal {
            data_directory: self.data_directory.into(),
            wal_directory: self.wal_directory.into(),
        }
    }

    fn read_identity(&self) -> Result<Option<Identity>, NodeError> {
        read_checksummed(self.file_system, &self.data_directory.join(IDENTITY_FILE))
    }

    fn write_identity(&self, identity: &Identity) -> Result<(), NodeError> {
        replace_file(self.file_system, self.data_directory, IDENTITY_FILE, identity)
    }

    fn read_wal_identity(&self, directory: &Path) -> Result<Option<WalIdentity>, NodeError> {
        read_checksummed(self.file_system, &directory.join(WAL_IDENTITY_FILE))
    }

    fn write_wal_identity(&self, path: &Path, owner: &str, pair_id: u64) -> Result<(), NodeError> {
        let identity = WalIdentity { owner: owner.into(), pair_id };
        replace_file(self.file_system, path, WAL_IDENTITY_FILE, &identity)
    }

    /// Treats a missing directory as an empty one.
    fn list_directory(&self, directory: &Path) -> Result<Vec<String>, NodeError> {
        match self.file_system.list_directory(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result.map_err(NodeError::map_io("list", directory)),
        }
    }

    fn has_file(&self, directory: &Path, name: &str) -> Result<bool, NodeError> {
        Ok(self.list_directory(directory)?.iter().any(|found| found == name))
    }

    fn list_wal_files(&self, directory: &Path) -> Result<Vec<PathBuf>, NodeError> {
        if self.list_directory(directory)?.is_empty() {
            return Ok(Vec::new());
        }
        Ok(Wal::list_files(directory, self.file_system)?)
    }
}

#[cfg(test)]
mod tests;
