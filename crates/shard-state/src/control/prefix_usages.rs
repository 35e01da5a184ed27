//! An application's prefix usages. Their idempotency keys show neither that they have expired, nor that a
//! line has moved to another workload.
//!
//! From format version 5, no prefix usage is forgotten before the audit horizon has passed its start. A
//! full table records no new one instead.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Timestamp,
    idempotency_prefix::{MAX_PREFIX_COUNT, PrefixExtension, PrefixRef, PrefixStatus},
    version::FormatVersion,
};

use crate::state::ShardState;

const MAX_PREFIX_COUNT_IN_V4: usize = 1024;

/// In the order of their latest runs in format version 4, and of their first runs since.
pub(super) type PrefixUsages = VecDeque<PrefixUsage>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PrefixUsage {
    id: u64,
    /// That of the first run, which may have saved records in any shard.
    started_at: Timestamp,
    file_hash: Option<u64>,
    #[serde(default, with = "tailfold_protocol::version::since_v5")]
    record_count: Option<u64>,
}

impl ShardState {
    pub fn get_prefix_status(&self, usage: &PrefixRef) -> PrefixStatus {
        let prefix_usages = self.find_control(usage.app).map(|control| &control.prefix_usages);
        let found = prefix_usages
            .and_then(|prefix_usages| prefix_usages.iter().rfind(|other| other.id == usage.id));
        found.map_or_else(PrefixStatus::default, |found| PrefixStatus {
            is_expired: found.started_at < self.key_expiry,
            file_hash: found.file_hash,
            record_count: found.record_count,
        })
    }

    pub(crate) fn record_prefix(
        &mut self,
        usage: &PrefixRef,
        file_hash: Option<u64>,
        extension: Option<PrefixExtension>,
    ) {
        let (time, version) = (self.time, self.active_version);
        let retention_start = self.horizon_start.min(self.key_expiry);
        let prefix_usages = &mut self.get_control_mut(usage.app).prefix_usages;
        let index = prefix_usages.iter().rposition(|other| other.id == usage.id);
        let earlier = index.map(|index| prefix_usages[index]);
        let actual_hash = earlier.and_then(|earlier| earlier.file_hash);
        if extension.is_some_and(|extension| extension.expected_hash != actual_hash) {
            return;
        }
        let updated = PrefixUsage {
            id: usage.id,
            started_at: earlier.map_or(time, |earlier| earlier.started_at),
            file_hash,
            record_count: extension.map(|extension| extension.record_count),
        };
        if version < FormatVersion::V5 {
            prefix_usages.retain(|other| other.id != usage.id);
            prefix_usages.push_back(updated);
            prefix_usages.drain(..prefix_usages.len().saturating_sub(MAX_PREFIX_COUNT_IN_V4));
        } else if let Some(index) = index {
            prefix_usages[index] = updated;
        } else if prefix_usages.len() < MAX_PREFIX_COUNT
            || prefix_usages.pop_front_if(|oldest| oldest.started_at < retention_start).is_some()
        {
            prefix_usages.push_back(updated);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_state() -> ShardState {
        let mut state = ShardState::default();
        state.activate_version(FormatVersion::V5);
        state
    }

    /// The hash of the prefix usage's records equals their number.
    fn extend_prefix(
        state: &mut ShardState,
        id: u64,
        expected_hash: Option<u64>,
        record_count: u64,
    ) -> PrefixStatus {
        let usage = PrefixRef { app: Default::default(), key: "key".into(), id };
        let extension = PrefixExtension { expected_hash, record_count };
        state.record_prefix(&usage, Some(record_count), Some(extension));
        state.get_prefix_status(&usage)
    }

    #[test]
    fn a_prefix_expires_with_the_keys_of_its_first_run() {
        let mut state = create_state();
        assert!(!extend_prefix(&mut state, 1, None, 1).is_expired);
        (state.time, state.key_expiry) = (Timestamp(2), Timestamp(1));
        assert!(extend_prefix(&mut state, 1, Some(1), 2).is_expired);
    }

    #[test]
    fn extends_only_the_expected_records() {
        let mut state = create_state();
        for (expected_hash, record_count, result) in
            [(Some(1), 2, None), (None, 2, Some(2)), (None, 3, Some(2)), (Some(2), 4, Some(4))]
        {
            let status = extend_prefix(&mut state, 1, expected_hash, record_count);
            assert_eq!((status.file_hash, status.record_count), (result, result));
        }
    }

    #[test]
    fn remembers_a_prefix_after_many_later_ones() {
        let (mut state, count) = (create_state(), MAX_PREFIX_COUNT as u64);
        for id in 0..=count {
            assert_eq!(extend_prefix(&mut state, id, None, 1).file_hash.is_some(), id < count);
        }
        (state.time, state.key_expiry) = (Timestamp(2), Timestamp(1));
        assert_eq!(extend_prefix(&mut state, count, None, 1).file_hash, None);
        assert_eq!(extend_prefix(&mut state, 0, None, 2).file_hash, Some(1));
        state.horizon_start = Timestamp(1);
        assert_eq!(extend_prefix(&mut state, count, None, 1).file_hash, Some(1));
    }
}
