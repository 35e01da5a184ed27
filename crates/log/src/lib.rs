//! The replicated log node.
//!
//! A node runs several [`Lane`]s. A lane hosts one replica of each of its groups; a replica pairs
//! Raft with a [`tailfold_service::Service`], which is a shard or the metadata group.
//!
//! Each module imports only later ones: `server`, `lane`, `replica` and `controller`, `lane_io`,
//! `node`.

mod controller;

mod lane;
mod lane_io;

mod node;
mod node_versions;
mod replica;

mod server;

mod stored_blobs;
mod stored_inputs;

pub use lane::Lane;
pub use node::{
    DirectoryPair, HostMonitor, LogConfig, NodeError, ReplicationConfig, Resources, WAL_DIRECTORY,
    get_group_directory, list_stored_groups, read_stored_map, write_bootstrap_marker,
};
pub use server::{
    PreparedRestore, RestoreRequest, has_backup, lock_directory, open_lanes, open_node,
    prepare_data_directory, prepare_restore, prepare_restore_with, read_source_map,
    read_source_shard, run_node,
};
pub use stored_blobs::list_named_blobs;
pub use stored_inputs::{
    KeyHashes, list_wal_replicas, open_inspection_storage, visit_stored_inputs,
};
