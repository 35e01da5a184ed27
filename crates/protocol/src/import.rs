//! The import of another system's history with its original times. See journal/imported-history.md.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AppId, Error, Timestamp, define_batch};

/// For each application in each shard. Every checkpoint holds them until the import is finished.
pub const MAX_FILE_COUNT: usize = 32_768;
pub const MAX_FILE_NAME_BYTES: usize = 256;

/// The hash of the data of a file's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId(pub u64);

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for FileId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        u64::from_str_radix(text, 16).map(Self).map_err(|_| {
            Error::InvalidRequest(format!(
                "invalid file id {text:?}: expected the 16 hexadecimal digits that `tailfold status` shows"
            ))
        })
    }
}

/// One file, as one shard knows it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ImportFile {
    pub id: FileId,
    /// The hash of the records' keys and times, which depend on the options of a run.
    pub fields_hash: u64,
    /// The number of its records that belong to the shard.
    pub record_count: u64,
    /// For messages only.
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportRecord<'a> {
    pub key: &'a str,
    pub original_time: Timestamp,
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

define_batch!(ImportBatch of ImportRecord);

/// One of a workload's records at its first time in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstRecord<'a> {
    pub key: &'a str,
    pub original_time: Timestamp,
    /// From [`crate::records::hash_payload`].
    pub payload_hash: u64,
}

define_batch!(FirstRecordBatch of FirstRecord);

/// Every action is idempotent, and is refused unless the import of `app` is open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportRequest {
    pub app: AppId,
    pub file: ImportFile,
    pub action: ImportAction,
    /// The leader replaces it, unless a gateway sent the request.
    pub author: Option<crate::author::Author>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ImportAction {
    /// Changes nothing. Reports the first of these records that cannot follow its workload's inputs.
    Check(FirstRecordBatch),
    /// Registers the file, and saves those of `records` that are new. `start_index` is the index of the first
    /// one among the file's records in the shard.
    Save { start_index: u64, records: ImportBatch },
    /// Lets other files and the end of the import proceed without the rest of the file. Uses only its id.
    Abandon,
}

impl ImportRequest {
    pub fn get_size_bytes(&self) -> usize {
        self.file.name.len()
            + match &self.action {
                ImportAction::Check(records) => records.get_size_bytes(),
                ImportAction::Save { records, .. } => records.get_size_bytes(),
                ImportAction::Abandon => 0,
            }
    }

    /// Returns the records that the request can save.
    pub fn list_records(&self) -> impl Iterator<Item = ImportRecord<'_>> {
        let records = match &self.action {
            ImportAction::Save { records, .. } => Some(records),
            ImportAction::Check(_) | ImportAction::Abandon => None,
        };
        records.into_iter().flat_map(|records| records.iter().map_while(Result::ok))
    }
}

/// The result of an [`ImportRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReceipt {
    /// The number of the file's records that the shard has saved. `None` if the file is not registered.
    pub saved_count: Option<u64>,
    pub shard_time: Timestamp,
    /// The index of the request's first refused record, and the reason. No later one is saved.
    pub refusal: Option<(u32, String)>,
}

/// The import of one application, in one shard or in all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportStatus {
    /// `None` while the import is open.
    pub cutover_time: Option<Timestamp>,
    pub record_count: u64,
    pub latest_original_time: Option<Timestamp>,
    /// The names of the files that are neither complete nor abandoned.
    pub incomplete_files: BTreeMap<FileId, String>,
}

impl ImportStatus {
    pub fn add_shard(&mut self, shard: &Self) {
        self.cutover_time = self.cutover_time.min(shard.cutover_time);
        self.record_count += shard.record_count;
        self.latest_original_time = self.latest_original_time.max(shard.latest_original_time);
        self.incomplete_files.extend(shard.incomplete_files.clone());
    }
}
