//! Records what real clients send and receive, and checks that history against each promise.

pub mod check;
pub mod event;
mod final_logs;
mod horizon;
mod http_clients;
mod kafka_clients;
mod linearizability;
mod native_clients;
mod recorder;
mod reference;
#[cfg(test)]
mod tests;
mod upgrades;

pub use recorder::{Recorder, RecorderOptions};
