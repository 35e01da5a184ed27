//! The replicated log node.

pub mod dispatch;
pub mod metadata;
mod request;
pub mod service;
pub mod shard;
