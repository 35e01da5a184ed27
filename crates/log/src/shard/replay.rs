//! A shard's part in a restore.

use std::sync::Arc;

use tailfold_protocol::{Timestamp, cluster::ClusterMap, codec::DecodeError};
use tailfold_storage::{GroupStore, StorageError};

use super::{state::ShardState, workload_table::WorkloadTable};
use crate::service::ReplayedState;

impl ReplayedState for ShardState {
    fn decode_state(bytes: &[u8], workloads: WorkloadTable) -> Result<Self, DecodeError> {
        Self::decode_checkpoint(bytes, workloads)
    }

    fn encode_state(&mut self, store: &mut GroupStore) -> Vec<u8> {
        self.encode_checkpoint(store)
    }

    fn replay_entry(&mut self, data: &[u8], store: &mut GroupStore) -> Result<(), StorageError> {
        self.apply_entry(data, store, &mut ())
    }

    /// The override makes the first leader propose `Command::BeginEpoch`, at a time that the clocks
    /// of a majority have reached.
    fn adopt_cluster(&mut self, _: &Arc<ClusterMap>, _: Timestamp, _: &mut GroupStore) -> u32 {
        self.placement = Default::default();
        self.history.get_override_count() + 1
    }
}
