//! The replicated log node.
//!
//! A node runs several [`Lane`]s. A lane hosts one replica of each of its groups; a replica pairs
//! Raft with a [`service::Service`], which is a shard or the metadata group.

mod consensus;
mod controller;
pub mod isolation;
mod lane;
pub mod metadata;
mod node_versions;
mod replica;
mod request;
mod server;
pub mod service;
pub mod shard;

pub use lane::Lane;
pub use server::{
    LogConfig, NodeError, ReplicationConfig, Resources, WAL_DIRECTORY, get_group_directory,
    list_stored_groups, open_lanes, prepare_data_directory, run_node, write_bootstrap_marker,
};
