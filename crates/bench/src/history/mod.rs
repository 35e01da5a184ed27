//! Records what real clients send and receive, and checks that history against each promise.

pub mod check;
pub mod event;
mod http_clients;
mod linearizability;
mod native_clients;
mod recorder;
#[cfg(test)]
mod tests;

pub use recorder::{Recorder, RecorderOptions};
