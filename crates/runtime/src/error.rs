//! Errors, classified by what the caller does next.

use tailfold_protocol::{Digest, InputOffset};

/// A module or its limits cannot be deployed.
#[derive(Debug, thiserror::Error)]
pub enum ModuleError {
    #[error("the {name} is too large: size_bytes={size_bytes}, limit_bytes={limit_bytes}")]
    TooLarge { name: &'static str, size_bytes: usize, limit_bytes: usize },
    #[error("the module is neither binary WebAssembly nor valid WebAssembly text: {0}")]
    InvalidText(String),
    #[error("invalid module: {0}")]
    Invalid(String),
    #[error(
        "forbidden import `{module}.{name}`: a module may import only the functions \
         `tailfold.read` and `tailfold.emit`; build for wasm32-unknown-unknown, without WASI"
    )]
    ForbiddenImport { module: String, name: String },
    #[error("forbidden feature: {0}")]
    ForbiddenFeature(String),
    #[error("the module does not export `{0}`")]
    MissingExport(&'static str),
    #[error("`{name}` must be {expected}")]
    WrongType { name: String, expected: &'static str },
    #[error("invalid limit: {name}={value}, and the valid range is {minimum} to {maximum}")]
    InvalidLimit { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("the module failed to start: {0}")]
    StartFailed(String),
    /// The node failed, and the module may be valid.
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
}

impl From<wasmparser::BinaryReaderError> for ModuleError {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<wasm_encoder::reencode::Error> for ModuleError {
    fn from(error: wasm_encoder::reencode::Error) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// A node-local failure, never visible to the guest. Discard the workload that returned it.
#[derive(Debug, thiserror::Error)]
pub enum RuntimeError {
    /// Includes failed allocations and an exhausted native stack.
    #[error("the sandbox failed on this node: {0}")]
    Host(String),
    #[error("wrong module: expected_hash={expected}, actual_hash={actual}")]
    ModuleMismatch { expected: Digest, actual: Digest },
    #[error("the module failed to start: {0}")]
    StartFailed(String),
    #[error("invalid snapshot: {0}")]
    InvalidSnapshot(String),
    #[error("input out of order: expected_offset={expected}, actual_offset={actual}")]
    OffsetMismatch { expected: InputOffset, actual: InputOffset },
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
