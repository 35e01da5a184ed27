//! The replicated part of an import. journal/imported-history.md has the design.
//!
//! # Invariants
//!
//! - While an application's import is open, each of its inputs is imported, and no timer of it gets an input.
//! - A workload's timestamps never decrease, and none follows the shard time.
//! - An output or a message is imported if and only if the input at its offset is.
//! - A timer that is due by the cutover time fires before an imported input, and a later one before a live one.

mod files;
mod inputs;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    AppId, Timestamp,
    import::{FileId, ImportStatus},
};

use self::files::FileProgress;
pub(crate) use self::inputs::WorkloadImport;
use crate::state::ShardState;

/// One application's import in one shard.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ApplicationImport {
    cutover_time: Option<Timestamp>,
    record_count: u64,
    latest_original_time: Option<Timestamp>,
    /// Empty once the import is finished.
    files: BTreeMap<FileId, FileProgress>,
}

impl ShardState {
    fn starts_with_import(&self, app: AppId) -> bool {
        self.list_deployments(app).first().is_some_and(|first| first.starts_import)
    }

    fn find_cutover_time(&self, app: AppId) -> Option<Timestamp> {
        self.imports.get(&app)?.cutover_time
    }

    /// Returns whether `app` accepts only imported inputs.
    #[inline]
    pub fn is_import_open(&self, app: AppId) -> bool {
        self.starts_with_import(app) && self.find_cutover_time(app).is_none()
    }

    /// Keeps the first cutover time, because a rewound metadata group can issue another one.
    pub(crate) fn finish_import(&mut self, app: AppId, cutover_time: Timestamp) {
        let import = self.imports.entry(app).or_default();
        import.cutover_time.get_or_insert(cutover_time);
        import.files.clear();
    }

    pub(crate) fn describe_import(&self, app: AppId) -> Option<ImportStatus> {
        let describe = |import: &ApplicationImport| ImportStatus {
            cutover_time: import.cutover_time,
            record_count: import.record_count,
            latest_original_time: import.latest_original_time,
            incomplete_files: (import.files.iter())
                .filter_map(|(id, progress)| Some((*id, progress.pending_name.clone()?)))
                .collect(),
        };
        self.starts_with_import(app)
            .then(|| self.imports.get(&app).map(describe).unwrap_or_default())
    }
}
