//! What the lanes of a log node share: its configuration, its data directory and its state.

mod clock_samples;
mod config;
mod data_directory;
mod encoding;
mod error;
mod state;
mod time_floor;
mod wal_directory;

pub(crate) use self::{
    clock_samples::{ClockSample, ClockSamples, SharedClockSamples},
    data_directory::DataDirectory,
    encoding::{
        decode_versioned, encode_checksummed, encode_checksummed_into, encode_versioned,
        read_checksummed,
    },
    state::NodeState,
};
pub use self::{
    config::{HostMonitor, LogConfig, ReplicationConfig, Resources},
    data_directory::{
        WAL_DIRECTORY, get_group_directory, list_stored_groups, read_stored_map,
        write_bootstrap_marker,
    },
    error::NodeError,
    wal_directory::DirectoryPair,
};
