//! Legal holds, which keep history past the audit horizon. journal/legal-holds.md has the design.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AppId, Digest, OutputSequence, Timestamp};

/// Keeps the history of the workload `key`, or of every present and future one of `app`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegalHold {
    pub app: AppId,
    pub key: Option<String>,
    /// Identifies the hold among those with the same `app` and `key`.
    pub reason: String,
    pub added_at: Timestamp,
    /// Whether another hold has had the same `app` and `key`. A removal must then name `reason`.
    pub is_shared: bool,
}

/// The part of the cluster map that has the holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegalHolds {
    /// The time of the last change, in the metadata group.
    pub changed_at: Timestamp,
    /// Oldest first. A client's map has only those whose workloads its token may audit.
    pub holds: Vec<LegalHold>,
    /// Set in a restored cluster, which trims nothing until an operator confirms `holds`.
    pub needs_confirmation: bool,
}

/// The start of the audit horizon at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStart {
    pub time: Timestamp,
    /// The first output that had not expired.
    pub sequence: OutputSequence,
}

/// From when a shard keeps the held history. A workload's start never changes while it is held.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldStarts {
    pub applications: BTreeMap<AppId, ApplicationHolds>,
    /// The shard time at which a workload last ceased to be held.
    pub released_at: Timestamp,
}

/// The part of [`HoldStarts`] for one application.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApplicationHolds {
    /// For the workloads that `keys` lacks.
    pub start: Option<HistoryStart>,
    pub keys: BTreeMap<KeyHash, HistoryStart>,
}

impl HoldStarts {
    /// `hash_key` is called only if `app` has holds on single workloads.
    pub fn find_start(
        &self,
        app: AppId,
        hash_key: impl FnOnce() -> KeyHash,
    ) -> Option<HistoryStart> {
        let holds = self.applications.get(&app)?;
        let own = (!holds.keys.is_empty()).then(|| holds.keys.get(&hash_key())).flatten();
        own.copied().or(holds.start)
    }
}

/// Identifies a workload in what outlasts its history. This is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyHash([u8; 16]);

impl KeyHash {
    /// The length of the `Display` form.
    pub const TEXT_BYTES: usize = 33;

    pub fn from_key(app: AppId, key: &str) -> Self {
        let Digest(hash) = Digest::from_content(&[&app.0.to_le_bytes(), key.as_bytes()].concat());
        Self(*hash.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl FromStr for KeyHash {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let number = u128::from_str_radix(text.strip_prefix('#').ok_or(())?, 16).map_err(drop)?;
        Ok(Self(number.to_be_bytes()))
    }
}

impl fmt::Display for KeyHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{:032x}", u128::from_be_bytes(self.0))
    }
}
