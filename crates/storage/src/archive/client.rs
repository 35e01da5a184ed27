//! An [`Archive`] on S3 or in a directory, through `object_store`.

use std::{
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion, local::LocalFileSystem,
    path::Path,
};
use parking_lot::Mutex;
use tailfold_protocol::archive::ArchiveConfig;
use tokio::{runtime::Runtime, time::Instant};
use url::Url;

use super::{
    Archive, ArchiveLocation, ArchiveOpener, ObjectUpdate, PartChecksums,
    directory::ArchiveDirectory,
    host_resolver::HostResolver,
    identity::{MARKER_NAME, PROBE_NAME},
    s3::create_s3_clients,
    s3_copy::S3Copier,
    skip_missing,
};
use crate::StorageError;

/// S3 requires at least 5 MiB in each part except the last.
pub(super) const PART_SIZE_BYTES: usize = 8 << 20;
/// A read times out after this long, plus its duration at `MIN_READ_BYTES_PER_SECOND`.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_READ_BYTES_PER_SECOND: u64 = 512 << 10;
/// Below the prefix of a `file:` archive. No object's name contains `#`.
const STAGING_DIRECTORY: &str = "#staging";
/// No object has this name.
const ABSENT_NAME: &str = "absent";
/// For this long after a 404, a 403 never means a missing object. Then a changed policy can apply.
const NOT_FOUND_LIFETIME: Duration = Duration::from_secs(60);

/// Opens `s3:` and `file:` URLs.
pub struct ObjectStores;

impl ArchiveOpener for ObjectStores {
    fn open_archive(
        &self,
        config: &ArchiveConfig,
        prefix: &str,
    ) -> Result<Arc<dyn Archive>, StorageError> {
        let archive = ObjectStoreArchive::new(config, prefix)
            .map_err(|error| StorageError::InvalidArchiveConfig(error.to_string()))?;
        Ok(Arc::new(archive))
    }
}

struct ObjectStoreArchive {
    store: Box<dyn ObjectStore>,
    prefix: Path,
    resolver: Arc<HostResolver>,
    /// Writes the objects of a `file:` URL, because `store` cannot set their permissions.
    directory: Option<ArchiveDirectory>,
    /// `Some` for an `s3:` URL.
    copier: Option<S3Copier>,
    location: ArchiveLocation,
    /// The error of the last read, if it failed.
    read_failure: Mutex<Option<String>>,
    /// When the store last answered that an object is missing.
    not_found_at: Mutex<Option<Instant>>,
    has_reported_refusal_as_missing: AtomicBool,
    /// Held by the one read that contacts the store after a failure.
    probe_lock: Mutex<()>,
    /// `None` only while dropping.
    runtime: Option<Runtime>,
}

impl ObjectStoreArchive {
    fn new(config: &ArchiveConfig, prefix: &str) -> Result<Self, Box<dyn std::error::Error>> {
        const URL_ERROR: &str =
            "url must be s3://BUCKET/PREFIX or file:///DIRECTORY, without credentials";
        let url = Url::parse(&config.url)
            .ok()
            .filter(|url| url.username().is_empty() && url.password().is_none());
        let url = url.ok_or(URL_ERROR)?;
        let resolver = Arc::<HostResolver>::default();
        let mut copier = None;
        let (store, directory): (Box<dyn ObjectStore>, _) = match (url.scheme(), url.host_str()) {
            ("s3", Some(bucket)) => {
                let clients = create_s3_clients(config, bucket, resolver.clone())?;
                copier = Some(clients.1);
                (Box::new(clients.0), None)
            }
            ("file", None) => {
                if config.kms_key_id.is_some() {
                    return Err("kms_key_id needs an s3:// URL".into());
                }
                let root = url.to_file_path().map_err(|()| URL_ERROR)?;
                let staging_directory = root.join(prefix).join(STAGING_DIRECTORY);
                (
                    Box::new(LocalFileSystem::new().with_fsync(true)),
                    Some(ArchiveDirectory { root, staging_directory, pinned_volume: None }),
                )
            }
            _ => return Err(URL_ERROR.into()),
        };
        let prefix = Path::from_url_path(url.path())?.join(prefix);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("archive")
            .enable_all()
            .build()?;
        // AWS copies between its regions too.
        let endpoint = config.endpoint.as_deref().unwrap_or_default().trim_end_matches('/');
        let location = ArchiveLocation {
            store: format!("{}:{endpoint}", url.scheme()),
            path: format!("{}/{prefix}", url.host_str().unwrap_or_default()),
        };
        let (read_failure, not_found_at, probe_lock) = Default::default();
        Ok(Self {
            store,
            prefix,
            resolver,
            directory,
            copier,
            location,
            read_failure,
            not_found_at,
            has_reported_refusal_as_missing: false.into(),
            probe_lock,
            runtime: Some(runtime),
        })
    }

