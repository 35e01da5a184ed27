//! Reports an application's import.

use serde::Serialize;
use tailfold_protocol::import::ImportStatus;
use utoipa::ToSchema;

/// The history that an application has taken from another system.
#[derive(Debug, Serialize, ToSchema)]
pub struct ImportReport {
    /// Null while the import is open.
    pub cutover_time: Option<String>,
    pub record_count: u64,
    /// The time of the latest record.
    pub latest_time: Option<String>,
    /// The files whose import is running or was interrupted.
    pub incomplete_files: Vec<IncompleteFile>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct IncompleteFile {
    pub file: String,
    pub file_id: String,
}

impl From<ImportStatus> for ImportReport {
    fn from(status: ImportStatus) -> Self {
        let files = status.incomplete_files.into_iter();
        Self {
            cutover_time: status.cutover_time.map(|time| time.to_string()),
            record_count: status.record_count,
            latest_time: status.latest_original_time.map(|time| time.to_string()),
            incomplete_files: files
                .map(|(id, file)| IncompleteFile { file, file_id: id.to_string() })
                .collect(),
        }
    }
}

impl ImportReport {
    /// Returns one sentence about the import of `app`, and one for each incomplete file.
    pub fn format_summary(&self, app: &str) -> String {
        let record_count = self.record_count;
        let summary = match &self.cutover_time {
            Some(time) => format!(
                "{app} is live, after {record_count} imported records and the cutover at {time}."
            ),
            None => format!(
                "{app} has imported {record_count} records, and takes live inputs after `tailfold import {app} --finish`."
            ),
        };
        self.incomplete_files.iter().fold(summary, |text, IncompleteFile { file, file_id }| {
            format!("{text} {file:?} (id {file_id}) is incomplete.")
        })
    }
}
