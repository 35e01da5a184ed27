//! Recovers a log node's lanes, and runs them on threads.

mod host;
mod open;
mod replay;
mod restore;
mod run;
mod vm_generation;

pub use self::{
    host::lock_directory,
    open::{open_lanes, open_node},
    restore::{
        PreparedRestore, RestoreRequest, prepare_restore, prepare_restore_with, read_source_map,
        read_source_shard,
    },
    run::{has_backup, prepare_data_directory, run_node},
};
