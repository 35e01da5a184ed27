//! The replicated log node.

pub mod service;
