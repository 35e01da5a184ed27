//! Checks that the store at the archive's URL is this cluster's archive.
//!
//! An unmounted directory and a recreated bucket are empty and accept objects. Two facts tell them
//! from the archive: it holds a marker object, and it holds the segments that were archived before.
//! The marker is written only into a store that holds those segments, or by
//! [`Storage::initialize_archive`].

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Archive;
use crate::{
    Storage, StorageError,
    fs::{FileSystem, WriteMode},
    manifest::Manifest,
};

pub(super) const MARKER_NAME: &str = "identity";
/// An empty object that proves write access, and read access before the marker exists.
pub(super) const PROBE_NAME: &str = "access-probe";
const MAX_MARKER_BYTES: u64 = 4096;
/// Several objects are probed, so that the loss of one does not stop a shard's archival.
const PROBED_OBJECT_COUNT: usize = 3;

/// How a verification treats a store without a marker, which this node has never seen there.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MissingMarker {
    Refuse,
    Accept,
    Create,
}

pub(crate) struct ArchiveIdentity {
    url: String,
    marker: Bytes,
    /// Holds a file for each URL at which this node has seen the marker.
    data_directory: PathBuf,
    /// The file for this URL.
    record_name: String,
    /// The content of that file at the node's start.
    initial_record: Bytes,
    has_seen_marker: AtomicBool,
    /// Objects that this node's stores referenced when they were opened.
    recovered_objects: Mutex<Vec<String>>,
}

impl ArchiveIdentity {
    pub fn new(
        url: &str,
        cluster_id: &str,
        file_system: &dyn FileSystem,
        data_directory: PathBuf,
    ) -> Self {
        let marker = format!("Tailfold archive of cluster {cluster_id}\n").into();
        let record_name = format!("archive-{:016x}", xxh3_64(url.as_bytes()));
        // Each verification lists the directory again, and reports an error.
        let names = file_system.list_directory(&data_directory).unwrap_or_default();
        let has_seen_marker = names.contains(&record_name).into();
        let (url, recovered_objects) = (url.to_owned(), Mutex::default());
        let read_record = || -> io::Result<Bytes> {
            let path = data_directory.join(&record_name);
            let file = file_system.open_file(&path, WriteMode::Buffered)?;
            let mut content = vec![0; file.get_size_bytes()?.min(MAX_MARKER_BYTES) as usize];
            file.read_exact_at(&mut content, 0).map(|()| content.into())
        };
        let initial_record = read_record().unwrap_or_default();
        Self {
            url,
            marker,
            data_directory,
            record_name,
            initial_record,
            has_seen_marker,
            recovered_objects,
        }
    }

    pub fn record_opened_store(&self, manifest: &Manifest) {
        self.recovered_objects.lock().extend(list_latest_objects(manifest));
    }

    fn verify_archive(
        &self,
        archive: &dyn Archive,
        file_system: &dyn FileSystem,
        expected_objects: &[String],
        missing_marker: MissingMarker,
    ) -> io::Result<()> {
        // The record precedes the read, because another job can create the marker meanwhile.
        let has_seen_marker =
            file_system.list_directory(&self.data_directory)?.contains(&self.record_name);
        let read_marker = || archive.read_range(MARKER_NAME, 0..MAX_MARKER_BYTES);
        let marker = match read_marker() {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                archive.put_object(PROBE_NAME, &mut std::iter::empty())?;
                read_marker()
            }
            result => result,
        };
        self.require_any_object(archive, expected_objects)?;
        match marker {
            Ok(marker) if marker == self.marker => {}
            Ok(_) => {
                return Err(self.describe_mismatch("its identity object names another cluster"));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if expected_objects.is_empty() {
                    if has_seen_marker || missing_marker == MissingMarker::Refuse {
                        return Err(self.describe_mismatch("its identity object is missing"));
                    }
                    let recovered_objects = self.recovered_objects.lock().clone();
                    self.require_any_object(archive, &recovered_objects)?;
                    if missing_marker == MissingMarker::Accept {
                        return Ok(());
                    }
                }
                archive.put_object(MARKER_NAME, &mut [Ok(self.marker.clone())].into_iter())?;
            }
            Err(error) => return Err(error),
        }
        self.has_seen_marker.store(true, Ordering::Relaxed);
        if !has_seen_marker {
            let path = self.data_directory.join(&self.record_name);
            file_system.create_file(&path, WriteMode::Buffered)?.sync()?;
            file_system.sync_directory(&self.data_directory)?;
        }
        Ok(())
    }

    /// Succeeds if `names` is empty or one of the objects exists.
    fn require_any_object(&self, archive: &dyn Archive, names: &[String]) -> io::Result<()> {
        let Some(first_name) = names.first() else { return Ok(()) };
        for name in names {
            match archive.read_range(name, 0..1) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => return result.map(drop),
            }
        }
        Err(self.describe_mismatch(&format!("it lacks the archived segment {first_name}")))
    }

    fn describe_mismatch(&self, cause: &str) -> io::Error {
        io::Error::other(format!(
            "{} is not this cluster's archive: {cause}; mount the archive, or copy its objects there",
            self.url
        ))
    }
}