    fn get_path(&self, name: &str) -> io::Result<Path> {
        self.directory.as_ref().map(ArchiveDirectory::require_root).transpose()?;
        Ok(self.prefix.parts().chain(Path::from(name).parts()).collect())
    }

    fn copy_file(
        &self,
        directory: &ArchiveDirectory,
        source: &ArchiveLocation,
        name: &str,
    ) -> io::Result<bool> {
        let source = Path::parse(format!("{}/{name}", source.path)).map_err(io::Error::other)?;
        directory.copy_file(&get_file_path(&source)?, &get_file_path(&self.get_path(name)?)?)
    }

    /// Without `s3:ListBucket`, S3 refuses the read of a missing object. An object is missing if a
    /// known one is readable and its own metadata is not; that of an object in cold storage is. In a
    /// store that reports missing objects as such, a refusal is a failure like any other.
    fn classify_refusal(&self, path: &Path) -> io::Result<io::ErrorKind> {
        use object_store::Error::{NotFound, PermissionDenied};
        // Any other failure, such as an outage, says nothing about the object.
        let is_readable = |path: &Path| {
            self.wait_for(async {
                match self.store.head(path).await.inspect_err(|error| self.record_not_found(error))
                {
                    Err(PermissionDenied { .. } | NotFound { .. }) => Ok(false),
                    result => result.map(|_| true),
                }
            })
        };
        is_readable(&self.get_path(ABSENT_NAME)?)?;
        if self.not_found_at.lock().is_some_and(|time| time.elapsed() < NOT_FOUND_LIFETIME) {
            return Ok(io::ErrorKind::Other);
        }
        let has_access =
            is_readable(&self.get_path(MARKER_NAME)?)? || is_readable(&self.get_path(PROBE_NAME)?)?;
        let is_missing = has_access && !is_readable(path)?;
        self.has_reported_refusal_as_missing.fetch_or(is_missing, Ordering::Relaxed);
        Ok(if is_missing { io::ErrorKind::NotFound } else { io::ErrorKind::PermissionDenied })
    }

    fn record_not_found(&self, error: &object_store::Error) {
        if matches!(error, object_store::Error::NotFound { .. }) {
            *self.not_found_at.lock() = Some(Instant::now());
        }
    }

    /// Returns the entity tag and the content of an object, unless it is missing.
    fn read_version(&self, path: &Path) -> io::Result<Option<(Option<String>, Bytes)>> {
        let read = async {
            let object = self.store.get(path).await?;
            Ok((object.meta.e_tag.clone(), object.bytes().await?))
        };
        skip_missing(match self.wait_for(async { Ok(read.await) })? {
            Err(error @ object_store::Error::PermissionDenied { .. }) => {
                Err(io::Error::new(self.classify_refusal(path)?, error))
            }
            result => result.map_err(io::Error::from),
        })
    }

