//! Why a module or its limits are refused.

/// A fault that is found without running the module.
#[derive(Debug, thiserror::Error)]
pub enum ValidationError {
    #[error("the {name} is too large: size_bytes={size_bytes}, limit_bytes={limit_bytes}")]
    TooLarge { name: &'static str, size_bytes: usize, limit_bytes: usize },
    #[error(
        "a function is too complex to compile: size_bytes={size_bytes} after instrumentation, \
         estimated_memory_bytes={estimated_bytes}, limit_bytes={limit_bytes}; split the largest \
         function, and prevent inlining of its parts"
    )]
    FunctionTooComplex { size_bytes: usize, estimated_bytes: u64, limit_bytes: u64 },
    #[error(
        "the module is too complex to compile: its calls have {count} parameters and results, \
         limit={limit}; pass the values in memory"
    )]
    TooManyCallValues { count: u64, limit: u64 },
    #[error("the module is neither binary WebAssembly nor valid WebAssembly text: {0}")]
    InvalidText(String),
    #[error("invalid module: {0}")]
    Invalid(String),
    #[error(
        "forbidden import `{module}.{name}`: a module may import only the functions \
         `read`, `emit`, `set_timer`, `cancel_timer`, `send`, `read_key`, `read_sender`, `lookup`, \
         `open_raw_table`, `read_raw_table` and `load_raw_u8`, `_u32` and `_u64` of \
         `tailfold`; build for wasm32-unknown-unknown, without WASI"
    )]
    ForbiddenImport { module: String, name: String },
    #[error("forbidden feature: {0}")]
    ForbiddenFeature(String),
    #[error("the module does not export `{0}`")]
    MissingExport(&'static str),
    #[error(
        "the module imports `set_timer` and does not export `handle_timer`; with the Rust SDK, \
         implement `TimerHandler` and write `export_workload!(State, timers)`"
    )]
    MissingTimerHandler,
    #[error(
        "timers, messages and `read_key` need format version 2; upgrade the nodes that \
         `tailfold status` names"
    )]
    EffectsUnavailable,
    #[error("tables need format version 5; upgrade the nodes that `tailfold status` names")]
    TablesUnavailable,
    #[error(
        "every export starts with a call of function {0}, and the module has no function names to \
         show whether those are its constructors; link with `--export=__wasm_call_ctors`, or keep \
         the names"
    )]
    AmbiguousConstructors(u32),
    #[error("`{name}` must be {expected}")]
    WrongType { name: String, expected: &'static str },
    #[error("invalid limit: {name}={value}, and the valid range is {minimum} to {maximum}")]
    InvalidLimit { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error(
        "the module is not instrumented; deploy it with `tailfold deploy`, `PUT /v1/apps/APP` or \
         `tailfold_deploy::deploy_source`"
    )]
    NotInstrumented,
}

impl From<wasmparser::BinaryReaderError> for ValidationError {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<wasm_encoder::reencode::Error> for ValidationError {
    fn from(error: wasm_encoder::reencode::Error) -> Self {
        Self::Invalid(error.to_string())
    }
}
