//! An application's latest imports. Their idempotency keys show neither that they have expired, nor
//! which of several files with one prefix used them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    InputOffset, Timestamp,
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
    started_at: Timestamp,
    /// That of the first record's workload at `started_at`.
    input_tail: InputOffset,
    file_hash: Option<u64>,
}

impl ShardState {
    pub fn get_import_status(&self, import: &ImportRef) -> ImportStatus {
        self.find_import(import).map_or_else(ImportStatus::default, |found| ImportStatus {
            is_expired: self.may_have_saved(import, &found) && found.started_at < self.key_expiry,
            file_hash: found.file_hash,
        })
    }

    pub(crate) fn record_import(&mut self, import: &ImportRef, file_hash: Option<u64>) {
        let earlier = self.find_import(import).filter(|found| self.may_have_saved(import, found));
        let (started_at, input_tail) = earlier.map_or_else(
            || (self.time, self.get_input_tail(import)),
            |earlier| (earlier.started_at, earlier.input_tail),
        );
        let imports = &mut self.get_control_mut(import.app).imports;
        imports.retain(|other| other.id != import.id);
        imports.push_back(Import { id: import.id, started_at, input_tail, file_hash });
        imports.drain(..imports.len().saturating_sub(MAX_IMPORT_COUNT));
    }

    fn find_import(&self, import: &ImportRef) -> Option<Import> {
        self.find_control(import.app)?.imports.iter().find(|other| other.id == import.id).copied()
    }

    fn may_have_saved(&self, import: &ImportRef, found: &Import) -> bool {
        self.get_input_tail(import) > found.input_tail
    }

    fn get_input_tail(&self, import: &ImportRef) -> InputOffset {
        let index = self.find_workload(import.app, &import.key);
        index.map(|index| self.workloads[index].input_tail).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
