//! The configuration of a log node's archive.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The age at which a segment moves to the archive, unless another is configured.
pub const DEFAULT_ARCHIVE_AFTER: Duration = Duration::from_secs(24 * 60 * 60);

/// S3 credentials come from `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY` only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// `s3://BUCKET/PREFIX` or `file:///DIRECTORY`.
    pub url: String,
    /// The URL of an S3-compatible server other than AWS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The age at which a segment moves to the archive. [`DEFAULT_ARCHIVE_AFTER`] if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_seconds: Option<u64>,
}
