//! What a shard remembers of the runs of `append --idempotency-prefix`, beyond their keys.

use serde::{Deserialize, Serialize};

use crate::AppId;

/// Names the runs that have the same prefix and the same first record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportRef {
    pub app: AppId,
    /// The workload of the first record. Its shard remembers the import.
    pub key: String,
    /// The hash of the prefix and the first record.
    pub id: u64,
}

/// The default describes an import that has saved nothing, or that the shard has forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportStatus {
    /// Whether the first run began before the lifetime of idempotency keys.
    pub is_expired: bool,
    /// The hash of all records of the latest run, if that read a file.
    pub file_hash: Option<u64>,
}
