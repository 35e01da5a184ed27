//! The modules that an agent is receiving. Every shard needs the same ones, and one at a time reads each.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{
    Digest, Error, GroupId, MonotonicTime,
    blob::{BlobDownload, BlobRange},
};

/// Another shard continues a download whose last request is this old, because a leader can be frozen.
pub const SHARD_CHANGE_DELAY: Duration = Duration::from_millis(200);

const ABANDONMENT_DELAY: Duration = Duration::from_secs(60);

struct Download {
    content: BlobDownload,
    shard: GroupId,
    requested_at: MonotonicTime,
}

#[derive(Default)]
pub struct ModuleDownloads {
    /// By program key, or by the digest of a table's blob.
    downloads: BTreeMap<Digest, Download>,
    /// Has the size of the ranges at the last [`Self::complete_download`].
    predecessor: BlobDownload,
}

impl ModuleDownloads {
    /// Returns the offset and the length that `shard` should request, unless another shard reads the module.
    pub fn claim_range(
        &mut self,
        now: MonotonicTime,
        key: Digest,
        shard: GroupId,
    ) -> Option<(u64, u32)> {
        let create_download =
            || Download { content: self.predecessor.create_successor(), shard, requested_at: now };
        let download = self.downloads.entry(key).or_insert_with(create_download);
        if download.shard != shard {
            (now >= download.requested_at + SHARD_CHANGE_DELAY).then_some(())?;
        }
        (download.shard, download.requested_at) = (shard, now);
        Some(download.content.get_next_range())
    }

    /// Returns the module once it is complete. Ignores a range that another shard has delivered.
    pub fn add_range(
        &mut self,
        key: &Digest,
        range: &BlobRange,
        duration: Duration,
    ) -> Result<Option<Bytes>, Error> {
        match self.downloads.get_mut(key) {
            Some(Download { content, .. }) if content.get_next_range().0 == range.offset => {
                content.add_range(range, duration)
            }
            _ => Ok(None),
        }
    }

    pub fn remove_download(&mut self, key: &Digest) {
        self.downloads.remove(key);
    }

    /// Removes a download, and lets the next ones start with the size of its ranges.
    pub fn complete_download(&mut self, key: &Digest) {
        if let Some(download) = self.downloads.remove(key) {
            self.predecessor = download.content.create_successor();
        }
    }

    pub fn remove_abandoned(&mut self, now: MonotonicTime) {
        self.downloads.retain(|_, download| now < download.requested_at + ABANDONMENT_DELAY);
    }
}
