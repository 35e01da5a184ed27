//! The requests of a server-side copy in S3. `object_store` copies neither ranges nor between buckets,
//! and returns no checksum.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering},
};

use object_store::{
    HeaderMap,
    aws::{AwsAuthorizer, AwsCredentialProvider},
    client::{HttpClient, HttpRequest},
};
use tokio::runtime::Runtime;
use url::form_urlencoded::byte_serialize;

use super::{PartChecksums, client::PART_SIZE_BYTES, s3::RETRY_CONFIG};
use crate::map_concurrently;

const CHECKSUM_ALGORITHM: (&str, &str) = ("x-amz-checksum-algorithm", "SHA256");

/// Every method blocks.
pub(super) struct S3Copier {
    pub client: HttpClient,
    pub credentials: AwsCredentialProvider,
    pub region: String,
    /// The URL to which a bucket and a key are appended.
    pub endpoint: String,
    pub kms_key_id: Option<String>,
    /// Whether the store has copied parts only without computing their SHA-256, as MinIO does.
    pub lacks_part_checksums: AtomicBool,
}

enum RequestError {
    /// The store lacks the operation or the source, or the credentials do not permit it.
    Refused(String),
    Failed(io::Error),
}

impl RequestError {
    fn new_failed(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Self {
        Self::Failed(io::Error::other(cause))
    }
}

struct Response {
    headers: HeaderMap,
    body: String,
}

impl Response {
    /// Returns the first XML element `name`, with its tags.
    fn find_element(&self, name: &str) -> Option<&str> {
        let start = self.body.find(&format!("<{name}>"))?;
        let end_tag = format!("</{name}>");
        Some(&self.body[start..][..self.body[start..].find(&end_tag)? + end_tag.len()])
    }

    fn require_element(&self, name: &str) -> Result<&str, RequestError> {
        let describe_absence = || RequestError::Refused(format!("the response has no {name}"));
        self.find_element(name).ok_or_else(describe_absence)
    }
}

impl S3Copier {
    /// `source` and `target` are a bucket and a key. Returns false if the store refuses the copy.
    pub fn copy_object(
        &self,
        runtime: &Runtime,
        (source, target): (&str, &str),
        size_bytes: u64,
        request_count: usize,
    ) -> io::Result<bool> {
        let paths = (&*encode_path(source), &*encode_path(target));
        let copy_parts = |has_checksums| {
            self.copy_parts(runtime, paths, size_bytes, request_count, has_checksums).inspect(
                |()| {
                    self.lacks_part_checksums.fetch_or(!has_checksums, Ordering::Relaxed);
                },
            )
        };
        let result = if size_bytes < PART_SIZE_BYTES as u64 {
            let mut headers = self.list_creation_headers(true);
            headers.push(("x-amz-copy-source", paths.0));
            (self.send_request(runtime, "PUT", paths.1, &headers, ""))
                .and_then(|response| response.require_element("ETag").map(drop))
        } else if self.lacks_part_checksums.load(Ordering::Relaxed) {
            copy_parts(false)
        } else {
            match copy_parts(true) {
                Err(RequestError::Refused(_)) => copy_parts(false),
                result => result,
            }
        };
        Ok(skip_refusal(target, result)?.is_some())
    }

    /// Returns `None` unless the object at `path` has `size_bytes` and was assembled from parts. A store
    /// can take the checksum of an object that it has copied whole from the source's metadata.
    pub fn read_part_checksums(
        &self,
        runtime: &Runtime,
        path: &str,
        size_bytes: u64,
    ) -> io::Result<Option<PartChecksums>> {
        if size_bytes < PART_SIZE_BYTES as u64 {
            return Ok(None);
        }
        let headers = [("x-amz-checksum-mode", "ENABLED")];
        let result = self.send_request(runtime, "HEAD", &encode_path(path), &headers, "");
        let suffix = format!("-{}", size_bytes.div_ceil(PART_SIZE_BYTES as u64));
        Ok(skip_refusal(path, result)?.and_then(|response| {
            let get_header = |name| response.headers.get(name)?.to_str().ok();
            let entity_tag = get_header("etag")?.trim_matches('"').to_owned();
            let sha256 = get_header("x-amz-checksum-sha256").map(str::to_owned);
            (entity_tag.ends_with(&suffix)
                && get_header("content-length")? == size_bytes.to_string())
            .then_some(PartChecksums { sha256, entity_tag })
        }))
    }

