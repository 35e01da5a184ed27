//! Identifiers, records, messages and their codec. This crate performs no I/O.

pub mod access;
pub mod agent;
pub mod archive;
pub mod cluster;
pub mod codec;
pub mod delay;
pub mod deployment;
pub mod error;
pub mod fault;
pub mod history;
pub mod ids;
pub mod input_digest;
pub mod kafka;
pub mod limits;
pub mod live_query;
pub mod machine;
pub mod memory;
pub mod message;
pub mod metadata;
pub mod origin;
pub mod pause;
pub mod placement;
pub mod records;
pub mod release;
pub mod replication;
pub mod shard;
pub mod snapshot_points;
pub mod step;
pub mod text;
pub mod throttle;
pub mod time;
pub mod version;

pub use error::{ARCHIVE_UNAVAILABLE, Error};
pub use ids::*;
pub use time::{MonotonicTime, Now, Timestamp};
