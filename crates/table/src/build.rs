//! Creates versions: from rows, from bytes, and from another version and some changes.

use std::{collections::BTreeSet, ops::RangeInclusive};

use bytes::Bytes;
use tailfold_protocol::Digest;
use tailfold_rows::{Change, map_in_parallel};

use crate::{
    MAX_FILE_BYTES, RowSet, Table, TableError,
    format::{
        BlobKind, LayerReference, LayerRoot, MAX_BLOB_BYTES, Manifest, PieceReference,
        TARGET_BLOB_BYTES, encode_chunk, select_piece,
    },
    node::Layer,
    piece::{ENTRY_OVERHEAD_BYTES, Piece},
    proof::compute_trie_root,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blob {
    pub digest: Digest,
    pub content: Bytes,
}

impl Blob {
    fn new(content: impl Into<Bytes>) -> Self {
        let content = content.into();
        Self { digest: Digest::from_content(&content), content }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewVersion {
    pub digest: Digest,
    /// The blobs that were created, parents first. The first is the manifest.
    pub blobs: Vec<Blob>,
}

fn check_size(name: &'static str, size_bytes: usize, limit_bytes: usize) -> Result<(), TableError> {
    match size_bytes <= limit_bytes {
        true => Ok(()),
        false => Err(TableError::TooLarge { name, size_bytes, limit_bytes }),
    }
}

impl NewVersion {
    fn new(manifest: &Manifest, mut blobs: Vec<Blob>) -> Result<Self, TableError> {
        blobs.insert(0, Blob::new(BlobKind::Manifest.encode_blob(manifest)));
        let mut seen = BTreeSet::new();
        blobs.retain(|blob| seen.insert(blob.digest));
        for blob in &blobs {
            check_size("table's largest blob", blob.content.len(), MAX_BLOB_BYTES)?;
        }
        Ok(Self { digest: blobs[0].digest, blobs })
    }
}

pub fn build_raw(bytes: &[u8]) -> Result<NewVersion, TableError> {
    check_size("raw table", bytes.len(), MAX_FILE_BYTES)?;
    let parts: Vec<_> = bytes.chunks(TARGET_BLOB_BYTES).collect();
    let blobs = map_in_parallel(&parts, |part| Blob::new(encode_chunk(part)));
    let chunks = blobs.iter().map(|blob| blob.digest).collect();
    NewVersion::new(&Manifest::Raw { size_bytes: bytes.len() as u64, chunks }, blobs)
}

/// Ignores the deletions in `rows`.
pub fn build_rows(rows: &RowSet) -> Result<NewVersion, TableError> {
    let (layer, blobs) = merge_layers(rows, &[], true)?;
    NewVersion::new(
        &Manifest::Rows { schema: rows.get_schema().clone(), layers: vec![layer] },
        blobs,
    )
}

fn estimate_layer_bytes(rows: &RowSet) -> u64 {
    (rows.get_size_bytes() + rows.get_count() * ENTRY_OVERHEAD_BYTES) as u64
}

/// The classes end at 2 KiB, 16 KiB, 128 KiB and so on. A version has at most one layer of each, so a
/// change is rewritten about four times in each class.
fn compute_size_class(size_bytes: u64) -> u32 {
    (size_bytes >> 8).max(1).ilog(8)
}

impl Table {
    /// Returns the version that has `changes` as well. It reads the manifest and the layers that it
    /// merges with the changes, which is usually one small piece.
    pub fn update(&self, changes: &RowSet) -> Result<NewVersion, TableError> {
        let (schema, layers) = self.get_rows()?;
        let mut size_bytes = estimate_layer_bytes(changes);
        let is_merged = |layer: &&Layer| {
            let is_small =
                compute_size_class(layer.reference.size_bytes) <= compute_size_class(size_bytes);
            size_bytes += layer.reference.size_bytes;
            is_small
        };
        let (merged, kept) = layers.split_at(layers.iter().take_while(is_merged).count());
        let (layer, blobs) = merge_layers(changes, merged, kept.is_empty())?;
        let layers = [layer].into_iter().chain(kept.iter().map(|layer| layer.reference)).collect();
        let mut schema = schema.clone();
        for (name, column_type) in &changes.get_schema().column_types {
            schema.column_types.entry(name.clone()).or_insert(*column_type);
        }
        NewVersion::new(&Manifest::Rows { schema, layers }, blobs)
    }
}

/// Returns the newest change of each key with a hash in `hashes`. Each layer is a list of its pieces.
fn merge_range<'a>(
    rows: &'a RowSet,
    layers: &[Vec<&'a Piece>],
    hashes: RangeInclusive<u64>,
) -> Vec<Change<'a>> {
    let mut changes: Vec<_> = rows.list_range(hashes.clone()).collect();
    for pieces in layers {
        let [first, last] =
            [hashes.start(), hashes.end()].map(|hash| select_piece(*hash, pieces.len()));
        let older = pieces[first..=last].iter().flat_map(|piece| piece.list_changes());
        changes.extend(older.filter(|change| hashes.contains(&change.key_hash)));
    }
    // The sort is stable, so the newest change of a key stays first.
    changes.sort_by_key(|change| (change.key_hash, change.key));
    changes.dedup_by_key(|change| (change.key_hash, change.key));
    changes
}

/// Encodes `rows` and the older `layers` as one layer. The oldest layer needs no deletions.
fn merge_layers(
    rows: &RowSet,
    layers: &[Layer],
    is_oldest: bool,
) -> Result<(LayerReference, Vec<Blob>), TableError> {
    let old_pieces = (layers.iter())
        .map(|layer| layer.list_pieces()?.iter().map(|link| link.get_piece()).collect())
        .collect::<Result<Vec<Vec<_>>, _>>()?;
    let old_bytes: usize = old_pieces.iter().flatten().map(|piece| piece.get_records().len()).sum();
    let size_bytes = estimate_layer_bytes(rows) as usize + old_bytes;
    let prefix_bits = size_bytes.div_ceil(TARGET_BLOB_BYTES).next_power_of_two().ilog2();
    let hash_mask = u64::MAX >> prefix_bits;
    let starts: Vec<_> = (0..1 << prefix_bits)
        .map(|index: u64| index.wrapping_mul(hash_mask.wrapping_add(1)))
        .collect();
    let pieces = map_in_parallel(&starts, |&start| {
        let mut changes = merge_range(rows, &old_pieces, start..=start | hash_mask);
        changes.retain(|change| change.value.is_some() || !is_oldest);
        let piece = Piece::new(&changes, prefix_bits as u8);
        let (trie_root, blob) = (compute_trie_root(&piece), Blob::new(piece.get_blob().clone()));
        (changes.len() as u64, PieceReference { digest: blob.digest, trie_root }, blob)
    });
    let (counts, references, mut blobs): (Vec<_>, Vec<_>, Vec<_>) = pieces.into_iter().collect();
    let size_bytes = blobs.iter().map(|blob| blob.content.len() as u64).sum();
    let root = match references[..] {
        [reference] => LayerRoot::Piece(reference),
        _ => {
            blobs.insert(0, Blob::new(BlobKind::Index.encode_blob(&references)));
            LayerRoot::Index(blobs[0].digest)
        }
    };
    Ok((LayerReference { entry_count: counts.iter().sum(), size_bytes, root }, blobs))
}
