//! A shard's replicated state machine: its state, its commands and every format that it stores.
//!
//! # Invariants
//!
//! - The state is a function of the applied entries alone. `clippy.toml` denies this crate the
//!   network, monotonic time and jobs, and it depends on no crate that has a tuning setting.
//! - Any edit of a serialized type or of `apply` changes a stored format, and needs a format
//!   version: see `tailfold_protocol::version`.

mod apply;
mod arrival_times;
mod checkpoint;
mod checkpoint_v1;
mod command;
mod control;
mod delta_chain;
mod effects;
mod entry_compression;
mod import;
mod input_digests;
mod kafka;
mod keys;
mod legal_holds;
mod lineage;
mod logged_step;
mod output_runs;
mod output_times;
mod prediction;
mod producers;
mod restore;
mod size_table;
mod state;
mod tables;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod time_jumps;
mod workload;
mod workload_limit;
mod workload_table;

pub use self::{
    apply::{ApplyObserver, CommandResult},
    command::Command,
    effects::{Channel, Destination, Directory, OutboundChannel},
    entry_compression::{compress_entry, measure_entry},
    input_digests::MAX_DIGEST_COUNT,
    keys::{FileSearch, FoundKeys, KeyLookup, fingerprint_key, fingerprint_workload},
    legal_holds::HoldUpdate,
    lineage::restrict_position,
    logged_step::{LoggedStep, shorten_steps},
    prediction::SpeculativeInputs,
    state::ShardState,
    tables::ShardTables,
    time_jumps::MAX_UNCONFIRMED_INTERVAL,
    workload::{SnapshotRefusal, Workload},
    workload_limit::WorkloadLimit,
    workload_table::WorkloadTable,
};
