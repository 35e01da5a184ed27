//! The write-ahead log, segments and the archive.

pub mod fs;
mod manual_executor;

pub use manual_executor::ManualExecutor;
