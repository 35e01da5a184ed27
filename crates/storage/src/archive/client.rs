//! An [`Archive`] on S3 or in a directory, through `object_store`.
//!
//! S3 credentials are always explicit, so the client never contacts an instance metadata service.

use std::{io, ops::Range, path::PathBuf, time::Duration};

use bytes::Bytes;
use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
    aws::AmazonS3Builder, local::LocalFileSystem, path::Path,
};
use parking_lot::Mutex;
use tailfold_protocol::archive::ArchiveConfig;
use tokio::runtime::Runtime;
use url::Url;

use super::Archive;
use crate::StorageError;

/// S3 requires at least 5 MiB in each part except the last.
const PART_SIZE_BYTES: usize = 8 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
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

    fn wait_for<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        Ok(self.runtime.as_ref().expect("the archive is not being dropped").block_on(request)?)
    }
}

fn configure_s3(config: &ArchiveConfig, bucket: &str) -> Result<AmazonS3Builder, String> {
    let get_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let require_variable =
        |name| get_variable(name).ok_or(format!("set {name} in the log node's environment"));
    let options = ClientOptions::new()
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_timeout(REQUEST_TIMEOUT)
        .with_allow_http(
            config.endpoint.as_ref().is_some_and(|endpoint| endpoint.starts_with("http://")),
        );
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_access_key_id(require_variable("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(require_variable("AWS_SECRET_ACCESS_KEY")?)
        .with_client_options(options)
        .with_retry(RetryConfig {
            max_retries: 2,
            retry_timeout: CONNECT_TIMEOUT,
            ..RetryConfig::default()
        });
    if let Some(token) = get_variable("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    if let Some(region) = &config.region {
        builder = builder.with_region(region);
    }
    if let Some(endpoint) = &config.endpoint {
        if !Url::parse(endpoint).is_ok_and(|url| matches!(url.scheme(), "http" | "https")) {
            return Err("endpoint must be an http:// or https:// URL".to_owned());
        }
        builder = builder.with_endpoint(endpoint);
    }
    Ok(builder)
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
