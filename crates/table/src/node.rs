//! A blob in memory. A parent's node owns the nodes of its children, which start without content.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tailfold_protocol::{Digest, codec::decode_value};

use crate::{
    MAX_FILE_BYTES, Schema, TableError,
    format::{BlobKind, LayerReference, LayerRoot, Manifest, PieceReference, TARGET_BLOB_BYTES},
    piece::{Piece, Value},
    proof::Proof,
};

pub struct Node {
    pub digest: Digest,
    /// Matches the [`BlobKind`] that the parent expects.
    pub content: OnceLock<Content>,
}

pub enum Content {
    Rows {
        blob: Bytes,
        schema: Schema,
        layers: Vec<Layer>,
    },
    Raw(Box<RawContent>),
    Index {
        blob: Bytes,
        pieces: Vec<PieceLink>,
    },
    Piece(Piece),
    /// Stands for a piece in a store that was made from evidence.
    Proof {
        proof: Proof,
        trie_root: Digest,
    },
    Chunk(Bytes),
}

impl Node {
    #[inline]
    pub fn get_content(&self) -> Result<&Content, TableError> {
        self.content.get().ok_or(TableError::Missing(self.digest))
    }
}

pub struct PieceLink {
    pub node: Arc<Node>,
    trie_root: Digest,
}

impl PieceLink {
    pub fn get_piece(&self) -> Result<&Piece, TableError> {
        match self.node.get_content()? {
            Content::Piece(piece) => Ok(piece),
            _ => Err(TableError::Missing(self.node.digest)),
        }
    }

    #[inline]
    pub fn find_value(&self, key_hash: u64, key: &[u8]) -> Result<Option<Value<'_>>, TableError> {
        let digest = &self.node.digest;
        match self.node.get_content()? {
            Content::Piece(piece) => Ok(piece.find_value(key_hash, key)),
            Content::Proof { proof, trie_root } if *trie_root == self.trie_root => {
                proof.find_value(key_hash, key).ok_or(TableError::Missing(*digest))
            }
            _ => Err(TableError::Damaged {
                digest: *digest,
                reason: "its evidence has another root",
            }),
        }
    }
}

enum LayerLink {
    Piece(PieceLink),
    Index(Arc<Node>),
}

pub struct Layer {
    pub reference: LayerReference,
    link: LayerLink,
}

impl Layer {
    pub fn find_index(&self) -> Option<&Node> {
        match &self.link {
            LayerLink::Piece(_) => None,
            LayerLink::Index(node) => Some(node),
        }
    }

    #[inline]
    pub fn list_pieces(&self) -> Result<&[PieceLink], TableError> {
        match &self.link {
            LayerLink::Piece(piece) => Ok(std::slice::from_ref(piece)),
            LayerLink::Index(node) => match node.get_content()? {
                Content::Index { pieces, .. } => Ok(pieces),
                _ => unreachable!("an index node has the content of an index"),
            },
        }
    }
}

pub struct RawContent {
    pub blob: Bytes,
    pub size_bytes: u64,
    pub chunk_digests: Vec<Digest>,
    /// Emptied when `bytes` is set, so that the memory holds one copy.
    chunks: Mutex<Vec<Arc<Node>>>,
    bytes: OnceLock<Box<[u8]>>,
}

impl RawContent {
    pub fn list_missing(&self) -> Vec<Digest> {
        let chunks = self.chunks.lock();
        chunks.iter().filter(|node| node.content.get().is_none()).map(|node| node.digest).collect()
    }

    /// The first call after the last chunk's insertion concatenates the chunks.
    pub fn get_bytes(&self) -> Result<&[u8], TableError> {
        if let Some(bytes) = self.bytes.get() {
            return Ok(bytes);
        }
        let mut chunks = self.chunks.lock();
        let mut parts = Vec::new();
        for (index, node) in chunks.iter().enumerate() {
            let size_bytes =
                TARGET_BLOB_BYTES.min(self.size_bytes as usize - index * TARGET_BLOB_BYTES);
            match node.get_content()? {
                Content::Chunk(part) if part.len() == size_bytes => parts.push(&part[..]),
                _ => {
                    let reason = "its size differs from the manifest's";
                    return Err(TableError::Damaged { digest: node.digest, reason });
                }
            }
        }
        let bytes = self.bytes.get_or_init(|| parts.concat().into());
        chunks.clear();
        Ok(bytes)
    }
}

impl Content {
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Rows { blob, .. } | Self::Index { blob, .. } | Self::Chunk(blob) => blob.len(),
            Self::Raw(raw) => raw.blob.len() + raw.bytes.get().map_or(0, |bytes| bytes.len()),
            Self::Piece(piece) => piece.get_blob().len(),
            Self::Proof { .. } => 0,
        }
    }

    /// Returns `None` unless `blob` is a valid one of `kind`. `open_node` returns a child's node.
    pub fn decode(
        kind: BlobKind,
        blob: Bytes,
        open_node: impl Fn(BlobKind, Digest) -> Arc<Node>,
    ) -> Option<Self> {
        let body = blob.strip_prefix(&[kind as u8])?;
        let link_piece = |PieceReference { digest, trie_root }| PieceLink {
            node: open_node(BlobKind::Piece, digest),
            trie_root,
        };
        let link_layer = |reference: LayerReference| {
            let link = match reference.root {
                LayerRoot::Piece(piece) => LayerLink::Piece(link_piece(piece)),
                LayerRoot::Index(digest) => LayerLink::Index(open_node(BlobKind::Index, digest)),
            };
            Layer { reference, link }
        };
        match kind {
            BlobKind::Manifest => match decode_value(body).ok()? {
                Manifest::Rows { schema, layers } => {
                    let is_valid = layers.iter().all(LayerReference::is_in_range)
                        && (1..=LayerReference::MAX_COUNT).contains(&layers.len());
                    let layers = is_valid.then(|| layers.into_iter().map(link_layer).collect())?;
                    Some(Self::Rows { blob, schema, layers })
                }
                Manifest::Raw { size_bytes, chunks: chunk_digests } => {
                    let is_valid = size_bytes <= MAX_FILE_BYTES as u64
                        && (size_bytes as usize).div_ceil(TARGET_BLOB_BYTES) == chunk_digests.len();
                    let nodes =
                        chunk_digests.iter().map(|digest| open_node(BlobKind::Chunk, *digest));
                    let (chunks, bytes) =
                        (Mutex::new(is_valid.then(|| nodes.collect())?), OnceLock::new());
                    Some(Self::Raw(Box::new(RawContent {
                        blob,
                        size_bytes,
                        chunk_digests,
                        chunks,
                        bytes,
                    })))
                }
            },
            BlobKind::Index => {
                let references: Vec<PieceReference> = decode_value(body).ok()?;
                let pieces: Vec<_> = references.into_iter().map(link_piece).collect();
                pieces.len().is_power_of_two().then_some(Self::Index { blob, pieces })
            }
            BlobKind::Piece => Piece::decode(blob).map(Self::Piece),
            BlobKind::Chunk => Some(Self::Chunk(blob.slice(1..))),
        }
    }
}
