//! Reads one version.

use std::{collections::BTreeSet, fmt, sync::Arc};

use tailfold_protocol::Digest;
use tailfold_rows::hash_key;

use crate::{
    Schema, TableError,
    format::select_piece,
    node::{Content, Layer, Node, PieceLink, RawContent},
};

/// One version of a table, whose blobs may be partly loaded. Clones share them.
#[derive(Clone)]
pub struct Table(pub(crate) Arc<Node>);

/// What a manifest says about its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    pub is_raw: bool,
    /// About what the loaded version takes in memory.
    pub size_bytes: u64,
    /// The rows of the oldest layer. It is the table's row count if `change_count` is 0.
    pub row_count: u64,
    /// The upserts and deletions in the newer layers.
    pub change_count: u64,
}

impl fmt::Debug for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Table({:?})", self.get_version())
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.get_version() == other.get_version()
    }
}

impl Eq for Table {}

impl std::hash::Hash for Table {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.get_version().hash(hasher);
    }
}

impl Table {
    pub fn get_version(&self) -> Digest {
        self.0.digest
    }

    #[inline]
    pub(crate) fn get_rows(&self) -> Result<(&Schema, &[Layer]), TableError> {
        match self.0.get_content()? {
            Content::Rows { schema, layers, .. } => Ok((schema, layers)),
            _ => Err(TableError::WrongKind { is_raw: true }),
        }
    }

    pub(crate) fn get_raw(&self) -> Result<&RawContent, TableError> {
        match self.0.get_content()? {
            Content::Raw(raw) => Ok(raw),
            _ => Err(TableError::WrongKind { is_raw: false }),
        }
    }

    /// Returns the value of `key`, or `None` if the version has no such key.
    #[inline]
    pub fn get(&self, key: &[u8]) -> Result<Option<&[u8]>, TableError> {
        self.search_layers(key, |_, _| {})
    }

    /// Like [`Self::get`], and calls `visit` with each piece that the answer depends on.
    #[inline]
    pub(crate) fn search_layers<'a>(
        &'a self,
        key: &[u8],
        mut visit: impl FnMut(&'a Layer, &'a PieceLink),
    ) -> Result<Option<&'a [u8]>, TableError> {
        let key_hash = hash_key(key);
        for layer in self.get_rows()?.1 {
            let pieces = layer.list_pieces()?;
            let piece = &pieces[select_piece(key_hash, pieces.len())];
            visit(layer, piece);
            if let Some(value) = piece.find_value(key_hash, key)? {
                return Ok(value);
            }
        }
        Ok(None)
    }

    /// Returns the content of a raw table, which needs all its blobs.
    pub fn get_bytes(&self) -> Result<&[u8], TableError> {
        self.get_raw()?.get_bytes()
    }

    pub fn get_schema(&self) -> Result<&Schema, TableError> {
        Ok(self.get_rows()?.0)
    }

    pub fn get_summary(&self) -> Result<Summary, TableError> {
        if let Ok(raw) = self.get_raw() {
            return Ok(Summary {
                is_raw: true,
                size_bytes: raw.size_bytes,
                row_count: 0,
                change_count: 0,
            });
        }
        let layers = self.get_rows()?.1;
        let (oldest, newer) = layers.split_last().expect("a manifest has a layer");
        Ok(Summary {
            is_raw: false,
            size_bytes: layers.iter().map(|layer| layer.reference.size_bytes).sum(),
            row_count: oldest.reference.entry_count,
            change_count: newer.iter().map(|layer| layer.reference.entry_count).sum(),
        })
    }

    /// Returns the indexes of a table of rows, and the pieces that its loaded blobs name.
    fn list_row_nodes(&self) -> impl Iterator<Item = &Node> {
        self.get_rows().map_or(&[][..], |(_, layers)| layers).iter().flat_map(|layer| {
            let pieces = layer.list_pieces().unwrap_or_default();
            layer.find_index().into_iter().chain(pieces.iter().map(|piece| &*piece.node))
        })
    }

    /// Returns the absent blobs that the loaded ones name. If there are none, no read has to wait or
    /// to copy, because this call also concatenates the chunks of a raw table.
    pub fn list_missing(&self) -> Vec<Digest> {
        remove_repetitions(match self.get_raw() {
            Ok(raw) if raw.get_bytes().is_ok() => Vec::new(),
            Ok(raw) => raw.list_missing(),
            Err(_) => {
                let nodes = std::iter::once(&*self.0).chain(self.list_row_nodes());
                nodes.filter(|node| node.content.get().is_none()).map(|node| node.digest).collect()
            }
        })
    }

    /// Returns every blob of the version, parents first. Needs only the manifest and the indexes.
    pub fn list_blobs(&self) -> Result<Vec<Digest>, TableError> {
        let mut digests = vec![self.get_version()];
        if let Ok(raw) = self.get_raw() {
            digests.extend(&raw.chunk_digests);
        } else {
            self.get_rows()?.1.iter().try_for_each(|layer| layer.list_pieces().map(drop))?;
            digests.extend(self.list_row_nodes().map(|node| node.digest));
        }
        Ok(remove_repetitions(digests))
    }
}

fn remove_repetitions(mut digests: Vec<Digest>) -> Vec<Digest> {
    let mut seen = BTreeSet::new();
    digests.retain(|digest| seen.insert(*digest));
    digests
}
