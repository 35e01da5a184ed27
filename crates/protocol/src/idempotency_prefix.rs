//! What a shard remembers of the runs of `append --idempotency-prefix`, beyond their keys.

use serde::{Deserialize, Serialize};

use crate::AppId;

/// For each application in each shard. Every checkpoint holds them.
pub const MAX_PREFIX_COUNT: usize = 32_768;

/// Names a prefix usage: one sequence of records, which runs can repeat and extend.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrefixRef {
    pub app: AppId,
    /// A workload key, or a prefix of one, to which the caller may append. Its shard remembers the prefix usage.
    pub key: String,
    pub id: u64,
}

/// The default describes a prefix usage that the shard does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixStatus {
    /// Whether the first run began before the lifetime of idempotency keys.
    pub is_expired: bool,
    /// The hash of the records that runs may have sent. Release 0.4 recorded none for a pipe.
    pub file_hash: Option<u64>,
    /// The number of those records, if they were recorded in format version 5.
    #[serde(default, with = "crate::version::optional_since_v5")]
    pub record_count: Option<u64>,
}

/// Makes the update of a prefix usage conditional.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PrefixExtension {
    /// The update has no effect unless the prefix usage has this `file_hash`.
    pub expected_hash: Option<u64>,
    pub record_count: u64,
}
