//! The modules that clients are uploading to the leader, range by range.
//!
//! An upload is kept in memory, for the application that its caller may administer. A change can
//! reference only a complete upload for its own application, so a digest alone gives no access to a
//! module. An upload that expires or loses its leader starts again.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{Digest, Error, MonotonicTime, blob::BlobRange, limits::MAX_MODULE_BYTES};

const IDLE_LIFETIME: Duration = Duration::from_secs(30);
const MAX_TOTAL_BYTES: u64 = 4 * MAX_MODULE_BYTES as u64;
const MAX_UPLOAD_COUNT: usize = 1024;

struct Upload {
    size_bytes: u64,
    received: Vec<u8>,
    /// Replaces `received` at the end.
    content: Option<Bytes>,
    used_at: MonotonicTime,
}

#[derive(Default)]
pub struct Uploads(BTreeMap<(String, Digest), Upload>);

impl Uploads {
    /// Adds `range` if it continues its upload. Returns the offset of the next range.
    pub fn add_range(
        &mut self,
        now: MonotonicTime,
        app: String,
        range: BlobRange,
    ) -> Result<u64, Error> {
        let BlobRange { digest, size_bytes, offset, data } = range;
        Error::check_size("the module", size_bytes as usize, MAX_MODULE_BYTES)?;
        let key = (app, digest);
        if self.0.get(&key).is_none_or(|upload| upload.size_bytes != size_bytes) {
            self.0.remove(&key);
            self.reserve_space(size_bytes)?;
        }
        let create_upload =
            || Upload { size_bytes, received: Vec::new(), content: None, used_at: now };
        let upload = self.0.entry(key).or_insert_with(create_upload);
        upload.used_at = now;
        if upload.content.is_none() && offset == upload.received.len() as u64 {
            let length = data.len().min((size_bytes - offset) as usize);
            upload.received.extend_from_slice(&data[..length]);
            if upload.received.len() as u64 == size_bytes {
                upload.content = Some(std::mem::take(&mut upload.received).into());
            }
        }
        Ok(if upload.content.is_some() { size_bytes } else { upload.received.len() as u64 })
    }

    /// Evicts complete uploads, the least recently used first.
    fn reserve_space(&mut self, size_bytes: u64) -> Result<(), Error> {
        while self.0.len() >= MAX_UPLOAD_COUNT
            || self.0.values().map(|upload| upload.size_bytes).sum::<u64>() + size_bytes
                > MAX_TOTAL_BYTES
        {
            let complete = self.0.iter().filter(|(_, upload)| upload.content.is_some());
            let Some((key, _)) = complete.min_by_key(|(_, upload)| upload.used_at) else {
                return Err(Error::Overloaded("too many modules are being uploaded".into()));
            };
            self.0.remove(&key.clone());
        }
        Ok(())
    }

    /// Returns the content of a complete upload, whose digest is not verified yet.
    pub fn find_content(&mut self, now: MonotonicTime, app: &str, digest: Digest) -> Option<Bytes> {
        let upload = self.0.get_mut(&(app.to_owned(), digest))?;
        upload.used_at = now;
        upload.content.clone()
    }

    pub fn discard_upload(&mut self, app: &str, digest: Digest) {
        self.0.remove(&(app.to_owned(), digest));
    }

    pub fn expire_uploads(&mut self, now: MonotonicTime) {
        self.0.retain(|_, upload| now < upload.used_at + IDLE_LIFETIME);
    }
}
