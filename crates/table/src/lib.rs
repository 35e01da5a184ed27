//! The immutable format of shared tables, without I/O. docs/internals/table-format.md explains it.
//!
//! A version is a tree of blobs, and the digest of its root, the manifest, is its name. A
//! [`TableStore`] holds each blob once for all versions. A read that needs an absent blob returns
//! [`TableError::Missing`], and succeeds after the caller has inserted that blob.
//!
//! # Invariants
//!
//! - The same rows give the same version, whatever their order and the number of threads.
//! - A read returns the version's own value or an error, whatever bytes were inserted.

mod build;
mod evidence;
mod format;
mod node;
mod piece;
mod proof;
mod sets;
mod store;
mod table;

use tailfold_protocol::Digest;
pub use tailfold_rows::{
    ColumnType, MAX_FILE_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, RowError, RowSet, Schema,
    has_row_extension,
};

pub use crate::{
    build::{Blob, NewVersion, build_raw, build_rows},
    evidence::EvidenceBuilder,
    sets::{OpenSet, TableSets, TableView},
    store::TableStore,
    table::{Summary, Table},
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    /// Insert this blob, and repeat the call.
    #[error("the table's blob {0} is not loaded")]
    Missing(Digest),
    #[error("the table's blob {digest} is damaged: {reason}")]
    Damaged { digest: Digest, reason: &'static str },
    #[error("the table {}", if *is_raw { "is raw, so it has no rows" } else { "has rows, so it is not raw" })]
    WrongKind { is_raw: bool },
    #[error("the {name} is too large: size_bytes={size_bytes}, limit_bytes={limit_bytes}")]
    TooLarge { name: &'static str, size_bytes: usize, limit_bytes: usize },
}
