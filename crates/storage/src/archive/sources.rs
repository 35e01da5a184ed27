//! Reads the objects that a restored cluster inherited from the archives of earlier clusters.
//!
//! An inherited object keeps its name when it is copied, so every archive that has it is equivalent.

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailfold_protocol::{GroupId, Timestamp};
use xxhash_rust::xxh3::Xxh3;

use super::{
    Archive, ArchiveLocation, OBJECT_PIECE_BYTES, ObjectUpdate, PartChecksums,
    identity::MARKER_NAME,
};
use crate::{Storage, StorageError, map_concurrently, quota::Quota};

/// The time for which a restore repeats a failed read.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The limits on what a node has in flight for lookups of keys, and for copies of files to its disk.
const MAX_LOOKUP_REQUEST_COUNT: u64 = 512;
const MAX_FETCHED_BYTES: u64 = 256 << 20;

/// The backup from which a cluster was created.
#[derive(Clone)]
pub struct Sources {
    /// Segments that were sealed up to this time are inherited.
    pub time: Timestamp,
    /// The first one holds the backup.
    pub archives: Vec<SourceArchive>,
    /// The groups whose other replicas have copied all their files.
    copied_groups: Arc<Mutex<BTreeSet<GroupId>>>,
    pub(crate) lookup_request_quota: Arc<Quota>,
    pub(crate) fetched_bytes_quota: Arc<Quota>,
}

impl Sources {
    pub fn new(time: Timestamp, archives: Vec<SourceArchive>) -> Self {
        Self {
            time,
            archives,
            copied_groups: Arc::default(),
            lookup_request_quota: Quota::new(MAX_LOOKUP_REQUEST_COUNT),
            fetched_bytes_quota: Quota::new(MAX_FETCHED_BYTES),
        }
    }

    /// Records whether the peers can replace the files of `group` that the sources refuse.
    pub fn set_peer_copies(&self, group: GroupId, has_copies: bool) {
        let mut groups = self.copied_groups.lock();
        if has_copies {
            groups.insert(group)
        } else {
            groups.remove(&group)
        };
    }

