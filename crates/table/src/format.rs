//! The stored form of manifests and indexes. Every blob starts with its [`BlobKind`].

use serde::{Deserialize, Serialize};
use tailfold_protocol::{Digest, codec::encode_into};

use crate::Schema;

/// The size of a raw table's chunks, and the most that a layer's pieces have on average.
pub const TARGET_BLOB_BYTES: usize = 4 << 20;
pub const MAX_BLOB_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlobKind {
    Manifest = 1,
    /// A `Vec<PieceReference>` whose length is a power of 2. A key hash's first bits select the piece.
    Index = 2,
    Piece = 3,
    /// A part of a raw table.
    Chunk = 4,
}

impl BlobKind {
    pub const ALL: [Self; 4] = [Self::Manifest, Self::Index, Self::Piece, Self::Chunk];

    pub fn encode_blob(self, value: &impl Serialize) -> Vec<u8> {
        let mut blob = vec![self as u8];
        encode_into(value, &mut blob);
        blob
    }
}

pub fn encode_chunk(bytes: &[u8]) -> Vec<u8> {
    [&[BlobKind::Chunk as u8], bytes].concat()
}

#[derive(Serialize, Deserialize)]
pub enum Manifest {
    /// The first layer that has a key decides its value.
    Rows {
        schema: Schema,
        layers: Vec<LayerReference>,
    },
    Raw {
        size_bytes: u64,
        chunks: Vec<Digest>,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LayerReference {
    /// Includes deletions.
    pub entry_count: u64,
    /// Of its pieces.
    pub size_bytes: u64,
    pub root: LayerRoot,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum LayerRoot {
    Piece(PieceReference),
    Index(Digest),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PieceReference {
    pub digest: Digest,
    /// The root of the Merkle trie of the piece's entries, against which evidence is verified.
    pub trie_root: Digest,
}

/// Returns the index of the piece for `key_hash`, among `piece_count`, which is a power of 2.
#[inline]
pub fn select_piece(key_hash: u64, piece_count: usize) -> usize {
    ((u128::from(key_hash) * piece_count as u128) >> 64) as usize
}

impl LayerReference {
    /// Exceeds the number of size classes.
    pub const MAX_COUNT: usize = 16;

    /// Keeps the sums of a manifest's counts far from an overflow.
    pub fn is_in_range(&self) -> bool {
        self.entry_count.max(self.size_bytes) < 1 << 40
    }
}
