//! The deterministic WebAssembly sandbox and the fold loop.
//!
//! [`Runtime::prepare_module`] validates and instruments a module once, at deploy time.
//! [`Runtime::load_program`] compiles the result, and a [`Workload`] folds inputs through it.
//! Owners, standbys, audits and `tailfold run` all use the same [`Workload`].
//!
//! # Invariants
//!
//! - Outputs, rejections, state digests and chain hashes depend only on the deployments and the
//!   input records: not on batching, snapshots, queries, the thread or the machine.
//! - A failure of the host is a [`RuntimeError`]. The guest never observes it.

mod call;
mod chain;
mod compile_cache;
mod data_image;
mod delta;
mod effects;
mod engine;
mod error;
mod executor;
mod initial_memory;
mod instance;
mod memory;
mod migration;
mod monitor;
mod native_stack;
mod prefetch;
mod program;
mod region;
mod snapshot;
mod sparse;
mod table_window;
mod tables;
mod timers;
mod undo;
mod unverified;
mod workload;

pub use monitor::{CallMonitor, check_monitor, run_monitored};
pub use tailfold_module::ValidationError;
use tailfold_module::WASM_PAGE_BYTES;

pub use crate::{
    engine::{PreparedModule, Runtime, RuntimeConfig},
    error::{ModuleError, QueryError, RuntimeError},
    migration::{ChangedPaths, Excerpt, LossCheck, LostValue, MigrationFailure, StateLoss},
    program::Program,
    snapshot::{CapturedSnapshot, EncodedSnapshot, SnapshotDecoder},
    tables::{MissingTableData, TableAccess, TableBinding, TableRead, TableSource},
    timers::{DueTimer, PendingTimers},
    unverified::{OffsetRanges, UnverifiedTail},
    workload::{InputOutcome, ReplayCost, Workload},
};

/// The unit of undo images and snapshots. It is part of the snapshot format.
const PAGE_BYTES: usize = 4096;
