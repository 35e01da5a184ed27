//! The write-ahead log, segments and the archive.

pub mod fs;
mod manual_executor;
pub mod wal;

pub use manual_executor::ManualExecutor;

mod api;
mod config;
mod error;
mod query;

pub use api::*;
pub use config::StoreConfig;
pub use error::StorageError;
pub use query::{MAX_READ_BYTES, Query, ReadResult, SequencedOutput, SequencedOutputBatch};