    /// The parts have the bounds of an upload's, so that the checksums of both objects are equal.
    fn copy_parts(
        &self,
        runtime: &Runtime,
        (source, target): (&str, &str),
        size_bytes: u64,
        request_count: usize,
        has_checksums: bool,
    ) -> Result<(), RequestError> {
        let headers = self.list_creation_headers(has_checksums);
        let response =
            self.send_request(runtime, "POST", &format!("{target}?uploads="), &headers, "")?;
        let id = response.require_element("UploadId")?;
        let id = encode_component(&id["<UploadId>".len()..id.len() - "</UploadId>".len()]);
        let upload = format!("{target}?uploadId={id}");
        let copy_part = |&(number, start): &(u32, u64)| {
            let last_offset = size_bytes.min(start + PART_SIZE_BYTES as u64) - 1;
            let range = format!("bytes={start}-{last_offset}");
            let headers = [("x-amz-copy-source", source), ("x-amz-copy-source-range", &range)];
            let part = self.send_request(
                runtime,
                "PUT",
                &format!("{upload}&partNumber={number}"),
                &headers,
                "",
            )?;
            let entity_tag = part.require_element("ETag")?;
            let checksum = if has_checksums { part.require_element("ChecksumSHA256")? } else { "" };
            Ok(format!("<Part>{checksum}{entity_tag}<PartNumber>{number}</PartNumber></Part>"))
        };
        let parts: Vec<_> = (1..).zip((0..size_bytes).step_by(PART_SIZE_BYTES)).collect();
        let result = map_concurrently(request_count, &parts, copy_part).and_then(|parts| {
            let body =
                format!("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", parts.concat());
            self.send_request(runtime, "POST", &upload, &[], &body).map(drop)
        });
        result.inspect_err(|_| drop(self.send_request(runtime, "DELETE", &upload, &[], "")))
    }

    /// The bucket's default retention applies to a copy as to an upload.
    fn list_creation_headers(&self, has_checksums: bool) -> Vec<(&'static str, &str)> {
        let encryption = self.kms_key_id.iter().flat_map(|key_id| {
            [
                ("x-amz-server-side-encryption", "aws:kms"),
                ("x-amz-server-side-encryption-aws-kms-key-id", key_id),
                ("x-amz-server-side-encryption-bucket-key-enabled", "true"),
            ]
        });
        encryption.chain(has_checksums.then_some(CHECKSUM_ALGORITHM)).collect()
    }

    /// Repeats a request that is throttled or lost, with the delays of all other requests.
    fn send_request(
        &self,
        runtime: &Runtime,
        method: &str,
        path: &str,
        headers: &[(&'static str, &str)],
        body: &str,
    ) -> Result<Response, RequestError> {
        let (started_at, mut retry_count) = (tokio::time::Instant::now(), 0);
        loop {
            match runtime.block_on(self.attempt_request(method, path, headers, body)) {
                Err(RequestError::Failed(_))
                    if retry_count < RETRY_CONFIG.max_retries
                        && started_at.elapsed() < RETRY_CONFIG.retry_timeout => {}
                result => return result,
            }
            let backoff = &RETRY_CONFIG.backoff;
            std::thread::sleep(backoff.max_backoff.min(backoff.init_backoff * (1 << retry_count)));
            retry_count += 1;
        }
    }

    async fn attempt_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&'static str, &str)],
        body: &str,
    ) -> Result<Response, RequestError> {
        let mut request = HttpRequest::new(body.to_owned().into());
        *request.method_mut() = method.parse().map_err(RequestError::new_failed)?;
        let url = format!("{}/{path}", self.endpoint);
        *request.uri_mut() = url.parse().map_err(RequestError::new_failed)?;
        let size = body.len().to_string();
        let size_header = matches!(method, "PUT" | "POST").then_some(("content-length", &*size));
        for &(name, value) in headers.iter().chain(&size_header) {
            request.headers_mut().insert(name, value.parse().map_err(RequestError::new_failed)?);
        }
        let credential = self.credentials.get_credential().await;
        AwsAuthorizer::new(&*credential.map_err(RequestError::new_failed)?, "s3", &self.region)
            .try_authorize(&mut request, None)
            .map_err(RequestError::new_failed)?;
        let response = self.client.execute(request).await.map_err(RequestError::new_failed)?;
        let (parts, body) = response.into_parts();
        let body = body.bytes().await.map_err(RequestError::new_failed)?;
        let response =
            Response { headers: parts.headers, body: String::from_utf8_lossy(&body).into() };
        let code = response.find_element("Code");
        let describe =
            || format!("{method} {url} returned {} {}", parts.status, code.unwrap_or_default());
        match parts.status.as_u16() {
            // S3 reports a failure after the start of a copy in a response with the status 200.
            200..300 if code.is_none() => Ok(response),
            200..300 | 408 | 429 | 500 | 502.. => Err(RequestError::new_failed(describe())),
            _ => Err(RequestError::Refused(describe())),
        }
    }
}

fn skip_refusal<T>(path: &str, result: Result<T, RequestError>) -> io::Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(RequestError::Refused(reason)) => {
            tracing::debug!(path, reason, "the store refused a request of a server-side copy");
            Ok(None)
        }
        Err(RequestError::Failed(error)) => Err(error),
    }
}

/// Encodes every byte except the unreserved characters of RFC 3986, as a signature requires.
fn encode_component(text: &str) -> String {
    let encoded: String = byte_serialize(text.as_bytes()).collect();
    encoded.replace('+', "%20").replace('*', "%2A").replace("%7E", "~")
}

fn encode_path(path: &str) -> String {
    path.split('/').map(encode_component).collect::<Vec<_>>().join("/")
}
