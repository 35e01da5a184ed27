//! An application's latest imports. Their idempotency keys show neither that they have expired, nor
//! which of several files with one prefix used them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Timestamp,
    import::{ImportRef, ImportStatus},
};

use crate::state::ShardState;

/// For each application. Every checkpoint holds them.
const MAX_IMPORT_COUNT: usize = 1024;

/// In the order of their latest runs.
pub(super) type Imports = VecDeque<Import>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Import {
    id: u64,
    /// That of the first run, which may have saved records in any shard.
    started_at: Timestamp,
    file_hash: Option<u64>,
}

impl ShardState {
    pub fn get_import_status(&self, import: &ImportRef) -> ImportStatus {
        self.find_import(import).map_or_else(ImportStatus::default, |found| ImportStatus {
            is_expired: found.started_at < self.key_expiry,
            file_hash: found.file_hash,
        })
    }

    pub(crate) fn record_import(&mut self, import: &ImportRef, file_hash: Option<u64>) {
        let started_at = self.find_import(import).map_or(self.time, |earlier| earlier.started_at);
        let imports = &mut self.get_control_mut(import.app).imports;
        imports.retain(|other| other.id != import.id);
        imports.push_back(Import { id: import.id, started_at, file_hash });
        imports.drain(..imports.len().saturating_sub(MAX_IMPORT_COUNT));
    }

    fn find_import(&self, import: &ImportRef) -> Option<Import> {
        self.find_control(import.app)?.imports.iter().find(|other| other.id == import.id).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_expires_although_its_first_record_was_not_saved() {
        let mut state = ShardState::default();
        let import = ImportRef { app: Default::default(), key: "key".into(), id: 1 };
        state.record_import(&import, None);
        assert!(!state.get_import_status(&import).is_expired);
        (state.time, state.key_expiry) = (Timestamp(2), Timestamp(1));
        state.record_import(&import, None);
        assert!(state.get_import_status(&import).is_expired);
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the first import is forgotten")]
    fn remembers_an_import_after_many_later_ones() {
        let mut state = ShardState::default();
        let build_import = |id| ImportRef { app: Default::default(), key: "key".into(), id };
        (0..=MAX_IMPORT_COUNT as u64).for_each(|id| state.record_import(&build_import(id), None));
        assert!(state.find_import(&build_import(0)).is_some(), "the first import is forgotten");
    }
}
