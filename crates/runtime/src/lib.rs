//! The deterministic WebAssembly sandbox and the fold loop.
#![allow(unused_variables)]

use std::{path::PathBuf, time::Duration};

use bytes::Bytes;
use tailfold_protocol::{
    Digest,
    deployment::{Deployment, GuestLimits, MigrationVerdict},
    records::InputRecord,
    step::{Position, SnapshotManifest},
};

/// A module or its limits cannot be deployed. The message names the cause.
#[derive(Debug, thiserror::Error)]
pub enum ModuleError {}

/// A node-local failure, never visible to the guest. Discard the workload that returned it.
#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {}

#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("the module does not export `query`")]
    NotExported,
    #[error("the query failed: {reason}")]
    Failed { reason: String },
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
}

/// A validated and instrumented module.
#[derive(Clone, Debug)]
pub struct PreparedModule {
    pub bytes: Bytes,
    pub module_hash: Digest,
    pub source_hash: Digest,
}

#[derive(Clone, Debug, Default)]
pub struct RuntimeConfig {
    /// Holds compiled modules for all processes of one user. `None` disables the disk cache.
    pub cache_directory: Option<PathBuf>,
}

/// The engine, memory slabs and compiled modules of one process. Clones share them.
#[derive(Clone)]
pub struct Runtime {}

impl Runtime {
    pub fn new(config: RuntimeConfig) -> Result<Self, RuntimeError> {
        todo!()
    }

    /// Validates, instruments, compiles and starts a binary or text module. Blocks.
    pub fn prepare_module(
        &self,
        source: &[u8],
        limits: &GuestLimits,
    ) -> Result<PreparedModule, ModuleError> {
        todo!()
    }

    /// Compiles the instrumented `module` of `deployment`, or loads it from a cache. Blocks.
    pub fn load_program(
        &self,
        deployment: &Deployment,
        module: &[u8],
    ) -> Result<Program, RuntimeError> {
        todo!()
    }
}

/// A compiled deployment. Clones share the code.
#[derive(Clone)]
pub struct Program {}

impl Program {
    pub fn get_deployment(&self) -> &Deployment {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InputOutcome {
    pub output_count: u32,
    pub is_rejected: bool,
    pub gas_used: u64,
}

/// The work since the last restore or `begin_snapshot`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplayCost {
    pub input_count: u64,
    pub input_bytes: u64,
    pub gas: u64,
}

impl ReplayCost {
    pub fn estimate_duration(&self) -> Duration {
        todo!()
    }
}

/// One workload's instance and position. `Send`.
pub struct Workload {}

impl Workload {
    /// Returns a workload at `Position::new_initial` of the program's deployment.
    pub fn new(program: &Program) -> Result<Self, RuntimeError> {
        todo!()
    }

    /// `program` is that of `manifest.running_deployment`. Checks chunk hashes and state digest.
    pub fn restore(
        program: &Program,
        manifest: &SnapshotManifest,
        chunks: &[Bytes],
    ) -> Result<Self, RuntimeError> {
        todo!()
    }

    pub fn get_position(&self) -> Position {
        todo!()
    }

    /// Returns the program that runs, which after a failed migration is not the position's.
    pub fn get_program(&self) -> &Program {
        todo!()
    }

    /// Folds `input`, whose offset must be the position's `next_input_offset`, and appends one
    /// `StepOutput` encoding with `input_index` to `outputs` for each output or for the rejection.
    pub fn apply_input(
        &mut self,
        input: &InputRecord<'_>,
        input_index: u32,
        outputs: &mut Vec<u8>,
    ) -> Result<InputOutcome, RuntimeError> {
        todo!()
    }

    /// Passes the deployment boundary of `target` and advances the chain hash.
    pub fn migrate_to(&mut self, target: &Program) -> Result<MigrationVerdict, RuntimeError> {
        todo!()
    }

    /// Returns what the guest's `query` emits, and leaves the state unchanged.
    pub fn run_query(&mut self, argument: &[u8]) -> Result<Vec<u8>, QueryError> {
        todo!()
    }

    pub fn compute_state_digest(&self) -> Digest {
        todo!()
    }

    pub fn get_replay_cost(&self) -> ReplayCost {
        todo!()
    }

    /// Returns the size of the guest's linear memory.
    pub fn get_memory_bytes(&self) -> usize {
        todo!()
    }

    /// Estimates the CPU time to capture and encode a snapshot. A restore costs about the same.
    pub fn estimate_snapshot_duration(&self) -> Duration {
        todo!()
    }

    /// Starts a copy-on-write capture of the current position and resets the replay cost. Inputs
    /// may be applied during the capture. Replaces a capture in progress.
    pub fn begin_snapshot(&mut self) {
        todo!()
    }

    /// Scans up to `budget_bytes` of memory and returns the capture when it is complete. Returns
    /// `None` if it is incomplete or if no capture is in progress.
    pub fn continue_snapshot(&mut self, budget_bytes: usize) -> Option<CapturedSnapshot> {
        todo!()
    }

    /// Begins and completes a capture in one call.
    pub fn capture_snapshot(&mut self) -> CapturedSnapshot {
        todo!()
    }
}

/// The changed pages of one state. `Send`.
pub struct CapturedSnapshot {}

impl CapturedSnapshot {
    pub fn get_position(&self) -> Position {
        todo!()
    }

    /// Hashes and compresses the pages. Run it in a job.
    pub fn encode(self) -> EncodedSnapshot {
        todo!()
    }
}

/// Chunks cover fixed address ranges, so an unchanged range has the same hash in every snapshot.
#[derive(Clone, Debug)]
pub struct EncodedSnapshot {
    pub manifest: SnapshotManifest,
    /// In the order of `manifest.chunk_hashes`.
    pub chunks: Vec<Bytes>,
}
