//! The Merkle trie of a piece, and the pruned form of it that evidence carries.
//!
//! The trie branches on the bits of the key hash, until the remaining entries have the same hash. It is
//! never stored: its root is computed when the piece is built, and its other digests for an export.
//! A key is absent if its path ends at an empty subtree or at a leaf of another hash, and neither
//! reveals an entry.

use serde::{Deserialize, Serialize};
use tailfold_protocol::Digest;

use crate::piece::{Piece, Value, compute_record_bytes, find_record};

const BRANCH_KEY: &[u8; 32] = b"tailfold table trie v1: a branch";
const LEAF_KEY: &[u8; 32] = b"tailfold table trie v1: its leaf";
const EMPTY_DIGEST: Digest = Digest([0; 32]);

fn hash_branch(children: [Digest; 2]) -> Digest {
    Digest(blake3::keyed_hash(BRANCH_KEY, children.map(|child| child.0).as_flattened()).into())
}

fn hash_leaf(key_hash: u64, records_digest: Digest) -> Digest {
    let mut preimage = [0; 40];
    preimage[..8].copy_from_slice(&key_hash.to_le_bytes());
    preimage[8..].copy_from_slice(&records_digest.0);
    Digest(blake3::keyed_hash(LEAF_KEY, &preimage).into())
}

/// Returns the child of a branch at `depth` that holds `key_hash`.
fn select_child(key_hash: u64, depth: u32) -> usize {
    (key_hash << depth >> 63) as usize
}

/// One node of a pruned trie. The two subtrees of a branch follow it.
#[derive(Serialize, Deserialize)]
pub enum ProofNode {
    Empty,
    Pruned(Digest),
    Branch,
    ClosedLeaf { key_hash: u64, records_digest: Digest },
    OpenLeaf { key_hash: u64, records: serde_bytes::ByteBuf },
}

/// The records of one key hash.
struct Leaf<'a> {
    key_hash: u64,
    records: &'a [u8],
}

fn list_leaves(piece: &Piece) -> Vec<Leaf<'_>> {
    let (changes, mut remainder) = (Vec::from_iter(piece.list_changes()), piece.get_records());
    let groups = changes.chunk_by(|left, right| left.key_hash == right.key_hash);
    Vec::from_iter(groups.map(|group| {
        let records;
        (records, remainder) = remainder.split_at(group.iter().map(compute_record_bytes).sum());
        Leaf { key_hash: group[0].key_hash, records }
    }))
}

/// `items` ascend by their hash, and share its first `depth` bits.
fn split_children<T>(items: &[T], depth: u32, get_hash: impl Fn(&T) -> u64) -> [&[T]; 2] {
    items.split_at(items.partition_point(|item| select_child(get_hash(item), depth) == 0)).into()
}

fn hash_subtree(leaves: &[Leaf<'_>], depth: u32) -> Digest {
    match leaves {
        [] => EMPTY_DIGEST,
        [leaf] => hash_leaf(leaf.key_hash, Digest::from_content(leaf.records)),
        _ => hash_branch(
            split_children(leaves, depth, |leaf| leaf.key_hash)
                .map(|leaves| hash_subtree(leaves, depth + 1)),
        ),
    }
}

pub fn compute_trie_root(piece: &Piece) -> Digest {
    hash_subtree(&list_leaves(piece), 0)
}

fn prune_subtree(leaves: &[Leaf<'_>], key_hashes: &[u64], depth: u32, nodes: &mut Vec<ProofNode>) {
    match *leaves {
        [] => nodes.push(ProofNode::Empty),
        _ if key_hashes.is_empty() => nodes.push(ProofNode::Pruned(hash_subtree(leaves, depth))),
        [Leaf { key_hash, records }] => nodes.push(match key_hashes.contains(&key_hash) {
            true => ProofNode::OpenLeaf { key_hash, records: records.to_vec().into() },
            false => {
                ProofNode::ClosedLeaf { key_hash, records_digest: Digest::from_content(records) }
            }
        }),
        _ => {
            nodes.push(ProofNode::Branch);
            let children = split_children(leaves, depth, |leaf| leaf.key_hash);
            for (leaves, hashes) in
                children.iter().zip(split_children(key_hashes, depth, |hash| *hash))
            {
                prune_subtree(leaves, hashes, depth + 1, nodes);
            }
        }
    }
}

/// Returns the part of the trie that decides the keys with `key_hashes`, which ascend.
pub fn prune_trie(piece: &Piece, key_hashes: &[u64]) -> Vec<ProofNode> {
    let mut nodes = Vec::new();
    prune_subtree(&list_leaves(piece), key_hashes, 0, &mut nodes);
    nodes
}

/// A decoded pruned trie.
pub enum Proof {
    Branch(Box<[Proof; 2]>),
    End(ProofNode),
}

impl Proof {
    /// Consumes one subtree of `nodes`, and also returns its digest.
    pub fn decode(
        nodes: &mut impl Iterator<Item = ProofNode>,
        depth: u32,
    ) -> Option<(Self, Digest)> {
        let node = nodes.next()?;
        let digest = match &node {
            ProofNode::Branch if depth >= u64::BITS => return None,
            ProofNode::Branch => {
                let (left, right) =
                    (Self::decode(nodes, depth + 1)?, Self::decode(nodes, depth + 1)?);
                let digest = hash_branch([left.1, right.1]);
                return Some((Self::Branch(Box::new([left.0, right.0])), digest));
            }
            ProofNode::Empty => EMPTY_DIGEST,
            ProofNode::Pruned(digest) => *digest,
            ProofNode::ClosedLeaf { key_hash, records_digest } => {
                hash_leaf(*key_hash, *records_digest)
            }
            ProofNode::OpenLeaf { key_hash, records } => {
                hash_leaf(*key_hash, Digest::from_content(records))
            }
        };
        Some((Self::End(node), digest))
    }

    /// Returns what [`Piece::find_value`] would, or `None` if that part of the trie is pruned.
    pub fn find_value(&self, key_hash: u64, key: &[u8]) -> Option<Option<Value<'_>>> {
        let (mut proof, mut depth) = (self, 0);
        while let Self::Branch(children) = proof {
            (proof, depth) = (&children[select_child(key_hash, depth)], depth + 1);
        }
        match proof {
            Self::End(ProofNode::Empty) => Some(None),
            Self::End(ProofNode::ClosedLeaf { key_hash: other, .. }) if *other != key_hash => {
                Some(None)
            }
            Self::End(ProofNode::OpenLeaf { records, .. }) => Some(find_record(records, key)),
            _ => None,
        }
    }
}
