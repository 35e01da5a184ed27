//! Reads the objects that a restored cluster inherited from the archives of earlier clusters.
//!
//! An inherited object keeps its name when it is copied, so every archive that has it is equivalent.

use std::{io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{GroupId, Timestamp, backup::RestoreSource};
use xxhash_rust::xxh3::Xxh3;

use super::{
    Chain,
    object::{READ_SIZE_BYTES, convert_read_error, create_damage_error},
};
use crate::{Archive, Storage, StorageError, archive::ObjectStoreArchive};

/// The backup from which this cluster was created. The default is none.
#[derive(Default)]
pub(crate) struct Sources {
    /// Segments that were sealed up to this time are inherited.
    pub time: Option<Timestamp>,
    /// The first one holds the backup.
    pub(super) archives: Vec<ReadOnlyArchive>,
}

#[derive(Clone, Copy)]
pub(crate) enum SearchOrder {
    /// For an archived segment, which is still read when the sources are gone.
    OwnArchiveFirst,
    /// For a file, which is read only until it is copied.
    SourcesFirst,
}

/// Refuses every change, so that no defect elsewhere can damage a source.
pub(super) struct ReadOnlyArchive(pub Arc<dyn Archive>, Duration);

/// The time for which a restore repeats a failed read.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) fn add_retries(archive: Arc<dyn Archive>) -> Arc<dyn Archive> {
    Arc::new(ReadOnlyArchive(archive, RETRY_TIMEOUT))
}

impl ReadOnlyArchive {
    /// Tells a directory that is not mounted from an archive that has lost an object.
    fn require_backup(&self) -> io::Result<()> {
        let index = Chain { archive: self, group: GroupId::METADATA }.read_index();
        let index = index.map_err(io::Error::other)?;
        index
            .map(drop)
            .ok_or_else(|| io::Error::other("the source of the restore holds no backup; mount it"))
    }
}

impl Archive for ReadOnlyArchive {
    fn put_object(
        &self,
        _: &str,
        _: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn create_object(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn update_object(&self, _: &str, _: &mut crate::ObjectUpdate<'_>) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
        let mut total_delay = Duration::ZERO;
        loop {
            let result = self.0.read_range(name, range.clone());
            let Err(error) = &result else { return result };
            if total_delay >= self.1
                || matches!(error.kind(), NotFound | PermissionDenied | NotADirectory)
            {
                return result;
            } else if total_delay.is_zero() {
                tracing::warn!(name, %error, "repeating a read from the source of the restore");
            }
            let delay = total_delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            total_delay += delay;
            if self.0.has_request_latency() {
                std::thread::sleep(delay);
            }
        }
    }

    fn delete_object(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

/// Sends no request.
pub fn open_source_archives(
    sources: &[RestoreSource],
) -> Result<Vec<Arc<dyn Archive>>, StorageError> {
    let open_archive = |source: &RestoreSource| {
        Ok(Arc::new(ObjectStoreArchive::new(&source.archive, &source.cluster_id)?) as Arc<_>)
    };
    sources.iter().map(open_archive).collect()
}

impl Storage {
    /// Makes this the storage of a cluster that is restored to `time` from the first of `archives`.
    pub fn with_sources(self, time: Timestamp, archives: Vec<Arc<dyn Archive>>) -> Self {
        let archives =
            archives.into_iter().map(|archive| ReadOnlyArchive(archive, Duration::ZERO)).collect();
        Self { sources: Arc::new(Sources { time: Some(time), archives }), ..self }
    }

    pub fn get_restore_time(&self) -> Option<Timestamp> {
        self.sources.time
    }

    /// Returns `range` of the object `name` from the first archive that has it: this cluster's or
    /// a source. Fails with `NotFound` only if every archive answers that, and no source is empty.
    pub(crate) fn read_inherited_range(
        &self,
        name: &str,
        range: Range<u64>,
        order: SearchOrder,
    ) -> io::Result<Bytes> {
        let sources = self.sources.archives.iter().map(|archive| archive as &dyn Archive);
        let mut failure = io::Error::from(io::ErrorKind::NotFound);
        let (first, last) = match order {
            SearchOrder::OwnArchiveFirst => (self.archive.as_deref(), None),
            SearchOrder::SourcesFirst => (None, self.archive.as_deref()),
        };
        for archive in first.into_iter().chain(sources).chain(last) {
            match archive.read_range(name, range.clone()) {
                Ok(bytes) if bytes.len() as u64 == range.end - range.start => return Ok(bytes),
                Ok(_) => failure = io::ErrorKind::UnexpectedEof.into(),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => failure = error,
            }
        }
        if failure.kind() == io::ErrorKind::NotFound {
            self.sources.archives.iter().try_for_each(ReadOnlyArchive::require_backup)?;
        }
        Err(failure)
    }

    /// Returns the pieces of an inherited object. The last one is an error unless it has `hash`.
    pub(crate) fn read_inherited_object(
        &self,
        name: &str,
        size_bytes: u64,
        hash: u128,
    ) -> impl Iterator<Item = Result<Bytes, StorageError>> {
        let mut hasher = Box::new(Xxh3::new());
        (0..size_bytes).step_by(READ_SIZE_BYTES as usize).map(move |start| {
            let end = size_bytes.min(start + READ_SIZE_BYTES);
            let piece = (self.read_inherited_range(name, start..end, SearchOrder::SourcesFirst))
                .map_err(|error| convert_read_error(name, error))?;
            hasher.update(&piece);
            if end == size_bytes && hasher.digest128() != hash {
                return Err(create_damage_error(name, "its checksum differs"));
            }
            Ok(piece)
        })
    }
}
