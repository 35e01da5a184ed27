//! Recent answers. A workload is a pure fold, so an answer holds until its next input.

use std::mem;

use bytes::Bytes;
use foldhash::HashMap;
use tailfold_protocol::{InputOffset, WorkloadIndex, live_query::QueryOutcome};

const MAX_TABLE_BYTES: usize = 4 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 128;

type AnswerTable = HashMap<(WorkloadIndex, Bytes), (InputOffset, QueryOutcome)>;

/// When `current` is full it replaces `previous`. Neither is iterated, so their random hash seeds
/// have no visible effect.
#[derive(Default)]
pub(super) struct AnswerCache {
    current: AnswerTable,
    previous: AnswerTable,
    current_bytes: usize,
}

impl AnswerCache {
    pub fn find_answer(
        &self,
        key: &(WorkloadIndex, Bytes),
        min_offset: InputOffset,
    ) -> Option<&(InputOffset, QueryOutcome)> {
        self.current
            .get(key)
            .or_else(|| self.previous.get(key))
            .filter(|(offset, _)| *offset >= min_offset)
    }

    pub fn insert_outcome(
        &mut self,
        key: (WorkloadIndex, Bytes),
        offset: InputOffset,
        outcome: QueryOutcome,
    ) {
        if self.current_bytes >= MAX_TABLE_BYTES {
            (self.previous, self.current_bytes) = (mem::take(&mut self.current), 0);
        }
        let key_bytes = ENTRY_OVERHEAD_BYTES + key.1.len();
        self.current_bytes += key_bytes + outcome.get_size_bytes();
        if let Some((_, replaced)) = self.current.insert(key, (offset, outcome)) {
            self.current_bytes -= key_bytes + replaced.get_size_bytes();
        }
    }
}
