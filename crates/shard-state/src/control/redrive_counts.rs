//! The faults that each redrive or dismissal with an idempotency key has closed in this shard. An
//! attempt that continues an unfinished one no longer finds those.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tailfold_protocol::{AppId, Timestamp, WorkloadIndex, metadata::RedriveSummary};

use crate::state::ShardState;

/// By the id of the call.
pub(super) type RedriveCounts = BTreeMap<u64, CallCounts>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct CallCounts {
    /// The counts expire like an idempotency key of this time.
    changed_at: Timestamp,
    workloads: BTreeSet<WorkloadIndex>,
    input_count: u64,
    expired_count: u64,
}

impl ShardState {
    pub fn get_redrive_counts(&self, app: AppId, call_id: u64) -> RedriveSummary {
        let counts =
            self.find_control(app).and_then(|control| control.redrive_counts.get(&call_id));
        let counts = counts.filter(|counts| counts.changed_at >= self.key_expiry);
        counts.map_or_else(RedriveSummary::default, |counts| RedriveSummary {
            workload_count: counts.workloads.len() as u64,
            input_count: counts.input_count,
            expired_count: counts.expired_count,
            waiting_count: 0,
        })
    }

    pub(super) fn add_redrive_counts(
        &mut self,
        call_id: u64,
        index: WorkloadIndex,
        input_count: u64,
        expired_count: u64,
    ) {
        let (time, key_expiry) = (self.time, self.key_expiry);
        let calls = &mut self.get_control_mut(self.workloads[index].app).redrive_counts;
        if calls.get(&call_id).is_none_or(|counts| counts.changed_at < key_expiry) {
            calls.retain(|_, counts| counts.changed_at >= key_expiry);
        }
        let counts = calls.entry(call_id).or_default();
        counts.changed_at = time;
        counts.workloads.extend((input_count > 0).then_some(index));
        counts.input_count = counts.input_count.saturating_add(input_count);
        counts.expired_count += expired_count;
    }
}
