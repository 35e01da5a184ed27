//! The configuration of a log node's archive.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The age at which a segment moves to the archive, unless another is configured.
pub const DEFAULT_ARCHIVE_AFTER: Duration = Duration::from_secs(24 * 60 * 60);
/// How far back a restore can go, unless another period is configured or the audit horizon is shorter.
pub const DEFAULT_RESTORE_WINDOW: Duration = Duration::from_hours(7 * 24);

/// S3 credentials come from the environment, or from the instance role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// `s3://BUCKET/PREFIX` or `file:///DIRECTORY`.
    pub url: String,
    /// The URL of an S3-compatible server other than AWS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The id or the ARN of the KMS key with which S3 encrypts new objects. The bucket's default
    /// encryption applies if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kms_key_id: Option<String>,
    /// The age at which a segment moves to the archive. [`DEFAULT_ARCHIVE_AFTER`] if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_seconds: Option<u64>,
    /// How far back a restore can go. [`DEFAULT_RESTORE_WINDOW`] if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore_window_seconds: Option<u64>,
    /// Without credentials in the environment, asks the instance metadata service for them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub instance_role: bool,
}