impl dyn Archive + '_ {
    /// Fails with `NotFound` if no cluster has used this prefix, or if it was deleted. Blocks.
    pub fn require_marker(&self) -> io::Result<()> {
        self.read_range(MARKER_NAME, 0..1).map(drop)
    }
}

impl Storage {
    /// Returns whether the archive is a directory, which one node can lose while the others have it.
    pub fn has_mounted_archive(&self) -> bool {
        self.archive_identity.as_ref().is_some_and(|identity| identity.url.starts_with("file:"))
    }

    /// See [`Archive::pin_volume`]. Blocks.
    pub fn pin_archive_volume(&self) -> Option<Arc<dyn Archive>> {
        self.archive.clone()?.pin_volume()
    }

    /// Returns whether this node has ever read the archive's marker at its URL.
    pub fn has_seen_marker(&self) -> bool {
        let identity = self.archive_identity.as_ref();
        identity.is_some_and(|identity| identity.has_seen_marker.load(Ordering::Relaxed))
    }

    /// Like [`Self::verify_archive`], and marks an empty store as the archive if this node knows of
    /// no archived segment and has never seen the marker. No peer may have seen it either. Blocks.
    pub fn initialize_archive(&self) -> Result<(), StorageError> {
        self.verify_identity(&[], MissingMarker::Create)
    }

    /// Like [`Self::initialize_archive`], and creates no marker. Blocks.
    pub fn verify_new_archive(&self) -> Result<(), StorageError> {
        self.verify_identity(&[], MissingMarker::Accept)
    }

    /// Returns what [`Self::write_archive_record`] had stored for this URL at the node's start.
    pub fn get_archive_record(&self) -> Bytes {
        let identity = self.archive_identity.as_ref();
        identity.map(|identity| identity.initial_record.clone()).unwrap_or_default()
    }

    /// Overwrites the start of the file for this URL, which exists once the node has seen the marker.
    /// It does not wait for the disk, so `content` needs a checksum. Blocks.
    pub fn write_archive_record(&self, content: &[u8]) -> io::Result<()> {
        let Some(identity) = &self.archive_identity else { return Ok(()) };
        let path = identity.data_directory.join(&identity.record_name);
        self.file_system.open_file(&path, WriteMode::Buffered)?.write_all_at(content, 0)
    }

    /// Replaces an empty object in the archive. Blocks.
    pub fn write_probe(&self) -> Result<(), StorageError> {
        let put_probe =
            |archive: &dyn Archive| archive.put_object(PROBE_NAME, &mut std::iter::empty());
        (self.get_archive().map_or(Ok(()), put_probe))
            .map_err(|error| StorageError::new_unavailable(PROBE_NAME, error))
    }

    /// Fails unless the archive, if there is one, is this cluster's. Call it after the stores are
    /// opened. Blocks.
    pub fn verify_archive(&self) -> Result<(), StorageError> {
        self.verify_archive_of(&Manifest::default())
    }

    /// Like [`Self::verify_archive`], and also requires the segments that `manifest` has archived.
    pub(crate) fn verify_archive_of(&self, manifest: &Manifest) -> Result<(), StorageError> {
        self.verify_identity(&list_latest_objects(manifest), MissingMarker::Refuse)
    }

    fn verify_identity(
        &self,
        expected_objects: &[String],
        missing_marker: MissingMarker,
    ) -> Result<(), StorageError> {
        let (Some(archive), Some(identity)) = (&self.archive, &self.archive_identity) else {
            return Ok(());
        };
        identity
            .verify_archive(&**archive, &*self.file_system, expected_objects, missing_marker)
            .map_err(|error| StorageError::new_unavailable(MARKER_NAME, error))
    }
}

/// Omits objects from before the horizon, which a peer can have deleted, and inherited ones.
fn list_latest_objects(manifest: &Manifest) -> Vec<String> {
    let archived = manifest.segments.iter().rev().filter(|segment| {
        segment.is_archived()
            && !segment.is_inherited()
            && segment.extent.sealed_at >= manifest.times.horizon_start
    });
    archived.take(PROBED_OBJECT_COUNT).map(|segment| segment.get_object_name()).collect()
}
