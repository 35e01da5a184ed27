//! An [`Archive`] on S3 or in a directory, through `object_store`.

use std::{io, ops::Range, path::PathBuf, time::Duration};

use bytes::Bytes;
use object_store::{
    ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion, local::LocalFileSystem,
    path::Path,
};
use parking_lot::Mutex;
use tailfold_protocol::archive::ArchiveConfig;
use tokio::runtime::Runtime;
use url::Url;

use super::{
    Archive, ObjectUpdate,
    identity::{MARKER_NAME, PROBE_NAME},
    local_update::update_file,
    s3::configure_s3,
    skip_missing,
};
use crate::StorageError;

/// S3 requires at least 5 MiB in each part except the last.
const PART_SIZE_BYTES: usize = 8 << 20;
/// A read times out after this long, plus its duration at `MIN_READ_BYTES_PER_SECOND`.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_READ_BYTES_PER_SECOND: u64 = 512 << 10;

pub(crate) struct ObjectStoreArchive {
    store: Box<dyn ObjectStore>,
    prefix: Path,
    /// The directory of a `file:` URL. It is never created, because it can be a mount point.
    local_root: Option<PathBuf>,
    /// The error of the last read, if it failed.
    read_failure: Mutex<Option<String>>,
    /// Held by the one read that contacts the store after a failure.
    probe_lock: Mutex<()>,
    /// `None` only while dropping.
    runtime: Option<Runtime>,
}

impl ObjectStoreArchive {
    pub fn new(config: &ArchiveConfig, cluster_id: &str) -> Result<Self, StorageError> {
        Self::build(config, cluster_id)
            .map_err(|error| StorageError::InvalidArchiveConfig(error.to_string()))
    }

    fn build(config: &ArchiveConfig, cluster_id: &str) -> Result<Self, Box<dyn std::error::Error>> {
        const URL_ERROR: &str =
            "url must be s3://BUCKET/PREFIX or file:///DIRECTORY, without credentials";
        let url = Url::parse(&config.url)
            .ok()
            .filter(|url| url.username().is_empty() && url.password().is_none());
        let url = url.ok_or(URL_ERROR)?;
        let (store, local_root): (Box<dyn ObjectStore>, _) = match (url.scheme(), url.host_str()) {
            ("s3", Some(bucket)) => (Box::new(configure_s3(config, bucket)?.build()?), None),
            ("file", None) => {
                let root = url.to_file_path().map_err(|()| URL_ERROR)?;
                (Box::new(LocalFileSystem::new().with_fsync(true)), Some(root))
            }
            _ => return Err(URL_ERROR.into()),
        };
        let prefix = Path::from_url_path(url.path())?.join(cluster_id);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("archive")
            .enable_all()
            .build()?;
        let (read_failure, probe_lock) = Default::default();
        Ok(Self { store, prefix, local_root, read_failure, probe_lock, runtime: Some(runtime) })
    }

    fn get_path(&self, name: &str) -> io::Result<Path> {
        if let Some(root) = self.local_root.as_ref().filter(|root| !root.is_dir()) {
            return Err(io::Error::other(format!(
                "{} is not a directory; create or mount it",
                root.display()
            )));
        }
        Ok(self.prefix.parts().chain(Path::from(name).parts()).collect())
    }

    /// Without `s3:ListBucket`, S3 refuses the read of a missing object. An object is missing if a
    /// known one is readable and its own metadata is not; that of an object in cold storage is.
    fn classify_refusal(&self, path: &Path) -> io::Result<io::ErrorKind> {
        let read_metadata = |path: &Path| self.wait_for(async { Ok(self.store.head(path).await) });
        let has_access = read_metadata(&self.get_path(MARKER_NAME)?)?.is_ok()
            || read_metadata(&self.get_path(PROBE_NAME)?)?.is_ok();
        let is_missing = has_access
            && matches!(read_metadata(path)?, Err(object_store::Error::PermissionDenied { .. }));
        Ok(if is_missing { io::ErrorKind::NotFound } else { io::ErrorKind::PermissionDenied })
    }