    /// Fails with `AlreadyExists` if the condition of `mode` fails and the object has other content.
    ///
    /// The client repeats a request whose response is lost. The condition then fails on the effect
    /// of the first request, which only the object's content shows.
    fn put_conditionally(&self, path: &Path, content: Bytes, mode: PutMode) -> io::Result<()> {
        use object_store::Error::{AlreadyExists, Precondition};
        let request = self.store.put_opts(path, content.clone().into(), mode.into());
        match self.wait_for(async { Ok(request.await) })? {
            Err(error @ (AlreadyExists { .. } | Precondition { .. })) => {
                match self.read_version(path)? {
                    Some((_, stored)) if stored == content => Ok(()),
                    Some(_) => Err(io::Error::new(io::ErrorKind::AlreadyExists, error)),
                    // S3 also reports a conflict with a request that then fails.
                    None => Err(io::Error::other(error)),
                }
            }
            result => Ok(result.map(drop)?),
        }
    }

    /// After a failure, one read at a time contacts the store and the others fail at once. Reads
    /// therefore do not accumulate while the store is unresponsive.
    fn wait_for_read<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        path: &Path,
        size_bytes: u64,
        read: impl Fn() -> F,
    ) -> io::Result<T> {
        let failure = self.read_failure.lock().clone();
        let start_probe = |cause| self.probe_lock.try_lock().ok_or(io::Error::other(cause));
        let _probe_guard = failure.map(start_probe).transpose()?;

        let timeout = READ_TIMEOUT + Duration::from_secs(size_bytes / MIN_READ_BYTES_PER_SECOND);
        let attempt_read =
            || self.wait_for(async { Ok(tokio::time::timeout(timeout, read()).await) });
        let mut result = attempt_read()?;
        if !matches!(result, Ok(Ok(_))) && self.resolver.wait_for_first_lookup() {
            result = attempt_read()?;
        }
        let result = match result {
            Ok(Err(error @ object_store::Error::PermissionDenied { .. })) => {
                Err(io::Error::new(self.classify_refusal(path)?, error))
            }
            Ok(result) => {
                result.inspect_err(|error| self.record_not_found(error)).map_err(io::Error::from)
            }
            Err(_) => Err(io::Error::other(format!("a read timed out after {timeout:?}"))),
        };
        let error = result.as_ref().err().filter(|error| error.kind() != io::ErrorKind::NotFound);
        *self.read_failure.lock() = error.map(io::Error::to_string);
        result
    }

    fn wait_for<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        Ok(self.get_runtime().block_on(request)?)
    }

    fn get_runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("the archive is not being dropped")
    }
}

