//! The blobs of all open versions, each held once.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tailfold_protocol::Digest;

use crate::{
    NewVersion, Table, TableError,
    format::BlobKind,
    node::{Content, Node},
};

#[derive(Default)]
struct Nodes {
    by_digest: HashMap<(BlobKind, Digest), Weak<Node>>,
    /// At this size, the entries of dropped nodes are removed.
    cleanup_count: usize,
    /// The versions of the evidence that the store was made from.
    pinned: Vec<Table>,
}

/// Shares blobs among versions. A blob is freed with the last [`Table`] that refers to it. Clones
/// share the store.
#[derive(Clone, Default)]
pub struct TableStore(Arc<Mutex<Nodes>>);

impl TableStore {
    /// Loads nothing. The table has the blobs that other open versions share with it.
    pub fn open(&self, version: Digest) -> Table {
        Table(self.open_node(BlobKind::Manifest, version))
    }

    /// Verifies `content`, and gives it to the open tables that lack it. A table learns of a blob from
    /// its parent, so insert parents first: a blob that no table lacks is dropped.
    pub fn insert(&self, digest: Digest, content: Bytes) -> Result<(), TableError> {
        if Digest::from_content(&content) != digest {
            return Err(TableError::Damaged { digest, reason: "its content has another digest" });
        }
        for kind in BlobKind::ALL {
            let node = self.0.lock().by_digest.get(&(kind, digest)).and_then(Weak::upgrade);
            let Some(node) = node.filter(|node| node.content.get().is_none()) else { continue };
            let decoded =
                Content::decode(kind, content.clone(), |kind, digest| self.open_node(kind, digest))
                    .ok_or(TableError::Damaged {
                        digest,
                        reason: "it is not in the format of a table",
                    })?;
            node.content.get_or_init(|| decoded);
        }
        Ok(())
    }

    /// Returns whether an open table lacks the blob `digest`.
    pub fn is_missing(&self, digest: Digest) -> bool {
        BlobKind::ALL.into_iter().any(|kind| {
            let node = self.0.lock().by_digest.get(&(kind, digest)).and_then(Weak::upgrade);
            node.is_some_and(|node| node.content.get().is_none())
        })
    }

    /// Opens `version` with its new blobs.
    pub fn add_version(&self, version: &NewVersion) -> Result<Table, TableError> {
        let table = self.open(version.digest);
        version.blobs.iter().try_for_each(|blob| self.insert(blob.digest, blob.content.clone()))?;
        // A raw table's chunks are concatenated here, and not in its first reader's thread.
        table.list_missing();
        Ok(table)
    }

    /// Returns the total size of the loaded blobs. It visits each of them.
    pub fn get_size_bytes(&self) -> usize {
        let nodes = self.0.lock();
        let loaded = nodes.by_digest.values().filter_map(Weak::upgrade);
        loaded.map(|node| node.content.get().map_or(0, Content::get_size_bytes)).sum()
    }

    /// Keeps `version` open for the life of the store.
    pub(crate) fn pin_version(&self, version: Digest) {
        let table = self.open(version);
        self.0.lock().pinned.push(table);
    }

    pub(crate) fn open_node(&self, kind: BlobKind, digest: Digest) -> Arc<Node> {
        let mut nodes = self.0.lock();
        if nodes.by_digest.len() >= nodes.cleanup_count {
            nodes.by_digest.retain(|_, node| node.strong_count() > 0);
            nodes.cleanup_count = 2 * nodes.by_digest.len();
        }
        let entry = nodes.by_digest.entry((kind, digest)).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let node = Arc::new(Node { digest, content: OnceLock::new() });
            *entry = Arc::downgrade(&node);
            node
        })
    }
}