    fn wait_for<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        Ok(self.runtime.as_ref().expect("the archive is not being dropped").block_on(request)?)
    }
}

impl Archive for ObjectStoreArchive {
    fn put_object(
        &self,
        name: &str,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let path = self.get_path(name)?;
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
        let request = self.store.put_opts(&path, content.into(), PutMode::Create.into());
        match self.wait_for(async { Ok(request.await) })? {
            Err(object_store::Error::AlreadyExists { .. }) => {
                Err(io::ErrorKind::AlreadyExists.into())
            }
            result => Ok(result.map(drop)?),
        }
    }

    fn update_object(&self, name: &str, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        let path = self.get_path(name)?;
        if self.local_root.is_some() {
            return update_file(&LocalFileSystem::new().path_to_filesystem(&path)?, update);
        }
        let read = async {
            let object = self.store.get(&path).await?;
            Ok((object.meta.e_tag.clone(), object.bytes().await?))
        };
        let stored = skip_missing(match self.wait_for(async { Ok(read.await) })? {
            Err(error @ object_store::Error::PermissionDenied { .. }) => {
                Err(io::Error::new(self.classify_refusal(&path)?, error))
            }
            result => result.map_err(io::Error::from),
        })?;
        let (e_tag, content) = stored.unzip();
        let mode = e_tag.map_or(PutMode::Create, |e_tag| {
            PutMode::Update(UpdateVersion { e_tag, version: None })
        });
        self.wait_for(self.store.put_opts(&path, update(content)?.into(), mode.into())).map(drop)
    }

    /// After a failure, one read at a time contacts the store and the others fail at once. Reads
    /// therefore do not accumulate while the store is unresponsive.
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let (path, failure) = (self.get_path(name)?, self.read_failure.lock().clone());
        let start_probe = |cause| self.probe_lock.try_lock().ok_or(io::Error::other(cause));
        let _probe_guard = failure.map(start_probe).transpose()?;

        let transfer_s = (range.end - range.start) / MIN_READ_BYTES_PER_SECOND;
        let timeout = READ_TIMEOUT + Duration::from_secs(transfer_s);
        let read = async {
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
        let result = match self.wait_for(async { Ok(tokio::time::timeout(timeout, read).await) })? {
            Ok(Err(error @ object_store::Error::PermissionDenied { .. })) => {
                Err(io::Error::new(self.classify_refusal(&path)?, error))
            }
            Ok(result) => result.map_err(io::Error::from),
            Err(_) => Err(io::Error::other(format!("a read timed out after {timeout:?}"))),
        };
        let error = result.as_ref().err().filter(|error| error.kind() != io::ErrorKind::NotFound);
        *self.read_failure.lock() = error.map(io::Error::to_string);
        result
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        match self.wait_for(self.store.delete(&self.get_path(name)?)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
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
            let result = archive.update_object("index", &mut |stored| {
                assert_eq!(stored, previous);
                archive.update_object("index", &mut |_| Ok(next.into())).unwrap();
                Ok("outdated".into())
            });
            assert!(result.is_err());
            assert_eq!(archive.read_range("index", 0..100).unwrap(), next);
        }
    }

    #[test]
    fn refuses_an_outdated_update_in_a_directory() {
        let directory = tempfile::tempdir().unwrap();
        check_overlapping_updates(format!("file://{}", directory.path().display()), None);
        assert_eq!(std::fs::read_dir(directory.path().join("updates")).unwrap().count(), 2);
    }

    #[test]
    #[ignore = "needs an S3 server; run it through scripts/with-minio"]
    fn refuses_an_outdated_update_in_s3() {
        let get_variable = |name| std::env::var(name).expect(name);
        let endpoint = get_variable("TAILFOLD_TEST_S3_ENDPOINT");
        check_overlapping_updates(get_variable("TAILFOLD_TEST_S3_URL"), Some(endpoint));
    }
}
