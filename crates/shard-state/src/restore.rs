//! A shard's part in a restore.

use crate::state::ShardState;

impl ShardState {
    /// Removes what names the nodes of the source cluster. Returns the override count of the
    /// group's first membership, which makes the first leader propose `Command::BeginEpoch` at a
    /// time that the clocks of a majority have reached.
    pub fn adopt_cluster(&mut self) -> u32 {
        self.placement = Default::default();
        self.history.get_override_count() + 1
    }
}
