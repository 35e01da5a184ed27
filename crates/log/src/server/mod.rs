//! Recovers a log node's lanes, and runs them on threads.

mod host;
mod open;
mod run;
mod vm_generation;

pub use self::{
    host::lock_directory,
    open::open_lanes,
    run::{prepare_data_directory, run_node},
};
