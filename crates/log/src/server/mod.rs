//! A log node: its data directory, the state that its lanes share, and its threads.

mod config;
mod data_directory;
mod encoding;
mod error;
mod host;
mod node_state;
mod open;
mod run;

pub use self::{
    config::{LogConfig, ReplicationConfig, Resources},
    data_directory::{
        WAL_DIRECTORY, get_group_directory, list_stored_groups, write_bootstrap_marker,
    },
    error::NodeError,
    open::open_lanes,
    run::{prepare_data_directory, run_node},
};
pub(crate) use self::{
    encoding::{decode_versioned, encode_checksummed, encode_versioned, read_checksummed},
    node_state::NodeState,
};
