//! Encodes a shard's state in its active version, and decodes that of any version.
//!
//! From version 2 the store keeps the workloads, and a checkpoint passes it only those that changed.

use tailfold_protocol::{
    WorkloadIndex,
    codec::{
        DecodeError, decode_stored, decode_value_in, encode_into_in, read_version_marker,
        write_version_marker,
    },
    legal_hold::HoldStarts,
    version::FormatVersion,
};
use tailfold_storage::{FIRST_AUXILIARY_ROW, GroupStore, WorkloadRetention};

use crate::{
    checkpoint_v1::CheckpointV1, state::ShardState, workload::Workload,
    workload_table::WorkloadTable,
};

fn write_value(version: FormatVersion, value: &impl serde::Serialize, buffer: &mut Vec<u8>) {
    write_version_marker(version, buffer);
    encode_into_in(version, value, buffer)
        .expect("the state results from entries of the active version");
}

impl ShardState {
    /// The caller must seal `store` next.
    pub fn encode_checkpoint(&mut self, store: &mut GroupStore) -> Vec<u8> {
        let (version, mut bytes) = (self.active_version, Vec::new());
        store.activate_version(version);
        match version {
            // The workloads stay marked as changed, so the first later checkpoint has them all.
            FormatVersion::V1 => write_value(version, &CheckpointV1::from(&*self), &mut bytes),
            _ => {
                if store.begin_workload_rewrite() {
                    self.workloads.mark_all_changed();
                }
                self.workloads.drain_changes(|index, workload| {
                    store.put_workload(index, |buffer| write_value(version, workload, buffer));
                });
                self.workloads.effect_rows.store_changes(store);
                write_value(version, self, &mut bytes);
            }
        }
        bytes
    }

    /// `workloads` are those that the store holds for the checkpoint.
    pub fn decode_checkpoint(
        mut bytes: &[u8],
        workloads: WorkloadTable,
    ) -> Result<Self, DecodeError> {
        workloads.load_error.clone().map_or(Ok(()), Err)?;
        let version = read_version_marker(&mut bytes)?;
        let mut state = match version {
            FormatVersion::V1 => decode_value_in::<CheckpointV1>(version, bytes)?.into(),
            _ => Self { workloads, ..decode_value_in(version, bytes)? },
        };
        state.build_indexes();
        Ok(state)
    }
}

impl WorkloadTable {
    /// The store's [`tailfold_storage::RetentionDecoder`].
    pub fn decode_retention(
        state: &[u8],
        holds: &HoldStarts,
    ) -> Result<WorkloadRetention, DecodeError> {
        let workload: Workload = decode_stored(state)?;
        // A hold keeps the floor of a table log from advancing.
        if workload.is_table_log() {
            return Ok(WorkloadRetention::default());
        }
        Ok(WorkloadRetention {
            open_faults: workload.get_faults().list_open().to_vec(),
            held_from: holds
                .find_start(workload.app, || workload.compute_key_hash())
                .map(|start| start.time),
        })
    }

    /// Adds the next workload that a store passes to its visitor. An undecodable one does not fail
    /// the store, whose files are intact, but [`ShardState::decode_checkpoint`].
    pub fn load_workload(&mut self, index: WorkloadIndex, state: &[u8]) -> Result<(), DecodeError> {
        if self.load_error.is_some() {
            return Ok(());
        } else if index.0 >= FIRST_AUXILIARY_ROW {
            self.load_error = self.effect_rows.load_row(index.0, state).err();
            return Ok(());
        }
        match decode_stored(state) {
            Ok(workload) => {
                assert_eq!(self.push_stored(workload), index, "a checkpoint has every workload")
            }
            Err(error) => self.load_error = Some(error),
        }
        Ok(())
    }
}