    /// Applies [`SourceArchive::with_retries`] to each archive.
    pub fn with_retries(self) -> Self {
        Self {
            archives: self.archives.into_iter().map(SourceArchive::with_retries).collect(),
            ..self
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum SearchOrder {
    /// For an archived segment, which is still read when the sources are gone.
    OwnArchiveFirst,
    /// For a file, which is read only until it is copied.
    SourcesFirst,
}

/// Refuses every change, so that no defect elsewhere can damage a source.
#[derive(Clone)]
pub struct SourceArchive {
    /// The error is the reason for which the archive cannot be opened.
    archive: Result<Arc<dyn Archive>, String>,
    retry_timeout: Duration,
}

impl SourceArchive {
    pub fn new(archive: Arc<dyn Archive>) -> Self {
        Self { archive: Ok(archive), retry_timeout: Duration::ZERO }
    }

    /// Returns a source that refuses each read with `reason`.
    pub fn new_refusing(reason: String) -> Self {
        Self { archive: Err(reason), retry_timeout: Duration::ZERO }
    }

    fn get_archive(&self) -> io::Result<&dyn Archive> {
        let convert_error =
            |reason: &String| io::Error::new(ErrorKind::PermissionDenied, reason.clone());
        self.archive.as_deref().map_err(convert_error)
    }

    /// Makes each read outlast a short outage, for a caller that would otherwise start again.
    pub fn with_retries(self) -> Self {
        Self { retry_timeout: RETRY_TIMEOUT, ..self }
    }
}

/// Returns whether a deleted or unmounted archive can answer a read with `error`.
fn is_refusal(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::NotFound | ErrorKind::PermissionDenied | ErrorKind::NotADirectory
    )
}

impl Archive for SourceArchive {
    fn put_object(
        &self,
        _: &str,
        _: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn create_object(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn update_object(&self, _: &str, _: &mut ObjectUpdate<'_>) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut total_delay = Duration::ZERO;
        loop {
            let result = self.get_archive()?.read_range(name, range.clone());
            let Err(error) = &result else { return result };
            if total_delay >= self.retry_timeout || is_refusal(error) {
                return result;
            } else if total_delay.is_zero() {
                tracing::warn!(name, %error, "repeating a read from the source of the restore");
            }
            let delay = total_delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            total_delay += delay;
            if self.has_request_latency() {
                std::thread::sleep(delay);
            }
        }
    }

    fn read_entity_tag(&self, name: &str) -> io::Result<String> {
        self.get_archive()?.read_entity_tag(name)
    }

    fn delete_object(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn get_location(&self) -> Option<ArchiveLocation> {
        self.get_archive().ok()?.get_location()
    }

    fn read_part_checksums(
        &self,
        name: &str,
        size_bytes: u64,
    ) -> io::Result<Option<PartChecksums>> {
        self.get_archive()?.read_part_checksums(name, size_bytes)
    }

    fn has_reported_refusal_as_missing(&self) -> bool {
        self.get_archive().is_ok_and(Archive::has_reported_refusal_as_missing)
    }

    fn has_request_latency(&self) -> bool {
        self.archive.as_ref().is_ok_and(|archive| archive.has_request_latency())
    }
}

impl Storage {
    /// Makes this the storage of a restored cluster.
    pub fn with_sources(self, sources: Sources) -> Self {
        assert!(!sources.archives.is_empty(), "a restore has a source");
        Self { sources: Some(Arc::new(sources)), ..self }
    }

    pub fn get_sources(&self) -> Option<&Sources> {
        self.sources.as_deref()
    }

    pub fn get_restore_time(&self) -> Option<Timestamp> {
        self.get_sources().map(|sources| sources.time)
    }

    /// Applies `limit_concurrency` of the first source.
    pub(crate) fn limit_source_concurrency(&self, request_count: usize) -> usize {
        self.list_source_archives()
            .next()
            .map_or(1, |source| source.limit_concurrency(request_count))
    }

    pub(super) fn list_source_archives(&self) -> impl Iterator<Item = &dyn Archive> {
        let archives = self.sources.iter().flat_map(|sources| &sources.archives);
        archives.map(|archive| archive as &dyn Archive)
    }

    /// Returns `range` of the object `name` from the first archive that has it: this cluster's or
    /// a source. Fails with `NotFound` only if the object is lost.
    pub(crate) fn read_inherited_range(
        &self,
        group: GroupId,
        name: &str,
        range: Range<u64>,
        order: SearchOrder,
    ) -> io::Result<Bytes> {
        let (first, last) = match order {
            SearchOrder::OwnArchiveFirst => (self.archive.as_deref(), None),
            SearchOrder::SourcesFirst => (None, self.archive.as_deref()),
        };
        let mut failure = None;
        for archive in first.into_iter().chain(self.list_source_archives()).chain(last) {
            match archive.read_range(name, range.clone()) {
                Ok(bytes) if bytes.len() as u64 == range.end - range.start => return Ok(bytes),
                Ok(_) => failure = Some(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) if is_refusal(&error) => failure = failure.or(Some(error)),
                Err(error) => failure = Some(error),
            }
        }
        let find_absent_source = || {
            let error =
                self.list_source_archives().find_map(|source| source.require_marker().err())?;
            let message = "the source of the restore holds no backup; mount it";
            Some(if is_refusal(&error) {
                io::Error::new(ErrorKind::NotADirectory, message)
            } else {
                error
            })
        };
        // A source can be unmounted, or the operator has deleted it because the backup no longer needs
        // it. A replica that was down meanwhile must then copy the file from a peer.
        let is_retired = || match (&self.archive, &self.sources) {
            (None, Some(sources)) => Ok(sources.copied_groups.lock().contains(&group)),
            _ => self.has_independent_backup(group),
        };
        match failure.or_else(find_absent_source) {
            Some(error) if !(is_refusal(&error) && is_retired()?) => Err(error),
            _ => Err(ErrorKind::NotFound.into()),
        }
    }

    /// Returns whether the source is gone and this cluster has run without this node. Returns `None` if
    /// the source is gone and the archive, which would show that, is unavailable, or if a cluster
    /// without an archive cannot reach its source. Blocks.
    pub fn has_retired_source(&self) -> Result<Option<bool>, StorageError> {
        let Some(sources) = self.get_sources() else { return Ok(Some(false)) };
        let source: &dyn Archive = &sources.archives[0].clone().with_retries();
        let result = match source.require_marker() {
            Err(error) if is_refusal(&error) => {
                Ok(self.has_independent_backup(GroupId::METADATA).ok())
            }
            Err(error) if self.archive.is_none() => {
                tracing::warn!(%error, "cannot read the source of the restore");
                Ok(None)
            }
            result => result.map(|()| Some(false)),
        };
        result.map_err(|error| StorageError::new_unavailable(MARKER_NAME, error))
    }

    fn has_independent_backup(&self, group: GroupId) -> io::Result<bool> {
        let Some((backup, archive)) = self.backup.as_ref().zip(self.archive.as_deref()) else {
            return Ok(false);
        };
        backup.is_independent(archive, group).map_err(io::Error::other)
    }

    /// Returns the pieces of an inherited object, of which it reads `request_count` at once. The last
    /// one is an error unless the object has `hash`.
    pub fn read_inherited_object(
        &self,
        group: GroupId,
        name: &str,
        (size_bytes, hash): (u64, u128),
        request_count: usize,
    ) -> impl Iterator<Item = Result<Bytes, StorageError>> {
        let request_count = self.limit_source_concurrency(request_count);
        let read_piece = move |&start: &u64| {
            let range = start..size_bytes.min(start + OBJECT_PIECE_BYTES);
            (self.read_inherited_range(group, name, range, SearchOrder::SourcesFirst))
                .map_err(|error| StorageError::from_object_read(name, error))
        };
        let mut offsets = (0..size_bytes).step_by(OBJECT_PIECE_BYTES as usize);
        let (mut pieces, mut hasher) = (Vec::new().into_iter(), Box::new(Xxh3::new()));
        std::iter::from_fn(move || {
            if pieces.len() == 0 {
                let next_offsets: Vec<_> = offsets.by_ref().take(request_count).collect();
                match map_concurrently(request_count, &next_offsets, read_piece) {
                    Ok(next_pieces) => pieces = next_pieces.into_iter(),
                    Err(error) => return Some(Err(error)),
                }
            }
            let piece = pieces.next()?;
            hasher.update(&piece);
            let is_last = pieces.len() == 0 && offsets.clone().next().is_none();
            if is_last && hasher.digest128() != hash {
                return Some(Err(StorageError::new_damaged(name, "its checksum differs")));
            }
            Some(Ok(piece))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryArchive, StoreConfig, fs::MemoryFileSystem};

    #[test]
    fn a_file_of_a_deleted_source_counts_as_lost_once_the_peers_have_copies() {
        let deleted = SourceArchive::new(Arc::new(MemoryArchive::default()));
        let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()))
            .with_sources(Sources::new(Timestamp(0), vec![deleted]));
        storage.get_sources().unwrap().set_peer_copies(GroupId(1), true);
        let errors = [GroupId(0), GroupId(1)].map(|group| {
            storage
                .read_inherited_range(group, "file", 0..1, SearchOrder::SourcesFirst)
                .unwrap_err()
                .kind()
        });
        assert_eq!(errors, [ErrorKind::NotADirectory, ErrorKind::NotFound]);
    }

    #[test]
    fn without_an_archive_only_the_peers_can_show_that_an_unreachable_source_is_retired() {
        let source = MemoryArchive { is_down: true.into(), ..MemoryArchive::default() };
        let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()))
            .with_sources(Sources::new(Timestamp(0), vec![SourceArchive::new(Arc::new(source))]));
        assert_eq!(storage.has_retired_source().unwrap(), None);
    }
}
