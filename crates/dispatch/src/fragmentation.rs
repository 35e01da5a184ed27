//! Requests snapshots of workloads whose replay would read many segments.
//!
//! An agent estimates the cost of a replay from its number of inputs. A workload with a low rate has a
//! few inputs in each segment, and its restore reads and decodes one block of every segment instead.
//! See journal/fragmented-replays.md.

use std::collections::VecDeque;

use tailfold_protocol::{LogIndex, Timestamp, WorkloadIndex};
use tailfold_shard_state::ShardState;

use crate::router::Router;

/// A shorter replay does not justify a snapshot, however many segments it reads.
const MIN_REPLAYED_INPUT_COUNT: u64 = 16;
/// A larger snapshot costs more than the reads that it saves.
const MAX_SNAPSHOT_BYTES: u64 = 32 << 10;
/// Bounds the cost at 48 snapshots per second and shard.
const MAX_REQUESTS_PER_TICK: usize = 12;
const MAX_SCANNED_PER_TICK: usize = 256;

#[derive(Default)]
pub(crate) struct FragmentationScanner {
    next_index: WorkloadIndex,
    /// The latest durable checkpoints, with the shard time at which each was first seen.
    checkpoints: VecDeque<(LogIndex, Timestamp)>,
}

impl FragmentationScanner {
    /// Continues a cyclic scan of the workloads. `durable_index` is that of the store's checkpoint.
    pub fn request_snapshots(
        &mut self,
        state: &ShardState,
        durable_index: LogIndex,
        router: &mut Router,
    ) {
        let max_count = router.agent_table.config.max_snapshot_age_checkpoints;
        if self.checkpoints.back().is_none_or(|(index, _)| *index != durable_index) {
            self.checkpoints.push_back((durable_index, state.time));
        }
        self.checkpoints
            .drain(..self.checkpoints.len().saturating_sub(max_count.saturating_add(1)));
        if max_count == 0 || self.checkpoints.len() <= max_count {
            return;
        }
        let (cutoff, mut request_count) = (self.checkpoints[0].1, 0);
        let start = std::mem::take(&mut self.next_index);
        for (index, workload) in state.workloads.iter_from(start).take(MAX_SCANNED_PER_TICK) {
            self.next_index = index + 1;
            let snapshots = &workload.snapshots;
            if snapshots.latest_at <= cutoff
                && snapshots.latest_size_bytes <= MAX_SNAPSHOT_BYTES
                && snapshots.latest_offset + MIN_REPLAYED_INPUT_COUNT
                    <= workload.position.next_input_offset
            {
                router.request_snapshot(index, workload);
                request_count += 1;
                if request_count == MAX_REQUESTS_PER_TICK {
                    return;
                }
            }
        }
    }
}