impl Archive for ObjectStoreArchive {
    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let path = self.get_path(name)?;
        if let Some(directory) = &self.directory {
            return directory.put_file(&get_file_path(&path)?, pieces);
        }
        let mut read_part = || -> io::Result<PutPayload> {
            let (mut part, mut size_bytes) = (Vec::new(), 0);
            while size_bytes < PART_SIZE_BYTES
                && let Some(piece) = pieces.next().transpose()?
            {
                size_bytes += piece.len();
                part.push(piece);
            }
            Ok(part.into_iter().collect())
        };
        let mut part = read_part()?;
        if part.content_length() < PART_SIZE_BYTES {
            return self.wait_for(self.store.put(&path, part)).map(drop);
        }
        let mut upload = self.wait_for(self.store.put_multipart(&path))?;
        let send_parts = || {
            while part.content_length() > 0 {
                self.wait_for(async { upload.put_part(part).await })?;
                part = read_part()?;
            }
            self.wait_for(upload.complete()).map(drop)
        };
        send_parts().inspect_err(|_| drop(self.wait_for(upload.abort())))
    }

    fn create_object(&self, name: &str, content: Bytes) -> io::Result<()> {
        let path = self.get_path(name)?;
        match &self.directory {
            Some(directory) => directory.create_file(&get_file_path(&path)?, content),
            None => self.put_conditionally(&path, content, PutMode::Create),
        }
    }

    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        let path = self.get_path(name)?;
        if let Some(directory) = &self.directory {
            return directory.update_file(&get_file_path(&path)?, update);
        }
        let (e_tag, content) = self.read_version(&path)?.unzip();
        let mode = e_tag.map_or(PutMode::Create, |e_tag| {
            PutMode::Update(UpdateVersion { e_tag, version: None })
        });
        self.put_conditionally(&path, update(content)?, mode)
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let path = self.get_path(name)?;
        let read = || async {
            match self.store.get_range(&path, range.clone()).await {
                // A range that starts after the end of a truncated object has no error of its own.
                Err(error @ object_store::Error::Generic { .. }) => {
                    match self.store.head(&path).await {
                        Ok(object) if object.size <= range.start => Ok(Bytes::new()),
                        _ => Err(error),
                    }
                }
                result => result,
            }
        };
        self.wait_for_read(&path, range.end - range.start, read)
    }

    fn read_entity_tag(&self, name: &str) -> io::Result<String> {
        let path = self.get_path(name)?;
        let object = self.wait_for_read(&path, 0, || self.store.head(&path))?;
        object.e_tag.ok_or_else(|| io::Error::other("the store's response has no ETag"))
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        let path = self.get_path(name)?;
        if let Some(directory) = &self.directory {
            return directory.delete_file(&get_file_path(&path)?);
        }
        match self.wait_for(self.store.delete(&path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn get_location(&self) -> Option<ArchiveLocation> {
        Some(self.location.clone())
    }

    fn copy_object(
        &self,
        source: &ArchiveLocation,
        name: &str,
        size_bytes: u64,
        request_count: usize,
    ) -> io::Result<bool> {
        match (&self.copier, &self.directory) {
            (Some(copier), _) => {
                let paths =
                    [source, &self.location].map(|location| format!("{}/{name}", location.path));
                copier.copy_object(
                    self.get_runtime(),
                    (&paths[0], &paths[1]),
                    size_bytes,
                    request_count,
                )
            }
            (None, Some(directory)) => self.copy_file(directory, source, name),
            (None, None) => unreachable!("the URL names a bucket or a directory"),
        }
    }

    fn read_part_checksums(
        &self,
        name: &str,
        size_bytes: u64,
    ) -> io::Result<Option<PartChecksums>> {
        let Some(copier) = &self.copier else { return Ok(None) };
        copier.read_part_checksums(
            self.get_runtime(),
            &format!("{}/{name}", self.location.path),
            size_bytes,
        )
    }

    fn has_reported_refusal_as_missing(&self) -> bool {
        self.has_reported_refusal_as_missing.load(Ordering::Relaxed)
    }

    fn pin_volume(self: Arc<Self>) -> Option<Arc<dyn Archive>> {
        let directory = self.directory.as_ref()?.pin_volume();
        Some(Arc::new(PinnedArchive { archive: self, directory }))
    }
}

/// The result of [`Archive::pin_volume`].
struct PinnedArchive {
    archive: Arc<ObjectStoreArchive>,
    directory: ArchiveDirectory,
}

impl PinnedArchive {
    fn resolve_name(&self, name: &str) -> io::Result<PathBuf> {
        get_file_path(&self.archive.get_path(name)?)
    }
}

impl Archive for PinnedArchive {
    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        self.directory.put_file(&self.resolve_name(name)?, pieces)
    }

    fn create_object(&self, name: &str, content: Bytes) -> io::Result<()> {
        self.directory.create_file(&self.resolve_name(name)?, content)
    }

    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        self.directory.update_file(&self.resolve_name(name)?, update)
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.archive.read_range(name, range)
    }

    fn read_entity_tag(&self, name: &str) -> io::Result<String> {
        self.archive.read_entity_tag(name)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.directory.delete_file(&self.resolve_name(name)?)
    }

    fn get_location(&self) -> Option<ArchiveLocation> {
        self.archive.get_location()
    }

    fn copy_object(
        &self,
        source: &ArchiveLocation,
        name: &str,
        _: u64,
        _: usize,
    ) -> io::Result<bool> {
        self.archive.copy_file(&self.directory, source, name)
    }
}

fn get_file_path(path: &Path) -> io::Result<PathBuf> {
    Ok(LocalFileSystem::new().path_to_filesystem(path)?)
}

