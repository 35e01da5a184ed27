//! Evidence: the part of some versions that answers given reads, and that their digests verify.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Digest,
    codec::{decode_value, encode_value},
};
use tailfold_rows::{hash_key, map_in_parallel};

use crate::{
    Table, TableError, TableStore,
    format::{BlobKind, TARGET_BLOB_BYTES, encode_chunk},
    node::{Content, Node},
    proof::{Proof, ProofNode, prune_trie},
};

#[derive(Serialize, Deserialize)]
struct Evidence {
    manifests: Vec<Bytes>,
    /// The indexes and the chunks.
    children: Vec<Bytes>,
    /// The digest of each piece, and its pruned trie.
    proofs: Vec<(Digest, Vec<ProofNode>)>,
}

/// Collects reads of any number of versions. It keeps the pieces that they used in memory.
#[derive(Default)]
pub struct EvidenceBuilder {
    manifests: BTreeMap<Digest, Bytes>,
    children: BTreeMap<Digest, Bytes>,
    /// Each piece, and the hashes of the keys that were searched in it.
    pieces: BTreeMap<Digest, (Arc<Node>, BTreeSet<u64>)>,
}

fn add_blob(blobs: &mut BTreeMap<Digest, Bytes>, node: &Node) {
    if let Some(Content::Rows { blob, .. } | Content::Index { blob, .. }) = node.content.get() {
        blobs.entry(node.digest).or_insert_with(|| blob.clone());
    }
}

impl EvidenceBuilder {
    /// Adds the value of `key`, or its absence. The evidence has no other entry of the piece.
    pub fn add_lookup(&mut self, table: &Table, key: &[u8]) -> Result<(), TableError> {
        let mut path = Vec::new();
        table.search_layers(key, |layer, link| path.push((layer, link)))?;
        path.iter().try_for_each(|(_, link)| link.get_piece().map(drop))?;
        add_blob(&mut self.manifests, &table.0);
        for (layer, link) in path {
            layer.find_index().into_iter().for_each(|node| add_blob(&mut self.children, node));
            let entry = self.pieces.entry(link.node.digest);
            entry.or_insert_with(|| (link.node.clone(), BTreeSet::new())).1.insert(hash_key(key));
        }
        Ok(())
    }

    /// Adds a whole raw table.
    pub fn add_raw(&mut self, table: &Table) -> Result<(), TableError> {
        let raw = table.get_raw()?;
        for (digest, part) in
            raw.chunk_digests.iter().zip(raw.get_bytes()?.chunks(TARGET_BLOB_BYTES))
        {
            self.children.entry(*digest).or_insert_with(|| encode_chunk(part).into());
        }
        self.manifests.insert(table.get_version(), raw.blob.clone());
        Ok(())
    }

    /// Hashes every entry of each piece that was searched.
    pub fn encode(&self) -> Result<Vec<u8>, TableError> {
        let proofs =
            map_in_parallel(&Vec::from_iter(self.pieces.values()), |(node, key_hashes)| {
                let Content::Piece(piece) = node.get_content()? else {
                    return Err(TableError::Missing(node.digest));
                };
                Ok((node.digest, prune_trie(piece, &Vec::from_iter(key_hashes.iter().copied()))))
            });
        Ok(encode_value(&Evidence {
            manifests: self.manifests.values().cloned().collect(),
            children: self.children.values().cloned().collect(),
            proofs: proofs.into_iter().collect::<Result<_, _>>()?,
        }))
    }
}

impl TableStore {
    /// Returns a store whose tables give the answers that `encoded` proves for their versions. A read
    /// that it does not cover is [`TableError::Missing`].
    pub fn from_evidence(encoded: &[u8]) -> Result<Self, TableError> {
        let reason = "it is not in the format of evidence";
        let Evidence { manifests, children, proofs } = decode_value(encoded)
            .map_err(|_| TableError::Damaged { digest: Digest::from_content(encoded), reason })?;
        let store = Self::default();
        manifests.iter().for_each(|blob| store.pin_version(Digest::from_content(blob)));
        for blob in manifests.into_iter().chain(children) {
            store.insert(Digest::from_content(&blob), blob)?;
        }
        for (digest, nodes) in proofs {
            let (proof, trie_root) = Proof::decode(&mut nodes.into_iter(), 0)
                .ok_or(TableError::Damaged { digest, reason })?;
            let node = store.open_node(BlobKind::Piece, digest);
            node.content.get_or_init(|| Content::Proof { proof, trie_root });
        }
        Ok(store)
    }
}
