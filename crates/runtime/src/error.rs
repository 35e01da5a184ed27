//! Errors, classified by what the caller does next.

use tailfold_module::ValidationError;
use tailfold_protocol::{Digest, InputOffset};

use crate::MissingTableData;

/// A module or its limits cannot be deployed.
#[derive(Debug, thiserror::Error)]
pub enum ModuleError {
    #[error(transparent)]
    Invalid(#[from] ValidationError),
    #[error("the module failed to start: {0}")]
    StartFailed(String),
    /// The node failed, and the module may be valid.
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
}

/// A node-local failure, never visible to the guest. Discard the workload that returned it, except
/// after [`Self::TableUnavailable`].
#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    /// Includes failed allocations and an exhausted native stack.
    #[error("the sandbox failed on this node: {0}")]
    Host(String),
    #[error("wrong module: expected_hash={expected}, actual_hash={actual}")]
    ModuleMismatch { expected: Digest, actual: Digest },
    #[error("the module failed to start: {0}")]
    StartFailed(String),
    /// The module fails in the same way on every node.
    #[error("the module cannot be loaded: {0}")]
    InvalidModule(String),
    #[error("invalid snapshot: {0}")]
    InvalidSnapshot(String),
    #[error("invalid delta: {0}")]
    InvalidDelta(String),
    #[error("input out of order: expected_offset={expected}, actual_offset={actual}")]
    OffsetMismatch { expected: InputOffset, actual: InputOffset },
    /// The transaction has changed nothing. Load the data, and repeat it.
    #[error(transparent)]
    TableUnavailable(MissingTableData),
}

impl From<wasmtime::Error> for RuntimeError {
    fn from(error: wasmtime::Error) -> Self {
        Self::Host(format!("{error:#}"))
    }
}

/// Why [`crate::Workload::run_query`] has no result.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("the module does not export `query`")]
    NotExported,
    #[error("the query failed: {reason}")]
    Failed { reason: String },
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
}