impl Drop for ObjectStoreArchive {
    /// A plain drop of a runtime panics within another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs another update between the read and the write, of a missing and of an existing object.
    fn check_overlapping_updates(url: String, endpoint: Option<String>) {
        let config = ArchiveConfig { url, endpoint, ..ArchiveConfig::default() };
        let archive = ObjectStoreArchive::new(&config, "updates").unwrap();
        archive.create_object(MARKER_NAME, "marker".into()).unwrap();
        for (previous, next) in [(None, "first"), (Some("first".into()), "second")] {
            let previous_tag = skip_missing(archive.read_entity_tag("index")).unwrap();
            assert_eq!(previous_tag.is_some(), previous.is_some());
            let result = archive.update_object("index", &mut |stored| {
                assert_eq!(stored, previous);
                archive.update_object("index", &mut |_| Ok(next.into())).unwrap();
                Ok("outdated".into())
            });
            assert!(result.is_err());
            assert_eq!(archive.read_range("index", 0..100).unwrap(), next);
            let [tag, repeated_tag] = [(); 2].map(|()| archive.read_entity_tag("index").unwrap());
            assert!(tag == repeated_tag && Some(tag) != previous_tag);
        }
    }

    #[test]
    fn refuses_an_outdated_update_in_a_directory() {
        let directory = tempfile::tempdir().unwrap();
        check_overlapping_updates(format!("file://{}", directory.path().display()), None);
        assert_eq!(count_files(directory.path()), 2);
    }

    fn count_files(path: &std::path::Path) -> usize {
        let count_entries = |entries: std::fs::ReadDir| {
            entries.map(|entry| count_files(&entry.unwrap().path())).sum()
        };
        std::fs::read_dir(path).map_or(1, count_entries)
    }

    #[test]
    fn a_deletion_removes_what_an_interrupted_upload_has_staged() {
        let directory = tempfile::tempdir().unwrap();
        let url = format!("file://{}", directory.path().display());
        let archive =
            ObjectStoreArchive::new(&ArchiveConfig { url, ..ArchiveConfig::default() }, "cluster")
                .unwrap();
        // The upload's process dies after its first piece, and another one deletes objects.
        let mut counts = Vec::new();
        let mut pieces = std::iter::once(Ok("records".into())).chain(std::iter::once_with(|| {
            for name in ["shard-1/batch", "shard-0/batch"] {
                archive.delete_object(name).unwrap();
                counts.push(count_files(directory.path()));
            }
            Err(io::ErrorKind::Interrupted.into())
        }));
        archive.put_object("shard-0/batch", &mut pieces).unwrap_err();
        assert_eq!(counts, [1, 0]);
    }

    #[test]
    #[ignore = "needs an S3 server; run it through scripts/with-minio"]
    fn refuses_an_outdated_update_in_s3() {
        let get_variable = |name| std::env::var(name).expect(name);
        for url in ["TAILFOLD_TEST_S3_URL", "TAILFOLD_TEST_S3_LOCKED_URL"].map(get_variable) {
            check_overlapping_updates(url, Some(get_variable("TAILFOLD_TEST_S3_ENDPOINT")));
        }
    }

