//! The services' states, as a restore rebuilds them without a lane.

use std::sync::Arc;

use tailfold_metadata::ReplicatedState;
use tailfold_protocol::{
    Timestamp,
    cluster::ClusterMap,
    codec::{DecodeError, decode_stored, encode_stored},
};
use tailfold_shard_state::{ShardState, WorkloadTable};
use tailfold_storage::{GroupStore, StorageError};

pub(crate) trait ReplayedState: Sized {
    fn decode_state(bytes: &[u8], workloads: WorkloadTable) -> Result<Self, DecodeError>;

    /// Like `Service::encode_state`.
    fn encode_state(&mut self, store: &mut GroupStore) -> Vec<u8>;

    /// Like `Service::apply_entry` on a follower.
    fn replay_entry(&mut self, data: &[u8], store: &mut GroupStore) -> Result<(), StorageError>;

    /// Replaces what names the source's nodes and tokens, for the cluster of `map` that is restored
    /// to `time`. Returns the override count of the group's first membership.
    fn adopt_cluster(
        &mut self,
        map: &Arc<ClusterMap>,
        time: Timestamp,
        store: &mut GroupStore,
    ) -> u32;
}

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

    fn adopt_cluster(
        &mut self,
        map: &Arc<ClusterMap>,
        _: Timestamp,
        store: &mut GroupStore,
    ) -> u32 {
        self.wait_for_hold_confirmation(map, store);
        Self::adopt_cluster(self, map)
    }
}

impl ReplayedState for ReplicatedState {
    fn decode_state(bytes: &[u8], _: WorkloadTable) -> Result<Self, DecodeError> {
        decode_stored(bytes)
    }

    fn encode_state(&mut self, _: &mut GroupStore) -> Vec<u8> {
        encode_stored(self)
    }

    fn replay_entry(&mut self, data: &[u8], store: &mut GroupStore) -> Result<(), StorageError> {
        Self::replay_entry(self, data, store)
    }

    fn adopt_cluster(
        &mut self,
        map: &Arc<ClusterMap>,
        time: Timestamp,
        store: &mut GroupStore,
    ) -> u32 {
        Self::adopt_cluster(self, map, time, store)
    }
}
