//! A shard's part in a restore, and the pause in which a restored cluster starts.
//!
//! # Invariants
//!
//! While `restore_pause` is set:
//!
//! - No step commits, no timer fires and no idempotency key expires.
//! - Each saved input has a mark with the restored time, so that it precedes the timers that became
//!   due after that time.

use tailfold_protocol::{AppId, cluster::ClusterMap};

use crate::{apply::ApplyObserver, state::ShardState};

impl ShardState {
    /// Removes what names the nodes of the source cluster, and starts the pause if the new
    /// cluster's `map` has one. Returns the override count of the group's first membership, which
    /// makes the first leader propose `Command::BeginEpoch` at a time that the clocks of a majority
    /// have reached.
    pub fn adopt_cluster(&mut self, map: &ClusterMap) -> u32 {
        self.placement = Default::default();
        if let Some(restored_time) = map.restore_pause {
            self.activate_version(map.active_version);
            // A source that was itself paused has fired no timer since its own restored time.
            self.restore_pause.get_or_insert(restored_time);
        }
        self.history.get_override_count() + 1
    }

    pub(crate) fn end_restore_pause(&mut self, observer: &mut impl ApplyObserver) {
        if self.restore_pause.take().is_some() {
            for app in (0..self.deployments.len() as u32).map(AppId) {
                self.start_review(app, observer);
            }
        }
    }
}