    /// Returns whether the checksums prove the copy of a small object, and that of one with three parts.
    fn check_copies(source: &ArchiveConfig, target: &ArchiveConfig, prefix: &str) -> [bool; 2] {
        let source =
            Arc::new(ObjectStoreArchive::new(source, &format!("{prefix}-source")).unwrap());
        let target = ObjectStoreArchive::new(target, &format!("{prefix}-target")).unwrap();
        let sources = crate::Sources::new(
            Default::default(),
            vec![crate::SourceArchive::new(source.clone())],
        );
        let file_system = Arc::new(crate::fs::MemoryFileSystem::new());
        let storage = crate::Storage::new(Default::default(), file_system).with_sources(sources);
        [1000, 2 * PART_SIZE_BYTES + 1000].map(|size_bytes| {
            let name = format!("shard-0/{size_bytes}.segment");
            let object = (name.as_str(), size_bytes as u64);
            let put_content = |archive: &dyn Archive, content: &Bytes| {
                let mut pieces = content.chunks(1 << 20).map(|piece| Ok(content.slice_ref(piece)));
                archive.put_object(&name, &mut pieces).unwrap();
            };
            assert!(
                !storage.copy_within_store(&target, object, 4).unwrap(),
                "the source is missing"
            );
            let content = Bytes::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
            put_content(&*source, &content);
            put_content(&target, &vec![0; size_bytes].into());
            assert!(!storage.has_matching_checksums(&target, object).unwrap());

            assert!(storage.copy_within_store(&target, object, 4).unwrap());
            assert!(target.read_range(&name, 0..object.1).unwrap() == content);
            storage.has_matching_checksums(&target, object).unwrap()
        })
    }

    #[test]
    fn copies_between_directories() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, target] = directories.each_ref().map(|directory| ArchiveConfig {
            url: format!("file://{}", directory.path().display()),
            ..ArchiveConfig::default()
        });
        assert_eq!(check_copies(&source, &target, "copies"), [false, false]);
    }

    #[test]
    #[ignore = "needs an S3 server; run it through scripts/with-minio"]
    fn s3_copies_between_buckets_with_object_lock_and_a_kms_key() {
        let get_variable = |name| std::env::var(name).expect(name);
        let [plain, locked] =
            ["TAILFOLD_TEST_S3_URL", "TAILFOLD_TEST_S3_LOCKED_URL"].map(|name| ArchiveConfig {
                url: format!("{}/a b+c", get_variable(name)),
                endpoint: Some(get_variable("TAILFOLD_TEST_S3_ENDPOINT")),
                ..ArchiveConfig::default()
            });
        let kms_key_id = Some(get_variable("TAILFOLD_TEST_KMS_KEY_ID"));
        let encrypted = ArchiveConfig { kms_key_id, ..locked.clone() };
        assert_eq!(check_copies(&plain, &plain, "plain"), [false, true]);
        assert_eq!(check_copies(&plain, &locked, "locked"), [false, true]);
        // MinIO computes no SHA-256 of a copied part, and the entity tag of an encrypted one is no MD5.
        assert_eq!(check_copies(&plain, &encrypted, "encrypted"), [false, false]);
        assert_eq!(check_copies(&encrypted, &encrypted, "both-encrypted"), [false, false]);
    }

    #[test]
    #[ignore = "needs an S3 server; run it through scripts/with-minio"]
    fn encrypts_every_kind_of_upload_to_s3_with_the_configured_key() {
        let get_variable = |name| std::env::var(name).expect(name);
        let content = Bytes::from(vec![7; PART_SIZE_BYTES]);
        for (key_id, is_known) in
            [(get_variable("TAILFOLD_TEST_KMS_KEY_ID"), true), ("unknown".into(), false)]
        {
            let config = ArchiveConfig {
                url: get_variable("TAILFOLD_TEST_S3_LOCKED_URL"),
                endpoint: Some(get_variable("TAILFOLD_TEST_S3_ENDPOINT")),
                kms_key_id: Some(key_id.clone()),
                ..ArchiveConfig::default()
            };
            let archive = ObjectStoreArchive::new(&config, &key_id).unwrap();
            let put_parts = |name, count| {
                archive.put_object(name, &mut std::iter::repeat_n(content.clone(), count).map(Ok))
            };
            let results = [
                ("multipart", put_parts("multipart", 2)),
                ("created", archive.create_object("created", content.clone())),
                ("updated", archive.update_object("updated", &mut |_| Ok(content.clone()))),
            ];
            for (name, result) in results {
                assert_eq!(result.is_ok(), is_known, "name={name}: {result:?}");
                assert_eq!(
                    archive.read_range(name, 0..1).ok(),
                    is_known.then(|| content.slice(..1))
                );
            }
        }
    }
}
