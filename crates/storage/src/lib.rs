//! The write-ahead log, segments and the archive.

pub mod fs;
