//! Errors of audit requests.

use tailfold_protocol::{Error, InputOffset};
use tailfold_runtime::{ModuleError, RuntimeError};

/// Why an audit request has no answer.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// Includes `BeforeHorizon` and `InFuture`, which refuse a time.
    #[error(transparent)]
    Cluster(#[from] Error),
    #[error("offset {requested} is before the audit horizon; the valid range is {first} to {last}")]
    OffsetBeforeHorizon { requested: InputOffset, first: InputOffset, last: InputOffset },
    #[error(
        "offset {requested} is past the last processed input; the valid range is {first} to {last}"
    )]
    OffsetNotProcessed { requested: InputOffset, first: InputOffset, last: InputOffset },
    #[error(
        "input {requested} has not been processed; the valid range is {first} to {end}, exclusive"
    )]
    InputNotProcessed { requested: InputOffset, first: InputOffset, end: InputOffset },
    /// Inputs that precede the requested state still wait for an agent.
    #[error(
        "the workload is behind: the requested state needs {required} processed inputs, and only \
         {processed} are processed; retry, request offset {processed}, or run `tailfold status` to \
         see why the workload is stalled"
    )]
    ProcessingTimeout { required: InputOffset, processed: InputOffset },
    #[error("the module's query failed: {reason}")]
    QueryFailed { reason: String },
    #[error(
        "the candidate's timers before input {offset} have over {max_bytes} bytes of outputs and \
         effects; check the interval of its repeating timers"
    )]
    TimerResultsTooLarge { offset: InputOffset, max_bytes: usize },
    /// A replay disagrees with the stored history.
    #[error("the history does not match its replay at input {offset}: {description}")]
    Mismatch { offset: InputOffset, description: String },
    #[error("invalid export file: {0}")]
    InvalidExport(String),
    #[error(transparent)]
    Module(#[from] ModuleError),
    #[error(transparent)]
    Runtime(#[from] RuntimeError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}
